//! Getting the rows that segments have in parts of the sky, from this node's disk or from others'.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, UInt32Array, new_empty_array};
use arrow::buffer::ScalarBuffer;
use arrow::compute::take_arrays;
use arrow::datatypes::{DataType, UInt32Type, UInt64Type};
use futures::future::try_join_all;
use skyweave_batch::Area;
use skyweave_error::{Error, Result};
use skyweave_ledger::{Holders, NodeId};
use skyweave_protocol::{Addresses, Priority, SkyRows, race};
use skyweave_runtime::peers::PATIENCE;
use skyweave_runtime::shelf::{Kept, expect_memory_for};
use skyweave_sky::Cell;
use skyweave_store::{Outline, Selection, Store, array_bytes, budget, nameless};

use super::StorageNode;
use super::fetch::{are_out_of_reach, holders_among};

/// One reply ends with the segment that takes it past this.
const MOST_BYTES_AT_ONCE: usize = 4 << 20;

/// Among so few blocks, choosing would save next to nothing.
const MOST_BLOCKS_READ_WHOLE: usize = 4;

/// Some rows of a segment.
pub(super) struct Found {
    /// Where they are in it, in order.
    pub(super) numbers: ScalarBuffer<u32>,
    /// Their columns, unless there are no rows.
    pub(super) rows: Option<Arc<Kept>>,
    is_fetched: bool,
}

/// How many of the rows that were `found` came from other nodes.
pub(super) fn rows_fetched(found: &[Found]) -> u64 {
    found.iter().filter(|it| it.is_fetched).map(|it| it.numbers.len() as u64).sum()
}

impl StorageNode {
    /// Reads as many of the first of `wanted` as fit in one reply, from this node's disk.
    pub(super) async fn read_own_rows(
        &self,
        wanted: Vec<SkyRows>,
    ) -> Result<Vec<Result<Vec<ArrayRef>>>> {
        if Priority::current() == Priority::Low {
            expect_memory_for("rows for another node")?;
        }
        // These are small, so they do not queue behind the writes that wait for the disk.
        let store = self.store.clone();
        self.workers.blocking(move || Ok(read_first(&store, &wanted))).await
    }

    /// The rows of each of `wanted`, or an error if any cannot be had.
    pub(super) async fn find_rows(
        &self,
        wanted: &[(SkyRows, &Holders)],
        addresses: &Addresses,
    ) -> Result<Vec<Found>> {
        let asks = |numbers: &[usize]| numbers.iter().map(|&it| wanted[it].0.clone()).collect();
        let (all, mut found, mut unread) =
            (Vec::from_iter(0..wanted.len()), BTreeMap::new(), BTreeMap::new());
        while let rest @ [_, ..] = &all[found.len() + unread.len()..] {
            for (&number, read) in rest.iter().zip(self.read_own_rows(asks(rest)).await?) {
                match read {
                    Ok(columns) => drop(found.insert(number, self.keep_found(columns).await?)),
                    Err(error) => drop(unread.insert(number, error)),
                }
            }
        }

        // Segments that have the same holders share a call, also when a holder is slow.
        let mut shares: BTreeMap<Vec<NodeId>, Vec<usize>> = BTreeMap::new();
        for &number in unread.keys() {
            shares.entry(holders_among(wanted[number].1, addresses)).or_default().push(number);
        }
        let unread = &unread;
        let fetch = |(holders, numbers): (Vec<NodeId>, Vec<usize>)| async move {
            let found = self.fetch_rows(asks(&numbers), &holders, addresses).await;
            let found = found.map_err(|error| error.within(&unread[&numbers[0]]))?;
            Ok::<_, Error>(Vec::from_iter(numbers.into_iter().zip(found)))
        };
        found.extend(try_join_all(shares.into_iter().map(fetch)).await?.into_iter().flatten());
        Ok(found.into_values().collect())
    }

    /// Fetches the rows of segments that all have these `holders`.
    async fn fetch_rows(
        &self,
        wanted: Vec<SkyRows>,
        holders: &[NodeId],
        addresses: &Addresses,
    ) -> Result<Vec<Found>> {
        let mut found = Vec::new();
        while let rest @ [_, ..] = &wanted[found.len()..] {
            let read = self.ask_holders(rest, holders, addresses).await?;
            // A holder may have lost one of them. That one is then the first of the next call.
            for columns in Vec::from_iter(read.into_iter().take(rest.len()).map_while(|it| it)) {
                found.push(self.keep_fetched(columns).await?);
            }
        }
        Ok(found)
    }

    /// The reply of the first of `holders` that can read at least the first of `wanted`.
    async fn ask_holders(
        &self,
        wanted: &[SkyRows],
        holders: &[NodeId],
        addresses: &Addresses,
    ) -> Result<Vec<Option<Vec<ArrayRef>>>> {
        let mut peers = self.fetcher.peers_of(holders.to_vec(), addresses)?;
        if !peers.is_empty() && are_out_of_reach(&peers).await {
            return Err(Error::Unavailable("no node that holds it answers".into()));
        }
        peers.sort_by_key(|peer| peer.is_suspect(PATIENCE));
        let read = race(peers, PATIENCE, |peer| async move {
            metrics::counter!("skyweave_log_fetches_total").increment(1);
            let read = Some(peer.far.read_rows(wanted.to_vec()).await?);
            let read = read.filter(|read| read.first().is_some_and(Option::is_some));
            read.ok_or_else(|| Error::Unavailable("its holders have no sound copy".into()))
        });
        read.await
    }

