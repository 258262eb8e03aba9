//! Turns packed rows into an Arrow array.

use std::borrow::Cow;
use std::sync::Arc;

use arrow::array::{
    ArrayRef, BooleanArray, FixedSizeListArray, ListArray, PrimitiveArray, StringArray, make_array,
};
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer, OffsetBuffer, ScalarBuffer};
use arrow::datatypes::*;
use arrow::error::ArrowError;
use skyweave_error::{Error, Result};

use super::{Element, Packed, Shape, item};
use crate::text::decode;

impl Packed {
    /// An array of [`Shape::data_type`].
    pub(crate) fn unpack(mut self, shape: &Shape) -> Result<ArrayRef> {
        let elements = self.take_elements(shape);
        self.nest(elements, shape).map_err(Error::internal)
    }

    fn take_elements(&mut self, shape: &Shape) -> ArrayRef {
        let is_free = |value: i128| Some(value) != shape.null;
        macro_rules! numbers {
            ($arrow:ty, $native:ty, $is_valid:expr) => {{
                for bytes in self.bytes.as_chunks_mut().0 {
                    *bytes = <$native>::from_be_bytes(*bytes).to_ne_bytes();
                }
                let values = as_numbers::<$native>(std::mem::take(&mut self.bytes));
                // With no early exit, the loop is vectorised.
                let has_nulls = values.iter().map($is_valid).fold(false, |any, is| any | !is);
                let nulls = has_nulls.then(|| values.iter().map($is_valid).collect());
                Arc::new(PrimitiveArray::<$arrow>::new(values, nulls))
            }};
            ($arrow:ty, $native:ty) => {
                numbers!($arrow, $native, |&value| is_free(value.into()))
            };
        }
        match shape.element.data_type() {
            DataType::Int8 => numbers!(Int8Type, i8),
            DataType::Int16 => numbers!(Int16Type, i16),
            DataType::Int32 => numbers!(Int32Type, i32),
            DataType::Int64 => numbers!(Int64Type, i64),
            DataType::UInt8 => numbers!(UInt8Type, u8),
            DataType::UInt16 => numbers!(UInt16Type, u16),
            DataType::UInt32 => numbers!(UInt32Type, u32),
            DataType::UInt64 => numbers!(UInt64Type, u64),
            DataType::Float32 => {
                let null = shape.null.and_then(|null| u32::try_from(null).ok());
                numbers!(Float32Type, f32, |x| !x.is_nan() & (Some(x.to_bits()) != null))
            }
            DataType::Float64 => {
                let null = shape.null.and_then(|null| u64::try_from(null).ok());
                numbers!(Float64Type, f64, |x| !x.is_nan() & (Some(x.to_bits()) != null))
            }
            DataType::Boolean => Arc::new(BooleanArray::from_iter(self.bytes.iter().map(logical))),
            _ if shape.is_string() && (shape.lengths.is_empty() || !self.ends.is_empty()) => {
                strings((0..self.ends.len()).map(|row| self.row(row)), shape)
            }
            _ => strings(self.bytes.chunks(shape.lengths[0] * shape.element.bytes()), shape),
        }
    }

    fn nest(&self, mut array: ArrayRef, shape: &Shape) -> Result<ArrayRef, ArrowError> {
        for &length in shape.list_lengths() {
            let item = item(array.data_type().clone());
            array = Arc::new(FixedSizeListArray::try_new(item, length as i32, array, None)?);
        }
        if shape.varies && !shape.is_string() {
            let item_bytes = shape.fixed_bytes();
            let starts = std::iter::once(&0).chain(&self.ends);
            let lengths = starts.zip(&self.ends).map(|(start, end)| (end - start) / item_bytes);
            let (item, offsets) =
                (item(array.data_type().clone()), OffsetBuffer::from_lengths(lengths));
            array = Arc::new(ListArray::try_new(item, offsets, array, None)?);
        }
        if self.is_valid.contains(&false) {
            let nulls = NullBuffer::union(array.nulls(), Some(&self.is_valid[..].into()));
            array = make_array(array.to_data().into_builder().nulls(nulls).build()?);
        }
        Ok(array)
    }
}

/// The numbers in `bytes`, which are copied only if the allocator has not aligned them.
fn as_numbers<Number: ArrowNativeType>(mut bytes: Vec<u8>) -> ScalarBuffer<Number> {
    bytes.shrink_to_fit();
    let count = bytes.len() / size_of::<Number>();
    let is_aligned = bytes.as_ptr().cast::<Number>().is_aligned();
    let buffer = if is_aligned { Buffer::from_vec(bytes) } else { Buffer::from(&bytes[..]) };
    ScalarBuffer::new(buffer, 0, count)
}

fn logical(byte: &u8) -> Option<bool> {
    match byte {
        b'T' | b't' | b'1' => Some(true),
        b'F' | b'f' | b'0' => Some(false),
        _ => None,
    }
}

/// A string ends at its first NUL, and spaces pad one of fixed length. An empty one is null.
fn strings<'bytes>(strings: impl Iterator<Item = &'bytes [u8]> + Clone, shape: &Shape) -> ArrayRef {
    if shape.element != Element::WideChar
        && let Some(all) = as_utf8(strings.clone(), !shape.lengths.is_empty())
    {
        return Arc::new(all);
    }
    let string = |bytes: &'bytes [u8]| {
        let mut text = if shape.element == Element::WideChar {
            let units = bytes.as_chunks().0.iter().map(|unit| u16::from_be_bytes(*unit));
            String::from_utf16_lossy(&units.take_while(|&unit| unit != 0).collect::<Vec<_>>())
                .into()
        } else {
            decode(&bytes[..memchr::memchr(0, bytes).unwrap_or(bytes.len())])
        };
        if !shape.lengths.is_empty() {
            text = match text {
                Cow::Borrowed(text) => text.trim_end_matches(' ').into(),
                Cow::Owned(text) => text.trim_end_matches(' ').to_owned().into(),
            };
        }
        Some(text).filter(|text| !text.is_empty())
    };
    Arc::new(StringArray::from_iter(strings.map(string)))
}

/// The same if all of them are UTF-8, which is far quicker to check for all at once than for each.
fn as_utf8<'bytes>(
    strings: impl Iterator<Item = &'bytes [u8]>,
    are_padded: bool,
) -> Option<StringArray> {
    let count = strings.size_hint().0;
    let (mut text, mut ends) = (Vec::with_capacity(8 * count), Vec::with_capacity(count + 1));
    ends.push(0);
    for bytes in strings {
        let mut length = bytes.iter().position(|&byte| byte == 0).unwrap_or(bytes.len());
        while are_padded && length > 0 && bytes[length - 1] == b' ' {
            length -= 1;
        }
        text.extend_from_slice(&bytes[..length]);
        ends.push(i32::try_from(text.len()).ok()?);
    }
    let are_valid = BooleanBuffer::collect_bool(ends.len() - 1, |row| ends[row] < ends[row + 1]);
    let nulls = Some(NullBuffer::new(are_valid)).filter(|nulls| nulls.null_count() > 0);
    StringArray::try_new(OffsetBuffer::new(ends.into()), text.into(), nulls).ok()
}
