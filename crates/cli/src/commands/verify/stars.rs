//! Reading the epochs, motions and errors of a side as the reference's plain values.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, Float64Array, RecordBatch};
use skyweave_batch::Measures;
use skyweave_client::{Cell, Layout, Position, Prior, Quantity};
use skyweave_error::Result;
use skyweave_reference::{self as reference, Star};

/// A star for each of some `rows`. They lack the columns that are `constants`.
pub(super) fn of(
    rows: &RecordBatch,
    layout: &Layout,
    constants: &HashMap<usize, f64>,
) -> Result<Vec<Star>> {
    use Quantity::*;
    let read = |column: usize| {
        let constant = constants
            .get(&column)
            .map(|&value| Arc::new(Float64Array::from_value(value, rows.num_rows())) as ArrayRef);
        let given = || rows.column_by_name(layout.schema.field(column).name()).cloned();
        constant
            .or_else(given)
            .ok_or_else(|| skyweave_error::Error::internal("a column was not read"))
    };
    let measures = Measures::read(layout, |_| true, read)?;
    let astrometry = measures.astrometry();
    let star = |row: usize| {
        let value = |quantity: Quantity| astrometry[quantity].get(row).copied().unwrap_or_default();
        let known = |pair: [f64; 2]| if (pair[0] + pair[1]).is_nan() { [0.0; 2] } else { pair };
        // A row has only one form of error, and the others are zeros.
        let [circle, east, north, major, minor] =
            [Error, ErrorEast, ErrorNorth, Major, Minor].map(|it| value(it).powi(2));
        let (sine, cosine) = value(Direction).to_radians().sin_cos();
        let mixed = value(Correlation) * (east * north).sqrt() + (major - minor) * sine * cosine;
        Star {
            epoch: value(Epoch),
            pm: known([PmEast, PmNorth].map(value)),
            pm_error: [PmErrorEast, PmErrorNorth].map(|it| value(it).max(0.0)),
            covariance: [
                [circle + east + major * sine * sine + minor * cosine * cosine, mixed],
                [mixed, circle + north + major * cosine * cosine + minor * sine * sine],
            ],
        }
    };
    Ok((0..rows.num_rows()).map(star).collect())
}

/// The right rows per square degree around each left row. HEALPix defines these, so they use its library.
pub(super) fn densities(
    prior: &Prior,
    [left, right]: [&[reference::Source]; 2],
) -> Result<Vec<f64>> {
    let pixel = |row: &reference::Source| {
        Position::new(row.ra_deg, row.dec_deg).map(|at| Cell::containing(at.key(), prior.order))
    };
    let mut counts = HashMap::<Cell, f64>::new();
    for row in right {
        *counts.entry(pixel(row)?).or_default() += 1.0;
    }
    let area = 360.0 * 360.0 / std::f64::consts::PI / 12.0 / 4_f64.powi(prior.order.into());
    let measured = |pixel| (counts.get(&pixel).unwrap_or(&0.0) + 1.0) / area;
    left.iter().map(|row| Ok(prior.density.unwrap_or(measured(pixel(row)?)))).collect()
}
