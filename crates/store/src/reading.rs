//! Finding a sound copy of a segment, and checking the very bytes that were used.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::sync::Arc;

use arrow::array::ArrayRef;
use skyweave_error::{Error, Result};

use crate::bus_error::Guarded;
use crate::column::Column;
use crate::open_segments::OpenColumn;
use crate::pack::Pack;
use crate::packs::{Contents, Notes, PackName, Packs};
use crate::reader::Reader;
use crate::stored::{Form, StoredColumn};
use crate::watchdog::using;
use crate::{IdSet, Mapping, Outline, SegmentId, Selection, Stamp, Store, Usage};

/// One listing can miss both a pack that another process is rewriting and its successor.
const LISTINGS_AT_A_MISS: usize = 2;

/// For less than this, the system call would be a large part of a read that needs no disk.
const LEAST_READ_AHEAD_BYTES: u64 = 64 << 10;

/// A read that wants something in every stretch of this size gets all its column from the disk at once.
const BYTES_PER_SCATTERED_READ: u64 = 32 << 10;

/// Some columns of one copy of a segment.
pub struct Reading {
    /// Plain numbers are views of a file that may be damaged at any moment. Other columns are copies.
    ///
    /// Whatever is made of them must be a copy, and is sound only if [`Reading::confirm`] then agrees.
    pub arrays: Vec<ArrayRef>,
    /// Which of the arrays are copies, and so take memory.
    pub are_copies: Vec<bool>,
    /// None if all the arrays are copies, which have been checked.
    in_place: Option<InPlace>,
}

/// The mapping that a reading's arrays point into, which outlives the pack's name.
///
/// A piece may keep readings of thousands of packs. So this does not keep the pack's directory,
/// which lists every column of every segment.
struct InPlace {
    packs: Arc<Packs>,
    name: PackName,
    number: u32,
    stamp: Stamp,
    file: Mapping,
    columns: Vec<Column>,
}

/// Some columns of a segment, in a pack that has it.
struct Source {
    name: PackName,
    pack: Arc<Pack>,
    number: u32,
    columns: Vec<usize>,
}

impl Reading {
    /// Succeeds if the arrays pass their checksums right now. If not, the next read prefers
    /// another copy.
    pub fn confirm(&self) -> Result<()> {
        let Some(in_place @ InPlace { packs, name, number, .. }) = &self.in_place else {
            return Ok(());
        };
        let verified = packs.noting(*name, *number, in_place.confirm());
        verified.map_err(|cause| unreadable(packs, *name, &cause))
    }
}

impl Source {
    fn columns(&self) -> impl Iterator<Item = io::Result<OpenColumn<'_>>> {
        self.columns.iter().map(|&column| {
            let lacking = || io::Error::other(format!("it has no column {column}"));
            self.pack.column(self.number, column).ok_or_else(lacking)
        })
    }

    fn each<T>(
        &self,
        read: impl Fn(&StoredColumn, &Mapping) -> io::Result<T>,
    ) -> io::Result<Vec<T>> {
        // A mapped file waits for the disk when its bytes are touched.
        let mut all = Vec::with_capacity(self.columns.len());
        for column in self.columns() {
            all.push(using(|| read(&*column?, &self.pack.file))?);
        }
        Ok(all)
    }

    /// Asks the disk for all the large columns at once.
    fn read_ahead(&self) {
        let large =
            self.columns().flatten().filter(|column| column.entry.bytes >= LEAST_READ_AHEAD_BYTES);
        large.for_each(|column| using(|| self.pack.file.read_ahead(&column.whole.bytes)));
    }

    /// The same for those of which `selection` touches much, unless they are in memory.
    fn read_ahead_for(&self, selection: &Selection) {
        let most_bytes = selection.numbers().0.len() as u64 * BYTES_PER_SCATTERED_READ;
        for column in self.columns.iter().filter_map(|&of| self.pack.large_column(self.number, of))
        {
            if (LEAST_READ_AHEAD_BYTES..=most_bytes).contains(&column.entry.bytes)
                && !self.pack.file.seems_cached(&column.whole.bytes)
            {
                using(|| self.pack.file.read_ahead(&column.whole.bytes));
            }
        }
    }

    fn in_place(self, packs: Arc<Packs>, columns: Vec<Column>) -> InPlace {
        let Self { name, pack, number, .. } = self;
        InPlace { packs, name, number, stamp: pack.stamp, file: pack.file.clone(), columns }
    }
}

impl InPlace {
    fn confirm(&self) -> io::Result<()> {
        let confirmed = self.columns.iter().try_for_each(|of| using(|| of.verify(&self.file)));
        // A checksum cannot show that bytes were changed and then changed back, but the stamp can.
        match self.packs.stamp(self.name) {
            Ok(now) if now.inode == self.stamp.inode && now != self.stamp => {
                // That is no proof of damage, for the file may only have been touched.
                Err(io::Error::other("it changed while it was being read"))
            }
            Err(cause) if cause.kind() != ErrorKind::NotFound => Err(cause),
            _ => confirmed,
        }
    }
}

