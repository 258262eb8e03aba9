//! Intervals as wide decimals, so that they can be added up without wrapping round.
//!
//! The months, the days and the nanoseconds each take a stretch of a decimal's bits, with room for
//! the sum of ten thousand million rows.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{
    DataType, Decimal256Type, IntervalMonthDayNano, IntervalMonthDayNanoType, i256,
};
use arrow::error::ArrowError;

pub(crate) const WIDE_INTERVAL: DataType = DataType::Decimal256(66, 0);

const NANOSECOND_BITS: u8 = 100;
const DAY_BITS: u8 = 68;

pub(crate) fn to_wide(intervals: &ArrayRef) -> ArrayRef {
    let pack = |IntervalMonthDayNano { months, days, nanoseconds }| {
        let calendar = (i256::from(months) << DAY_BITS) + i256::from(days);
        (calendar << NANOSECOND_BITS) + i256::from(nanoseconds)
    };
    let intervals = intervals.as_primitive::<IntervalMonthDayNanoType>();
    Arc::new(intervals.unary::<_, Decimal256Type>(pack).with_data_type(WIDE_INTERVAL))
}

/// It is an error if a part of a sum is more than an interval can hold.
pub(crate) fn from_wide(sums: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    let unpack = |sum| {
        let (calendar, nanoseconds) = split(sum, NANOSECOND_BITS)?;
        let (months, days) = split(calendar, DAY_BITS)?;
        Some(IntervalMonthDayNano::new(months.to_i128()?.try_into().ok()?, days, nanoseconds))
    };
    let too_long = || ArrowError::ArithmeticOverflow("a sum of intervals".into());
    let sums = sums.as_primitive::<Decimal256Type>();
    let intervals =
        sums.try_unary::<_, IntervalMonthDayNanoType, _>(|sum| unpack(sum).ok_or_else(too_long))?;
    Ok(Arc::new(intervals))
}

/// What is above the lowest `bits`, and the signed number that those hold, if it fits.
fn split<Low: TryFrom<i128>>(both: i256, bits: u8) -> Option<(i256, Low)> {
    let high = (both + (i256::ONE << (bits - 1))) >> bits;
    Some((high, (both - (high << bits)).to_i128()?.try_into().ok()?))
}
