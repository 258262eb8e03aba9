//! Settling the types in an expression, so that each result has room for its value.
//!
//! DataFusion gives a time plus an interval the type of the time, and the `ceil` of a decimal the
//! type of the decimal. Either may be too narrow, so the operand is first cast to a wider type.
//!
//! Where a decimal meets a float, it would force the float into a decimal of a few places. Here both
//! become doubles, as in PostgreSQL. A decimal of 32 or 64 bits, which it would cast to an integer,
//! is first given 128.

use std::mem::take;
use std::sync::Arc;

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DECIMAL256_MAX_PRECISION, DataType, TimeUnit};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRewriter};
use datafusion::common::{DFSchema, Result, ScalarValue, plan_err};
use datafusion::logical_expr::expr::{InSubquery, SetComparison};
use datafusion::logical_expr::expr_schema::cast_subquery;
use datafusion::logical_expr::{
    BinaryExpr, Expr, ExprSchemable, LogicalPlan, Operator, Projection, Subquery, cast, lit,
};
use datafusion::optimizer::analyzer::type_coercion::TypeCoercionRewriter;

use crate::casts::choose_size;
use crate::choices::keep_chosen_digits;
use crate::constants::{count_digits, give_columns_precision};
use crate::declared_times::{respell, sort_by_time};
use crate::durations::settle_abs;
use crate::nans::without_constant_nan;
use crate::narrow_floats::settle_in_both_sizes;
use crate::numbers::TIME_BESIDE_DATE;
use crate::precision::{compare_in_full, order_in_full, widen_beside_narrow_floats};
use crate::separately::{compare_one_by_one, exact_apart_from_floats, is_float};
use crate::times::{
    check_no_text_meets_a_period, is_whole_day, make_room_for_far_constant, read_texts_as_times,
};
use crate::whole::exact_remainder;

/// `expression` with a cast wherever an operand does not have the type that its operation needs.
pub fn coerce(expression: Expr, schema: &DFSchema) -> Result<Expr> {
    coerce_with(expression, schema, &Ok)
}

/// The same, but each operation is first given to `prepare`, once its operands are settled.
pub fn coerce_with(
    expression: Expr,
    schema: &DFSchema,
    prepare: &dyn Fn(Expr) -> Result<Expr>,
) -> Result<Expr> {
    let step = |operation| settle(prepare(operation)?, schema).map(Transformed::yes);
    expression.transform_up(step).data()
}

/// The operands of `operation` are settled already.
pub(crate) fn settle(operation: Expr, schema: &DFSchema) -> Result<Expr> {
    settle_in_both_sizes(without_constant_nan(operation, schema)?, schema)
}

pub(crate) fn settle_operation(mut operation: Expr, schema: &DFSchema) -> Result<Expr> {
    if let Expr::Case(case) = &mut operation {
        compare_one_by_one(case, schema)?;
    }
    if let Some(parts) = exact_apart_from_floats(&operation, schema)? {
        return parts.map_children(|part| settle(part, schema).map(Transformed::yes)).data();
    }
    choose_size(&mut operation, schema)?;
    let operation = settle_abs(widen_decimals(operation, schema)?, schema)?;
    let mut operation = exact_remainder(operation, schema)?;
    keep_chosen_digits(&mut operation, schema)?;
    meet_as_doubles(&mut operation, schema)?;
    make_room(&mut operation, schema)?;
    make_room_for_far_constant(&mut operation);
    let operation = TypeCoercionRewriter::new(schema).f_up(operation)?.data;
    keep_type_of_rounding(operation, schema)
}

