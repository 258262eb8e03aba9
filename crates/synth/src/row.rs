//! The columns that both catalogs and the detections have.

use std::sync::Arc;

use arrow::array::{ArrayRef, Float32Array, Float64Array, Int64Array, RecordBatch};
use arrow::datatypes::SchemaRef;

use crate::draws::Draws;
use crate::sphere::Position;

const FAINTEST_MAG: f64 = 24.5;
/// Counts grow by a factor of e with every so many magnitudes.
const MAG_PER_E_FOLD: f64 = 1.25;

#[derive(Clone, Copy)]
pub(crate) struct Row {
    pub(crate) id: i64,
    pub(crate) position: Position,
    mag: f32,
    mag_error: f32,
    colour: f32,
    position_error_arcsec: f32,
}

impl Row {
    /// A new source, most likely a faint one, whose errors grow with its faintness.
    pub(crate) fn draw(id: i64, position: Position, draws: &mut Draws) -> Self {
        let e_folds = draws.exponential();
        let noise = draws.between(0.8, 1.2) / (1.0 + e_folds * e_folds);
        Self {
            id,
            position,
            mag: (FAINTEST_MAG - MAG_PER_E_FOLD * e_folds) as f32,
            mag_error: (0.003 + 0.2 * noise) as f32,
            colour: (draws.unit() + draws.unit()) as f32,
            position_error_arcsec: (0.01 + 0.1 * noise) as f32,
        }
    }

    /// Another measurement of this source.
    pub(crate) fn seen_again(self, id: i64, sigma_arcsec: f64, draws: &mut Draws) -> Self {
        let position = self.position.scattered(sigma_arcsec, draws);
        let mag = self.mag + self.mag_error * draws.between(-2.0, 2.0) as f32;
        Self { id, position, mag, ..self }
    }
}

/// The columns of every batch: `id`, `ra`, `dec`, and four of 32-bit floats. None has nulls.
pub fn schema() -> SchemaRef {
    batch(&[]).schema()
}

#[expect(clippy::expect_used, reason = "the columns are all made from the same rows")]
pub(crate) fn batch(rows: &[Row]) -> RecordBatch {
    let double = |value: fn(&Row) -> f64| -> ArrayRef {
        Arc::new(Float64Array::from_iter_values(rows.iter().map(value)))
    };
    let single = |value: fn(&Row) -> f32| -> ArrayRef {
        Arc::new(Float32Array::from_iter_values(rows.iter().map(value)))
    };
    let ids: ArrayRef = Arc::new(Int64Array::from_iter_values(rows.iter().map(|row| row.id)));
    RecordBatch::try_from_iter([
        ("id", ids),
        ("ra", double(|row| row.position.ra_deg)),
        ("dec", double(|row| row.position.dec_deg)),
        ("mag", single(|row| row.mag)),
        ("mag_error", single(|row| row.mag_error)),
        ("colour", single(|row| row.colour)),
        ("position_error_arcsec", single(|row| row.position_error_arcsec)),
    ])
    .expect("columns of one length")
}
