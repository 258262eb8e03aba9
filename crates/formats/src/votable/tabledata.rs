//! Rows as TR and TD elements.

use std::io::Read;
use std::ops::Range;

use skyweave_batch::is_placeholder;
use skyweave_error::Result;

use super::field::Column;
use super::flawed;
use super::xml::{Tag, Xml, escape};
use crate::packed::{Element, Packed, Shape};
use crate::text::decode;

/// So much of a cell is printed at once, and a piece ends when it has this much. It is a multiple of
/// every element's size.
const PART_BYTES: usize = 256 << 10;

/// Adds a row to `values`, or returns false after the last.
pub(super) fn read_row(
    xml: &mut Xml<impl Read>,
    columns: &[Column],
    values: &mut [Packed],
) -> Result<bool> {
    let ragged = || flawed("has a TR that is not one TD for each FIELD; mend it");
    match xml.next()? {
        Tag::Open(b"TR") => {}
        Tag::Close(_) => return Ok(false),
        Tag::Open(_) => return Err(ragged()),
    }
    for (column, values) in columns.iter().zip(values) {
        if xml.next()? != Tag::Open(b"TD") {
            return Err(ragged());
        } else if xml.attribute("encoding").is_some_and(|encoding| encoding != "none") {
            return Err(flawed("has an encoded TD; write it as plain TABLEDATA or as BINARY2"));
        } else if xml.next()? != Tag::Close(b"TD") {
            return Err(ragged());
        }
        if !column.is_wanted {
            continue;
        }
        let text = decode(&xml.text);
        parse(&text, column, values).ok_or_else(|| {
            let name = column.field.name();
            flawed(format_args!(
                "has `{text:.40}` in `{name}`, whose FIELD forbids it; mend either"
            ))
        })?;
    }
    if xml.next()? == Tag::Close(b"TR") { Ok(true) } else { Err(ragged()) }
}

fn parse(text: &str, column: &Column, values: &mut Packed) -> Option<()> {
    let (shape, bytes) = (&column.shape, &mut values.bytes);
    let start = bytes.len();
    match shape.element {
        Element::Char => bytes.extend(text.as_bytes()),
        Element::WideChar => bytes.extend(text.encode_utf16().flat_map(u16::to_be_bytes)),
        _ if column.is_bits => {
            for bit in text.bytes().filter(|byte| !byte.is_ascii_whitespace()) {
                bytes.push(matches!(bit, b'0' | b'1').then_some(bit)?);
            }
        }
        // IRSA and VizieR have written `null` for a missing number.
        _ if shape.is_scalar()
            && !text.ends_with(char::is_numeric)
            && is_placeholder(text.trim()) => {}
        element => {
            text.split_ascii_whitespace().try_for_each(|word| parse_word(word, element, bytes))?;
        }
    }
    let added = bytes.len() - start;
    if !shape.is_string() {
        let fixed = shape.fixed_bytes();
        let wanted = if shape.varies { added.next_multiple_of(fixed) } else { fixed };
        // The last of an array of strings need not be padded.
        if added != wanted && added != 0 && !(shape.element.is_text() && added < wanted) {
            return None;
        }
        bytes.resize(start + wanted, 0);
    }
    values.end_row(added > 0);
    Some(())
}

fn parse_word(word: &str, element: Element, bytes: &mut Vec<u8>) -> Option<()> {
    match element {
        Element::Float { bytes: 4 } => bytes.extend(word.parse::<f32>().ok()?.to_be_bytes()),
        Element::Float { .. } => bytes.extend(word.parse::<f64>().ok()?.to_be_bytes()),
        Element::Logical => {
            let known = ["T", "F", "1", "0", "?", "true", "false"];
            bytes.push(known.iter().find(|known| known.eq_ignore_ascii_case(word))?.as_bytes()[0]);
        }
        _ => {
            // Hexadecimal gives the bits, so it may be a negative number's.
            let bits = Element::Integer { bytes: element.bytes(), is_signed: false };
            let range = if word.starts_with("0x") { bits.range() } else { element.range() };
            let value = parse_integer(word).filter(|value| range.contains(value))?;
            bytes.extend(&value.to_be_bytes()[size_of::<i128>() - element.bytes()..]);
        }
    }
    Some(())
}

