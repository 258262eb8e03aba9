//! Reads one table, and decodes runs of its rows side by side.

use std::io::{self, Read};
use std::iter;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{Schema, SchemaRef};
use skyweave_error::{Error, Result, invalid};

use super::ascii::AsciiColumn;
use super::column::{Column, Heap};
use super::datasum::DataSum;
use super::header::Header;
use super::tables::{self, Extension};
use super::{BLOCK_BYTES, MOST_COLUMNS, plus, unsound};
use crate::astropy::{self, TimeFormat, UNSOUND_HEADER, time_column};
use crate::batch::{BATCH_BYTES, BATCH_ROWS, assemble};
use crate::ecsv;
use crate::frames::{left_open_by_keywords, mark_frame};
use crate::input::{Contents, InputFile};
use crate::packed::Shape;
use crate::parallel::Job;
use crate::recipe::{self, Recipe};
use crate::sequential::{Jobs, SequentialFile};
use crate::source::Selection;
use crate::text::decode;

const DOUBTFUL_NULL: &str = "has a TNULL that astropy and the FITS standard take for different \
    values; write it with another fill_value or, in Python, pass Table.read(path) to take astropy's";

/// Every column is taken from so much of a table before the next rows are touched. Those rows then
/// stay in the processor's cache, and are fetched from memory only once.
const CACHED_BYTES: usize = 128 << 10;
const LEAST_CACHED_ROWS: usize = 64;

/// The stored rows of one job.
enum Stored {
    Read(Vec<u8>),
    /// They start at this offset. The job reads them itself, straight into its processor's cache.
    At(u64),
}

pub(crate) struct Part {
    file: InputFile,
    schema: SchemaRef,
    /// A table has only one of these two kinds.
    columns: Vec<Column>,
    ascii_columns: Vec<AsciiColumn>,
    /// What the stored columns stand for.
    restored: Vec<recipe::Column>,
    rows: u64,
    row_bytes: usize,
    /// Where the rows start, where the heap does, and where it ends.
    offsets: [u64; 3],
    /// The checksum of the rows and the heap, if the header gives one.
    declared_sum: Option<u32>,
}

impl SequentialFile for Part {
    fn open(file: InputFile) -> Result<Vec<Self>> {
        let tables = tables::choose(&file)?;
        let is_alone = tables.len() == 1;
        let frames = plus::frames(&file)?;
        let part = |table: Extension| {
            let file = if is_alone { file.clone() } else { file.at_extension(table.number) };
            Self::new(file, &table.header, table.start, &frames)
        };
        tables.into_iter().map(part).collect()
    }

    fn file(&self) -> &InputFile {
        &self.file
    }

    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn columns(&self) -> Vec<recipe::Column> {
        self.restored.clone()
    }

    fn rows(&self) -> Option<u64> {
        Some(self.rows)
    }

    fn jobs(self: Arc<Self>, selection: Selection) -> Result<Jobs> {
        let [start, heap_start, end] = self.offsets;
        let needs_heap = selection
            .columns
            .iter()
            .any(|&column| self.columns.get(column).is_some_and(Column::is_in_heap));
        let heap = needs_heap.then(|| self.heap().map(Arc::new)).transpose()?;
        let bytes_per_row = self.row_bytes + ((end - heap_start) / self.rows.max(1)) as usize;
        let rows_at_once = (BATCH_BYTES / 2 / bytes_per_row).clamp(1, BATCH_ROWS);
        let mut contents = self.file.contents_from(start)?;
        let (selection, mut rows_left) = (Arc::new(selection), self.rows);
        let mut sum = DataSum::default();
        let is_read_by_jobs = self.declared_sum.is_none() && self.file.is_seekable()?;
        let mut next = move || {
            if rows_left == 0 {
                return self.check_rest(&mut contents, &mut sum).map(|()| None);
            }
            let rows = rows_left.min(rows_at_once as u64) as usize;
            let stored = if is_read_by_jobs {
                Stored::At(start + (self.rows - rows_left) * self.row_bytes as u64)
            } else {
                let mut bytes = vec![0; rows * self.row_bytes];
                contents.read_exact(&mut bytes).map_err(|cause| self.file.unreadable(&cause))?;
                if self.declared_sum.is_some() {
                    sum.add(&bytes);
                }
                Stored::Read(bytes)
            };
            rows_left -= rows as u64;
            let (part, selection, heap) = (self.clone(), selection.clone(), heap.clone());
            let decode = move || part.decode(&stored, rows, &selection, heap.as_deref());
            Ok(Some(Job::once(2 * rows * bytes_per_row, decode)))
        };
        let mut has_failed = false;
        Ok(Box::new(iter::from_fn(move || {
            let job = if has_failed { Ok(None) } else { next() };
            has_failed |= job.is_err();
            job.unwrap_or_else(|error| Some(Job::failed(error)))
        })))
    }
}

