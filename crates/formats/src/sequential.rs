//! A table of files that each declare their columns and are then read from start to end.

use std::iter::zip;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use skyweave_error::Result;

use crate::batch::Batches;
use crate::columns::{self, FileColumns};
use crate::input::InputFile;
use crate::parallel::{Job, in_order};
use crate::recipe::Column;
use crate::source::{Selection, Source};

pub(crate) type Jobs = Box<dyn Iterator<Item = Job<RecordBatch>> + Send>;

/// One table of a file, whose header has been read.
pub(crate) trait SequentialFile: Sized + Send + Sync + 'static {
    /// The tables that hold the rows of `file`, of which there is at least one.
    fn open(file: InputFile) -> Result<Vec<Self>>;

    fn file(&self) -> &InputFile;

    /// The columns that it stores.
    fn schema(&self) -> SchemaRef;

    /// The columns that those stand for.
    fn columns(&self) -> Vec<Column> {
        Column::all_stored(&self.schema())
    }

    fn rows(&self) -> Option<u64>;

    /// The work of decoding some of this file's own columns.
    fn jobs(self: Arc<Self>, selection: Selection) -> Result<Jobs>;
}

pub(crate) struct Sequential<Part> {
    schema: SchemaRef,
    parts: Vec<Arc<Part>>,
    columns: Vec<FileColumns>,
}

impl<Part: SequentialFile> Sequential<Part> {
    pub(crate) fn open(files: Vec<InputFile>) -> Result<Self> {
        let jobs = files.into_iter().map(|file| Job::once(0, || Part::open(file)));
        let parts = in_order(jobs).collect::<Result<Vec<_>>>()?;
        Self::of(parts.into_iter().flatten().map(Arc::new).collect())
    }

    pub(crate) fn of(parts: Vec<Arc<Part>>) -> Result<Self> {
        let of_part =
            |part: &Arc<Part>| FileColumns::new(part.file(), part.schema(), part.columns());
        let mut columns: Vec<_> = parts.iter().map(of_part).collect();
        Ok(Self { schema: columns::share(&mut columns)?, parts, columns })
    }

    pub(crate) fn jobs(&self, selection: &Selection) -> Result<Jobs> {
        let readings = columns::readings(&self.columns, selection)?;
        Ok(Box::new(zip(self.parts.clone(), readings).flat_map(|(part, reading)| {
            part.jobs(reading.stored().clone())
                .unwrap_or_else(|error| Box::new([Job::failed(error)].into_iter()))
                .map(move |job| reading.finish(job))
        })))
    }

    fn count(part: &Arc<Part>) -> Option<u64> {
        let nothing = Selection::of(&part.schema(), Vec::new()).ok()?;
        let batches = in_order(part.clone().jobs(nothing).ok()?);
        Some(batches.map_while(Result::ok).map(|batch| batch.num_rows() as u64).sum())
    }
}

impl<Part: SequentialFile> Source for Sequential<Part> {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn rows(&self) -> Option<u64> {
        self.parts.iter().try_fold(0_u64, |rows, part| rows.checked_add(part.rows()?))
    }

    fn read(&self, selection: Selection) -> Result<Batches> {
        Ok(Box::new(in_order(self.jobs(&selection)?)))
    }

    fn files(&self) -> &[FileColumns] {
        &self.columns
    }

    fn locate(&self, mut row: u64) -> Option<String> {
        let (last, others) = self.parts.split_last()?;
        for part in others {
            match row.checked_sub(part.rows().or_else(|| Self::count(part))?) {
                Some(later) => row = later,
                None => return Some(format!("row {row} of {}", part.file())),
            }
        }
        Some(format!("row {row} of {}", last.file()))
    }
}
