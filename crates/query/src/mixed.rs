//! Refusing to order a column that text files gave both numbers and words.
//!
//! Such a column is text, in which `9.5` comes after `100`. It may be selected, and tested for equality.

use datafusion::common::DFSchema;
use datafusion::logical_expr::{Between, BinaryExpr, Expr, ExprSchemable, Operator};
use skyweave_batch::{NUMBERS_AND_WORDS, PADDED_TO, UNEVEN_NUMBERS};
use skyweave_error::{Result, invalid};

use crate::unpacked;

/// Refuses `operation` if it puts such a column in order by its characters.
pub fn check_orders_no_mixture(operation: &Expr, schema: &DFSchema) -> Result<()> {
    use Operator::{Gt, GtEq, Lt, LtEq};
    let is_extreme = |name: &str| matches!(name, "min" | "max" | "least" | "greatest");
    let (mut compared, mut keys): (Vec<&Expr>, &[_]) = (Vec::new(), &[]);
    match operation {
        Expr::BinaryExpr(BinaryExpr { left, op: Lt | LtEq | Gt | GtEq, right }) => {
            compared.extend([&**left, right]);
        }
        Expr::Between(Between { expr, low, high, .. }) => compared.extend([&**expr, low, high]),
        Expr::SetComparison(set) if matches!(set.op, Lt | LtEq | Gt | GtEq) => {
            compared.push(&set.expr);
        }
        Expr::ScalarFunction(call) if is_extreme(call.name()) => compared.extend(&call.args),
        Expr::AggregateFunction(call) => {
            compared.extend(call.params.args.iter().filter(|_| is_extreme(call.func.name())));
            keys = &call.params.order_by;
        }
        Expr::WindowFunction(call) => {
            compared.extend(call.params.args.iter().filter(|_| is_extreme(call.fun.name())));
            keys = &call.params.order_by;
        }
        _ => {}
    }
    keys.iter().try_for_each(|key| check_is_no_mixture(&key.expr, schema))?;
    check_have_one_width(&compared, schema)?;
    let verdict = compared.iter().try_for_each(|value| check_is_no_mixture(value, schema));
    // Beside a number, text is read as a number, and a word among it is an error.
    let is_number = |value: &&Expr| value.get_type(schema).is_ok_and(|kind| kind.is_numeric());
    verdict.or_else(|refusal| if compared.iter().any(is_number) { Ok(()) } else { Err(refusal) })
}

/// Refuses to compare codes such as `09` with codes such as `010`.
fn check_have_one_width(compared: &[&Expr], schema: &DFSchema) -> Result<()> {
    let columns = compared.iter().filter(|value| matches!(value, Expr::Column(_)));
    let fields = Vec::from_iter(columns.filter_map(|value| Some(value.to_field(schema).ok()?.1)));
    let texts = fields.iter().filter(|field| unpacked(field.data_type()).is_string());
    let mut codes = texts.filter_map(|it| Some((it.name(), it.metadata().get(PADDED_TO)?)));
    let Some((first, width)) = codes.next() else { return Ok(()) };
    codes.find(|(_, other)| *other != width).map_or(Ok(()), |(second, _)| {
        Err(invalid!(
            "columns '{first:.80}' and '{second:.80}' have numbers that are padded to different widths, \
             so they are text, in which 09 comes after 010; in SQL, CAST them to BIGINT or to TEXT"
        ))
    })
}

/// Refuses `value` if it is such a column, or one with some of its values replaced.
pub fn check_is_no_mixture(value: &Expr, schema: &DFSchema) -> Result<()> {
    let check = |inner: &Expr| check_is_no_mixture(inner, schema);
    match value {
        Expr::Alias(alias) => check(&alias.expr),
        Expr::ScalarFunction(call) if matches!(call.name(), "coalesce" | "nullif" | "btrim") => {
            call.args.iter().try_for_each(check)
        }
        Expr::Case(case) => {
            let thens = case.when_then_expr.iter().map(|(_, then)| then);
            thens.chain(&case.else_expr).try_for_each(|result| check(result))
        }
        Expr::Column(_) | Expr::OuterReferenceColumn(..) => {
            let Ok((_, field)) = value.to_field(schema) else { return Ok(()) };
            match field.metadata().get(NUMBERS_AND_WORDS) {
                _ if !unpacked(field.data_type()).is_string() => Ok(()),
                Some(word) if word == UNEVEN_NUMBERS => Err(invalid!(
                    "column '{:.80}' has numbers that are kept as they were written, such as 007 or +12, so it is text, in which 9 comes after 10; \
                     read its file with as_text set to the column if that is meant. \
                     In SQL you can also CAST it to DOUBLE or to TEXT",
                    field.name()
                )),
                Some(word) => Err(invalid!(
                    "column '{:.80}' has both numbers and words{}, so it is text, in which 9.5 comes after 100; \
                     read its file with null set to each word that means a missing value, or with as_text set to the column. \
                     In SQL you can also TRY_CAST it to DOUBLE, or CAST it to TEXT",
                    field.name(),
                    if word.is_empty() { String::new() } else { format!(" such as `{word:.40}`") }
                )),
                _ => Ok(()),
            }
        }
        _ => Ok(()),
    }
}
