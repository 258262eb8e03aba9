//! Times that a VOTable declares with `xtype="timestamp"`, which are stored as text.
//!
//! No type of time holds both the year 9999 and nanoseconds, and such a text may have either. So it
//! stays text. It is compared as an [instant](NumberFunction::Instant), it is put in order by
//! [one spelling](NumberFunction::Respell), and whatever is chosen among such times is one too.

use std::collections::HashMap;
use std::mem::take;
use std::sync::Arc;

use arrow::array::timezone::Tz;
use arrow::array::{ArrayRef, AsArray, StringArray};
use arrow::compute::cast;
use arrow::compute::kernels::cast_utils::{Parser, string_to_datetime};
use arrow::datatypes::{DataType, Date32Type};
use arrow::error::ArrowError;
use arrow::temporal_conversions::date32_to_datetime;
use chrono::NaiveDateTime;
use datafusion::common::metadata::FieldMetadata;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{Expr, ExprSchemable, SortExpr, lit};

use crate::coercion::constant_text;
use crate::numbers::UTC;
use crate::{NumberFunction, unpacked};

const LABEL: &str = "xtype";

/// Whether `value` is text that stands for a time.
pub(crate) fn is_declared(value: &Expr, schema: &DFSchema) -> bool {
    let is_extreme = |name: &str| matches!(name, "min" | "max");
    let choices: Vec<&Expr> = match value {
        Expr::Column(_) | Expr::OuterReferenceColumn(..) | Expr::ScalarSubquery(_) => {
            return value.to_field(schema).is_ok_and(|(_, field)| {
                let label = field.metadata().get(LABEL).map(|label| label.to_lowercase());
                unpacked(field.data_type()).is_string()
                    && matches!(label.as_deref(), Some("timestamp" | "adql:timestamp"))
            });
        }
        Expr::Alias(named) => vec![&named.expr],
        Expr::AggregateFunction(call) if is_extreme(call.func.name()) => {
            call.params.args.iter().collect()
        }
        Expr::WindowFunction(call) if is_extreme(call.fun.name()) => {
            call.params.args.iter().collect()
        }
        Expr::ScalarFunction(call) => match call.name() {
            "respell" => return true,
            "coalesce" | "greatest" | "least" => call.args.iter().collect(),
            "nullif" => call.args.iter().take(1).collect(),
            _ => return false,
        },
        Expr::Case(case) => {
            let thens = case.when_then_expr.iter().map(|(_, then)| then);
            thens.chain(&case.else_expr).map(Box::as_ref).collect()
        }
        _ => return false,
    };
    let mut open = choices.into_iter().filter(|choice| !is_time_or_null(choice)).peekable();
    open.peek().is_some() && open.all(|choice| is_declared(choice, schema))
}

/// Whether `value` is a constant, and either a null or the text of a time.
fn is_time_or_null(value: &Expr) -> bool {
    match value {
        Expr::Cast(cast) => cast.expr.as_literal().is_some_and(|constant| constant.is_null()),
        Expr::Literal(constant, _) if constant.is_null() => true,
        _ => constant_text(value).is_some_and(|text| !is_start(text) && read(text).is_ok()),
    }
}

/// The start of a date, such as '2024-01', is no time, but is in the right order as text.
pub(crate) fn is_start(text: &str) -> bool {
    text.len() <= "2024-01".len()
}

/// Labels the column that `value` makes, if it is chosen among declared times.
pub fn keep_declared(value: &mut Expr, schema: &DFSchema) {
    if matches!(value, Expr::Column(_)) || !is_declared(value, schema) {
        return;
    }
    let label = HashMap::from([(LABEL.to_owned(), "timestamp".to_owned())]);
    let (table, name) = value.qualified_name();
    *value = take(value).unalias().alias_qualified_with_metadata(
        table,
        name,
        Some(FieldMetadata::from(label)),
    );
}

/// Makes those of `keys` that are declared times sort as times.
pub fn sort_by_time(keys: &mut [SortExpr], schema: &DFSchema) -> Result<()> {
    keys.iter_mut().try_for_each(|key| respell(std::slice::from_mut(&mut key.expr), schema))
}

/// Gives `values`, of which one is to be chosen by its order, one spelling if they are such times.
pub(crate) fn respell(values: &mut [Expr], schema: &DFSchema) -> Result<()> {
    if !values.iter().any(|value| is_declared(value, schema))
        || values.iter().filter_map(constant_text).any(is_start)
        || !are_texts(values.iter(), schema)?
    {
        return Ok(());
    }
    for value in values {
        *value = NumberFunction::Respell.call([take(value)]);
    }
    Ok(())
}

/// Whether each of `values` is a text or a null.
pub(crate) fn are_texts<'a>(
    values: impl Iterator<Item = &'a Expr>,
    schema: &DFSchema,
) -> Result<bool> {
    let types = values.map(|value| value.get_type(schema)).collect::<Result<Vec<_>>>()?;
    Ok(types.iter().all(|of| of.is_null() || unpacked(of).is_string()))
}

/// The time in UTC. Its seconds may be left out, and a date stands for its midnight.
pub(crate) fn read(text: &str) -> Result<Option<NaiveDateTime>, ArrowError> {
    let (text, utc) = (text.trim(), UTC.parse::<Tz>()?);
    if text.is_empty() {
        return Ok(None);
    }
    let time = string_to_datetime(&utc, text)
        .or_else(|cause| string_to_datetime(&utc, &format!("{text}:00")).map_err(|_| cause));
    match time {
        Ok(time) => Ok(Some(time.naive_utc())),
        Err(cause) => Date32Type::parse(text).and_then(date32_to_datetime).map(Some).ok_or(cause),
    }
}

/// What `convert` makes of each time among `texts`. A blank is a null, and any other text an error.
pub(crate) fn map_times<Value, Values: FromIterator<Option<Value>>>(
    texts: &ArrayRef,
    convert: impl Fn(NaiveDateTime) -> Value,
) -> Result<Values, ArrowError> {
    let texts = cast(texts, &DataType::Utf8View)?;
    let times = texts.as_string_view().iter().map(|text| text.map_or(Ok(None), read));
    times.map(|time| Ok(time?.map(&convert))).collect()
}

/// Lets a constant that is `wanted` as a time be written in any way that a declared time may.
pub(crate) fn respell_constant(value: &mut Expr, wanted: &DataType) {
    if matches!(wanted, DataType::Timestamp(..))
        && let Some(text) = constant_text(value).and_then(spell)
    {
        *value = lit(text);
    }
}

fn spell(text: &str) -> Option<String> {
    match read(text) {
        Ok(time) => time.map(|time| time.format("%Y-%m-%dT%H:%M:%S%.f").to_string()),
        Err(_) => Some(text.to_owned()),
    }
}

pub(crate) fn respelled(texts: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    let texts = cast(texts, &DataType::Utf8View)?;
    Ok(Arc::new(StringArray::from_iter(texts.as_string_view().iter().map(|text| spell(text?)))))
}
