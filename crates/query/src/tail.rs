//! Which rows of its log segments a unit needs. A log segment spans many cells, and has every
//! column of them, so a node that fetched it whole would use little of what it got.

use skyweave_batch::Area;
use skyweave_sky::{Cell, EVERY_KEY, Overlap};

use crate::unit::cell_of;
use crate::{Side, Slice, Task, Unit};

/// A cell of this order is under an arcminute wide.
const FINEST_FOCUS: u8 = 12;
const MOST_CELLS_IN_FOCUS: usize = 8;

/// The rows of a log segment that one slice needs.
pub struct Need<'a> {
    /// The side whose source it is from.
    pub side: Side,
    /// The slice.
    pub slice: &'a Slice,
    /// No row outside these can change the answer. If this is not set, any row can.
    pub areas: Option<Vec<Area>>,
}

impl Task {
    /// A few cells that hold all that is both in `cell` and in the region.
    pub(crate) fn focus(&self, cell: Cell) -> Vec<Cell> {
        let (query, mut cells) = (&self.binding().query, vec![cell]);
        let region = query.region.as_ref().filter(|_| !query.has_costly_region());
        let Some(region) = region.filter(|region| region.overlap(cell) == Overlap::Unsure) else {
            return cells;
        };
        for _ in cell.order()..FINEST_FOCUS {
            let children = cells.iter().flat_map(|cell| cell.children());
            let finer = Vec::from_iter(children.filter(|&it| region.overlap(it) != Overlap::None));
            if finer.len() > MOST_CELLS_IN_FOCUS {
                break;
            }
            cells = finer;
        }
        cells
    }

    /// What `units` need of each log segment that they name.
    pub fn needs_of_tail<'a>(&self, units: &'a [Unit]) -> Vec<Need<'a>> {
        let is_log = |slice: &Slice| slice.numbering.is_some() && !slice.holders.is_empty();
        let home = |slice: &Slice| (slice.keys != EVERY_KEY).then(|| cell_of(&slice.keys));
        let mut needs = Vec::new();
        for of_cell in units.chunk_by(|a, b| a.left.keys == b.left.keys) {
            let mut logs = of_cell.iter().map(|unit| &unit.left).filter(|it| is_log(it)).peekable();
            let focus = logs.peek().and_then(|first| home(first)).map(|cell| self.focus(cell));
            let areas = focus.map(|cells| Vec::from_iter(cells.into_iter().map(Area::from)));
            needs.extend(logs.map(|slice| Need { side: Side::Left, slice, areas: areas.clone() }));
        }
        for alike in units.chunk_by(Unit::searches_like) {
            for (side, slices) in [(Side::Right, &alike[0].right), (Side::Left, &alike[0].rivals)] {
                needs.extend(slices.iter().filter(|slice| is_log(slice)).map(|slice| {
                    let area = slice.near.as_deref().copied().or(home(slice).map(Area::from));
                    // Rows that move or have errors may have partners anywhere.
                    let area = area.filter(|_| self.binding().limit().is_none());
                    Need { side, slice, areas: area.map(|area| vec![area]) }
                }));
            }
        }
        needs
    }

    /// Which column of a slice's segment has its keys.
    pub fn key_column(&self, side: Side, slice: &Slice) -> Option<usize> {
        slice.stored(self.layout(side).key(), self.layout(side))
    }
}
