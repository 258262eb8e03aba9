//! Settling the types in an expression, so that each result has room for its value.
//!
//! DataFusion gives a time plus an interval the type of the time, and the `ceil` of a decimal the
//! type of the decimal. Either may be too narrow, so the operand is first cast to a wider type.
//!
//! Where a decimal meets a float, it would force the float into a decimal of a few places. Here both
//! become doubles, as in PostgreSQL. A decimal of 32 or 64 bits, which it would cast to an integer,
//! is first given 128.

use std::mem::take;

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DECIMAL256_MAX_PRECISION, DataType, TimeUnit};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRewriter};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::expr::{InList, InSubquery, SetComparison};
use datafusion::logical_expr::expr_schema::cast_subquery;
use datafusion::logical_expr::{Between, BinaryExpr, Expr, ExprSchemable, Operator, cast, lit};
use datafusion::optimizer::analyzer::type_coercion::TypeCoercionRewriter;

/// `expression` with a cast wherever an operand does not have the type that its operation needs.
pub fn coerce(expression: Expr, schema: &DFSchema) -> Result<Expr> {
    expression.transform_up(|operation| settle(operation, schema).map(Transformed::yes)).data()
}

/// The operands of `operation` are settled already.
fn settle(operation: Expr, schema: &DFSchema) -> Result<Expr> {
    if let Some(parts) = exact_apart_from_floats(&operation, schema) {
        return parts.map_children(|part| settle(part, schema).map(Transformed::yes)).data();
    }
    let mut operation = widen_decimals(operation, schema)?;
    meet_as_doubles(&mut operation, schema)?;
    make_room(&mut operation, schema)?;
    let operation = TypeCoercionRewriter::new(schema).f_up(operation)?.data;
    keep_type_of_rounding(operation, schema)
}

/// An `IN` or a `BETWEEN` as two tests, if one float in it would round a column of long numbers
/// for all of its comparisons.
fn exact_apart_from_floats(test: &Expr, schema: &DFSchema) -> Option<Expr> {
    let is_float = |value: &Expr| value.get_type(schema).is_ok_and(|of| of.is_floating());
    let is_long = |value: &Expr| {
        let is_long = |of| matches!(of, DataType::Int64 | DataType::UInt64) || of.is_decimal();
        matches!(value, Expr::Column(_)) && value.get_type(schema).is_ok_and(is_long)
    };
    match test {
        Expr::InList(InList { expr, list, negated })
            if is_long(expr) && list.iter().any(is_float) && !list.iter().all(is_float) =>
        {
            let (floats, exact) = list.iter().cloned().partition(is_float);
            let [one, other] = [exact, floats].map(|list| expr.clone().in_list(list, *negated));
            Some(if *negated { one.and(other) } else { one.or(other) })
        }
        Expr::Between(Between { expr, negated, low, high })
            if is_long(expr) && is_float(low) != is_float(high) =>
        {
            let [value, low, high] = [expr, low, high].map(|it| Expr::clone(it));
            Some(match negated {
                true => value.clone().lt(low).or(value.gt(high)),
                false => value.clone().gt_eq(low).and(value.lt_eq(high)),
            })
        }
        _ => None,
    }
}

/// The types that values must first be given to be compared, or to share a column. Each keeps its
/// own, unless DataFusion would then choose a type that loses digits.
pub fn types_to_meet_in(types: &[DataType]) -> Vec<DataType> {
    let has = |is_such: fn(&DataType) -> bool| types.iter().map(unpacked).any(is_such);
    // A `uint64` and a signed integer make a decimal.
    let has_decimal = has(DataType::is_decimal)
        || has(|of| *of == DataType::UInt64) && has(DataType::is_signed_integer);
    let are_doubles = has_decimal && has(DataType::is_floating);
    let are_alike = types.iter().all(|of| *of == types[0]);
    let wanted = |own: &DataType| match widened(own) {
        _ if are_doubles && unpacked(own).is_numeric() => DataType::Float64,
        Some(wider) if !are_alike => wider,
        _ => own.clone(),
    };
    types.iter().map(wanted).collect()
}

fn unpacked(of: &DataType) -> &DataType {
    if let DataType::Dictionary(_, values) = of { values } else { of }
}

/// Casts the columns among the operands of `operation` that are narrow decimals.
fn widen_decimals(operation: Expr, schema: &DFSchema) -> Result<Expr> {
    if matches!(operation, Expr::Alias(_) | Expr::Cast(_)) {
        return Ok(operation);
    }
    let widen = |operand: Expr| {
        let is_stored = match &operand {
            Expr::Column(_) | Expr::OuterReferenceColumn(..) | Expr::ScalarSubquery(_) => true,
            Expr::ScalarFunction(call) => call.name() == "get_field",
            _ => false,
        };
        match is_stored.then(|| operand.get_type(schema)).transpose()?.and_then(|of| widened(&of)) {
            Some(wider) => Ok(Transformed::yes(cast(operand, wider))),
            None => Ok(Transformed::no(operand)),
        }
    };
    operation.map_children(widen).data()
}

