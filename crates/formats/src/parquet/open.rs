//! Reads the footers of Parquet files and finds the schema that they share.

use std::sync::Arc;

use arrow::datatypes::{Schema, SchemaRef};
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions};
use skyweave_error::{Result, invalid};

use super::decode;
use super::footer::{look_over, open_footer};
use super::guard::{MISCOUNTED, damaged, guarded};
use super::pandas::RangeIndex;
use super::times::with_int96_in_microseconds;
use crate::astropy::{self, UNSOUND_HEADER};
use crate::batch::Batches;
use crate::columns::{self, FileColumns};
use crate::ecsv;
use crate::input::InputFile;
use crate::parallel::{Job, in_order};
use crate::recipe::Column;
use crate::source::{Selection, Source};

pub(crate) struct Files {
    schema: SchemaRef,
    parts: Vec<Arc<Part>>,
    columns: Vec<FileColumns>,
}

/// One file of a table.
pub(super) struct Part {
    pub(super) file: InputFile,
    pub(super) footer: ArrowReaderMetadata,
    /// The decoder gives this as one more column, after those that are really stored.
    pub(super) range_index: Option<RangeIndex>,
    rows: u64,
}

impl Files {
    pub(crate) fn open(files: Vec<InputFile>) -> Result<Self> {
        let open = |file| {
            let part = Part::open(file)?;
            Ok((part.columns()?, Arc::new(part)))
        };
        let jobs = files.into_iter().map(|file| Job::once(0, move || open(file)));
        let (mut columns, parts): (Vec<_>, _) = in_order(jobs).collect::<Result<_>>()?;
        Ok(Self { schema: columns::share(&mut columns)?, parts, columns })
    }
}

impl Part {
    fn open(file: InputFile) -> Result<Self> {
        let opened = open_footer(&file)?;
        guarded(&file, || look_over(&opened))?;
        let footer =
            guarded(&file, || ArrowReaderMetadata::load(&opened, ArrowReaderOptions::new()))?;
        let footer = guarded(&file, || with_int96_in_microseconds(footer))?;
        let metadata = footer.metadata();
        let in_groups = metadata.row_groups().iter().try_fold(0_i64, |rows, group| {
            rows.checked_add(group.num_rows()).filter(|_| group.num_rows() >= 0)
        });
        let rows = metadata.file_metadata().num_rows();
        if in_groups != Some(rows) {
            return Err(damaged(&file, "the row counts in its footer disagree"));
        }
        // The decoder would believe a count of zero, and never look at the pages.
        let empty_groups = metadata.row_groups().iter().filter(|group| group.num_rows() == 0);
        if empty_groups.flat_map(|group| group.columns()).any(|chunk| chunk.num_values() != 0) {
            return Err(damaged(&file, MISCOUNTED));
        }
        let range_index = RangeIndex::find(footer.schema());
        Ok(Self { file, footer, range_index, rows: rows.unsigned_abs() })
    }

    fn columns(&self) -> Result<FileColumns> {
        let stored = self.footer.schema();
        let header = stored.metadata().get("table_meta_yaml").map(|yaml| ecsv::Header::parse(yaml));
        let mut columns = match header {
            None => Column::all_stored(stored),
            Some(Some(header)) => astropy::columns(stored, &header),
            Some(None) => return Err(invalid!("{} {UNSOUND_HEADER}", self.file)),
        };
        let mut decoded = stored.fields().to_vec();
        if let Some(index) = &self.range_index {
            columns.insert(0, index.column(decoded.len(), self.rows));
            decoded.push(Arc::new(index.field.clone()));
        }
        Ok(FileColumns::new(&self.file, Arc::new(Schema::new(decoded)), columns))
    }
}

impl Source for Files {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn rows(&self) -> Option<u64> {
        self.parts.iter().try_fold(0_u64, |rows, part| rows.checked_add(part.rows))
    }

    fn read(&self, selection: Selection) -> Result<Batches> {
        Ok(decode::read(&self.parts, columns::readings(&self.columns, &selection)?))
    }

    fn locate(&self, mut row: u64) -> Option<String> {
        for part in &self.parts {
            if row < part.rows {
                return Some(format!("row {row} of {}", part.file));
            }
            row -= part.rows;
        }
        None
    }
}
