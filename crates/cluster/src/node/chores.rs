//! A node's work for the steward and for itself, all of which gives way to visits.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use arrow::array::{ArrayRef, RecordBatch};
use futures::stream::{self, StreamExt};
use skyweave_batch::{Recipe, Recut};
use skyweave_error::{Error, Result};
use skyweave_ledger::Segment;
use skyweave_protocol::{Addresses, Errand, Made, Sweep};
use skyweave_store::{Epoch, SegmentId, batch_bytes};
use tokio::time::{Instant, sleep};

use super::StorageNode;
use super::fetch::{FETCHES_AT_ONCE, nameless};

/// While visits come, a node rests this many times as long as each errand took.
const REST_PER_COPY: u32 = 1;
const REST_PER_RECUT: u32 = 2;
const LONGEST_REST: Duration = Duration::from_secs(5);

/// A disk that has just come back is checked quickly, for it may have come back damaged.
const URGENT_SCRUB_BYTES_PER_SECOND: f64 = 200e6;
const SCRUB_BYTES_PER_SECOND: f64 = 8e6;
const REST_BETWEEN_SCRUBS: Duration = Duration::from_secs(5);

impl StorageNode {
    pub(super) async fn copy_segments(&self, errand: Errand<Segment>) -> Result<Vec<bool>> {
        self.check_disk(errand.disk)?;
        let copy = async {
            let fetch = |segment| self.fetch_whole(segment, &errand.addresses);
            let fetches: Vec<_> = errand.items.iter().map(fetch).collect();
            let fetched: Vec<_> = stream::iter(fetches).buffered(FETCHES_AT_ONCE).collect().await;
            let (mut outcomes, mut segments) = (Vec::new(), Vec::new());
            for (segment, arrays) in errand.items.iter().zip(fetched) {
                let rows = arrays.and_then(nameless);
                outcomes.push(rows.is_ok());
                segments.extend(rows.map(|rows| (segment.id, rows)));
            }
            self.write(errand.epoch, segments).await.map(|()| outcomes)
        };
        self.in_turn(REST_PER_COPY, copy).await
    }

    pub(super) async fn follow_recipes(
        &self,
        errand: Errand<Recipe>,
    ) -> Result<Vec<Option<Vec<Made>>>> {
        self.check_disk(errand.disk)?;
        let recut = async {
            let (mut outcomes, mut segments) = (Vec::new(), Vec::new());
            for recipe in errand.items {
                let recuts = self.follow(recipe, &errand.addresses).await;
                let recuts =
                    recuts.inspect_err(|error| tracing::warn!(%error, "cannot rewrite")).ok();
                outcomes.push(recuts.as_ref().map(|recuts| recuts.iter().map(describe).collect()));
                segments.extend(recuts.into_iter().flatten().map(|recut| (recut.id, recut.rows)));
            }
            self.write(errand.epoch, segments).await.map(|()| outcomes)
        };
        self.in_turn(REST_PER_RECUT, recut).await
    }

    pub(super) async fn free_garbage(&self, Sweep { disk, fence, kept }: Sweep) -> Result<()> {
        self.check_disk(disk)?;
        // The next sweep will do whatever this one would have.
        let Ok(alone) = self.sweeps.clone().try_acquire_owned() else { return Ok(()) };
        let store = self.store.clone();
        let sweep = move || {
            let freed = store.sweep(fence, &BTreeSet::from_iter(kept))?;
            metrics::counter!("skyweave_bytes_collected_total").increment(freed);
            drop(alone);
            Ok(())
        };
        self.workers.in_background(sweep).await
    }

    pub(super) async fn keep_scrubbing(&self) {
        loop {
            let store = self.store.clone();
            let step = move || Ok((store.scrub(), store.usage().unchecked_bytes > 0));
            let (bytes, is_urgent) = self.workers.in_background(step).await.unwrap_or_default();
            metrics::counter!("skyweave_bytes_scrubbed_total").increment(bytes);
            let rate =
                if is_urgent { URGENT_SCRUB_BYTES_PER_SECOND } else { SCRUB_BYTES_PER_SECOND };
            sleep(match bytes {
                0 => REST_BETWEEN_SCRUBS,
                _ => Duration::from_secs_f64(bytes as f64 / rate),
            })
            .await;
        }
    }

    /// Does one errand at a time, and rests after it if there were visits meanwhile.
    async fn in_turn<T>(&self, rest: u32, errand: impl Future<Output = Result<T>>) -> Result<T> {
        let _turn = self.errands.acquire().await.map_err(Error::internal)?;
        let (began, visits) = (Instant::now(), self.visits.load(Relaxed));
        let outcome = errand.await?;
        if self.visits.load(Relaxed) != visits {
            sleep(LONGEST_REST.min(began.elapsed() * rest)).await;
        }
        Ok(outcome)
    }

    async fn follow(&self, recipe: Recipe, addresses: &Addresses) -> Result<Vec<Recut>> {
        let (store, ids): (_, Vec<_>) =
            (self.store.clone(), recipe.old.iter().map(|old| old.id).collect());
        let read = move || Ok(ids.into_iter().map(|id| store.copy(id, None)).collect::<Vec<_>>());
        let mut old = Vec::new();
        for (segment, here) in recipe.old.iter().zip(self.workers.in_background(read).await?) {
            old.push(match here {
                Ok(arrays) => arrays,
                Err(_) => self.fetch_whole(segment, addresses).await?,
            });
        }
        self.workers.in_background(move || recipe.follow(&old)).await
    }

    async fn fetch_whole(&self, segment: &Segment, at: &Addresses) -> Result<Vec<ArrayRef>> {
        let holders = segment.holders.iter().map(|holder| holder.node).collect();
        let arrays = self.fetcher.fetch((segment.id, None), holders, at).await?;
        if arrays.is_empty() || arrays.iter().any(|array| array.len() != segment.rows() as usize) {
            return Err(Error::internal(format!("segment {} came with other rows", segment.id)));
        }
        Ok(arrays)
    }

    async fn write(&self, epoch: Epoch, segments: Vec<(SegmentId, RecordBatch)>) -> Result<()> {
        let bytes = segments.iter().map(|(_, rows)| batch_bytes(rows)).sum();
        self.on_disk(bytes, move |store| store.stage(epoch, &segments)).await
    }
}

fn describe(&Recut { cell, id, home_rows, ref rows }: &Recut) -> Made {
    let margin_rows = rows.num_rows() as u32 - home_rows;
    Made { id, cell, home_rows, margin_rows, bytes: batch_bytes(rows) as u64 }
}
