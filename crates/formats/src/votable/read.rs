//! Finds a document's table, gathers its rows into batches, and checks that it ends well.

use std::io::Read;
use std::iter::zip;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Field, Fields, Schema, SchemaRef};
use skyweave_batch::Remarks;
use skyweave_error::Result;

use super::binary::Stream;
use super::definitions::Definitions;
use super::field::Column;
use super::xml::{Tag, Xml, too_large};
use super::{flawed, tabledata};
use crate::batch::{BATCH_BYTES, BATCH_ROWS, assemble};
use crate::packed::{Packed, Shape};
use crate::positions::count_axes;
use crate::source::Selection;
use crate::text::decode;

const COLUMNS: usize = 10_000;

/// The rows of a document's one table, in TABLEDATA, BINARY or BINARY2. Nothing follows an error.
///
/// A table that is cut short, or whose service reported a failure or an overflow, ends in an
/// error. Memory is bounded for each batch, but a batch may be far larger than its XML, so a server
/// that keeps them must count their bytes. NaN and empty strings are null.
pub struct Reader<R> {
    xml: Xml<R>,
    schema: SchemaRef,
    columns: Vec<Column>,
    /// The columns of each batch.
    selection: Selection,
    late: LateRemarks,
    /// Gone after the last row or an error.
    data: Option<Data>,
    /// Whether the caller has named the table, so that any others do not matter.
    is_chosen: bool,
    promised_rows: Option<u64>,
    rows: u64,
}

enum Data {
    Absent,
    Elements,
    Binary(Stream),
}

/// What a document's free text speaks of from a table's first row on, outside any other table. It is
/// needed before the rows are, so it takes a pass of its own. If that fails, the rows end in its error,
/// unless they have a better one.
#[derive(Clone)]
pub(crate) struct LateRemarks(Result<Remarks>);

impl LateRemarks {
    pub(crate) fn of(input: impl Read, chosen: Option<&str>) -> Self {
        Self(Reader::of_table(input, chosen, &Self::none()).and_then(Reader::hear_the_rest))
    }

    fn none() -> Self {
        Self(Ok(Remarks::default()))
    }
}

impl<R: Read> Reader<R> {
    /// Reads as far as the first row. `input` need not be buffered. Remarks after that are not heard.
    pub fn new(input: R) -> Result<Self> {
        Self::of_table(input, None, &LateRemarks::none())?.wanting(|_| true)
    }

    /// The same for the table with this name or number, if one is given. Its flawed columns are not
    /// refused yet.
    pub(crate) fn of_table(input: R, chosen: Option<&str>, late: &LateRemarks) -> Result<Self> {
        Self::open(input, true, chosen, late)
    }

    /// The same reader, which need not give the values of any other columns.
    pub(crate) fn wanting(mut self, is_wanted: impl Fn(usize) -> bool) -> Result<Self> {
        for (position, column) in self.columns.iter_mut().enumerate() {
            column.is_wanted = is_wanted(position);
            column.flaw.clone().filter(|_| column.is_wanted).map_or(Ok(()), Err)?;
        }
        Ok(self)
    }

    /// The same reader, whose batches have only these columns.
    pub(crate) fn select(self, selection: Selection) -> Result<Self> {
        let reader = self.wanting(|column| selection.columns.contains(&column))?;
        Ok(Self { selection, ..reader })
    }

    /// The columns that a document declares, wherever its rows are.
    pub(crate) fn declared_schema(input: R) -> Result<SchemaRef> {
        Ok(Self::open(input, false, None, &LateRemarks::none())?.schema)
    }

