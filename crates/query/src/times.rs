//! The type in which times meet the texts that stand for times.
//!
//! DataFusion would take nanoseconds, which end in 2262, and would cut a time of day to its column's
//! whole seconds. It would compare a VOTable's times, which are text, letter by letter.

use std::mem::take;

use arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{Expr, ExprSchemable};

use crate::coercion::constant_text;

/// Casts the texts among `values`, which are to be compared, if they stand for times.
pub(crate) fn read_texts_as_times(values: &mut [&mut Expr], schema: &DFSchema) -> Result<()> {
    let unit_of = |value: &&mut Expr| match value.get_type(schema) {
        Ok(DataType::Timestamp(unit, _)) => Some(unit),
        _ => constant_text(value).map(unit_for),
    };
    for place in 0..values.len() {
        if is_declared_as_time(values[place], schema)? {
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

fn is_declared_as_time(value: &Expr, schema: &DFSchema) -> Result<bool> {
    if !matches!(value, Expr::Column(_) | Expr::OuterReferenceColumn(..) | Expr::ScalarSubquery(_))
    {
        return Ok(false);
    }
    let (_, field) = value.to_field(schema)?;
    let xtype = field.metadata().get("xtype").map(|xtype| xtype.to_lowercase());
    Ok(field.data_type().is_string()
        && matches!(xtype.as_deref(), Some("timestamp" | "adql:timestamp")))
}

/// Microseconds, which hold any year, unless the `time` has more digits.
fn unit_for(time: &str) -> TimeUnit {
    let (_, fraction) = time.split_once('.').unwrap_or_default();
    match fraction.bytes().take_while(u8::is_ascii_digit).skip(6).any(|digit| digit != b'0') {
        true => TimeUnit::Nanosecond,
        false => TimeUnit::Microsecond,
    }
}
