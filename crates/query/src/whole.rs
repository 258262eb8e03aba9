//! Rounding, shifts and remainders that keep every digit of a long integer, such as a Gaia id.
//!
//! DataFusion lets a shift wrap round. It computes the others in doubles, which hold integers only
//! up to 2⁵³.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Decimal128Array, Float64Array};
use arrow::compute::{CastOptions, binary, cast, cast_with_options, try_binary};
use arrow::datatypes::{DataType, Decimal128Type, Float64Type, Int64Type};
use arrow::error::ArrowError;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Operator, lit};

use crate::NumberFunction;
use crate::coercion::unpacked;

const WIDEST: DataType = DataType::Decimal128(38, 0);

/// Whether this is a type of whole numbers, some of which no double can hold.
pub fn is_long(of: &DataType) -> bool {
    matches!(unpacked(of), DataType::Int64 | DataType::UInt64 | DataType::Decimal128(16.., 0))
}

/// Makes `operation` exact, if it rounds a long integer or cuts a double off at some places. The
/// result then has that number's type. So has `nanvl`, which gives an integer back as it is.
pub fn round_exactly(operation: Expr, schema: &DFSchema) -> Result<Expr> {
    let Expr::ScalarFunction(call) = &operation else { return Ok(operation) };
    let (function, number, places) = match (call.name(), &call.args[..]) {
        ("round" | "trunc" | "floor" | "ceil", [number]) | ("nanvl", [number, _]) => {
            (NumberFunction::Truncate, number, &lit(0))
        }
        ("round", [number, places]) => (NumberFunction::Round, number, places),
        ("trunc", [number, places]) => (NumberFunction::Truncate, number, places),
        _ => return Ok(operation),
    };
    let given = number.get_type(schema)?;
    let cuts_a_double =
        call.name() == "trunc" && call.args.len() == 2 && given == DataType::Float64;
    if (is_long(&given) || cuts_a_double) && places.get_type(schema)?.is_integer() {
        return Ok(function.call([number.clone(), places.clone()]));
    }
    Ok(operation)
}

/// Makes `operation` exact, if it is the remainder of a long integer by a float.
pub(crate) fn exact_remainder(operation: Expr, schema: &DFSchema) -> Result<Expr> {
    Ok(match operation {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Modulo, right })
            if right.get_type(schema)?.is_floating() && is_long(&left.get_type(schema)?) =>
        {
            NumberFunction::Modulo.call([*left, *right])
        }
        other => other,
    })
}

/// Whole `numbers` at so many `places`. Only a negative number of places changes them.
pub(crate) fn rounded(
    numbers: &ArrayRef,
    places: &ArrayRef,
    to_nearest: bool,
) -> Result<ArrayRef, ArrowError> {
    let round = |number: i128, places: i64| {
        let Some(unit) = 10_i128.checked_pow(places.clamp(-40, 0).unsigned_abs() as u32) else {
            return Ok(0);
        };
        let rest = number % unit;
        let goes_up = to_nearest && rest.abs() >= unit - rest.abs();
        Ok(number - rest + if goes_up { number.signum() * unit } else { 0 })
    };
    computed_widely(numbers, places, round)
}

/// Doubles that are cut off at so many `places`. The double that is nearest to 16.06 counts as
/// 16.06, though it is a little less, and so is its product with 100.
pub(crate) fn cut_off(numbers: &ArrayRef, places: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    let cut = |number: f64, places: i64| {
        let unit = 10_f64.powi(places.unsigned_abs().min(f64::MAX_10_EXP as u64) as i32);
        let scaled = if places < 0 { number / unit } else { number * unit };
        let unscaled = |whole: f64| if places < 0 { whole * unit } else { whole / unit };
        match unscaled(scaled.round()) {
            _ if scaled.abs() >= (1_u64 << f64::MANTISSA_DIGITS) as f64 => number,
            nearest if nearest.abs() <= number.abs() => nearest,
            _ => unscaled(scaled.round() - number.signum()),
        }
    };
    let places = cast(places, &DataType::Int64)?;
    let results: Float64Array =
        binary(numbers.as_primitive::<Float64Type>(), places.as_primitive::<Int64Type>(), cut)?;
    Ok(Arc::new(results))
}

/// Integers with their bits moved by `counts` places. It is an error if one is lost at the top.
pub(crate) fn shifted(
    numbers: &ArrayRef,
    counts: &ArrayRef,
    to_the_left: bool,
) -> Result<ArrayRef, ArrowError> {
    computed_widely(numbers, counts, |number, count| {
        // No integer has more bits than this, so a longer shift comes to the same.
        let shifted = match count.min(64) {
            ..0 => None,
            count if to_the_left => number.checked_mul(1 << count),
            count => Some(number >> count),
        };
        shifted.ok_or_else(|| ArrowError::ArithmeticOverflow(format!("a shift by {count} bits")))
    })
}

/// Applies `operation` in 128 bits. It is an error if a result does not fit the type of `numbers`.
fn computed_widely(
    numbers: &ArrayRef,
    counts: &ArrayRef,
    operation: impl Fn(i128, i64) -> Result<i128, ArrowError>,
) -> Result<ArrayRef, ArrowError> {
    let strictly = CastOptions { safe: false, ..CastOptions::default() };
    let wide = cast(numbers, &WIDEST)?;
    let counts = cast_with_options(counts, &DataType::Int64, &strictly)?;
    let (wide, counts) =
        (wide.as_primitive::<Decimal128Type>(), counts.as_primitive::<Int64Type>());
    let results: Decimal128Array = try_binary(wide, counts, operation)?;
    cast_with_options(&results.with_data_type(WIDEST), numbers.data_type(), &strictly)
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
