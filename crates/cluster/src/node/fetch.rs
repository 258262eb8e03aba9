//! Getting from other nodes the segments that this one's disk lacks or has damaged.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::array::ArrayRef;
use futures::future::join_all;
use futures::stream::{self, StreamExt, TryStreamExt};
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use skyweave_error::{Error, Result};
use skyweave_ledger::{NodeId, Segment};
use skyweave_protocol::{Addresses, Connect, Node, Patience, Wanted, Work};
use skyweave_query::Slice;
use skyweave_store::{Scratch, SegmentId, batch_bytes, nameless};

use super::StorageNode;
use crate::Workers;
use crate::peers::{PATIENCE, Peers, read_from};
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

    /// Every column of each segment. Most are small, so each holder that is first for any is asked
    /// once for all of those, and only what that does not bring is asked for one by one.
    pub(super) async fn fetch_whole(
        &self,
        segments: &[&Segment],
        addresses: &Addresses,
    ) -> Vec<Result<Vec<ArrayRef>>> {
        let mut asks: BTreeMap<NodeId, Vec<SegmentId>> = BTreeMap::new();
        for (segment, first) in segments.iter().filter_map(|of| Some((of, of.holders.first()?))) {
            asks.entry(first.node).or_default().push(segment.id);
        }
        let ask = |(node, ids): (NodeId, Vec<SegmentId>)| async move {
            let peer = self.peers.get(&addresses.iter().find(|(of, _)| *of == node)?.1).ok()?;
            let read = peer.watch(peer.far.read_all(ids.clone()));
            let read = tokio::select! {
                biased;
                read = read => read.ok()?,
                () = peer.overdue(Patience { at_most: 2 * PATIENCE.at_most, ..Patience::LONG }) => return None,
            };
            Some(ids.into_iter().zip(read))
        };
        let mut read: BTreeMap<_, _> =
            join_all(asks.into_iter().map(ask)).await.into_iter().flatten().flatten().collect();
        let complete = |&segment: &&Segment| {
            let (id, rows, read) = (segment.id, segment.rows(), read.remove(&segment.id).flatten());
            let holders = segment.holders.iter().map(|holder| holder.node).collect();
            async move {
                let arrays = match read {
                    Some(arrays) => arrays,
                    None => self.fetch((id, None), holders, addresses).await?,
                };
                if arrays.is_empty() || arrays.iter().any(|array| array.len() != rows as usize) {
                    return Err(Error::internal(format!("segment {id} came with other rows")));
                }
                Ok(arrays)
            }
        };
        let completed: Vec<_> = segments.iter().map(complete).collect();
        stream::iter(completed).buffered(FETCHES_AT_ONCE).collect().await
    }

    /// Reads from the first of `holders` that can answer.
    async fn fetch(
        &self,
        wanted: Wanted,
        holders: Vec<NodeId>,
        addresses: &Addresses,
    ) -> Result<Vec<ArrayRef>> {
        let known = |holder| addresses.iter().find(|(node, _)| *node == holder);
        let peers = holders.into_iter().filter_map(known).map(|(_, at)| self.peers.get(at));
        read_from(peers.collect::<Result<_>>()?, &wanted).await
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
