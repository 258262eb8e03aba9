//! Moving the rows of log segments to their cells, in bulk.
//!
//! A flush is stored just as a large batch is, and one entry then swaps it for the log segments.
//! Each gateway flushes what it wrote itself, so the work is shared as the batches were. The
//! steward flushes whatever has been left for long. Two that race do no harm: the second is void.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use arrow::array::RecordBatch;
use futures::future::TryFutureExt;
use futures::stream::{self, StreamExt};
use parking_lot::Mutex;
use skyweave_batch::{as_flushed, run_of_logs};
use skyweave_error::{Error, Result};
use skyweave_ledger::{Catalog, Entry, Position, Replacement, Segment, State, Version};
use skyweave_protocol::{Ingest, Priority};
use skyweave_store::{SegmentId, batch_bytes, budget};
use tokio::time::{Instant, sleep};

use super::staging::Staging;
use crate::gateway::Gateway;
use crate::gateway::backup::READS_AT_ONCE;
use crate::workers::start_at;

const LOOK_EVERY: Duration = Duration::from_millis(500);

/// A flush does not wait for more log segments or bytes than this. Every query near them opens each.
const ENOUGH_SEGMENTS: usize = 64;
const ENOUGH_BYTES: usize = 16 << 20;

/// One flush has no more in memory, counting what each column takes besides its values.
const MOST_BYTES: usize = 32 << 20;

/// A gateway keeps so much of what it wrote, so that it need not read that back for the flush.
const MOST_KEPT_BYTES: usize = 64 << 20;

/// About what a column in memory takes besides its values.
const BYTES_PER_COLUMN: usize = 256;

/// The steward takes over a log segment that has waited this many times as long as it should have.
const PATIENCE_WITH_OTHERS: u32 = 3;

/// An embedded store sees whether it needs tidying after so many entries, and then flushes a
/// catalog that has so many log segments.
const ENTRIES_BETWEEN_TIDYINGS: u64 = 32;
const ENOUGH_SEGMENTS_IF_EMBEDDED: usize = 16;

/// What a gateway remembers about the tails.
#[derive(Default)]
pub(super) struct Flushing {
    waiting: Mutex<Waiting>,
    /// Where the ledger of an embedded store stood when each catalog, by the version that created
    /// it, was last tidied. This is held meanwhile.
    last_tidied: tokio::sync::Mutex<BTreeMap<Version, Position>>,
}

#[derive(Default)]
struct Waiting {
    /// When each log segment was first seen, or last failed to be read.
    since: BTreeMap<SegmentId, Instant>,
    /// Those that this gateway wrote, with their rows if it has kept those.
    own: BTreeMap<SegmentId, Option<Kept>>,
}

struct Kept {
    rows: RecordBatch,
    bytes: usize,
}

/// Log segments of one catalog that are to be flushed together.
struct Flush {
    catalog: Catalog,
    logs: Vec<Segment>,
    /// Whether more are due than one flush can take.
    is_behind: bool,
}

impl Flushing {
    /// Notes that this gateway wrote `log`, which the ledger has now. Its `rows` are kept if there is room.
    pub(super) fn note_own(&self, log: SegmentId, rows: Option<RecordBatch>) {
        let weigh = |rows: RecordBatch| Kept {
            bytes: batch_bytes(&rows) + BYTES_PER_COLUMN * rows.num_columns(),
            rows,
        };
        let new = rows.filter(|_| !budget::is_short()).map(weigh);
        let own = &mut self.waiting.lock().own;
        let bytes: usize = own.values().flatten().map(|kept| kept.bytes).sum();
        own.insert(log, new.filter(|new| bytes + new.bytes <= MOST_KEPT_BYTES));
    }

    /// The rows of `log`, if they were kept. If its flush fails, the next reads them from a node.
    fn take_rows(&self, log: SegmentId) -> Option<RecordBatch> {
        Some(self.waiting.lock().own.get_mut(&log)?.take()?.rows)
    }

    /// Leaves `log` to the steward for later, so that it holds up no others.
    fn put_off(&self, log: SegmentId) {
        let mut waiting = self.waiting.lock();
        waiting.own.remove(&log);
        waiting.since.remove(&log);
    }
}

