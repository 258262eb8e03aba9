//! A VOTable that is a file of its own.

use std::io::{self, Write};
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use skyweave_error::{Error, Result};

use super::{LateRemarks, Reader, Serialization, Writer};
use crate::batch::BATCH_BYTES;
use crate::input::{Contents, InputFile};
use crate::parallel::Job;
use crate::sequential::{Jobs, SequentialFile};
use crate::source::Selection;

const BATCHES_AHEAD: usize = 4;

pub(crate) struct Part {
    file: InputFile,
    schema: SchemaRef,
    late: LateRemarks,
}

impl SequentialFile for Part {
    fn open(file: InputFile) -> Result<Vec<Self>> {
        let late = LateRemarks::of(file.contents()?, file.opening.hdu.as_deref());
        let schema = reader(&file, &late)?.schema();
        Ok(vec![Self { file, schema, late }])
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

    fn jobs(self: Arc<Self>, selection: Selection) -> Result<Jobs> {
        let reader = reader(&self.file, &self.late)?;
        if reader.schema() != self.schema {
            return Err(self.file.changed());
        }
        let batches = reader.select(selection).map_err(|error| error.within(&self.file))?;
        let batches = batches.map(move |batch| batch.map_err(|error| error.within(&self.file)));
        Ok(Box::new([Job::new(BATCHES_AHEAD * BATCH_BYTES, BATCHES_AHEAD, batches)].into_iter()))
    }
}

fn reader(file: &InputFile, late: &LateRemarks) -> Result<Reader<Contents>> {
    Reader::of_table(file.contents()?, file.opening.hdu.as_deref(), late)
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
