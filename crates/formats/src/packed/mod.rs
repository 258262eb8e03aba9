//! Columns as FITS and VOTable keep them: in each row, some big-endian elements of one type.

mod pack;
mod unpack;

pub(crate) use pack::{flatten, has_null_elements};

use std::ops::Range;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, FieldRef};

/// The type of what a column is made of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Element {
    /// `T` or `F`. Anything else is null.
    Logical,
    Integer {
        bytes: usize,
        is_signed: bool,
    },
    /// NaN is null.
    Float {
        bytes: usize,
    },
    /// A byte of UTF-8, or of Latin-1 in old files.
    Char,
    /// A unit of UTF-16.
    WideChar,
}

impl Element {
    pub(crate) const BYTE: Self = Self::Integer { bytes: 1, is_signed: false };

    pub(crate) const fn signed(bytes: usize) -> Self {
        Self::Integer { bytes, is_signed: true }
    }

    pub(crate) fn bytes(self) -> usize {
        match self {
            Self::Logical | Self::Char => 1,
            Self::WideChar => 2,
            Self::Integer { bytes, .. } | Self::Float { bytes } => bytes,
        }
    }

    pub(crate) fn is_text(self) -> bool {
        matches!(self, Self::Char | Self::WideChar)
    }

    /// The integers that this can be. There are none unless it is one.
    pub(crate) fn range(self) -> Range<i128> {
        match self {
            Self::Integer { bytes, is_signed: true } => -1 << (8 * bytes - 1)..1 << (8 * bytes - 1),
            Self::Integer { bytes, is_signed: false } => 0..1 << (8 * bytes),
            _ => 0..0,
        }
    }

    /// The integer that one element holds.
    pub(crate) fn integer(self, bytes: &[u8]) -> i128 {
        let unsigned = i128::from(bytes.iter().fold(0, |sum, &byte| sum << 8 | u64::from(byte)));
        let Range { start, end } = self.range();
        if unsigned < end { unsigned } else { unsigned + 2 * start }
    }

    pub(crate) fn data_type(self) -> DataType {
        let by_size = |types: [DataType; 4]| types[self.bytes().ilog2() as usize].clone();
        use DataType::*;
        match self {
            Self::Logical => Boolean,
            Self::Integer { is_signed: true, .. } => by_size([Int8, Int16, Int32, Int64]),
            Self::Integer { .. } => by_size([UInt8, UInt16, UInt32, UInt64]),
            Self::Float { bytes: 4 } => Float32,
            Self::Float { .. } => Float64,
            Self::Char | Self::WideChar => Utf8,
        }
    }
}

/// What each row of a column holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Shape {
    pub(crate) element: Element,
    /// The fixed lengths, innermost first and none of them zero. For text the first is that of a
    /// string, and with none a row is one string.
    pub(crate) lengths: Vec<usize>,
    /// Whether there is one more length outside those, which differs from row to row.
    pub(crate) varies: bool,
    /// The integer that stands for null, or the bits of a float that does so beside NaN.
    pub(crate) null: Option<i128>,
}

impl Shape {
    /// The most that a row may take, so that a header alone cannot claim much memory.
    pub(crate) const ROW_BYTES: usize = 16 << 20;
    const DIMENSIONS: usize = 16;

    /// The bytes of a row or, if it varies, of each of its items.
    pub(crate) fn fixed_bytes(&self) -> usize {
        self.lengths.iter().fold(self.element.bytes(), |bytes, &n| bytes.saturating_mul(n))
    }

    /// Whether this is within bounds. One that a file declares must be asked before it is used.
    pub(crate) fn is_sound(&self) -> bool {
        self.lengths.len() <= Self::DIMENSIONS
            && (1..=Self::ROW_BYTES).contains(&self.fixed_bytes())
    }

    pub(crate) fn is_string(&self) -> bool {
        self.element.is_text() && self.lengths.len() + usize::from(self.varies) <= 1
    }

    pub(crate) fn is_scalar(&self) -> bool {
        self.lengths.is_empty() && !self.varies
    }

    /// The lengths of the fixed lists that a row becomes, innermost first.
    fn list_lengths(&self) -> &[usize] {
        self.lengths.get(usize::from(self.element.is_text())..).unwrap_or_default()
    }

    pub(crate) fn data_type(&self) -> DataType {
        let fixed = self.list_lengths().iter().fold(self.element.data_type(), |inner, &length| {
            DataType::FixedSizeList(item(inner), length as i32)
        });
        if self.varies && !self.is_string() { DataType::List(item(fixed)) } else { fixed }
    }
}

fn item(data_type: DataType) -> FieldRef {
    Arc::new(Field::new_list_field(data_type, true))
}

/// Some rows of one column.
#[derive(Default)]
pub(crate) struct Packed {
    pub(crate) bytes: Vec<u8>,
    ends: Vec<usize>,
    is_valid: Vec<bool>,
}

impl Packed {
    /// Makes a row of the bytes that have been added since the last. They must fit the column's
    /// shape even if the row is null, except that a string may have any length.
    pub(crate) fn end_row(&mut self, is_valid: bool) {
        self.ends.push(self.bytes.len());
        self.is_valid.push(is_valid);
    }

    pub(crate) fn row(&self, row: usize) -> &[u8] {
        &self.bytes[row.checked_sub(1).map_or(0, |last| self.ends[last])..self.ends[row]]
    }

    pub(crate) fn is_valid(&self, row: usize) -> bool {
        self.is_valid[row]
    }

    /// Adds or takes away half the range of each integer.
    pub(crate) fn flip_signs(&mut self, element: Element) {
        self.bytes.iter_mut().step_by(element.bytes()).for_each(|highest| *highest ^= 128);
    }

    /// Adds `count` logicals from bits, of which each byte's highest is its first.
    pub(crate) fn add_bits(&mut self, bits: &[u8], count: usize) {
        let logical = |bit: usize| if bits[bit / 8] << (bit % 8) >= 128 { b'T' } else { b'F' };
        self.bytes.extend((0..count).map(logical));
    }
}
