//! The type in which times meet the texts that stand for times.
//!
//! DataFusion would take nanoseconds, which end in 2262, and would cut a time of day to its column's
//! whole seconds.

use std::mem::take;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Decimal128Array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Decimal128Type, Int64Type, TimeUnit};
use arrow::error::ArrowError;
use arrow::temporal_conversions::NANOSECONDS_IN_DAY;
use chrono::NaiveTime;
use datafusion::common::{DFSchema, Result, ScalarValue, plan_err};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Operator};
use skyweave_error::invalid;

use crate::coercion::constant_text;
use crate::constants::folded;
use crate::declared_times::{are_texts, is_declared, is_start, map_times, read};
use crate::{NumberFunction, carry, unpacked};

/// Makes [instants](NumberFunction::Instant) of `values`, which are only compared, if they are times
/// that no one type of time is sure to hold. Each comes with the columns that it can name.
pub(crate) fn compare_as_instants(values: &mut [(&mut Expr, &DFSchema)]) -> Result<()> {
    if needs_instants(values)? {
        for (value, _) in values {
            **value = NumberFunction::Instant.call([take(*value)]);
        }
    }
    Ok(())
}

/// They do if one is a declared time. So do times that would be compared in nanoseconds, if one of
/// them may lie beyond the years that those hold, and a date beside a text that has an hour.
fn needs_instants(values: &[(&mut Expr, &DFSchema)]) -> Result<bool> {
    use DataType::{Date32, Date64, Null, Timestamp};
    let has_declared = values.iter().any(|(value, schema)| is_declared(value, schema));
    let (mut has_fine, mut has_time, mut has_date, mut may_be_far) = (false, false, false, false);
    let mut has_hour = false;
    // A constant is mostly last, and may spare asking a long sum for its type.
    for (value, schema) in values.iter().rev() {
        match (unpacked(&value.get_type(*schema)?), constant_text(value)) {
            (Timestamp(TimeUnit::Nanosecond, _), _) => has_fine = true,
            (Timestamp(..), _) => has_time = true,
            (Date32 | Date64, _) => has_date = true,
            (Null, _) => {}
            (_, Some(text)) if has_declared && is_start(text) => return Ok(false),
            (_, Some(text)) => {
                may_be_far |= is_far(text);
                has_hour |= !is_whole_day(text);
            }
            (text, None) if has_declared && text.is_string() => {}
            _ => return Ok(false),
        }
    }
    Ok(has_declared
        || has_fine && (has_time || has_date || may_be_far)
        || has_date && (has_time || has_hour))
}

/// Whether a date would lose nothing of `text`. It would not if that is no time at all.
pub fn is_whole_day(text: &str) -> bool {
    text.len() <= "2021-01-01".len()
        || !matches!(read(text), Ok(Some(time)) if time.time() != NaiveTime::MIN)
}

/// A date and an interval make a date, which has no room for a part of a day.
pub(crate) fn check_keeps_hours(operation: &Expr, schema: &DFSchema) -> Result<()> {
    let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Plus | Operator::Minus, right }) =
        operation
    else {
        return Ok(());
    };
    let may_have_hours = |step: &Expr| match folded(step) {
        Some(ScalarValue::IntervalMonthDayNano(Some(interval))) => {
            interval.nanoseconds % NANOSECONDS_IN_DAY != 0
        }
        Some(constant) => matches!(constant.data_type(), DataType::Duration(_)),
        None => matches!(step.get_type(schema), Ok(DataType::Interval(_) | DataType::Duration(_))),
    };
    // The left side may be a long sum, and asking for the type of that is slow.
    if right.get_type(schema)?.is_temporal()
        && (may_have_hours(left) || may_have_hours(right))
        && matches!(operation.get_type(schema)?, DataType::Date32 | DataType::Date64)
    {
        return Err(carry(invalid!(
            "a date can move only by constant whole days; in a statement, CAST it to TIMESTAMP"
        )));
    }
    Ok(())
}

/// Refuses a text beside a period of pandas. It would be read as the count that the column holds.
pub(crate) fn check_no_text_meets_a_period(values: &[&mut Expr], schema: &DFSchema) -> Result<()> {
    let is_period = |value: &&mut Expr| {
        matches!(value, Expr::Column(_))
            && value
                .to_field(schema)
                .is_ok_and(|(_, it)| it.extension_type_name() == Some("pandas.period"))
    };
    if values.iter().any(|value| constant_text(value).is_some()) && values.iter().any(is_period) {
        return plan_err!(
            "a period of pandas is a count of years, months or days since 1970, and cannot be compared with a text; write that number, such as 54 for the year 2024, or store the column's to_timestamp()"
        );
    }
    Ok(())
}

