//! Avro container files, such as the alerts of ZTF and Rubin. A record inside one is a structure.

mod container;
mod unions;

use std::iter;
use std::sync::Arc;

use arrow::array::Array;
use arrow::compute::cast;
use arrow::datatypes::{Field, Schema, SchemaRef};
use serde_json::Value;
use skyweave_batch::Remarks;
use skyweave_error::Result;

use self::container::{Container, damaged};
use self::unions::{type_without_unions, without_unions};
use crate::batch::{BATCH_BYTES, assemble};
use crate::columns::loosened;
use crate::input::InputFile;
use crate::parallel::Job;
use crate::positions::position_among;
use crate::sequential::{Jobs, SequentialFile};
use crate::source::Selection;

const BATCHES_AHEAD: usize = 2;

pub(crate) struct Part {
    file: InputFile,
    schema: SchemaRef,
}

impl SequentialFile for Part {
    fn open(file: InputFile) -> Result<Vec<Self>> {
        // What Avro notes about its types differs from one version of a schema to the next.
        let Container { fields, record, .. } = Container::open(&file)?;
        let plain = |field: &Arc<Field>| {
            let kind =
                type_without_unions(field.data_type()).map_err(|cause| damaged(&file, cause))?;
            let mut field = Field::new(field.name(), loosened(&kind), true);
            let own = members_of(&record).find(|member| member["name"] == **field.name());
            own.inspect(|own| remarks_in(own).mark_column(&mut field));
            Ok(field)
        };
        let mut fields = fields.iter().map(plain).collect::<Result<Vec<_>>>()?;
        Remarks::of(record["doc"].as_str().unwrap_or_default()).mark_table(&mut fields);
        let schema = Arc::new(Schema::new(fields));
        Ok(vec![Self { file, schema }])
    }

    fn file(&self) -> &InputFile {
        &self.file
    }

    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn rows(&self) -> Option<u64> {
        None
    }

    fn jobs(self: Arc<Self>, Selection { columns, schema }: Selection) -> Result<Jobs> {
        let bytes = (8 * self.file.size_bytes() as usize).min(8 * BATCH_BYTES);
        let mut opened = None;
        let mut next = move || {
            let file = &self.file;
            let container = match &mut opened {
                Some(container) => container,
                None => opened.insert(Container::open(file)?),
            };
            let Some(batch) = container.next_records()? else { return Ok(None) };
            let column = |(&at, field): (&usize, &Arc<Field>)| {
                let values = batch.columns().get(at).ok_or_else(|| file.changed())?;
                without_unions(values)
                    .and_then(|plain| cast(&plain, field.data_type()))
                    .map_err(|cause| damaged(file, cause))
            };
            let columns = columns.iter().zip(schema.fields()).map(column).collect::<Result<_>>()?;
            assemble(&schema, columns, batch.len()).map(Some)
        };
        let mut has_failed = false;
        let batches = iter::from_fn(move || {
            let batch = if has_failed { None } else { next().transpose() };
            has_failed |= matches!(batch, Some(Err(_)));
            batch
        });
        Ok(Box::new(iter::once(Job::new(bytes, BATCHES_AHEAD, batches))))
    }
}

/// The fields of the record that a `schema` is or, if it is a union, may be.
fn members_of(schema: &Value) -> impl Iterator<Item = &Value> {
    let branches = schema.as_array().map_or(std::slice::from_ref(schema), Vec::as_slice);
    branches.iter().filter_map(|branch| branch["fields"].as_array()).flatten()
}

/// What the `doc` of a record's `field` speaks of, and those of any position inside it.
fn remarks_in(field: &Value) -> Remarks {
    let mut remarks = Remarks::of(field["doc"].as_str().unwrap_or_default());
    let members = Vec::from_iter(members_of(&field["type"]));
    let names = Vec::from_iter(members.iter().map(|it| it["name"].as_str().unwrap_or_default()));
    for half in position_among(&names).into_iter().flatten() {
        remarks.join(&remarks_in(members[half]));
    }
    remarks
}
