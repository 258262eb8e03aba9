//! A value that is only chosen, as by `coalesce`, a `CASE` or a `UNION`, is never changed.
//!
//! Where the other choices are floats, DataFusion would round an integer to their type.

use std::mem::take;

use arrow::datatypes::DataType::{self, Float64};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{Expr, ExprSchemable, cast};

use crate::{NumberFunction, is_long, unpacked};

/// Keeps the digits of the integers among which `operation` chooses, if it chooses floats too.
pub(crate) fn keep_chosen_digits(operation: &mut Expr, schema: &DFSchema) -> Result<()> {
    let choices: Vec<&mut Expr> = match operation {
        Expr::Case(case) => {
            let thens = case.when_then_expr.iter_mut().map(|(_, then)| then);
            thens.chain(&mut case.else_expr).map(Box::as_mut).collect()
        }
        Expr::ScalarFunction(call)
            if matches!(call.name(), "coalesce" | "greatest" | "least" | "nullif" | "nanvl") =>
        {
            call.args.iter_mut().collect()
        }
        _ => return Ok(()),
    };
    let types = choices.iter().map(|it| it.get_type(schema)).collect::<Result<Vec<_>>>()?;
    for (choice, own) in choices.into_iter().zip(&types) {
        if !is_short_constant(choice) && would_be_rounded(own, &types) {
            *choice = with_its_digits(take(choice), schema)?;
        }
    }
    Ok(())
}

/// Whether `own` is a type of integers that a float among the `others` may not hold.
pub fn would_be_rounded(own: &DataType, others: &[DataType]) -> bool {
    (is_long(own) || matches!(unpacked(own), DataType::Int32 | DataType::UInt32))
        && others.iter().any(|other| unpacked(other).is_floating())
}

/// The `integer` as a double. It is an error if one comes that is too long for that.
pub fn with_its_digits(integer: Expr, schema: &DFSchema) -> Result<Expr> {
    Ok(match is_long(&integer.get_type(schema)?) {
        true => NumberFunction::ExactDouble.call([integer]),
        false => cast(integer, Float64),
    })
}

/// Whether this is a constant that a double holds, such as the `-999` that stands for a missing
/// magnitude. That takes the type of the floats beside it.
pub fn is_short_constant(value: &Expr) -> bool {
    value.as_literal().is_some_and(|given| {
        let back = given.cast_to(&Float64).and_then(|double| double.cast_to(&given.data_type()));
        back.is_ok_and(|back| back == *given)
    })
}