    async fn keep_fetched(&self, columns: Vec<ArrayRef>) -> Result<Found> {
        self.keep_found(columns).await.map(|found| Found { is_fetched: true, ..found })
    }

    /// The rows stay in memory, unless that is short.
    async fn keep_found(&self, mut columns: Vec<ArrayRef>) -> Result<Found> {
        let numbers = columns.pop();
        let numbers = numbers.as_ref().and_then(|last| last.as_primitive_opt::<UInt32Type>());
        let numbers = numbers.filter(|numbers| columns.iter().all(|it| it.len() == numbers.len()));
        let numbers = numbers.ok_or_else(|| Error::internal("rows came without their numbers"))?;
        let (numbers, scratch) = (numbers.values().clone(), self.fetcher.spill.share());
        let rows = if numbers.is_empty() {
            None
        } else if budget::is_short() {
            Some(self.workers.blocking(move || Kept::new(nameless(columns)?, scratch)).await?)
        } else {
            Some(Arc::new(Kept { rows: nameless(columns)?.into(), scratch }))
        };
        Ok(Found { numbers, rows, is_fetched: false })
    }
}

/// The blocks of a segment with these `keys` that may have `wanted` rows, unless it is to be read whole.
fn blocks_of(wanted: &SkyRows, keys: &Outline) -> Option<Selection> {
    let Outline { least, greatest, .. } = keys;
    let areas = wanted.areas.as_ref().filter(|_| least.len() > MOST_BLOCKS_READ_WHOLE)?;
    let cover = Vec::from_iter(areas.iter().flat_map(|area| area.cover()).map(Cell::keys));
    let touched = wanted.circles.as_ref().map(|circles| circles.blocks_touched(least, greatest));
    let is_wanted = |&block: &usize| {
        touched.as_ref().is_some_and(|touched| touched[block])
            || cover.iter().any(|keys| least[block] < keys.end && greatest[block] >= keys.start)
    };
    Some(Selection::Blocks((0..least.len()).filter(is_wanted).map(|block| block as u32).collect()))
}

/// See [`skyweave_protocol::Node::read_rows`].
fn read_first(store: &Store, wanted: &[SkyRows]) -> Vec<Result<Vec<ArrayRef>>> {
    // Most log segments of one call are asked for the same areas.
    let mut finders = BTreeMap::new();
    let mut read = |wanted: &SkyRows| {
        let SkyRows { segment, columns, key, areas, circles } = wanted;
        let blocks = store.outline(*segment, *key)?.and_then(|keys| blocks_of(wanted, &keys));
        let keys = match &blocks {
            Some(none) if none.is_empty() => {
                return Ok(vec![new_empty_array(&DataType::UInt32)]);
            }
            Some(blocks) => store.copy_some(*segment, &[*key], blocks)?,
            None => store.copy(*segment, Some(&[*key]))?,
        };
        let keys = keys[0].as_primitive_opt::<UInt64Type>();
        let keys = keys.ok_or_else(|| Error::internal("a segment lacks its keys"))?.values();
        let mut rows = Vec::from_iter((0..keys.len() as u32).take_while(|_| areas.is_none()));
        for &area @ Area { cell, rim } in areas.iter().flatten() {
            let name = (cell, rim.map(|rim| rim.angle().arcsec().to_bits()));
            rows.extend(finders.entry(name).or_insert_with(|| area.finder())(keys));
        }
        rows.extend(circles.iter().flat_map(|circles| circles.rows(keys)));
        rows.sort();
        rows.dedup();
        if let Some(blocks) = &blocks {
            rows.iter_mut().for_each(|row| *row = blocks.in_segment(*row as usize) as u32);
        }
        let (rows, mut taken) = (UInt32Array::from(rows), Vec::new());
        if blocks.is_some() && !rows.is_empty() {
            taken =
                store.copy_some(*segment, columns, &Selection::Rows(rows.values()[..].into()))?;
        } else if rows.len() == keys.len() {
            taken = store.copy(*segment, Some(columns))?;
        } else if !rows.is_empty() {
            let reading = store.read(*segment, columns)?;
            taken = take_arrays(&reading.arrays, &rows, None).map_err(Error::internal)?;
            reading.confirm()?;
        }
        taken.push(Arc::new(rows));
        Ok(taken)
    };
    let (mut all, mut bytes) = (Vec::new(), 0);
    for wanted in wanted {
        let columns: Result<Vec<ArrayRef>> = read(wanted);
        bytes += columns.iter().flatten().map(|column| array_bytes(column)).sum::<usize>();
        all.push(columns);
        if bytes > MOST_BYTES_AT_ONCE {
            break;
        }
    }
    all
}
