//! Log segments, in which the small batches of a group are stored together.
//!
//! A log segment is not cut by the tiling, and has no margin. It is filed under a point, only so
//! that it has nodes. A catalog's log segments are its *tail*, which queries read like any other
//! segments. A flush later puts ordinary segments in their place.

use super::{Result, Void};
use serde::{Deserialize, Serialize};
use skyweave_sky::Cell;
use skyweave_store::Epoch;

use super::{ObjectNumbers, Position, Replacement, Segment, State, Version};

/// What a log segment has that others lack.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Logged {
    /// Cells that hold all its rows, in order and apart.
    pub(crate) footprint: Vec<Cell>,
    /// Which version each of its batches has.
    pub(crate) numbering: Numbering,
    /// How many of its rows are of batches that were not committed.
    pub(crate) void_rows: u32,
}

/// The versions of a group's batches. The rows were stored before those were known, so each row
/// has only the number of its batch within the group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Numbering {
    /// The version of the first batch that was committed. The others follow it.
    pub(crate) first: Version,
    /// The numbers of the batches that were refused, or were stored already, in order.
    pub(crate) void: Vec<u64>,
    /// For each version in their midst that has no batch here, the next batch's number, in order.
    /// A log segment of objects skips the versions that founded none.
    pub(crate) gaps: Vec<u64>,
    /// Set if the rows have objects.
    pub(crate) objects: Option<ObjectNumbers>,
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
            return Err(Void);
        };
        let rows = |segment: &Segment| u64::from(segment.committed_rows());
        if logs.into_iter().map(rows).sum::<u64>() != new.iter().map(rows).sum::<u64>() {
            return Err(Void);
        }
        self.calendar.admit(epoch)?;
        self.check_safe(&new, since)?;
        new.iter().for_each(|segment| self.tiling.refine_to(segment.cell));
        self.replace(Replacement { owner, old, new }, Some(since));
        Ok(())
    }
}
