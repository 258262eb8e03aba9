//! The formats of cone search, xMatch and TAP.
//!
//! Only TAP has a way to tell of an error after the table. So after a failure no other format ends
//! its document, and the response is broken off.

use std::iter::once;
use std::mem::take;
use std::str::FromStr;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{Field, SchemaRef};
use arrow::json::writer::LineDelimited;
use arrow::json::{StructMode, WriterBuilder};
use serde_json::{Value, json};
use skyweave_error::{Error, Result, invalid};
use skyweave_formats::votable::{self, Declaration, Info, Pieces, Serialization};
use skyweave_formats::{
    check_needs_no_comment, csv_header, csv_rows, spell, spelt_schema, with_doubts_described,
};

use crate::answer::one_piece;
use crate::floats::Floats;
use crate::{Answer, Encoder, Ending};

/// The type that Simple Cone Search prescribes.
pub(crate) const XML: &str = "text/xml";
pub(crate) const VOTABLE: &str = "application/x-votable+xml";

/// A value of `RESPONSEFORMAT`.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) enum Format {
    #[default]
    VoTable,
    /// A VOTable that tells of a failure after its last row.
    Tap(Serialization),
    Separated(u8),
    Json,
}

impl FromStr for Format {
    type Err = ();

    fn from_str(name: &str) -> Result<Self, ()> {
        match name.to_ascii_lowercase().as_str() {
            "votable" | VOTABLE | XML => Ok(Self::VoTable),
            "csv" | "text/csv" | "text/csv;header=present" => Ok(Self::Separated(b',')),
            "tsv" | "text/tab-separated-values" => Ok(Self::Separated(b'\t')),
            "json" | "application/json" => Ok(Self::Json),
            _ => Err(()),
        }
    }
}

impl Format {
    /// Sends `most_rows` of an answer at most, or all of it.
    pub(crate) async fn respond(
        self,
        answer: Answer,
        most_rows: Option<u64>,
    ) -> Result<axum::response::Response> {
        let encoder = self.encoder(&answer.schema);
        answer.respond(encoder, most_rows.unwrap_or(u64::MAX)).await
    }

    pub(crate) fn encoder(self, schema: &SchemaRef) -> Box<dyn Encoder> {
        spelling_periods(schema, |schema| match self {
            Self::VoTable => Box::new(VoTable::new(schema, Serialization::TableData, false)),
            Self::Tap(serialization) => Box::new(VoTable::new(schema, serialization, true)),
            Self::Separated(delimiter) => {
                Box::new(Separated { head: csv_header(&schema, delimiter), schema, delimiter })
            }
            Self::Json => Box::new(Json::new(&schema)),
        })
    }
}

/// The encoder that `make` gives, for a format that has no way to say what a period of pandas counts,
/// and that keeps the doubts about a column only in its description.
pub(crate) fn spelling_periods(
    schema: &SchemaRef,
    make: impl FnOnce(SchemaRef) -> Box<dyn Encoder>,
) -> Box<dyn Encoder> {
    let written = with_doubts_described(&spelt_schema(schema));
    let encoder = make(written.clone());
    if written == *schema { encoder } else { Box::new(Spelling { written, encoder }) }
}

struct Spelling {
    written: SchemaRef,
    encoder: Box<dyn Encoder>,
}

impl Encoder for Spelling {
    fn content_type(&self) -> &'static str {
        self.encoder.content_type()
    }

    fn rows(&mut self, batch: &RecordBatch) -> Result<Pieces> {
        self.encoder.rows(&spell(batch.clone(), &self.written)?)
    }

    fn end(&mut self, ending: Ending) -> Result<Vec<u8>> {
        self.encoder.end(ending)
    }
}

pub(crate) fn query_status<'text>(value: &'text str, text: &'text str) -> Info<'text> {
    Info { name: "QUERY_STATUS", value, text }
}

struct VoTable {
    head: Vec<u8>,
    writer: Option<votable::Writer>,
    is_for_tap: bool,
}

impl VoTable {
    fn new(schema: SchemaRef, serialization: Serialization, is_for_tap: bool) -> Self {
        let writer = votable::Writer::new(schema, serialization);
        Self { head: writer.head(&[query_status("OK", "")]), writer: Some(writer), is_for_tap }
    }
}

