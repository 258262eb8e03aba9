//! The log segments that a gateway has in memory, so that it can match batches with them itself.
//!
//! Each visit to a field is matched with the same log segments as the last, and a few more. Most of
//! those were written by this gateway, and it fetches the others once. This is only a cache: a
//! segment never changes, and the ledger says which ones a match needs.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, RecordBatch};
use futures::future::try_join_all;
use parking_lot::Mutex;
use skyweave_error::{Error, Result};
use skyweave_ledger::{Commit, Layout, Members, NodeId, Segment, Side};
use skyweave_protocol::{Wanted, race};
use skyweave_runtime::peers::PATIENCE;
use skyweave_runtime::shelf::{Fetched, Kept};
use skyweave_store::{Scratch, SegmentId, array_bytes, detach, nameless};
use tokio::time::Instant;

use super::Receipts;

/// A larger log segment is left to the nodes, which fetch only the rows of it that they need.
const MOST_BYTES_OF_A_LOG: usize = 4 << 20;

/// About what each column takes besides its values.
const BYTES_PER_COLUMN: usize = 256;

/// A log segment that no match has wanted for this long has most likely been flushed.
const FORGET_AFTER: Duration = Duration::from_secs(60);

/// The columns that are wanted of some log segments, in order, and the nodes that have those.
pub(super) type Needs = BTreeMap<SegmentId, (Vec<usize>, Vec<NodeId>)>;

pub(super) struct Tail {
    most_bytes: usize,
    /// No row is ever put there, but a shelf wants to be told of one.
    scratch: Scratch,
    logs: Mutex<Logs>,
}

#[derive(Default)]
struct Logs {
    by_id: HashMap<SegmentId, Log>,
    /// The one that was used least recently is first.
    by_use: BTreeMap<u64, (SegmentId, Instant)>,
    uses: u64,
    bytes: usize,
}

struct Log {
    columns: Vec<usize>,
    rows: Arc<Kept>,
    bytes: usize,
    last_use: u64,
}

impl Logs {
    fn remove(&mut self, id: SegmentId) -> Option<Log> {
        let log = self.by_id.remove(&id)?;
        self.by_use.remove(&log.last_use);
        self.bytes -= log.bytes;
        Some(log)
    }

    fn insert(&mut self, id: SegmentId, log: Log) {
        self.uses += 1;
        self.bytes += log.bytes;
        self.by_use.insert(self.uses, (id, Instant::now()));
        self.by_id.insert(id, Log { last_use: self.uses, ..log });
    }
}

impl Tail {
    pub(super) fn new(most_bytes: usize) -> Self {
        Self { most_bytes, scratch: Scratch::in_memory(), logs: Mutex::default() }
    }

    /// How much one match may read of it. With more, two matches would push out each other's rows.
    pub(super) fn most_bytes_of_a_match(&self) -> usize {
        self.most_bytes / 4
    }

    /// About how much some columns of `log` take, unless that is too much to keep. Unless the sum
    /// of their `widths` is known, they may be nearly all of it.
    pub(super) fn bytes_of(log: &Segment, widths: Option<usize>) -> Option<usize> {
        let bytes = widths.map_or(log.bytes as usize, |row_bytes| row_bytes * log.rows() as usize);
        Some(bytes).filter(|&bytes| bytes <= MOST_BYTES_OF_A_LOG)
    }

    pub(super) fn has(&self, id: SegmentId) -> bool {
        self.logs.lock().by_id.contains_key(&id)
    }

    /// What it has of a log segment, which may be other columns than are wanted.
    fn get(&self, id: SegmentId) -> Option<(Vec<usize>, Arc<Kept>)> {
        let mut logs = self.logs.lock();
        let log = logs.remove(id)?;
        let found = (log.columns.clone(), log.rows.clone());
        logs.insert(id, log);
        Some(found)
    }

    /// Keeps the `values` of these `columns` of a log segment, in the place of whatever it had of that.
    fn keep(&self, id: SegmentId, columns: Vec<usize>, values: &[ArrayRef]) -> Result<Arc<Kept>> {
        // A few columns could otherwise hold on to the whole message that brought them.
        let values = values.iter().map(|column| detach(column)).collect::<Result<Vec<_>>>()?;
        let bytes = values.iter().map(|column| BYTES_PER_COLUMN + array_bytes(column)).sum();
        let rows = Arc::new(Kept { rows: nameless(values)?.into(), scratch: self.scratch.share() });
        let mut logs = self.logs.lock();
        logs.remove(id);
        logs.insert(id, Log { columns, rows: rows.clone(), bytes, last_use: 0 });
        while let Some((_, &(oldest, used))) = logs.by_use.first_key_value()
            && (logs.bytes > self.most_bytes || used.elapsed() > FORGET_AFTER)
        {
            logs.remove(oldest);
        }
        metrics::gauge!("skyweave_tail_memory_bytes").set(logs.bytes as f64);
        Ok(rows)
    }
}

