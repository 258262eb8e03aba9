//! Avro container files, such as the alerts of ZTF and Rubin. A record inside one is a structure.

mod container;

use std::iter;
use std::sync::Arc;

use arrow::array::Array;
use arrow::compute::cast;
use arrow::datatypes::{Field, Schema, SchemaRef};
use skyweave_error::Result;

use self::container::{Container, damaged};
use crate::batch::{BATCH_BYTES, assemble};
use crate::columns::loosened;
use crate::input::InputFile;
use crate::parallel::Job;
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
        let plain =
            |field: &Arc<Field>| Field::new(field.name(), loosened(field.data_type()), true);
        let fields = Container::open(&file)?.fields;
        let schema = Arc::new(Schema::new(Vec::from_iter(fields.iter().map(plain))));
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
                cast(values, field.data_type()).map_err(|cause| damaged(file, cause))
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
