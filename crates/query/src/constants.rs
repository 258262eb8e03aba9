//! Constants that have no type of their own, and so take the precision of the column that they meet.
//!
//! A 32-bit 17.3 is a little less than the double 17.3, so `mag >= 17.3` rounds its constant to 32
//! bits. Beside a long id or a long decimal, a constant keeps the digits with which it was written.

use std::convert::Infallible;
use std::mem::take;
use std::ops::ControlFlow::Continue;

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DECIMAL256_MAX_PRECISION, DataType};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Operator, lit};
use datafusion::optimizer::simplify_expressions::ExprSimplifier;
use datafusion::sql::sqlparser::ast::{self, BinaryOperator, Expr as Sql, UnaryOperator, Value};

use crate::walk::{VisitMut, visit_expressions_mut};
use crate::{is_long, unpacked};

/// The function that a statement's own casts and brackets are inside, until it is planned.
pub const NAMED: &str = "named";

/// From here on, a double cannot hold every integer.
pub const FIRST_ROUNDED: f64 = (1_u64 << f64::MANTISSA_DIGITS) as f64;

/// Gives the constants among `values` the precision of the first, with which the others are compared.
/// If that is a constant itself, it gets the precision that the others share.
pub(crate) fn give_columns_precision(values: &mut [(&mut Expr, &DFSchema)]) -> Result<()> {
    let constants = Vec::from_iter(values.iter().map(|(value, _)| untyped_constant(value)));
    if constants.iter().all(Option::is_none) {
        return Ok(());
    }
    let count = if constants[0].is_none() { 1 } else { values.len() };
    let columns = Vec::from_iter((0..count).filter(|&place| constants[place].is_none()));
    let types = columns.iter().map(|&place| stored_type(values[place].0, values[place].1));
    let mut types = types.collect::<Result<Vec<_>>>()?;
    types.dedup();
    let [column] = &types[..] else { return Ok(()) };
    let is_large =
        |number: &ScalarValue| double(number).is_some_and(|it| it.abs() >= FIRST_ROUNDED);
    let needs_digits = match column {
        DataType::Decimal64(16.., 1..) | DataType::Decimal128(16.., 1..) => true,
        DataType::Decimal256(..) => true,
        _ => is_long(column) && constants.iter().flatten().any(is_large),
    };
    for ((value, _), constant) in values.iter_mut().zip(&constants) {
        let changed = match constant {
            Some(constant) if column.is_floating() => {
                rounded(constant, column).or_else(|| rounded(constant, &DataType::Float64))
            }
            Some(ScalarValue::Float64(Some(number))) if needs_digits => {
                let is_computed = value.as_literal().is_none() && number.abs() >= FIRST_ROUNDED;
                decimal(
                    &if is_computed { format!("{number:.0}") } else { number.to_string() },
                    column,
                )
            }
            _ => None,
        };
        if let Some(changed) = changed {
            **value = lit(changed);
        }
    }
    for place in columns.into_iter().filter(|_| column.is_floating()) {
        let (value, schema) = &mut values[place];
        **value = take(*value).cast_to(column, *schema)?;
    }
    Ok(())
}

/// The number that `value` is, if it has only constants and arithmetic, and no cast of the author's.
pub(crate) fn untyped_constant(value: &Expr) -> Option<ScalarValue> {
    fn is_untyped(value: &Expr) -> bool {
        match value {
            Expr::Literal(..) => true,
            Expr::BinaryExpr(BinaryExpr { left, op, right }) => {
                // A quotient of integers stays in sight, for a statement may be refused for it.
                let keeps_fraction =
                    || right.get_type(&DFSchema::empty()).is_ok_and(|of| of.is_floating());
                op.is_numerical_operators()
                    && is_untyped(right)
                    && is_untyped(left)
                    && (*op != Operator::Divide || keeps_fraction())
            }
            Expr::Negative(number) => is_untyped(number),
            _ => within(value).is_some_and(is_untyped),
        }
    }
    let folded = is_untyped(value).then(|| folded(value))??;
    (folded.data_type().is_numeric() || folded.is_null()).then_some(folded)
}

