//! A field that a camera visits again and again, and sees many of the same sources in each time.

use std::f64::consts::TAU;

use libm::{atan2, sincos};
use skyweave_error::{Result, invalid};

use crate::draws::{Draws, Purpose};
use crate::galaxy::from_galactic;
use crate::night::FIELD_RADIUS_DEG;
use crate::sky::{Catalog, Sky};
use crate::sphere::{Cone, Position, dot};
use crate::visit::{DETECTION_SIGMA_ARCSEC, shuffled};

/// How many detectors the camera has.
pub const DETECTORS: usize = 189;

/// The greatest galactic latitude of a field in the plane, and the least of any other.
const PLANE_DEG: f64 = 5.0;
const ABOVE_PLANE_DEG: f64 = 10.0;

/// The sky that belongs to a field reaches this far beyond it, which is more than 300".
const SURROUND_DEG: f64 = 0.1;

/// A place for a field is looked for this often before the sky counts as full.
const MOST_TRIES: usize = 10_000;

/// Where one detection is.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Spot {
    /// Its id, which no other detection has.
    pub id: i64,
    /// Its right ascension.
    pub ra_deg: f64,
    /// Its declination.
    pub dec_deg: f64,
}

impl Spot {
    /// The number of the exposure that has the detection with this id.
    pub fn exposure_of(id: i64) -> u32 {
        (id >> 24) as u32
    }
}

/// Ten square degrees of sky, and the sources in them that vary, and so are detected repeatedly.
#[derive(Clone, Debug)]
pub struct Field {
    seed: u64,
    cone: Cone,
    variables: Vec<Position>,
}

impl Field {
    /// Places one field for each item of `in_plane`, so that no two share any of their surroundings.
    pub fn scatter(sky: Sky, in_plane: impl Iterator<Item = bool>) -> Result<Vec<Self>> {
        Self::scatter_with_radius(sky, FIELD_RADIUS_DEG, in_plane)
    }

    /// The same for cameras that see more or less than ten square degrees.
    pub fn scatter_with_radius(
        sky: Sky,
        radius_deg: f64,
        in_plane: impl Iterator<Item = bool>,
    ) -> Result<Vec<Self>> {
        let mut fields: Vec<Self> = Vec::new();
        for (number, is_in_plane) in (0..).zip(in_plane) {
            let draws = &mut Draws::at(sky.seed, Purpose::Fields, [number, 0]);
            let is_free = |centre: &Position| {
                let reach_deg = radius_deg + SURROUND_DEG;
                !fields.iter().any(|other| other.surroundings().touches(*centre, reach_deg))
            };
            let centre = (0..MOST_TRIES).map(|_| draw_centre(is_in_plane, draws)).find(is_free);
            let centre = centre.ok_or_else(|| {
                invalid!("the sky has no room for more than {number} fields; play a shorter night")
            })?;
            let cone = Cone::around(centre, radius_deg);
            fields.push(Self { seed: sky.seed, cone, variables: Vec::new() });
        }
        Ok(fields)
    }

    /// Makes `count` of the field's optical sources vary, or all of them if it has fewer.
    #[must_use]
    pub fn with_variables(self, sky: Sky, count: usize) -> Self {
        let (optical, place) = (sky.patch(Catalog::Optical, self.cone), self.cone.centre_deg().0);
        let draws = &mut Draws::at(self.seed, Purpose::Fields, [place.to_bits(), 1]);
        let rows = shuffled(optical.candidates(), draws).filter_map(|number| optical.row(number));
        Self { variables: rows.take(count).map(|row| row.position).collect(), ..self }
    }

    /// What the camera sees.
    pub fn cone(&self) -> Cone {
        self.cone
    }

    /// The sky that a match of this field's detections may reach.
    pub fn surroundings(&self) -> Cone {
        self.cone.widened(SURROUND_DEG)
    }

