//! Getting from other nodes the segments that this one's disk lacks or has damaged.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::array::ArrayRef;
use futures::future::{TryFutureExt, join_all};
use futures::stream::{self, StreamExt, TryStreamExt};
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use skyweave_error::{Error, Result};
use skyweave_ledger::{Holders, NodeId, Segment};
use skyweave_protocol::{Addresses, Connect, Node, Patience, Wanted, Work};
use skyweave_query::{Slice, slices_of};
use skyweave_runtime::Workers;
use skyweave_runtime::peers::{NodePeer, PATIENCE, Peers, read_from};
use skyweave_runtime::shelf::{Fetched, Kept, expect_memory_for};
use skyweave_store::{Scratch, SegmentId, batch_bytes, budget, nameless};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;

use super::caches::Cached;
use super::strays::Strays;
use super::{StorageNode, caches};

/// Other nodes' segments are kept on disk up to this size, since neighbouring units want the same.
const FETCHED_BYTES: u64 = 1 << 30;

/// For one request, and for all queries together. What is fetched is in memory until it is kept.
pub(super) const FETCHES_AT_ONCE: usize = 4;
const FETCHES_OF_ALL_QUERIES: usize = 8;

/// A night leaves many tiny segments in a cell, and a call for each would be nearly all of the cost
/// of a wide match. So many rows are asked for together, and each holder limits the bytes that it sends.
const MOST_ROWS_TOGETHER: u64 = 100_000;

/// Segments this small stay in memory when fetched: a file for each would cost more than it saves,
/// unless memory is short.
const SMALL_SEGMENT_BYTES: usize = 1 << 20;

/// Over time, flushes and queries lead a node to every other. It keeps links to only so many.
const MOST_PEERS: usize = 256;

/// A segment, and which of its columns.
type Columns = (SegmentId, Vec<usize>);

pub(super) struct Fetcher {
    pub(super) peers: Peers,
    pub(super) spill: Scratch,
    workers: Workers,
    turns: Semaphore,
    pub(super) fetched: Cache<Columns, Arc<Cached<Kept>>, ByCost>,
}

#[derive(Clone)]
pub(super) struct ByCost;

impl Weighter<Columns, Arc<Cached<Kept>>> for ByCost {
    /// Memory is dearer than disk, and even an empty segment takes some.
    fn weight(&self, _: &Columns, kept: &Arc<Cached<Kept>>) -> u64 {
        let bytes = kept.item.rows.bytes();
        (if bytes > SMALL_SEGMENT_BYTES { bytes } else { 8 * (bytes + 1024) }) as u64
    }
}

impl Fetcher {
    pub(super) fn new(connect: Connect, spill: Scratch, workers: Workers) -> Self {
        let fetched = caches::undivided(FETCHED_BYTES, ByCost);
        let turns = Semaphore::new(FETCHES_OF_ALL_QUERIES);
        Self { peers: Peers::at_most(MOST_PEERS, connect), spill, workers, turns, fetched }
    }

