//! What a batch that asks for objects needs before and after its [association](super::association):
//! a column for them, and the table for its receipt.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch, UInt32Array};
use arrow::compute::take;
use arrow::datatypes::{DataType, Field, Fields, Schema, SchemaRef, UInt64Type};
use futures::stream::StreamExt;
use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::{Layout, OBJECT_ID};
use skyweave_protocol::{Heading, Ingest, Objects, Rows};
use skyweave_sky::Radius;

const WIDEST_RADIUS_ARCSEC: f64 = 300.0;

/// The `rows` of `ingest`, with a last column for their objects if it asks for those. The column
/// has zeros until the commit, so a batch's fingerprint depends only on what was sent.
pub(super) fn with_object_column(ingest: &Ingest, rows: Rows) -> Result<Rows> {
    let Some(radius) = ingest.associate else { return Ok(rows) };
    if ingest.part.is_some() {
        return Err(invalid!(
            "associate is not supported for a load in parts; send each part as a batch of its own"
        ));
    }
    if radius.angle() > Radius::from_arcsec(WIDEST_RADIUS_ARCSEC)?.angle() {
        return Err(invalid!(
            "associate takes a radius of up to {WIDEST_RADIUS_ARCSEC} arcseconds"
        ));
    }
    let Rows { heading: Heading { schema, names }, batches } = rows;
    if let Some(own) = schema.fields().iter().find(|of| of.name().eq_ignore_ascii_case(OBJECT_ID)) {
        return Err(invalid!(
            "associate adds the column '{OBJECT_ID}', but the table has '{}'; rename that",
            own.name()
        ));
    }
    let heading = Heading { schema: extended(&schema), names };
    let usual = heading.schema.clone();
    let extend = move |batch: Result<RecordBatch>| {
        let (own, mut columns, rows) = batch?.into_parts();
        let schema = if Arc::ptr_eq(&own, &schema) { usual.clone() } else { extended(&own) };
        columns.push(Arc::new(Int64Array::from_value(0, super::association::check_rows(rows)?)));
        RecordBatch::try_new(schema, columns).map_err(Error::internal)
    };
    Ok(Rows { heading, batches: batches.map(extend).boxed() })
}

fn extended(schema: &Schema) -> SchemaRef {
    let added = Arc::new(Field::new(OBJECT_ID, DataType::Int64, true));
    let fields = Fields::from_iter(schema.fields().iter().cloned().chain([added]));
    Schema::new_with_metadata(fields, schema.metadata().clone()).into()
}

/// For each of the `count` batches of `log`, its ids with those of its `objects`.
pub(super) fn tables_of(
    log: &RecordBatch,
    layout: &Layout,
    objects: &ArrayRef,
    count: usize,
) -> Result<Vec<Objects>> {
    let mut each = vec![Vec::new(); count];
    let numbers = log.column(layout.version()).as_primitive::<UInt64Type>().values();
    (0_u32..).zip(numbers).for_each(|(row, &number)| each[number as usize].push(row));
    let table = |rows: Vec<u32>| {
        let rows = UInt32Array::from(rows);
        let pick = |column| take(column, &rows, None).map_err(Error::internal);
        Objects::unread(layout).with(pick(log.column(layout.id))?, pick(objects)?)
    };
    each.into_iter().map(table).collect()
}