impl Store {
    /// The chosen columns of a segment, in place unless the process is short of mappings.
    pub fn read(&self, segment: SegmentId, columns: &[usize]) -> Result<Reading> {
        self.find(segment, Some(columns), |source| {
            source.read_ahead();
            if Guarded::are_scarce() {
                let (arrays, are_copies) =
                    (source.each(StoredColumn::copy)?, vec![true; columns.len()]);
                return Ok(Reading { arrays, are_copies, in_place: None });
            }
            let (arrays, views): (_, Vec<_>) = source.each(StoredColumn::view)?.into_iter().unzip();
            let are_copies = views.iter().map(Option::is_none).collect();
            let in_place =
                source.in_place(self.packs.clone(), views.into_iter().flatten().collect());
            Ok(Reading { arrays, are_copies, in_place: Some(in_place) })
        })
    }

    /// The same for a caller that has just [read](Store::read) other columns of the segment. If these are
    /// small or compressed, they are copied without another look at the file, which would cost more.
    pub fn read_more(&self, segment: SegmentId, columns: &[usize]) -> Result<Reading> {
        let copy = |column: &StoredColumn, file: &Mapping| match column.entry.form {
            Form::Plain { .. } if column.entry.index.is_none() => column.copy(file),
            Form::Coded { .. } if column.entry.bytes < LEAST_READ_AHEAD_BYTES => column.copy(file),
            _ => Err(ErrorKind::Unsupported.into()),
        };
        match self.if_open(segment, columns).map(|source| source.each(copy)) {
            Some(Ok(arrays)) => {
                Ok(Reading { arrays, are_copies: vec![true; columns.len()], in_place: None })
            }
            _ => self.read(segment, columns),
        }
    }

    /// The rows in some `blocks` of the chosen columns, end to end, checked and in memory of their own.
    ///
    /// The blocks must be in order. Each has [`BLOCK_ROWS`](crate::BLOCK_ROWS) rows, but for the last
    /// of a segment. No other block is touched, so damage elsewhere does not fail this read.
    pub fn copy_blocks(
        &self,
        segment: SegmentId,
        columns: &[usize],
        blocks: &[u32],
    ) -> Result<Vec<ArrayRef>> {
        self.copy_some(segment, columns, &Selection::Blocks(blocks.into()))
    }

    /// The same for any `selection` of rows.
    pub fn copy_some(
        &self,
        segment: SegmentId,
        columns: &[usize],
        selection: &Selection,
    ) -> Result<Vec<ArrayRef>> {
        if !selection.is_in_order() {
            return Err(Error::internal("rows were asked for out of order"));
        }
        self.find_blocks(segment, columns, |source| {
            source.read_ahead_for(selection);
            source.each(|column, file| column.copy_some(file, selection))
        })
    }

    /// The outline of a column, without reading any block. It has none if it does not hold numbers,
    /// if it has only one block, or if its pack has an earlier format.
    pub fn outline(&self, segment: SegmentId, column: usize) -> Result<Option<Arc<Outline>>> {
        self.find_blocks(segment, &[column], |source| {
            Ok(source.each(StoredColumn::outline)?.pop().flatten())
        })
    }

    /// What [`IdSet::rows_in`] would give for a column, at the cost of about a block
    /// for each that is found. None if the column has no table for this.
    pub fn rows_with(
        &self,
        segment: SegmentId,
        column: usize,
        ids: &IdSet,
    ) -> Result<Option<Vec<u32>>> {
        self.find_blocks(segment, &[column], |source| {
            Ok(source.each(|column, file| column.rows_with(file, ids))?.pop().flatten())
        })
    }

    /// Succeeds if the chosen columns of a segment, or all, are here and sound right now.
    ///
    /// Other copies are let go once a whole segment has passed, so it is then durable too.
    pub fn check(&self, segment: SegmentId, columns: Option<&[usize]>) -> Result<()> {
        let name = self.verify(segment, columns)?;
        if columns.is_none() {
            self.packs.sync_if_found(name).map_err(|cause| {
                let path = self.packs.disk.path().display();
                Error::unavailable(format!("cannot sync {path} ({cause}); check the disk"))
            })?;
        }
        Ok(())
    }

    /// Whether a whole segment is here and sound right now. It may not be durable.
    pub fn has(&self, segment: SegmentId) -> bool {
        self.verify(segment, None).is_ok()
    }

