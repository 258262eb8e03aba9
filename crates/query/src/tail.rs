//! Which rows of other nodes' segments a unit needs. A log segment spans many cells, and so does a
//! segment of a cell that has split. A node that fetched one whole would use little of what it got.

use std::num::NonZeroU16;

use arrow::array::AsArray;
use arrow::datatypes::UInt64Type;
use skyweave_batch::Area;
use skyweave_error::{Error, Result};
use skyweave_sky::{Cell, EVERY_KEY, Key, Overlap, Radius, rows_in};
use skyweave_store::Selection;

use crate::plan::WIDEST_RIM;
use crate::unit::cell_of;
use crate::{Find, Keep, Segments, Side, Slice, Task, Unit};

/// A cell of this order is under an arcminute wide.
const FINEST_FOCUS: u8 = 12;
const MOST_CELLS_IN_FOCUS: usize = 8;

/// The rows of a segment that one slice needs.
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

    /// What `units` need of each slice that `is_fetched`.
    pub fn needs<'a>(
        &self,
        units: &'a [Unit],
        is_fetched: impl Fn(&Slice) -> bool,
    ) -> Vec<Need<'a>> {
        let home = |slice: &Slice| (slice.keys != EVERY_KEY).then(|| cell_of(&slice.keys));
        let mut needs = Vec::new();
        for of_cell in units.chunk_by(|a, b| a.left.keys == b.left.keys) {
            let mut left =
                of_cell.iter().map(|unit| &unit.left).filter(|it| is_fetched(it)).peekable();
            let focus = left.peek().and_then(|first| home(first)).map(|cell| self.focus(cell));
            let areas = focus.map(|cells| Vec::from_iter(cells.into_iter().map(Area::from)));
            needs.extend(left.map(|slice| Need { side: Side::Left, slice, areas: areas.clone() }));
        }
        for alike in units.chunk_by(|a, b| a.searches_like(b) && a.left.keys == b.left.keys) {
            for (side, slices) in [(Side::Right, &alike[0].right), (Side::Left, &alike[0].rivals)] {
                needs.extend(slices.iter().filter(|slice| is_fetched(slice)).map(|slice| {
                    let is_at_home = self.is_spread() && slice.keys != EVERY_KEY;
                    let area = if slice.numbering.is_some() || is_at_home {
                        slice.near.as_deref().copied().or(home(slice).map(Area::from))
                    } else {
                        // Beyond the margin, all its neighbours want a segment, and share one copy.
                        self.within_reach(alike[0].cell(), side).filter(|_| slice.keys == EVERY_KEY)
                    };
                    // Rows that move or have errors may have partners anywhere.
                    let area = area.filter(|_| self.binding().limit().is_none());
                    Need { side, slice, areas: area.map(|area| vec![area]) }
                }));
            }
        }
        needs
    }

    /// The radius of a match in which only the rows within that radius can matter to a left row.
    pub fn plain_radius(&self) -> Option<Radius> {
        let binding = self.binding();
        let is_plain = binding.limit().is_none()
            && binding.query.uncertainty.prior.is_none()
            && !binding.has_no_radius();
        binding.query.join.as_ref().filter(|_| is_plain).map(|join| join.radius)
    }

    /// How many partners a left row gets at most, if those are simply its nearest, and any row of a
    /// right `slice`'s segment would do as one.
    pub fn nearest_wanted(&self, slice: &Slice) -> Option<NonZeroU16> {
        let query = &self.binding().query;
        let join = query.join.as_ref().filter(|join| join.right != query.left)?;
        let Find::Nearest(count) = join.find else { return None };
        let would_any_do = slice.shown.is_none()
            && self.filters(Side::Right).next().is_none()
            && self.pair_test.is_none()
            && matches!(join.keep, Keep::Matched | Keep::Left | Keep::Unmatched);
        would_any_do.then_some(count)
    }

    /// Where the right rows, or else the rivals, of the left rows in `cell` can be.
    fn within_reach(&self, cell: Cell, side: Side) -> Option<Area> {
        let radii = if side == Side::Right { 1.0 } else { 2.0 };
        let rim = Radius::from_arcsec(radii * self.plain_radius()?.angle().arcsec()).ok()?;
        (rim.angle() <= WIDEST_RIM).then_some(Area { cell, rim: Some(rim) })
    }

    /// The keys of a left slice's rows, before any filter. They are copied, and so have been checked.
    pub fn left_keys(&self, slice: &Slice, segments: &dyn Segments) -> Result<Vec<Key>> {
        let lacking = || Error::internal("a segment lacks its keys");
        let column = self.key_column(Side::Left, slice).ok_or_else(lacking)?;
        let rows = Selection::Rows(slice.rows.clone().collect());
        let keys = segments.read_once(slice.segment, &[column], &rows)?;
        let keys = keys[0].as_primitive_opt::<UInt64Type>().ok_or_else(lacking)?.values();
        Ok(keys[rows_in(keys, slice.keys.clone())].to_vec())
    }

    /// Which column of a slice's segment has its keys.
    pub fn key_column(&self, side: Side, slice: &Slice) -> Option<usize> {
        slice.stored(self.layout(side).key(), self.layout(side))
    }
}