/// A `TIMESTAMP` is in nanoseconds, but a constant one that those cannot hold is in microseconds.
pub(crate) fn make_room_for_far_constant(operation: &mut Expr) {
    if let Expr::Cast(constant) = operation
        && *constant.field.data_type() == DataType::Timestamp(TimeUnit::Nanosecond, None)
        && let Some(text) = constant_text(&constant.expr).filter(|text| is_far(text))
    {
        let wanted = DataType::Timestamp(unit_for(text), None);
        Arc::make_mut(&mut constant.field).set_data_type(wanted);
    }
}

fn is_far(time: &str) -> bool {
    let year = time.trim_start().get(..4).and_then(|digits| digits.parse::<u16>().ok());
    year.is_some_and(|year| !(1678..=2261).contains(&year))
}

pub(crate) fn instants(times: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    let count_in = |tick: i64| {
        let ticks = cast(times, &DataType::Int64)?;
        let count = |ticks| i128::from(ticks) * i128::from(tick);
        Ok(ticks.as_primitive::<Int64Type>().unary::<_, Decimal128Type>(count))
    };
    let counts: Result<Decimal128Array, ArrowError> = match unpacked(times.data_type()) {
        DataType::Timestamp(unit, _) => count_in(tick_nanoseconds(*unit)),
        DataType::Date64 => count_in(tick_nanoseconds(TimeUnit::Millisecond)),
        text if text.is_string() => map_times(times, |time| {
            let time = time.and_utc();
            i128::from(time.timestamp()) * i128::from(tick_nanoseconds(TimeUnit::Second))
                + i128::from(time.timestamp_subsec_nanos())
        }),
        _ => count_in(NANOSECONDS_IN_DAY),
    };
    Ok(Arc::new(counts?.with_data_type(DataType::Decimal128(38, 0))))
}

pub(crate) fn tick_nanoseconds(unit: TimeUnit) -> i64 {
    match unit {
        TimeUnit::Second => 1_000_000_000,
        TimeUnit::Millisecond => 1_000_000,
        TimeUnit::Microsecond => 1000,
        TimeUnit::Nanosecond => 1,
    }
}

/// Casts the texts among `values`, which are to be compared, if they stand for times.
pub(crate) fn read_texts_as_times(values: &mut [&mut Expr], schema: &DFSchema) -> Result<()> {
    let unit_of = |value: &&mut Expr| match value.get_type(schema) {
        Ok(DataType::Timestamp(unit, _)) => Some(unit),
        _ => constant_text(value).map(unit_for),
    };
    // A declared time that shares a column with real ones takes their type.
    for place in 0..values.len() {
        if is_declared(values[place], schema) && !are_texts(values.iter().map(|it| &**it), schema)?
        {
            let unit = values.iter().filter_map(unit_of).fold(TimeUnit::Microsecond, Ord::max);
            *values[place] =
                take(values[place]).cast_to(&DataType::Timestamp(unit, None), schema)?;
        }
    }
    let texts = Vec::from_iter(values.iter().filter_map(|value| constant_text(value)));
    if texts.is_empty() {
        return Ok(());
    }
    let others = values.iter().filter(|value| constant_text(value).is_none());
    let mut types = others.map(|value| value.get_type(schema)).collect::<Result<Vec<_>>>()?;
    types.dedup();
    let wanted = match &types[..] {
        [DataType::Timestamp(own, zone)] => {
            let unit = texts.into_iter().map(unit_for).fold(*own, Ord::max);
            DataType::Timestamp(unit, zone.clone())
        }
        [DataType::Time32(_) | DataType::Time64(_)] => DataType::Time64(TimeUnit::Nanosecond),
        _ => return Ok(()),
    };
    for value in values {
        **value = take(*value).cast_to(&wanted, schema)?;
    }
    Ok(())
}

/// Microseconds, which hold any year, unless the `time` has more digits.
fn unit_for(time: &str) -> TimeUnit {
    let (_, fraction) = time.split_once('.').unwrap_or_default();
    match fraction.bytes().take_while(u8::is_ascii_digit).skip(6).any(|digit| digit != b'0') {
        true => TimeUnit::Nanosecond,
        false => TimeUnit::Microsecond,
    }
}