    fn open(input: R, wants_rows: bool, chosen: Option<&str>, late: &LateRemarks) -> Result<Self> {
        let (mut xml, mut definitions) = (Xml::new(input), Definitions::default());
        if !definitions.next(&mut xml).is_ok_and(|tag| tag == Tag::Open(b"VOTABLE")) {
            return Err(flawed("does not start with a VOTABLE element; check its format"));
        } else if !find_table(&mut xml, &mut definitions)? {
            return Err(flawed("has no TABLE; give one that has"));
        }
        if let Some(chosen) = chosen {
            go_to_table(&mut xml, &mut definitions, chosen)?;
        }
        let promised_rows = xml.attribute("nrows").and_then(|rows| rows.parse().ok());
        let (mut columns, mut has_flags) = (Vec::new(), false);
        let data = loop {
            match definitions.next(&mut xml)? {
                Tag::Open(b"FIELD") if columns.len() == COLUMNS => return Err(too_large()),
                Tag::Open(b"FIELD") => columns.push(Column::read(&mut xml, &mut definitions)?),
                Tag::Open(b"DATA" | b"PARQUET") if !wants_rows => break Data::Absent,
                Tag::Open(b"TABLEDATA") => break Data::Elements,
                Tag::Open(b"BINARY2") => has_flags = true,
                Tag::Open(b"FITS" | b"PARQUET") => return Err(flawed(ELSEWHERE)),
                Tag::Open(b"STREAM") => match (xml.attribute("href"), xml.attribute("encoding")) {
                    (None, Some("base64")) => break Data::Binary(Stream::new(has_flags)),
                    _ => return Err(flawed(ELSEWHERE)),
                },
                Tag::Open(b"INFO") => check_info(&mut xml)?,
                Tag::Close(b"TABLE") => break Data::Absent,
                _ => {}
            }
        };
        match columns.iter().map(|column| column.shape.fixed_bytes()).sum::<usize>() {
            0 => return Err(flawed("has no FIELD; declare its columns")),
            row_bytes if row_bytes > Shape::ROW_BYTES => return Err(too_large()),
            _ => {}
        }
        late.0.iter().for_each(|remarks| definitions.remarks.join(remarks));
        definitions.apply(&mut columns)?;
        let fields: Fields = columns.iter().map(|column| column.field.clone()).collect();
        let schema = Arc::new(Schema::new(fields));
        // The place of each binary value depends on the sizes of all those before it.
        let is_binary = matches!(data, Data::Binary(_));
        let (data, is_chosen) = (Some(data), chosen.is_some());
        let (selection, late) =
            (Selection::of(&schema, (0..columns.len()).collect())?, late.clone());
        Self { xml, schema, columns, selection, late, data, is_chosen, promised_rows, rows: 0 }
            .wanting(|_| is_binary)
    }

    /// The table's columns.
    pub fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn batch(&mut self, mut data: Data) -> Result<RecordBatch> {
        let mut values: Vec<_> = self.columns.iter().map(|_| Packed::default()).collect();
        let (first, mut bytes) = (self.rows, 0);
        let is_last = loop {
            let rows = (self.rows - first) as usize;
            if rows == BATCH_ROWS || bytes + rows * values.len() * size_of::<usize>() > BATCH_BYTES
            {
                break false;
            }
            self.xml.allow_more();
            let found = match &mut data {
                Data::Absent => Ok(false),
                Data::Elements => tabledata::read_row(&mut self.xml, &self.columns, &mut values),
                Data::Binary(stream) => stream.read_row(&mut self.xml, &self.columns, &mut values),
            };
            if !found.map_err(|error| error.within(format_args!("row {}", self.rows)))? {
                self.finish()?;
                break true;
            }
            self.rows += 1;
            bytes = values.iter().map(|values| values.bytes.len()).sum();
        };
        let unpack = |(values, column): (Packed, &Column)| {
            column.is_wanted.then(|| column.unpack(values)).transpose()
        };
        let arrays = zip(values, &self.columns).map(unpack).collect::<Result<Vec<_>>>()?;
        let selected = self.selection.columns.iter().filter_map(|&column| arrays[column].clone());
        let batch =
            assemble(&self.selection.schema, selected.collect(), (self.rows - first) as usize)?;
        self.data = (!is_last).then_some(data);
        Ok(batch)
    }

    fn finish(&mut self) -> Result<()> {
        let mut later = Definitions::default();
        while find_table(&mut self.xml, &mut later)? {
            if let Some(other) = pass_table(&mut self.xml, &mut later)?
                && !self.is_chosen
                && (count_axes(&self.schema) < 2 || count_axes(&other) > 0)
            {
                return Err(flawed(
                    "has more than one TABLE; save the one that you want by itself or, \
                     for a file, set hdu to its name or its number from 1",
                ));
            }
        }
        if memchr::memmem::find(&self.xml.rest()?, b"TABLE").is_some() {
            return Err(flawed("has more than one TABLE; save the one that you want by itself"));
        }
        if later.has_other_frame_for(&self.columns) {
            return Err(flawed(
                "defines its columns' frame after its rows; put the COOSYS before the TABLE",
            ));
        }
        match self.promised_rows {
            Some(promised) if promised != self.rows => Err(flawed(format_args!(
                "has {} rows but says that it has {promised}; copy it again",
                self.rows
            ))),
            _ => self.late.0.clone().map(drop),
        }
    }

    fn hear_the_rest(self) -> Result<Remarks> {
        let (Self { mut xml, data, columns, .. }, mut later) = (self, Definitions::default());
        match data {
            Some(Data::Binary(_)) => drop(xml.pass_text()?),
            Some(Data::Elements) => {
                while xml.tag() != Tag::Close(b"TABLEDATA") {
                    xml.allow_more();
                    if xml.tag() == Tag::Close(b"TR") {
                        xml.pass_rows()?;
                    }
                    xml.next()?;
                    later.remarks.hear(&decode(&xml.comments));
                }
            }
            _ => {}
        }
        xml.allow_more();
        while find_table(&mut xml, &mut later)? {
            later.forget_frames();
            pass_table(&mut xml, &mut Definitions::default())?;
        }
        if later.has_other_frame_for(&columns) {
            // That is no mere doubt, and the rows will end in an error that says so.
            later.forget_frames();
        }
        later.remarks.hear(&decode(&xml.rest()?));
        Ok(later.remarks_with_frames())
    }
}

