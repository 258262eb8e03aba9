//! What makes a pair when rows move or have errors, and how far apart such a pair may be stored.

use super::{Classed, Pairs};
use crate::astrometry::at_least_hypot;
use crate::covariance::Estimate;
use crate::separations::{self, PAIRS_AT_ONCE};
use crate::{Agreement, Angle, Extent, Position, with_vectors};

/// The epoch at which a pair is measured.
#[derive(Clone, Copy, Debug)]
pub enum When {
    /// This Julian year.
    Year(f64),
    /// The epoch of its probing row.
    Probing,
    /// The epoch of its searched row.
    Searched,
}

/// How near two rows must be, once they have moved.
#[derive(Clone, Copy, Debug)]
pub enum Limit {
    /// Within this radius.
    Radius(Angle),
    /// Within so many standard deviations, and also within this radius, which may be infinite.
    Sigma(f64, Angle),
    /// Within the sum of a radius that each row has, which is given in place of its error.
    OwnRadii,
}

/// What a row adds to the distance at which its partners may be stored.
#[derive(Clone, Copy, Debug, Default)]
pub struct Leeway {
    /// How far it has moved.
    pub(super) drift_arcsec: f64,
    /// How much its error allows.
    pub(super) blur_arcsec: f64,
}

impl Limit {
    /// A pair is within the first of these, plus its errors times the second, up to the third.
    #[inline(always)]
    fn terms(self) -> [f64; 3] {
        match self {
            Self::Radius(radius) => [radius.arcsec(), 0.0, 0.0],
            Self::Sigma(sigma, cap) => [0.0, sigma, cap.arcsec()],
            Self::OwnRadii => [0.0, 1.0, f64::INFINITY],
        }
    }

    /// The leeway of a row that is compared no more than so many `years` from its own epoch.
    #[inline(always)]
    pub fn leeway(self, extent: Extent, years: f64) -> Leeway {
        // This adds far more than rounding can, and turns the NaN of no motion into 0.
        let padded = |arcsec: f64| if arcsec > 0.0 { arcsec * (1.0 + 1e-6) + 1e-6 } else { 0.0 };
        let ([_, factor, cap], scale) = (self.terms(), years * 1e-3);
        let (own, grown) = (extent.error_arcsec, (extent.error_mas_per_year * scale).max(0.0));
        Leeway {
            drift_arcsec: padded(extent.mas_per_year * scale),
            blur_arcsec: padded(factor * at_least_hypot(own, grown)).min(cap),
        }
    }

    /// How far apart the stored positions of a pair can be. Plans and joins both go by this bound.
    pub fn reach(self, one: Leeway, other: Leeway) -> Angle {
        let [least, _, cap] = self.terms();
        let allowed = least + (one.blur_arcsec + other.blur_arcsec).min(cap);
        Angle::from_arcsec(allowed + (one.drift_arcsec + other.drift_arcsec))
    }
}

/// The test of a pair.
#[derive(Clone, Copy, Debug)]
pub struct Comparison {
    /// How near the rows must be.
    pub limit: Limit,
    /// When they are compared. With none, nothing moves.
    pub when: Option<When>,
}

