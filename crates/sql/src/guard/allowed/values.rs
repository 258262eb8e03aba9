//! Expressions: their operators, their constants, and the types that they may be cast to.

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, CaseWhen, CastKind, CeilFloorKind, CharLengthUnits, CharacterLength, DataType,
    DateTimeField, ExactNumberInfo, Expr, Interval, TimezoneInfo, TypedString, UnaryOperator,
    Value, ValueWithSpan,
};
use skyweave_error::{Result, invalid};

use super::calls::check_call;
use super::{REWRITE, constant, refuse, refuse_text};
use crate::guard::types::nested_cast;

/// Of DataFusion's widest decimal. It would take a larger number modulo 256.
const MOST_DIGITS: u64 = 76;

pub(super) fn check_value(value: &Expr) -> Result<()> {
    use {Expr as E, UnaryOperator as U};
    match value {
        E::Identifier(_) | E::CompoundIdentifier(_) | E::Nested(_) => Ok(()),
        E::Value(constant) => check_constant(constant, false),
        E::Function(call) => check_call(call),

        E::UnaryOp { op: U::Minus, expr } if let E::Value(constant) = &**expr => {
            check_constant(constant, true)
        }
        E::UnaryOp { op: U::Plus | U::Minus | U::Not, expr: _ } => Ok(()),
        E::BinaryOp { left, op, right } => check_operation(left, op, right),
        E::IsNull(_) | E::IsNotNull(_) | E::IsDistinctFrom(_, _) | E::IsNotDistinctFrom(_, _) => {
            Ok(())
        }
        E::IsTrue(_) | E::IsNotTrue(_) | E::IsFalse(_) | E::IsNotFalse(_) => Ok(()),
        E::InList { expr, list: _, negated: _ }
        | E::InSubquery { expr, subquery: _, negated: _ }
        | E::Between { expr, negated: _, low: _, high: _ }
        | E::Like { negated: _, any: false, expr, pattern: _, escape_char: _ }
        | E::ILike { negated: _, any: false, expr, pattern: _, escape_char: _ } => {
            check_tested(expr)
        }
        E::Case { case_token: _, end_token: _, operand: _, conditions, else_result: _ } => {
            conditions.iter().try_for_each(|CaseWhen { condition: _, result: _ }| Ok(()))
        }

        E::Subquery(_) | E::Exists { subquery: _, negated: _ } => Ok(()),
        E::AnyOp { left: _, compare_op, right, is_some: _ }
        | E::AllOp { left: _, compare_op, right }
            if is_comparison(compare_op) && matches!(**right, E::Subquery(_)) =>
        {
            Ok(())
        }

        E::Cast {
            kind: CastKind::Cast | CastKind::DoubleColon | CastKind::TryCast | CastKind::SafeCast,
            expr: _,
            data_type,
            array: false,
            format: None,
        }
        | E::TypedString(TypedString { data_type, value: _, uses_odbc_syntax: false }) => {
            check_type(data_type)
        }
        E::Interval(interval) => check_interval(interval),

        E::Extract { field, syntax: _, expr: _ } if is_part_of_time(field) => Ok(()),
        E::Ceil { expr: _, field } | E::Floor { expr: _, field }
            if *field == CeilFloorKind::DateTimeField(DateTimeField::NoDateTime) =>
        {
            Ok(())
        }
        E::Position { expr: _, r#in: _ }
        | E::Substring { expr: _, substring_from: _, substring_for: _, special: _, shorthand: _ }
        | E::Trim { trim_where: _, trim_what: _, expr: _, trim_characters: None } => Ok(()),

        _ => refuse_text(value, REWRITE),
    }
}

fn check_constant(constant: &ValueWithSpan, is_negated: bool) -> Result<()> {
    let last_id = if is_negated { i64::MIN.unsigned_abs() } else { u64::MAX };
    // It would be read as a double, which the last of the ids round to as well.
    let rounds_to_an_id = |size: u128| size > last_id.into() && size as f64 <= last_id as f64;
    match &constant.value {
        Value::Number(digits, _) if digits.parse().is_ok_and(rounds_to_an_id) => Err(invalid!(
            "{digits:.40} does not fit in 64 bits; write it in quotes, and CAST it to DECIMAL(38, 0)"
        )),
        Value::Number(_, _) | Value::SingleQuotedString(_) | Value::Boolean(_) | Value::Null => {
            Ok(())
        }
        _ => refuse_text(constant, "write a number, or a string in single quotes"),
    }
}

fn check_operation(left: &Expr, operator: &BinaryOperator, right: &Expr) -> Result<()> {
    use BinaryOperator as O;
    let is_of_other_bits = |operand: &Expr| {
        matches!(operand, Expr::BinaryOp { left: _, op, right: _ }
            if on_bits(op).is_some_and(|other| Some(other) != on_bits(operator)))
    };
    match operator {
        O::Plus | O::Minus | O::Multiply | O::Divide | O::Modulo | O::And | O::Or => Ok(()),
        // Only ADQL's tokens have it.
        O::StringConcat => Ok(()),
        O::BitwiseXor => Err(invalid!(
            "^ is a power in some dialects and exclusive or in others; write power(x, 2) for a square, (1 << 35) for a whole power of two, or (a | b) - (a & b) for exclusive or"
        )),
        _ if is_comparison(operator) => Ok(()),
        _ if on_bits(operator).is_none() => refuse_text(operator, REWRITE),
        // The parser would take `flags >> 3 & 1` for `flags >> (3 & 1)`, as no other does.
        _ if is_of_other_bits(left) || is_of_other_bits(right) => Err(invalid!(
            "a mix of &, | and shifts needs brackets; write it as in '(flags >> 3) & 1'"
        )),
        _ => Ok(()),
    }
}

/// Which operation on bits `operator` is. The shifts count as one.
fn on_bits(operator: &BinaryOperator) -> Option<&BinaryOperator> {
    use BinaryOperator as O;
    match operator {
        O::PGBitwiseShiftRight => Some(&O::PGBitwiseShiftLeft),
        O::PGBitwiseShiftLeft | O::BitwiseAnd | O::BitwiseOr => Some(operator),
        _ => None,
    }
}

fn is_comparison(operator: &BinaryOperator) -> bool {
    use BinaryOperator as O;
    matches!(operator, O::Eq | O::NotEq | O::Lt | O::LtEq | O::Gt | O::GtEq)
}

/// The parser would take `a = b IN (c)` for `(a = b) IN (c)`, where PostgreSQL tests `b`.
fn check_tested(value: &Expr) -> Result<()> {
    match value {
        Expr::BinaryOp { left: _, op, right: _ } if is_comparison(op) => Err(invalid!(
            "a comparison before IN, BETWEEN or LIKE needs brackets; write it as in 'a = (b IN (1, 2))'"
        )),
        _ => Ok(()),
    }
}

fn check_type(wanted: &DataType) -> Result<()> {
    use {DataType as T, ExactNumberInfo as Digits, TimezoneInfo as Zone};
    match wanted {
        T::Boolean | T::Bool | T::Bytea => Ok(()),
        T::TinyInt(None) | T::SmallInt(None) | T::Int(None) | T::Integer(None) => Ok(()),
        T::BigInt(None) | T::Int2(None) | T::Int4(None) | T::Int8(None) => Ok(()),
        T::TinyIntUnsigned(None) | T::SmallIntUnsigned(None) | T::IntUnsigned(None) => Ok(()),
        T::IntegerUnsigned(None) | T::BigIntUnsigned(None) => Ok(()),
        T::Real | T::Float4 | T::Float(Digits::None | Digits::Precision(1..=53)) => Ok(()),
        T::Double(Digits::None) | T::DoublePrecision | T::Float8 => Ok(()),
        T::Decimal(digits) | T::Numeric(digits)
            if matches!(
                digits,
                Digits::None
                    | Digits::Precision(1..=MOST_DIGITS)
                    | Digits::PrecisionAndScale(1..=MOST_DIGITS, 0..=127)
            ) =>
        {
            Ok(())
        }
        T::Text | T::String(None) => Ok(()),
        T::Char(length) | T::Varchar(length)
            if matches!(
                length,
                None | Some(
                    CharacterLength::Max
                        | CharacterLength::IntegerLength {
                            length: _,
                            unit: None | Some(CharLengthUnits::Characters)
                        }
                )
            ) =>
        {
            Ok(())
        }
        T::Date | T::Interval { fields: None, precision: None } => Ok(()),
        T::Time(None, Zone::None | Zone::WithoutTimeZone)
        | T::Timestamp(None | Some(0 | 3 | 6 | 9), Zone::None | Zone::WithoutTimeZone) => Ok(()),

        T::Timestamp(_, Zone::Tz | Zone::WithTimeZone) => {
            refuse("cast to a time with a zone", "compare the column with a plain string")
        }
        // These may be too deep to write out.
        T::Array(_) | T::Struct(_, _) => Err(nested_cast()),
        _ => refuse_text(wanted, "write a type such as BIGINT, DOUBLE, DECIMAL(38, 0) or TEXT"),
    }
}

fn check_interval(interval: &Interval) -> Result<()> {
    let is_amount = |amount: &Value| match amount {
        Value::SingleQuotedString(text) => text.trim().parse::<f64>().is_ok(),
        other => matches!(other, Value::Number(_, _)),
    };
    match interval {
        Interval {
            value,
            leading_field: unit,
            leading_precision: None,
            last_field: None,
            fractional_seconds_precision: None,
        } if matches!(**value, Expr::Value(_)) && unit.is_none()
            || constant(value).is_some_and(is_amount) =>
        {
            Ok(())
        }
        _ => refuse_text(interval, "write it as in INTERVAL '1 day 2 hours'"),
    }
}

fn is_part_of_time(part: &DateTimeField) -> bool {
    use DateTimeField as F;
    matches!(part, F::Year | F::Years | F::Isoyear | F::Quarter | F::Month | F::Months)
        || matches!(part, F::Week(None) | F::Weeks | F::Day | F::Days | F::Doy | F::Dow | F::Isodow)
        || matches!(part, F::Hour | F::Hours | F::Minute | F::Minutes | F::Second | F::Seconds)
        || matches!(part, F::Millisecond | F::Milliseconds | F::Microsecond | F::Microseconds)
        || matches!(part, F::Nanosecond | F::Nanoseconds | F::Epoch)
}
