//! What a table counts for in a quota even if it has no rows.
//!
//! Verdicts depend on these numbers, so they must never change. They are what the columns took in
//! memory with Arrow 59 on a 64-bit machine, which is what format 11 asked Arrow for.

use arrow::datatypes::{DataType, Field, Fields};

use super::Layout;

/// Every gateway keeps the columns of every table. So a table counts for this many times what its
/// columns take, and for so much at least, and no user can fill the gateways with empty ones.
const BYTES_PER_BYTE_OF_COLUMNS: u64 = 1000;
pub(crate) const LEAST_TABLE_BYTES: u64 = 4 << 20;

const BYTES_PER_FIELD: usize = 88;
const BYTES_PER_TYPE: usize = 24;
const BYTES_PER_POINTER: usize = 8;
const BYTES_PER_SLOT_OF_METADATA: usize = 48;

pub(crate) fn least_bytes_of_table(layout: &Layout) -> u64 {
    (fields_bytes(layout.schema.fields()) as u64 * BYTES_PER_BYTE_OF_COLUMNS).max(LEAST_TABLE_BYTES)
}

fn fields_bytes(fields: &Fields) -> usize {
    fields.iter().map(|field| BYTES_PER_POINTER + field_bytes(field)).sum()
}

fn field_bytes(field: &Field) -> usize {
    let slots = match field.metadata().len() {
        0 => 0,
        1..=3 => 3,
        entries => 7 * entries.div_ceil(7).next_power_of_two(),
    };
    let text: usize = field.metadata().iter().map(|(key, value)| key.len() + value.len()).sum();
    let metadata = slots * BYTES_PER_SLOT_OF_METADATA + text;
    BYTES_PER_FIELD + field.name().len() + type_bytes(field.data_type()) + metadata
}

/// No table is stored with unions or runs.
fn type_bytes(kind: &DataType) -> usize {
    use DataType as T;
    let inner = match kind {
        T::Timestamp(_, Some(zone)) => zone.len(),
        T::List(item)
        | T::ListView(item)
        | T::FixedSizeList(item, _)
        | T::LargeList(item)
        | T::LargeListView(item)
        | T::Map(item, _) => field_bytes(item),
        T::Struct(fields) => fields_bytes(fields),
        T::Dictionary(keys, values) => type_bytes(keys) + type_bytes(values),
        _ => 0,
    };
    BYTES_PER_TYPE + inner
}
