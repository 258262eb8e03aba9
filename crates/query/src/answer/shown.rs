//! Which rows of a run its query's version has. This is the one place where a query leaves out the
//! rows that are too new, retracted or hidden.

use std::borrow::Cow;
use std::ops::Range;

use arrow::datatypes::UInt64Type;
use skyweave_batch::{Identified, note_hidden, shared_keys};
use skyweave_error::Result;
use skyweave_ledger::{Layout, Version};
use skyweave_sky::Key;

use super::run::{Run, values};
use crate::Hiding;

/// The rows of a run that tombstones may yet hide. Nearly all the states of objects in one log segment
/// are hidden by the next few, and the hundred after those should then cost nothing.
struct Left<'a> {
    keys: Cow<'a, [Key]>,
    /// Their numbers in the run, unless they are all its rows.
    rows: Option<Vec<usize>>,
}

impl Left<'_> {
    fn row(&self, place: usize) -> usize {
        self.rows.as_ref().map_or(place, |rows| rows[place])
    }

    /// Those of them that still have their `flags`.
    fn among(&self, flags: &[bool]) -> Self {
        let all = self.keys.iter().enumerate().map(|(place, &key)| (key, self.row(place)));
        let (keys, rows): (Vec<_>, _) = all.filter(|&(_, row)| flags[row]).unzip();
        Self { keys: keys.into(), rows: Some(rows) }
    }

    /// Their [`shared_keys`] with some `tombstones`, by their numbers in the run.
    fn shared_with(&self, tombstones: &[Key]) -> Vec<[Range<usize>; 2]> {
        let mut shared = shared_keys(&self.keys, tombstones);
        shared
            .iter_mut()
            .for_each(|[ours, _]| *ours = self.row(ours.start)..self.row(ours.end - 1) + 1);
        shared
    }
}

impl Run<'_> {
    /// Clears the flags of the rows that the version does not have. If there are no flags, all rows
    /// count as flagged, and it may stay so.
    pub(super) fn keep_shown(&self, flags: &mut Option<Vec<bool>>) -> Result<()> {
        let Some(shown) = self.slice.shown.as_ref().filter(|_| !self.rows.is_empty()) else {
            return Ok(());
        };
        let versions = self.versions()?;
        if let Some(versions) = &versions {
            let flags = flags.get_or_insert_with(|| vec![true; self.rows.len()]);
            flags.iter_mut().zip(versions).for_each(|(is, &of)| *is &= shown.contains(Version(of)));
        }
        let oldest = self.slice.versions.oldest;
        let version = |row: usize| versions.as_ref().map_or(oldest, |all| Version(all[row]));
        shown.hiding.iter().try_for_each(|hiding| self.hide(hiding, &version, flags))
    }

    fn hide(
        &self,
        Hiding { through, tombstones }: &Hiding,
        version: &dyn Fn(usize) -> Version,
        flags: &mut Option<Vec<bool>>,
    ) -> Result<()> {
        let [id, key, number] = Layout::TOMBSTONE_COLUMNS;
        let (mut left, mut hidden) = (Left { keys: self.points().keys.into(), rows: None }, 0);
        for slice in tombstones {
            if let Some(flags) = flags.as_ref().filter(|_| hidden > left.keys.len() / 4) {
                (left, hidden) = (left.among(flags), 0);
            }
            if left.keys.is_empty() {
                break;
            }
            self.segments.check_wanted()?;
            let read = |column| Ok(self.segments.read(slice.segment, &[column])?.swap_remove(0));
            let words = |column| read(column).and_then(|it| values::<UInt64Type>(&it));
            let shared = left.shared_with(&words(key)?);
            if shared.is_empty() {
                continue;
            }
            let stored = slice.has_version_column().then(|| words(number)).transpose()?;
            // That of a batch which was not committed gets version 0, and so hides nothing.
            let their_version = |row: usize| match (&stored, &slice.numbering) {
                (Some(numbers), Some(log)) => log.version(numbers[row]).unwrap_or_default(),
                (Some(versions), None) => Version(versions[row]),
                (None, _) => slice.versions.oldest,
            };
            let ours = Identified { ids: &self.column(self.task.layout(self.side).id)?, version };
            let theirs = Identified { ids: &read(id)?, version: &their_version };
            note_hidden([ours, theirs], &shared, *through, |row, _| {
                flags.get_or_insert_with(|| vec![true; self.rows.len()])[row] = false;
                hidden += 1;
            })?;
        }
        Ok(())
    }
}
