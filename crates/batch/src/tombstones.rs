//! Making [tombstones](skyweave_ledger::Tombstones), and finding the rows that they hide.
//!
//! Queries and rewrites both use this. Rows and tombstones are in order of key, so ids and versions
//! are looked at only where the two share a key.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch, UInt64Array};
use arrow::datatypes::{DataType, Int64Type, UInt64Type};
use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result};
use skyweave_ledger::{Layout, Segment, Version};
use skyweave_sky::Key;
use skyweave_store::SegmentId;

use crate::log::words;
use crate::{OldSegments, Run, as_type, sort};

/// The tombstones of some rows of a catalog with this `layout`. Their id, RA, declination and key
/// are the first four of the `columns`.
pub fn tombstones_for(columns: &[ArrayRef], layout: &Layout) -> Result<Run> {
    let (keys, rows) = (&columns[3], columns[3].len());
    let places = Arc::new(UInt64Array::from_value(0, rows));
    let (schema, columns) = (layout.of_tombstones().segment_schema(), columns[..4].iter().cloned());
    let rows = RecordBatch::try_new(schema, columns.chain([places as _]).collect());
    Run::new(rows.map_err(Error::internal)?, sort::order(words(keys)?), Arc::default())
}

/// The ids and the versions of some rows, or of some tombstones.
#[derive(Clone, Copy)]
pub struct Identified<'a> {
    /// The ids.
    pub ids: &'a ArrayRef,
    /// The version of the row with each number.
    pub version: &'a dyn Fn(usize) -> Version,
}

/// The rows of `ours` and of `theirs` for each key that both have. Both must be in order.
pub fn shared_keys(ours: &[Key], theirs: &[Key]) -> Vec<[Range<usize>; 2]> {
    let (mut shared, mut our, mut their) = (Vec::new(), 0, 0);
    while let Some((&key, &other)) = ours.get(our).zip(theirs.get(their)) {
        if key < other {
            our = first_from(ours, our, other);
        } else if other < key {
            their = first_from(theirs, their, key);
        } else {
            let ends = (first_from(ours, our, key + 1), first_from(theirs, their, key + 1));
            shared.push([our..ends.0, their..ends.1]);
            (our, their) = ends;
        }
    }
    shared
}

/// The first row after `row` whose key is at least `least`. The steps double, so a near one is found soon.
fn first_from(keys: &[Key], mut row: usize, least: Key) -> usize {
    let mut step = 1;
    while keys.get(row + step).is_some_and(|&key| key < least) {
        (row, step) = (row + step, 2 * step);
    }
    row + keys[row..keys.len().min(row + step)].partition_point(|&key| key < least)
}

