//! Making the segments of cells from log segments, and checking that they have the right rows.
//!
//! One node sorts and compresses the rows for all the copies, so a fault of its own would be in all
//! three. But other nodes work out from their copies of the log segments what each cell must get,
//! which is far less work. That must equal what the new segment gives when it is decoded.

use std::sync::Arc;

use arrow::array::{ArrayRef, UInt32Array, UInt64Array};
use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result};
use skyweave_ledger::{Layout, Segment, Version, Versions};
use skyweave_sky::{Cell, rows_in};
use skyweave_store::{Image, SegmentId};

use crate::log::{gather, misshapen, words};
use crate::{Area, Recipe, Recut, committed_rows, hash_each_row, hash_in_any_order, sort};

/// Which rows a cell gets. The digests of any parts of them add up to that of all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    /// The versions that they are of.
    pub versions: Versions,
    /// How many are at home in the cell.
    pub home_rows: u32,
    /// How many are copies in its margin.
    pub margin_rows: u32,
    /// The sum of their hashes.
    pub hash: u64,
}

impl Digest {
    /// That of these rows and of the `other`s together.
    #[must_use]
    pub fn with(self, other: Self) -> Self {
        Self {
            versions: self.versions.spanning(other.versions),
            home_rows: self.home_rows.wrapping_add(other.home_rows),
            margin_rows: self.margin_rows.wrapping_add(other.margin_rows),
            hash: self.hash.wrapping_add(other.hash),
        }
    }
}

/// A segment that a flush has made, and that is on no disk yet.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Flushed {
    /// Its name.
    pub id: SegmentId,
    /// The rows that its image gave when it was decoded.
    pub digest: Digest,
    /// How much memory those take.
    pub bytes: u64,
    /// How large its image is.
    pub image_bytes: u64,
}

/// The rows that one cell gets, in order of key.
struct Share {
    name: (Cell, SegmentId),
    rows: UInt32Array,
    home_rows: usize,
    versions: Versions,
}

impl Recipe {
    /// The new segments of a flush that have any rows, given every column of each log segment.
    pub fn flush(&self, logs: Vec<Vec<ArrayRef>>) -> Result<Vec<(Flushed, Image)>> {
        let (layout, parts) = (&self.layout, self.committed(logs)?);
        let begin = |Share { name, rows, home_rows, versions }| {
            (Recut::begin(name, versions, (home_rows, rows.len()), layout), rows)
        };
        let mut cuts = Vec::from_iter(self.shares(&parts)?.into_iter().map(begin));
        for number in 0..=layout.version() {
            let column = gather(&parts, number)?;
            for (new, rows) in &mut cuts {
                if number < layout.version() || new.versions.is_mixed() {
                    new.push(sort::arrange(&column, rows)?)?;
                }
            }
        }
        drop(parts);
        cuts.into_iter().map(|(new, _)| read_back(new, layout)).collect()
    }

    /// What these same `logs` add to each of the new segments, if they add anything.
    pub fn digests(&self, logs: Vec<Vec<ArrayRef>>) -> Result<Vec<(SegmentId, Digest)>> {
        let parts = self.committed(logs)?;
        let hashes = Vec::from_iter(parts.iter().flat_map(|columns| hash_each_row(columns)));
        let digest = |Share { name: (_, id), rows, home_rows, versions }| {
            let each = rows.values().iter().map(|&row| hashes[row as usize]);
            let (home_rows, margin_rows) = (home_rows as u32, (rows.len() - home_rows) as u32);
            (id, Digest { versions, home_rows, margin_rows, hash: each.fold(0, u64::wrapping_add) })
        };
        Ok(self.shares(&parts)?.into_iter().map(digest).collect())
    }

    /// The rows of `logs` that were committed, with their versions and their objects' lasting ids.
    fn committed(&self, logs: Vec<Vec<ArrayRef>>) -> Result<Vec<Vec<ArrayRef>>> {
        let committed = |(segment, columns): (&Segment, Vec<ArrayRef>)| {
            let is_sound = columns.len() == self.layout.version() + 1;
            let log = segment.log.as_ref().filter(|_| is_sound).ok_or_else(misshapen)?;
            let mut columns = committed_rows(&columns, &log.numbering, |_| true)?;
            if let Some(numbers) = log.numbering.objects {
                let objects = columns.get_mut(numbers.column).ok_or_else(misshapen)?;
                *objects = numbers.ids(objects)?;
            }
            Ok(columns)
        };
        self.old.iter().zip(logs).map(committed).collect()
    }

    /// Deals out the rows of `parts`, which are numbered end to end, to the cells and their margins.
    fn shares(&self, parts: &[Vec<ArrayRef>]) -> Result<Vec<Share>> {
        let layout = &self.layout;
        let (keys, versions) = (gather(parts, layout.key())?, gather(parts, layout.version())?);
        let order = sort::order(words(&keys)?);
        let sorted = sort::arrange(&keys, &order)?;
        let (keys, versions) = (words(&sorted)?, words(&versions)?);
        let share = |&name @ (cell, _): &(Cell, SegmentId)| {
            let rows = Area { cell, rim: Some(layout.margin) }.finder()(keys).into_iter();
            let rows = UInt32Array::from_iter_values(rows.map(|row| order.value(row as usize)));
            let versions = span(rows.values().iter().map(|&row| versions[row as usize]))?;
            Some(Share { name, rows, home_rows: rows_in(keys, cell.keys()).len(), versions })
        };
        Ok(self.new.iter().filter_map(share).collect())
    }
}

fn span(versions: impl Iterator<Item = u64>) -> Option<Versions> {
    versions.map(|version| Versions::only(Version(version))).reduce(Versions::spanning)
}

/// The image of a new segment, and what a reader will find in it.
fn read_back(new: Recut, layout: &Layout) -> Result<(Flushed, Image)> {
    let Recut { cell, id, versions, bytes, encoded, .. } = new;
    let (image, unsound) = (Image::new(id, encoded)?, || Error::internal("a flush went wrong"));
    let mut columns = image.decode(id)?;
    let rows = columns.first().map_or(0, |column| column.len());
    if !versions.is_mixed() {
        columns.push(Arc::new(UInt64Array::from_value(versions.oldest.0, rows)));
    }
    if columns.len() != layout.version() + 1 || columns.iter().any(|column| column.len() != rows) {
        return Err(unsound());
    }
    let keys = Some(words(&columns[layout.key()])?).filter(|keys| keys.is_sorted());
    let home_rows = rows_in(keys.ok_or_else(unsound)?, cell.keys()).len();
    let digest = Digest {
        versions: span(words(&columns[layout.version()])?.iter().copied()).ok_or_else(unsound)?,
        home_rows: home_rows as u32,
        margin_rows: (rows - home_rows) as u32,
        hash: hash_in_any_order(&columns),
    };
    Ok((Flushed { id, digest, bytes, image_bytes: image.0.len() as u64 }, image))
}
