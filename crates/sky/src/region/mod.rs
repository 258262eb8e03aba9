//! Regions of the sky: an exact test for a row, and a conservative one for a cell.

mod moc;
mod polygon;
mod rectangle;

use std::ops::Range;

use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result, invalid};

use crate::{Angle, Cell, Key, Points, Position, rows_in};
use moc::Moc;
use polygon::Polygon;
use rectangle::Rectangle;

/// Testing this many rows one by one costs about as much as asking about four cells.
const FEW_ROWS: usize = 64;

/// A polygon with this many is tested in about a microsecond.
const FEW_EDGES: usize = 32;

/// Looking this many orders deeper tells a near miss from a touch to 1% of a cell's width.
const CLOSER_ORDERS: u8 = 8;

/// A part of the sky, its boundary included.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "Shape")]
pub struct Region(Shape);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Shape {
    Cone { centre: Position, radius: Angle },
    Rectangle(Rectangle),
    Polygon(Polygon),
    Moc(Moc),
}

/// Checks a shape that was deserialized. Polygons and maps have checked themselves, but see
/// [`Region::check`].
impl TryFrom<Shape> for Region {
    type Error = Error;

    fn try_from(shape: Shape) -> Result<Self> {
        match shape {
            Shape::Cone { centre, radius } => Self::cone(centre, radius),
            Shape::Rectangle(rectangle) => Ok(Self(Shape::Rectangle(rectangle.checked()?))),
            Shape::Polygon(_) | Shape::Moc(_) => Ok(Self(shape)),
        }
    }
}

/// How much of a cell a region holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Overlap {
    /// Certainly none of it.
    None,
    /// Perhaps some: each row must be tested.
    Unsure,
    /// Certainly all of it.
    Whole,
}

impl Overlap {
    fn new(is_outside: bool, is_inside: bool) -> Self {
        match (is_outside, is_inside) {
            (true, _) => Self::None,
            (_, true) => Self::Whole,
            _ => Self::Unsure,
        }
    }
}

impl Region {
    /// Everything within `radius` of `centre`.
    pub fn cone(centre: Position, radius: Angle) -> Result<Self> {
        if !(0.0..=180.0).contains(&radius.degrees()) {
            let degrees = radius.degrees();
            return Err(invalid!("the cone's radius is {degrees} degrees; give one from 0 to 180"));
        }
        Ok(Self(Shape::Cone { centre, radius }))
    }

    /// A box of RA and declination. RA runs eastwards from its first value to its second, through
    /// zero if need be.
    pub fn rectangle(ra_deg: [f64; 2], dec_deg: [f64; 2]) -> Result<Self> {
        Ok(Self(Shape::Rectangle(Rectangle::new(ra_deg, dec_deg)?)))
    }

    /// A polygon with great-circle edges, convex or not, that fits in a hemisphere and neither
    /// crosses nor touches itself. The last vertex may repeat the first.
    pub fn polygon(vertices: &[Position]) -> Result<Self> {
        Ok(Self(Shape::Polygon(Polygon::new(vertices)?)))
    }

    /// A multi-order coverage map: the union of half-open ranges of keys.
    pub fn moc(ranges: impl IntoIterator<Item = Range<Key>>) -> Result<Self> {
        Ok(Self(Shape::Moc(Vec::from_iter(ranges).try_into()?)))
    }

    /// A multi-order coverage map in the IVOA's text form, such as `3/10-12 4/200`.
    pub fn moc_from_text(text: &str) -> Result<Self> {
        Self::moc(moc::parse(text)?)
    }

    /// A region that is the same as this inside `parts` of the sky, and may be less outside them.
    /// A large coverage map then takes much less memory.
    #[must_use]
    pub fn for_use_in(&self, parts: impl Iterator<Item = Range<Key>>) -> Self {
        match &self.0 {
            Shape::Moc(moc) => Self(Shape::Moc(moc.touching(parts))),
            _ => self.clone(),
        }
    }

    /// The memory that [`Region::for_use_in`] takes for a coverage map. Other shapes are small.
    pub fn bytes_in(&self, parts: impl Iterator<Item = Range<Key>>) -> usize {
        match &self.0 {
            Shape::Moc(moc) => moc.bytes_touching(parts),
            _ => 0,
        }
    }

    /// The same places, in regions that do not overlap. A coverage map has up to so many `ranges` in each.
    pub(crate) fn in_pieces(&self, ranges: usize) -> Vec<Self> {
        match &self.0 {
            Shape::Moc(moc) => {
                moc.in_pieces(ranges).into_iter().map(Shape::Moc).map(Self).collect()
            }
            _ => vec![self.clone()],
        }
    }