impl Part {
    /// The table that has this `header`, and whose data lie from `start` on.
    fn new(file: InputFile, header: &Header, start: u64, frames: &plus::Frames) -> Result<Self> {
        if header.text("ZTABLE") == Some("T") || header.text("ZIMAGE") == Some("T") {
            return Err(invalid!("{file} is compressed in tiles; run funpack on it first"));
        } else if header.text("XT_ICOL").is_some() {
            return Err(invalid!(
                "{file} has more than {MOST_COLUMNS} columns; save it as a VOTable"
            ));
        }
        let count = |key| header.number::<u64>(key, None).ok_or_else(|| unsound(&file, key));
        let (mut columns, mut row_bytes) = (Vec::new(), 0);
        let (mut ascii_columns, mut fields) = (Vec::new(), Vec::new());
        let remarks_of = |number: usize| {
            let remarks = header.remarks.get(&number).cloned().unwrap_or_default();
            left_open_by_keywords(remarks, |key| header.text(key).map(str::to_owned))
        };
        for number in 1..=count("TFIELDS")? as usize {
            let flawed = || unsound(&file, &format!("column {number}"));
            let mut field = if header.text("XTENSION") == Some("TABLE") {
                row_bytes = count("NAXIS1")? as usize;
                ascii_columns
                    .push_mut(AsciiColumn::new(header, number).ok_or_else(flawed)?)
                    .span
                    .field
                    .clone()
            } else {
                let column = Column::new(header, number, row_bytes).ok_or_else(flawed)?;
                row_bytes += column.bytes;
                columns.push_mut(column).field.clone()
            };
            mark_frame(|key| header.text(key).map(str::to_owned), number, &mut field);
            frames.get(field.name()).inspect(|frame| frame.mark(&mut field));
            remarks_of(number).mark_column(&mut field);
            fields.push(field);
        }
        remarks_of(0).mark_table(&mut fields);
        if count("NAXIS1")? != row_bytes as u64 || !(1..=Shape::ROW_BYTES).contains(&row_bytes) {
            return Err(unsound(&file, "NAXIS1"));
        }
        let (rows, bytes) = (count("NAXIS2")?, header.data_bytes());
        let heap = header.number("THEAP", rows.checked_mul(row_bytes as u64));
        let (Some(heap), Some(bytes)) = (heap, bytes) else { return Err(unsound(&file, "size")) };
        if rows > bytes / row_bytes as u64 || heap > bytes {
            return Err(unsound(&file, "size"));
        }
        let schema = Arc::new(Schema::new(fields));
        let mut restored = restore(&file, header, &schema)?;
        let is_in_doubt = |column: &&mut recipe::Column| {
            let mut needs = Vec::new();
            column.list_needs(&mut needs).is_ok()
                && needs.iter().any(|&at| columns.get(at).is_some_and(|of| of.has_doubtful_null))
        };
        for column in restored.iter_mut().filter(is_in_doubt) {
            column.recipe = Recipe::Refused(DOUBTFUL_NULL.into());
        }
        let offsets = [0, heap, bytes].map(|at| start + at);
        let declared_sum = header.data_sum();
        Ok(Self {
            file,
            schema,
            columns,
            ascii_columns,
            restored,
            rows,
            row_bytes,
            offsets,
            declared_sum,
        })
    }

    /// Hands so many `stored` rows to `take`, at most `step` at a time.
    fn in_steps(
        &self,
        stored: &Stored,
        rows: usize,
        step: usize,
        mut take: impl FnMut(&[u8]) -> Result<()>,
    ) -> Result<()> {
        let mut contents = match stored {
            Stored::Read(bytes) => return bytes.chunks(step * self.row_bytes).try_for_each(take),
            Stored::At(offset) => self.file.contents_from(*offset)?,
        };
        let mut bytes = vec![0; step.min(rows) * self.row_bytes];
        for first in (0..rows).step_by(step) {
            bytes.truncate((rows - first) * self.row_bytes);
            contents.read_exact(&mut bytes).map_err(|cause| self.file.unreadable(&cause))?;
            take(&bytes)?;
        }
        Ok(())
    }

