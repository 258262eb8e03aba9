//! A condition's arithmetic, which keeps fractions and digits, and in which a NaN exceeds nothing.
//!
//! A column of a text file is one of integers if none of its values happens to have a point. So in a
//! condition, unlike in a statement, `flux / err` is a double for integers too.

use std::mem::take;

use arrow::array::{ArrayRef, AsArray, BooleanArray};
use arrow::datatypes::{DataType, Float32Type, Float64Type};
use arrow::error::ArrowError;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{Between, BinaryExpr, Expr, ExprSchemable, Operator, cast};

use crate::coercion::unpacked;
use crate::{NumberFunction, SkyFunction, round_exactly};

/// `operation` as a condition means it. Its operands have been through this already.
pub fn as_in_conditions(operation: Expr, schema: &DFSchema) -> Result<Expr> {
    doubt_nan(round_exactly(keep_fraction(operation, schema)?, schema)?, schema)
}

/// In SQL a NaN is above every number, so `mag > 20` would hold for a star with no magnitude, and
/// `flux / err > 5` for 0 / 0. This makes the order of a NaN unknown, as that of a null is.
fn doubt_nan(mut operation: Expr, schema: &DFSchema) -> Result<Expr> {
    use Operator::{Gt, GtEq, Lt, LtEq};
    let ordered = match &mut operation {
        Expr::BinaryExpr(BinaryExpr { left, op: Gt | GtEq | Lt | LtEq, right }) => {
            vec![left, right]
        }
        Expr::Between(Between { expr, low, high, .. }) => vec![expr, low, high],
        _ => return Ok(operation),
    };
    for value in ordered {
        if may_be_nan(value) && value.get_type(schema)?.is_floating() {
            **value = NumberFunction::NanAsNull.call([take(&mut **value)]);
        }
    }
    Ok(operation)
}

fn may_be_nan(value: &Expr) -> bool {
    match value {
        Expr::Literal(..) => false,
        Expr::Negative(number) => may_be_nan(number),
        Expr::ScalarFunction(call) => SkyFunction::of(&call.func).is_none(),
        _ => true,
    }
}

pub(crate) fn nans_as_nulls(floats: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    let are_nan = match floats.as_primitive_opt::<Float32Type>() {
        Some(singles) => BooleanArray::from_unary(singles, f32::is_nan),
        None => {
            let doubles = arrow::compute::cast(floats, &DataType::Float64)?;
            BooleanArray::from_unary(doubles.as_primitive::<Float64Type>(), f64::is_nan)
        }
    };
    if are_nan.true_count() == 0 {
        Ok(floats.clone())
    } else {
        arrow::compute::nullif(floats, &are_nan)
    }
}

/// Makes doubles of the operands of `operation`, if it divides one whole number by another.
fn keep_fraction(mut operation: Expr, schema: &DFSchema) -> Result<Expr> {
    if let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Divide, right }) = &mut operation
        && is_whole(right, schema)?
        && is_whole(left, schema)?
    {
        for number in [left, right] {
            **number = match take(&mut **number) {
                constant @ Expr::Literal(..) => cast(constant, DataType::Float64),
                computed => NumberFunction::ExactDouble.call([computed]),
            };
        }
    }
    Ok(operation)
}

fn is_whole(number: &Expr, schema: &DFSchema) -> Result<bool> {
    use DataType::{Decimal32, Decimal64, Decimal128, Decimal256};
    Ok(match unpacked(&number.get_type(schema)?) {
        Decimal32(_, places) | Decimal64(_, places) => *places <= 0,
        Decimal128(_, places) | Decimal256(_, places) => *places <= 0,
        other => other.is_integer(),
    })
}
