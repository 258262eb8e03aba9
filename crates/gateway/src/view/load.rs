//! How busy the threads that serve visits are, and so how long batches wait for a larger group.
//!
//! A group costs as much as several batches. A gateway with time to spare sends each off at once, and
//! a busy one saves that time by keeping batches until more have come. The measure is the time for
//! which its threads are awake, for on a small machine the network takes from the same core.
//! See journal/0942-a-busy-gateway-makes-larger-groups.md.

use std::time::Duration;

use parking_lot::Mutex;
use skyweave_protocol::Priority;
use tokio::time::Instant;

use super::View;

/// Batches linger once the threads are awake for the first part of the time, and for longest at the second.
const BUSY: f64 = 0.35;
pub(crate) const FULL: f64 = 0.75;

/// A camera that fills its gateways comes back to a field in this time. With the rest of a batch's
/// wait, it must stay below the 400 ms after which a sender may try another gateway.
const LONGEST_LINGER: Duration = Duration::from_millis(200);

/// A visit's batches come at once, so the load is averaged over about this long.
const MEMORY: Duration = Duration::from_millis(500);
const LOOK_EVERY: Duration = Duration::from_millis(50);

/// Whether a gateway has batches of a backlog, as one user sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Backlogs {
    None,
    Own,
    OnlyOthers,
}

#[derive(Default)]
pub(super) struct Load {
    last: Mutex<Option<Look>>,
    /// How long batches lingered when there was last no backlog.
    calm_linger: Mutex<Duration>,
}

#[derive(Clone, Copy)]
struct Look {
    at: Instant,
    /// How long the average thread had ever been awake.
    awake: Duration,
    /// The part of the time for which it had lately been.
    share: f64,
}

impl Load {
    /// A backlog keeps these threads awake too, for they follow its entries. That is no reason to keep
    /// the batches of other users for longer than before it came.
    fn linger(&self, share: f64, backlogs: Backlogs) -> Duration {
        let (mut calm, now) = (self.calm_linger.lock(), linger_at(share));
        match backlogs {
            Backlogs::None => *calm = now,
            Backlogs::OnlyOthers => return now.min(*calm),
            Backlogs::Own => {}
        }
        now
    }

    /// The recent share of the time for which the threads were `awake`.
    fn share(&self, awake: impl FnOnce() -> Duration) -> f64 {
        let (mut last, at) = (self.last.lock(), Instant::now());
        if let Some(last) = last.filter(|last| at - last.at < LOOK_EVERY) {
            return last.share;
        }
        let awake = awake();
        let share = last.map_or(0.0, |last| {
            let latest = awake.saturating_sub(last.awake).div_duration_f64(at - last.at).min(1.0);
            latest + (last.share - latest) * (-(at - last.at).div_duration_f64(MEMORY)).exp()
        });
        metrics::gauge!("skyweave_gateway_load").set(share);
        last.insert(Look { at, awake, share }).share
    }
}

impl View {
    /// How long a batch may be kept for a larger group.
    pub(crate) fn linger(&self, backlogs: Backlogs) -> Duration {
        self.load.linger(self.load(), backlogs)
    }

    /// The [load](Self::load) as senders are told it.
    pub(crate) fn busy_percent(&self) -> u8 {
        (100.0 * self.load()).round() as u8
    }

    /// The part of the time for which the threads have lately been awake. A simulation has no load.
    pub(crate) fn load(&self) -> f64 {
        self.load.share(|| {
            let threads = Priority::High.runtime().metrics();
            let each = (0..threads.num_workers()).map(|of| threads.worker_total_busy_duration(of));
            let mean = || each.sum::<Duration>() / threads.num_workers() as u32;
            self.workers.clock().map(|_| mean()).unwrap_or_default()
        })
    }
}

fn linger_at(share: f64) -> Duration {
    LONGEST_LINGER.mul_f64(((share - BUSY) / (FULL - BUSY)).clamp(0.0, 1.0))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn batches_linger_under_a_lasting_load_but_not_after_one_burst_or_a_rest() {
        let (load, mut awake, mut lingers) = (Load::default(), Duration::ZERO, Vec::new());
        for (took_ms, awake_ms) in [(0, 0), (100, 100), (3000, 2900), (3000, 10)] {
            tokio::time::advance(Duration::from_millis(took_ms)).await;
            awake += Duration::from_millis(awake_ms);
            lingers.push(linger_at(load.share(|| awake)));
        }
        assert_eq!(lingers, [Duration::ZERO, Duration::ZERO, LONGEST_LINGER, Duration::ZERO]);
    }

    #[test]
    fn one_users_backlog_does_not_make_anothers_batches_linger() {
        let load = Load::default();
        assert_eq!(load.linger(0.1, Backlogs::None), Duration::ZERO);
        assert_eq!(load.linger(0.9, Backlogs::Own), LONGEST_LINGER);
        assert_eq!(load.linger(0.9, Backlogs::OnlyOthers), Duration::ZERO);
    }
}
