//! Getting from other nodes the segments that this one's disk lacks or has damaged.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use futures::stream::{self, StreamExt, TryStreamExt};
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use skyweave_error::{Error, Result};
use skyweave_ledger::NodeId;
use skyweave_protocol::{Addresses, Connect, Node, Wanted, Work, race};
use skyweave_query::Slice;
use skyweave_store::{Scratch, SegmentId, batch_bytes};

use super::StorageNode;
use crate::Workers;
use crate::peers::{PATIENCE, Peers};
use crate::shelf::{Fetched, Kept};

/// Other nodes' segments are kept on disk up to this size, since neighbouring units want the same.
const FETCHED_BYTES: u64 = 1 << 30;

const FETCHES_AT_ONCE: usize = 4;

/// Segments this small stay in memory when fetched: a file for each would cost more than it saves.
const SMALL_SEGMENT_BYTES: usize = 1 << 20;

/// A segment, and which of its columns.
type Columns = (SegmentId, Vec<usize>);

pub(super) struct Fetcher {
    peers: Peers,
    spill: Scratch,
    workers: Workers,
    fetched: Cache<Columns, Arc<Kept>, ByCost>,
}

#[derive(Clone)]
struct ByCost;

impl Weighter<Columns, Arc<Kept>> for ByCost {
    /// Memory is dearer than disk, and even an empty segment takes some.
    fn weight(&self, _: &Columns, kept: &Arc<Kept>) -> u64 {
        let bytes = batch_bytes(&kept.rows);
        (if bytes > SMALL_SEGMENT_BYTES { bytes } else { 8 * (bytes + 1024) }) as u64
    }
}

impl Fetcher {
    pub(super) fn new(connect: Connect, spill: Scratch, workers: Workers) -> Self {
        let fetched = Cache::with_weighter(4096, FETCHED_BYTES, ByCost);
        Self { peers: Peers::new(connect), spill, workers, fetched }
    }

    /// Reads from the first of `holders` that can answer.
    pub(super) async fn fetch(
        &self,
        wanted: Wanted,
        holders: Vec<NodeId>,
        addresses: &Addresses,
    ) -> Result<Vec<ArrayRef>> {
        let known = |holder| addresses.iter().find(|(node, _)| *node == holder);
        let peers = holders.into_iter().filter_map(known).map(|(_, at)| self.peers.get(at));
        let mut peers = peers.collect::<Result<Vec<_>>>()?;
        peers.sort_by_key(|peer| peer.is_suspect(PATIENCE));
        let wanted = &wanted;
        race(peers, PATIENCE, |peer| async move { peer.far.read(wanted.clone()).await }).await
    }

    /// Lets go of segments that a unit failed on, in case their files are what is damaged.
    pub(super) fn forget(&self, fetched: &Fetched) {
        for (segment, (columns, _)) in fetched {
            self.fetched.remove(&(*segment, columns.clone()));
        }
    }

    async fn keep(&self, work: &Work, slice: &Slice, columns: Vec<usize>) -> Result<Arc<Kept>> {
        let mut holders: Vec<_> = work.addresses.iter().map(|(node, _)| *node).collect();
        holders.retain(|node| slice.holders.iter().any(|holder| holder.node == *node));
        let rows =
            nameless(self.fetch((slice.segment, Some(columns)), holders, &work.addresses).await?)?;
        metrics::counter!("skyweave_rows_fetched_total").increment(rows.num_rows() as u64);
        let scratch = self.spill.share();
        if batch_bytes(&rows) <= SMALL_SEGMENT_BYTES {
            return Ok(Arc::new(Kept { rows, scratch }));
        }
        self.workers.blocking(move || Kept::new(rows, scratch)).await
    }
}

impl StorageNode {
    /// Fetches whichever of the work's segments this node's disk lacks or has damaged.
    pub(super) async fn fetch_lacking(&self, work: &Work) -> Result<Fetched> {
        let mut seen = BTreeSet::new();
        let slices = work.units.iter().flat_map(|unit| unit.slices());
        let stored = slices.filter(|(_, of)| !of.holders.is_empty() && seen.insert(of.segment));
        let stored: Vec<_> =
            stored.map(|(side, of)| (of, work.task.columns_of(side, of))).collect();
        let wanted = stored.iter().map(|(slice, columns)| (slice.segment, Some(columns.clone())));
        let held = self.holds(wanted.collect()).await?;
        let mut fetches = Vec::new();
        for ((slice, columns), _) in stored.into_iter().zip(held).filter(|(_, is_held)| !is_held) {
            fetches.push(async move {
                let name = (slice.segment, columns.clone());
                let fetch = self.fetcher.keep(work, slice, columns);
                let kept = self.fetcher.fetched.get_or_insert_async(&name, fetch).await?;
                Ok((slice.segment, (name.1, kept)))
            });
        }
        stream::iter(fetches).buffer_unordered(FETCHES_AT_ONCE).try_collect().await
    }
}

/// Columns as a batch. A store keeps no names.
pub(super) fn nameless(arrays: Vec<ArrayRef>) -> Result<RecordBatch> {
    RecordBatch::try_from_iter_with_nullable(arrays.into_iter().map(|array| ("", array, true)))
        .map_err(Error::internal)
}
