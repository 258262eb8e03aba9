//! Turns a `SkyCoord` in FK5 J2000 to ICRS, as astropy does for one that is in memory.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::{binary, cast};
use arrow::datatypes::{DataType, Float64Type};
use arrow::error::ArrowError;
use skyweave_batch::degrees_per_unit;

use crate::recipe::Column;

/// The turn about each axis, in mas, from USNO Circular 179.
const TURN_MAS: [f64; 3] = [19.9, 9.1, -22.9];

/// The RA (0) or the declination (1) in ICRS, in its own unit, of the `halves` that have these `values`.
pub(crate) fn in_icrs(
    axis: usize,
    halves: &[Column],
    values: &[ArrayRef],
) -> Result<ArrayRef, ArrowError> {
    let radians =
        [0, 1].map(|half| degrees_per_unit(&halves[half].field).unwrap_or(1.0).to_radians());
    turned(axis, radians, values)
}

/// The RA (0) or the declination (1) in ICRS, of positions in FK5 J2000. All are in degrees.
pub fn fk5_in_icrs(axis: usize, degrees: &[ArrayRef; 2]) -> Result<ArrayRef, ArrowError> {
    turned(axis, [1_f64.to_radians(); 2], degrees)
}

/// Each of the `values` is in a unit of so many `radians`.
fn turned(axis: usize, radians: [f64; 2], values: &[ArrayRef]) -> Result<ArrayRef, ArrowError> {
    let [about_x, about_y, about_z] = TURN_MAS.map(|mas| (mas / 3.6e6).to_radians());
    // A batch must have the same bits wherever it is sent from, which the system's sines may not.
    let turn = |ra: f64, dec: f64| {
        if (dec * radians[1]).to_degrees().abs() > 90.0 {
            return [ra, dec][axis];
        }
        let ((sin_ra, cos_ra), (z, cos_dec)) =
            (libm::sincos(ra * radians[0]), libm::sincos(dec * radians[1]));
        let (x, y) = (cos_dec * cos_ra, cos_dec * sin_ra);
        let [x, y, z] = [
            x + about_y * z - about_z * y,
            y + about_z * x - about_x * z,
            z + about_x * y - about_y * x,
        ];
        let turned = [
            libm::atan2(y, x).rem_euclid(std::f64::consts::TAU),
            libm::atan2(z, libm::hypot(x, y)),
        ];
        turned[axis] / radians[axis]
    };
    let (ra, dec) = (cast(&values[0], &DataType::Float64)?, cast(&values[1], &DataType::Float64)?);
    let [ra, dec] = [&ra, &dec].map(|half| half.as_primitive::<Float64Type>());
    Ok(Arc::new(binary::<_, _, _, Float64Type>(ra, dec, turn)?))
}
