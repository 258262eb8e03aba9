//! Reading the epochs, motions and errors of a side as the reference's plain values.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, Float64Array, RecordBatch};
use skyweave_batch::Measures;
use skyweave_client::{Cell, Crowding, Layout, Position, Prior, Quantity};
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

/// The right rows per square degree around each left row. Keys define these, so they use the engine's.
pub(super) fn densities(
    prior: &Prior,
    [left, right]: [&[reference::Source]; 2],
) -> Result<Vec<f64>> {
    if let Some(density) = prior.density {
        return Ok(vec![density; left.len()]);
    }
    let key = |row: &reference::Source| Position::new(row.ra_deg, row.dec_deg).map(|at| at.key());
    let mut keys = right.iter().map(key).collect::<Result<Vec<_>>>()?;
    keys.sort_unstable();
    let inside = |pixel: Cell| {
        let place = |end| keys.partition_point(|&key| key < end);
        &keys[place(pixel.keys().start)..place(pixel.keys().end)]
    };
    let count = |pixel| Ok(inside(pixel).len() as u64);
    let mut known = HashMap::new();
    let mut measured = |key| {
        let pixel = Cell::containing(key, prior.order);
        if !prior.looks_for_holes() {
            return count(pixel).map(|rows| prior.mean_density(rows));
        }
        let crowding = known.entry(pixel).or_insert_with(|| {
            Crowding::of(pixel, inside(pixel).to_vec(), prior.coarsest_order(), |it| {
                count(it).map(Some)
            })
        });
        crowding.as_ref().map(|crowding| crowding.density_at(key)).map_err(Clone::clone)
    };
    left.iter().map(|row| measured(key(row)?)).collect()
}
