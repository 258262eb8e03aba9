//! Which types can hold a field without changing it, and the columns of those types.

use std::sync::Arc;

use arrow::array::{
    ArrayRef, BooleanBuilder, Float64Builder, Int64Builder, PrimitiveBuilder, StringBuilder,
    UInt64Builder,
};
use arrow::datatypes::{ArrowPrimitiveType, DataType};

/// What has been true of every field of a column so far, as a set of bits.
#[derive(Clone, Copy)]
pub(crate) struct Fit(u8);

const SIGNED: u8 = 1;
const UNSIGNED: u8 = 2;
const WHOLE: u8 = 4;
const FLOAT: u8 = 8;
const BOOLEAN: u8 = 16;

impl Fit {
    /// The fit of a column with no values.
    pub(crate) const ANY: Self = Self(u8::MAX);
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
        if all(SIGNED) {
            DataType::Int64
        } else if all(UNSIGNED) {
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

fn fit_of(field: &str) -> u8 {
    let bit_if = |holds: bool, bit: u8| if holds { bit } else { 0 };
    let digits = field.strip_prefix(['-', '+']).unwrap_or(field).as_bytes();
    if !digits.iter().all(u8::is_ascii_digit) {
        return match field.parse::<f64>() {
            // `12e345` is a name. Only `inf` and `nan`, spelt out, may be other than finite.
            Ok(value) => bit_if(value.is_finite() || digits[0].is_ascii_alphabetic(), FLOAT),
            Err(_) => bit_if(boolean(field).is_some(), BOOLEAN),
        };
    }
    match (digits, field.parse::<i128>()) {
        // As a number, `007` would lose its zeros and become the same as `7`.
        ([b'0', _, ..], _) | (_, Err(_)) => 0,
        (_, Ok(value)) => {
            let size = value.unsigned_abs();
            let float_holds_it =
                size.leading_zeros() + size.trailing_zeros() + f64::MANTISSA_DIGITS >= u128::BITS;
            WHOLE
                | bit_if(i64::try_from(value).is_ok(), SIGNED)
                | bit_if(u64::try_from(value).is_ok() && !field.starts_with('-'), UNSIGNED)
                | bit_if(float_holds_it, FLOAT)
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
        let field = Some(field).filter(|field| !field.is_empty());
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
