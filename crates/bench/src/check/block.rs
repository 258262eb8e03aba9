//! Boxes of RA and declination that cover the sky once, each small enough to make in memory.

use skyweave_error::Result;
use skyweave_reference::separation_arcsec;
use skyweave_synth::Cone;

const LARGEST_SIDE_DEG: u16 = 5;

/// Far more than any radius of a match, or than scatter can carry a detection out of its field.
const PADDING_DEG: f64 = 10.0 / 3600.0;

#[derive(Clone, Copy)]
pub(super) struct Block {
    west_deg: f64,
    south_deg: f64,
    pub(super) side_deg: f64,
    /// Holds the box, and every partner of a row in it.
    pub(super) surroundings: Cone,
}

impl Block {
    pub(super) fn whole_sky() -> Result<Vec<Self>> {
        let steps = |end: u16| (0..end).step_by(LARGEST_SIDE_DEG.into()).map(f64::from);
        let corners = steps(180).flat_map(|north| steps(360).map(move |west| (west, north - 90.0)));
        corners.map(|(west, south)| Self::new(west, south, LARGEST_SIDE_DEG.into())).collect()
    }

    fn new(west_deg: f64, south_deg: f64, side_deg: f64) -> Result<Self> {
        let centre = (west_deg + side_deg / 2.0, south_deg + side_deg / 2.0);
        let to_corner_deg = |dec_deg| separation_arcsec(centre, (west_deg, dec_deg)) / 3600.0;
        let radius_deg = to_corner_deg(south_deg).max(to_corner_deg(south_deg + side_deg));
        let surroundings = Cone::new(centre.0, centre.1, radius_deg + PADDING_DEG)?;
        Ok(Self { west_deg, south_deg, side_deg, surroundings })
    }

    pub(super) fn quarters(&self) -> Result<Vec<Self>> {
        let half = self.side_deg / 2.0;
        let quarter = |(east, north)| Self::new(self.west_deg + east, self.south_deg + north, half);
        [(0.0, 0.0), (half, 0.0), (0.0, half), (half, half)].into_iter().map(quarter).collect()
    }

    /// Whether this, and no other block, has the position.
    pub(super) fn owns(&self, ra_deg: f64, dec_deg: f64) -> bool {
        let within = |from: f64, value| (from..from + self.side_deg).contains(&value);
        within(self.west_deg, ra_deg) && within(self.south_deg, dec_deg.min(90_f64.next_down()))
    }

    /// Says whether a position may be the partner of a row in the box. It errs towards yes.
    pub(super) fn vicinity(&self) -> impl Fn(f64, f64) -> bool + use<> {
        let half_deg = self.side_deg / 2.0;
        let (middle_ra, middle_dec) = (self.west_deg + half_deg, self.south_deg + half_deg);
        let farthest_dec_deg = (middle_dec.abs() + half_deg + PADDING_DEG).min(90.0);
        let half_width_deg = half_deg + PADDING_DEG / farthest_dec_deg.to_radians().cos();
        move |ra_deg, dec_deg| {
            let east_deg = (ra_deg - middle_ra).abs();
            (dec_deg - middle_dec).abs() <= half_deg + PADDING_DEG
                && east_deg.min(360.0 - east_deg) <= half_width_deg
        }
    }

    pub(super) fn is_inside(&self, cone: &Cone) -> bool {
        distance_deg(&self.surroundings, cone) + self.surroundings.radius_deg() < cone.radius_deg()
    }
}

/// Whether two fields may share a row. It errs towards yes.
pub(crate) fn touch(one: &Cone, other: &Cone) -> bool {
    let reach_deg = one.radius_deg() + other.radius_deg() + PADDING_DEG;
    (one.centre_deg().1 - other.centre_deg().1).abs() <= reach_deg
        && distance_deg(one, other) <= reach_deg
}

fn distance_deg(one: &Cone, other: &Cone) -> f64 {
    separation_arcsec(one.centre_deg(), other.centre_deg()) / 3600.0
}
