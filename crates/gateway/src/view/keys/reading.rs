//! Reading key files from their nodes. A file that cannot be read is an error, and never an empty file.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use arrow::array::ArrayRef;
use futures::future::try_join_all;
use skyweave_error::{Error, Result};
use skyweave_ledger::{
    Batch, Catalog, FileKind, Ids, KeyFile, Members, NodeId, Record, State, Version, Versions,
};
use skyweave_protocol::{Excerpt, race};
use skyweave_runtime::peers::PATIENCE;
use skyweave_store::fresh_id;

use super::Keys;
use crate::view::READS_AT_ONCE;

/// An excerpt, and the nodes that have its file, in the order to ask them.
type Read = (Vec<NodeId>, Excerpt);

fn read_of(file: &KeyFile, mut ranges: Vec<RangeInclusive<u64>>, most_rows: usize) -> Read {
    if file.kind == FileKind::Records {
        ranges.insert(0, Record::HEADING..=Record::HEADING);
    }
    let mut nodes = Vec::from_iter(file.segment.holders.iter().map(|holder| holder.node));
    nodes.sort_unstable();
    (nodes, Excerpt { segment: file.segment.id, ranges, most_rows })
}

/// The reads that find all the rows with these `numbers` in the files of one `kind`.
fn reads_for(catalog: &Catalog, kind: FileKind, mut numbers: Vec<u64>) -> Vec<Read> {
    numbers.sort_unstable();
    numbers.dedup();
    let mut reads = Vec::new();
    for file in catalog.filed.of_kind(kind).take_while(|_| !numbers.is_empty()) {
        let later = &numbers[numbers.partition_point(|number| number < file.range.start())..];
        let within = later.iter().take_while(|&number| number <= file.range.end());
        let ranges = Vec::from_iter(within.map(|&number| number..=number));
        reads.extend((!ranges.is_empty()).then(|| read_of(file, ranges, usize::MAX)));
    }
    reads
}

pub(super) fn lacking() -> Error {
    Error::internal("a key file lacks a record")
}

impl Keys {
    /// Every row of the index of `catalog` that has one of these `hashes`, in order.
    pub(super) async fn search_index(
        &self,
        members: &Members,
        catalog: &Catalog,
        hashes: Vec<u64>,
    ) -> Result<Vec<(u64, Version)>> {
        let (reads, mut rows) = (reads_for(catalog, FileKind::Index, hashes), Vec::new());
        for columns in self.read(members, catalog, reads).await? {
            rows.extend(KeyFile::read_index(&columns)?);
        }
        rows.sort_unstable();
        Ok(rows)
    }

    /// The records of filed batches, in order: all that have the `certain` versions, and any that
    /// have `possible` ones.
    pub(super) async fn records_of(
        &self,
        state: &State,
        catalog: &Catalog,
        certain: Vec<Version>,
        possible: Vec<Version>,
    ) -> Result<Vec<Record>> {
        let numbers = certain.iter().chain(&possible).map(|version| version.0).collect();
        let reads = reads_for(catalog, FileKind::Records, numbers);
        let records = self.read_records(state, catalog, reads).await?;
        let is_read =
            |version| records.binary_search_by_key(version, |of| of.batch.version).is_ok();
        if certain.iter().all(is_read) { Ok(records) } else { Err(lacking()) }
    }

    /// The next `count` filed records after `version`, or all if there are fewer.
    pub(crate) async fn records_after(
        &self,
        state: &State,
        catalog: &Catalog,
        version: Version,
        count: usize,
    ) -> Result<Vec<Record>> {
        if version >= catalog.filed.through() {
            return Ok(Vec::new());
        }
        let mut files = Vec::from_iter(catalog.filed.of_kind(FileKind::Records));
        files.retain(|file| *file.range.end() > version.0);
        files.sort_unstable_by_key(|file| *file.range.start());
        let (mut reads, mut assured) = (Vec::new(), 0);
        for file in files {
            reads.push(read_of(file, vec![version.0 + 1..=u64::MAX], count - assured));
            if *file.range.start() > version.0 {
                assured += file.entries() as usize;
            }
            if assured >= count {
                break;
            }
        }
        let mut records = self.read_records(state, catalog, reads).await?;
        records.truncate(count);
        // Each record names the one before it, so a gap would show.
        let last = records.iter().try_fold(version, |previous, record| {
            (record.before.last <= previous).then_some(record.batch.version)
        });
        match last {
            Some(last) if records.len() == count || last == catalog.filed.through() => Ok(records),
            _ => Err(lacking()),
        }
    }

