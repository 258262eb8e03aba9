//! Avro container files, such as the alerts of ZTF and Rubin. A record inside one is a structure.

use std::io::{self, BufReader, Read};
use std::iter;
use std::sync::Arc;

use arrow::compute::cast;
use arrow::datatypes::{Field, Schema, SchemaRef};
use arrow_avro::reader::{Reader, ReaderBuilder};
use parking_lot::Mutex;
use skyweave_error::{Error, Result, contain, invalid};

use crate::batch::{BATCH_BYTES, assemble};
use crate::columns::loosened;
use crate::input::{Contents, InputFile};
use crate::parallel::Job;
use crate::sequential::{Jobs, SequentialFile};
use crate::source::Selection;

/// An alert with its images takes about 80 kB.
const ROWS_AT_ONCE: usize = 256;
const BATCHES_AHEAD: usize = 2;
const MARKER_BYTES: usize = 16;

pub(crate) struct Part {
    file: InputFile,
    schema: SchemaRef,
}

impl SequentialFile for Part {
    fn open(file: InputFile) -> Result<Vec<Self>> {
        // What Avro notes about its types differs from one version of a schema to the next.
        let plain =
            |field: &Arc<Field>| Field::new(field.name(), loosened(field.data_type()), true);
        let schema = reader(&file, Tail::default())?.schema();
        let schema = Arc::new(Schema::new(Vec::from_iter(schema.fields().iter().map(plain))));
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
        let (tail, mut opened) = (Tail::default(), None);
        let mut next = move || {
            let file = &self.file;
            let reader = match &mut opened {
                Some(reader) => reader,
                None => opened.insert(reader(file, tail.clone())?),
            };
            let batch =
                contain(|| reader.next().transpose()).map_err(|cause| damaged(file, cause))?;
            let Some(batch) = batch else {
                // The library takes the end of the file for that of the rows, even inside a block.
                let is_whole = *tail.lock() == reader.avro_header().sync();
                return if is_whole { Ok(None) } else { Err(file.cut_short()) };
            };
            let column = |(&at, field): (&usize, &Arc<Field>)| {
                let values = batch.columns().get(at).ok_or_else(|| file.changed())?;
                cast(values, field.data_type()).map_err(|cause| damaged(file, cause.to_string()))
            };
            let columns = columns.iter().zip(schema.fields()).map(column).collect::<Result<_>>()?;
            assemble(&schema, columns, batch.num_rows()).map(Some)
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

fn reader(file: &InputFile, tail: Tail) -> Result<Reader<BufReader<Watched>>> {
    let contents = BufReader::with_capacity(1 << 16, Watched { contents: file.contents()?, tail });
    contain(|| ReaderBuilder::new().with_batch_size(ROWS_AT_ONCE).build(contents)).map_err(
        |cause| {
            invalid!(
                "{file} is not an Avro file with a sound schema ({cause:.200}); copy it again or, \
             if it is a bare message from Kafka, write it to a file together with its schema"
            )
        },
    )
}

fn damaged(file: &InputFile, cause: String) -> Error {
    invalid!("cannot read the records of {file} ({cause:.200}); copy it again")
}

/// The last bytes that have been read. A whole file ends in the marker that its header ends in.
type Tail = Arc<Mutex<Vec<u8>>>;

struct Watched {
    contents: Contents,
    tail: Tail,
}

impl Read for Watched {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let bytes = self.contents.read(buffer)?;
        let mut tail = self.tail.lock();
        tail.extend(&buffer[bytes.saturating_sub(MARKER_BYTES)..bytes]);
        let spare_bytes = tail.len().saturating_sub(MARKER_BYTES);
        tail.drain(..spare_bytes);
        Ok(bytes)
    }
}
