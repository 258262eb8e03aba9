//! A node's work for the steward, all of which gives way to visits.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::try_join_all;
use futures::stream::{self, StreamExt, TryStreamExt};
use skyweave_batch::Recipe;
use skyweave_error::{Error, Result};
use skyweave_ledger::Segment;
use skyweave_protocol::{Errand, Made, Priority, Sweep, WRITES_AT_ONCE};
use skyweave_store::{Epoch, Need, NewSegment, SegmentId, nameless};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use super::StorageNode;
use super::yielding::{in_portions, too_young_to_rewrite};

/// While visits come, a node rests this many times as long as each errand took.
const REST_PER_COPY: u32 = 1;
const REST_PER_RECUT: u32 = 2;
const LONGEST_REST: Duration = Duration::from_secs(5);

impl StorageNode {
    pub(super) async fn copy_segments(&self, errand: Errand<Segment>) -> Result<Vec<bool>> {
        self.check_disk(errand.disk)?;
        let copy = async {
            // The gateway carries a save's piece that cannot be fetched. To try for seconds, piece
            // after piece, would only keep every other save waiting for this turn.
            let is_piece = Priority::current() == Priority::Low && !errand.is_pressing;
            if is_piece && self.fetcher.is_cut_off_from(&errand.addresses).await {
                return Ok(vec![false; errand.items.len()]);
            }
            let wanted: Vec<_> = errand.items.iter().collect();
            let fetched = self.fetcher.fetch_whole(&wanted, &errand.addresses).await;
            let (mut outcomes, mut segments) = (Vec::new(), Vec::new());
            let mut packings = errand.packings.iter().copied();
            for (segment, arrays) in errand.items.iter().zip(fetched) {
                let (rows, packing) =
                    (arrays.and_then(nameless), packings.next().unwrap_or_default());
                outcomes.push(rows.is_ok());
                segments.extend(rows.map(|rows| (segment.id, NewSegment::Rows(rows, packing))));
            }
            // A repair is written by the threads that write visits, so it is compressed on another.
            if Priority::current() == Priority::High && !errand.packings.is_empty() {
                let compress = |(id, rows): (_, NewSegment)| Ok((id, rows.compressed_ahead()?));
                let compress_all = move || segments.into_iter().map(compress).collect();
                segments = self.workers.in_background(compress_all).await?;
            }
            if Priority::current() == Priority::Low {
                let bytes = segments.iter().map(|(_, rows)| rows.bytes()).sum();
                self.saving.turn(&self.visits, bytes).await;
            }
            self.write(("copy", Need::Adding), errand.epoch, segments).await.map(|()| outcomes)
        };
        self.in_turn(&self.copies[Priority::current() as usize], REST_PER_COPY, copy).await
    }

    pub(super) async fn follow_recipes(
        &self,
        errand: Errand<Recipe>,
    ) -> Result<Vec<Option<Vec<Made>>>> {
        self.check_disk(errand.disk)?;
        let (epoch, is_pressing) = (errand.epoch, errand.is_pressing);
        if !is_pressing {
            self.sit_out_a_peak().await;
        }
        let recut = async {
            let merging = self.prepare_merges(errand).await?;
            let follow = move || Ok(merging.follow_all());
            if is_pressing {
                self.workers.in_background(follow).await
            } else {
                self.workers.as_chore(follow).await
            }
        };
        let rest = if is_pressing { 0 } else { REST_PER_RECUT };
        let (outcomes, segments) = self.in_turn(&self.merges, rest, recut).await?;
        // Every node of a round comes to this at the same moment, and some may share a disk.
        let write = async |(bytes, portion)| {
            if !is_pressing {
                self.sit_out_a_peak().await;
                self.recutting.turn(&self.visits, bytes).await;
            }
            let work = if is_pressing { "pressing merge" } else { "merge" };
            self.write((work, Need::Rewriting), epoch, portion).await
        };
        let portions = in_portions(segments, |(_, rows)| rows.bytes());
        let writes = stream::iter(portions).map(Ok);
        writes.try_for_each_concurrent(WRITES_AT_ONCE, write).await.map(|()| outcomes)
    }

    pub(super) async fn free_garbage(&self, sweep: Sweep) -> Result<()> {
        let Sweep { disk, fence, kept, purged } = sweep;
        self.check_disk(disk)?;
        self.incarnation.forget_before(fence);
        // After a restart, the next census brings the list that this builds on.
        let Some(kept) = self.lists.resolve(&self.workers, kept).await? else { return Ok(()) };
        self.swept.fetch_max(fence.0, Relaxed);
        // The next sweep will do whatever this one would have.
        let Ok(mut sweeping) = self.sweeping.clone().try_lock_owned() else { return Ok(()) };
        let (store, workers) = (self.store.clone(), self.workers.clone());
        let (visits, peaks) = (self.visits.clone(), self.peaks.clone());
        let sweep = move || {
            let is_thorough = purged.0 > 0 && sweeping.may_be_thorough(&visits, fence);
            let usage = store.usage();
            let young =
                if is_thorough { fence } else { too_young_to_rewrite(&visits, usage, fence) };
            let (mut next_rest, mut is_whole) = (sweeping.begin(&visits, usage), true);
            let goes_on = |progress| {
                let rest = next_rest(progress).filter(|_| !(is_thorough && visits.are_coming()));
                is_whole = rest.map(|time| workers.pause(time.max(peaks.pause()))).is_some();
                is_whole
            };
            let (kept, purged) =
                (BTreeSet::from_iter(kept.iter()), if is_thorough { purged.0 } else { 0 });
            let freed = store.sweep_with_rests([fence, young], &kept, purged, goes_on)?;
            drop(next_rest);
            if is_thorough && is_whole {
                sweeping.last_thorough = Some(fence);
            }
            metrics::counter!("skyweave_bytes_collected_total").increment(freed);
            Ok(())
        };
        self.workers.as_chore(sweep).await
    }

    async fn sit_out_a_peak(&self) {
        let pause = self.peaks.pause();
        if !pause.is_zero() {
            sleep(pause).await;
        }
    }

    /// Does an errand in one of the `turns`, and rests after it if there were visits meanwhile. The copies
    /// of a saved result are made on low threads, a few at a time, and only their writes rest.
    async fn in_turn<T>(
        &self,
        turns: &Semaphore,
        rest: u32,
        errand: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let priority = Priority::current();
        let _turn = turns.acquire().await.map_err(Error::internal)?;
        let began = Instant::now();
        let outcome = errand.await?;
        if priority == Priority::High && self.visits.any_since(began) {
            sleep(LONGEST_REST.min(began.elapsed() * rest)).await;
        }
        Ok(outcome)
    }

    /// Each staging takes a file and a sync of its own. Syncs that overlap share the disk's work.
    async fn write(
        &self,
        work: (&'static str, Need),
        epoch: Epoch,
        segments: Vec<(SegmentId, NewSegment)>,
    ) -> Result<()> {
        let mut by_staging: BTreeMap<_, Vec<_>> = BTreeMap::new();
        segments.into_iter().for_each(|of| by_staging.entry(of.0.staging).or_default().push(of));
        let mut shares =
            Vec::from_iter((0..WRITES_AT_ONCE.min(by_staging.len())).map(|_| Vec::new()));
        for (number, segments) in by_staging.into_values().enumerate() {
            shares[number % WRITES_AT_ONCE].extend(segments);
        }
        let write = |share| self.write_segments(work, epoch, share);
        try_join_all(shares.into_iter().map(write)).await.map(drop)
    }
}
