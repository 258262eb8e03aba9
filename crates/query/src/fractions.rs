//! A condition's arithmetic, which keeps fractions and digits.
//!
//! A column of a text file is one of integers if none of its values happens to have a point. So in a
//! condition, unlike in a statement, `flux / err` is a double for integers too.

use std::mem::take;

use arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Operator, cast};

use crate::coercion::unpacked;
use crate::{NumberFunction, round_exactly};

/// `operation` as a condition means it. Its operands have been through this already.
pub fn as_in_conditions(operation: Expr, schema: &DFSchema) -> Result<Expr> {
    round_exactly(keep_fraction(operation, schema)?, schema)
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