    /// A query's turn to fetch. A receipt needs none, for gateways limit how many they ask for.
    pub(super) async fn turn(&self, work: &Work) -> Result<Option<SemaphorePermit<'_>>> {
        if work.task.is_receipt() {
            return Ok(None);
        }
        let turn = self.turns.acquire().await.map_err(Error::internal)?;
        expect_memory_for("another node's rows")?;
        Ok(Some(turn))
    }

    /// None if the request gave no address for `node`.
    pub(super) fn peer(&self, node: NodeId, addresses: &Addresses) -> Option<Result<NodePeer>> {
        addresses.iter().find(|(of, _)| *of == node).map(|(_, address)| self.peers.get(address))
    }

    pub(super) async fn is_cut_off_from(&self, addresses: &Addresses) -> bool {
        let peers = addresses.iter().filter_map(|(_, address)| self.peers.get(address).ok());
        are_out_of_reach(&Vec::from_iter(peers)).await
    }

    /// Every column of each segment. Most are small, so each holder that is first for any is asked
    /// once for all of those, and only what that does not bring is asked for one by one.
    pub(super) async fn fetch_whole(
        &self,
        segments: &[&Segment],
        addresses: &Addresses,
    ) -> Vec<Result<Vec<ArrayRef>>> {
        let firsts =
            segments.iter().filter_map(|of| Some((of.holders.first()?.node, (of.id, None))));
        let mut read = self.read_together(firsts, addresses, Patience::LONG).await;
        let complete = |&segment: &&Segment| {
            let (id, rows, read) = (segment.id, segment.rows(), read.remove(&segment.id));
            let holders = segment.holders.iter().map(|holder| holder.node).collect();
            async move {
                let arrays = match read {
                    Some(arrays) => arrays,
                    None => read_from(self.peers_of(holders, addresses)?, &(id, None)).await?,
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

    /// Whatever comes of asking each node once, for all that is `wanted` of it.
    async fn read_together(
        &self,
        wanted: impl Iterator<Item = (NodeId, Wanted)>,
        addresses: &Addresses,
        patience: Patience,
    ) -> BTreeMap<SegmentId, Vec<ArrayRef>> {
        let mut asks: BTreeMap<NodeId, Vec<Wanted>> = BTreeMap::new();
        wanted.for_each(|(node, wanted)| asks.entry(node).or_default().push(wanted));
        let ask = |(node, wanted): (NodeId, Vec<Wanted>)| async move {
            let peer = self.peer(node, addresses)?.ok()?;
            let read = peer.watch(peer.far.read_all(wanted.clone()));
            let read = tokio::select! {
                biased;
                read = read => read.ok()?,
                () = peer.overdue(Patience { at_most: 2 * PATIENCE.at_most, ..patience }) => return None,
            };
            Some(wanted.into_iter().zip(read).filter_map(|((id, _), read)| Some((id, read?))))
        };
        join_all(asks.into_iter().map(ask)).await.into_iter().flatten().flatten().collect()
    }

    pub(super) fn peers_of(
        &self,
        holders: Vec<NodeId>,
        addresses: &Addresses,
    ) -> Result<Vec<NodePeer>> {
        holders.into_iter().filter_map(|holder| self.peer(holder, addresses)).collect()
    }

    /// Lets go of segments that a unit failed on, in case their files are what is damaged.
    pub(super) fn forget(&self, fetched: &Fetched) {
        for (segment, (columns, _)) in fetched {
            self.fetched.remove(&(*segment, columns.clone()));
        }
    }

    /// Every row of some columns of each slice's segment.
    pub(super) async fn fetch_columns(
        &self,
        work: &Work,
        mut lacking: Vec<(&Slice, Vec<usize>)>,
    ) -> Result<Fetched> {
        // Counting the rows of a saved result reads no column.
        lacking.retain(|(_, columns)| !columns.is_empty());
        let (mut small, mut fetches) = (self.read_small(work, &lacking).await?, Vec::new());
        for (slice, columns) in lacking {
            let read = small.remove(&slice.segment);
            fetches.push(async move {
                let name = (slice.segment, columns.clone());
                let fetch = self.keep(work, (slice, columns), read).map_ok(Cached::new);
                let kept = self.fetched.get_or_insert_async(&name, fetch).await?;
                Ok((slice.segment, (name.1, kept.used())))
            });
        }
        stream::iter(fetches).buffer_unordered(FETCHES_AT_ONCE).try_collect().await
    }

    /// The smallest of the `lacking` that are not kept yet, from one call to each of their holders.
    async fn read_small(
        &self,
        work: &Work,
        lacking: &[(&Slice, Vec<usize>)],
    ) -> Result<BTreeMap<SegmentId, Vec<ArrayRef>>> {
        let mut small: Vec<_> = lacking.iter().collect();
        small.retain(|(slice, columns)| {
            !self.fetched.contains_key(&(slice.segment, columns.clone()))
        });
        if small.is_empty() {
            return Ok(BTreeMap::new());
        }
        let _turn = self.turn(work).await?;
        small.sort_by_key(|(slice, _)| slice.rows.end);
        let mut rows = 0;
        small.retain(|(slice, _)| {
            rows += u64::from(slice.rows.end);
            rows <= MOST_ROWS_TOGETHER
        });
        let is_answering = |&node: &NodeId| matches!(self.peer(node, &work.addresses), Some(Ok(peer)) if !peer.is_suspect(PATIENCE));
        let wanted = small.into_iter().filter_map(|(slice, columns)| {
            let holder =
                holders_among(&slice.holders, &work.addresses).into_iter().find(is_answering)?;
            Some((holder, (slice.segment, Some(columns.clone()))))
        });
        Ok(self.read_together(wanted, &work.addresses, PATIENCE).await)
    }

    /// Keeps columns of a slice's segment, which it fetches unless they have been `read`.
    async fn keep(
        &self,
        work: &Work,
        (slice, columns): (&Slice, Vec<usize>),
        read: Option<Vec<ArrayRef>>,
    ) -> Result<Arc<Kept>> {
        let (wanted, holders) =
            ((slice.segment, Some(columns)), holders_among(&slice.holders, &work.addresses));
        let _turn = if read.is_none() { self.turn(work).await? } else { None };
        let rows = nameless(match read {
            Some(arrays) => arrays,
            None => {
                let peers = self.peers_of(holders, &work.addresses)?;
                // The gateway has other nodes to ask. To wait out the same silence for one unit
                // after another would only keep it from them.
                if !peers.is_empty() && are_out_of_reach(&peers).await {
                    return Err(Error::Unavailable("no node that holds it answers".into()));
                }
                read_from(peers, &wanted).await?
            }
        })?;
        metrics::counter!("skyweave_rows_fetched_total").increment(rows.num_rows() as u64);
        let scratch = self.spill.share();
        if batch_bytes(&rows) <= SMALL_SEGMENT_BYTES && !budget::is_short() {
            return Ok(Arc::new(Kept { rows: rows.into(), scratch }));
        }
        self.workers.blocking(move || Kept::new(rows, scratch)).await
    }
}

/// Whether all these nodes have lately been silent for seconds, and still miss a ping.
pub(super) async fn are_out_of_reach(peers: &[NodePeer]) -> bool {
    if !peers.iter().all(|peer| peer.is_suspect(Patience::LONG)) {
        return false;
    }
    let pings = peers.iter().map(|peer| async move {
        let ping = timeout(Patience::SHORT.silence, peer.check(peer.far.ping())).await;
        // A slow link may need longer than that to show that it is back.
        peer.probe();
        matches!(ping, Ok(Ok(_)))
    });
    !join_all(pings).await.contains(&true)
}

/// The likeliest to answer first.
pub(super) fn holders_among(holders: &Holders, addresses: &Addresses) -> Vec<NodeId> {
    let nodes = addresses.iter().map(|(node, _)| *node);
    nodes.filter(|node| holders.iter().any(|holder| holder.node == *node)).collect()
}

impl StorageNode {
    /// Fetches whichever of the work's segments this node's disk has damaged or has just lost, but for
    /// log segments and the `strays`, which it was known to lack.
    pub(super) async fn fetch_damaged(&self, work: &Work, strays: &Strays<'_>) -> Result<Fetched> {
        let mut seen = BTreeSet::new();
        let slices = slices_of(&work.units)
            .filter(|(_, slice)| !slice.is_excerpted() && !strays.contains_key(&slice.segment));
        let stored = slices.filter(|(_, of)| !of.holders.is_empty() && seen.insert(of.segment));
        let stored: Vec<_> =
            stored.map(|(side, of)| (of, work.task.columns_of(side, of))).collect();
        if stored.is_empty() {
            return Ok(Fetched::new());
        }
        let wanted = stored.iter().map(|(slice, columns)| (slice.segment, Some(columns.clone())));
        let held = self.holds(wanted.collect()).await?;
        let lacking = stored.into_iter().zip(held).filter(|(_, is_held)| !is_held);
        let lacking: Vec<_> = lacking.map(|(lacking, _)| lacking).collect();
        self.fetcher.fetch_columns(work, lacking).await
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::StringArray;
    use skyweave_store::memory::Memory;
    use skyweave_store::{Epoch, StagingId, Store};

    use super::*;

    #[tokio::test]
    async fn one_call_gives_a_query_only_so_many_bytes_however_few_the_rows() {
        let (disk, staging) = (Memory::default(), StagingId::fresh());
        disk.state().total_bytes = 1 << 40;
        let store = Arc::new(Store::on(Arc::new(disk)).unwrap());
        let row = |text: &str, bytes| Arc::new(StringArray::from(vec![text.repeat(bytes)]));
        for (number, bytes) in (0..).zip([5 << 20, 5 << 20, 10]) {
            let rows = nameless(vec![row("a", 1), row("b", bytes)]).unwrap();
            store.stage(Epoch(1), &[(staging.segment(number), rows)]).unwrap();
        }
        let (spill, nobody): (_, Connect) = (Scratch::in_memory(), Arc::new(|_| unreachable!()));
        let node = StorageNode::new("a", "a", store, spill, Workers::inline(), nobody, None);
        let given = async |columns: Option<Vec<usize>>| {
            let wanted = (0..3).map(|number| (staging.segment(number), columns.clone()));
            let read = node.read_all(wanted.collect()).await.unwrap();
            Vec::from_iter(read.iter().map(Option::is_some))
        };
        assert_eq!(given(Some(vec![1])).await, [true, false, true]);
        assert_eq!(given(Some(vec![0])).await, [true; 3]);
        assert_eq!(given(None).await, [true; 3]);
    }
}