/// The types that values must first be given to share a column. Numbers keep their digits, and a
/// text beside a date keeps its time of day, which DataFusion would drop.
pub fn types_to_mix_in(types: &[DataType]) -> Result<Vec<DataType>> {
    let has = |is_such: fn(&DataType) -> bool| types.iter().map(unpacked).any(is_such);
    // DataFusion would count days since 1970, and an unquoted 2021-01-01 is the number 2019.
    if has(is_date) && has(DataType::is_numeric) {
        return plan_err!(
            "a date cannot be compared or mixed with a number; write a date in quotes, as in '2021-01-01'"
        );
    }
    if has(|of| matches!(of, DataType::Duration(_) | DataType::Timestamp(..)))
        && has(DataType::is_numeric)
    {
        return plan_err!(
            "a time, or a difference of two, cannot be compared or mixed with a number; write a constant such as '2021-01-01 06:00:00' or INTERVAL '1 day'"
        );
    }
    if has(is_date) && has(DataType::is_string) && !has(|of| matches!(of, DataType::Timestamp(..)))
    {
        return Ok(vec![TIME_BESIDE_DATE; types.len()]);
    }
    let is_time_of_day =
        |of: &DataType| matches!(unpacked(of), DataType::Time32(_) | DataType::Time64(_));
    let mut times = types.iter().filter(|of| is_time_of_day(of));
    // DataFusion finds no type for times of day in different units.
    if times.next().is_some_and(|first| times.any(|other| other != first)) {
        let finest = |own: &DataType| match is_time_of_day(own) {
            true => DataType::Time64(TimeUnit::Nanosecond),
            false => own.clone(),
        };
        return Ok(types.iter().map(finest).collect());
    }
    Ok(type_beside_dates(types).map_or_else(|| types_to_meet_in(types), |of| vec![of; types.len()]))
}

/// If dates meet times, a type with room for both. DataFusion's nanoseconds would end in 2262.
fn type_beside_dates(types: &[DataType]) -> Option<DataType> {
    let mut units = Vec::new();
    for of in types.iter().map(unpacked) {
        match of {
            DataType::Timestamp(unit, _) => units.push(*unit),
            other if is_date(other) || other.is_null() => {}
            _ => return None,
        }
    }
    let unit = units.into_iter().max()?.max(TimeUnit::Microsecond);
    types.iter().map(unpacked).any(is_date).then_some(DataType::Timestamp(unit, None))
}

/// As [`types_to_mix_in`], but DataFusion would also round a text to the places of a decimal.
pub fn types_to_compare_in(types: &[DataType]) -> Result<Vec<DataType>> {
    let has_decimal = make_decimal(types);
    let as_number = |own: &DataType| match has_decimal && unpacked(own).is_string() {
        true => DataType::Decimal256(DECIMAL256_MAX_PRECISION, 38),
        false => own.clone(),
    };
    types_to_mix_in(&Vec::from_iter(types.iter().map(as_number)))
}

fn is_date(of: &DataType) -> bool {
    matches!(of, DataType::Date32 | DataType::Date64)
}

/// A `uint64` and a signed integer make a decimal too.
fn make_decimal(types: &[DataType]) -> bool {
    let has = |is_such: fn(&DataType) -> bool| types.iter().map(unpacked).any(is_such);
    has(DataType::is_decimal)
        || has(|of| *of == DataType::UInt64) && has(DataType::is_signed_integer)
}

/// The types that numbers must first be given to meet in one operation. Each keeps its own,
/// unless DataFusion would then choose a type that loses digits.
fn types_to_meet_in(types: &[DataType]) -> Vec<DataType> {
    let are_doubles = make_decimal(types) && types.iter().map(unpacked).any(DataType::is_floating);
    let are_alike = types.iter().all(|of| *of == types[0]);
    let wanted = |own: &DataType| match widened(own) {
        _ if are_doubles && unpacked(own).is_numeric() => DataType::Float64,
        Some(wider) if !are_alike => wider,
        _ => own.clone(),
    };
    types.iter().map(wanted).collect()
}

