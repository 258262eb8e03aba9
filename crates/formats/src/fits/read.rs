//! Finds a file's first binary table, and decodes runs of its rows side by side.

use std::io::{self, Read};
use std::iter;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{Field, Schema, SchemaRef};
use skyweave_error::{Error, Result, invalid};

use super::column::{Column, Heap};
use super::datasum::DataSum;
use super::header::Header;
use super::{BLOCK_BYTES, MOST_COLUMNS};
use crate::astropy::{self, TimeFormat, UNSOUND_HEADER, time_column};
use crate::batch::{BATCH_BYTES, BATCH_ROWS, assemble};
use crate::ecsv;
use crate::format::is_gzipped;
use crate::frames::{FRAME_KEYWORDS, OtherFrame};
use crate::input::{Contents, InputFile};
use crate::packed::Shape;
use crate::parallel::Job;
use crate::recipe::{self, Recipe};
use crate::sequential::{Jobs, SequentialFile};
use crate::source::Selection;

pub(crate) struct Part {
    file: InputFile,
    schema: SchemaRef,
    columns: Vec<Column>,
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
    fn open(file: InputFile) -> Result<Self> {
        let (header, start) = find_table(&file)?;
        if header.text("ZTABLE") == Some("T") || header.text("ZIMAGE") == Some("T") {
            return Err(invalid!("{file} is compressed in tiles; run funpack on it first"));
        } else if header.text("XT_ICOL").is_some() {
            return Err(invalid!(
                "{file} has more than {MOST_COLUMNS} columns; save it as a VOTable"
            ));
        }
        let count = |key| header.number::<u64>(key, None).ok_or_else(|| unsound(&file, key));
        let (mut columns, mut row_bytes) = (Vec::new(), 0);
        for number in 1..=count("TFIELDS")? as usize {
            let mut column = Column::new(&header, number, row_bytes)
                .ok_or_else(|| unsound(&file, &format!("column {number}")))?;
            mark_frame(&header, number, &mut column.field);
            row_bytes += column.bytes;
            columns.push(column);
        }
        if count("NAXIS1")? != row_bytes as u64 || !(1..=Shape::ROW_BYTES).contains(&row_bytes) {
            return Err(unsound(&file, "NAXIS1"));
        }
        let (rows, bytes) = (count("NAXIS2")?, header.data_bytes());
        let heap = header.number("THEAP", rows.checked_mul(row_bytes as u64));
        let (Some(heap), Some(bytes)) = (heap, bytes) else { return Err(unsound(&file, "size")) };
        if rows > bytes / row_bytes as u64 || heap > bytes {
            return Err(unsound(&file, "size"));
        } else if !is_gzipped(&file.path) && file.size_bytes() < start + bytes {
            return Err(file.cut_short());
        }
        let fields: Vec<_> = columns.iter().map(|column| column.field.clone()).collect();
        let schema = Arc::new(Schema::new(fields));
        let restored = restore(&file, &header, &schema)?;
        let offsets = [0, heap, bytes].map(|at| start + at);
        let declared_sum = header.data_sum();
        Ok(Self { file, schema, columns, restored, rows, row_bytes, offsets, declared_sum })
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
        let needs_heap = selection.columns.iter().any(|&column| self.columns[column].is_in_heap());
        let heap = needs_heap.then(|| self.heap().map(Arc::new)).transpose()?;
        let bytes_per_row = self.row_bytes + ((end - heap_start) / self.rows.max(1)) as usize;
        let rows_at_once = (BATCH_BYTES / 2 / bytes_per_row).clamp(1, BATCH_ROWS);
        let mut contents = self.file.contents()?;
        skip(&mut contents, start, &self.file)?;
        let (selection, mut rows_left) = (Arc::new(selection), self.rows);
        let mut sum = DataSum::default();
        let mut next = move || {
            if rows_left == 0 {
                return self.check_rest(&mut contents, &mut sum).map(|()| None);
            }
            let rows = rows_left.min(rows_at_once as u64) as usize;
            rows_left -= rows as u64;
            let mut bytes = vec![0; rows * self.row_bytes];
            contents.read_exact(&mut bytes).map_err(|cause| self.file.unreadable(&cause))?;
            if self.declared_sum.is_some() {
                sum.add(&bytes);
            }
            let (part, selection, heap) = (self.clone(), selection.clone(), heap.clone());
            let decode = move || part.decode(&bytes, &selection, heap.as_deref());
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
    fn decode(
        &self,
        bytes: &[u8],
        selection: &Selection,
        heap: Option<&Heap>,
    ) -> Result<RecordBatch> {
        let rows = bytes.chunks(self.row_bytes);
        let decode = |&column: &usize| self.columns[column].decode(rows.clone(), heap, &self.file);
        let columns = selection.columns.iter().map(decode).collect::<Result<_>>()?;
        assemble(&selection.schema, columns, rows.len())
    }

    fn heap(&self) -> Result<Heap> {
        let [_, start, end] = self.offsets;
        let bytes = end - start;
        if !is_gzipped(&self.file.path) {
            return Ok(Heap { file: self.file.open_parts(Some(start..end))?, start, bytes });
        }
        let mut contents = self.file.contents()?;
        skip(&mut contents, start, &self.file)?;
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
        if is_gzipped(&self.file.path) {
            io::copy(contents, &mut io::sink()).map_err(|cause| self.file.unreadable(&cause))?;
        }
        Ok(())
    }
}

/// Marks the `number`th column if its own keywords, or else the table's, declare another frame.
fn mark_frame(header: &Header, number: usize, field: &mut Field) {
    let own = ["RADE", "EQUI"].map(|stem| header.text(&format!("{stem}{number}")));
    if own != [None; 2] {
        OtherFrame::new(own[0], own[1]).inspect(|frame| frame.mark(field));
    } else if let Some(frame) = OtherFrame::of_keywords(|key| header.text(key).map(str::to_owned)) {
        frame.mark_by_default(field);
    }
}

/// The table's header, and where its data start.
fn find_table(file: &InputFile) -> Result<(Header, u64)> {
    let (mut contents, mut offset, mut primary) = (file.contents()?, 0, None);
    loop {
        let first = if offset == 0 { "SIMPLE  =" } else { "XTENSION=" };
        let mut header = match Header::read(&mut contents, first)
            .map_err(|cause| file.unreadable(&cause))?
        {
            Some(header) => header,
            None if offset == 0 => return Err(invalid!("{file} is not FITS; check its format")),
            None => return Err(invalid!("{file} has no binary table; save its table as one")),
        };
        offset += header.bytes;
        if header.text("XTENSION") == Some("BINTABLE") {
            primary.inspect(|primary| header.inherit(primary, &FRAME_KEYWORDS));
            return Ok((header, offset));
        }
        let bytes = header.data_bytes().ok_or_else(|| unsound(file, "size"))?;
        let padded_bytes = bytes.next_multiple_of(BLOCK_BYTES as u64);
        skip(&mut contents, padded_bytes, file)?;
        offset += padded_bytes;
        primary.get_or_insert(header);
    }
}

fn skip(contents: &mut Contents, bytes: u64, file: &InputFile) -> Result<()> {
    match io::copy(&mut contents.take(bytes), &mut io::sink()) {
        Ok(skipped) if skipped == bytes => Ok(()),
        Ok(_) => Err(file.cut_short()),
        Err(cause) => Err(file.unreadable(&cause)),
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

fn unsound(file: &InputFile, what: &str) -> Error {
    invalid!("the header of {file} gives no sound {what}; write it again")
}
