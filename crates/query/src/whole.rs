//! Rounding and remainders that keep every digit of a long integer, such as a Gaia id.
//!
//! DataFusion computes these in doubles, which hold integers only up to 2⁵³.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Decimal128Array, Float64Array};
use arrow::compute::{CastOptions, binary, cast, cast_with_options};
use arrow::datatypes::{DataType, Decimal128Type, Float64Type, Int64Type};
use arrow::error::ArrowError;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{Expr, ExprSchemable, lit};

use crate::NumberFunction;
use crate::coercion::unpacked;

const WIDEST: DataType = DataType::Decimal128(38, 0);

/// Whether this is a type of whole numbers, some of which no double can hold.
pub fn is_long(of: &DataType) -> bool {
    matches!(unpacked(of), DataType::Int64 | DataType::UInt64 | DataType::Decimal128(16.., 0))
}

/// Makes `operation` exact, if it rounds a long integer. The result then has that integer's type.
pub fn round_exactly(operation: Expr, schema: &DFSchema) -> Result<Expr> {
    let Expr::ScalarFunction(call) = &operation else { return Ok(operation) };
    let (function, number, places) = match (call.name(), &call.args[..]) {
        ("round" | "trunc" | "floor" | "ceil", [number]) => {
            (NumberFunction::Truncate, number, &lit(0))
        }
        ("round", [number, places]) => (NumberFunction::Round, number, places),
        ("trunc", [number, places]) => (NumberFunction::Truncate, number, places),
        _ => return Ok(operation),
    };
    if is_long(&number.get_type(schema)?) && places.get_type(schema)?.is_integer() {
        return Ok(function.call([number.clone(), places.clone()]));
    }
    Ok(operation)
}

/// Whole `numbers` at so many `places`. Only a negative number of places changes them.
pub(crate) fn rounded(
    numbers: &ArrayRef,
    places: &ArrayRef,
    to_nearest: bool,
) -> Result<ArrayRef, ArrowError> {
    let round = |number: i128, places: i64| {
        let Some(unit) = 10_i128.checked_pow(places.clamp(-40, 0).unsigned_abs() as u32) else {
            return 0;
        };
        let rest = number % unit;
        let goes_up = to_nearest && rest.abs() >= unit - rest.abs();
        number - rest + if goes_up { number.signum() * unit } else { 0 }
    };
    let (wide, places) = (cast(numbers, &WIDEST)?, cast(places, &DataType::Int64)?);
    let (wide, places) =
        (wide.as_primitive::<Decimal128Type>(), places.as_primitive::<Int64Type>());
    let rounded: Decimal128Array = binary(wide, places, round)?;
    let strictly = CastOptions { safe: false, ..CastOptions::default() };
    cast_with_options(&rounded.with_data_type(WIDEST), numbers.data_type(), &strictly)
}

/// What is left of whole `numbers` by `divisors` that are doubles, such as `POWER(2, 35)`.
pub(crate) fn remainders(numbers: &ArrayRef, divisors: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    let remainder = |number: i128, divisor: f64| {
        // Any multiple of the divisor can be taken off first, and doubling it is exact.
        let mut multiple = divisor.abs();
        while multiple.fract() > 0.0 {
            multiple *= 2.0;
        }
        number.checked_rem(multiple as i128).unwrap_or(number) as f64 % divisor
    };
    let (wide, divisors) = (cast(numbers, &WIDEST)?, cast(divisors, &DataType::Float64)?);
    let (wide, divisors) =
        (wide.as_primitive::<Decimal128Type>(), divisors.as_primitive::<Float64Type>());
    let remainders: Float64Array = binary(wide, divisors, remainder)?;
    Ok(Arc::new(remainders))
}
