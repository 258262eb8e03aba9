//! What makes a pair when rows move or have errors, and how far apart such a pair may be stored.

use super::{Classed, Pairs};
use crate::astrometry::{at_least_hypot, step};
use crate::covariance::Estimate;
use crate::separations::{Column, Columns, PAIRS_AT_ONCE};
use crate::{Agreement, Angle, Extent, Position, Quantity, with_vectors};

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
        pairs.separation_arcsec.resize(pairs.probing.len(), 0.0);
        let (probing, searched) = (&mut pairs.probing[..], &mut pairs.searched[..]);
        let separations = &mut pairs.separation_arcsec[..];
        let (mut ends, mut arcsec) = (Columns::ZEROS, [0.0; PAIRS_AT_ONCE]);
        for start in (kept..probing.len()).step_by(PAIRS_AT_ONCE) {
            let some = start..probing.len().min(start + PAIRS_AT_ONCE);
            let rows = [&probing[some.clone()], &searched[some.clone()]];
            for side in [0, 1] {
                self.write_positions(sides, rows, side, ends.side_mut(side));
            }
            ends.measure(Angle::default(), &mut arcsec[..some.len()]);
            let most_arcsec = self.strike_out(sides, rows, &mut arcsec).arcsec();
            for (candidate, &arcsec) in some.zip(&arcsec) {
                (probing[kept], searched[kept]) = (probing[candidate], searched[candidate]);
                separations[kept] = arcsec;
                kept += usize::from(arcsec <= most_arcsec);
            }
        }
        pairs.separation_arcsec.truncate(kept);
        pairs.probing.truncate(kept);
        pairs.searched.truncate(kept);
    }

    /// Makes NaN the separation of each pair that is too wide for its own rows. Gives the limit for all others.
    #[inline(always)]
    fn strike_out(self, sides: [&Classed<'_>; 2], rows: [&[u32]; 2], arcsec: &mut [f64]) -> Angle {
        let pairs = rows[0].iter().zip(rows[1]).map(|(&ours, &theirs)| [ours, theirs]).zip(arcsec);
        match self.limit {
            Limit::Radius(radius) => radius,
            Limit::Sigma(sigma, cap) => {
                for (rows, arcsec) in pairs.filter(|(_, arcsec)| **arcsec <= cap.arcsec()) {
                    let (estimates, apart) =
                        (self.estimates(sides, rows), Angle::from_arcsec(*arcsec));
                    let passes = Agreement::may_be_within(sigma, estimates, apart)
                        && Agreement::of(estimates, apart).sigma <= sigma;
                    *arcsec = if passes { *arcsec } else { f64::NAN };
                }
                cap
            }
            Limit::OwnRadii => {
                let radii = sides.map(|side| &side.astrometry[Quantity::Error]);
                for (rows, arcsec) in pairs {
                    let own = |side: usize| radii[side].get(rows[side] as usize).unwrap_or(&0.0);
                    *arcsec = if *arcsec <= own(0) + own(1) { *arcsec } else { f64::NAN };
                }
                Angle::from_arcsec(f64::INFINITY)
            }
        }
    }

    #[inline(always)]
    fn year(self, sides: [&Classed<'_>; 2], rows: [u32; 2]) -> Option<f64> {
        let epoch =
            |side: usize| sides[side].astrometry.value(Quantity::Epoch, rows[side] as usize);
        Some(match self.when? {
            When::Year(year) => year,
            When::Probing => epoch(0),
            When::Searched => epoch(1),
        })
    }

    /// Writes where the rows of one `side` of some pairs are when they are compared.
    #[inline(always)]
    fn write_positions(
        self,
        sides: [&Classed<'_>; 2],
        rows: [&[u32]; 2],
        side: usize,
        [ra_deg, dec_deg]: &mut [Column; 2],
    ) {
        let Classed { points, astrometry, .. } = sides[side];
        gather([points.ra_deg, points.dec_deg], rows[side], [ra_deg, dec_deg]);
        let stays = matches!(
            (self.when, side),
            (None, _) | (Some(When::Probing), 0) | (Some(When::Searched), 1)
        );
        if stays || !astrometry.has_motion() {
            return;
        }
        let (mut east, mut north) = ([0.0; PAIRS_AT_ONCE], [0.0; PAIRS_AT_ONCE]);
        let motion = [&astrometry[Quantity::PmEast], &astrometry[Quantity::PmNorth]];
        gather(motion, rows[side], [&mut east, &mut north]);
        let epochs = sides[side].epochs(rows[side]);
        let years = match self.when {
            Some(When::Year(year)) => [year; PAIRS_AT_ONCE],
            _ => sides[1 - side].epochs(rows[1 - side]),
        };
        let step_of = |pair: usize| step([east[pair], north[pair]], years[pair] - epochs[pair]);
        let are_all_moved = with_vectors(
            #[inline(always)]
            || {
                let ([mut ras, mut decs], mut are_all_moved) = ([*ra_deg, *dec_deg], true);
                for pair in 0..PAIRS_AT_ONCE {
                    let stored = Position { ra_deg: ras[pair], dec_deg: decs[pair] };
                    Position { ra_deg: ras[pair], dec_deg: decs[pair] } =
                        stored.moved_a_little(step_of(pair));
                    are_all_moved &= !ras[pair].is_nan();
                }
                (*ra_deg, *dec_deg) = (ras, decs);
                are_all_moved
            },
        );
        for (pair, &row) in rows[side].iter().enumerate().take_while(|_| !are_all_moved) {
            if ra_deg[pair].is_nan() {
                Position { ra_deg: ra_deg[pair], dec_deg: dec_deg[pair] } =
                    points.position(row as usize).moved(step_of(pair));
            }
        }
    }
}

impl Classed<'_> {
    #[inline(always)]
    fn epochs(&self, rows: &[u32]) -> Column {
        if let Some(epoch) = self.astrometry.common_epoch() {
            return [epoch; PAIRS_AT_ONCE];
        }
        let mut epochs = [0.0; PAIRS_AT_ONCE];
        gather([&self.astrometry[Quantity::Epoch]], rows, [&mut epochs]);
        epochs
    }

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

/// Copies some `rows` of several `columns` of one length, which is then checked only once for each row.
#[inline(always)]
fn gather<const N: usize>(columns: [&[f64]; N], rows: &[u32], into: [&mut Column; N]) {
    let columns = columns.map(|column| &column[..columns[0].len()]);
    for (pair, &row) in (0..PAIRS_AT_ONCE).zip(rows) {
        for number in 0..N {
            into[number][pair] = columns[number][row as usize];
        }
    }
}
