//! Makes a document piece by piece: its head, some rows at a time, and its tail.

use std::iter::{once, zip};

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use skyweave_error::{Result, invalid};

use super::field::Declaration;
use super::xml::escape;
use super::{binary, tabledata};
use crate::frames::OtherFrame;
use crate::packed::Packed;
use crate::printed::PRINTED_BYTES;
use crate::source::conform;

/// How rows are written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Serialization {
    /// An XML element for each value.
    TableData,
    /// Base64, which is smaller and faster.
    Binary2,
}

/// A part of a document, piece by piece.
pub type Pieces = Box<dyn Iterator<Item = Vec<u8>> + Send>;

/// An INFO element.
#[derive(Clone, Copy, Debug)]
pub struct Info<'text> {
    /// Such as `QUERY_STATUS`.
    pub name: &'text str,
    /// Such as `OK`, `OVERFLOW` or `ERROR`.
    pub value: &'text str,
    /// What it says inside, if anything.
    pub text: &'text str,
}

/// Makes a VOTable 1.4 document of one table, in a RESOURCE of the type `results`.
///
/// Its pieces are the [`head`](Self::head), any number of [`rows`](Self::rows), and the
/// [`tail`](Self::tail). Without the tail it is not XML, so no reader takes it for whole.
pub struct Writer {
    schema: SchemaRef,
    declarations: Vec<Declaration>,
    serialization: Serialization,
    /// Binary rows that have not yet filled a line of base64.
    unencoded: Vec<u8>,
}

const START: &str = "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n\
    <VOTABLE version=\"1.4\" xmlns=\"http://www.ivoa.net/xml/VOTable/v1.3\">\n\
    <RESOURCE type=\"results\">\n";
const END: &str = "</RESOURCE>\n</VOTABLE>\n";

impl Writer {
    /// A writer for batches of `schema`, whose columns get the types of [`Declaration::of`]. But
    /// in BINARY2 text is `unicodeChar`, for there readers take a `char` to be ASCII or Latin-1.
    pub fn new(schema: SchemaRef, serialization: Serialization) -> Self {
        let declarations = schema.fields().iter().map(|field| match serialization {
            Serialization::TableData => Declaration::of(field),
            Serialization::Binary2 => Declaration::of(field).widened(),
        });
        let declarations = declarations.collect();
        Self { schema, declarations, serialization, unencoded: Vec::new() }
    }

    /// A whole document with no table, such as a service's refusal.
    pub fn without_table(infos: &[Info]) -> Vec<u8> {
        [START, &elements(infos), END].concat().into_bytes()
    }

    /// All that comes before the rows, with `infos` before the table.
    pub fn head(&self, infos: &[Info]) -> Vec<u8> {
        let (mut frames, mut systems, mut fields) = (Vec::new(), String::new(), String::new());
        for (declared, field) in zip(&self.declarations, self.schema.fields()) {
            let id = OtherFrame::of_field(field).map(|frame| {
                let number = frames.iter().position(|known| *known == frame);
                let id = format!("other_frame_{}", number.unwrap_or(frames.len()));
                if number.is_none() {
                    systems += &coordinate_system(&id, &frame);
                    frames.push(frame);
                }
                id
            });
            fields += &declared.element(field, id.as_ref());
        }
        let data = match self.serialization {
            Serialization::TableData => "<DATA><TABLEDATA>\n",
            Serialization::Binary2 => "<DATA><BINARY2><STREAM encoding=\"base64\">\n",
        };
        [START, &elements(infos), &systems, "<TABLE>\n", &fields, data].concat().into_bytes()
    }

    /// The next piece, which may be empty. After an error none of `batch` has been written, and
    /// the tail can still follow.
    pub fn rows(&mut self, batch: &RecordBatch) -> Result<Vec<u8>> {
        let mut pieces = self.rows_in_pieces(batch)?;
        let mut all = pieces.next().unwrap_or_default();
        pieces.for_each(|piece| all.extend(piece));
        Ok(all)
    }

    /// The same bytes. As TABLEDATA, each piece is short, and is made only when it is asked for.
    pub fn rows_in_pieces(&mut self, batch: &RecordBatch) -> Result<Pieces> {
        let batch = conform(batch, &self.schema)?;
        let (mut columns, mut room_bytes) = (Vec::new(), PRINTED_BYTES);
        for (index, Declaration { shape, .. }) in self.declarations.iter().enumerate() {
            let values = Packed::pack(batch.column(index), shape, room_bytes).map_err(|cause| {
                let name = self.schema.field(index).name();
                invalid!("a VOTable cannot hold the column `{name}` ({cause}); cast it to text")
            })?;
            room_bytes = room_bytes.saturating_sub(values.bytes.len());
            columns.push((shape.clone(), values));
        }
        let rows = 0..batch.num_rows();
        if self.serialization == Serialization::Binary2 {
            rows.for_each(|row| binary::write_row(&columns, row, &mut self.unencoded));
            return Ok(Box::new(once(binary::encode(&mut self.unencoded, false))));
        }
        Ok(Box::new(tabledata::Printing::new(columns, rows)))
    }

    /// All that comes after the rows, with `infos` after the table.
    pub fn tail(mut self, infos: &[Info]) -> Vec<u8> {
        let mut tail = binary::encode(&mut self.unencoded, true);
        let data = match self.serialization {
            Serialization::TableData => "</TABLEDATA>",
            Serialization::Binary2 => "</STREAM></BINARY2>",
        };
        tail.extend([data, "</DATA>\n</TABLE>\n", &elements(infos), END].concat().as_bytes());
        tail
    }
}

/// A COOSYS element. VOTable has its own names for the two systems that FITS calls FK4 and FK5.
fn coordinate_system(id: &str, frame: &OtherFrame) -> String {
    let (system, equinox) = frame.parts();
    let system = match system.unwrap_or("FK5") {
        "FK4" | "FK4-NO-E" => "eq_FK4",
        "FK5" => "eq_FK5",
        other => other,
    };
    let equinox = equinox.map(|year| format!(" equinox=\"{year}\"")).unwrap_or_default();
    format!("<COOSYS ID=\"{id}\" system=\"{}\"{equinox}/>\n", escape(system))
}

fn elements(infos: &[Info]) -> String {
    let element = |info: &Info| {
        let [name, value, text] = [info.name, info.value, info.text].map(escape);
        format!("<INFO name=\"{name}\" value=\"{value}\">{text}</INFO>\n")
    };
    infos.iter().map(element).collect()
}