    /// False only if a segment is surely not here. This never waits for the disk.
    pub fn may_have(&self, segment: SegmentId) -> bool {
        self.packs.disk.is_shared() || self.packs.next_for(segment, &[]).is_some()
    }

    /// Gives the pack in which the columns are sound.
    fn verify(&self, segment: SegmentId, columns: Option<&[usize]>) -> Result<PackName> {
        self.find(segment, columns, |source| {
            source.each(|column, file| column.whole.verify(file)).map(|_| source.name)
        })
    }

    /// The chosen columns of a segment, or all, checked and in memory of their own.
    pub fn copy(&self, segment: SegmentId, columns: Option<&[usize]>) -> Result<Vec<ArrayRef>> {
        self.find(segment, columns, |source| source.each(StoredColumn::copy))
    }

    /// Shows `is_right` each sound copy of a segment. One that passes is served from now on, even if
    /// its pack is unsigned and so could have had another's bytes.
    pub fn prove(&self, segment: SegmentId, mut is_right: impl FnMut(&[ArrayRef]) -> bool) {
        for name in self.packs.names_of(segment.staging) {
            if name.span().contains(&segment)
                && let Ok(Some(source)) = self.source(name, segment.number, None, false)
                && source.each(StoredColumn::copy).is_ok_and(|columns| is_right(&columns))
            {
                let is_same = |notes: &Notes| notes.stamp == source.pack.stamp;
                self.packs
                    .note(name, |notes| is_same(notes) && notes.proven.insert(segment.number));
            }
        }
    }

    /// Whether any pack here is of release 0.2, which signed none.
    pub fn has_unsigned_packs(&self) -> bool {
        self.packs.names().into_iter().any(|name| name.signer().is_none())
    }

    /// About how much memory [`Store::copy`] would take. Reads no column of a sound file.
    pub fn bytes_of(&self, segment: SegmentId, columns: Option<&[usize]>) -> Result<u64> {
        self.find(segment, columns, |source| {
            source.columns().map(|column| Ok(column?.decoded_bytes())).sum()
        })
    }

    /// Those of `segments` that are absent, or known to be damaged in every copy, in order. Reads no column.
    pub fn lacks(&self, segments: &[SegmentId]) -> Vec<SegmentId> {
        self.look_for(segments, true).0
    }

    /// The same with those that an error keeps out of sight, for a caller who is about to delete.
    pub fn cannot_show(&self, segments: &[SegmentId]) -> Vec<SegmentId> {
        self.look_for(segments, false).0
    }

    /// As [`Store::lacks`], and the usage. A file that has changed counts as unchecked there, unless the scrub
    /// had found its damage in time for that to count as lacking.
    pub fn take_stock(&self, segments: &[SegmentId]) -> (Vec<SegmentId>, Usage) {
        let ((lacking, unchecked_bytes), usage) = (self.look_for(segments, true), self.usage());
        (lacking, Usage { unchecked_bytes: unchecked_bytes.max(usage.unchecked_bytes), ..usage })
    }

    /// What is lacking, and how much of what was looked at was unchecked just then.
    fn look_for(&self, segments: &[SegmentId], is_hopeful: bool) -> (Vec<SegmentId>, u64) {
        let mut sorted = segments.to_vec();
        sorted.sort_unstable();
        sorted.dedup();
        let mut is_held = vec![false; sorted.len()];
        let (mut surveyed, mut unchecked_bytes) = (BTreeSet::new(), 0);
        let mut unreadable = Vec::new();
        // A sweep may replace packs meanwhile, so this goes on until no new one turns up.
        for listings in 0.. {
            let known = surveyed.len();
            for name in self.packs.names() {
                let span = sorted.partition_point(|of| of < name.span().start())
                    ..sorted.partition_point(|of| of <= name.span().end());
                let (wanted, is_held) = (&sorted[span.clone()], &mut is_held[span.clone()]);
                if !is_held.contains(&false) || !surveyed.insert(name) {
                    continue;
                }
                let Some(notes) = self.packs.survey(name) else { continue };
                unchecked_bytes += if notes.is_unchecked { notes.stamp.bytes } else { 0 };
                match notes.contents {
                    // An error that may pass is no evidence. If it lasts, the scrub says so.
                    Contents::Unknown if is_hopeful => is_held.fill(true),
                    // In a shared folder, it may be one that another process is still writing.
                    Contents::Unreadable if !self.is_shared() => unreadable.push(span),
                    _ => {}
                }
                let place = |number| wanted.binary_search_by_key(&number, |of| of.number).ok();
                let held = notes.sound().filter(|&number| self.packs.counts(name, &notes, number));
                held.filter_map(place).for_each(|place| is_held[place] = true);
            }
            let is_settled = listings >= LISTINGS_AT_A_MISS && surveyed.len() == known;
            if is_settled || !is_held.contains(&false) {
                break;
            }
            let _ = self.packs.list();
        }
        if unreadable.into_iter().any(|span| is_held[span].contains(&false)) {
            self.packs.distrust();
        }
        let lacking = sorted.into_iter().zip(is_held).filter(|(_, is_held)| !is_held);
        (lacking.map(|(segment, _)| segment).collect(), unchecked_bytes)
    }

