//! The values of a column that is stored as multiples of TSCAL above TZERO.

use crate::input::InputFile;

/// What gives the value of each number that is stored in the column `name` of `file`.
///
/// 9999 hundredths come to a little over 99.99. So a number that stands for one of the caller's nulls,
/// as nearly as a TSCAL of 32 bits could show, is given as just that value.
pub(super) fn values_of(
    (scale, zero): (f64, f64),
    name: &str,
    file: &InputFile,
) -> impl Fn(f64) -> f64 + use<> {
    /// No other whole number is so near.
    const MOST_ROUNDING: f64 = 0.01;
    let nulls = file.opening.nulls.iter().filter(|null| null.is_for(name));
    let nulls = nulls.filter_map(|null| null.text.parse::<f64>().ok());
    let nulls = Vec::from_iter(nulls.map(|null| ((null - zero) / scale, null)));
    move |stored| {
        let rounding = (stored.abs() * f64::from(f32::EPSILON)).min(MOST_ROUNDING);
        let null = nulls.iter().find(|(wanted, _)| (stored - wanted).abs() <= rounding);
        null.map_or(stored * scale + zero, |&(_, null)| null)
    }
}