    /// The detections of the exposure with this number, which no other field may use.
    ///
    /// About `variable_share` of them are variables, scattered by 0.1" along each axis, and none is
    /// detected twice. The rest fall anywhere in the field.
    pub fn exposure(&self, number: u32, rows: usize, variable_share: f64) -> Vec<Spot> {
        let draws = &mut Draws::at(self.seed, Purpose::Exposures, [number.into(), 0]);
        let order = shuffled(self.variables.len() as u64, draws);
        let mut variables = order.map(|at| self.variables[at as usize]);
        let spot = |id| {
            let variable = (draws.unit() < variable_share).then(|| variables.next()).flatten();
            let Position { ra_deg, dec_deg } = match variable {
                Some(variable) => variable.scattered(DETECTION_SIGMA_ARCSEC, draws),
                None => self.cone.draw(draws),
            };
            Spot { id, ra_deg, dec_deg }
        };
        (i64::from(number) << 24..).take(rows).map(spot).collect()
    }

    /// The detector that a spot falls on. Detectors are nearly square, have equal areas, and lie in
    /// rings of 3, 9, 15 and so on.
    pub fn detector(&self, spot: &Spot) -> usize {
        let vector = Position::new(spot.ra_deg, spot.dec_deg).vector();
        let nearer = (self.cone.share_inside(vector) * DETECTORS as f64) as usize;
        let ring = (nearer.min(DETECTORS - 1) / 3).isqrt();
        let (first, end) = (3 * ring * ring, (3 * (ring + 1) * (ring + 1)).min(DETECTORS));
        let (ra_deg, dec_deg) = self.cone.centre_deg();
        let (sin_ra, cos_ra) = sincos(ra_deg.to_radians());
        let (sin_dec, cos_dec) = sincos(dec_deg.to_radians());
        let east = dot(vector, [-sin_ra, cos_ra, 0.0]);
        let north = dot(vector, [-sin_dec * cos_ra, -sin_dec * sin_ra, cos_dec]);
        let turn = atan2(east, north) / TAU + 0.5;
        first + (turn * (end - first) as f64) as usize % (end - first)
    }
}

/// A position drawn evenly from the galactic plane, or from the sky that is well away from it.
fn draw_centre(is_in_plane: bool, draws: &mut Draws) -> Position {
    let sine = |degrees: f64| libm::sin(degrees.to_radians());
    let (low, high) = if is_in_plane { (0.0, PLANE_DEG) } else { (ABOVE_PLANE_DEG, 90.0) };
    let latitude_deg = libm::asin(draws.between(sine(low), sine(high))).to_degrees();
    from_galactic(draws.between(0.0, 360.0), latitude_deg.copysign(draws.between(-1.0, 1.0)))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn field(variables: usize) -> Field {
        let sky = Sky::new(3, 0.1).unwrap();
        Field::scatter(sky, [false].into_iter()).unwrap().remove(0).with_variables(sky, variables)
    }

    #[test]
    fn every_detector_gets_a_like_share_of_an_even_exposure() {
        let (field, mut counts) = (field(0), [0; DETECTORS]);
        for spot in field.exposure(1, DETECTORS * 1000, 0.0) {
            counts[field.detector(&spot)] += 1;
        }
        assert!(counts.iter().all(|count| (850..1150).contains(count)), "{counts:?}");
    }

    #[test]
    fn two_exposures_share_variables_but_no_ids() {
        let field = field(1000);
        let [first, second] = [1, 2].map(|number| field.exposure(number, 1000, 0.5));
        let is_near = |a: &Spot, b: &Spot| {
            Cone::new(a.ra_deg, a.dec_deg, 1.0 / 3600.0).unwrap().holds(b.ra_deg, b.dec_deg)
        };
        let again = second.iter().filter(|b| first.iter().any(|a| is_near(a, b))).count();
        assert!((1..550).contains(&again), "{again}");
        let ids: BTreeSet<_> = first.iter().chain(&second).map(|spot| spot.id).collect();
        assert_eq!(ids.len(), 2000);
        assert!(second.iter().all(|spot| Spot::exposure_of(spot.id) == 2));
    }

    #[test]
    fn a_plane_that_is_full_of_fields_is_refused() {
        let refusal = Field::scatter(Sky::new(3, 1.0).unwrap(), std::iter::repeat_n(true, 1000));
        assert!(refusal.unwrap_err().to_string().contains("no room"));
    }
}