    /// Shows `visit` the batches of `catalog` that may have any of these `ids`, and whose versions are
    /// `chosen`. Only a sixteenth of one file is in memory at a time.
    pub(crate) async fn visit_batches(
        &self,
        (state, catalog): (&State, &Catalog),
        ids: Ids,
        chosen: fn(&Catalog, Versions) -> Vec<Versions>,
        mut visit: impl FnMut(&Batch) -> Result<()>,
    ) -> Result<()> {
        let overlap = |theirs: Ids| !theirs.shared_with(ids).is_empty();
        let mut reads = Vec::new();
        for file in catalog.filed.of_kind(FileKind::Records) {
            for &(stretch, _) in file.ids.iter().filter(|(_, theirs)| overlap(*theirs)) {
                let ranges =
                    chosen(catalog, stretch).into_iter().map(|it| it.oldest.0..=it.newest.0);
                let ranges = Vec::from_iter(ranges);
                reads.extend((!ranges.is_empty()).then(|| read_of(file, ranges, usize::MAX)));
            }
        }
        let mut show = |Record { batch, .. }: &Record| match overlap(batch.fingerprint.ids) {
            true => visit(batch),
            false => Ok(()),
        };
        for read in reads {
            self.read_records(state, catalog, vec![read]).await?.iter().try_for_each(&mut show)?;
        }
        let first_unfiled = Version(catalog.filed.through().0 + 1);
        let unfiled =
            chosen(catalog, Versions { oldest: first_unfiled, newest: Version(u64::MAX) });
        let is_chosen = |Record { batch, .. }: &&Record| {
            let later = &unfiled[unfiled.partition_point(|it| it.newest < batch.version)..];
            later.first().is_some_and(|it| it.contains(batch.version))
        };
        catalog
            .unfiled_records()
            .take_while(|_| !unfiled.is_empty())
            .filter(is_chosen)
            .try_for_each(show)
    }

    async fn read_records(
        &self,
        state: &State,
        catalog: &Catalog,
        reads: Vec<Read>,
    ) -> Result<Vec<Record>> {
        let (_lease, mut records) = (self.roster.lease(state), Vec::new());
        for reads in reads.chunks(READS_AT_ONCE) {
            for columns in self.read(&state.members, catalog, reads.to_vec()).await? {
                records.extend(Record::read(&columns)?);
            }
        }
        records.sort_by_key(|record| record.batch.version);
        Ok(records)
    }

    /// The rows of all the `reads`, in any order. Those with the same nodes share a call.
    async fn read(
        &self,
        members: &Members,
        catalog: &Catalog,
        reads: Vec<Read>,
    ) -> Result<Vec<Vec<ArrayRef>>> {
        let mut by_nodes = BTreeMap::<_, Vec<_>>::new();
        reads.into_iter().for_each(|(nodes, of)| by_nodes.entry(nodes).or_default().push(of));
        let calls = by_nodes.iter().map(|(nodes, all)| self.read_among(members, nodes, all));
        let read = try_join_all(Vec::from_iter(calls)).await.map_err(|cause| {
            Error::unavailable(format!(
                "the records of the older batches of catalog '{}' cannot be read ({cause}); try again when their nodes are back",
                catalog.name
            ))
        })?;
        Ok(read.concat())
    }

    async fn read_among(
        &self,
        members: &Members,
        nodes: &[NodeId],
        excerpts: &[Excerpt],
    ) -> Result<Vec<Vec<ArrayRef>>> {
        let together = self.read_from_one(members, nodes, excerpts).await;
        if together.is_ok() || excerpts.len() == 1 {
            return together;
        }
        // Each of the nodes may have lost another of the files.
        let apart = excerpts.chunks(1).map(|one| self.read_from_one(members, nodes, one));
        Ok(try_join_all(Vec::from_iter(apart)).await?.concat())
    }

    async fn read_from_one(
        &self,
        members: &Members,
        nodes: &[NodeId],
        excerpts: &[Excerpt],
    ) -> Result<Vec<Vec<ArrayRef>>> {
        let peers = nodes.iter().map(|&node| self.roster.peer(members, node));
        let mut peers = peers.collect::<Result<Vec<_>>>()?;
        // Every batch of a catalog needs its index, which is too much for one of the holders alone.
        peers.rotate_left(fresh_id().as_u128() as usize % nodes.len().max(1));
        peers.sort_by_key(|peer| peer.is_suspect(PATIENCE));
        metrics::counter!("skyweave_key_reads_total").increment(1);
        let read =
            race(
                peers,
                PATIENCE,
                |peer| async move { peer.far.read_excerpts(excerpts.to_vec()).await },
            );
        Some(read.await?).filter(|read| read.len() == excerpts.len()).ok_or_else(lacking)
    }
}
