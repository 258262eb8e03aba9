//! The type of a stored column, in a byte or two, and numbers of any type as ordinals.
//!
//! A number's ordinal is an unsigned integer with the same bits rearranged, so that the order of
//! ordinals is the order of the numbers. One codec and one index then serve every type.

use std::io;
use std::sync::Arc;

use arrow::array::{Array, ArrayData, ArrayRef, PrimitiveArray, make_array};
use arrow::buffer::{Buffer, MutableBuffer, NullBuffer};
use arrow::datatypes::{
    ArrowPrimitiveType, DataType, Float32Type, Float64Type, Int64Type, UInt64Type,
};
use serde::{Deserialize, Serialize};

use crate::codec::misshapen;
use crate::vectors::{bounds, update, vectorised};

/// Packs name these types by their place here, so new ones go at the end.
static LISTED: [DataType; 13] = {
    use DataType::*;
    [
        Boolean, Utf8, Int8, Int16, Int32, Int64, UInt8, UInt16, UInt32, UInt64, Float32, Float64,
        Null,
    ]
};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Kind {
    Listed(u8),
    /// Numbers with a unit, a zone or a scale, as Arrow spells their type.
    Named(Box<str>),
    /// Each block is an Arrow stream, which says its own type.
    Streams,
}

impl Kind {
    pub(crate) fn of(data_type: &DataType) -> Self {
        if let Some(place) = LISTED.iter().position(|listed| listed == data_type) {
            return Self::Listed(place as u8);
        }
        let name = Number::of(data_type).map(|_| data_type.to_string());
        let name = name.filter(|name| name.parse::<DataType>().is_ok_and(|it| it == *data_type));
        name.map_or(Self::Streams, |name| Self::Named(name.into()))
    }

    pub(crate) fn data_type(&self) -> io::Result<Option<DataType>> {
        match self {
            Self::Listed(place) => LISTED.get(usize::from(*place)).cloned(),
            Self::Named(name) => name.parse().ok(),
            Self::Streams => return Ok(None),
        }
        .map(Some)
        .ok_or_else(misshapen)
    }
}

/// How the numbers of a type lie in memory.
#[derive(Clone, Copy)]
pub(crate) struct Number {
    pub(crate) width: usize,
    class: Class,
}

#[derive(Clone, Copy, PartialEq)]
enum Class {
    Unsigned,
    Signed,
    Float,
}

/// Runs `$body` with `$word` as the unsigned type of so many bytes.
macro_rules! by_width {
    ($width:expr, $word:ident => $body:expr) => {
        by_width!($width, $word => $body; 1 u8, 2 u16, 4 u32, _ u64)
    };
    ($width:expr, $word:ident => $body:expr; $($bytes:tt $type:ty),*) => {
        match $width {
            $($bytes => {
                type $word = $type;
                $body
            })*
        }
    };
}

impl Number {
    pub(crate) const SINGLE: Self = Self { width: 4, class: Class::Float };
    pub(crate) const DOUBLE: Self = Self { width: 8, class: Class::Float };

    pub(crate) fn of(data_type: &DataType) -> Option<Self> {
        let class = match data_type {
            DataType::Float16 | DataType::Interval(_) => return None,
            DataType::Float32 | DataType::Float64 => Class::Float,
            other if other.is_unsigned_integer() => Class::Unsigned,
            _ => Class::Signed,
        };
        data_type.primitive_width().filter(|&width| width <= 8).map(|width| Self { width, class })
    }

    pub(crate) fn is_float(self) -> bool {
        self.class == Class::Float
    }

    #[inline(always)]
    fn sign(self) -> u64 {
        1 << (8 * self.width - 1)
    }

    /// Which bits differ between a number and its ordinal.
    #[inline(always)]
    fn flipped(self, is_negative: bool) -> u64 {
        let always = if self.class == Class::Unsigned { 0 } else { self.sign() };
        let if_negative = if self.class == Class::Float { self.sign() - 1 } else { 0 };
        always | if is_negative { if_negative } else { 0 }
    }

    #[inline(always)]
    fn ordinal(self, bits: u64) -> u64 {
        bits ^ self.flipped(bits & self.sign() != 0)
    }

    #[inline(always)]
    fn bits(self, ordinal: u64) -> u64 {
        ordinal ^ self.flipped(ordinal & self.sign() == 0)
    }

    #[inline(always)]
    pub(crate) fn float(self, ordinal: u64) -> f64 {
        let bits = self.bits(ordinal);
        if self.width == 4 { f32::from_bits(bits as u32).into() } else { f64::from_bits(bits) }
    }

