//! Which format a file has, and which code reads and writes it.

use std::fs::File;
use std::io::Write;
use std::path::Path;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use flate2::Compression;
use flate2::write::GzEncoder;
use skyweave_error::{Error, Result, invalid};

use crate::{csv, ecsv, fits, parquet, votable};

/// A way of keeping a table in a file. All but Parquet may be gzipped as well.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    /// Apache Parquet.
    Parquet,
    /// Text with a header line, separated by commas, or by tabs in a `.tsv` file.
    Csv,
    /// CSV under comments that give each column's type and unit.
    Ecsv,
    /// A FITS file's first binary table.
    Fits,
    /// The Virtual Observatory's XML.
    VoTable,
}

impl Format {
    /// The format that the extension of `path` names, in either case.
    pub fn of(path: &Path) -> Result<Self> {
        match extension(path).as_str() {
            "parquet" | "parq" | "pq" if !is_gzipped(path) => Ok(Self::Parquet),
            "csv" | "tsv" => Ok(Self::Csv),
            "ecsv" => Ok(Self::Ecsv),
            "fits" | "fit" | "fts" => Ok(Self::Fits),
            "vot" | "votable" | "xml" => Ok(Self::VoTable),
            _ => Err(invalid!(
                "cannot tell the format of {}; use a name that ends in {EXTENSIONS}",
                path.display()
            )),
        }
    }

    /// Writes to `file`, which will be known as `path`.
    pub(crate) fn write(
        self,
        file: &mut File,
        path: &Path,
        schema: &SchemaRef,
        batches: impl Iterator<Item = Result<RecordBatch>>,
        may_go_on: impl Fn() -> Result<()>,
    ) -> Result<()> {
        let failed = |cause| Error::writing(path, &cause);
        let write = |out: &mut (dyn Write + Send)| match self {
            Self::Parquet => parquet::write(out, path, schema, batches),
            Self::Csv => {
                csv::write_with_doubts(out, csv::delimiter_of(path), schema, batches, failed)
            }
            Self::Ecsv => ecsv::write(out, schema, batches, failed),
            Self::Fits => fits::write(out, schema, batches, may_go_on, failed),
            Self::VoTable => votable::write(out, schema, batches, failed),
        };
        if !is_gzipped(path) {
            return write(file);
        }
        // One member, since a file that is cut between two would pass for whole.
        let mut compressed = GzEncoder::new(file, Compression::new(2));
        write(&mut compressed)?;
        compressed.try_finish().map_err(failed)
    }
}

/// The usual extensions, as messages list them.
pub(crate) const EXTENSIONS: &str = ".parquet, .csv, .csv.gz, .tsv, .ecsv, .fits or .vot";

pub(crate) fn is_gzipped(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension.eq_ignore_ascii_case("gz"))
}

/// The extension before any `.gz`, in lower case.
pub(crate) fn extension(path: &Path) -> String {
    let name = if is_gzipped(path) { path.file_stem().map_or(path, Path::new) } else { path };
    name.extension().unwrap_or_default().to_string_lossy().to_ascii_lowercase()
}
