//! A box of right ascension and declination.

use serde::{Deserialize, Serialize};
use skyweave_error::{Result, invalid};

use super::Overlap;
use crate::position::wrap_ra;
use crate::trigonometry::{arcsine, cosine, sine};
use crate::{Angle, Position};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Rectangle {
    south_west: Position,
    north_east: Position,
    has_every_ra: bool,
}

impl Rectangle {
    pub(super) fn new([west, east]: [f64; 2], [south, north]: [f64; 2]) -> Result<Self> {
        let (south_west, north_east) = (Position::new(west, south)?, Position::new(east, north)?);
        Self { south_west, north_east, has_every_ra: east - west >= 360.0 }.checked()
    }

    pub(super) fn checked(self) -> Result<Self> {
        let (south, north) = (self.south_west.dec_deg, self.north_east.dec_deg);
        if south > north {
            return Err(invalid!(
                "the box's declinations run from {south} down to {north}; give the smaller first"
            ));
        }
        Ok(self)
    }

    pub(super) fn contains(&self, position: Position) -> bool {
        // A pole lies on every meridian.
        (self.south_west.dec_deg..=self.north_east.dec_deg).contains(&position.dec_deg)
            && (self.has_ra(position.ra_deg) || position.dec_deg.abs() == 90.0)
    }

    fn has_ra(&self, ra_deg: f64) -> bool {
        let (west, east) = (self.south_west.ra_deg, self.north_east.ra_deg);
        let (past_west, before_east) = (ra_deg >= west, ra_deg <= east);
        self.has_every_ra
            || if west <= east { past_west && before_east } else { past_west || before_east }
    }

    /// How much the box holds of the disc of `radius` around `centre`.
    pub(super) fn overlap(&self, centre: Position, radius: Angle) -> Overlap {
        let (south, north) = (self.south_west.dec_deg, self.north_east.dec_deg);
        let (lowest, highest) =
            (centre.dec_deg - radius.degrees(), centre.dec_deg + radius.degrees());
        let half_width_deg = if lowest <= -90.0 || highest >= 90.0 {
            f64::INFINITY
        } else {
            arcsine(sine(radius.degrees()) / cosine(centre.dec_deg)).to_degrees()
        };
        let is_clear_of = |side: Position| {
            let apart_deg = wrap_ra(centre.ra_deg - side.ra_deg);
            apart_deg.min(360.0 - apart_deg) > half_width_deg
        };
        let crosses_no_side =
            self.has_every_ra || (is_clear_of(self.south_west) && is_clear_of(self.north_east));
        let has_ra = self.has_ra(centre.ra_deg);
        Overlap::new(
            highest < south || lowest > north || (crosses_no_side && !has_ra),
            lowest >= south && highest <= north && crosses_no_side && has_ra,
        )
    }
}
