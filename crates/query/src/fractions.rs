//! A condition's arithmetic, which keeps fractions and digits, and in which 0 / 0 exceeds nothing.
//!
//! A column of a text file is one of integers if none of its values happens to have a point. So in a
//! condition, unlike in a statement, `flux / err` is a double for integers too.

use std::mem::take;

use arrow::array::{ArrayRef, AsArray, BooleanArray};
use arrow::datatypes::{DataType, Float64Type};
use arrow::error::ArrowError;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Operator, cast};

use crate::coercion::unpacked;
use crate::{NumberFunction, SkyFunction, round_exactly};

/// `operation` as a condition means it. Its operands have been through this already.
pub fn as_in_conditions(operation: Expr, schema: &DFSchema) -> Result<Expr> {
    doubt_nan(round_exactly(keep_fraction(operation, schema)?, schema)?, schema)
}

/// A NaN is above every number, so `flux / err > 5` would hold for 0 / 0. If what a comparison wants
/// to be greater is computed and is a NaN, this makes the comparison unknown.
fn doubt_nan(mut operation: Expr, schema: &DFSchema) -> Result<Expr> {
    let greater = match &mut operation {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Gt | Operator::GtEq, .. }) => left,
        Expr::BinaryExpr(BinaryExpr { right, op: Operator::Lt | Operator::LtEq, .. }) => right,
        Expr::Between(range) if range.negated => &mut range.expr,
        Expr::Between(range) => &mut range.high,
        _ => return Ok(operation),
    };
    if is_computed(greater) && greater.get_type(schema)?.is_floating() {
        **greater = NumberFunction::NanAsNull.call([take(&mut **greater)]);
    }
    Ok(operation)
}

fn is_computed(value: &Expr) -> bool {
    match value {
        Expr::Column(_) | Expr::Literal(..) => false,
        Expr::Negative(number) => is_computed(number),
        Expr::ScalarFunction(call) => {
            call.name() != "get_field" && SkyFunction::of(&call.func).is_none()
        }
        _ => true,
    }
}

pub(crate) fn nans_as_nulls(floats: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    let doubles = arrow::compute::cast(floats, &DataType::Float64)?;
    let are_nan = BooleanArray::from_unary(doubles.as_primitive::<Float64Type>(), f64::is_nan);
    arrow::compute::nullif(floats, &are_nan)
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