    /// As [`Store::find`], for an attempt that checks its own copy of every byte that it uses. A look at
    /// the file would take longer than reading a block, so that is left until an attempt has failed.
    fn find_blocks<T>(
        &self,
        segment: SegmentId,
        columns: &[usize],
        attempt: impl Fn(Source) -> io::Result<T>,
    ) -> Result<T> {
        let at_once = self.if_open(segment, columns).and_then(|source| attempt(source).ok());
        at_once.map_or_else(|| self.find(segment, Some(columns), &attempt), Ok)
    }

    /// The columns in a pack that is open, unless it is suspect or any of them is a stream, which may
    /// be used in place.
    fn if_open(&self, segment: SegmentId, columns: &[usize]) -> Option<Source> {
        let (name, is_suspect) = self.packs.next_for(segment, &[])?;
        let pack = self.packs.if_mapped(name).filter(|_| !is_suspect)?;
        pack.column_count(segment.number)?;
        let mut wanted = columns.iter().filter_map(|&of| pack.large_column(segment.number, of));
        wanted.all(|it| !matches!(it.entry.form, Form::Stream)).then_some(())?;
        Some(Source { name, pack, number: segment.number, columns: columns.to_vec() })
    }

    /// What `attempt` makes of the first copy on which it succeeds.
    fn find<T>(
        &self,
        segment: SegmentId,
        columns: Option<&[usize]>,
        attempt: impl Fn(Source) -> io::Result<T>,
    ) -> Result<T> {
        let mut failure = None;
        let listings = if self.packs.disk.is_shared() { LISTINGS_AT_A_MISS } else { 0 };
        for round in 0..=listings {
            if round > 0 {
                self.list()?;
            }
            let mut tried = Vec::new();
            while let Some((name, is_suspect)) = self.packs.next_for(segment, &tried) {
                let source = self.source(name, segment.number, columns, is_suspect);
                let outcome = source.and_then(|source| source.map(&attempt).transpose());
                match self.packs.noting(name, segment.number, outcome) {
                    Ok(Some(found)) => return Ok(found),
                    Ok(None) => {}
                    Err(cause) => failure = failure.or(Some(unreadable(&self.packs, name, &cause))),
                }
                tried.push(name);
            }
        }
        Err(failure.unwrap_or_else(|| {
            Error::unavailable(format!(
                "segment {segment} is not in {}; restore the file from a copy",
                self.packs.disk.path().display()
            ))
        }))
    }

    fn source(
        &self,
        name: PackName,
        number: u32,
        columns: Option<&[usize]>,
        is_suspect: bool,
    ) -> io::Result<Option<Source>> {
        let pack = self.packs.map(name)?;
        let Some(count) = pack.column_count(number) else { return Ok(None) };
        let columns = columns.map_or_else(|| (0..count).collect(), <[usize]>::to_vec);
        let source = Source { name, pack, number, columns };
        if is_suspect {
            // These columns may be sound, but they may also be on a bad sector.
            let mut reader = Reader::cached(self.packs.disk.open(&name.to_string())?)?;
            source.columns().try_for_each(|column| reader.verify([&*column?]))?;
        }
        Ok(Some(source))
    }
}

fn unreadable(packs: &Packs, name: PackName, cause: &io::Error) -> Error {
    let path = packs.disk.path().join(name.to_string());
    Error::unavailable(format!(
        "cannot read {}: {cause}; restore the file from a copy",
        path.display()
    ))
}

#[cfg(test)]
mod tests {
    use arrow::array::Int64Array;

    use super::*;
    use crate::memory::Memory;
    use crate::{Epoch, StagingId, nameless};

    #[test]
    fn a_reading_does_not_keep_the_directory_of_its_pack() {
        let (store, id) = (Store::on(Arc::new(Memory::default())).unwrap(), StagingId::fresh());
        let numbers: ArrayRef = Arc::new(Int64Array::from(vec![1, 2]));
        store
            .stage(Epoch(1), &[(id.segment(0), nameless(vec![numbers.clone()]).unwrap())])
            .unwrap();
        let reading = store.read(id.segment(0), &[0]).unwrap();
        let pack = Arc::downgrade(&store.packs.map(store.packs.names()[0]).unwrap());
        store.discard(id);
        assert_eq!(pack.strong_count(), 0);
        assert_eq!((&reading.arrays[0], reading.confirm()), (&numbers, Ok(())));
    }
}
