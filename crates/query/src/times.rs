//! The type in which times meet the texts that stand for times.
//!
//! DataFusion would take nanoseconds, which end in 2262, and would cut a time of day to its column's
//! whole seconds. It would compare a VOTable's times, which are text, letter by letter.

use std::mem::take;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Decimal128Type, Field, Int64Type, TimeUnit};
use arrow::error::ArrowError;
use arrow::temporal_conversions::NANOSECONDS_IN_DAY;
use datafusion::common::{DFSchema, Result, plan_err};
use datafusion::logical_expr::{Expr, ExprSchemable};

use crate::NumberFunction;
use crate::coercion::constant_text;
use crate::numbers::TIME_BESIDE_DATE;

/// Makes [instants](NumberFunction::Instant) of `values`, if they are times that would be compared
/// in nanoseconds, and one of them may lie beyond the years that those hold.
pub(crate) fn compare_far_times(values: &mut [&mut Expr], schema: &DFSchema) -> Result<()> {
    use DataType::{Date32, Date64, Null, Timestamp};
    let (mut has_fine, mut has_time, mut has_date, mut may_be_far) = (false, false, false, false);
    // A constant is mostly last, and may spare asking a long sum for its type.
    for value in values.iter().rev() {
        match value.get_type(schema)? {
            Timestamp(TimeUnit::Nanosecond, _) => has_fine = true,
            Timestamp(..) => has_time = true,
            Date32 | Date64 => has_date = true,
            Null => {}
            _ if let Some(text) = constant_text(value) => may_be_far |= is_far(text),
            _ => return Ok(()),
        }
    }
    if !(has_fine && (has_time || has_date || may_be_far) || has_time && has_date) {
        return Ok(());
    }
    for value in values {
        if let Some(unit) = constant_text(value).map(unit_for) {
            **value = take(*value).cast_to(&Timestamp(unit, None), schema)?;
        }
        **value = NumberFunction::Instant.call([take(*value)]);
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
    let tick = match times.data_type() {
        DataType::Timestamp(unit, _) => tick_nanoseconds(*unit),
        DataType::Date64 => tick_nanoseconds(TimeUnit::Millisecond),
        _ => NANOSECONDS_IN_DAY,
    };
    let ticks = cast(times, &DataType::Int64)?;
    let count = |ticks| i128::from(ticks) * i128::from(tick);
    let counts = ticks.as_primitive::<Int64Type>().unary::<_, Decimal128Type>(count);
    Ok(Arc::new(counts.with_data_type(DataType::Decimal128(38, 0))))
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
    // The start of a date, such as '2024-01', is no time, but is in the right order as text.
    let is_start = |text: &str| text.len() <= "2024-01".len();
    let has_start = values.iter().filter_map(|value| constant_text(value)).any(is_start);
    for place in 0..values.len() {
        if !has_start && is_declared_as_time(values[place], schema)? {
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

/// The type as which a column is compared, where no constant says how fine its times must be.
pub(crate) fn type_of_declared(field: &Field) -> DataType {
    let xtype = field.metadata().get("xtype").map(|xtype| xtype.to_lowercase());
    match (field.data_type(), xtype.as_deref()) {
        (text, Some("timestamp" | "adql:timestamp")) if text.is_string() => TIME_BESIDE_DATE,
        (other, _) => other.clone(),
    }
}

/// Casts `value` to a time, if it is text that is declared as one.
pub fn read_as_declared(value: &mut Expr, schema: &DFSchema) -> Result<()> {
    if is_declared_as_time(value, schema)? {
        *value = take(value).cast_to(&TIME_BESIDE_DATE, schema)?;
    }
    Ok(())
}

fn is_declared_as_time(value: &Expr, schema: &DFSchema) -> Result<bool> {
    if !matches!(value, Expr::Column(_) | Expr::OuterReferenceColumn(..) | Expr::ScalarSubquery(_))
    {
        return Ok(false);
    }
    let (_, field) = value.to_field(schema)?;
    Ok(type_of_declared(&field) != *field.data_type())
}

/// Microseconds, which hold any year, unless the `time` has more digits.
fn unit_for(time: &str) -> TimeUnit {
    let (_, fraction) = time.split_once('.').unwrap_or_default();
    match fraction.bytes().take_while(u8::is_ascii_digit).skip(6).any(|digit| digit != b'0') {
        true => TimeUnit::Nanosecond,
        false => TimeUnit::Microsecond,
    }
}
