//! The files that hold the records of a catalog's older batches, and the entry that changes them.
//!
//! There are two kinds. One has the records in order of version. The other is an index, which gives
//! the version for the hash of a key or of a fingerprint. Both are segments, so the code that
//! repairs, sweeps and backs up rows does the same for them.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use skyweave_error::{Error, Result};
use skyweave_store::Epoch;

use crate::keys::Highest;
use crate::{
    Catalog, Ids, OwnerId, Position, Segment, SegmentKey, State, Totals, Version, Versions,
};

/// So many files of one level are merged into one of the next, or into so many narrower ones.
pub(crate) const FILES_PER_MERGE: usize = 4;

/// A merge has all its files in memory.
const MOST_MERGED_BYTES: u64 = 16 << 20;

/// What a [`KeyFile`] holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FileKind {
    /// Versions, each with the record of its batch.
    Records,
    /// Hashes, each with a version.
    Index,
}

/// A segment of two columns, which is sorted by the numbers in the first.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeyFile {
    /// Where it is. Its cell is only a point, which gives it nodes.
    pub segment: Segment,
    /// What it holds.
    pub kind: FileKind,
    /// Its versions or its hashes are all within this.
    pub range: RangeInclusive<u64>,
    /// How many merges its rows have been through.
    pub level: u8,
    /// For a few stretches of its records, the range of those batches' ids.
    pub ids: Vec<(Versions, Ids)>,
}

/// What the ledger keeps about the records that it has given up.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Filed {
    pub(crate) totals: Totals,
    pub(crate) highest: Highest,
    #[serde(serialize_with = "write_files", deserialize_with = "read_files")]
    pub(crate) files: Files,
}

type Files = OrdMap<SegmentKey, Arc<KeyFile>>;

/// New files for a catalog. They have the rows of the `old` ones or, if there are none, the oldest
/// records that the ledger still holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Filing {
    /// The catalog.
    pub owner: OwnerId,
    /// The files that go, all of which must still be there.
    pub old: Vec<SegmentKey>,
    /// The files that come, all of which must be safe.
    pub new: Vec<KeyFile>,
}

impl KeyFile {
    /// How many records or hashes it has. A file of records has one more row, which is its heading.
    pub fn entries(&self) -> u64 {
        self.segment.rows().saturating_sub((self.kind == FileKind::Records).into()).into()
    }
}

impl Filed {
    /// The records of the batches up to this version are in files, and no others are.
    pub fn through(&self) -> Version {
        self.totals.last
    }

    /// All the files.
    pub fn files(&self) -> impl Iterator<Item = &Arc<KeyFile>> {
        self.files.values()
    }

    /// The files of one kind.
    pub fn of_kind(&self, kind: FileKind) -> impl Iterator<Item = &Arc<KeyFile>> {
        self.files().filter(move |file| file.kind == kind)
    }

    /// The sets of files that should be merged, each in the order of its ranges.
    pub fn merges_due(&self) -> Vec<Vec<Arc<KeyFile>>> {
        let mut records = Vec::from_iter(self.of_kind(FileKind::Records).cloned());
        records.sort_unstable_by_key(|file| *file.range.start());
        let mut indexes = BTreeMap::<_, Vec<_>>::new();
        for file in self.of_kind(FileKind::Index) {
            let alike = (file.level, file.range.clone().into_inner());
            indexes.entry(alike).or_default().push(file.clone());
        }
        let runs = records.chunk_by(|a, b| a.level == b.level);
        runs.chain(indexes.values().map(Vec::as_slice))
            .flat_map(|run| run.chunks_exact(FILES_PER_MERGE))
            .filter(|old| old.iter().map(|of| of.segment.bytes).sum::<u64>() <= MOST_MERGED_BYTES)
            .map(<[_]>::to_vec)
            .collect()
    }

    pub(crate) fn get(&self, key: SegmentKey) -> Option<&KeyFile> {
        self.files.get(&key).map(Arc::as_ref)
    }

    pub(crate) fn insert(&mut self, file: KeyFile) {
        self.files.insert(file.segment.key(), Arc::new(file));
    }

    pub(crate) fn map_segments(&mut self, mut change: impl FnMut(&Segment) -> Segment) {
        for (_, file) in std::mem::take(&mut self.files) {
            self.insert(KeyFile { segment: change(&file.segment), ..KeyFile::clone(&file) });
        }
    }
}

fn write_files<S: Serializer>(files: &Files, to: S) -> Result<S::Ok, S::Error> {
    Vec::from_iter(files.values()).serialize(to)
}

fn read_files<'de, D: Deserializer<'de>>(from: D) -> Result<Files, D::Error> {
    let files = Vec::<Arc<KeyFile>>::deserialize(from)?;
    Ok(files.into_iter().map(|file| (file.segment.key(), file)).collect())
}

/// How many records some files have, and how many hashes.
fn rows_of<'a>(files: impl IntoIterator<Item = &'a KeyFile>) -> [u64; 2] {
    let mut rows = [0; 2];
    files.into_iter().for_each(|file| rows[file.kind as usize] += file.entries());
    rows
}

impl State {
    /// Takes in the `new` files and gives up what they replace, all at once or not at all.
    pub(crate) fn file(
        &mut self,
        epoch: Epoch,
        Filing { owner, old, new }: Filing,
        since: Position,
    ) -> Result<()> {
        self.calendar.admit(epoch)?;
        let segments = Vec::from_iter(new.iter().map(|file| file.segment.clone()));
        self.check_safe(&segments, since)?;
        let overtaken = || Error::conflict("these records have been filed already");
        let catalog = self.catalogs.by_creation.get_mut(&owner).ok_or_else(overtaken)?;
        if old.is_empty() {
            let through = catalog.filed_by(&new).ok_or_else(overtaken)?;
            catalog.give_up_records(through);
        } else {
            let going: Option<Vec<_>> = old.iter().map(|&key| catalog.filed.get(key)).collect();
            if rows_of(going.ok_or_else(overtaken)?) != rows_of(&new) {
                return Err(Error::internal("merged key files have other rows than their parts"));
            }
            let freed = old.iter().filter_map(|key| catalog.filed.files.remove(key));
            let freed = freed.map(|file| file.segment.clone()).collect();
            self.proofs.replace(self.calendar.now, owner, freed, &segments);
        }
        new.into_iter().for_each(|file| catalog.filed.insert(file));
        Ok(())
    }
}

impl Catalog {
    /// The last version in `files`, if they have the oldest records that are not filed yet.
    fn filed_by(&self, files: &[KeyFile]) -> Option<Version> {
        let range = &files.iter().find(|file| file.kind == FileKind::Records)?.range;
        let (mut rows, through) = ([0; 2], Version(*range.end()));
        for record in self.unfiled_records().take_while(|of| of.batch.version <= through) {
            rows = [rows[0] + 1, rows[1] + record.hashes().count() as u64];
        }
        let oldest = self.unfiled_records().next()?.batch.version;
        (oldest.0 == *range.start() && rows == rows_of(files)).then_some(through)
    }
}