/// The constant that `value` comes to, if it uses no column.
pub(crate) fn folded(value: &Expr) -> Option<ScalarValue> {
    match value {
        Expr::Literal(constant, _) => Some(constant.clone()),
        _ if value.any_column_refs() => None,
        _ => {
            let simplifier = ExprSimplifier::new(SimplifyContext::builder().build());
            simplifier.simplify(value.clone()).ok()?.as_literal().cloned()
        }
    }
}

/// What is inside `value`, if that is a bracket, or a cast that planning has put in.
fn within(value: &Expr) -> Option<&Expr> {
    match value {
        Expr::Cast(cast) => Some(&cast.expr),
        Expr::ScalarFunction(call) if call.name() == NAMED => {
            call.args.first().filter(|inner| !matches!(inner, Expr::Cast(_)))
        }
        _ => None,
    }
}

/// What `value` only chooses among, as `coalesce(mag, 99.9)` does. It may change the sign.
pub(crate) fn choices_of(value: &Expr) -> Vec<&Expr> {
    match value {
        Expr::Negative(number) => vec![number],
        Expr::Case(case) => {
            let thens = case.when_then_expr.iter().map(|(_, then)| then);
            thens.chain(&case.else_expr).map(Box::as_ref).collect()
        }
        Expr::ScalarFunction(call)
            if matches!(call.name(), "abs" | "coalesce" | "greatest" | "least" | "nanvl") =>
        {
            call.args.iter().collect()
        }
        _ => within(value).into_iter().collect(),
    }
}

/// The type of `value`, or of the narrow floats that it only chooses among.
pub(crate) fn stored_type(value: &Expr, schema: &DFSchema) -> Result<DataType> {
    let own = unpacked(&value.get_type(schema)?).clone();
    let (mut types, mut constants) = (Vec::new(), Vec::new());
    for choice in choices_of(value).into_iter().filter(|_| own == DataType::Float64) {
        match untyped_constant(choice) {
            Some(constant) => constants.push(constant),
            None => types.push(stored_type(choice, schema)?),
        }
    }
    types.dedup();
    let fit = |narrow| constants.iter().all(|it| it.is_null() || rounded(it, narrow).is_some());
    Ok(match &types[..] {
        [narrow] if narrow.is_floating() && fit(narrow) => narrow.clone(),
        _ => own,
    })
}

/// The double that is nearest to `number`.
pub(crate) fn double(number: &ScalarValue) -> Option<f64> {
    match *number {
        ScalarValue::Float64(number) => number,
        ScalarValue::Float32(number) => number.map(f64::from),
        ScalarValue::Int64(whole) => whole.map(|whole| whole as f64),
        ScalarValue::Float16(number) => number.map(f64::from),
        _ => number.cast_to(&DataType::Utf8).ok()?.try_as_str()??.parse().ok(),
    }
}

/// `number` as such a `float`, unless it would become zero or infinite.
fn rounded(number: &ScalarValue, float: &DataType) -> Option<ScalarValue> {
    let given = double(number)?;
    let rounded = ScalarValue::from(given).cast_to(float).ok()?;
    let size = double(&rounded)?.abs();
    let fits = size.is_finite() == given.is_finite() && (size == 0.0) == (given == 0.0);
    // A plan's encoding has no constants of 16 bits.
    let sent = if *float == DataType::Float16 { &DataType::Float32 } else { float };
    rounded.cast_to(sent).ok().filter(|_| fits)
}

/// These `digits` as a decimal, if there is one that holds them and every value of `column` too.
fn decimal(digits: &str, column: &DataType) -> Option<ScalarValue> {
    use DataType::{Decimal64, Decimal128, Decimal256};
    let (whole, places) = count_digits(digits);
    let (own_digits, own_places) = match *column {
        Decimal64(digits, places) | Decimal128(digits, places) | Decimal256(digits, places) => {
            (usize::from(digits), usize::try_from(places).ok()?)
        }
        _ => (u64::MAX.ilog10() as usize + 1, 0),
    };
    let places = places.max(own_places);
    let wanted = match u8::try_from(whole.max(own_digits - own_places) + places).ok()? {
        all @ ..=DECIMAL128_MAX_PRECISION => Decimal128(all, places as i8),
        all @ ..=DECIMAL256_MAX_PRECISION => Decimal256(all, places as i8),
        _ => return None,
    };
    ScalarValue::from(digits).cast_to(&wanted).ok()
}

