//! Columns of every Arrow type, made from a fuzzer's bytes.

use std::sync::Arc;

use arbitrary::{Result, Unstructured};
use arrow::array::{
    ArrayRef, DictionaryArray, FixedSizeListArray, Float64Array, Int8Array, Int32Array, Int64Array,
    LargeListArray, ListArray, ListViewArray, MapArray, NullArray, RunArray, StringArray,
    StructArray, UnionArray, new_null_array,
};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, FieldRef, UnionFields};

const PLAIN_TYPES: &str = "Null; Boolean; Int8; Int32; Int64; UInt8; UInt64; Float16; Float32; \
    Float64; Utf8; LargeUtf8; Utf8View; Binary; LargeBinary; BinaryView; FixedSizeBinary(0); \
    FixedSizeBinary(3); Date32; Date64; Time32(s); Time64(ns); Duration(ms); Timestamp(us); \
    Timestamp(s, \"nowhere\"); Interval(MonthDayNano); Decimal32(9, 2); Decimal128(38, -5); \
    Decimal256(76, 70)";

pub(crate) const NUMBERS: [f64; 12] =
    [0.0, 0.001, 1.0, -0.0, 45.0, 90.0, -90.0, 360.0, 1e-320, 1e300, f64::INFINITY, f64::NAN];

/// A column of `rows` values.
pub(crate) fn column(bytes: &mut Unstructured<'_>, rows: usize) -> Result<ArrayRef> {
    let mut column = plain(bytes, rows)?;
    // The top end is beyond what Arrow's own reader takes.
    for _ in 0..*bytes.choose(&[0, 0, 0, 1, 1, 1, 2, 2, 3, 4, 28, 61])? {
        column = wrap(bytes, column)?;
    }
    Ok(column)
}

fn plain(bytes: &mut Unstructured<'_>, rows: usize) -> Result<ArrayRef> {
    let types: Vec<DataType> = PLAIN_TYPES.split("; ").map(|name| name.parse().unwrap()).collect();
    let wanted = bytes.choose(&types)?;
    let values: ArrayRef = match bytes.int_in_range(0..=2)? {
        0 => Arc::new(Int64Array::from_iter_values((0..rows as i64).map(|row| row % 7))),
        1 => Arc::new(each(rows, || bytes.choose(&NUMBERS).copied()).collect::<Float64Array>()),
        _ => Arc::new(each(rows, || bytes.arbitrary::<&str>()).collect::<StringArray>()),
    };
    Ok(cast(&values, wanted).unwrap_or_else(|_| new_null_array(wanted, rows)))
}

fn each<T>(rows: usize, mut value: impl FnMut() -> Result<T>) -> impl Iterator<Item = Option<T>> {
    (0..rows).map(move |_| value().ok())
}

/// A column of as many rows, one level deeper.
fn wrap(bytes: &mut Unstructured<'_>, inner: ArrayRef) -> Result<ArrayRef> {
    let (rows, item) = (inner.len(), field("item", &inner));
    let nulls =
        bytes.ratio(1, 4)?.then(|| (0..rows).map(|row| row % 2 == 0).collect::<NullBuffer>());
    let (ones, count) = (vec![1; rows], rows as i32);
    Ok(match bytes.int_in_range(0..=10)? {
        0 => Arc::new(ListArray::new(item, OffsetBuffer::from_lengths(ones), inner, nulls)),
        1 => Arc::new(LargeListArray::new(item, OffsetBuffer::from_lengths(ones), inner, nulls)),
        2 => Arc::new(FixedSizeListArray::new(item, 1, inner, nulls)),
        3 => Arc::new(StructArray::new([item].into(), vec![inner], nulls)),
        4 => Arc::new(StructArray::new_empty_fields(rows, nulls)),
        5 => {
            let keys: ArrayRef = Arc::new(Int32Array::from_iter_values(0..count));
            let key = Arc::new(Field::new("key", DataType::Int32, false));
            let entries = StructArray::new([key, item].into(), vec![keys, inner], None);
            let field = Field::new_struct("entries", entries.fields().clone(), false);
            Arc::new(MapArray::new(
                field.into(),
                OffsetBuffer::from_lengths(ones),
                entries,
                nulls,
                false,
            ))
        }
        6 => {
            let fields = UnionFields::from_iter([(0, item)]);
            Arc::new(UnionArray::try_new(fields, vec![0; rows].into(), None, vec![inner]).unwrap())
        }
        // Arrow's writer has no way to write these directly inside each other.
        7 | 8
            if matches!(
                inner.data_type(),
                DataType::Dictionary(..) | DataType::RunEndEncoded(..)
            ) =>
        {
            inner
        }
        7 => Arc::new(DictionaryArray::new(Int8Array::new(vec![0; rows].into(), nulls), inner)),
        8 => Arc::new(RunArray::try_new(&Int32Array::from_iter_values(1..=count), &inner).unwrap()),
        // Every row is all of the rows below, so a few levels stand for more than any memory holds.
        9 => Arc::new(ListViewArray::new(
            item,
            vec![0; rows].into(),
            vec![count; rows].into(),
            inner,
            nulls,
        )),
        _ => {
            let length = *bytes.choose(&[0, 2, i32::MAX as usize / rows.max(1)])?;
            let nothing: ArrayRef = Arc::new(NullArray::new(length * rows));
            let offsets = OffsetBuffer::from_repeated_length(length, rows);
            Arc::new(ListArray::new(field("item", &nothing), offsets, nothing, nulls))
        }
    })
}

fn field(name: &str, values: &ArrayRef) -> FieldRef {
    Arc::new(Field::new(name, values.data_type().clone(), true))
}