/// Tells `note` of each of the `rows` that one of the `tombstones` hides by the version `through`,
/// and from which version. They have these [`shared_keys`].
pub fn note_hidden(
    [rows, tombstones]: [Identified<'_>; 2],
    shared: &[[Range<usize>; 2]],
    through: Version,
    note: impl FnMut(usize, Version),
) -> Result<()> {
    // An old segment may have its ids in a narrower type.
    let (ours, theirs) = (as_type(rows.ids, tombstones.ids.data_type())?, tombstones.ids);
    let versions = [rows.version, tombstones.version];
    match theirs.data_type() {
        DataType::Int64 => {
            let ids = [&ours, theirs].map(|ids| ids.as_primitive::<Int64Type>());
            compare(ids.map(|ids| |row| ids.value(row)), versions, shared, through, note);
        }
        DataType::UInt64 => {
            let ids = [&ours, theirs].map(|ids| ids.as_primitive::<UInt64Type>());
            compare(ids.map(|ids| |row| ids.value(row)), versions, shared, through, note);
        }
        DataType::Utf8 => {
            let ids = [&ours, theirs].map(|ids| ids.as_string::<i32>());
            compare(ids.map(|ids| |row| ids.value(row)), versions, shared, through, note);
        }
        other => return Err(Error::internal(format!("tombstones have {other} for ids"))),
    }
    Ok(())
}

fn compare<Id: Ord + Copy>(
    [our_id, their_id]: [impl Fn(usize) -> Id; 2],
    [our_version, their_version]: [&dyn Fn(usize) -> Version; 2],
    shared: &[[Range<usize>; 2]],
    through: Version,
    mut note: impl FnMut(usize, Version),
) {
    // A million rows may share a position, so each is not compared with every tombstone there.
    let mut in_order = Vec::new();
    for [rows, tombstones] in shared {
        in_order.clear();
        in_order.extend(tombstones.clone().map(|row| (their_id(row), their_version(row))));
        in_order.sort_unstable();
        for row in rows.clone() {
            let own = (our_id(row), our_version(row));
            let next = in_order.get(in_order.partition_point(|&tombstone| tombstone <= own));
            if let Some(&(_, hidden)) = next.filter(|&&(id, at)| id == own.0 && at <= through) {
                note(row, hidden);
            }
        }
    }
}

/// What a rewrite does about hidden rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sifting {
    /// The segments of tombstones that may hide rows of the old segments. None is a log segment.
    pub tombstones: Vec<Segment>,
    /// The rows that are hidden at this version are put apart,
    pub through: Version,
    /// unless they are already hidden at this one, before which nothing can ask for them.
    pub horizon: Version,
    /// For each new segment, the name of the one that gets its hidden rows.
    pub apart: Vec<SegmentId>,
}

impl Sifting {
    pub(crate) fn has_expired(&self) -> bool {
        self.tombstones.iter().any(|segment| segment.versions.oldest <= self.horizon)
    }

    /// The version from which each of some `rows` is hidden. Their `keys` are in order.
    pub(crate) fn apply(
        &self,
        segments: &dyn OldSegments,
        keys: &[Key],
        rows: Identified<'_>,
    ) -> Result<Vec<Option<Version>>> {
        let mut hidden_at = vec![None; keys.len()];
        for segment in &self.tombstones {
            let wanted =
                &Layout::TOMBSTONE_COLUMNS[..2 + usize::from(segment.has_version_column())];
            let columns = segments.read(segment.id, wanted)?;
            if columns.len() != wanted.len() {
                return Err(Error::internal(format!("segment {} is misshapen", segment.id)));
            }
            let versions = columns.get(2).map(words).transpose()?;
            let version = |row| versions.map_or(segment.versions.oldest, |all| Version(all[row]));
            let tombstones = Identified { ids: &columns[0], version: &version };
            let shared = shared_keys(keys, words(&columns[1])?);
            note_hidden([rows, tombstones], &shared, self.through, |row, hidden| {
                hidden_at[row] = Some(hidden_at[row].map_or(hidden, |other| hidden.min(other)));
            })?;
        }
        Ok(hidden_at)
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::Int64Array;

    use super::*;

    #[test]
    fn a_tombstone_hides_just_the_older_rows_with_its_key_and_its_id() {
        // Each is a key, an id and a version.
        let rows = [[1, 7, 1], [4, 7, 1], [4, 8, 1], [4, 7, 3], [4, 7, 5], [9, 7, 1], [20, 7, 1]];
        let tombstones = [[0, 7, 3], [4, 7, 5], [4, 7, 3], [8, 7, 3], [9, 7, 6], [20, 7, 2]];
        let [ours, theirs] = [&rows[..], &tombstones].map(|all| {
            let ids = Arc::new(Int64Array::from_iter_values(all.iter().map(|of| of[1] as i64)));
            let version = move |row: usize| Version(all[row][2]);
            (Vec::from_iter(all.iter().map(|of| of[0])), ids as ArrayRef, version)
        });
        let both = [&ours, &theirs].map(|(_, ids, version)| Identified { ids, version });
        let mut hidden = Vec::new();
        let note = |row, at: Version| hidden.push((row, at.0));
        note_hidden(both, &shared_keys(&ours.0, &theirs.0), Version(5), note).unwrap();
        assert_eq!(hidden, [(1, 3), (3, 5), (6, 2)]);
    }
}