/// The type of the values, if `of` is a dictionary of them.
pub fn unpacked(of: &DataType) -> &DataType {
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
            sort_by_time(&mut call.params.order_by, schema)?;
            prepare_aggregated(call.func.name(), &mut call.params.args, schema)
        }
        Expr::WindowFunction(call) => {
            sort_by_time(&mut call.params.order_by, schema)?;
            prepare_aggregated(call.fun.name(), &mut call.params.args, schema)
        }
        // Arithmetic with a double is right as it is, and asking a long sum for its type is slow.
        Expr::BinaryExpr(BinaryExpr { op, right, .. })
            if op.is_numerical_operators()
                && (right.as_literal().is_some_and(|it| it.data_type().is_integer())
                    || right.get_type(schema)? == DataType::Float64) =>
        {
            Ok(())
        }
        Expr::BinaryExpr(BinaryExpr { left, op, right }) if is_comparison(*op) => {
            order_in_full((left, *op, right), schema)?;
            compare([&mut **left, right], schema)
        }
        Expr::BinaryExpr(BinaryExpr { left, op, right }) => {
            widen_beside_narrow_floats(&mut [(&mut **left, schema), (right, schema)])?;
            match op.is_numerical_operators() && right.get_type(schema)?.is_integer() {
                true => Ok(()),
                false => meet([&mut **left, right], schema),
            }
        }
        Expr::Between(range) => {
            compare([&mut *range.expr, &mut range.low, &mut range.high], schema)
        }
        Expr::InList(among) => {
            compare([&mut *among.expr].into_iter().chain(&mut among.list), schema)
        }
        Expr::Case(case) => {
            let choices = case.when_then_expr.iter_mut().map(|(when, then)| (when, then));
            let (whens, thens): (Vec<_>, Vec<_>) = choices.unzip();
            if let Some(value) = &mut case.expr {
                compare([value].into_iter().chain(whens).map(Box::as_mut), schema)?;
            }
            let results = thens.into_iter().chain(&mut case.else_expr).map(Box::as_mut);
            cast_together(results, schema, types_to_mix_in)
        }
        Expr::ScalarFunction(call) => match call.func.name() {
            "coalesce" | "nanvl" => give_comparable_types(&mut call.args, schema),
            "greatest" | "least" | "nullif" => {
                if let ("nullif", [value, missing]) = (call.func.name(), &mut call.args[..])
                    && is_float(value, schema)
                {
                    give_columns_precision(&mut [(value, schema), (missing, schema)])?;
                }
                respell(&mut call.args, schema)?;
                give_comparable_types(&mut call.args, schema)
            }
            // These would keep only as many places as their first argument has.
            "power" | "log" => as_doubles(&mut call.args, schema),
            _ => Ok(()),
        },
        Expr::InSubquery(InSubquery { expr, subquery, .. })
        | Expr::SetComparison(SetComparison { expr, subquery, .. }) => {
            compare_with_rows(expr, subquery, schema)?;
            let theirs = subquery.subquery.schema().field(0).data_type().clone();
            let wanted = types_to_compare_in(&[expr.get_type(schema)?, theirs])?;
            **expr = take(&mut **expr).cast_to(&wanted[0], schema)?;
            *subquery = cast_subquery(subquery.clone(), &wanted[1])?;
            Ok(())
        }
        _ => Ok(()),
    }
}

fn compare_with_rows(
    value: &mut Expr,
    Subquery { subquery: rows, .. }: &mut Subquery,
    schema: &DFSchema,
) -> Result<()> {
    let (selected, input) = match &**rows {
        LogicalPlan::Projection(Projection { expr, input, .. }) => (expr[0].clone(), input.clone()),
        other => (Expr::from(other.schema().qualified_field(0)), rows.clone()),
    };
    let mut theirs = selected.clone();
    compare_in_full(&mut [(value, schema), (&mut theirs, input.schema())])?;
    if theirs != selected {
        *rows = Arc::new(LogicalPlan::Projection(Projection::try_new(vec![theirs], input)?));
    }
    Ok(())
}

/// A decimal with no places may be an id, of which a double could not hold every digit.
fn has_fraction(number: &Expr, schema: &DFSchema) -> Result<bool> {
    use DataType::{Decimal128, Decimal256};
    Ok(matches!(number.get_type(schema)?, Decimal128(_, 1..) | Decimal256(_, 1..)))
}

