//! Settling the types in an expression, so that each result has room for its value.
//!
//! DataFusion gives a time plus an interval the type of the time, and the `ceil` of a decimal the
//! type of the decimal. Either may be too narrow, so the operand is first cast to a wider type.

use std::mem::take;

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DECIMAL256_MAX_PRECISION, DataType, TimeUnit};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRewriter};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Operator, cast, lit};
use datafusion::optimizer::analyzer::type_coercion::TypeCoercionRewriter;

/// `expression` with a cast wherever an operand does not have the type that its operation needs.
pub fn coerce(expression: Expr, schema: &DFSchema) -> Result<Expr> {
    let mut rewriter = TypeCoercionRewriter::new(schema);
    let settle = |mut operation: Expr| {
        make_room(&mut operation, schema)?;
        let operation = rewriter.f_up(operation)?.data;
        keep_type_of_rounding(operation, schema).map(Transformed::yes)
    };
    expression.transform_up(settle).data()
}

fn make_room(operation: &mut Expr, schema: &DFSchema) -> Result<()> {
    match operation {
        // The left side may be a long sum, and asking for the type of that is slow.
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Plus | Operator::Minus, right })
            if right.get_type(schema)?.is_temporal() =>
        {
            refine_time(left, right, schema)?;
            refine_time(right, left, schema)?;
        }
        Expr::ScalarFunction(call) => match (call.func.name(), &mut call.args[..]) {
            ("ceil" | "floor", [number]) => {
                if let Some(wider) = with_another_digit(&number.get_type(schema)?) {
                    *number = cast(take(number), wider);
                }
            }
            // A cast would hide the number of places, which a rounded decimal has in its type.
            ("round", [_, places]) => {
                if let Expr::Literal(ScalarValue::Int64(Some(number)), _) = places
                    && let Ok(number) = i32::try_from(*number)
                {
                    *places = lit(number);
                }
            }
            _ => {}
        },
        _ => {}
    }
    Ok(())
}

/// If `time` is a time and `step` is an interval, casts `time` to a unit that can hold their sum.
fn refine_time(time: &mut Expr, step: &Expr, schema: &DFSchema) -> Result<()> {
    let needed = match (step.as_literal(), step.get_type(schema)?) {
        (Some(ScalarValue::IntervalMonthDayNano(Some(step))), _) => match step.nanoseconds {
            whole if whole % 1_000_000_000 == 0 => TimeUnit::Second,
            whole if whole % 1000 == 0 => TimeUnit::Microsecond,
            _ => TimeUnit::Nanosecond,
        },
        // Nanoseconds would limit the times to the years from 1677 to 2262.
        (_, DataType::Interval(_)) => TimeUnit::Microsecond,
        (_, DataType::Duration(unit)) => unit,
        _ => return Ok(()),
    };
    let finer = match time.get_type(schema)? {
        DataType::Timestamp(unit, zone) if unit < needed => DataType::Timestamp(needed, zone),
        DataType::Time32(unit) | DataType::Time64(unit) if unit < needed => {
            DataType::Time64(TimeUnit::Nanosecond)
        }
        _ => return Ok(()),
    };
    *time = cast(take(time), finer);
    Ok(())
}

/// If `number` is a decimal, one that can hold 100.00 where it can hold 99.99.
fn with_another_digit(number: &DataType) -> Option<DataType> {
    use DataType::{Decimal32, Decimal64, Decimal128, Decimal256};
    match *number {
        Decimal32(digits, scale) | Decimal64(digits, scale) | Decimal128(digits, scale) => {
            Some(Decimal128(DECIMAL128_MAX_PRECISION.min(digits + 1), scale))
        }
        Decimal256(digits, scale) => {
            Some(Decimal256(DECIMAL256_MAX_PRECISION.min(digits + 1), scale))
        }
        _ => None,
    }
}

/// The type of `round(decimal, 1 + 1)` would change once its places were folded into a constant.
fn keep_type_of_rounding(operation: Expr, schema: &DFSchema) -> Result<Expr> {
    if let Expr::ScalarFunction(call) = &operation
        && let ("round", [number, places]) = (call.name(), &call.args[..])
        && places.as_literal().is_none()
        && number.get_type(schema)?.is_decimal()
    {
        let settled = operation.get_type(schema)?;
        return Ok(cast(operation, settled));
    }
    Ok(operation)
}
