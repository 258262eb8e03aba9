//! The ids that a caller names for a withdrawal, and that a follower is told of.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch, StringArray, UInt64Array};
use arrow::datatypes::{DataType, Int64Type, UInt64Type};
use skyweave_error::{Error, Result};
use skyweave_formats::Table;
use skyweave_ledger::IdList;

/// Some ids of one type.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RowIds {
    /// Integers, as most catalogs have.
    Signed(Vec<i64>),
    /// Integers of which some may be 2^63 or more.
    Unsigned(Vec<u64>),
    /// Text. For a catalog whose ids are integers, it must spell those.
    Text(Vec<String>),
}

impl RowIds {
    /// Those of a `list`, such as an event's [withdrawn](skyweave_ledger::Event::withdrawn) ids.
    pub fn of(list: &IdList) -> Result<Self> {
        let ids = list.column()?;
        Ok(match ids.data_type() {
            DataType::Int64 => Self::Signed(ids.as_primitive::<Int64Type>().values().to_vec()),
            DataType::UInt64 => Self::Unsigned(ids.as_primitive::<UInt64Type>().values().to_vec()),
            _ => Self::Text(ids.as_string::<i32>().iter().flatten().map(String::from).collect()),
        })
    }

    /// A table that has them as its only column.
    pub fn into_table(self) -> Result<Table> {
        let ids: ArrayRef = match self {
            Self::Signed(ids) => Arc::new(Int64Array::from(ids)),
            Self::Unsigned(ids) => Arc::new(UInt64Array::from(ids)),
            Self::Text(ids) => Arc::new(StringArray::from(ids)),
        };
        let rows = RecordBatch::try_from_iter([("id", ids)]).map_err(Error::internal)?;
        Ok(Table::from_batches(rows.schema(), vec![rows]))
    }
}

/// A table for [`Sky::merge_objects`](crate::Sky::merge_objects), of these `pairs` of a duplicate and a kept object.
pub fn table_of_pairs(pairs: &[(i64, i64)]) -> Result<Table> {
    let (duplicates, kept): (Vec<_>, Vec<_>) = pairs.iter().copied().unzip();
    let [duplicates, kept] =
        [duplicates, kept].map(|ids| Arc::new(Int64Array::from(ids)) as ArrayRef);
    let rows = RecordBatch::try_from_iter([("duplicate", duplicates), ("kept", kept)]);
    rows.map(|rows| Table::from_batches(rows.schema(), vec![rows])).map_err(Error::internal)
}