impl Comparison {
    /// How two `rows`, which are `separation` apart once they have moved, agree with their errors.
    #[inline]
    pub fn agreement(
        self,
        sides: [&Classed<'_>; 2],
        rows: [u32; 2],
        separation: Angle,
    ) -> Agreement {
        Agreement::of(self.estimates(sides, rows), separation)
    }

    #[inline(always)]
    fn estimates(self, sides: [&Classed<'_>; 2], rows: [u32; 2]) -> [Estimate; 2] {
        let year = self.year(sides, rows);
        [sides[0].estimate(rows[0], year), sides[1].estimate(rows[1], year)]
    }

    /// Measures the candidates that follow the measured `pairs`, and keeps those that pass, in order.
    /// The rows' classes play no part.
    pub fn measure(self, sides: [&Classed<'_>; 2], pairs: &mut Pairs) {
        let mut kept = pairs.separation_arcsec.len();
        for start in (kept..pairs.probing.len()).step_by(PAIRS_AT_ONCE) {
            let some = start..pairs.probing.len().min(start + PAIRS_AT_ONCE);
            let rows = [&pairs.probing[some.clone()], &pairs.searched[some.clone()]];
            let (ours, theirs) = (self.positions(sides, rows, 0), self.positions(sides, rows, 1));
            let mut arcsec = [0.0; PAIRS_AT_ONCE];
            let both = (0..PAIRS_AT_ONCE).map(|pair| [ours.of(pair), theirs.of(pair)]);
            separations::measure(both, Angle::default(), &mut arcsec[..some.len()]);
            for (candidate, &arcsec) in some.zip(&arcsec) {
                let rows = [pairs.probing[candidate], pairs.searched[candidate]];
                if self.passes(sides, rows, Angle::from_arcsec(arcsec)) {
                    [pairs.probing[kept], pairs.searched[kept]] = rows;
                    pairs.separation_arcsec.push(arcsec);
                    kept += 1;
                }
            }
        }
        pairs.probing.truncate(kept);
        pairs.searched.truncate(kept);
    }

    #[inline(always)]
    fn passes(self, sides: [&Classed<'_>; 2], rows: [u32; 2], separation: Angle) -> bool {
        let own = |side: usize| {
            let radii = &sides[side].astrometry[crate::Quantity::Error];
            Angle::from_arcsec(radii.get(rows[side] as usize).copied().unwrap_or_default())
        };
        match self.limit {
            Limit::Radius(radius) => separation <= radius,
            Limit::Sigma(sigma, cap) => {
                let estimates = self.estimates(sides, rows);
                separation <= cap
                    && Agreement::may_be_within(sigma, estimates, separation)
                    && Agreement::of(estimates, separation).sigma <= sigma
            }
            Limit::OwnRadii => separation <= own(0) + own(1),
        }
    }

    #[inline(always)]
    fn year(self, sides: [&Classed<'_>; 2], rows: [u32; 2]) -> Option<f64> {
        let epoch =
            |side: usize| sides[side].astrometry[crate::Quantity::Epoch][rows[side] as usize];
        Some(match self.when? {
            When::Year(year) => year,
            When::Probing => epoch(0),
            When::Searched => epoch(1),
        })
    }

    /// Where the rows of one `side` of some pairs are when they are compared.
    #[inline(always)]
    fn positions(self, sides: [&Classed<'_>; 2], rows: [&[u32]; 2], side: usize) -> Positions {
        let (Classed { points, astrometry, .. }, mut stored) = (sides[side], Positions::ZEROS);
        for (pair, &row) in (0..PAIRS_AT_ONCE).zip(rows[side]) {
            stored.set(pair, points.position(row as usize));
        }
        let stays = matches!(
            (self.when, side),
            (None, _) | (Some(When::Probing), 0) | (Some(When::Searched), 1)
        );
        if stays || !astrometry.has_motion() {
            return stored;
        }
        let ([mut east, mut north], mut moved) = ([[0.0; PAIRS_AT_ONCE]; 2], Positions::ZEROS);
        for (pair, (&ours, &theirs)) in (0..PAIRS_AT_ONCE).zip(rows[0].iter().zip(rows[1])) {
            let year = self.year(sides, [ours, theirs]).unwrap_or_default();
            [east[pair], north[pair]] = astrometry.step([ours, theirs][side] as usize, year);
        }
        with_vectors(
            #[inline(always)]
            || {
                for pair in 0..PAIRS_AT_ONCE {
                    moved.set(pair, stored.of(pair).moved_a_little([east[pair], north[pair]]));
                }
            },
        );
        for pair in 0..rows[side].len() {
            if moved.of(pair).ra_deg.is_nan() {
                moved.set(pair, stored.of(pair).moved([east[pair], north[pair]]));
            }
        }
        moved
    }
}

impl Classed<'_> {
    #[inline(always)]
    fn estimate(&self, row: u32, year: Option<f64>) -> Estimate {
        let (Self { points, astrometry, .. }, row) = (self, row as usize);
        let step = if let Some(year) = year { astrometry.step(row, year) } else { [0.0; 2] };
        Estimate {
            stored: points.position(row),
            step,
            covariance: astrometry.covariance(row, year),
        }
    }
}

/// The RA and the declination of one side of some pairs.
struct Positions([[f64; PAIRS_AT_ONCE]; 2]);

impl Positions {
    const ZEROS: Self = Self([[0.0; PAIRS_AT_ONCE]; 2]);

    #[inline(always)]
    fn of(&self, pair: usize) -> Position {
        Position { ra_deg: self.0[0][pair], dec_deg: self.0[1][pair] }
    }

    #[inline(always)]
    fn set(&mut self, pair: usize, Position { ra_deg, dec_deg }: Position) {
        (self.0[0][pair], self.0[1][pair]) = (ra_deg, dec_deg);
    }
}