fn prepare_aggregated(function: &str, arguments: &mut [Expr], schema: &DFSchema) -> Result<()> {
    match (function, arguments) {
        ("min" | "max", value) => respell(value, schema),
        ("avg" | "median", [number]) if has_fraction(number, schema)? => {
            as_doubles([number], schema)
        }
        ("avg", [span]) if matches!(span.get_type(schema)?, DataType::Duration(unit) if unit < TimeUnit::Microsecond) =>
        {
            *span = cast(take(span), DataType::Duration(TimeUnit::Microsecond));
            Ok(())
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

pub(crate) fn is_comparison(operator: Operator) -> bool {
    use Operator::{Eq, Gt, GtEq, IsDistinctFrom, IsNotDistinctFrom, Lt, LtEq, NotEq};
    matches!(operator, Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom)
}

fn meet<'a>(values: impl IntoIterator<Item = &'a mut Expr>, schema: &DFSchema) -> Result<()> {
    cast_together(values, schema, |types| Ok(types_to_meet_in(types)))
}

/// Prepares `values` that are only compared, so that the type in which they meet is never seen.
/// The first is compared with each of the others.
fn compare<'a>(values: impl IntoIterator<Item = &'a mut Expr>, schema: &DFSchema) -> Result<()> {
    let values = Vec::from_iter(values);
    check_no_text_meets_a_period(&values, schema)?;
    let mut values = Vec::from_iter(values.into_iter().map(|value| (value, schema)));
    compare_in_full(&mut values)?;
    give_comparable_types(values.into_iter().map(|(value, _)| value), schema)
}

/// Casts `values` to their [`types_to_compare_in`].
pub fn give_comparable_types<'a>(
    values: impl IntoIterator<Item = &'a mut Expr>,
    schema: &DFSchema,
) -> Result<()> {
    let mut values = Vec::from_iter(values);
    read_texts_as_times(&mut values, schema)?;
    cast_together(values, schema, types_to_compare_in)
}

fn cast_together<'a>(
    values: impl IntoIterator<Item = &'a mut Expr>,
    schema: &DFSchema,
    choose: fn(&[DataType]) -> Result<Vec<DataType>>,
) -> Result<()> {
    let values = Vec::from_iter(values);
    let mut types =
        values.iter().map(|value| value.get_type(schema)).collect::<Result<Vec<_>>>()?;
    take_constants_for_dates(&mut types, |place| Some(&*values[place]));
    for ((value, own), wanted) in values.into_iter().zip(&types).zip(choose(&types)?) {
        if *own != wanted {
            let exact = decimal_that_fits(value).filter(|_| wanted.is_decimal());
            *value = cast(take(value), exact.unwrap_or(wanted));
        }
    }
    Ok(())
}

/// A constant text beside a date is a date, unless it has an hour. `value_at` gives what has each type.
pub fn take_constants_for_dates<'a>(
    types: &mut [DataType],
    value_at: impl Fn(usize) -> Option<&'a Expr>,
) {
    if types.iter().map(unpacked).any(is_date) {
        for (place, own) in types.iter_mut().enumerate() {
            if value_at(place).and_then(constant_text).is_some_and(is_whole_day) {
                *own = DataType::Date32;
            }
        }
    }
}

pub(crate) fn constant_text(value: &Expr) -> Option<&str> {
    value.as_literal()?.try_as_str()?
}

/// If `value` is a short constant text, a type with room for all of its digits and no more places.
pub(crate) fn decimal_that_fits(value: &Expr) -> Option<DataType> {
    let (whole, places) = count_digits(constant_text(value)?);
    let digits = u8::try_from(whole + places).ok()?;
    let fits = (1..=DECIMAL128_MAX_PRECISION).contains(&digits);
    fits.then_some(DataType::Decimal128(digits, places as i8))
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
