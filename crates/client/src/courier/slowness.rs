//! How slow each node has lately been, so that a sender gives the slower ones less to do.
//!
//! The node that is given an order matches it and passes it on, which is most of the work. The other
//! two only store it. See journal/0244-choosing-an-order-s-first-node.md.

use std::collections::HashMap;
use std::time::Duration;

use parking_lot::Mutex;
use skyweave_store::DiskId;
use tokio::time::Instant;

/// What has been seen counts for half after this long, so that a node which was avoided is tried again.
const HALF_LIFE: Duration = Duration::from_secs(3);

const WEIGHT_OF_THE_LATEST: f64 = 0.3;

/// A delivery of this size takes twice as long as an empty one.
const BYTES_THAT_DOUBLE: f64 = 250_000.0;

/// Nodes that are quicker than this count as alike, so a field keeps to the one that has it in memory.
const STEP: Duration = Duration::from_millis(10);

/// The usual time of an empty delivery to each node, and when that was last learnt.
#[derive(Default)]
pub(super) struct Slowness(Mutex<HashMap<DiskId, (Duration, Instant)>>);

impl Slowness {
    /// A measure of the wait at a node that has so many of this sender's `calls` already.
    pub(super) fn likely_wait(&self, node: DiskId, calls: usize) -> usize {
        (1 + calls) * (1 + self.usual(node).div_duration_f64(STEP) as usize)
    }

    /// Whether the node has lately been so slow that it is worth a round trip to find a free one.
    pub(super) fn is_busy(&self, node: DiskId) -> bool {
        self.usual(node) >= STEP
    }

    /// Notes what a delivery of so many `bytes` `took`.
    pub(super) fn note(&self, node: DiskId, bytes: usize, took: Duration) {
        let latest = took.mul_f64(WEIGHT_OF_THE_LATEST / (1.0 + bytes as f64 / BYTES_THAT_DOUBLE));
        let usual = self.usual(node).mul_f64(1.0 - WEIGHT_OF_THE_LATEST) + latest;
        self.0.lock().insert(node, (usual, Instant::now()));
    }

    fn usual(&self, node: DiskId) -> Duration {
        let faded = |&(usual, at): &(Duration, Instant)| {
            usual.div_f64(at.elapsed().div_duration_f64(HALF_LIFE).exp2())
        };
        self.0.lock().get(&node).map_or(Duration::ZERO, faded)
    }
}

#[cfg(test)]
mod tests {
    use skyweave_store::fresh_id;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_slow_node_is_worse_than_a_busy_one_until_it_has_been_left_alone_for_a_while() {
        let (slowness, [quick, slow]) = (Slowness::default(), [(); 2].map(|()| DiskId(fresh_id())));
        for _ in 0..10 {
            slowness.note(quick, 5_000_000, Duration::from_millis(80));
            slowness.note(slow, 0, Duration::from_millis(80));
        }
        assert!(slowness.likely_wait(quick, 3) < slowness.likely_wait(slow, 0));
        assert_eq!([quick, slow].map(|node| slowness.is_busy(node)), [false, true]);
        for rest in [5 * HALF_LIFE, Duration::from_hours(24)] {
            tokio::time::sleep(rest).await;
            assert_eq!(slowness.likely_wait(quick, 0), slowness.likely_wait(slow, 0));
        }
    }
}
