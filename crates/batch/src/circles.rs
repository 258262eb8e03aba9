//! Choosing the rows of a sorted segment that are near any of some points.

use serde::{Deserialize, Serialize};
use skyweave_sky::join::{blocks_near, rows_near};
use skyweave_sky::{Angle, EVERY_KEY, Key, Points, Radius};

/// Circles of one radius.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Circles {
    /// The keys of their centres, which are best in order.
    pub centres: Vec<Key>,
    /// The radius.
    pub radius: Radius,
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
        // Circles that overlap so much leave out few rows, and finding those would take long.
        let most = 4 * keys.len();
        let near = self.points().and_then(|it| rows_near(it, self.radius.angle(), keys, most));
        near.unwrap_or_else(|| (0..keys.len() as u32).collect())
    }

    /// The centres, if keys alone can tell what is near them.
    fn points(&self) -> Option<Points<'_>> {
        let points = Points { keys: &self.centres, ra_deg: &[], dec_deg: &[], selected: None };
        let are_keys = self.centres.iter().all(|centre| EVERY_KEY.contains(centre));
        (are_keys && self.radius.angle() <= Angle::WIDEST_WINDOW).then_some(points)
    }
}
