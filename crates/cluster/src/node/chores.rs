//! A node's work for the steward and for itself, all of which gives way to visits.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::try_join_all;
use futures::stream::{self, StreamExt, TryStreamExt};
use skyweave_batch::Recipe;
use skyweave_error::{Error, Result};
use skyweave_ledger::Segment;
use skyweave_protocol::{Errand, Made, Priority, Sweep};
use skyweave_store::{Epoch, NewSegment, SegmentId, nameless};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use super::StorageNode;
use super::yielding::in_portions;

/// While visits come, a node rests this many times as long as each errand took.
const REST_PER_COPY: u32 = 1;
const REST_PER_RECUT: u32 = 2;
const LONGEST_REST: Duration = Duration::from_secs(5);

const WRITES_AT_ONCE: usize = 8;

/// A disk that has just come back is checked quickly, for it may have come back damaged.
const URGENT_SCRUB_BYTES_PER_SECOND: f64 = 200e6;
const SCRUB_BYTES_PER_SECOND: f64 = 8e6;

/// A node that holds over so much would be reading all night, so it reads more slowly beside visits.
const LEAST_BYTES_SCRUBBED_SLOWLY: u64 = 1 << 30;
const SLOW_SCRUB_BYTES_PER_SECOND: f64 = 1e6;

/// The scrub reads the device itself, with up to three requests for each file, however small. So
/// without a long rest between passes, a nearly empty node would keep its disk as busy as a full one.
const REST_BETWEEN_SCRUBS: Duration = Duration::from_secs(60);

/// During that rest, a node looks this often for files that something else has written to.
const LOOK_FOR_CHANGES_EVERY: Duration = Duration::from_secs(5);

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
            self.write(errand.epoch, segments).await.map(|()| outcomes)
        };
        self.in_turn(&self.copies[Priority::current() as usize], REST_PER_COPY, copy).await
    }

    pub(super) async fn follow_recipes(
        &self,
        errand: Errand<Recipe>,
    ) -> Result<Vec<Option<Vec<Made>>>> {
        self.check_disk(errand.disk)?;
        if errand.items.iter().any(Recipe::is_flush) {
            return self.flush(errand).await;
        }
        let (epoch, is_pressing) = (errand.epoch, errand.is_pressing);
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
                self.recutting.turn(&self.visits, bytes).await;
            }
            self.write(epoch, portion).await
        };
        let portions = in_portions(segments, |(_, rows)| rows.bytes());
        let writes = stream::iter(portions).map(Ok);
        writes.try_for_each_concurrent(WRITES_AT_ONCE, write).await.map(|()| outcomes)
    }

    pub(super) async fn free_garbage(&self, Sweep { disk, fence, kept }: Sweep) -> Result<()> {
        self.check_disk(disk)?;
        self.incarnation.forget_before(fence);
        self.swept.fetch_max(fence.0, Relaxed);
        // The next sweep will do whatever this one would have.
        let Ok(mut sweeping) = self.sweeping.clone().try_lock_owned() else { return Ok(()) };
        let (store, workers, visits) =
            (self.store.clone(), self.workers.clone(), self.visits.clone());
        let sweep = move || {
            let mut next_rest = sweeping.begin(&visits, store.usage());
            let rest = |progress| next_rest(progress).map(|time| workers.pause(time)).is_some();
            let freed = store.sweep_with_rests(fence, &BTreeSet::from_iter(kept.iter()), rest)?;
            metrics::counter!("skyweave_bytes_collected_total").increment(freed);
            Ok(())
        };
        self.workers.as_chore(sweep).await
    }

    pub(crate) async fn keep_scrubbing(&self) {
        loop {
            let store = self.store.clone();
            let step = move || Ok((store.scrub(), store.usage()));
            let (bytes, usage) = self.workers.as_chore(step).await.unwrap_or_default();
            metrics::counter!("skyweave_bytes_scrubbed_total").increment(bytes);
            let rate = if usage.unchecked_bytes > 0 {
                URGENT_SCRUB_BYTES_PER_SECOND
            } else if usage.stored_bytes > LEAST_BYTES_SCRUBBED_SLOWLY && self.visits.are_coming() {
                SLOW_SCRUB_BYTES_PER_SECOND
            } else {
                SCRUB_BYTES_PER_SECOND
            };
            match bytes {
                0 => self.rest_between_scrubs().await,
                _ => sleep(Duration::from_secs_f64(bytes as f64 / rate)).await,
            }
        }
    }

    /// Ends early if any file is unchecked, for the cluster is not healthy until it has been read.
    async fn rest_between_scrubs(&self) {
        let began = Instant::now();
        while began.elapsed() < REST_BETWEEN_SCRUBS {
            sleep(LOOK_FOR_CHANGES_EVERY).await;
            let store = self.store.clone();
            if self.workers.as_chore(move || Ok(store.usage().unchecked_bytes)).await != Ok(0) {
                return;
            }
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
    async fn write(&self, epoch: Epoch, segments: Vec<(SegmentId, NewSegment)>) -> Result<()> {
        let mut by_staging: BTreeMap<_, Vec<_>> = BTreeMap::new();
        segments.into_iter().for_each(|of| by_staging.entry(of.0.staging).or_default().push(of));
        let mut shares =
            Vec::from_iter((0..WRITES_AT_ONCE.min(by_staging.len())).map(|_| Vec::new()));
        for (number, segments) in by_staging.into_values().enumerate() {
            shares[number % WRITES_AT_ONCE].extend(segments);
        }
        let write = |share| self.write_segments(epoch, share);
        try_join_all(shares.into_iter().map(write)).await.map(drop)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::Int64Array;
    use skyweave_store::memory::Memory;
    use skyweave_store::{Scratch, StagingId, Store};
    use tempfile::TempDir;

    use super::*;
    use crate::Workers;

    /// A node with one small file, once the first pass of its scrub has ended.
    async fn resting_node() -> (Arc<Store>, Memory, SegmentId, TempDir) {
        let (disk, folder) = (Memory::default(), TempDir::new().unwrap());
        let store = Arc::new(Store::on(Arc::new(disk.clone())).unwrap());
        let rows = nameless(vec![Arc::new(Int64Array::from(vec![1, 2, 3]))]).unwrap();
        let segment = StagingId::fresh().segment(0);
        store.stage(Epoch(1), &[(segment, rows)]).unwrap();
        let nobody = Arc::new(|_: &str| Err(Error::Unavailable("down".into())));
        let (spill, workers) = (Scratch::new(folder.path(), 0), Workers::inline());
        let node = StorageNode::new("a", "a", store.clone(), spill, workers, nobody, None);
        tokio::spawn(node.keep_house());
        sleep(Duration::from_secs(1)).await;
        (store, disk, segment, folder)
    }

    #[tokio::test(start_paused = true)]
    async fn a_nearly_empty_disk_is_read_through_only_once_a_minute() {
        let (_, disk, _, _folder) = resting_node().await;
        disk.state().log = Some(Vec::new());
        sleep(Duration::from_secs(310)).await;
        let log = disk.state().log.take().unwrap();
        assert_eq!(log.iter().filter(|&&operation| operation == "open").count(), 5);
    }

    #[tokio::test(start_paused = true)]
    async fn a_file_that_has_been_written_to_is_checked_without_waiting_for_the_next_pass() {
        let (store, disk, segment, _folder) = resting_node().await;
        disk.state().files.iter_mut().for_each(|file| file.writes += 1);
        assert!(store.take_stock(&[segment]).1.unchecked_bytes > 0);
        sleep(Duration::from_secs(5)).await;
        assert_eq!(store.usage().unchecked_bytes, 0);
    }
}
