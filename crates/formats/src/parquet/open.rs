//! Reads the footers of Parquet files and finds the schema that they share.

use std::collections::HashMap;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions};
use skyweave_error::Result;

use super::decode;
use super::footer::{look_over, open_footer};
use super::guard::{MISCOUNTED, damaged, guarded};
use super::int96::{FINE_AND_FAR, FineTimes};
use super::joined::check_is_one_file;
use super::months::refuse_lost_months;
use crate::batch::Batches;
use crate::columns::{self, FileColumns};
use crate::input::InputFile;
use crate::notes::Noted;
use crate::pandas::RangeIndex;
use crate::parallel::{Job, in_order};
use crate::recipe::{Column, Recipe};
use crate::source::{Selection, Source};

pub(crate) struct Files {
    schema: SchemaRef,
    parts: Vec<Arc<Part>>,
    columns: Vec<FileColumns>,
}

/// One file of a table.
pub(super) struct Part {
    pub(super) file: InputFile,
    /// Kept only for a table of one file. The footers of a whole folder may not fit in memory.
    footer: Option<ArrowReaderMetadata>,
    /// The decoder gives this as one more column, after those that are really stored.
    pub(super) range_index: Option<RangeIndex>,
    fine_times: FineTimes,
    rows: u64,
}

impl Files {
    pub(crate) fn open(files: Vec<InputFile>) -> Result<Self> {
        let is_alone = files.len() == 1;
        let open = move |file: InputFile| {
            let footer = read_footer(&file)?;
            let fine_times = FineTimes::find(&file, &footer)?;
            let footer = fine_times.settle(&file, footer)?;
            let rows = footer.metadata().file_metadata().num_rows().unsigned_abs();
            let Noted { decoded, range_index, mut columns } =
                Noted::new(footer.schema(), Some(rows), &file.to_string())?;
            refuse_lost_months(&file, &footer, &mut columns)?;
            for column in
                columns.iter_mut().filter(|it| fine_times.unreadable.contains(it.field.name()))
            {
                column.recipe = Recipe::Refused(FINE_AND_FAR.into());
            }
            let columns = FileColumns::new(&file, decoded, columns);
            Ok((
                columns,
                Arc::new(Part {
                    file,
                    footer: is_alone.then_some(footer),
                    range_index,
                    fine_times,
                    rows,
                }),
            ))
        };
        let jobs = files.into_iter().map(|file| Job::once(0, move || open(file)));
        let (mut columns, parts): (Vec<_>, _) = in_order(jobs).collect::<Result<_>>()?;
        Ok(Self { schema: columns::share(&mut columns)?, parts, columns })
    }
}

/// The stored columns of `file` at these `places`, decoded in the types of this `footer`.
pub(super) fn read_stored(
    file: &InputFile,
    footer: ArrowReaderMetadata,
    places: Vec<usize>,
) -> Result<Batches> {
    let (schema, rows) =
        (footer.schema(), footer.metadata().file_metadata().num_rows().unsigned_abs());
    let stored = FileColumns::new(file, schema.clone(), Column::all_stored(schema));
    let readings = columns::readings(&[stored], &Selection::of(schema, places)?)?;
    let (range_index, fine_times) = Default::default();
    let part = Part { file: file.clone(), footer: Some(footer), range_index, fine_times, rows };
    Ok(decode::read(vec![Arc::new(part)], readings))
}

impl Part {
    pub(super) fn footer(&self) -> Result<ArrowReaderMetadata> {
        let read_again = || self.fine_times.settle(&self.file, read_footer(&self.file)?);
        self.footer.clone().map_or_else(read_again, Ok)
    }
}

/// The rows of each file whose footer is repeated in `summary`, which is a folder's `_metadata`.
pub(crate) fn rows_by_file(summary: &InputFile) -> Result<HashMap<PathBuf, u64>> {
    let mut rows = HashMap::<_, u64>::new();
    for group in decode_footer(summary, &open_footer(summary)?)?.metadata().row_groups() {
        let path = group.columns().first().and_then(|chunk| chunk.file_path());
        let sum = rows.entry(path.unwrap_or_default().into()).or_default();
        *sum = sum.saturating_add(group.num_rows().unsigned_abs());
    }
    Ok(rows)
}

fn decode_footer(file: &InputFile, opened: &File) -> Result<ArrowReaderMetadata> {
    guarded(file, || look_over(opened))?;
    guarded(file, || ArrowReaderMetadata::load(opened, ArrowReaderOptions::new()))
}

fn read_footer(file: &InputFile) -> Result<ArrowReaderMetadata> {
    let opened = open_footer(file)?;
    let footer = decode_footer(file, &opened)?;
    let metadata = footer.metadata();
    check_is_one_file(file, &opened, metadata)?;
    let in_groups = metadata.row_groups().iter().try_fold(0_i64, |rows, group| {
        rows.checked_add(group.num_rows()).filter(|_| group.num_rows() >= 0)
    });
    if in_groups != Some(metadata.file_metadata().num_rows()) {
        return Err(damaged(file, "the row counts in its footer disagree"));
    }
    // The decoder would believe a count of zero, and never look at the pages.
    let empty_groups = metadata.row_groups().iter().filter(|group| group.num_rows() == 0);
    if empty_groups.flat_map(|group| group.columns()).any(|chunk| chunk.num_values() != 0) {
        return Err(damaged(file, MISCOUNTED));
    }
    file.check_unchanged().map(|()| footer)
}

impl Source for Files {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn rows(&self) -> Option<u64> {
        self.parts.iter().try_fold(0_u64, |rows, part| rows.checked_add(part.rows))
    }

    fn read(&self, selection: Selection) -> Result<Batches> {
        Ok(decode::read(self.parts.clone(), columns::readings(&self.columns, &selection)?))
    }

    fn files(&self) -> &[FileColumns] {
        &self.columns
    }

    fn only_files(&self, is_wanted: &dyn Fn(&Path) -> bool) -> Option<Arc<dyn Source>> {
        let files = self.parts.iter().cloned().zip(self.columns.iter().cloned());
        let (parts, columns) = files.filter(|(part, _)| is_wanted(&part.file.path)).unzip();
        Some(Arc::new(Self { schema: self.schema(), parts, columns }))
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
