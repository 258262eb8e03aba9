//! Columns of doubles in which some values had only 32 bits.
//!
//! A catalog has one once it has taken both sizes of float, and a statement makes one with
//! `coalesce(mag, 99.0)`. A 32-bit 17.3 is then the double 17.299999237. Such a column is
//! [marked](NARROW_FLOATS), and both of those numbers in it count as equal to the constant 17.3.

use std::collections::HashMap;
use std::mem::take;

use arrow::datatypes::DataType;
use datafusion::common::metadata::FieldMetadata;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Operator, binary_expr, lit};
use skyweave_batch::NARROW_FLOATS;

use crate::coercion::{constant_text, is_comparison, settle_operation};
use crate::constants::{choices_of, double, stored_type, untyped_constant};
use crate::separately::check_repeatable;

/// Whether `value` is chosen from a column that has the mark.
pub(crate) fn is_marked(value: &Expr, schema: &DFSchema) -> bool {
    let picks =
        |name: &str| matches!(name, "min" | "max" | "first_value" | "last_value" | "lag" | "lead");
    let choices = match value {
        Expr::Column(_) | Expr::OuterReferenceColumn(..) | Expr::ScalarSubquery(_) => {
            let field = value.to_field(schema);
            return field.is_ok_and(|(_, field)| field.metadata().contains_key(NARROW_FLOATS));
        }
        Expr::AggregateFunction(call) if picks(call.func.name()) => vec![&call.params.args[0]],
        Expr::WindowFunction(call) if picks(call.fun.name()) => vec![&call.params.args[0]],
        Expr::ScalarFunction(call) if matches!(call.name(), "get_field" | "nullif") => {
            vec![&call.args[0]]
        }
        _ => choices_of(value),
    };
    choices.into_iter().any(|choice| is_marked(choice, schema))
}

/// Marks the column that `value` makes, if it is one of doubles that are chosen among 32-bit floats.
pub fn keep_precision(value: &mut Expr, schema: &DFSchema) -> Result<()> {
    let plain = if let Expr::Alias(named) = &*value { &named.expr } else { &*value };
    if matches!(plain, Expr::Column(_))
        || plain.get_type(schema)? != DataType::Float64
        || !is_marked(plain, schema) && stored_type(plain, schema)? != DataType::Float32
    {
        return Ok(());
    }
    let mut labels =
        FieldMetadata::from(HashMap::from([(NARROW_FLOATS.to_owned(), String::new())]));
    if let Expr::Alias(named) = &*value {
        named.metadata.iter().for_each(|own| labels.extend(own.clone()));
    }
    let (table, name) = value.qualified_name();
    *value = take(value).unalias().alias_qualified_with_metadata(table, name, Some(labels));
    Ok(())
}

/// The double that a 32-bit float becomes, if that float is written as `constant`. There is none if that
/// double is a short number itself, such as 2460000.25, which a real double may well be.
fn narrow_twin(constant: f64) -> Option<f64> {
    let narrow = constant as f32;
    let twin = f64::from(narrow);
    let is_short = format!("{twin:.8e}").parse() == Ok(twin);
    let is_written_so = format!("{narrow:e}").parse() == Ok(constant);
    (narrow.is_normal() && twin != constant && is_written_so && !is_short).then_some(twin)
}

/// Settles an `operation` so that, if it compares a marked value with constants, their 32-bit forms get
/// the same verdict as they do. The first comparison stays as it is, for it can rule out whole blocks.
pub(crate) fn settle_in_both_sizes(mut operation: Expr, schema: &DFSchema) -> Result<Expr> {
    use Operator::{Eq, GtEq, IsDistinctFrom, IsNotDistinctFrom, LtEq, NotEq};
    let twin_of = |value: &Expr, constant: &Expr| {
        let quoted = || constant_text(constant)?.trim().parse().ok();
        let wide = untyped_constant(constant).as_ref().and_then(double).or_else(quoted)?;
        let twin = narrow_twin(wide)?;
        let is_double = || value.get_type(schema).is_ok_and(|of| of == DataType::Float64);
        (is_marked(value, schema) && is_double()).then(|| lit(twin))
    };
    match &mut operation {
        Expr::BinaryExpr(BinaryExpr { left, op, right }) if is_comparison(*op) => {
            let one_way = |value: &Expr, other| Some((twin_of(value, other)?, value.clone()));
            if let Some((twin, value)) = one_way(left, right).or_else(|| one_way(right, left)) {
                check_repeatable(&value, 1)?;
                let (op, test) = (*op, settle_operation(operation, schema)?);
                return Ok(match op {
                    Eq | LtEq | GtEq => test.or(value.eq(twin)),
                    IsNotDistinctFrom => test.or(binary_expr(value, op, twin)),
                    IsDistinctFrom => test.and(binary_expr(value, op, twin)),
                    _ => test.and(binary_expr(value, NotEq, twin)),
                });
            }
        }
        Expr::InList(among) => {
            let twins = Vec::from_iter(among.list.iter().filter_map(|it| twin_of(&among.expr, it)));
            among.list.extend(twins);
        }
        Expr::ScalarFunction(call) if call.name() == "nullif" => {
            if let [value, missing] = &mut call.args[..]
                && let Some(twin) = twin_of(value, missing)
            {
                *value = call.func.call(vec![take(value), twin]);
            }
        }
        _ => {}
    }
    settle_operation(operation, schema)
}
