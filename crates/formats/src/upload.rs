//! A file that is already in memory. An upload is read on the caller's thread alone.

use std::io::Cursor;
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use skyweave_batch::ColumnNames;
use skyweave_error::Result;

use crate::batch::Batches;
use crate::input::InputFile;
use crate::sequential::Sequential;
use crate::source::{Selection, Source};
use crate::{Table, avro, csv, votable};

type ReadColumns = dyn Fn(Selection) -> Result<Batches> + Send + Sync;

/// A source that starts no thread.
pub(crate) struct Upload {
    schema: SchemaRef,
    read: Box<ReadColumns>,
}

impl Upload {
    pub(crate) fn new(
        schema: SchemaRef,
        read: impl Fn(Selection) -> Result<Batches> + Send + Sync + 'static,
    ) -> Self {
        Self { schema, read: Box::new(read) }
    }

    fn of_votable(document: Bytes) -> Result<Self> {
        let late = votable::LateRemarks::of(&document[..], None);
        let open = move || votable::Reader::of_table(Cursor::new(document.clone()), None, &late);
        let schema = open()?.wanting(|_| true)?.schema();
        Ok(Self::new(schema, move |selection| Ok(Box::new(open()?.select(selection)?))))
    }
}

impl Source for Upload {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn rows(&self) -> Option<u64> {
        None
    }

    fn read(&self, selection: Selection) -> Result<Batches> {
        (self.read)(selection)
    }
}

/// The columns and the rows of a VOTable, CSV, TSV or ECSV, just as a file of these `bytes` would have
/// them, with its remarks judged. Beside the bytes themselves, memory is bounded.
///
/// Unless it is known to be text with a `delimiter`, the first character tells the format, since
/// clients call every file `.csv`.
pub fn read_upload(bytes: Bytes, delimiter: Option<u8>) -> Result<(SchemaRef, Batches)> {
    let file = InputFile::in_memory("the table", bytes.clone());
    let text = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes);
    let upload = if delimiter.is_none() && text.trim_ascii_start().starts_with(b"<") {
        Upload::of_votable(bytes)?
    } else {
        csv::upload(file.clone(), delimiter)?
    };
    let table = Table::of_file(Arc::new(upload), file).judged(&ColumnNames::default())?;
    Ok((table.schema(), table.read()?))
}

/// The table that an Avro file of these `bytes` has. Errors call it `name`.
pub fn avro_in_memory(name: &str, bytes: Vec<u8>) -> Result<Table> {
    let file = InputFile::in_memory(name, bytes.into());
    Ok(Table::of_file(Arc::new(Sequential::<avro::Part>::open(vec![file.clone()])?), file))
}
