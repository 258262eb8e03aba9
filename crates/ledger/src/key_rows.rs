//! The rows of [key files](KeyFile): making them from records, merging them and reading them back.
//!
//! Stores and back-ups keep these rows, so neither the hashes nor the encoding may ever change.

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BinaryArray, RecordBatch, UInt64Array};
use arrow::datatypes::{DataType, Field, Schema, UInt64Type};
use skyweave_error::{Error, Result};
use skyweave_sky::{Cell, EVERY_KEY};
use skyweave_store::Lazy;
use skyweave_store::{SegmentId, StagingId};
use xxhash_rust::xxh3::xxh3_64;

use crate::key_files::FILES_PER_MERGE;
use crate::{
    Batch, FileKind, Fingerprint, Hidden, KeyFile, Layout, MatchList, OwnerId, Record, Segment,
    Shape, Totals, Version, Versions,
};

/// The ledger keeps the range of ids for so many stretches of each file of records.
const STRETCHES_OF_IDS: usize = 16;

/// A file that no disk has yet, and its rows.
pub type NewFile = (KeyFile, RecordBatch);

/// A record's key, the totals before it, its fingerprint, its parts' fingerprints, its shapes,
/// its footprint, and the place of its matches in the heading. Its time follows, if it has one,
/// and then what it [hides](Hidden) and its [identities](crate::Identities), if it has either.
type Stored = (Arc<str>, Totals, Fingerprint, Vec<Fingerprint>, Vec<Shape>, Vec<Cell>, usize);

impl FileKind {
    /// The columns of a file of this kind.
    pub fn layout(self) -> &'static Arc<Layout> {
        static LAYOUTS: Lazy<[Arc<Layout>; 2]> = Lazy::new(|| {
            let records = [("version", DataType::UInt64), ("record", DataType::Binary)];
            let index = [("hash", DataType::UInt64), ("version", DataType::UInt64)];
            [records, index].map(|columns| {
                let fields = columns.map(|(name, kind)| Field::new(name, kind, false));
                Arc::new(Layout::saved(Arc::new(Schema::new(fields.to_vec()))))
            })
        });
        &LAYOUTS[self as usize]
    }
}

impl Record {
    /// No batch has this version. In a file of records, its row has each distinct list of matches.
    pub const HEADING: u64 = 0;

    /// What the index has a batch with this `key` under.
    pub fn hash_of_key(key: &str) -> u64 {
        xxh3_64(key.as_bytes())
    }

    /// What the index has this under: its key and, unless it is empty, its rows.
    pub(crate) fn hashes(&self) -> impl Iterator<Item = u64> + use<> {
        let Fingerprint { rows, hash, .. } = self.batch.fingerprint;
        [Self::hash_of_key(&self.key)].into_iter().chain((rows > 0).then_some(hash))
    }

    /// The records in some rows of a file, of which the first is its heading.
    pub fn read(columns: &[ArrayRef]) -> Result<Vec<Self>> {
        let bytes =
            columns.get(1).and_then(|of| of.as_binary_opt::<i32>()).ok_or_else(misshapen)?;
        let mut rows = numbers(columns, 0)?.iter().zip(bytes.iter().flatten());
        let Some((&Self::HEADING, heading)) = rows.next() else { return Err(misshapen()) };
        let lists: Vec<MatchList> = serde_json::from_slice(heading).map_err(Error::internal)?;
        let read = |(&version, bytes): (&u64, &[u8])| {
            let (stored, rest) = postcard::take_from_bytes(bytes).map_err(Error::internal)?;
            let (key, before, fingerprint, parts, shapes, footprint, list): Stored = stored;
            let (time, rest) = take_if_any(rest)?;
            let (hidden, rest) = take_if_any(rest)?;
            let (identities, _) = take_if_any(rest)?;
            let matches = lists.get(list).ok_or_else(misshapen)?.clone();
            let version = Version(version);
            let batch = Batch {
                version,
                fingerprint,
                parts,
                shapes,
                matches,
                footprint,
                time,
                hidden,
                identities,
            };
            let batch = Arc::new(batch);
            Ok(Self { key, batch, before })
        };
        rows.map(read).collect()
    }
}

/// The value with which the `rest` of a record begins, or the default if the record has ended.
fn take_if_any<'a, T: serde::Deserialize<'a> + Default>(rest: &'a [u8]) -> Result<(T, &'a [u8])> {
    let taken = (!rest.is_empty()).then(|| postcard::take_from_bytes(rest));
    Ok(taken.transpose().map_err(Error::internal)?.unwrap_or_default())
}

impl KeyFile {
    /// The hashes and versions in some rows of an index.
    pub fn read_index(columns: &[ArrayRef]) -> Result<impl Iterator<Item = (u64, Version)>> {
        let versions = numbers(columns, 1)?.iter().copied().map(Version);
        Ok(numbers(columns, 0)?.iter().copied().zip(versions))
    }

    /// The files for some `records`, in order, of the catalog `owner`.
    pub fn of(owner: OwnerId, records: &[Record], staging: StagingId) -> Result<Vec<NewFile>> {
        let entries = |of: &Record| of.hashes().zip([of.batch.version; 2]);
        let mut entries = Vec::from_iter(records.iter().flat_map(entries));
        entries.sort_unstable();
        let index = index_file(owner, &entries, 0..=u64::MAX, 0, staging.segment(1))?;
        Ok(vec![record_file(records, 0, staging.segment(0))?, index])
    }

