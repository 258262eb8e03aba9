//! Turns an Arrow array of any type into packed rows. What has no shape of its own becomes text.

use std::iter;

use arrow::array::{Array, ArrayRef, AsArray, make_array};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::*;
use arrow::error::ArrowError;
use skyweave_batch::convertible;

use super::{Element, Packed, Shape, item};
use crate::decimals::is_too_large;
use crate::printed::Printer;

impl Shape {
    /// The shape that comes closest to holding `data_type`.
    pub(crate) fn of(data_type: &DataType) -> Self {
        let any_length = |element| Self { element, lengths: vec![], varies: true, null: None };
        match data_type {
            DataType::Dictionary(_, values) => Self::of(values),
            _ if is_binary(data_type) => any_length(Element::BYTE),
            // Readers disagree on how an array of arrays gives its length.
            DataType::List(item) | DataType::LargeList(item) => {
                any_length(element_of(item.data_type()).unwrap_or(Element::Char))
            }
            _ => Self::fixed(data_type).filter(Self::is_sound).unwrap_or(any_length(Element::Char)),
        }
    }

    fn fixed(data_type: &DataType) -> Option<Self> {
        let DataType::FixedSizeList(item, length) = data_type else {
            let element = element_of(data_type)?;
            return Some(Self { element, lengths: vec![], varies: false, null: None });
        };
        let mut shape = Self::fixed(item.data_type())?;
        shape.lengths.push(*length as usize);
        Some(shape)
    }
}

fn element_of(data_type: &DataType) -> Option<Element> {
    Some(match data_type {
        DataType::Boolean => Element::Logical,
        DataType::Float16 | DataType::Float32 => Element::Float { bytes: 4 },
        _ if data_type.is_integer() => Element::Integer {
            bytes: data_type.primitive_width()?,
            is_signed: data_type.is_signed_integer(),
        },
        // Such a number is often an id, of which a double would lose the last digits.
        DataType::Decimal64(_, 0) | DataType::Decimal128(_, 0) | DataType::Decimal256(_, 0) => {
            Element::signed(8)
        }
        _ if data_type.is_numeric() => Element::Float { bytes: 8 },
        _ => return None,
    })
}

fn is_binary(data_type: &DataType) -> bool {
    use DataType::*;
    matches!(data_type, Binary | LargeBinary | BinaryView | FixedSizeBinary(_))
}

impl Packed {
    /// The rows of `array` in its [`Shape::of`], whose element may have been exchanged for another
    /// of its kind. It is an error if a value does not fit, or is the one that stands for null, or
    /// if they make more than `room_bytes` of text.
    pub(crate) fn pack(
        array: &ArrayRef,
        shape: &Shape,
        room_bytes: usize,
    ) -> Result<Self, ArrowError> {
        if let DataType::Dictionary(_, values) = array.data_type() {
            return Self::pack(&cast(array, values)?, shape, room_bytes);
        }
        let mut packed = Self::default();
        if shape.element.is_text() {
            packed.add_text(array, shape.element, room_bytes)?;
        } else if is_binary(array.data_type()) {
            for bytes in cast(array, &DataType::Binary)?.as_binary::<i32>() {
                packed.bytes.extend(bytes.unwrap_or_default());
                packed.ends.push(packed.bytes.len());
            }
        } else if shape.varies {
            let lists = cast(array, &DataType::List(item(item_type(array.data_type()))))?;
            let lists = lists.as_list::<i32>();
            let (first, last) = (lists.offsets()[0], lists.offsets()[lists.len()]);
            let elements = lists.values().slice(first as usize, (last - first) as usize);
            packed.add_elements(&elements, shape)?;
            let end = |&offset| (offset - first) as usize * shape.element.bytes();
            packed.ends.extend(lists.offsets()[1..].iter().map(end));
        } else {
            packed.add_elements(&flatten(array)?, shape)?;
            let row_bytes = shape.fixed_bytes();
            packed.ends.extend((1..=array.len()).map(|rows| rows * row_bytes));
        }
        packed.is_valid = match array.logical_nulls() {
            Some(nulls) => nulls.iter().collect(),
            None => vec![true; array.len()],
        };
        Ok(packed)
    }