    /// About how much memory it has allocated.
    pub(crate) fn bytes(&self) -> usize {
        match &self.0 {
            Shape::Polygon(polygon) => polygon.edges() * size_of::<(Position, [f64; 3])>(),
            _ => self.bytes_in(std::iter::once(crate::EVERY_KEY)),
        }
    }

    /// What was too slow to check while a region was deserialized: that a polygon does not cross
    /// itself. This takes a tenth of a second for the largest.
    pub fn check(&self) -> Result<()> {
        match &self.0 {
            Shape::Polygon(polygon) => polygon.check_edges(),
            _ => Ok(()),
        }
    }

    /// Whether each test of a row or a cell takes microseconds, as for a polygon of many vertices.
    pub fn is_costly(&self) -> bool {
        matches!(&self.0, Shape::Polygon(polygon) if polygon.edges() > FEW_EDGES)
    }

    /// Whether the region holds the row that has this key and position.
    pub fn contains(&self, key: Key, position: Position) -> bool {
        match &self.0 {
            Shape::Cone { centre, radius } => centre.separation(position) <= *radius,
            Shape::Rectangle(rectangle) => rectangle.contains(position),
            Shape::Polygon(polygon) => polygon.contains(position),
            Shape::Moc(moc) => moc.overlap(key..key + 1) == Overlap::Whole,
        }
    }

    /// How much of `cell` the region holds. In doubt, the answer is [`Overlap::Unsure`].
    pub fn overlap(&self, cell: Cell) -> Overlap {
        // Haversines lose half their digits near the antipode, to 3e-8 radians at worst.
        let spread = cell.radius() + Angle::from_radians(1e-7);
        match &self.0 {
            Shape::Cone { centre, radius } => {
                let apart = centre.separation(cell.centre());
                Overlap::new(apart > *radius + spread, apart + spread <= *radius)
            }
            Shape::Rectangle(rectangle) => rectangle.overlap(cell.centre(), spread),
            Shape::Polygon(polygon) => polygon.overlap(cell.centre(), spread),
            Shape::Moc(moc) => moc.overlap(cell.keys()),
        }
    }

    /// False only if the region holds none of `cell`. It looks closer than [`Region::overlap`],
    /// so that a query does not depend on cells that it merely comes near.
    pub fn may_touch(&self, cell: Cell) -> bool {
        self.may_touch_within(cell, Cell::DEEPEST_ORDER.min(cell.order() + CLOSER_ORDERS))
    }

    fn may_touch_within(&self, cell: Cell, deepest_order: u8) -> bool {
        match self.overlap(cell) {
            Overlap::Unsure if cell.order() < deepest_order => {
                cell.children().any(|child| self.may_touch_within(child, deepest_order))
            }
            overlap => overlap != Overlap::None,
        }
    }

    /// For each block of sorted rows, whether it may have one that the region holds. The keys of block
    /// `n` lie between `first_keys[n]` and `last_keys[n]`.
    pub fn blocks_touched(&self, first_keys: &[Key], last_keys: &[Key]) -> Vec<bool> {
        let (mut are_touched, mut pending) =
            (vec![false; first_keys.len()], Vec::from_iter(Cell::faces()));
        while let Some(cell) = pending.pop() {
            let start = last_keys.partition_point(|&key| key < cell.keys().start);
            let end = start + first_keys[start..].partition_point(|&key| key < cell.keys().end);
            if !are_touched[start..end].contains(&false) {
                continue;
            }
            match self.overlap(cell) {
                Overlap::None => {}
                Overlap::Unsure if end - start == 1 => are_touched[start] = self.may_touch(cell),
                Overlap::Unsure if !cell.is_point() => pending.extend(cell.children()),
                Overlap::Unsure | Overlap::Whole => are_touched[start..end].fill(true),
            }
        }
        are_touched
    }

    /// The rows of sorted `points` that the region holds, as ranges in order.
    pub fn select(&self, points: Points<'_>) -> Vec<Range<usize>> {
        let mut selected: Vec<Range<usize>> = Vec::new();
        let mut add = |rows: Range<usize>| match selected.last_mut() {
            Some(last) if last.end == rows.start => last.end = rows.end,
            _ => selected.push(rows),
        };
        let mut pending: Vec<Cell> = Cell::faces().rev().collect();
        while let Some(cell) = pending.pop() {
            let rows = rows_in(points.keys, cell.keys());
            if rows.is_empty() {
                continue;
            }
            match self.overlap(cell) {
                Overlap::None => {}
                Overlap::Whole => add(rows),
                Overlap::Unsure if rows.len() > FEW_ROWS && cell.order() < Cell::DEEPEST_ORDER => {
                    pending.extend(cell.children().rev());
                }
                Overlap::Unsure => rows
                    .filter(|&row| self.contains(points.keys[row], points.position(row)))
                    .for_each(|row| add(row..row + 1)),
            }
        }
        selected
    }
}
