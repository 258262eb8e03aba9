//! The form in which floats and intervals are compared, sorted and grouped. In it a NaN is missing.
//!
//! Arrow orders floats by their bits: a NaN comes before or after every number, by its sign, and -0.0
//! before 0.0. It also puts one day above any number of hours.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, ArrowNativeTypeOp, AsArray, PrimitiveArray, make_array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::{
    ArrowPrimitiveType, DataType, Float16Type, Float32Type, Float64Type, IntervalMonthDayNano,
    IntervalMonthDayNanoType, IntervalUnit,
};
use arrow::error::ArrowError;
use arrow::temporal_conversions::NANOSECONDS_IN_DAY;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{Expr, ExprSchemable};

use crate::NumberFunction;

/// `value`, made canonical if it is a float or an interval that may not be.
pub fn comparable(value: Expr, schema: &DFSchema) -> Result<Expr> {
    let is_canonical = match &value {
        Expr::Literal(ScalarValue::Float64(number), _) => number.is_none_or(is_canonical),
        Expr::Literal(ScalarValue::Float32(number), _) => number.is_none_or(is_canonical),
        _ => !std::ptr::eq(as_written(&value), &value),
    };
    if is_canonical || !has_canonical_form(&value.get_type(schema)?) {
        return Ok(value);
    }
    Ok(NumberFunction::Canonical.call([value]))
}

/// What was given to [`comparable`].
pub fn as_written(value: &Expr) -> &Expr {
    match value {
        Expr::ScalarFunction(call) if call.name() == "canonical" => &call.args[0],
        _ => value,
    }
}

fn has_canonical_form(of: &DataType) -> bool {
    match of {
        DataType::Dictionary(_, values) => has_canonical_form(values),
        DataType::Struct(fields) => {
            fields.iter().any(|field| has_canonical_form(field.data_type()))
        }
        DataType::List(item) | DataType::LargeList(item) | DataType::FixedSizeList(item, _) => {
            has_canonical_form(item.data_type())
        }
        _ => of.is_floating() || *of == DataType::Interval(IntervalUnit::MonthDayNano),
    }
}

/// No NaN is taken to be, which spares looking at its bits.
fn is_canonical<Float: ArrowNativeTypeOp>(number: Float) -> bool {
    number.partial_cmp(&number).is_some() & !number.is_eq(Float::ZERO.neg_wrapping())
}

pub(crate) fn canonical(values: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    canonical_part(values, false)
}

/// A part that `is_nested` keeps a NaN, for its field may not allow a null.
fn canonical_part(values: &ArrayRef, is_nested: bool) -> Result<ArrayRef, ArrowError> {
    fn of<Type: ArrowPrimitiveType>(
        values: &ArrayRef,
        nan: Type::Native,
        is_nested: bool,
    ) -> ArrayRef {
        let numbers = values.as_primitive::<Type>();
        // With no early exit, the loop is vectorised.
        if numbers.values().iter().fold(true, |all, &number| all & is_canonical(number)) {
            return values.clone();
        }
        let is_number = |number: Type::Native| number.partial_cmp(&number).is_some();
        let plain = numbers.unary::<_, Type>(|number| match is_number(number) {
            true => number.add_wrapping(Type::Native::ZERO),
            false => nan,
        });
        if is_nested {
            return Arc::new(plain);
        }
        let (_, plain, nulls) = plain.into_parts();
        let known = BooleanBuffer::collect_bool(plain.len(), |row| is_number(plain[row]));
        let nulls = NullBuffer::union(nulls.as_ref(), Some(&known.into()));
        Arc::new(PrimitiveArray::<Type>::new(plain, nulls.filter(|it| it.null_count() > 0)))
    }
    Ok(match values.data_type() {
        DataType::Float64 => of::<Float64Type>(values, f64::NAN.abs(), is_nested),
        DataType::Float32 => of::<Float32Type>(values, f32::NAN.abs(), is_nested),
        DataType::Float16 => {
            of::<Float16Type>(values, <Float16Type as ArrowPrimitiveType>::Native::NAN, is_nested)
        }
        DataType::Interval(IntervalUnit::MonthDayNano) => {
            let intervals = values.as_primitive::<IntervalMonthDayNanoType>();
            Arc::new(intervals.unary::<_, IntervalMonthDayNanoType>(in_days))
        }
        DataType::Dictionary(..) => {
            let dictionary = values.as_any_dictionary();
            dictionary.with_values(canonical_part(dictionary.values(), is_nested)?)
        }
        nested if has_canonical_form(nested) => {
            let whole = values.to_data();
            let parts = whole.child_data().iter();
            let parts =
                parts.map(|part| Ok(canonical_part(&make_array(part.clone()), true)?.to_data()));
            let parts = parts.collect::<Result<_, ArrowError>>()?;
            make_array(whole.into_builder().child_data(parts).build()?)
        }
        _ => values.clone(),
    })
}

fn in_days(
    IntervalMonthDayNano { months, days, nanoseconds }: IntervalMonthDayNano,
) -> IntervalMonthDayNano {
    let carried = nanoseconds.div_euclid(NANOSECONDS_IN_DAY) as i32;
    let days = months.saturating_mul(30).saturating_add(days).saturating_add(carried);
    IntervalMonthDayNano::new(0, days, nanoseconds.rem_euclid(NANOSECONDS_IN_DAY))
}