    fn add_text(
        &mut self,
        array: &ArrayRef,
        element: Element,
        room_bytes: usize,
    ) -> Result<(), ArrowError> {
        // Both formats give times in UTC, and name no zone.
        let array = match array.data_type() {
            DataType::Timestamp(unit, Some(_)) => &cast(array, &DataType::Timestamp(*unit, None))?,
            _ => array,
        };
        let (printer, mut text) = (Printer::new(array)?, String::new());
        for row in 0..array.len() {
            printer.print(row, &mut text, room_bytes.saturating_sub(self.bytes.len()))?;
            match element {
                Element::WideChar => {
                    self.bytes.extend(text.encode_utf16().flat_map(u16::to_be_bytes))
                }
                _ => self.bytes.extend(text.as_bytes()),
            }
            self.ends.push(self.bytes.len());
        }
        Ok(())
    }

    fn add_elements(&mut self, elements: &ArrayRef, shape: &Shape) -> Result<(), ArrowError> {
        if matches!(shape.element, Element::Float { .. }) && is_too_large(elements) {
            let cause = "a double would round one of its decimals to another whole number";
            return Err(ArrowError::CastError(cause.into()));
        }
        let elements = cast(elements, &shape.element.data_type())?;
        self.bytes.reserve(elements.len() * shape.element.bytes());
        macro_rules! numbers {
            ($arrow:ty, $null:expr) => {
                for value in elements.as_primitive::<$arrow>() {
                    self.bytes.extend(value.unwrap_or($null).to_be_bytes());
                }
            };
            ($arrow:ty) => {{
                let is_null = |value: &_| Some(i128::from(*value)) == shape.null;
                if let Some(value) =
                    elements.as_primitive::<$arrow>().iter().flatten().find(is_null)
                {
                    return Err(ArrowError::CastError(format!("{value} stands for null")));
                }
                numbers!($arrow, shape.null.unwrap_or(0) as _)
            }};
        }
        match elements.data_type() {
            DataType::Int8 => numbers!(Int8Type),
            DataType::Int16 => numbers!(Int16Type),
            DataType::Int32 => numbers!(Int32Type),
            DataType::Int64 => numbers!(Int64Type),
            DataType::UInt8 => numbers!(UInt8Type),
            DataType::UInt16 => numbers!(UInt16Type),
            DataType::UInt32 => numbers!(UInt32Type),
            DataType::UInt64 => numbers!(UInt64Type),
            DataType::Float32 => numbers!(Float32Type, f32::NAN),
            DataType::Float64 => numbers!(Float64Type, f64::NAN),
            _ => self.bytes.extend(elements.as_boolean().iter().map(|value| match value {
                Some(true) => b'T',
                Some(false) => b'F',
                None => 0,
            })),
        }
        Ok(())
    }
}

/// Whether packing `array` would need a value that stands for null.
pub(crate) fn has_null_elements(array: &ArrayRef) -> bool {
    // A null list of varying length is simply an empty one.
    let is_null = array.logical_null_count() > 0 && !Shape::of(array.data_type()).varies;
    // A slice of lists still has the items of all the others.
    let own_rows = convertible(array).unwrap_or_else(|_| array.clone());
    let children = own_rows.to_data().child_data().to_vec();
    is_null || children.into_iter().any(|child| has_null_elements(&make_array(child)))
}

fn item_type(list: &DataType) -> DataType {
    match list {
        DataType::List(item) | DataType::LargeList(item) => item.data_type().clone(),
        other => other.clone(),
    }
}

/// The elements of nested fixed lists. Those of a null list are null.
pub(crate) fn flatten(array: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    let Some(lists) = array.as_fixed_size_list_opt() else { return Ok(array.clone()) };
    let Some(nulls) = lists.nulls() else { return flatten(lists.values()) };
    let each = |is_valid: bool| iter::repeat_n(Some(!is_valid), lists.value_length() as usize);
    flatten(&arrow::compute::nullif(lists.values(), &nulls.iter().flat_map(each).collect())?)
}

fn cast(array: &ArrayRef, to: &DataType) -> Result<ArrayRef, ArrowError> {
    cast_with_options(array, to, &CastOptions { safe: false, ..CastOptions::default() })
}
