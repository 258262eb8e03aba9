//! Rows that move and have errors, with the formulas written out as plainly as they can be.

use crate::geometry::{Vector, angle_arcsec, cross, dot, minus, unit_vector};
use crate::source::Source;

/// Two correct values of `sep_sigma`, or of a probability, may differ by this share.
pub(crate) const RELATIVE_TOLERANCE: f64 = 1e-5;

/// What a row says of its position, besides where it is.
#[derive(Clone, Copy, Debug, Default)]
pub struct Star {
    /// When it was there, in Julian years.
    pub epoch: f64,
    /// Its motion to the east and to the north, in mas/yr.
    pub pm: [f64; 2],
    /// Its covariance along those two axes, in square arcseconds.
    pub covariance: [[f64; 2]; 2],
    /// The errors of its motion, in mas/yr.
    pub pm_error: [f64; 2],
}

/// When two rows are compared.
#[derive(Clone, Copy, Debug)]
pub enum Epoch {
    /// In this Julian year.
    Year(f64),
    /// At the epoch of the left row.
    Left,
    /// At the epoch of the right row.
    Right,
}

/// How a match uses the motions and the errors of its rows.
#[derive(Clone, Copy, Debug)]
pub struct Astrometry<'a> {
    /// A star for each left row, and one for each right row.
    pub stars: [&'a [Star]; 2],
    /// When they are compared. With none, nothing moves.
    pub epoch: Option<Epoch>,
    /// A pair is within so many standard deviations.
    pub sigma: Option<f64>,
    /// The completeness, and the right rows per square degree around each left row.
    pub prior: Option<(f64, &'a [f64])>,
}

/// How two rows lie to each other.
#[derive(Clone, Copy, Default)]
pub(crate) struct Offset {
    pub(crate) arcsec: f64,
    pub(crate) sigma: f64,
    /// This is per square arcsecond.
    pub(crate) log_likelihood: f64,
}

impl Astrometry<'_> {
    /// How far from its stored position each row of a `side` may be, or may have a partner by its own error.
    pub(crate) fn reaches_arcsec(&self, side: usize) -> Vec<f64> {
        let others = self.stars[1 - side].iter().map(|star| star.epoch);
        let years = match self.epoch {
            Some(Epoch::Year(year)) => [year; 2],
            Some(_) => [others.clone().fold(f64::NAN, f64::min), others.fold(f64::NAN, f64::max)],
            None => [f64::NAN; 2],
        };
        let reach = |&Star { epoch, pm, covariance, pm_error }: &Star| {
            let years = years.iter().fold(0.0, |most, year| (year - epoch).abs().max(most));
            let [speed, growth] = [pm, pm_error].map(|[east, north]| east.hypot(north) / 1000.0);
            let error = (covariance[0][0] + covariance[1][1]).sqrt() + growth * years;
            speed * years + self.sigma.unwrap_or_default() * error
        };
        self.stars[side].iter().map(reach).collect()
    }

    /// The offset between a left and a right row, given their `sources` and their numbers.
    pub(crate) fn offset(&self, sources: [&Source; 2], rows: [usize; 2]) -> Offset {
        let stars = [0, 1].map(|side| self.stars[side][rows[side]]);
        let [(one, ours), (other, theirs)] = [0, 1].map(|side| {
            let year = match self.epoch {
                Some(Epoch::Year(year)) => year,
                Some(Epoch::Left) => stars[0].epoch,
                Some(Epoch::Right) => stars[1].epoch,
                None => stars[side].epoch,
            };
            stars[side].in_year(year, sources[side])
        });
        let (arcsec, chord) = (angle_arcsec(one, other), minus(other, one));
        let middle = [0, 1, 2].map(|axis| one[axis] + other[axis]);
        let plane = axes(middle[1].atan2(middle[0]), middle[2].atan2(middle[0].hypot(middle[1])));
        let [x, y] =
            plane.map(|axis| arcsec * dot(chord, axis) / dot(chord, chord).sqrt().max(1e-300));
        let [xx, xy, yy] = [[0, 0], [0, 1], [1, 1]]
            .map(|[a, b]| ours(plane[a], plane[b]) + theirs(plane[a], plane[b]));
        let determinant = xx * yy - xy * xy;
        let square = (x * x * yy - 2.0 * x * y * xy + y * y * xx) / determinant;
        let log_likelihood = -square / 2.0 - (std::f64::consts::TAU * determinant.sqrt()).ln();
        Offset { arcsec, sigma: square.sqrt(), log_likelihood }
    }
}

impl Star {
    /// Its direction in `year`, and its covariance then between any two axes.
    fn in_year(
        self,
        year: f64,
        stored: &Source,
    ) -> (Vector, impl Fn(Vector, Vector) -> f64 + use<>) {
        // A row that does not move may have no epoch.
        let years = Some(year - self.epoch).filter(|years| years.is_finite()).unwrap_or_default();
        let own = axes(stored.ra_deg.to_radians(), stored.dec_deg.to_radians());
        let [east, north] = self.pm.map(|speed| (speed * years / 3.6e6).to_radians());
        let from = unit_vector(stored.position_deg());
        let moved = [0, 1, 2].map(|axis| from[axis] + east * own[0][axis] + north * own[1][axis]);
        let covariance = move |one, other| {
            let term = |[a, b]: [usize; 2]| {
                let grown = if a == b { (self.pm_error[a] * years / 1000.0).powi(2) } else { 0.0 };
                dot(one, own[a]) * (self.covariance[a][b] + grown) * dot(other, own[b])
            };
            [[0, 0], [0, 1], [1, 0], [1, 1]].map(term).iter().sum()
        };
        (moved.map(|part| part / dot(moved, moved).sqrt()), covariance)
    }
}

/// The directions of east and north at a position in radians.
fn axes(ra: f64, dec: f64) -> [Vector; 2] {
    let east = [-ra.sin(), ra.cos(), 0.0];
    [east, cross([dec.cos() * ra.cos(), dec.cos() * ra.sin(), dec.sin()], east)]
}
