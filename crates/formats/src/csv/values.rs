//! Which types can hold a field without changing it, and the columns of those types.

use std::sync::Arc;

use arrow::array::{
    ArrayRef, BooleanBuilder, Float64Builder, Int64Builder, PrimitiveBuilder, StringBuilder,
    UInt64Builder,
};
use arrow::datatypes::{ArrowPrimitiveType, DataType};

/// What has been true of every field of a column so far, as a set of bits.
#[derive(Clone, Copy)]
pub(crate) struct Fit(u16);

const SIGNED: u16 = 1;
const UNSIGNED: u16 = 2;
const WHOLE: u16 = 4;
const FLOAT: u16 = 8;
const BOOLEAN: u16 = 16;
/// As integers, `+12` and `12` would become the same, so a column of them must keep to one style.
const NEVER_PLUS: u16 = 32;
const ALWAYS_PLUS: u16 = 64;
/// A placeholder fits every type. A column has just these bits if it has nothing but placeholders.
const PLACEHOLDER: u16 = 255;

/// Whether `field` is a usual word for a missing value. Among numbers or booleans it is null, but in
/// a column of text it may be a real value, and is kept.
pub(crate) fn is_placeholder(field: &str) -> bool {
    matches!(field, "null" | "NULL" | "Null" | "None" | "NA" | "N/A" | "n/a" | "\\N" | "--")
}

impl Fit {
    /// The fit of a column with no values.
    pub(crate) const ANY: Self = Self(u16::MAX);
    pub(crate) const ONLY_TEXT: Self = Self(0);

    pub(crate) fn admit(&mut self, field: &str) {
        if self.0 != 0 && !field.is_empty() {
            self.0 &= fit_of(field);
        }
    }

    pub(super) fn merge(&mut self, other: Self) {
        self.0 &= other.0;
    }

    pub(crate) fn data_type(self) -> DataType {
        let all = |bit| self.0 & bit != 0;
        let has_one_style = all(NEVER_PLUS) || all(ALWAYS_PLUS);
        if self.0 == PLACEHOLDER {
            DataType::Utf8
        } else if all(SIGNED) && has_one_style {
            DataType::Int64
        } else if all(UNSIGNED) && has_one_style {
            DataType::UInt64
        } else if all(FLOAT) && !all(WHOLE) {
            DataType::Float64
        } else if all(BOOLEAN) {
            DataType::Boolean
        } else {
            DataType::Utf8
        }
    }
}

fn fit_of(field: &str) -> u16 {
    let bit_if = |holds: bool, bit: u16| if holds { bit } else { 0 };
    let digits = field.strip_prefix(['-', '+']).unwrap_or(field).as_bytes();
    if !digits.iter().all(u8::is_ascii_digit) {
        return match field.parse::<f64>() {
            // `12e345` is a name. Only `inf` and `nan`, spelt out, may be other than finite.
            Ok(value) => bit_if(value.is_finite() || digits[0].is_ascii_alphabetic(), FLOAT),
            Err(_) if is_placeholder(field) => PLACEHOLDER,
            Err(_) => bit_if(boolean(field).is_some(), BOOLEAN),
        };
    }
    match (digits, field.parse::<i128>()) {
        // As a number, `007` would lose its zeros and become the same as `7`.
        ([b'0', _, ..], _) | (_, Err(_)) => 0,
        // Only a float keeps this sign, which matters in the degrees of a declination.
        _ if field == "-0" => FLOAT,
        (_, Ok(value)) => {
            let size = value.unsigned_abs();
            let float_holds_it =
                size.leading_zeros() + size.trailing_zeros() + f64::MANTISSA_DIGITS >= u128::BITS;
            WHOLE
                | bit_if(i64::try_from(value).is_ok(), SIGNED)
                | bit_if(u64::try_from(value).is_ok() && !field.starts_with('-'), UNSIGNED)
                | bit_if(float_holds_it, FLOAT)
                | bit_if(!field.starts_with('+'), NEVER_PLUS)
                | bit_if(field.starts_with('+') || value <= 0, ALWAYS_PLUS)
        }
    }
}

fn boolean(field: &str) -> Option<bool> {
    match field {
        "true" | "True" | "TRUE" => Some(true),
        "false" | "False" | "FALSE" => Some(false),
        _ => None,
    }
}

/// A column that is being filled.
pub(super) enum Column {
    Signed(Int64Builder),
    Unsigned(UInt64Builder),
    Float(Float64Builder),
    Boolean(BooleanBuilder),
    Text(StringBuilder),
}

impl Column {
    pub(super) fn new(data_type: &DataType, rows: usize) -> Self {
        match data_type {
            DataType::Int64 => Self::Signed(Int64Builder::with_capacity(rows)),
            DataType::UInt64 => Self::Unsigned(UInt64Builder::with_capacity(rows)),
            DataType::Float64 => Self::Float(Float64Builder::with_capacity(rows)),
            DataType::Boolean => Self::Boolean(BooleanBuilder::with_capacity(rows)),
            _ => Self::Text(StringBuilder::with_capacity(rows, rows)),
        }
    }

    /// Appends a field, or returns `None` if it is not of this column's type.
    pub(super) fn push(&mut self, field: &str) -> Option<()> {
        let is_null = field.is_empty() || (!matches!(self, Self::Text(_)) && is_placeholder(field));
        let field = (!is_null).then_some(field);
        match self {
            Self::Signed(column) => push_number(column, field)?,
            Self::Unsigned(column) => push_number(column, field)?,
            Self::Float(column) => push_number(column, field)?,
            Self::Boolean(column) => match field {
                Some(field) => column.append_value(boolean(field)?),
                None => column.append_null(),
            },
            Self::Text(column) => column.append_option(field),
        }
        Some(())
    }

    pub(super) fn finish(self) -> ArrayRef {
        match self {
            Self::Signed(mut column) => Arc::new(column.finish()),
            Self::Unsigned(mut column) => Arc::new(column.finish()),
            Self::Float(mut column) => Arc::new(column.finish()),
            Self::Boolean(mut column) => Arc::new(column.finish()),
            Self::Text(mut column) => Arc::new(column.finish()),
        }
    }
}

fn push_number<T: ArrowPrimitiveType<Native: std::str::FromStr>>(
    column: &mut PrimitiveBuilder<T>,
    field: Option<&str>,
) -> Option<()> {
    column.append_option(field.map(str::parse).transpose().ok()?);
    Some(())
}
