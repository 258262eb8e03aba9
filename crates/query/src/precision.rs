//! Comparing integers with floats, so that neither loses a digit.
//!
//! DataFusion would round the integer to the float's type, in which two Gaia ids can be equal.

use std::mem::take;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Decimal128Array, Float64Array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Decimal128Type, Float64Type, Int64Type};
use arrow::error::ArrowError;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{Expr, ExprSchemable, Operator};

use crate::constants::{FIRST_ROUNDED, double, give_columns_precision, untyped_constant};
use crate::times::compare_as_instants;
use crate::{NumberFunction, is_long, unpacked};

/// The type of [`NumberFunction::AmongIntegers`].
pub(crate) const HALVES: DataType = DataType::Decimal128(38, 1);

/// Prepares `values`, of which the first is compared with each of the others, so that no digit or
/// hour is dropped. Each comes with the columns that it can name.
pub fn compare_in_full(values: &mut [(&mut Expr, &DFSchema)]) -> Result<()> {
    compare_as_instants(values)?;
    give_columns_precision(values)?;
    let types = values.iter().map(|(value, schema)| value.get_type(*schema));
    let types = types.collect::<Result<Vec<_>>>()?;
    let types = Vec::from_iter(types.iter().map(unpacked));
    let floats = types.iter().filter(|of| of.is_floating()).count();
    let is_plain =
        |of: &&DataType| of.is_floating() || of.is_integer() || is_long(of) || of.is_null();
    if floats == 0 {
        return Ok(());
    }
    // Two floats that are compared with each other must keep their fractions.
    if types.iter().all(is_plain)
        && (floats == 1 || !types[0].is_floating())
        && would_round_an_id(values.iter().map(|(value, schema)| (&**value, *schema)))
    {
        for ((value, _), _) in values.iter_mut().zip(types).filter(|(_, of)| of.is_floating()) {
            **value = NumberFunction::AmongIntegers.call([take(*value)]);
        }
        return Ok(());
    }
    widen_beside_narrow_floats(values)
}

/// Prepares `left operator right`, if it puts a long integer and a float in order. The integer is
/// rounded in the direction that cannot change the result. The float stays as it is written, so a
/// limit on a distance is still planned onto cells.
pub(crate) fn order_in_full(
    (left, operator, right): (&mut Expr, Operator, &mut Expr),
    schema: &DFSchema,
) -> Result<()> {
    use NumberFunction::{DoubleAbove, DoubleBelow};
    let roundings = match operator {
        Operator::Lt | Operator::GtEq => [DoubleBelow, DoubleAbove],
        Operator::Gt | Operator::LtEq => [DoubleAbove, DoubleBelow],
        _ => return Ok(()),
    };
    give_columns_precision(&mut [(&mut *left, schema), (&mut *right, schema)])?;
    if would_round_an_id([(&*left, schema), (&*right, schema)].into_iter()) {
        for (value, rounding) in [left, right].into_iter().zip(roundings) {
            if is_long(&value.get_type(schema)?) {
                *value = rounding.call([take(value)]);
            }
        }
    }
    Ok(())
}

/// Whether `values` have both a long integer and a float that may be as large as one that is rounded.
pub(crate) fn would_round_an_id<'a>(
    values: impl Iterator<Item = (&'a Expr, &'a DFSchema)>,
) -> bool {
    let (mut has_id, mut has_large_float) = (false, false);
    for (value, schema) in values {
        let Ok(of) = value.get_type(schema) else { return false };
        let constant = untyped_constant(value);
        let is_small = |it| double(it).is_none_or(|number| number.abs() < FIRST_ROUNDED);
        has_id |= is_long(&of) && constant.is_none();
        has_large_float |= unpacked(&of).is_floating() && !constant.as_ref().is_some_and(is_small);
    }
    has_id && has_large_float
}

/// Makes doubles of the integers among `values` that a narrow float beside them could not hold.
pub(crate) fn widen_beside_narrow_floats(values: &mut [(&mut Expr, &DFSchema)]) -> Result<()> {
    let (mut narrowest, mut integers) = (size_of::<f64>(), Vec::new());
    for (place, (value, schema)) in values.iter().enumerate() {
        let of = value.get_type(*schema)?;
        let (of, bytes) = (unpacked(&of), unpacked(&of).primitive_width().unwrap_or_default());
        if of.is_floating() {
            narrowest = narrowest.min(bytes);
        } else if of.is_integer() && untyped_constant(value).is_none() {
            integers.push((place, bytes));
        }
    }
    for (place, bytes) in integers {
        if narrowest < size_of::<f64>() && bytes >= narrowest {
            let (value, schema) = &mut values[place];
            **value = take(*value).cast_to(&DataType::Float64, *schema)?;
        }
    }
    Ok(())
}

/// The nearest double that is not above each of the `integers`, or else not below.
pub(crate) fn doubles_beside(integers: &ArrayRef, is_above: bool) -> Result<ArrayRef, ArrowError> {
    let beside = |integer: i128, nearest: f64| match nearest {
        _ if nearest.abs() < FIRST_ROUNDED => nearest,
        _ if is_above && (nearest as i128) < integer => nearest.next_up(),
        _ if !is_above && (nearest as i128) > integer => nearest.next_down(),
        _ => nearest,
    };
    let doubles: Float64Array = match integers.as_primitive_opt::<Int64Type>() {
        Some(plain) => plain.unary(|integer| beside(integer.into(), integer as f64)),
        None => cast(integers, &DataType::Decimal128(38, 0))?
            .as_primitive::<Decimal128Type>()
            .unary(|integer| beside(integer, integer as f64)),
    };
    Ok(Arc::new(doubles))
}

pub(crate) fn among_integers(floats: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    /// No id or sum of ids is so large, and the type has room for it.
    const LARGEST: f64 = 9e36;
    let tenths = |float: f64| {
        let whole = float.clamp(-LARGEST, LARGEST).floor() as i128;
        (!float.is_nan()).then_some(10 * whole + if float.fract() == 0.0 { 0 } else { 5 })
    };
    let doubles = cast(floats, &DataType::Float64)?;
    let halves: Decimal128Array = doubles.as_primitive::<Float64Type>().unary_opt(tenths);
    Ok(Arc::new(halves.with_data_type(HALVES)))
}