impl Encoder for VoTable {
    fn content_type(&self) -> &'static str {
        if self.is_for_tap { VOTABLE } else { XML }
    }

    fn rows(&mut self, batch: &RecordBatch) -> Result<Pieces> {
        let rows = self.writer.as_mut().ok_or_else(ended)?.rows_in_pieces(batch)?;
        Ok(Box::new(once(take(&mut self.head)).chain(rows)))
    }

    fn end(&mut self, ending: Ending) -> Result<Vec<u8>> {
        let writer = self.writer.take().ok_or_else(ended)?;
        let tail = match ending {
            Ending::Whole => writer.tail(&[]),
            Ending::Overflow | Ending::NoneWanted => writer.tail(&[query_status("OVERFLOW", "")]),
            Ending::Failed(error) if self.is_for_tap => {
                writer.tail(&[query_status("ERROR", &error.to_string())])
            }
            Ending::Failed(error) => return Err(error),
        };
        Ok([take(&mut self.head), tail].concat())
    }
}

struct Separated {
    head: Vec<u8>,
    schema: SchemaRef,
    delimiter: u8,
}

impl Encoder for Separated {
    fn content_type(&self) -> &'static str {
        match self.delimiter {
            b',' => "text/csv; charset=utf-8; header=present",
            _ => "text/tab-separated-values; charset=utf-8",
        }
    }

    fn rows(&mut self, batch: &RecordBatch) -> Result<Pieces> {
        // Stock clients would take a comment for the names of the columns.
        if !self.head.is_empty() {
            check_needs_no_comment(&self.schema, batch)?;
        }
        let rows = csv_rows(batch, self.delimiter)?;
        Ok(one_piece([take(&mut self.head), rows].concat()))
    }

    fn end(&mut self, ending: Ending) -> Result<Vec<u8>> {
        check_is_whole(ending).map(|()| take(&mut self.head))
    }
}

/// An object with `metadata` for each column, a list in `data` for each row, and then `overflow`.
struct Json {
    head: Vec<u8>,
    separator: &'static str,
}

impl Json {
    fn new(schema: &SchemaRef) -> Self {
        let describe = |field: &Field| {
            let Declaration { datatype, arraysize, .. } = Declaration::of(field);
            let [unit, ucd] = ["unit", "ucd"].map(|key| field.metadata().get(key));
            json!({
                "name": field.name(), "datatype": datatype, "arraysize": arraysize,
                "unit": unit, "ucd": ucd,
            })
        };
        let columns: Value = schema.fields().iter().map(|field| describe(field)).collect();
        Self { head: format!("{{\"metadata\":{columns},\"data\":[\n").into(), separator: "" }
    }
}

impl Encoder for Json {
    fn content_type(&self) -> &'static str {
        "application/json"
    }

    fn rows(&mut self, batch: &RecordBatch) -> Result<Pieces> {
        let lists = WriterBuilder::new().with_struct_mode(StructMode::ListOnly);
        let lists = lists.with_encoder_factory(Arc::new(Floats));
        let mut lines = lists.build::<_, LineDelimited>(Vec::new());
        lines.write(batch).map_err(|cause| invalid!("cannot write JSON ({cause}); ask for csv"))?;
        let mut bytes = take(&mut self.head);
        for line in lines.into_inner().split_inclusive(|&byte| byte == b'\n') {
            bytes.extend(std::mem::replace(&mut self.separator, ",").as_bytes());
            bytes.extend(line);
        }
        Ok(one_piece(bytes))
    }

    fn end(&mut self, ending: Ending) -> Result<Vec<u8>> {
        let tail = format!("],\"overflow\":{}}}\n", overflowed(ending)?);
        Ok([take(&mut self.head), tail.into()].concat())
    }
}

/// Leaves a document unfinished after a failure, even in a format that could tell of it.
pub(crate) struct BreakingOff(pub(crate) Box<dyn Encoder>);

impl Encoder for BreakingOff {
    fn content_type(&self) -> &'static str {
        self.0.content_type()
    }

    fn rows(&mut self, batch: &RecordBatch) -> Result<Pieces> {
        self.0.rows(batch)
    }

    fn end(&mut self, ending: Ending) -> Result<Vec<u8>> {
        match ending {
            Ending::Failed(error) => Err(error),
            ending => self.0.end(ending),
        }
    }
}

/// Fails if rows are missing, for a format that cannot say so.
pub(crate) fn check_is_whole(ending: Ending) -> Result<()> {
    if !matches!(ending, Ending::NoneWanted) && overflowed(ending)? {
        return Err(invalid!(
            "there are more rows than MAXREC, which this format cannot say; raise it, or ask for votable"
        ));
    }
    Ok(())
}

fn overflowed(ending: Ending) -> Result<bool> {
    match ending {
        Ending::Whole => Ok(false),
        Ending::Overflow | Ending::NoneWanted => Ok(true),
        Ending::Failed(error) => Err(error),
    }
}

fn ended() -> Error {
    Error::internal("a table went on after its end")
}