/// How many characters a `number` has before its point and after it, besides its sign.
pub(crate) fn count_digits(number: &str) -> (usize, usize) {
    let number = number.trim().trim_start_matches(['+', '-']);
    let (whole, places) = number.split_once('.').unwrap_or((number, ""));
    (whole.len(), places.len())
}

/// Makes a decimal of each compared constant that has more digits than the parser's double would keep.
pub fn keep_written_digits(syntax: &mut impl VisitMut) {
    replace_compared(syntax, |value| plain_digits(value).and_then(as_decimal_if_long));
}

/// Makes a plain constant of each compared `DECIMAL '17.3'`, which is how a decimal is bound, if a
/// double keeps its digits. It then takes the precision of its column as 17.3 does.
pub fn untype_compared_decimals(syntax: &mut impl VisitMut) {
    replace_compared(syntax, |value| {
        let Sql::TypedString(typed) = value else { return None };
        let ast::DataType::Decimal(ast::ExactNumberInfo::PrecisionAndScale(_, scale)) =
            typed.data_type
        else {
            return None;
        };
        let text = typed.value.clone().into_string()?;
        let digits = text.strip_prefix('-').unwrap_or(&text);
        let (whole, places) = digits.split_once('.')?;
        let is_plain =
            [whole, places].iter().all(|it| it.bytes().all(|byte| byte.is_ascii_digit()));
        let is_short = whole.len() + places.trim_end_matches('0').len() <= f64::DIGITS as usize;
        let number = Sql::value(Value::Number(digits.to_owned(), false));
        (is_plain && is_short && places.len() as i64 <= scale).then(|| match digits == text {
            true => number,
            false => Sql::UnaryOp { op: UnaryOperator::Minus, expr: number.into() },
        })
    });
}

fn replace_compared(syntax: &mut impl VisitMut, replacement: impl Fn(&Sql) -> Option<Sql>) {
    use BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
    let Continue(()) = visit_expressions_mut(syntax, |test| {
        let compared: Vec<&mut Sql> = match test {
            Sql::BinaryOp { left, op: Eq | NotEq | Lt | LtEq | Gt | GtEq, right }
            | Sql::IsDistinctFrom(left, right)
            | Sql::IsNotDistinctFrom(left, right) => vec![left, right],
            Sql::Between { expr, low, high, .. } => vec![expr, low, high],
            Sql::InList { expr, list, .. } => list.iter_mut().chain([&mut **expr]).collect(),
            Sql::Case { operand: Some(_), conditions, .. } => {
                conditions.iter_mut().map(|choice| &mut choice.condition).collect()
            }
            _ => Vec::new(),
        };
        for value in compared {
            if let Some(other) = replacement(value) {
                *value = other;
            }
        }
        Continue::<Infallible>(())
    });
}

fn as_decimal_if_long(number: String) -> Option<Sql> {
    let significant = |text: &str| text.replace(['-', '.'], "").trim_matches('0').to_owned();
    let kept = number.parse::<f64>().ok().filter(|_| number.contains('.'))?.to_string();
    let (whole, places) = count_digits(&number);
    let size = ast::ExactNumberInfo::PrecisionAndScale((whole + places) as u64, places as i64);
    let fits = whole + places <= DECIMAL128_MAX_PRECISION.into();
    (fits && significant(&kept) != significant(&number)).then(|| Sql::Cast {
        kind: ast::CastKind::Cast,
        expr: Box::new(Sql::value(Value::SingleQuotedString(number))),
        data_type: ast::DataType::Decimal(size),
        array: false,
        format: None,
    })
}

/// The text of `number`, if it is a constant with no exponent.
pub fn plain_digits(number: &Sql) -> Option<String> {
    match number {
        Sql::Value(constant) => match &constant.value {
            Value::Number(digits, _) if !digits.contains(['e', 'E']) => Some(digits.clone()),
            _ => None,
        },
        Sql::UnaryOp { op: UnaryOperator::Minus, expr } => {
            let digits = plain_digits(expr)?;
            Some(digits.strip_prefix('-').map_or_else(|| format!("-{digits}"), str::to_owned))
        }
        Sql::Nested(inner) | Sql::UnaryOp { op: UnaryOperator::Plus, expr: inner } => {
            plain_digits(inner)
        }
        _ => None,
    }
}
