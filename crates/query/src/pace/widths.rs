//! The most bytes that any one row has in each column: what a join or a function might repeat.

use arrow::array::{Array, AsArray, OffsetSizeTrait, RecordBatch, new_empty_array};
use arrow::datatypes::{DataType, Schema};
use skyweave_store::array_bytes;

/// What a number takes, and the offset of a text or a list.
pub(super) const WORD_BYTES: usize = 8;

/// For each column, its widest value so far.
#[derive(Clone)]
pub(super) struct Widths(pub(super) Vec<usize>);

impl Widths {
    pub(super) fn of(rows: &RecordBatch) -> Self {
        Self(rows.columns().iter().map(|column| widest_bytes(column)).collect())
    }

    /// What a row of nulls takes.
    pub(super) fn of_nulls(schema: &Schema) -> Self {
        Self(schema.fields().iter().map(|field| null_bytes(field.data_type())).collect())
    }

    pub(super) fn widen(&mut self, rows: &RecordBatch) {
        for (width, column) in self.0.iter_mut().zip(rows.columns()) {
            *width = widest_bytes(column).max(*width);
        }
    }

    pub(super) fn row_bytes(&self) -> usize {
        self.0.iter().sum()
    }
}

pub(crate) fn null_bytes(of: &DataType) -> usize {
    of.primitive_width().unwrap_or_else(|| widest_bytes(&new_empty_array(of))).max(WORD_BYTES)
}

/// No value of `array` takes more than this, nor does a null of its type.
pub(crate) fn widest_bytes(array: &dyn Array) -> usize {
    use DataType as T;
    let longest_view = |views: &[u128]| views.iter().map(|&view| view as u32).max().unwrap_or(0);
    match array.data_type() {
        T::Utf8 => WORD_BYTES + longest(array.as_string::<i32>().offsets()),
        T::LargeUtf8 => WORD_BYTES + longest(array.as_string::<i64>().offsets()),
        T::Binary => WORD_BYTES + longest(array.as_binary::<i32>().offsets()),
        T::LargeBinary => WORD_BYTES + longest(array.as_binary::<i64>().offsets()),
        T::Utf8View => 2 * WORD_BYTES + longest_view(array.as_string_view().views()) as usize,
        T::BinaryView => 2 * WORD_BYTES + longest_view(array.as_binary_view().views()) as usize,
        T::FixedSizeBinary(bytes) => *bytes as usize,
        T::FixedSizeList(_, items) => {
            *items as usize * widest_bytes(array.as_fixed_size_list().values())
        }
        T::Struct(_) => array.as_struct().columns().iter().map(|of| widest_bytes(of)).sum(),
        T::List(_) => {
            let list = array.as_list::<i32>();
            widest_list_bytes(list.offsets(), list.values())
        }
        T::Map(..) => widest_list_bytes(array.as_map().offsets(), array.as_map().entries()),
        T::Dictionary(..) => widest_bytes(array.as_any_dictionary().values()),
        // Nothing is stored in the other nested layouts.
        other if other.is_nested() => array_bytes(array),
        other => other.primitive_width().unwrap_or(1),
    }
}

fn longest<Offset: OffsetSizeTrait>(offsets: &[Offset]) -> usize {
    let lengths = offsets.iter().zip(&offsets[1..]).map(|(&start, &end)| end - start);
    lengths.max().map_or(0, Offset::as_usize)
}

fn widest_list_bytes(offsets: &[i32], items: &dyn Array) -> usize {
    let items =
        items.slice(offsets[0] as usize, (offsets[offsets.len() - 1] - offsets[0]) as usize);
    WORD_BYTES + longest(offsets).saturating_mul(widest_bytes(&items)).min(array_bytes(&items))
}
