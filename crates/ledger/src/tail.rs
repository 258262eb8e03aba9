//! Log segments, in which the small batches of a [group](crate::Publish) are stored together.
//!
//! A log segment is not cut by the tiling, and has no margin. It is filed under a point, only so
//! that it [has nodes](crate::State::own_nodes). A catalog's log segments are its *tail*, which queries read like any other
//! segments. A flush later puts ordinary segments in their place.

use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result};
use skyweave_sky::{Cell, Key};
use skyweave_store::Epoch;

use crate::catalog::{MOST_CELLS_OF_A_FOOTPRINT, coarsened};
use crate::{ObjectNumbers, Position, Replacement, Segment, State, Version};

/// Every gateway keeps each of these in an index, and every query near one reads the segment.
const MOST_CELLS_OF_A_LOG: usize = 256;

/// What a log segment has that others lack.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Logged {
    /// Cells that hold all its rows, in order and apart.
    pub footprint: Vec<Cell>,
    /// Which version each of its batches has.
    pub numbering: Numbering,
    /// How many of its rows are of batches that were not committed.
    pub void_rows: u32,
}

/// The versions of a group's batches. The rows were stored before those were known, so each row
/// has only the number of its batch within the group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Numbering {
    /// The version of the first batch that was committed. The others follow it.
    pub first: Version,
    /// The numbers of the batches that were refused, or were stored already, in order.
    pub void: Vec<u64>,
    /// For each version in their midst that has no batch here, the next batch's number, in order.
    /// A log segment of objects skips the versions that founded none.
    pub gaps: Vec<u64>,
    /// Set if the rows have objects.
    pub objects: Option<ObjectNumbers>,
}

impl Numbering {
    /// The version of the batch with this `number`. If it has none, nothing may show its rows.
    pub fn version(&self, number: u64) -> Option<Version> {
        let void_before = self.void.binary_search(&number).err()?;
        let committed_before = number.saturating_sub(void_before as u64);
        let skipped = self.gaps.partition_point(|&gap| gap <= number) as u64;
        Some(Version(self.first.0.wrapping_add(committed_before).wrapping_add(skipped)))
    }
}

/// Cells that hold some rows, finer than a batch or a log segment may keep them.
pub struct Footprint(Vec<Cell>);

impl Footprint {
    /// That of its cells. They are about half a degree wide, which is a few of a camera's detectors.
    pub const ORDER: u8 = 7;

    /// That of the rows with these `keys`, which may come in any order.
    pub fn of(keys: impl Iterator<Item = Key>) -> Self {
        let mut cells = Vec::from_iter(keys.map(|key| Cell::containing(key, Self::ORDER)));
        cells.sort_unstable();
        cells.dedup();
        Self(cells)
    }

    /// Whether the rows lie in few enough places to be logged. Those of a batch that is spread
    /// over the sky would be fetched and searched by every query.
    pub fn is_compact(&self) -> bool {
        self.0.len() <= MOST_CELLS_OF_A_LOG
    }

    /// The few cells that a batch keeps.
    pub fn for_batch(self) -> Vec<Cell> {
        coarsened(self.0, MOST_CELLS_OF_A_FOOTPRINT)
    }

    /// The description of a log segment that has not been committed yet.
    pub fn for_log(self) -> Logged {
        Logged { footprint: coarsened(self.0, MOST_CELLS_OF_A_LOG), ..Logged::default() }
    }
}

impl State {
    /// Puts the `new` segments in the place of `old` log segments, all at once or not at all.
    pub(crate) fn flush(
        &mut self,
        epoch: Epoch,
        Replacement { owner, old, new }: Replacement,
        since: Position,
    ) -> Result<()> {
        let find = |&key| self.catalogs.with_id(owner)?.segments.get(key);
        let Some(logs) = old.iter().map(find).collect::<Option<Vec<_>>>() else {
            return Err(Error::conflict("these log segments have been flushed already"));
        };
        let rows = |segment: &Segment| u64::from(segment.committed_rows());
        if logs.into_iter().map(rows).sum::<u64>() != new.iter().map(rows).sum::<u64>() {
            return Err(Error::internal("a flush has other rows than its log segments"));
        }
        self.calendar.admit(epoch)?;
        self.check_safe(&new, since)?;
        new.iter().for_each(|segment| self.tiling.refine_to(segment.cell));
        self.replace(Replacement { owner, old, new }, since);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_batches_that_are_committed_have_consecutive_versions() {
        let numbering =
            Numbering { first: Version(7), void: vec![0, 2, 3], ..Numbering::default() };
        let versions = [0, 1, 2, 3, 4, 5].map(|number| Some(numbering.version(number)?.0));
        assert_eq!(versions, [None, Some(7), None, None, Some(8), Some(9)]);
    }
}
