//! Choosing the rows of a sorted segment that are in a cell, or near it.

use serde::{Deserialize, Serialize};
use skyweave_sky::{Cell, Key, Radius, rows_in, rows_near};

/// A cell, and perhaps a rim around it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Area {
    /// The cell.
    pub cell: Cell,
    /// How wide the rim is.
    pub rim: Option<Radius>,
}

/// A radius is never NaN.
impl Eq for Area {}

impl From<Cell> for Area {
    fn from(cell: Cell) -> Self {
        Self { cell, rim: None }
    }
}

impl Area {
    /// Whether it is sure to hold every position that `other` does.
    pub fn contains(&self, other: &Self) -> bool {
        self.cell.contains(other.cell) && self.rim >= other.rim
    }

    /// A few cells that hold all of it, in order.
    pub fn cover(self) -> Vec<Cell> {
        let Self { cell, rim } = self;
        let mut around =
            rim.map_or_else(|| vec![cell], |rim| cell.surroundings(rim.angle()).collect());
        around.sort_unstable();
        around
    }

    /// A function that gives the rows of sorted keys which may be in this area, in order. Whether it
    /// gives a row depends only on that row's key, so every node chooses the same.
    pub fn finder(self) -> impl Fn(&[Key]) -> Vec<u32> {
        let (Self { cell, rim }, around) = (self, self.cover());
        move |keys| {
            let mut found = Vec::from_iter(rows_in(keys, cell.keys()));
            for (&other, rim) in around.iter().filter(|&&it| it != cell).zip(rim.iter().cycle()) {
                let rows = rows_in(keys, other.keys());
                let near = rows_near(&keys[rows.clone()], cell, *rim);
                found.extend(near.into_iter().map(|row| rows.start + row));
            }
            found.sort();
            found.into_iter().map(|row| row as u32).collect()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_area_has_every_row_within_its_rim_and_few_others() {
        // These are in the middle of a face, at a pole, and where three faces meet.
        for cell in [4 << 16 | 12_345, (1 << 16) - 1, (5 << 16) - 1] {
            let cell = Cell::new(8, cell).unwrap();
            let mut spots = Vec::from_iter(cell.surroundings(Radius::ZERO.angle()));
            (0..4).for_each(|_| spots = spots.iter().flat_map(|it| it.children()).collect());
            spots.sort();
            // The last key of a cell's first quarter is at its centre.
            let centre = |spot: &Cell| spot.children().next().unwrap().keys().end - 1;
            let keys = Vec::from_iter(spots.iter().map(centre));
            let places = Vec::from_iter(keys.iter().map(|&key| Cell::point(key).centre()));
            let home = rows_in(&keys, cell.keys());
            assert_eq!(Area::from(cell).finder()(&keys).len(), home.len());
            for (arcsec, most) in [(10.0, 256), (100.0, 700), (2000.0, keys.len())] {
                let rim = Radius::from_arcsec(arcsec).unwrap();
                let found = Area { cell, rim: Some(rim) }.finder()(&keys);
                for (row, place) in (0..).zip(&places) {
                    let is_near = |home| place.separation(home) <= rim.angle();
                    let is_wanted = places[home.clone()].iter().copied().any(is_near);
                    assert!(!is_wanted || found.contains(&row), "{cell:?} {arcsec} {row}");
                }
                assert!(found.is_sorted_by(|a, b| a < b));
                assert!(found.len() <= most, "{cell:?} {arcsec} {}", found.len());
            }
        }
    }
}
