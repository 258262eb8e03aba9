//! A night's schedule: where the telescope points, when, and how many detections each visit has.

use std::f64::consts::TAU;
use std::time::Duration;

use libm::{pow, sin};
use skyweave_error::{Result, invalid};

use crate::draws::{Draws, Purpose};
use crate::galaxy::{CLUSTERS, from_galactic, rows_per_deg2};
use crate::sky::Sky;
use crate::sphere::{Cone, Position};
use crate::visit::{Pointing, Visit};

/// Ten square degrees.
pub(crate) const FIELD_RADIUS_DEG: f64 = 1.784;
/// These two keep a detection's id within its bits.
const MOST_VISITS: u32 = 1_000_000;
const MOST_DETECTION_SCALE: f64 = 10.0;
/// Quantiles of a visit's rows at scale 1, joined geometrically. Their mean is 40,000.
const ROWS_AT_QUANTILE: [(f64, f64); 6] =
    [(0.0, 8e3), (0.5, 14e3), (0.8, 32e3), (0.88, 120e3), (0.99, 250e3), (1.0, 400e3)];

/// A night. Start from [`Night::new`] and change what differs.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Night {
    /// The sky that is observed, whose seed is the night's too.
    pub sky: Sky,
    /// Which night. Nights with different numbers share no keys and no ids.
    pub number: u16,
    /// How many visits. 18% are in three runs on one sparse field, and 12% in a run in the bulge.
    pub visit_count: u32,
    /// The visits are sent evenly over this time.
    pub duration: Duration,
    /// The size of a visit, where 1 is 40,000 rows on average.
    pub detection_scale: f64,
    /// Keeps every field inside this cone. If it is smaller than a field, visits shrink with it.
    pub patch: Option<Cone>,
}

impl Night {
    /// 1,000 visits in 36 seconds all over the sky, at the sky's own scale.
    pub fn new(sky: Sky, number: u16) -> Self {
        let duration = Duration::from_secs(36);
        Self { sky, number, visit_count: 1000, duration, detection_scale: sky.scale, patch: None }
    }

    /// The schedule, in the order of sending. No detections are made yet.
    pub fn visits(&self) -> Result<Vec<Visit>> {
        self.check()?;
        let draws = &mut Draws::at(self.sky.seed, Purpose::Schedule, [self.number.into(), 0]);
        let pointings = self.pointings(draws);
        let quantiles = size_quantiles(&pointings, draws);
        let visit = |(index, ((pointing, centre), quantile)): (u32, _)| {
            let field = Cone::around(centre, self.field_radius_deg());
            let share = field.area_deg2() / Cone::around(centre, FIELD_RADIUS_DEG).area_deg2();
            Visit {
                key: format!("seed-{}-night-{}-visit-{index}", self.sky.seed, self.number),
                send_offset: self.duration / self.visit_count * index,
                field,
                pointing,
                rows: (rows_at(quantile) * self.detection_scale * share).round().max(1.0) as usize,
                sky: self.sky,
                night: self.number,
                index,
            }
        };
        Ok((0..).zip(pointings.into_iter().zip(quantiles)).map(visit).collect())
    }

    fn check(&self) -> Result<()> {
        let Self { visit_count, detection_scale, .. } = *self;
        if !(1..=MOST_VISITS).contains(&visit_count) {
            return Err(invalid!(
                "a night cannot have {visit_count} visits; give 1 to {MOST_VISITS}"
            ));
        }
        if !(detection_scale > 0.0 && detection_scale <= MOST_DETECTION_SCALE) {
            return Err(invalid!(
                "detections cannot have a scale of {detection_scale}; \
                 give one above 0 and at most {MOST_DETECTION_SCALE}"
            ));
        }
        Ok(())
    }

    fn field_radius_deg(&self) -> f64 {
        self.patch.map_or(FIELD_RADIUS_DEG, |patch| patch.radius_deg().min(FIELD_RADIUS_DEG))
    }

    /// Scattered fields, with one run laid over each quarter of the night.
    fn pointings(&self, draws: &mut Draws) -> Vec<(Pointing, Position)> {
        let centres =
            self.patch.map_or(Cone::whole_sky(), |patch| patch.widened(-self.field_radius_deg()));
        let count = self.visit_count as usize;
        let mut pointings: Vec<_> =
            (0..count).map(|_| (Pointing::Survey, centres.draw(draws))).collect();

        let sparse = (0..16).fold(centres.draw(draws), |sparsest, _| {
            let other = centres.draw(draws);
            if density(other) < density(sparsest) { other } else { sparsest }
        });
        let bulge_quarter = draws.below(4) as usize;
        // The same path every night would find its cells warm.
        let address = [self.number.into(), 1];
        let weave_rad = Draws::at(self.sky.seed, Purpose::Schedule, address).between(0.0, TAU);
        for quarter in 0..4 {
            let length = count * if quarter == bulge_quarter { 12 } else { 6 } / 100;
            let start = quarter * count / 4 + draws.below((count / 4 - length) as u64) as usize;
            for (step, pointing) in pointings[start..start + length].iter_mut().enumerate() {
                *pointing = match (quarter == bulge_quarter, self.patch) {
                    (false, _) => (Pointing::SparseRun, sparse),
                    (true, None) => {
                        (Pointing::BulgeRun, in_bulge(step as f64 / length as f64, weave_rad))
                    }
                    (true, Some(_)) => (Pointing::BulgeRun, pointing.1),
                };
            }
        }
        pointings
    }
}

/// A path that weaves along the plane through the galactic centre as `progress` goes from 0 to 1.
fn in_bulge(progress: f64, weave_rad: f64) -> Position {
    from_galactic(20.0 * progress - 10.0, 4.0 * sin(40.0 * progress + weave_rad))
}

fn density(centre: Position) -> f64 {
    rows_per_deg2(centre, &CLUSTERS)
}

/// Ranks the visits by their fields' density, blurred by the weather.
///
/// Sizes come from ranks rather than from densities so that every night is an equal load.
fn size_quantiles(pointings: &[(Pointing, Position)], draws: &mut Draws) -> Vec<f64> {
    let richness: Vec<f64> =
        pointings.iter().map(|&(_, centre)| density(centre) * draws.between(0.5, 1.5)).collect();
    let mut ranked = richness.clone();
    ranked.sort_by(f64::total_cmp);
    let rank = |one: &f64| ranked.partition_point(|other| other < one) as f64;
    richness.iter().map(|one| (rank(one) + 0.5) / ranked.len() as f64).collect()
}

fn rows_at(quantile: f64) -> f64 {
    let above = ROWS_AT_QUANTILE.partition_point(|&(at, _)| at < quantile);
    let ((from, low), (to, high)) = (ROWS_AT_QUANTILE[above - 1], ROWS_AT_QUANTILE[above]);
    low * pow(high / low, (quantile - from) / (to - from))
}
