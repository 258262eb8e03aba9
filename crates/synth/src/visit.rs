//! A visit, and its detections made without making the rest of its field.

use std::ops::Range;
use std::time::Duration;

use arrow::array::RecordBatch;

use crate::draws::{Draws, Purpose};
use crate::row::{Row, batch};
use crate::sky::{Catalog, Sky};
use crate::sphere::Cone;

const REAL_SHARE: f64 = 0.9;
pub(crate) const DETECTION_SIGMA_ARCSEC: f64 = 0.1;

/// Why the telescope is where it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pointing {
    /// A field drawn at random.
    Survey,
    /// One of a run of visits to the night's sparse field.
    SparseRun,
    /// One of a run through the bulge; in a night confined to a patch, through the patch.
    BulgeRun,
}

/// One exposure of a night.
#[derive(Clone, Debug, PartialEq)]
pub struct Visit {
    /// The key to ingest it with.
    pub key: String,
    /// When it is due to be sent, from the start of the night.
    pub send_offset: Duration,
    /// Where its sources are. Scatter can put a detection up to 0.9" outside.
    pub field: Cone,
    /// Why it points there.
    pub pointing: Pointing,
    /// How many detections it has; at least one.
    pub rows: usize,
    pub(crate) sky: Sky,
    pub(crate) night: u16,
    pub(crate) index: u32,
}

impl Visit {
    /// The detections, in no spatial order.
    ///
    /// Nine in ten are optical sources, scattered by 0.1" along each axis, and the rest fall
    /// anywhere in the field. A source is detected twice only if the field has too few, and if it
    /// has none, no detection is real.
    pub fn detections(&self) -> RecordBatch {
        let address = [self.night.into(), self.index.into()];
        let draws = &mut Draws::at(self.sky.seed, Purpose::Detections, address);
        let sources = self.sources(draws);
        let mut sources = sources.iter().cycle();
        let first_id = ids_of_night(self.night).start | i64::from(self.index) << 24;
        let detection = |id| match (draws.unit() < REAL_SHARE).then(|| sources.next()).flatten() {
            Some(source) => source.seen_again(id, DETECTION_SIGMA_ARCSEC, draws),
            None => Row::draw(id, self.field.draw(draws), draws),
        };
        batch(&(first_id..first_id + self.rows as i64).map(detection).collect::<Vec<_>>())
    }

    /// As many different sources of the field as there are detections, or all of them.
    fn sources(&self, draws: &mut Draws) -> Vec<Row> {
        let field = self.sky.patch(Catalog::Optical, self.field);
        let numbers = shuffled(field.candidates(), draws);
        numbers.filter_map(|number| field.row(number)).take(self.rows).collect()
    }
}

/// The ids that the detections of a night may have, and those of no other night.
pub fn ids_of_night(number: u16) -> Range<i64> {
    i64::from(number) << 44..(i64::from(number) + 1) << 44
}

/// Each of `0..count` once, from a random start, in an order whose every prefix is evenly spread.
pub(crate) fn shuffled(count: u64, draws: &mut Draws) -> impl Iterator<Item = u64> + use<> {
    // Steps of the golden ratio spread best, and one with no factor of the count never repeats.
    let mut stride = (count as f64 * 0.618_033_988_749_895) as u64;
    while greatest_common_divisor(stride, count) != 1 {
        stride += 1;
    }
    let start = draws.below(count);
    (0..count).map(move |step| (start + step * stride) % count)
}

fn greatest_common_divisor(a: u64, b: u64) -> u64 {
    if b == 0 { a } else { greatest_common_divisor(b, a % b) }
}
