//! Sorts rows that come in no particular order, so that they make the same batch each time.
//!
//! Runs of rows are sorted by their bytes in Arrow's row format, wait in temporary files, and are merged.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Seek, Write};
use std::iter;
use std::sync::Arc;

use arrow::compute::cast;
use arrow::datatypes::SchemaRef;
use arrow::row::{RowConverter, Rows, SortField};
use skyweave_error::{Error, Result};
use tempfile::SpooledTempFile;

use crate::batch::{BATCH_BYTES, Batches, assemble};
use crate::source::{Selection, Source};

const RUN_BYTES: usize = 128 << 20;

type Run = BufReader<SpooledTempFile>;

/// The rows of a source that can be read again.
pub(crate) struct InOneOrder(pub(crate) Arc<dyn Source>);

impl Source for InOneOrder {
    fn schema(&self) -> SchemaRef {
        self.0.schema()
    }

    fn rows(&self) -> Option<u64> {
        self.0.rows()
    }

    fn read(&self, selection: Selection) -> Result<Batches> {
        sorted(selection.schema.clone(), self.0.read(selection)?, RUN_BYTES)
    }
}

fn sorted(schema: SchemaRef, batches: Batches, run_bytes: usize) -> Result<Batches> {
    let fields = schema.fields().iter().map(|field| SortField::new(field.data_type().clone()));
    // A type that has no order leaves the rows as they came.
    let Ok(converter) = RowConverter::new(fields.collect()) else { return Ok(batches) };
    let (mut rows, mut runs) = (converter.empty_rows(0, 0), Vec::new());
    for batch in batches {
        converter.append(&mut rows, batch?.columns()).map_err(Error::internal)?;
        if rows.size() >= run_bytes {
            runs.push(write_run(&rows).map_err(no_room)?);
            rows = converter.empty_rows(0, 0);
        }
    }
    runs.push(write_run(&rows).map_err(no_room)?);
    let mut heads = BinaryHeap::new();
    for (number, run) in runs.iter_mut().enumerate() {
        heads.extend(read_row(run).map_err(no_room)?.map(|row| Reverse((row, number))));
    }
    let mut next = move || {
        let (mut rows, mut bytes, parser) = (converter.empty_rows(0, 0), 0, converter.parser());
        while bytes < BATCH_BYTES
            && let Some(Reverse((row, run))) = heads.pop()
        {
            rows.push(parser.parse(&row));
            bytes += row.len();
            heads.extend(read_row(&mut runs[run]).map_err(no_room)?.map(|row| Reverse((row, run))));
        }
        let columns = converter.convert_rows(&rows).map_err(Error::internal)?;
        let columns =
            iter::zip(columns, schema.fields()).map(|(of, as_in)| cast(&of, as_in.data_type()));
        assemble(
            &schema,
            columns.collect::<Result<_, _>>().map_err(Error::internal)?,
            rows.num_rows(),
        )
    };
    Ok(Box::new(iter::from_fn(move || {
        Some(next()).filter(|batch| !batch.as_ref().is_ok_and(|batch| batch.num_rows() == 0))
    })))
}

fn write_run(rows: &Rows) -> io::Result<Run> {
    let (mut sorted, mut out) =
        (Vec::from_iter(rows), BufWriter::new(SpooledTempFile::new(BATCH_BYTES)));
    sorted.sort_unstable();
    for row in sorted {
        out.write_all(&row.data().len().to_le_bytes())?;
        out.write_all(row.data())?;
    }
    let mut file = out.into_inner()?;
    file.rewind().map(|()| BufReader::new(file))
}

fn read_row(run: &mut Run) -> io::Result<Option<Vec<u8>>> {
    if run.fill_buf()?.is_empty() {
        return Ok(None);
    }
    let mut length = [0; size_of::<usize>()];
    run.read_exact(&mut length)?;
    let mut row = vec![0; usize::from_le_bytes(length)];
    run.read_exact(&mut row).map(|()| Some(row))
}

fn no_room(cause: io::Error) -> Error {
    Error::writing(&std::env::temp_dir(), &cause)
}

#[cfg(test)]
mod tests {
    use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch};
    use arrow::datatypes::Int64Type;

    use super::*;

    #[test]
    fn many_runs_are_merged_with_every_row_as_often_as_it_came() {
        let batch = |first: i64| {
            let values = Int64Array::from_iter_values((first..first + 100).map(|n| n * 7 % 500));
            RecordBatch::try_from_iter([("n", Arc::new(values) as ArrayRef)]).unwrap()
        };
        let batches = Box::new((0..10).map(move |number| Ok(batch(100 * number))));
        let all = sorted(batch(0).schema(), batches, 1).unwrap().map(Result::unwrap);
        let all = all.flat_map(|batch| batch["n"].as_primitive::<Int64Type>().values().to_vec());
        assert!(all.eq((0..1000).map(|n| n / 2)));
    }
}
