//! HEALPix cells, each of which is a range of keys.

use std::fmt;
use std::ops::{ControlFlow, Range};

use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result, invalid};

use crate::position::wrap_ra;
use crate::reach::Reach;
use crate::window::Window;
use crate::{Angle, Position};

/// A NESTED order-29 HEALPix index. It locates a row to 0.4 milliarcseconds.
pub type Key = u64;

/// The keys of the whole sphere.
pub const EVERY_KEY: Range<Key> = 0..12 << 58;

/// No point of a cell is farther from its centre than this many radians over `2^order`. The worst
/// case, which tends to 1.069, lies where the edge of a polar face meets the equatorial belt.
const CENTRE_TO_CORNER: f64 = 1.07;

/// A NESTED HEALPix cell. Cells sort by their first key, an ancestor before its descendants.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "(Key, u8)", into = "(Key, u8)")]
pub struct Cell {
    first_key: Key,
    order: u8,
}

impl Cell {
    /// The order at which a cell is a single key.
    pub const DEEPEST_ORDER: u8 = 29;

    /// Checks a cell's order and index.
    pub fn new(order: u8, index: u64) -> Result<Self> {
        if order > Self::DEEPEST_ORDER || index >= 12 << (2 * order) {
            return Err(invalid!(
                "there is no HEALPix cell {index} at order {order}; \
                 give an order up to 29 and an index below 12 * 4^order"
            ));
        }
        Ok(Self { first_key: index << spare_bits(order), order })
    }

    /// The cell of `order` that holds `key`.
    pub const fn containing(key: Key, order: u8) -> Self {
        Self { first_key: key >> spare_bits(order) << spare_bits(order), order }
    }

    /// The twelve cells of order 0.
    pub fn faces() -> impl DoubleEndedIterator<Item = Self> {
        (0..12).map(|face| Self::containing(face << spare_bits(0), 0))
    }

    /// How many times a face was quartered to make this cell.
    pub const fn order(self) -> u8 {
        self.order
    }

    /// The cell's NESTED index at its own order.
    pub const fn index(self) -> u64 {
        self.first_key >> spare_bits(self.order)
    }

    /// The keys of the rows whose home this is.
    pub const fn keys(self) -> Range<Key> {
        self.first_key..self.first_key + (1 << spare_bits(self.order))
    }

    /// Whether `other` is this cell or one of its descendants.
    pub fn contains(self, other: Self) -> bool {
        self.order <= other.order && self.keys().contains(&other.first_key)
    }

    /// The cell's four quarters, or none at the deepest order.
    pub fn children(self) -> impl DoubleEndedIterator<Item = Self> {
        let order = self.order + 1;
        (0..if order > Self::DEEPEST_ORDER { 0 } else { 4 }).map(move |quarter| Self {
            first_key: self.first_key + (quarter << spare_bits(order)),
            order,
        })
    }

    /// The larger cells that contain this one, from its face downwards.
    pub fn ancestors(self) -> impl DoubleEndedIterator<Item = Self> {
        (0..self.order).map(move |order| Self::containing(self.first_key, order))
    }

    /// The cell that is `key` alone. No tiling is that fine.
    pub const fn point(key: Key) -> Self {
        Self::containing(key, Self::DEEPEST_ORDER)
    }

    /// Whether the cell is a single key.
    pub const fn is_point(self) -> bool {
        self.order == Self::DEEPEST_ORDER
    }

    /// Which of `count` takers gets it, if the cells of its order are dealt out like the squares of a
    /// lattice. Neighbours then have different takers, where a hash would often give one several.
    pub fn dealt_among(self, count: usize) -> usize {
        // An index has the bits of the cell's column and its row in turn, below those of its face.
        let (order, index, count) = (self.order(), self.index(), count.max(1) as u64);
        let gather = |first: u8| -> u64 {
            (0..order).map(|bit| (index >> (2 * bit + first) & 1) << bit).sum()
        };
        let (face, width) = (index >> (2 * order), (count as f64).sqrt().round() as u64);
        ((face + gather(0) + width * gather(1)) % count) as usize
    }

    /// Its index among the cells of its order in the RING scheme.
    pub fn ring_index(self) -> u64 {
        cdshealpix::nested::get(self.order).to_ring(self.index())
    }

    /// The centre of the cell.
    pub fn centre(self) -> Position {
        let (ra, dec) = cdshealpix::nested::center(self.order, self.index());
        Position { ra_deg: wrap_ra(ra.to_degrees()), dec_deg: dec.to_degrees() }
    }

    /// No point of the cell is farther than this from its centre.
    pub fn radius(self) -> Angle {
        Angle::from_radians(CENTRE_TO_CORNER / f64::from(1_u32 << self.order))
    }