impl Waiting {
    /// Forgets the log segments that `state` lacks, and notes the new ones.
    fn update(&mut self, state: &State, now: Instant) {
        let logs = state.catalogs.iter().flat_map(|catalog| catalog.segments.tail());
        self.since = logs.map(|log| (log.id, *self.since.get(&log.id).unwrap_or(&now))).collect();
        self.own.retain(|log, _| self.since.contains_key(log));
    }

    /// The flush of `catalog` that is due `now`, if log segments are to wait for `patience`.
    fn due(
        &self,
        catalog: &Catalog,
        now: Instant,
        patience: Duration,
        is_steward: bool,
    ) -> Option<Flush> {
        let waited = |log: &Segment| now - *self.since.get(&log.id).unwrap_or(&now);
        let is_ours = |log: &&Segment| {
            self.own.contains_key(&log.id)
                || (is_steward && waited(log) >= patience.saturating_mul(PATIENCE_WITH_OTHERS))
        };
        let mut logs: Vec<_> = catalog.segments.tail().filter(is_ours).collect();
        logs.sort_by_key(|log| std::cmp::Reverse(waited(log)));
        let is_due = waited(logs.first()?) >= patience
            || logs.len() >= ENOUGH_SEGMENTS
            || logs.iter().map(|log| log.bytes as usize).sum::<usize>() >= ENOUGH_BYTES;
        is_due.then(|| Flush::of(catalog, logs))
    }
}

impl Flush {
    /// The first of `logs`, and as many others with the same columns as fit.
    fn of(catalog: &Catalog, mut logs: Vec<&Segment>) -> Self {
        let shape = logs.first().map(|log| log.shape);
        logs.retain(|log| Some(log.shape) == shape);
        let (overhead_bytes, mut bytes) = (catalog.layout.overhead_bytes(), 0);
        let fits = |log: &&&Segment| {
            let has_room = bytes < MOST_BYTES;
            bytes += log.bytes as usize + overhead_bytes;
            has_room
        };
        let taken = Vec::from_iter(logs.iter().take_while(fits).map(|&log| log.clone()));
        Self { catalog: catalog.clone(), is_behind: taken.len() < logs.len(), logs: taken }
    }
}

impl Gateway {
    /// Flushes the log segments that are due, for as long as the process lives.
    pub(in crate::gateway) async fn keep_flushing(self: &Arc<Self>, is_steward: &AtomicBool) {
        loop {
            let (state, due) = {
                // The state is read under the lock, so that it has every log segment that is noted.
                let mut waiting = self.writing.flushing.waiting.lock();
                let (state, now) = (self.roster.ledger.known(), Instant::now());
                waiting.update(&state, now);
                let patience = self.settings.upkeep.flush_after;
                let due = |catalog| waiting.due(catalog, now, patience, is_steward.load(Relaxed));
                let due = Vec::from_iter(state.catalogs.iter().filter_map(due));
                (state, due)
            };
            let (lease, mut is_behind) = (self.roster.lease(&state), false);
            for flush in due {
                // A flush gives way to visits, unless it has fallen behind them.
                let priority = if flush.is_behind { Priority::High } else { Priority::Low };
                let gateway = self.clone();
                let flushed = start_at(priority, async move { gateway.flush(flush).await }).await;
                is_behind |= flushed.is_ok() && priority == Priority::High;
                flushed.unwrap_or_else(|error| tracing::warn!(%error, "cannot flush"));
            }
            drop((lease, state));
            if !is_behind {
                sleep(LOOK_EVERY).await;
            }
        }
    }

