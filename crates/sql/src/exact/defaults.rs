//! Keeping the default of `lag` or `lead` as it is written.
//!
//! DataFusion casts the default to its column's type, whatever that makes of it. So it is first cast
//! there and back, to see if it survives. If it does not, the column is given a wider type in which
//! it does, and if there is none, the statement is refused.

use std::mem::take;

use arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::type_coercion::binary::comparison_coercion;
use datafusion::logical_expr::{Expr, ExprSchemable, cast, lit};
use skyweave_error::invalid;
use skyweave_query::{NumberFunction, WIDE_KEY, carry, comparable, is_long, unpacked};

use super::simplify::constant_value;

const FINER_UNITS: [TimeUnit; 2] = [TimeUnit::Microsecond, TimeUnit::Nanosecond];

/// The types in `value` must have been settled.
pub(super) fn make_room_for_default(value: &mut Expr, schema: &DFSchema) -> Result<()> {
    match value {
        Expr::Alias(named) => make_room_for_default(&mut named.expr, schema),
        Expr::WindowFunction(call) => match (call.fun.name(), &mut call.params.args[..]) {
            ("lag" | "lead", [column, _, default]) => make_room(column, default, schema),
            _ => Ok(()),
        },
        _ => Ok(()),
    }
}

fn make_room(column: &mut Expr, default: &mut Expr, schema: &DFSchema) -> Result<()> {
    let types = [column.get_type(schema)?, default.get_type(schema)?];
    let [own, written] = types.each_ref().map(unpacked);
    // An unquoted 2021-01-01 is the number 2019.
    if own.is_temporal() && written.is_numeric() || own.is_numeric() && written.is_temporal() {
        return Err(carry(invalid!(
            "a number cannot stand for a time, nor a time for a number; write a date in quotes, as in '2021-01-01', or an INTERVAL"
        )));
    }
    if own.is_string() || own.is_null() {
        return Ok(());
    }
    let readings = if written.is_string() { ways_to_read(own) } else { vec![written.clone()] };
    let read = |reading: &DataType| constant_value(cast(default.clone(), reading.clone()), schema);
    // DataFusion refuses a default that is no constant, or a text that it cannot read.
    let Some(meant) = readings.iter().find_map(read).filter(|meant| !meant.is_null()) else {
        return Ok(());
    };
    let reading = meant.data_type();
    // Its own type comes first. A double would round a long id, which `0.0` gives no reason for.
    let mut choices = [own.clone()].into_iter().chain(wider_types(own, &reading));
    let Some(wanted) = choices.find(|choice| survives(&meant, &plain(choice), schema)) else {
        return Err(carry(invalid!(
            "the default of lag or lead would be changed to fit its column; CAST the two to one type"
        )));
    };
    *default = take(default).cast_to(&reading, schema)?.cast_to(&plain(&wanted), schema)?;
    if wanted.is_floating() && is_long(own) {
        *column = NumberFunction::ExactDouble.call([take(column)]);
    } else if wanted != *own {
        *column = take(column).cast_to(&wanted, schema)?;
    }
    Ok(())
}

/// The types as which a text may be read beside a column of the type `own`, with the finest first.
fn ways_to_read(own: &DataType) -> Vec<DataType> {
    use DataType::{Date32, Date64, Float64, Time32, Time64, Timestamp};
    let finer = match own {
        Date32 | Date64 | Timestamp(..) => {
            FINER_UNITS.into_iter().rev().map(|unit| Timestamp(unit, None)).collect()
        }
        Time32(_) | Time64(_) => vec![Time64(TimeUnit::Nanosecond)],
        _ if own.is_floating() => vec![Float64],
        _ if own.is_decimal() => vec![WIDE_KEY],
        _ => Vec::new(),
    };
    finer.into_iter().chain([plain(own)]).collect()
}

/// The types to which a column of the type `own` may be widened, with the narrowest first.
fn wider_types(own: &DataType, default: &DataType) -> Vec<DataType> {
    use DataType::{
        Date32, Date64, Decimal128, Duration, Float64, Int64, Time32, Time64, Timestamp, UInt64,
    };
    let finer_than = |own: TimeUnit| FINER_UNITS.into_iter().filter(move |unit| *unit > own);
    match own {
        Date32 | Date64 => FINER_UNITS.map(|unit| Timestamp(unit, None)).into(),
        Timestamp(unit, zone) => finer_than(*unit).map(|it| Timestamp(it, zone.clone())).collect(),
        Time32(unit) | Time64(unit) => finer_than(*unit).map(Time64).collect(),
        Duration(unit) => finer_than(*unit).map(Duration).collect(),
        _ if !own.is_numeric() || !default.is_numeric() => Vec::new(),
        // A double would round a long id, which a whole default such as `-1.0` gives no reason for.
        // One such as `1e30` stands for no id, and a decimal would cut the column's quotients short.
        Int64 | UInt64 if default.is_floating() => {
            vec![Decimal128(20, 0), Float64]
        }
        _ if own.is_floating() || default.is_floating() => vec![Float64],
        _ => comparison_coercion(own, default).into_iter().chain([WIDE_KEY]).collect(),
    }
}

/// The same values, without a zone that would move a date, or room for hours that a date hides.
fn plain(of: &DataType) -> DataType {
    match of {
        DataType::Timestamp(unit, _) => DataType::Timestamp(*unit, None),
        DataType::Date64 => DataType::Date32,
        other => other.clone(),
    }
}

/// Whether `value` is still the same after a cast to `wanted` and back.
fn survives(value: &ScalarValue, wanted: &DataType, schema: &DFSchema) -> bool {
    let back = cast(cast(lit(value.clone()), wanted.clone()), value.data_type());
    let [before, after] =
        [lit(value.clone()), back].map(|it| constant_value(comparable(it, schema).ok()?, schema));
    after.is_some() && after == before
}