    #[inline(always)]
    pub(crate) fn of_float(self, float: f64) -> u64 {
        self.ordinal(if self.width == 4 {
            (float as f32).to_bits().into()
        } else {
            float.to_bits()
        })
    }

    /// The bytes of an array's values.
    pub(crate) fn bytes(self, array: &dyn Array) -> Buffer {
        let data = array.to_data();
        data.buffers()[0].slice_with_length(data.offset() * self.width, data.len() * self.width)
    }

    /// The least and the greatest of an array's [ordinals](Self::ordinals).
    #[allow(clippy::useless_conversion, reason = "one of the widths is that of an ordinal")]
    pub(crate) fn bounds(self, array: &dyn Array) -> (u64, u64) {
        if array.null_count() > 0 {
            return bounds(&self.ordinals(array));
        }
        let bytes = self.bytes(array);
        by_width!(self.width, Word => {
            let values = bytes.typed_data::<Word>();
            vectorised!({
                let (mut least, mut greatest) = (u64::MAX, 0);
                for &bits in values {
                    let ordinal = self.ordinal(bits.into());
                    (least, greatest) = (least.min(ordinal), greatest.max(ordinal));
                }
                (least, greatest)
            })
        })
    }

    /// A null gets the ordinal of a neighbour, so whatever lay under it changes no stored byte.
    #[allow(clippy::useless_conversion, reason = "one of the widths is that of an ordinal")]
    pub(crate) fn ordinals(self, array: &dyn Array) -> Vec<u64> {
        let bytes = self.bytes(array);
        let mut ordinals = vec![0; array.len()];
        by_width!(self.width, Word => {
            update(&mut ordinals, bytes.typed_data::<Word>(), move |_, bits| self.ordinal(bits.into()))
        });
        if let Some(nulls) = array.nulls().filter(|nulls| nulls.null_count() > 0) {
            let first = nulls.valid_indices().next().map_or(0, |row| ordinals[row]);
            for row in (!nulls.inner()).set_indices() {
                ordinals[row] = if row == 0 { first } else { ordinals[row - 1] };
            }
        }
        ordinals
    }

    /// Appends the numbers at some `places` of `from` to `values`.
    pub(crate) fn pick(
        self,
        from: &MutableBuffer,
        places: impl Iterator<Item = usize>,
        values: &mut MutableBuffer,
    ) {
        by_width!(self.width, Word => {
            let from = from.typed_data::<Word>();
            values.extend(places.map(|place| from[place]))
        })
    }

    pub(crate) fn append(self, ordinals: &[u64], values: &mut MutableBuffer) {
        let start = values.len() / self.width;
        values.extend_zeros(ordinals.len() * self.width);
        by_width!(self.width, Word => {
            let values = &mut values.typed_data_mut::<Word>()[start..];
            update(values, ordinals, move |_, ordinal| self.bits(ordinal) as Word)
        })
    }
}

/// An array of `rows`, once Arrow has checked that its buffers make one.
pub(crate) fn array_of(
    data_type: DataType,
    rows: usize,
    buffers: Vec<Buffer>,
    nulls: Option<NullBuffer>,
) -> io::Result<ArrayRef> {
    /// Numbers need no checking, which would cost more than reading a few of them.
    fn numbers<T: ArrowPrimitiveType>(
        mut buffers: Vec<Buffer>,
        nulls: Option<NullBuffer>,
    ) -> io::Result<ArrayRef> {
        let nulls = nulls.filter(|nulls| nulls.null_count() > 0);
        let array = PrimitiveArray::<T>::try_new(buffers.swap_remove(0).into(), nulls);
        Ok(Arc::new(array.map_err(io::Error::other)?))
    }
    if let ([values], Some(width)) = (&buffers[..], data_type.primitive_width())
        && values.len() == rows * width
        && values.as_ptr().align_offset(width) == 0
    {
        match data_type {
            DataType::Int64 => return numbers::<Int64Type>(buffers, nulls),
            DataType::UInt64 => return numbers::<UInt64Type>(buffers, nulls),
            DataType::Float32 => return numbers::<Float32Type>(buffers, nulls),
            DataType::Float64 => return numbers::<Float64Type>(buffers, nulls),
            _ => {}
        }
    }
    let data = ArrayData::builder(data_type).len(rows).buffers(buffers).nulls(nulls);
    data.align_buffers(true).build().map(make_array).map_err(io::Error::other)
}