    /// Up to nine disjoint cells that hold everything within `distance`, a few degrees at most.
    pub fn surroundings(self, distance: Angle) -> impl Iterator<Item = Self> {
        let order = self.order.min(Reach::new(distance).deepest_wider_order());
        Self::containing(self.first_key, order).with_neighbours()
    }

    /// False only if no point of this cell is within `distance` of any point of `other`.
    pub fn may_be_within(self, distance: Angle, other: Self) -> bool {
        self.centre().separation(other.centre()) <= self.radius() + distance + other.radius()
    }

    /// False only if no point of this cell is within `distance` of `key`.
    pub fn may_be_reached_from(self, key: Key, distance: Angle) -> bool {
        let is_near = || has_window(key, distance, |window| window.overlaps(self.into()));
        (distance > Angle::WIDEST_WINDOW || is_near())
            && self.may_be_within(distance, Self::point(key))
    }

    /// True only if everything within `distance` of `key` is in this cell.
    pub fn holds_all_around(self, key: Key, distance: Angle) -> bool {
        let Range { start, end } = self.keys();
        distance <= Angle::WIDEST_WINDOW
            && !has_window(key, distance, |window| window.low < start || window.high >= end)
    }

    /// This cell, and then the cells of its order that touch it, each once.
    pub fn with_neighbours(self) -> impl Iterator<Item = Self> {
        let (order, (mut indices, count)) = (self.order, self.indices_around());
        indices[..count].sort_unstable();
        let cell = move |at: usize| Self { first_key: indices[at] << spare_bits(order), order };
        std::iter::once(self).chain((0..count).map(cell))
    }

    /// The indices of the cells that touch it, and how many those are.
    fn indices_around(self) -> ([u64; 8], usize) {
        // An index has the bits of the cell's column and its row in turn, below those of its face.
        let (index, in_face) = (self.index(), (1_u64 << (2 * self.order)) - 1);
        let steps = |bits: u64| {
            let at = index & bits;
            (at != 0 && at != bits).then(|| [(at - 1) & bits, at, ((at | !bits) + 1) & bits])
        };
        let columns = in_face & 0x5555_5555_5555_5555;
        if let Some(([left, x, right], [down, y, up])) = steps(columns).zip(steps(columns << 1)) {
            let around = [
                left | down,
                x | down,
                right | down,
                left | y,
                right | y,
                left | up,
                x | up,
                right | up,
            ];
            return (around.map(|place| index & !in_face | place), 8);
        }
        let mut around = cdshealpix::nested::neighbours(self.order, index, false).values_vec();
        around.sort_unstable();
        around.dedup();
        (std::array::from_fn(|at| around.get(at).copied().unwrap_or_default()), around.len())
    }
}

impl TryFrom<(Key, u8)> for Cell {
    type Error = Error;

    fn try_from((first_key, order): (Key, u8)) -> Result<Self> {
        let cell = Self::new(order, first_key >> spare_bits(order.min(Self::DEEPEST_ORDER)))?;
        if cell.first_key != first_key {
            return Err(invalid!(
                "no cell of order {order} begins at {first_key}; give its first key"
            ));
        }
        Ok(cell)
    }
}

impl From<Cell> for (Key, u8) {
    fn from(cell: Cell) -> Self {
        (cell.first_key, cell.order)
    }
}

/// Whether any window of the keys within `distance` of `key` passes `test`.
fn has_window(key: Key, distance: Angle, test: impl Fn(Window) -> bool) -> bool {
    let visit =
        |window| if test(window) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) };
    Reach::new(distance).windows(key, visit).is_break()
}

/// How many low bits of a key say where it is inside its cell of `order`.
const fn spare_bits(order: u8) -> u8 {
    2 * (Cell::DEEPEST_ORDER - order)
}

impl fmt::Debug for Cell {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{}/{}", self.order, self.index())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neighbours_within_a_face_are_those_that_the_library_finds() {
        for order in [0, 1, 2, 4, 17, Cell::DEEPEST_ORDER] {
            let count = 12_u64 << (2 * order);
            let scattered = (0..4000_u64).map(|at| at.wrapping_mul(0x9e37_79b9_7f4a_7c15));
            for index in (0..4000).chain(scattered).map(|index| index % count) {
                let mut expected = cdshealpix::nested::neighbours(order, index, false).values_vec();
                expected.sort_unstable();
                expected.dedup();
                let found = Cell::new(order, index).unwrap().with_neighbours().map(Cell::index);
                assert!(found.eq([index].into_iter().chain(expected)), "{order}/{index}");
            }
        }
    }
}
