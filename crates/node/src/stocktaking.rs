//! Taking stock once for all who ask meanwhile.
//!
//! It looks at every file, and cannot be stopped. If each asker had a look of their own, a slow disk
//! would gather more and more of them, and none would end before its asker had given up.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use skyweave_error::{Error, Result};
use skyweave_protocol::{SegmentList, Stock};
use skyweave_runtime::Workers;
use skyweave_runtime::lane::thread_cpu_time;
use skyweave_store::SegmentId;
use tokio::sync::oneshot;

/// A look goes before queries, so it rests this many times as long as it worked, to leave them the core.
const REST_PER_LOOK: u32 = 5;
const LONGEST_REST: Duration = Duration::from_secs(2);

type Asker = (Arc<SegmentList>, oneshot::Sender<Stock>);

#[derive(Default)]
pub(super) struct Stocktaking {
    waiting: Mutex<Vec<Asker>>,
    /// Held through a look and its rest.
    looking: Arc<tokio::sync::Mutex<()>>,
}

impl Stocktaking {
    /// What a `look` that begins after this call says of the `expected` segments.
    pub(super) async fn join(
        &self,
        workers: &Workers,
        expected: Arc<SegmentList>,
        look: impl FnOnce(&[SegmentId]) -> Stock + Send + 'static,
    ) -> Result<Stock> {
        let (tell, mut told) = oneshot::channel();
        {
            let mut waiting = self.waiting.lock();
            waiting.retain(|(_, tell)| !tell.is_closed());
            waiting.push((expected, tell));
        }
        let alone = tokio::select! {
            biased;
            stock = &mut told => return stock.map_err(Error::internal),
            alone = self.looking.clone().lock_owned() => alone,
        };
        let (askers, resting) = (std::mem::take(&mut *self.waiting.lock()), workers.clone());
        let look_and_rest = move || {
            let before = thread_cpu_time();
            tell_all(askers, look);
            let worked = thread_cpu_time().saturating_sub(before);
            resting.pause(LONGEST_REST.min(REST_PER_LOOK * worked));
            drop(alone);
            Ok(())
        };
        // This starts the look, which goes on for the others even if this asker is told or leaves.
        tokio::select! {
            biased;
            Err(error) = workers.in_background(look_and_rest) => Err(error),
            stock = told => stock.map_err(Error::internal),
        }
    }
}

fn tell_all(askers: Vec<Asker>, look: impl FnOnce(&[SegmentId]) -> Stock) {
    let mut all = Vec::from_iter(askers.iter().flat_map(|(expected, _)| expected.iter()));
    all.sort();
    all.dedup();
    let mut stock = look(&all);
    let found = [&mut stock.lacking, &mut stock.unmergeable];
    let found = found.map(|segments| BTreeSet::from_iter(std::mem::take(segments)));
    for (expected, tell) in askers {
        let among = |found: &BTreeSet<_>| expected.iter().filter(|of| found.contains(of)).collect();
        let [lacking, unmergeable] = found.each_ref().map(among);
        let _ = tell.send(Stock { lacking, unmergeable, ..stock.clone() });
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use futures::FutureExt;
    use futures::future::try_join_all;
    use skyweave_store::{DiskId, StagingId, fresh_id};

    use super::*;

    fn all_lacking(segments: &[SegmentId]) -> Stock {
        let (incarnation, unmergeable, has_unsigned_packs, usage, traffic) = Default::default();
        let lacking = segments.to_vec();
        Stock {
            disk: DiskId(fresh_id()),
            incarnation,
            lacking,
            unmergeable,
            has_unsigned_packs,
            usage,
            traffic,
            has_no_list: false,
        }
    }

    #[tokio::test]
    async fn all_who_ask_during_an_abandoned_look_share_the_next_and_hear_of_their_own_segments() {
        let (stocktaking, workers) = (Stocktaking::default(), Workers::default());
        let (staging, looks) = (StagingId::fresh(), Arc::new(Mutex::new(Vec::new())));
        let (release, released) = mpsc::channel::<()>();
        let slow = move |all: &[SegmentId]| {
            let _ = released.recv();
            all_lacking(all)
        };
        assert!(stocktaking.join(&workers, Arc::default(), slow).now_or_never().is_none());

        let ask = |number| {
            let looks = looks.clone();
            stocktaking.join(
                &workers,
                Arc::new([staging.segment(number)].into_iter().collect()),
                move |all| {
                    looks.lock().push(all.len());
                    all_lacking(all)
                },
            )
        };
        assert!(ask(99).now_or_never().is_none());
        let mut asking = Box::pin(try_join_all((0..20).map(ask)));
        assert!(asking.as_mut().now_or_never().is_none());
        drop(release);
        for (number, stock) in (0..).zip(asking.await.unwrap()) {
            assert_eq!(stock.lacking, [staging.segment(number)]);
        }
        assert_eq!(*looks.lock(), [20]);
    }
}