    /// The files to put in the place of the `old` ones, which are [due](crate::Filed::merges_due).
    /// An index of more than `most_hashes` is divided, so that no merge grows with the catalog.
    pub fn merge(
        owner: OwnerId,
        old: &[(Arc<Self>, RecordBatch)],
        most_hashes: usize,
        staging: StagingId,
    ) -> Result<Vec<NewFile>> {
        let Some((first, _)) = old.first() else { return Ok(Vec::new()) };
        let level = first.level.saturating_add(1);
        if first.kind == FileKind::Records {
            let each = old.iter().map(|(_, rows)| Record::read(rows.columns()));
            let records = each.collect::<Result<Vec<_>>>()?.concat();
            return Ok(vec![record_file(&records, level, staging.segment(0))?]);
        }
        let mut entries = Vec::new();
        for (_, rows) in old {
            entries.extend(Self::read_index(rows.columns())?);
        }
        entries.sort();
        let (least, most) = first.range.clone().into_inner();
        let width = (most - least) / FILES_PER_MERGE as u64;
        if entries.len() <= most_hashes || width == 0 {
            return Ok(vec![index_file(owner, &entries, least..=most, level, staging.segment(0))?]);
        }
        let part_of = |hash: u64| (hash - least) / (width + 1);
        let file = |entries: &[(u64, Version)]| {
            let part = part_of(entries[0].0);
            let start = least + part * (width + 1);
            index_file(owner, entries, start..=start + width, level, staging.segment(part as u32))
        };
        entries.chunk_by(|a, b| part_of(a.0) == part_of(b.0)).map(file).collect()
    }
}

fn record_file(records: &[Record], level: u8, id: SegmentId) -> Result<NewFile> {
    let (mut rows, mut lists, mut places) = (vec![Vec::new()], Vec::new(), HashMap::new());
    let mut last = None;
    for Record { key, batch, before } in records {
        let Batch {
            fingerprint, parts, shapes, footprint, matches, time, hidden, identities, ..
        } = Batch::clone(batch);
        let list = match last {
            Some((same, list)) if same == matches => list,
            _ => {
                let text = serde_json::to_string(&matches).map_err(Error::internal)?;
                *places.entry(text).or_insert_with(|| {
                    lists.push(matches.clone());
                    lists.len() - 1
                })
            }
        };
        last = Some((matches, list));
        let stored: Stored = (key.clone(), *before, fingerprint, parts, shapes, footprint, list);
        let mut row = postcard::to_extend(&(stored, time), Vec::new()).map_err(Error::internal)?;
        if hidden != Hidden::default() || !identities.is_empty() {
            row = postcard::to_extend(&hidden, row).map_err(Error::internal)?;
        }
        if !identities.is_empty() {
            row = postcard::to_extend(&identities, row).map_err(Error::internal)?;
        }
        rows.push(row);
    }
    rows[0] = serde_json::to_vec(&lists).map_err(Error::internal)?;

    let stretch = |records: &[Record]| {
        let each = records.iter().map(|of| of.batch.ids());
        each.reduce(|a, b| (a.0.spanning(b.0), a.1.spanning(b.1)))
    };
    let stretches = records.chunks(records.len().div_ceil(STRETCHES_OF_IDS).max(1));
    let ids = Vec::from_iter(stretches.filter_map(stretch));
    let all = ids.iter().map(|of| of.0).reduce(Versions::spanning).ok_or_else(misshapen)?;

    let versions = [Record::HEADING].into_iter().chain(records.iter().map(|of| of.batch.version.0));
    let columns: [ArrayRef; 2] = [
        Arc::new(UInt64Array::from_iter_values(versions)),
        Arc::new(BinaryArray::from_iter_values(rows)),
    ];
    let (kind, range) = (FileKind::Records, all.oldest.0..=all.newest.0);
    let (segment, rows) = segment_of(kind, columns, all.oldest.0, id)?;
    Ok((KeyFile { segment, kind, range, level, ids }, rows))
}

/// A catalog's whole index is under one point, so that one call to one node can look up any keys.
fn index_file(
    owner: OwnerId,
    entries: &[(u64, Version)],
    range: RangeInclusive<u64>,
    level: u8,
    id: SegmentId,
) -> Result<NewFile> {
    let columns: [ArrayRef; 2] = [
        Arc::new(UInt64Array::from_iter_values(entries.iter().map(|(hash, _)| *hash))),
        Arc::new(UInt64Array::from_iter_values(entries.iter().map(|(_, version)| version.0))),
    ];
    let (segment, rows) = segment_of(FileKind::Index, columns, owner.0, id)?;
    Ok((KeyFile { segment, kind: FileKind::Index, range, level, ids: Vec::new() }, rows))
}

/// A segment under the point that `seed` picks.
fn segment_of(
    kind: FileKind,
    columns: [ArrayRef; 2],
    seed: u64,
    id: SegmentId,
) -> Result<(Segment, RecordBatch)> {
    let schema = kind.layout().schema.clone();
    let rows = RecordBatch::try_new(schema, columns.into()).map_err(Error::internal)?;
    let point = Cell::point(xxh3_64(&seed.to_le_bytes()) % EVERY_KEY.end);
    Ok((Segment::saved(id, point, &rows), rows))
}

fn numbers(columns: &[ArrayRef], column: usize) -> Result<&[u64]> {
    let numbers = columns.get(column).and_then(|of| of.as_primitive_opt::<UInt64Type>());
    Ok(numbers.ok_or_else(misshapen)?.values())
}

fn misshapen() -> Error {
    Error::internal("a key file is not as it was written")
}
