//! A VOTable that is a file of its own.

use std::io::{self, Write};
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use skyweave_error::{Error, Result};

use super::{Reader, Serialization, Writer};
use crate::batch::{BATCH_BYTES, assemble};
use crate::input::{Contents, InputFile};
use crate::parallel::Job;
use crate::sequential::{Jobs, SequentialFile};
use crate::source::Selection;

const BATCHES_AHEAD: usize = 4;

pub(crate) struct Part {
    file: InputFile,
    schema: SchemaRef,
}

impl SequentialFile for Part {
    fn open(file: InputFile) -> Result<Vec<Self>> {
        let schema = reader(&file, &[])?.schema();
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
        let reader = reader(&self.file, &columns)?;
        if reader.schema() != self.schema {
            return Err(self.file.changed());
        }
        let batches = reader.map(move |batch| {
            let batch = batch.map_err(|error| error.within(&self.file))?;
            let selected = columns.iter().map(|&column| batch.column(column).clone());
            assemble(&schema, selected.collect(), batch.num_rows())
        });
        Ok(Box::new([Job::new(BATCHES_AHEAD * BATCH_BYTES, BATCHES_AHEAD, batches)].into_iter()))
    }
}

/// A reader of these `columns`, which are in order.
fn reader(file: &InputFile, columns: &[usize]) -> Result<Reader<Contents>> {
    Reader::of_table(file.contents()?, file.opening.hdu.as_deref())
        .and_then(|reader| reader.wanting(|column| columns.binary_search(&column).is_ok()))
        .map_err(|error| error.within(file))
}

pub(crate) fn write(
    mut out: impl Write,
    schema: &SchemaRef,
    batches: impl Iterator<Item = Result<RecordBatch>>,
    failed: impl Fn(io::Error) -> Error,
) -> Result<()> {
    let mut writer = Writer::new(schema.clone(), Serialization::Binary2);
    out.write_all(&writer.head(&[])).map_err(&failed)?;
    for batch in batches {
        out.write_all(&writer.rows(&batch?)?).map_err(&failed)?;
    }
    out.write_all(&writer.tail(&[])).map_err(failed)
}