fn widened(number: &DataType) -> Option<DataType> {
    match *unpacked(number) {
        DataType::Decimal32(digits, scale) | DataType::Decimal64(digits, scale) => {
            Some(DataType::Decimal128(digits, scale))
        }
        _ => None,
    }
}

/// Gives the operands of `operation` that must come to one type their [`types_to_meet_in`].
fn meet_as_doubles(operation: &mut Expr, schema: &DFSchema) -> Result<()> {
    match operation {
        Expr::BinaryExpr(BinaryExpr { op: Operator::And | Operator::Or, .. }) => Ok(()),
        // A quotient or a mean would have only four more places, so 1 / 17.35 would be 0.0576.
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Divide, right })
            if has_fraction(right, schema)? || has_fraction(left, schema)? =>
        {
            as_doubles([&mut **left, right], schema)
        }
        Expr::AggregateFunction(call) => {
            keep_fraction_of_mean(call.func.name(), &mut call.params.args, schema)
        }
        Expr::WindowFunction(call) => {
            keep_fraction_of_mean(call.fun.name(), &mut call.params.args, schema)
        }
        // Arithmetic with a double is right as it is, and asking a long sum for its type is slow.
        Expr::BinaryExpr(BinaryExpr { op, right, .. })
            if op.is_numerical_operators()
                && (right.get_type(schema)?.is_integer()
                    || right.get_type(schema)? == DataType::Float64) =>
        {
            Ok(())
        }
        Expr::BinaryExpr(BinaryExpr { left, right, .. }) => meet([&mut **left, right], schema),
        Expr::Between(range) => meet([&mut *range.expr, &mut range.low, &mut range.high], schema),
        Expr::InList(among) => meet(among.list.iter_mut().chain([&mut *among.expr]), schema),
        Expr::Case(case) => {
            let choices = case.when_then_expr.iter_mut().map(|(when, then)| (when, then));
            let (whens, thens): (Vec<_>, Vec<_>) = choices.unzip();
            if let Some(value) = &mut case.expr {
                meet(whens.into_iter().chain([value]).map(Box::as_mut), schema)?;
            }
            meet(thens.into_iter().chain(&mut case.else_expr).map(Box::as_mut), schema)
        }
        Expr::ScalarFunction(call) => match call.func.name() {
            "coalesce" | "greatest" | "least" | "nullif" | "nanvl" => meet(&mut call.args, schema),
            // These would keep only as many places as their first argument has.
            "power" | "log" => as_doubles(&mut call.args, schema),
            _ => Ok(()),
        },
        Expr::InSubquery(InSubquery { expr, subquery, .. })
        | Expr::SetComparison(SetComparison { expr, subquery, .. }) => {
            let theirs = subquery.subquery.schema().field(0).data_type().clone();
            let wanted = types_to_meet_in(&[expr.get_type(schema)?, theirs]);
            **expr = take(&mut **expr).cast_to(&wanted[0], schema)?;
            *subquery = cast_subquery(subquery.clone(), &wanted[1])?;
            Ok(())
        }
        _ => Ok(()),
    }
}

/// A decimal with no places may be an id, of which a double could not hold every digit.
fn has_fraction(number: &Expr, schema: &DFSchema) -> Result<bool> {
    use DataType::{Decimal128, Decimal256};
    Ok(matches!(number.get_type(schema)?, Decimal128(_, 1..) | Decimal256(_, 1..)))
}

fn keep_fraction_of_mean(function: &str, arguments: &mut [Expr], schema: &DFSchema) -> Result<()> {
    match (function, arguments) {
        ("avg" | "median", [number]) if has_fraction(number, schema)? => {
            as_doubles([number], schema)
        }
        // It keeps the type of its argument, which has no place for the half between two values.
        ("median", [number]) => {
            if let DataType::Decimal128(digits, 0) | DataType::Decimal256(digits, 0) =
                number.get_type(schema)?
            {
                let wider = match DECIMAL256_MAX_PRECISION.min(digits + 1) {
                    digits @ ..=DECIMAL128_MAX_PRECISION => DataType::Decimal128(digits, 1),
                    digits => DataType::Decimal256(digits, 1),
                };
                *number = cast(take(number), wider);
            }
            Ok(())
        }
        _ => Ok(()),
    }
}

/// Casts the decimals among `numbers`.
fn as_doubles<'a>(
    numbers: impl IntoIterator<Item = &'a mut Expr>,
    schema: &DFSchema,
) -> Result<()> {
    for number in numbers {
        if number.get_type(schema)?.is_decimal() {
            *number = cast(take(number), DataType::Float64);
        }
    }
    Ok(())
}

fn meet<'a>(values: impl IntoIterator<Item = &'a mut Expr>, schema: &DFSchema) -> Result<()> {
    let values = Vec::from_iter(values);
    let types = values.iter().map(|value| value.get_type(schema)).collect::<Result<Vec<_>>>()?;
    for ((value, own), wanted) in values.into_iter().zip(&types).zip(types_to_meet_in(&types)) {
        if *own != wanted {
            *value = cast(take(value), wanted);
        }
    }
    Ok(())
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
