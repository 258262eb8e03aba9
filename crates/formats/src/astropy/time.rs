//! astropy's `Time` as timestamps in UTC.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Float64Array, StringArray, TimestampNanosecondArray};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DataType, Field, Float64Type, TimeUnit};
use arrow::error::ArrowError;

use crate::recipe::{Column, Recipe};

const TIMESTAMP: DataType = DataType::Timestamp(TimeUnit::Nanosecond, None);
const NANOSECONDS_PER_DAY: i64 = 86_400_000_000_000;

/// The days, counted from 1970, that ended with a leap second. The last was 31 December 2016.
/// A Julian date's fraction is of 86,401 seconds on these days.
const LONG_DAYS: [i64; 27] = [
    911, 1095, 1460, 1825, 2190, 2556, 2921, 3286, 3651, 4198, 4563, 4928, 5659, 6573, 7304, 7669,
    8216, 8581, 8946, 9495, 10042, 10591, 13148, 14244, 15521, 16616, 17166,
];

/// How a file stores a time.
#[derive(Clone, Copy)]
pub(crate) enum TimeFormat {
    /// One number, or two whose sum is the date. FITS has the two as an array.
    JulianDate,
    ModifiedJulianDate,
    /// Text such as `2026-01-01 03:00:00`, or a timestamp.
    Calendar,
}

/// A column of times on this `scale`. Only UTC is read, and any other is refused with `remedy`.
pub(crate) fn time_column(
    scale: &str,
    format: TimeFormat,
    parts: Vec<Column>,
    remedy: &str,
) -> Column {
    if !scale.eq_ignore_ascii_case("utc") {
        return refused_time(format!(
            "is a Time on the scale '{scale}', which only astropy can convert to UTC; {remedy}"
        ));
    }
    Column { field: Field::new("", TIMESTAMP, true), recipe: Recipe::Time(format, parts) }
}

pub(super) fn refused_time(reason: String) -> Column {
    Column { field: Field::new("", TIMESTAMP, true), recipe: Recipe::Refused(reason) }
}

impl TimeFormat {
    /// The timestamps that one or two stored columns stand for.
    pub(crate) fn decode(self, parts: &[ArrayRef]) -> Result<ArrayRef, ArrowError> {
        let date_of_1970 = match self {
            Self::JulianDate => 2_440_587.5,
            Self::ModifiedJulianDate => 40_587.0,
            Self::Calendar => return strict_cast(&without_leap_seconds(&parts[0]), &TIMESTAMP),
        };
        let [dates, additions] = two_numbers(parts)?;
        let convert = |row: (Option<f64>, Option<f64>)| match row {
            (Some(date), Some(addition)) if !(date + addition).is_nan() => {
                nanoseconds(date - date_of_1970, addition).map(Some).ok_or_else(|| {
                    ArrowError::CastError("a time is outside the years 1678 to 2261".into())
                })
            }
            _ => Ok(None),
        };
        let times = dates.iter().zip(&additions).map(convert);
        Ok(Arc::new(times.collect::<Result<TimestampNanosecondArray, _>>()?))
    }
}

/// Each row's date as the sum of two numbers, which together are more precise than one.
fn two_numbers(parts: &[ArrayRef]) -> Result<[Float64Array; 2], ArrowError> {
    let numbers = |array: &ArrayRef| {
        strict_cast(array, &DataType::Float64)
            .map(|cast| cast.as_primitive::<Float64Type>().clone())
    };
    if let Some(pairs) = parts[0].as_fixed_size_list_opt().filter(|pairs| pairs.value_length() == 2)
    {
        let both = numbers(pairs.values())?;
        return Ok([0, 1].map(|first| both.iter().skip(first).step_by(2).collect()));
    }
    let zeros = || Ok(Float64Array::from_value(0.0, parts[0].len()));
    Ok([numbers(&parts[0])?, parts.get(1).map_or_else(zeros, numbers)?])
}

/// The timestamp that is `days` and `more_days` after the start of 1970, if there is one.
fn nanoseconds(days: f64, more_days: f64) -> Option<i64> {
    let fractions = days.fract() + more_days.fract();
    let day = Some(days.trunc() + more_days.trunc() + fractions.floor());
    let day = day.filter(|day| day.is_finite())? as i64;
    let seconds_in_day = if LONG_DAYS.contains(&day) { 86_401.0 } else { 86_400.0 };
    let since_midnight = ((fractions - fractions.floor()) * seconds_in_day * 1e9).round();
    // A timestamp has no leap second. As the day's last instant, it stays before all later times.
    let latest = NANOSECONDS_PER_DAY - i64::from(LONG_DAYS.contains(&day));
    day.checked_mul(NANOSECONDS_PER_DAY)?.checked_add(latest.min(since_midnight as i64))
}

/// The same `times`, but if they are text, each leap second is the last instant of its day.
fn without_leap_seconds(times: &ArrayRef) -> ArrayRef {
    let Some(texts) = times.as_string_opt::<i32>() else { return times.clone() };
    let before_midnight = |text: &str| match text.split_once("23:59:60") {
        Some((day, _)) => format!("{day}23:59:59.999999999"),
        None => text.to_owned(),
    };
    Arc::new(StringArray::from_iter(texts.iter().map(|text| text.map(before_midnight))))
}

fn strict_cast(array: &ArrayRef, to: &DataType) -> Result<ArrayRef, ArrowError> {
    cast_with_options(array, to, &CastOptions { safe: false, ..CastOptions::default() })
}
