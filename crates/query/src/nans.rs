//! Tests against a constant NaN, with which the users of PostgreSQL leave out missing values.
//!
//! Here a NaN is missing, and so passes no comparison. Taken at its word, `x != 'NaN'` would hold for no row.

use std::mem::take;

use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::expr::InList;
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Operator};
use skyweave_error::invalid;

use crate::coercion::constant_text;
use crate::constants::{double, untyped_constant};
use crate::{NAMED, carry, unpacked};

/// Makes `IS NOT NULL` of a `test` that a number differs from a constant NaN, or is below one. Any
/// other comparison with one is refused, for it might be meant to find the nulls or not.
pub(crate) fn without_constant_nan(mut test: Expr, schema: &DFSchema) -> Result<Expr> {
    use Operator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
    let is_number = |value: &Expr| {
        value.any_column_refs() && value.get_type(schema).is_ok_and(|of| unpacked(&of).is_numeric())
    };
    let has_nan = match &mut test {
        Expr::BinaryExpr(BinaryExpr {
            left,
            op: op @ (Eq | NotEq | Lt | LtEq | Gt | GtEq),
            right,
        }) => {
            let (value, nan, below) =
                if is_nan(left) { (right, left, Gt) } else { (left, right, Lt) };
            let has_nan = is_nan(nan) && is_number(value);
            if has_nan && [NotEq, below].contains(op) {
                return Ok(take(value).is_not_null());
            }
            has_nan
        }
        Expr::InList(InList { expr, list, negated })
            if list.iter().any(is_nan) && is_number(expr) =>
        {
            if *negated {
                list.retain(|item| !is_nan(item));
                return Ok(if list.is_empty() { take(expr).is_not_null() } else { test });
            }
            true
        }
        Expr::Between(range) => {
            (is_nan(&range.low) || is_nan(&range.high)) && is_number(&range.expr)
        }
        Expr::Case(case) => case.expr.as_ref().is_some_and(|value| {
            case.when_then_expr.iter().any(|(when, _)| is_nan(when)) && is_number(value)
        }),
        _ => false,
    };
    if has_nan {
        return Err(carry(invalid!(
            "a NaN is a missing value, so no row passes this comparison with one; write 'x IS NULL', 'x IS NOT NULL' or 'isnan(x)'"
        )));
    }
    Ok(test)
}

fn is_nan(value: &Expr) -> bool {
    match value {
        Expr::Cast(cast) => cast.field.data_type().is_floating() && is_nan(&cast.expr),
        Expr::Negative(number) => is_nan(number),
        Expr::ScalarFunction(call) if call.name() == NAMED => call.args.first().is_some_and(is_nan),
        _ => match constant_text(value) {
            Some(text) => text.trim().parse().is_ok_and(f64::is_nan),
            None => untyped_constant(value).as_ref().and_then(double).is_some_and(f64::is_nan),
        },
    }
}
