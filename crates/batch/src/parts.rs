//! How large one row may be, and cutting a batch into parts that are no larger than that.

use std::iter::{from_fn, repeat, zip};
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DataType, Field, FieldRef, Schema};
use skyweave_error::{Error, Result, invalid};

use crate::{columns_by_name, convertible, stored_type, unpacked_bytes};

/// Everything else can be done a few rows at a time, but one row is always handled whole.
const LARGEST_ROW_BYTES: usize = 8 << 20;

/// The rows of `batch` in order, in parts that unpack to 8 MiB at most. A larger row is an error.
pub fn small_parts(batch: RecordBatch) -> impl Iterator<Item = Result<RecordBatch>> {
    small_parts_as(batch, &[])
}

/// The same, if each column is to be `stored` as that type, or else as its own.
fn small_parts_as(
    batch: RecordBatch,
    stored: &[Option<&DataType>],
) -> impl Iterator<Item = Result<RecordBatch>> {
    let mut pending = vec![batch];
    from_fn(move || {
        loop {
            let part = pending.pop()?;
            let (rows, half) = (part.num_rows(), part.num_rows() / 2);
            let bytes = stored_bytes(&part, stored).fold(0, usize::saturating_add);
            if bytes <= LARGEST_ROW_BYTES {
                return Some(Ok(part));
            }
            if half == 0 {
                return Some(Err(too_large(&part, stored)));
            }
            pending.extend([part.slice(half, rows - half), part.slice(0, half)]);
        }
    })
}

/// Refuses a batch that has too large a row. It is known to unpack to `bytes`, which it returns.
pub fn check_rows(batch: &RecordBatch, bytes: usize) -> Result<usize> {
    check_rows_as(batch, bytes, &Schema::empty())
}

/// The same, once its columns have the types that they have in `stored`.
pub(crate) fn check_rows_as(batch: &RecordBatch, bytes: usize, stored: &Schema) -> Result<usize> {
    if bytes > LARGEST_ROW_BYTES {
        let by_name = columns_by_name(stored);
        let kind =
            |field: &FieldRef| Some(stored.field(*by_name.get(field.name().as_str())?).data_type());
        let kinds = Vec::from_iter(batch.schema_ref().fields().iter().map(kind));
        small_parts_as(batch.clone(), &kinds).try_for_each(|part| part.map(drop))?;
    }
    Ok(bytes)
}

/// The same rows, without what would make a message of them much larger than they are.
///
/// That is their descriptions, which their table's heading has, and any large dictionary or other
/// buffer that they share with the rest of their table.
pub fn for_sending(part: &RecordBatch) -> Result<RecordBatch> {
    let shared = part.columns().iter().filter(|column| may_share(column.data_type()));
    let shared_bytes: usize = shared.map(|column| column.get_buffer_memory_size()).sum();
    let own = |(column, field): (&ArrayRef, &FieldRef)| {
        let (name, given) = (field.name(), column.data_type());
        let must_unpack = shared_bytes > LARGEST_ROW_BYTES && may_share(given);
        if !must_unpack && field.is_nullable() && field.metadata().is_empty() {
            return Ok((field.clone(), column.clone()));
        }
        let strictly = CastOptions { safe: false, ..CastOptions::default() };
        let column = match stored_type(given).filter(|_| must_unpack) {
            None => column.clone(),
            Some(stored) => {
                cast_with_options(&convertible(column)?, &stored, &strictly).map_err(|cause| {
                    invalid!("cannot send column '{name}' ({cause}); convert it or leave it out")
                })?
            }
        };
        Ok((Arc::new(Field::new(name, column.data_type().clone(), true)), column))
    };
    let (fields, columns): (Vec<_>, _) =
        zip(part.columns(), part.schema_ref().fields()).map(own).collect::<Result<_>>()?;
    let rows = RecordBatchOptions::new().with_row_count(Some(part.num_rows()));
    RecordBatch::try_new_with_options(Arc::new(Schema::new(fields)), columns, &rows)
        .map_err(Error::internal)
}

/// Whether Arrow may write values for a slice of this type that none of its rows refers to.
fn may_share(kind: &DataType) -> bool {
    use DataType as T;
    kind.is_nested()
        || matches!(kind, T::Dictionary(..) | T::RunEndEncoded(..) | T::Utf8View | T::BinaryView)
}

fn stored_bytes(rows: &RecordBatch, stored: &[Option<&DataType>]) -> impl Iterator<Item = usize> {
    let kinds = stored.iter().copied().chain(repeat(None));
    zip(rows.columns(), kinds)
        .map(|(values, kind)| unpacked_bytes(values, kind.unwrap_or(values.data_type())))
}

fn too_large(row: &RecordBatch, stored: &[Option<&DataType>]) -> Error {
    let columns = zip(stored_bytes(row, stored), row.schema_ref().fields());
    let widest = columns.max_by_key(|(bytes, _)| *bytes);
    invalid!(
        "a row would unpack to over {} MiB, and its largest value is in column '{:.80}'; shorten that value, or leave the column out",
        LARGEST_ROW_BYTES >> 20,
        widest.map_or("", |(_, field)| field.name())
    )
}
