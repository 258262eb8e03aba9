//! Choosing the rows of a sorted segment that are near any of some points.

use std::num::NonZeroU16;

use serde::{Deserialize, Serialize};
use skyweave_sky::join::{blocks_near, rows_near};
use skyweave_sky::{Angle, Cell, EVERY_KEY, Key, Points, Radius};

/// A row is within a thousandth of an arcsecond of its key's centre. A bound that compares two
/// separations, of which only keys are known, is safe with this much more.
const SLACK: Angle = Angle::from_arcsec(0.01);

/// Circles of one radius.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Circles {
    /// The keys of their centres, which are best in order.
    pub centres: Vec<Key>,
    /// The radius.
    pub radius: Radius,
    /// If this is set, only so many of the rows that are nearest to each centre are needed.
    pub nearest: Option<NonZeroU16>,
}

impl Circles {
    /// For each block with these bounds on its keys, whether it may have a row in a circle.
    pub fn blocks_touched(&self, least: &[Key], greatest: &[Key]) -> Vec<bool> {
        match self.points() {
            Some(centres) => blocks_near(centres, self.radius.angle(), least, greatest),
            None => vec![true; least.len()],
        }
    }

    /// The rows of sorted `keys` that may be in a circle, in order.
    pub fn rows(&self, keys: &[Key]) -> Vec<u32> {
        if let Some((count, centres)) = self.nearest.zip(self.points()) {
            let mut is_near = vec![false; keys.len()];
            for centre in self.centres.chunks(1) {
                let radius = self.radius_with(count.get().into(), centre[0], keys);
                match rows_near(Points { keys: centre, ..centres }, radius, keys, keys.len()) {
                    Some(rows) => rows.into_iter().for_each(|row| is_near[row as usize] = true),
                    None => is_near.fill(true),
                }
            }
            return (0..).zip(is_near).filter_map(|(row, is)| is.then_some(row)).collect();
        }
        // Circles that overlap so much leave out few rows, and finding those would take long.
        let most = 4 * keys.len();
        let near = self.points().and_then(|it| rows_near(it, self.radius.angle(), keys, most));
        near.unwrap_or_else(|| (0..keys.len() as u32).collect())
    }

    /// A smaller radius, if one is sure to hold the `count` rows that are nearest to `centre`.
    fn radius_with(&self, count: usize, centre: Key, keys: &[Key]) -> Angle {
        // Neighbours in the order of keys are mostly neighbours on the sky.
        let place = keys.partition_point(|&key| key < centre);
        let around = &keys[place.saturating_sub(2 * count)..keys.len().min(place + 2 * count)];
        let centre = Cell::point(centre).centre();
        let separation = |&key: &Key| centre.separation(Cell::point(key).centre()).arcsec();
        let mut separations = Vec::from_iter(around.iter().map(separation));
        separations.sort_by(f64::total_cmp);
        let enough = separations.get(count - 1).map(|&arcsec| Angle::from_arcsec(arcsec) + SLACK);
        enough.filter(|enough| *enough < self.radius.angle()).unwrap_or(self.radius.angle())
    }

    /// The centres, if keys alone can tell what is near them.
    fn points(&self) -> Option<Points<'_>> {
        let points = Points { keys: &self.centres, ra_deg: &[], dec_deg: &[], selected: None };
        let are_keys = self.centres.iter().all(|centre| EVERY_KEY.contains(centre));
        (are_keys && self.radius.angle() <= Angle::WIDEST_WINDOW).then_some(points)
    }
}
