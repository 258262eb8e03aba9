//! Refusing a quotient of integers where its author must have meant a fraction.
//!
//! Whoever writes a radius of `1/3600` means an arcsecond, and would get an empty table.

use std::cell::LazyCell;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion::Continue};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, LogicalPlan, Operator, cast};
use datafusion::optimizer::simplify_expressions::ExprSimplifier;
use skyweave_error::{Error, invalid};
use skyweave_query::{Language, SkyFunction, carry};

use crate::exact::NAMED;

/// The types in `plan` must have been settled.
pub(crate) fn check_quotients(plan: &LogicalPlan, language: Language) -> Result<()> {
    let check = |operator: &LogicalPlan| {
        let schema = LazyCell::new(|| merge_schema(&operator.inputs()));
        let is_integer = |value: &Expr| value.get_type(&*schema).is_ok_and(|of| of.is_integer());
        let check = |part: &Expr, is_in_angle: bool| match part {
            Expr::BinaryExpr(BinaryExpr { left, op: Operator::Divide, right })
                if is_integer(right) =>
            {
                problem(left, right, is_in_angle, language).map(carry).map_or(Ok(Continue), Err)
            }
            _ => Ok(Continue),
        };
        operator.apply_expressions(|whole| {
            whole.apply(|part| {
                for angle in angles(part) {
                    angle.apply(|inside| check(inside, true))?;
                }
                check(part, false)
            })
        })
    };
    plan.apply_with_subqueries(check).map(drop)
}

fn problem(left: &Expr, right: &Expr, is_in_angle: bool, language: Language) -> Option<Error> {
    let Some((dividend, divisor)) = constant(right).and_then(|by| Some((constant(left)?, by)))
    else {
        return is_in_angle.then(|| {
            invalid!(
                "an angle is computed by dividing two integers, which drops the fraction; write one of them with a point, as in 'radius / 3600.0', or CAST it to DOUBLE"
            )
        });
    };
    let (quotient, rest) = (dividend.checked_div(divisor)?, dividend.checked_rem(divisor)?);
    // Minutes and seconds are turned into degrees elsewhere too, as in a WITH table of settings.
    let is_mistake = quotient == 0 && (divisor % 60 == 0 || language == Language::Adql);
    (rest != 0 && (is_in_angle || is_mistake)).then(|| {
        invalid!(
            "{dividend} / {divisor} is {quotient}, because both are integers; write {dividend}.0 / {divisor}"
        )
    })
}

/// The value of an integer that is computed from constants alone.
fn constant(value: &Expr) -> Option<i64> {
    if value.any_column_refs() {
        return None;
    }
    let simplifier = ExprSimplifier::new(SimplifyContext::builder().build());
    match simplifier.simplify(cast(value.clone(), DataType::Int64)).ok()? {
        Expr::Literal(ScalarValue::Int64(number), _) => number,
        _ => None,
    }
}

/// The operands of `operation`, if it is one of the sky's functions or compares a distance.
fn angles(operation: &Expr) -> Vec<&Expr> {
    let compared: Vec<&Expr> = match operation {
        Expr::ScalarFunction(call) => {
            return match SkyFunction::of(&call.func) {
                // Its first argument is an order.
                Some(SkyFunction::Healpix) => call.args.iter().skip(1).collect(),
                Some(_) => call.args.iter().collect(),
                None => Vec::new(),
            };
        }
        Expr::BinaryExpr(BinaryExpr { left, op, right }) if op.negate().is_some() => {
            vec![left, right]
        }
        Expr::Between(range) => vec![&range.expr, &range.low, &range.high],
        _ => Vec::new(),
    };
    if compared.iter().any(|operand| is_distance(operand)) { compared } else { Vec::new() }
}

/// Whether `value` is a distance on the sky, perhaps with some arithmetic done to it.
fn is_distance(value: &Expr) -> bool {
    use SkyFunction::{Distance, SeparationArcsec};
    match value {
        Expr::ScalarFunction(call) if call.name() == NAMED => is_distance(&call.args[0]),
        Expr::ScalarFunction(call) => {
            matches!(SkyFunction::of(&call.func), Some(Distance | SeparationArcsec))
        }
        Expr::BinaryExpr(BinaryExpr { left, op, right }) if op.is_numerical_operators() => {
            is_distance(left) || is_distance(right)
        }
        _ => false,
    }
}
