//! A segment as its sender hands it to a node: without its keys, and not to be trusted.

use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch, UInt64Array};
use arrow::datatypes::Float64Type;
use skyweave_error::{Result, invalid};
use skyweave_ledger::{Layout, Segment};
use skyweave_sky::{keys_of, rows_in};

use crate::{Measures, check_rows, check_unpacked, convertible, unpacked_bytes};

/// A segment's rows, less the column that follows from their positions.
pub fn without_keys(mut rows: RecordBatch, layout: &Layout) -> RecordBatch {
    rows.remove_column(layout.key());
    rows
}

/// The whole segment again, if it has the catalog's columns and the rows that `segment` promises.
pub fn with_keys(rows: &RecordBatch, layout: &Layout, segment: &Segment) -> Result<RecordBatch> {
    let refuse = |problem: &str| invalid!("a delivered segment {problem}; cut the visit again");
    let mut columns = rows.columns().to_vec();
    let positions =
        [layout.ra, layout.dec].map(|at| columns.get(at)?.as_primitive_opt::<Float64Type>());
    let ([Some(ra), Some(dec)], true) = (positions, columns.len() == layout.place()) else {
        return Err(refuse("has other columns than its catalog"));
    };
    if [layout.id, layout.ra, layout.dec].iter().any(|&column| columns[column].null_count() > 0) {
        return Err(refuse("lacks an id or a position"));
    }
    if !ra.values().iter().all(|degrees| (0.0..360.0).contains(degrees))
        || !dec.values().iter().all(|degrees| degrees.abs() <= 90.0)
    {
        return Err(refuse("has a position that is off the sky"));
    }
    let keys = keys_of(ra.values(), dec.values());
    if !keys.is_sorted()
        || keys.len() != segment.rows() as usize
        || rows_in(&keys, segment.cell.keys()).len() != segment.home_rows as usize
    {
        return Err(refuse("has other rows than its order says"));
    }
    columns.insert(layout.key(), Arc::new(UInt64Array::from(keys)));
    let whole = RecordBatch::try_new(layout.segment_schema(), columns);
    let whole = whole.map_err(|_| refuse("has other columns than its catalog"))?;
    let is_checked = |quantity| layout.motion.is_checked(quantity);
    let measures = Measures::read(layout, is_checked, |column| Ok(whole.column(column).clone()))?;
    if measures.first_fault(layout, true, None).is_some() {
        return Err(refuse("has an epoch, a motion or an error that its catalog does not take"));
    }
    let mut bytes: usize = 0;
    for column in whole.columns() {
        bytes = bytes.saturating_add(unpacked_bytes(&convertible(column)?, column.data_type()));
    }
    check_rows(rows, check_unpacked(bytes)?).map(|_| whole)
}

#[cfg(test)]
mod tests {
    use arrow::array::{ArrayRef, Float64Array, Int64Array, ListArray, NullArray};
    use arrow::buffer::OffsetBuffer;
    use arrow::datatypes::{DataType, Field};
    use skyweave_sky::{Cell, Radius};
    use skyweave_store::StagingId;

    use super::*;
    use crate::{ColumnNames, Intake, Purpose};

    /// One row, with a list of so many nulls. They take no room on the wire.
    fn restore(nulls: usize) -> Result<RecordBatch> {
        let (item, lengths) = (Field::new_list_field(DataType::Null, true), [nulls]);
        let (offsets, items) = (OffsetBuffer::from_lengths(lengths), NullArray::new(nulls));
        let columns: [(_, ArrayRef); 5] = [
            ("id", Arc::new(Int64Array::from(vec![1]))),
            ("ra", Arc::new(Float64Array::from(vec![45.0]))),
            ("dec", Arc::new(Float64Array::from(vec![45.0]))),
            ("x", Arc::new(ListArray::new(item.into(), offsets, Arc::new(items), None))),
            ("place", Arc::new(UInt64Array::from(vec![0]))),
        ];
        let rows = RecordBatch::try_from_iter(columns).unwrap();
        let given = rows.schema().project(&[0, 1, 2, 3]).unwrap();
        let purpose = Purpose::Create(Radius::USUAL_MARGIN);
        let layout = Intake::new(&given, &ColumnNames::default(), purpose)?.layout;
        let (id, cell) = (StagingId::fresh().segment(0), Cell::new(0, 0)?);
        let (versions, shape, margin_rows, bytes, holders) = Default::default();
        let segment = Segment {
            id,
            cell,
            versions,
            shape,
            home_rows: 1,
            margin_rows,
            bytes,
            holders,
            log: None,
            sifted: Default::default(),
            merged_through: Default::default(),
        };
        with_keys(&rows, &layout, &segment)
    }

    #[test]
    fn a_segment_that_would_unpack_to_gigabytes_is_refused() {
        assert_eq!(restore(3).unwrap().num_columns(), 6);
        assert!(restore(1 << 30).unwrap_err().to_string().contains("unpack"));
    }
}
