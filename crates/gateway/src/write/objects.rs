//! What a batch of a catalog with objects needs before and after its [association](super::association):
//! the checks of its arguments and its heading, a column for the objects, and the table for its receipt.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch, UInt32Array};
use arrow::compute::take;
use arrow::datatypes::{DataType, Field, Fields, Schema, SchemaRef, UInt64Type};
use futures::stream::StreamExt;
use skyweave_batch::{Intake, columns_of_rules};
use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::{Layout, OBJECT_ID, OWN_KEY_PREFIX, State, governing_name, is_companion};
use skyweave_protocol::{Heading, Ingest, Objects, Rows};
use skyweave_sky::Radius;

const WIDEST_RADIUS_ARCSEC: f64 = 300.0;

/// Refuses the arguments of `ingest` that do not go with objects.
pub(super) fn check_arguments(ingest: &Ingest) -> Result<()> {
    let Ingest { catalog, key, associate, part, replaces, .. } = ingest;
    if is_companion(catalog) {
        let number = key.strip_prefix(OWN_KEY_PREFIX).map(|it| it.trim_start_matches("version-"));
        return if associate.is_some() {
            Err(invalid!("the rows of '{catalog}' are objects themselves; leave associate out"))
        } else if !replaces.is_empty() {
            Err(invalid!(
                "objects outlast the batch that brought them; leave replaces out, and upsert or withdraw them"
            ))
        } else if number.is_some_and(|number| number.parse::<u64>().is_ok()) {
            Err(invalid!("keys like '{key}' name the objects that visits change; choose another"))
        } else {
            Ok(())
        };
    }
    match associate {
        Some(_) if part.is_some() => Err(invalid!(
            "associate is not supported for a load in parts; send each part as a batch of its own"
        )),
        Some(radius) if radius.angle() > Radius::from_arcsec(WIDEST_RADIUS_ARCSEC)?.angle() => {
            Err(invalid!("associate takes a radius of up to {WIDEST_RADIUS_ARCSEC} arcseconds"))
        }
        _ => Ok(()),
    }
}

/// Succeeds if the catalog of `ingest`, with its objects or without, may take a new batch with this `heading`.
pub(super) fn check_heading(state: &State, ingest: &Ingest, heading: &Heading) -> Result<()> {
    let (catalogs, name) = (&state.catalogs, &ingest.catalog);
    if is_companion(name) || ingest.associate.is_some() {
        catalogs.check_history_is_noted(governing_name(name), None)?;
    }
    match ingest.association() {
        Some(asked) => catalogs.check_may_associate(name, asked.rules()),
        None => (catalogs.check_may_take(name, false)).or_else(|refusal| {
            heading
                .schema
                .fields()
                .find(OBJECT_ID)
                .map(drop)
                .filter(|()| !is_companion(name))
                .ok_or(refusal)
        }),
    }
}

/// The `intake` of a new batch, if it has the columns that its association or its catalog's objects need.
pub(super) fn fitted(state: &State, ingest: &Ingest, mut intake: Intake) -> Result<Intake> {
    let (catalogs, name) = (&state.catalogs, &ingest.catalog);
    if let Some(asked) = ingest.association() {
        asked
            .rules()
            .iter()
            .try_for_each(|rules| columns_of_rules(rules, &intake.layout).map(drop))?;
    } else if catalogs.companion(name, state.version()).is_some() {
        if catalogs.columns_to_fit(name, &ingest.key).is_none() {
            intake = intake.with_wide_objects();
        }
        catalogs.check_may_take(name, intake.brings_objects())?;
    }
    Ok(intake)
}

/// The `rows` of `ingest`, with a last column for their objects if it asks for those. The column
/// has zeros until the commit, so a batch's fingerprint depends only on what was sent.
pub(super) fn with_object_column(ingest: &Ingest, rows: Rows) -> Result<Rows> {
    if ingest.associate.is_none() {
        return Ok(rows);
    }
    let Rows { heading: Heading { schema, names }, batches } = rows;
    if let Some(own) = schema.fields().iter().find(|of| of.name().eq_ignore_ascii_case(OBJECT_ID)) {
        return Err(invalid!(
            "associate adds the column '{OBJECT_ID}', but the table has '{}'; rename that or, to store the rows with those objects, leave associate out",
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
