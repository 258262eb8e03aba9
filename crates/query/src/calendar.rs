//! Adding days and months to times that have a zone.
//!
//! They are added to the local date, and Arrow gives up if the clocks skip or repeat the hour that
//! this comes to. As in PostgreSQL, a repeated hour is the later one here, and a skipped hour is read
//! by the clocks as they were before the change.

use std::sync::Arc;

use arrow::array::timezone::Tz;
use arrow::array::{ArrayRef, AsArray, Int64Array};
use arrow::compute::{cast, try_binary};
use arrow::datatypes::{
    DataType, Int64Type, IntervalMonthDayNano, IntervalMonthDayNanoType, IntervalUnit,
};
use arrow::error::ArrowError;
use arrow::temporal_conversions::NANOSECONDS;
use chrono::{Months, Offset, TimeDelta, TimeZone};

use crate::times::tick_nanoseconds;

/// The `times` plus the `intervals`.
pub(crate) fn later(times: &ArrayRef, intervals: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    let DataType::Timestamp(unit, Some(zone)) = times.data_type() else {
        return arrow::compute::kernels::numeric::add(times, intervals);
    };
    let (zone, tick): (Tz, _) = (zone.parse()?, tick_nanoseconds(*unit));
    let add = |ticks: i64, IntervalMonthDayNano { months, days, nanoseconds }| {
        let second = ticks.div_euclid(NANOSECONDS / tick);
        let seconds = on_another_date(second, zone, months, days)? - second;
        let step = i128::from(seconds) * i128::from(NANOSECONDS) + i128::from(nanoseconds);
        i64::try_from(i128::from(ticks) + step.div_euclid(tick.into())).ok()
    };
    let too_far =
        || ArrowError::ComputeError("a time is beyond those that its type can hold".into());
    let ticks = cast(times, &DataType::Int64)?;
    let steps = cast(intervals, &DataType::Interval(IntervalUnit::MonthDayNano))?;
    let sums: Int64Array = try_binary(
        ticks.as_primitive::<Int64Type>(),
        steps.as_primitive::<IntervalMonthDayNanoType>(),
        |ticks, step| add(ticks, step).ok_or_else(too_far),
    )?;
    cast(&(Arc::new(sums) as ArrayRef), times.data_type())
}

/// When the clocks show the same as in this `second` since 1970, so many months and days later.
fn on_another_date(second: i64, zone: Tz, months: i32, days: i32) -> Option<i64> {
    if (months, days) == (0, 0) {
        return Some(second);
    }
    let local = zone.timestamp_opt(second, 0).single()?.naive_local();
    let local = match Months::new(months.unsigned_abs()) {
        step if months < 0 => local.checked_sub_months(step)?,
        step => local.checked_add_months(step)?,
    };
    let local = local.checked_add_signed(TimeDelta::try_days(days.into())?)?;
    let offset = match zone.offset_from_local_datetime(&local).latest() {
        Some(offset) => offset,
        None => zone.offset_from_utc_datetime(&local.checked_sub_signed(TimeDelta::days(1))?),
    };
    Some(local.and_utc().timestamp() - i64::from(offset.fix().local_minus_utc()))
}