impl Receipts {
    /// Keeps what these `batches` of `catalog` would read of the log segment that has just been staged
    /// for them, with these `rows` and this `layout`. The next batches are likely to ask for the same.
    pub(crate) async fn keep_log_of(
        &self,
        batches: &[Commit],
        (catalog, layout): (&str, &Arc<Layout>),
        (id, rows): (SegmentId, &RecordBatch),
    ) {
        let all = batches.iter().flat_map(|commit| commit.matches.iter());
        let mut own = Vec::from_iter(all.filter(|wanted| wanted.catalog == catalog));
        own.dedup();
        let (own, state) =
            (Vec::from_iter(own.into_iter().cloned()), self.view.roster.ledger.known());
        let tasks = self.tasks_of((catalog, layout), &own, (&state, state.version())).await;
        let read = tasks.iter().flatten().flat_map(|task| task.columns_read(Side::Right));
        let mut columns = BTreeSet::from_iter(read);
        if !columns.is_empty() {
            columns.insert(layout.version());
            self.keep_log(id, rows, columns.into_iter().collect());
        }
    }

    /// Keeps some `columns` of a log segment that has just been staged with these `rows`.
    pub(crate) fn keep_log(&self, id: SegmentId, rows: &RecordBatch, columns: Vec<usize>) {
        let values = Vec::from_iter(columns.iter().map(|&column| rows.column(column).clone()));
        if values.iter().map(|column| array_bytes(column)).sum::<usize>() <= MOST_BYTES_OF_A_LOG {
            // If this fails, the segment is fetched as another gateway's would be.
            drop(self.tail.keep(id, columns, &values));
        }
    }

    /// All that `needs` names, from memory or else from the nodes.
    pub(super) async fn read_logs(&self, needs: Needs, members: &Members) -> Result<Fetched> {
        let (mut found, mut lacking) = (Fetched::new(), BTreeMap::<_, Vec<Wanted>>::new());
        for (id, (mut columns, mut holders)) in needs {
            if let Some((kept, rows)) = self.tail.get(id) {
                if columns.iter().all(|column| kept.binary_search(column).is_ok()) {
                    found.insert(id, (kept, rows));
                    continue;
                }
                // Matches that read different columns must not take turns at fetching it.
                columns.extend(kept);
                columns.sort_unstable();
                columns.dedup();
            }
            holders.sort_unstable();
            lacking.entry(holders).or_default().push((id, Some(columns)));
        }
        let fetches = lacking.into_iter().map(|(holders, logs)| self.fetch(logs, holders, members));
        found.extend(try_join_all(fetches).await?.into_iter().flatten());
        Ok(found)
    }

    /// Fetches and keeps log segments that all have these `holders`.
    async fn fetch(
        &self,
        wanted: Vec<Wanted>,
        holders: Vec<NodeId>,
        members: &Members,
    ) -> Result<Fetched> {
        let peers = holders.into_iter().map(|node| self.view.roster.peer(members, node));
        let (mut peers, mut found) = (peers.collect::<Result<Vec<_>>>()?, Fetched::new());
        while let rest @ [_, ..] = &wanted[found.len()..] {
            peers.sort_by_key(|peer| (peer.is_suspect(PATIENCE), peer.calls()));
            let read = race(peers.clone(), PATIENCE, |peer| async move {
                let read = Some(peer.far.read_all(rest.to_vec()).await?);
                let read = read.filter(|read| read.first().is_some_and(Option::is_some));
                read.ok_or_else(|| Error::unavailable("no holder can give a log segment"))
            });
            // One that is left out, because it is damaged or they are many, is first in the next call.
            let read = read.await?.into_iter().map_while(|values| values);
            for ((id, columns), values) in rest.iter().zip(read) {
                metrics::counter!("skyweave_tail_fetches_total").increment(1);
                let columns = columns.clone().unwrap_or_default();
                found.insert(*id, (columns.clone(), self.tail.keep(*id, columns, &values)?));
            }
        }
        Ok(found)
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::Int64Array;
    use skyweave_store::StagingId;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn it_forgets_what_has_been_unused_for_longest_and_never_holds_more_than_its_bound() {
        let values: [ArrayRef; 1] = [Arc::new(Int64Array::from_value(7, 1000))];
        let (tail, ids) =
            (Tail::new(30_000), [0, 1, 2, 3, 4].map(|n| StagingId::fresh().segment(n)));
        let keep = |number: usize| drop(tail.keep(ids[number], vec![0], &values).unwrap());
        let kept = || ids.map(|id| tail.has(id));
        [0, 1, 2].into_iter().for_each(keep);
        tail.get(ids[0]).unwrap();
        keep(3);
        assert_eq!(kept(), [true, false, true, true, false]);
        tokio::time::advance(2 * FORGET_AFTER).await;
        keep(4);
        assert_eq!(kept(), [false, false, false, false, true]);
        assert_eq!(tail.logs.lock().bytes, 8000 + BYTES_PER_COLUMN);
    }
}