pub(super) fn parse_integer(word: &str) -> Option<i128> {
    match word.strip_prefix("0x") {
        Some(digits) => u64::from_str_radix(digits, 16).ok().map(i128::from),
        None => word.parse::<i64>().ok().map(i128::from),
    }
}

/// The text of some rows, made a piece at a time, for one cell may print to six times its size.
pub(super) struct Printing {
    columns: Vec<(Shape, Packed)>,
    /// Where the next piece begins: at the first of `rows`, in `column`, after `printed_bytes` of it.
    rows: Range<usize>,
    column: usize,
    printed_bytes: usize,
}

impl Printing {
    pub(super) fn new(columns: Vec<(Shape, Packed)>, rows: Range<usize>) -> Self {
        Self { columns, rows, column: 0, printed_bytes: 0 }
    }

    /// Prints the next cell, or the next part of a long one.
    fn print_part(&mut self, out: &mut Vec<u8>) {
        let (row, start) = (self.rows.start, self.printed_bytes);
        if self.column == 0 && start == 0 {
            out.extend(b"<TR>");
        }
        if let Some((shape, values)) = self.columns.get(self.column) {
            // Readers stumble over an empty array of fixed length, so each of its elements is null.
            let is_shown = values.is_valid(row) || !shape.lengths.is_empty();
            let cell = if is_shown { values.row(row) } else { &[] };
            let end = end_of_part(cell, start, shape.element);
            if start == 0 {
                out.extend(b"<TD>");
            } else if !shape.element.is_text() {
                out.push(b' ');
            }
            print(&cell[start..end], shape.element, out);
            if end < cell.len() {
                self.printed_bytes = end;
                return;
            }
            out.extend(b"</TD>");
            (self.column, self.printed_bytes) = (self.column + 1, 0);
        }
        if self.column == self.columns.len() {
            out.extend(b"</TR>\n");
            (self.rows.start, self.column) = (row + 1, 0);
        }
    }
}

impl Iterator for Printing {
    type Item = Vec<u8>;

    fn next(&mut self) -> Option<Vec<u8>> {
        let mut piece = Vec::new();
        while !self.rows.is_empty() && piece.len() < PART_BYTES {
            self.print_part(&mut piece);
        }
        (!piece.is_empty()).then_some(piece)
    }
}

/// It is never inside a number, or inside a character of UTF-8.
fn end_of_part(cell: &[u8], start: usize, element: Element) -> usize {
    let is_inside_character = |place: &usize| element.is_text() && cell[*place] & 0xc0 == 0x80;
    (start + PART_BYTES..cell.len()).find(|place| !is_inside_character(place)).unwrap_or(cell.len())
}

fn print(bytes: &[u8], element: Element, out: &mut Vec<u8>) {
    if element.is_text() {
        return out.extend(escape(&decode(bytes)).as_bytes());
    }
    let (mut integer, mut float) = (itoa::Buffer::new(), zmij::Buffer::new());
    for (index, bytes) in bytes.chunks(element.bytes()).enumerate() {
        let bits = element.integer(bytes);
        let word = match (element, bytes) {
            (Element::Logical, b"T") => "T",
            (Element::Logical, b"F") => "F",
            (Element::Logical, _) => "?",
            (Element::Float { bytes: 4 }, _) => float.format(f32::from_bits(bits as u32)),
            (Element::Float { .. }, _) => float.format(f64::from_bits(bits as u64)),
            _ => integer.format(bits as i64),
        };
        out.extend((index > 0).then_some(b' '));
        out.extend(match word {
            "inf" => b"+Inf",
            "-inf" => b"-Inf",
            word => word.as_bytes(),
        });
    }
}