    /// Now and then flushes and merges the catalog that `ingest` is for, if the store is embedded.
    /// Nothing runs in the background there, so its files change only while a call is under way.
    pub(super) async fn tidy_if_embedded(self: &Arc<Self>, ingest: &Ingest) {
        let Flushing { waiting, last_tidied } = &self.writing.flushing;
        if self.opening.get().is_none() || ingest.part.is_some() {
            return;
        }
        let Ok(mut last_tidied) = last_tidied.try_lock() else { return };
        let state = self.roster.ledger.known();
        let Some(catalog) = state.catalogs.get(&ingest.catalog) else { return };
        let last = last_tidied.entry(catalog.created).or_default();
        if state.position.0 < last.0 + ENTRIES_BETWEEN_TIDYINGS {
            return;
        }
        // This comes first, so that a sender who gives up meanwhile gets through the next time.
        *last = state.position;
        waiting.lock().own.clear();
        self.flush_tail(catalog, ENOUGH_SEGMENTS_IF_EMBEDDED).await;
        if let Err(error) = self.steward().merge_while_in_use(catalog.created).await {
            tracing::warn!(%error, "cannot merge");
        }
        if let Some(collector) = self.collector.get()
            && let Err(error) = collector.collect(&self.steward()).await
        {
            tracing::warn!(%error, "cannot delete replaced files");
        }
    }

    /// Flushes an embedded store that has just been opened. If it has garbage, it is about to be
    /// written to anyway, and so even the shortest tail is flushed.
    pub(crate) async fn flush_on_opening(self: &Arc<Self>) {
        let state = self.roster.ledger.known();
        let enough = if state.has_retired() { 1 } else { ENOUGH_SEGMENTS_IF_EMBEDDED };
        for catalog in state.catalogs.iter() {
            self.flush_tail(catalog, enough).await;
        }
    }

    /// Flushes the whole tail of `catalog`, whoever wrote it, if it has `enough` log segments.
    async fn flush_tail(self: &Arc<Self>, catalog: &Catalog, enough: usize) {
        let mut logs = Vec::from_iter(catalog.segments.tail());
        if logs.len() < enough {
            return;
        }
        logs.sort_by_key(|log| log.versions.oldest);
        while !logs.is_empty() {
            let flush = Flush::of(catalog, logs.clone());
            logs.retain(|log| flush.logs.iter().all(|taken| taken.id != log.id));
            if let Err(error) = self.enrol().and_then(|()| self.flush(flush)).await {
                return tracing::warn!(%error, "cannot flush");
            }
        }
    }

    async fn flush(self: &Arc<Self>, Flush { catalog, logs, .. }: Flush) -> Result<()> {
        let state = self.roster.ledger.known();
        let staging = Staging::new(self.roster.lease(&state), state.position);
        let Some(shape) = logs.first().map(|log| log.shape) else { return Ok(()) };
        let layout = catalog.layout_of(shape).clone();
        let read = async |log: Segment| {
            let rows = match self.writing.flushing.take_rows(log.id) {
                Some(rows) => Ok(rows),
                None => self.read_whole(&state.members, &layout, &log).await,
            };
            let rows = rows.inspect_err(|error| {
                tracing::warn!(%error, segment = %log.id, "cannot read a log segment");
                self.writing.flushing.put_off(log.id);
            });
            Some((log, rows.ok()?.into_parts().1))
        };
        let reads = Vec::from_iter(logs.into_iter().map(read));
        let logs: Vec<_> = stream::iter(reads).buffered(READS_AT_ONCE).collect().await;
        let logs = Vec::from_iter(logs.into_iter().flatten());
        if logs.is_empty() {
            return Err(Error::Unavailable("none of the log segments can be read".into()));
        }
        let old = Vec::from_iter(logs.iter().map(|(log, _)| log.key()));
        let (bytes, columns) =
            (logs.iter().map(|(log, _)| log.bytes as usize).sum(), layout.clone());
        let sorted =
            self.sort_again(bytes, layout.margin, move || run_of_logs(&logs, &columns)).await?;

        let cuts = self.cut(&sorted, &state, &state.tiling).await?;
        let (cuts, state) = self.place_cuts(&sorted, cuts, state).await?;
        let built = (layout.overhead_bytes(), as_flushed as _);
        let mut new = self.stager.stage(&staging, &cuts, built, &state, true).await?;
        self.confirm(&sorted).await?;
        new.iter_mut().for_each(|segment| segment.shape = shape);
        let (count, flushed) = (old.len() as u64, Replacement { owner: catalog.created, old, new });
        self.publish(&staging, Entry::Flush(staging.lease.epoch, flushed)).await?;
        metrics::counter!("skyweave_logs_flushed_total").increment(count);
        Ok(())
    }
}