    fn decode(
        &self,
        stored: &Stored,
        rows: usize,
        selection: &Selection,
        heap: Option<&Heap>,
    ) -> Result<RecordBatch> {
        let mut columns = Vec::new();
        if self.columns.is_empty() {
            self.in_steps(stored, rows, rows, |all| {
                let texts = Vec::from_iter(all.chunks(self.row_bytes).map(decode));
                let lines = Vec::from_iter(texts.iter().map(|text| &**text));
                for &column in &selection.columns {
                    columns.push(self.ascii_columns[column].decode(&lines, &self.file)?);
                }
                Ok(())
            })?;
        } else {
            let chosen = selection.columns.iter().map(|&column| &self.columns[column]);
            let mut chosen = Vec::from_iter(chosen.map(|column| (column, column.begin(rows))));
            let step = (CACHED_BYTES / self.row_bytes).max(LEAST_CACHED_ROWS);
            self.in_steps(stored, rows, step, |some| {
                chosen.iter_mut().try_for_each(|(column, values)| {
                    column.add(values, some.chunks_exact(self.row_bytes), heap, &self.file)
                })
            })?;
            for (column, values) in chosen {
                columns.push(column.finish(values, &self.file)?);
            }
        }
        assemble(&selection.schema, columns, rows)
    }

    fn heap(&self) -> Result<Heap> {
        let [_, start, end] = self.offsets;
        let bytes = end - start;
        if !self.file.is_gzipped()? {
            return Ok(Heap { file: self.file.open_parts(Some(start..end))?, start, bytes });
        }
        let contents = self.file.contents_from(start)?;
        let no_room = |cause| Error::writing(&std::env::temp_dir(), &cause);
        let mut file = tempfile::tempfile().map_err(no_room)?;
        io::copy(&mut contents.take(bytes), &mut file).map_err(|cause| match cause.kind() {
            io::ErrorKind::StorageFull => no_room(cause),
            _ => self.file.unreadable(&cause),
        })?;
        Ok(Heap { file, start: 0, bytes })
    }

    /// Reads on after the rows, whose `sum` is given, as far as the file's checksums need.
    fn check_rest(&self, contents: &mut Contents, sum: &mut DataSum) -> Result<()> {
        if let Some(declared) = self.declared_sum {
            let [start, _, end] = self.offsets;
            let padded_bytes = (end - start).next_multiple_of(BLOCK_BYTES as u64);
            let mut rest = contents.take(padded_bytes - self.rows * self.row_bytes as u64);
            io::copy(&mut rest, sum).map_err(|cause| self.file.unreadable(&cause))?;
            if !sum.agrees_with(declared) {
                return Err(invalid!(
                    "the table in {} does not agree with its DATASUM; copy the file again or, \
                     if it was edited on purpose, renew its checksums with writeto(checksum=True)",
                    self.file
                ));
            }
        }
        // A compressed file has its own checksum at its end.
        if self.file.is_gzipped()? {
            io::copy(contents, &mut io::sink()).map_err(|cause| self.file.unreadable(&cause))?;
        }
        Ok(())
    }
}

/// The columns that the `stored` ones stand for. astropy keeps its header among the comments, where
/// a long line ends in a backslash and goes on in the next.
fn restore(file: &InputFile, header: &Header, stored: &Schema) -> Result<Vec<recipe::Column>> {
    let lines = header.comments.iter();
    let lines = lines.skip_while(|line| *line != "--BEGIN-ASTROPY-SERIALIZED-COLUMNS--").skip(1);
    let lines = lines.take_while(|line| !line.starts_with("--END-ASTROPY"));
    let yaml = lines.map(|line| format!("{line}\n")).collect::<String>().replace("\\\n", "");
    let columns = match ecsv::Header::parse(&yaml) {
        Some(declared) => astropy::columns(stored, &declared),
        None if yaml.is_empty() => recipe::Column::all_stored(stored),
        None => return Err(invalid!("{file} {UNSOUND_HEADER}")),
    };
    Ok(columns.into_iter().map(|column| as_time(&column, header).unwrap_or(column)).collect())
}

/// astropy leaves a `Time` out of its header, and writes it as the FITS standard has it: as pairs
/// of numbers that add up to Julian dates, with the scale as their type of coordinate.
fn as_time(column: &recipe::Column, header: &Header) -> Option<recipe::Column> {
    let Recipe::Stored(position) = column.recipe else { return None };
    let key = |stem: &str| header.text(&format!("{stem}{}", position + 1));
    let is_pair_of_days = key("TFORM") == Some("2D") && key("TCUNI") == Some("d");
    let scale =
        key("TCTYP").filter(|_| is_pair_of_days && header.number("JDREF", None) == Some(0.0))?;
    let remedy = "in Python, pass Table.read(path, astropy_native=True) in place of the path";
    let time = time_column(scale, TimeFormat::JulianDate, vec![column.clone()], remedy);
    Some(recipe::Column { field: time.field.with_name(column.field.name()), ..time })
}
