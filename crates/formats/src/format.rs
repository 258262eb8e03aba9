//! Which format a file has, and which code reads and writes it.

use std::fs::File;
use std::path::Path;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use skyweave_error::{Error, Result, invalid};

use crate::files::InputFile;
use crate::source::Source;
use crate::{csv, parquet};

/// A way of keeping a table in a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    /// Apache Parquet.
    Parquet,
    /// Text with a header line, separated by commas, or by tabs in a `.tsv` file.
    Csv,
}

impl Format {
    /// The format that the extension of `path` names, in either case.
    pub fn of(path: &Path) -> Result<Self> {
        match path.extension().unwrap_or_default().to_ascii_lowercase().to_str() {
            Some("parquet" | "parq" | "pq") => Ok(Self::Parquet),
            Some("csv" | "tsv") => Ok(Self::Csv),
            _ => Err(invalid!(
                "cannot tell the format of {}; use a name that ends in {EXTENSIONS}",
                path.display()
            )),
        }
    }

    pub(crate) fn open(self, files: Vec<InputFile>) -> Result<Arc<dyn Source>> {
        Ok(match self {
            Self::Parquet => Arc::new(parquet::Files::open(files)?),
            Self::Csv => Arc::new(csv::Files::open(files)?),
        })
    }

    /// Writes to `file`, which will be known as `path`.
    pub(crate) fn write(
        self,
        file: &mut File,
        path: &Path,
        schema: &SchemaRef,
        batches: impl Iterator<Item = Result<RecordBatch>>,
    ) -> Result<()> {
        match self {
            Self::Parquet => parquet::write(file, path, schema, batches),
            Self::Csv => csv::write(file, csv::delimiter_of(path), schema, batches, |cause| {
                Error::writing(path, &cause)
            }),
        }
    }
}

/// The usual extensions, as messages list them.
pub(crate) const EXTENSIONS: &str = ".parquet, .csv or .tsv";
