//! When, and how quickly, a node reads its own disk for damage.

use std::time::Duration;

use futures::stream::{self, StreamExt};
use parking_lot::Mutex;
use skyweave_store::{PackCheck, Store};
use tokio::time::{Instant, sleep, sleep_until};

use super::StorageNode;

/// A disk that has just come back is checked quickly, for it may have come back damaged.
const URGENT_SCRUB_BYTES_PER_SECOND: f64 = 200e6;
const SCRUB_BYTES_PER_SECOND: f64 = 8e6;

/// A night leaves thousands of small files, and each request may wait long in a busy disk's queue.
const URGENT_CHECKS_AT_ONCE: usize = 32;

/// A node that holds over so much would be reading all night, so it reads more slowly beside visits.
const LEAST_BYTES_SCRUBBED_SLOWLY: u64 = 1 << 30;
const SLOW_SCRUB_BYTES_PER_SECOND: f64 = 1e6;

/// The scrub reads the device itself, with up to three requests for each file, however small. So
/// without a long rest between passes, a nearly empty node would keep its disk as busy as a full one.
const REST_BETWEEN_SCRUBS: Duration = Duration::from_secs(60);

/// During that rest, a node looks this often for files that something else has written to.
const LOOK_FOR_CHANGES_EVERY: Duration = Duration::from_secs(5);

/// What a node has written since it last vouched for its files is all read if it starts again.
const VOUCH_EVERY: Duration = Duration::from_secs(60);

impl StorageNode {
    /// Keeps the list by which the next process need not read all of a large disk.
    pub(super) async fn keep_vouching(&self) {
        loop {
            sleep(VOUCH_EVERY).await;
            let store = self.store.clone();
            let vouch = move || Ok(store.vouch_for_packs(Store::BYTES_CHECKED_AT_START));
            if let Ok(Err(cause)) = self.workers.as_chore(vouch).await {
                tracing::warn!(%cause, "cannot list the sound files");
            }
        }
    }

    /// Checks the stored files again and again, for as long as the process lives.
    pub async fn keep_scrubbing(&self) {
        loop {
            self.check_unchecked().await;
            let store = self.store.clone();
            let step = move || Ok((store.scrub(), store.usage()));
            let (bytes, usage) = self.workers.as_chore(step).await.unwrap_or_default();
            metrics::counter!("skyweave_bytes_scrubbed_total").increment(bytes);
            let rate =
                if usage.stored_bytes > LEAST_BYTES_SCRUBBED_SLOWLY && self.visits.are_coming() {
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

    /// The cluster is not healthy until these files have been read, so they go before all others.
    async fn check_unchecked(&self) {
        let resting_until = Mutex::new(Instant::now());
        let check = |check| self.check_pack(check, &resting_until);
        stream::iter(self.store.due_checks())
            .for_each_concurrent(URGENT_CHECKS_AT_ONCE, check)
            .await;
    }

    /// Checks that share `resting_until` keep to one rate between them.
    async fn check_pack(&self, mut check: PackCheck, resting_until: &Mutex<Instant>) {
        loop {
            let store = self.store.clone();
            let step = move || Ok((check.step(&store), check));
            let Ok((bytes, stepped)) = self.workers.as_chore(step).await else { return };
            metrics::counter!("skyweave_bytes_scrubbed_total").increment(bytes);
            let rest = Duration::from_secs_f64(bytes as f64 / URGENT_SCRUB_BYTES_PER_SECOND);
            let until = {
                let mut until = resting_until.lock();
                *until = Instant::now().max(*until) + rest;
                *until
            };
            sleep_until(until).await;
            if !stepped.is_under_way() {
                return;
            }
            check = stepped;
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
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::Int64Array;
    use skyweave_error::Error;
    use skyweave_store::memory::Memory;
    use skyweave_store::{Epoch, Scratch, SegmentId, StagingId, Store, nameless};
    use tempfile::TempDir;

    use super::*;
    use skyweave_runtime::Workers;

    fn start_node(store: &Arc<Store>, folder: &TempDir, workers: Workers) {
        let nobody = Arc::new(|_: &str| Err(Error::Unavailable("down".into())));
        let spill = Scratch::new(folder.path(), 0);
        let node = StorageNode::new("a", "a", store.clone(), spill, workers, nobody, None);
        tokio::spawn(node.keep_house());
    }

    #[tokio::test(start_paused = true)]
    async fn a_returning_node_checks_its_old_files_together_and_before_its_new_ones() {
        let (disk, folder) = (Memory::default(), TempDir::new().unwrap());
        let open_and_stage = |files| {
            let store = Arc::new(Store::on(Arc::new(disk.clone())).unwrap());
            for _ in 0..files {
                let rows = nameless(vec![Arc::new(Int64Array::from(vec![1]))]).unwrap();
                store.stage(Epoch(1), &[(StagingId::fresh().segment(0), rows)]).unwrap();
            }
            store
        };
        open_and_stage(URGENT_CHECKS_AT_ONCE);
        let store = open_and_stage(500);
        disk.state().log = Some(Vec::new());
        start_node(&store, &folder, Workers::inline());
        // No time passes, so no check can have begun after another's rest.
        for _ in 0..1000 {
            tokio::task::yield_now().await;
        }
        let log = disk.state().log.take().unwrap();
        assert_eq!(store.usage().unchecked_bytes, 0);
        assert!(log.iter().filter(|&&operation| operation == "open").count() < 100);
    }

    /// A node with one small file, once the first pass of its scrub has ended.
    async fn resting_node() -> (Arc<Store>, Memory, SegmentId, TempDir) {
        let (disk, folder) = (Memory::default(), TempDir::new().unwrap());
        let store = Arc::new(Store::on(Arc::new(disk.clone())).unwrap());
        let rows = nameless(vec![Arc::new(Int64Array::from(vec![1, 2, 3]))]).unwrap();
        let segment = StagingId::fresh().segment(0);
        store.stage(Epoch(1), &[(segment, rows)]).unwrap();
        start_node(&store, &folder, Workers::inline());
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