const ELSEWHERE: &str = "does not hold its own rows; write it as TABLEDATA or inline BINARY2";

const OVERFLOWED: &str = "has only the first rows of its query's answer; \
    ask again with a larger MAXREC, or delete the INFO about its OVERFLOW to take these alone";

/// Reads up to the next TABLE, or else to the end of the document.
fn find_table(xml: &mut Xml<impl Read>, definitions: &mut Definitions) -> Result<bool> {
    loop {
        match definitions.next(xml)? {
            Tag::Open(b"TABLE") => return Ok(true),
            Tag::Close(b"VOTABLE") => return Ok(false),
            Tag::Open(b"INFO") => check_info(xml)?,
            _ => {}
        }
    }
}

/// Reads on from the first TABLE to the one that has this name, or this number from 1.
fn go_to_table(
    xml: &mut Xml<impl Read>,
    definitions: &mut Definitions,
    chosen: &str,
) -> Result<()> {
    let mut passed = Vec::new();
    while chosen.parse() != Ok(passed.len() + 1)
        && ["name", "ID"].iter().all(|key| xml.attribute(key) != Some(chosen))
    {
        let name = xml.attribute("name").map(|name| format!(" ({name:.40})")).unwrap_or_default();
        passed.push(format!("{}{name}", passed.len() + 1));
        pass_table(xml, definitions)?;
        if !find_table(xml, definitions)? {
            let listed = passed.join(", ");
            return Err(flawed(format_args!(
                "has no table '{chosen:.70}'; set hdu to one of {listed:.900}"
            )));
        }
    }
    Ok(())
}

/// Reads past the TABLE that has just been opened. If it has rows, this gives its columns.
fn pass_table(xml: &mut Xml<impl Read>, definitions: &mut Definitions) -> Result<Option<Schema>> {
    let (mut fields, mut has_rows) = (Vec::new(), false);
    loop {
        match definitions.next(xml)? {
            Tag::Open(b"FIELD") if fields.len() == COLUMNS => return Err(too_large()),
            Tag::Open(b"FIELD") => fields.push(Column::read(xml, definitions)?.field),
            Tag::Open(b"DATA") => break,
            Tag::Open(b"INFO") => check_info(xml)?,
            Tag::Close(b"TABLE") => return Ok(None),
            _ => {}
        }
    }
    // A TABLE without columns of its own refers to those of another, which may be positions.
    if fields.is_empty() {
        fields.push(Field::new("ra", DataType::Null, true));
    }
    loop {
        xml.allow_more();
        match xml.next()? {
            Tag::Open(b"TR" | b"FITS" | b"PARQUET") => has_rows = true,
            Tag::Open(b"STREAM") => {
                has_rows |= xml.attribute("href").is_some();
                has_rows |= xml.pass_text()?;
            }
            Tag::Open(b"INFO") => check_info(xml)?,
            Tag::Close(b"TABLE") => return Ok(has_rows.then(|| Schema::new(fields))),
            _ => {}
        }
    }
}

/// Refuses a document if the INFO that has just been opened says that rows are missing. TAP says so
/// with a QUERY_STATUS, cone search with an Error, and VizieR also with a Warning.
fn check_info(xml: &mut Xml<impl Read>) -> Result<()> {
    let attribute = |key| xml.attribute(key).unwrap_or_default().trim().to_owned();
    let (value, names) = (attribute("value"), ["name", "ID"].map(attribute));
    let is_named = |word: &str| names.iter().any(|name| name.eq_ignore_ascii_case(word));
    let is_status = |word: &str| is_named("QUERY_STATUS") && value.eq_ignore_ascii_case(word);
    if is_status("OVERFLOW")
        || (is_named("Warning") && value.to_lowercase().contains("truncated result"))
    {
        return Err(flawed(OVERFLOWED));
    } else if is_status("ERROR") || is_named("Error") {
        xml.next()?;
        let text = decode(xml.text.trim_ascii());
        let cause = if text.is_empty() { &*value } else { &*text };
        return Err(flawed(format_args!("is of a query that failed ({cause:.200}); ask again")));
    }
    Ok(())
}

impl<R: Read> Iterator for Reader<R> {
    type Item = Result<RecordBatch>;

    fn next(&mut self) -> Option<Self::Item> {
        let data = self.data.take()?;
        Some(self.batch(data)).filter(|batch| !matches!(batch, Ok(batch) if batch.num_rows() == 0))
    }
}
