//! Rows as BINARY or BINARY2, in base64.

use std::io::Read;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use skyweave_error::Result;

use super::field::Column;
use super::xml::{Tag, Xml, too_large};
use super::{cut_short, flawed};
use crate::packed::{Packed, Shape};

/// The inside of a STREAM that is being read.
#[derive(Default)]
pub(super) struct Stream {
    /// In BINARY2, each row starts with a bit for each of its values, which is set if it is null.
    has_flags: bool,
    flags: Vec<u8>,
    undecoded: Vec<u8>,
    decoded: Vec<u8>,
    taken_bytes: usize,
}

impl Stream {
    pub(super) fn new(has_flags: bool) -> Self {
        Self { has_flags, ..Self::default() }
    }

    /// Adds a row to `values`, or returns false after the last.
    pub(super) fn read_row(
        &mut self,
        xml: &mut Xml<impl Read>,
        columns: &[Column],
        values: &mut [Packed],
    ) -> Result<bool> {
        if !self.has(xml, 1)? {
            return self.end(xml).map(|()| false);
        }
        let mut flags = std::mem::take(&mut self.flags);
        flags.clear();
        if self.has_flags {
            flags.extend(self.take(xml, columns.len().div_ceil(8))?);
        }
        for (index, (column, values)) in columns.iter().zip(values).enumerate() {
            let bytes = self.value_bytes(xml, column)?;
            if !column.is_bits {
                values.bytes.extend(self.take(xml, bytes)?);
            } else if column.shape.is_scalar() {
                // Writers disagree on where in its byte a lone bit goes.
                values.bytes.push(if self.take(xml, 1)? == [0] { b'F' } else { b'T' });
            } else {
                values.add_bits(self.take(xml, bytes.div_ceil(8))?, bytes);
            }
            values.end_row(flags.get(index / 8).is_none_or(|flags| flags << (index % 8) < 128));
        }
        self.flags = flags;
        Ok(true)
    }

    /// The base64 stops at any markup, so rows in CDATA or after a comment would go unread.
    fn end(&self, xml: &mut Xml<impl Read>) -> Result<()> {
        if !self.undecoded.is_empty() {
            return Err(cut_short());
        } else if xml.next()? != Tag::Close(b"STREAM") || !xml.text.trim_ascii().is_empty() {
            return Err(flawed("has markup inside its STREAM; leave only the base64 there"));
        }
        Ok(())
    }

    fn value_bytes(&mut self, xml: &mut Xml<impl Read>, column: &Column) -> Result<usize> {
        let shape = &column.shape;
        if !shape.varies {
            return Ok(shape.fixed_bytes());
        }
        let count = self.take(xml, 4)?.iter().fold(0, |sum, &byte| sum << 8 | usize::from(byte));
        match count.saturating_mul(shape.element.bytes() << u8::from(column.is_complex)) {
            bytes if bytes > Shape::ROW_BYTES => Err(too_large()),
            bytes if bytes.is_multiple_of(shape.fixed_bytes()) => Ok(bytes),
            _ => Err(flawed(format_args!(
                "has an array in `{}` that its FIELD forbids; write it as TABLEDATA",
                column.field.name()
            ))),
        }
    }

    fn take(&mut self, xml: &mut Xml<impl Read>, bytes: usize) -> Result<&[u8]> {
        if !self.has(xml, bytes)? {
            return Err(cut_short());
        }
        self.taken_bytes += bytes;
        Ok(&self.decoded[self.taken_bytes - bytes..self.taken_bytes])
    }

    fn has(&mut self, xml: &mut Xml<impl Read>, bytes: usize) -> Result<bool> {
        while self.decoded.len() - self.taken_bytes < bytes {
            self.decoded.drain(..std::mem::take(&mut self.taken_bytes));
            if !xml.stream_into(&mut self.undecoded)? {
                return Ok(false);
            }
            let whole = self.undecoded.drain(..self.undecoded.len() / 4 * 4);
            STANDARD
                .decode_vec(whole.as_slice(), &mut self.decoded)
                .map_err(|_| flawed("has a STREAM that is not base64; copy it again"))?;
        }
        Ok(true)
    }
}

pub(super) fn write_row(columns: &[(Shape, Packed)], row: usize, out: &mut Vec<u8>) {
    out.extend(columns.chunks(8).map(|eight| {
        let nulls = eight.iter().enumerate().filter(|(_, (_, values))| !values.is_valid(row));
        nulls.fold(0, |flags, (index, _)| flags | 128 >> index)
    }));
    for (shape, values) in columns {
        let bytes = values.row(row);
        if shape.varies {
            out.extend(((bytes.len() / shape.element.bytes()) as u32).to_be_bytes());
        }
        out.extend(bytes);
    }
}

/// Moves `bytes` out as lines of base64. Unless they are the last, less than a line may stay.
pub(super) fn encode(bytes: &mut Vec<u8>, are_last: bool) -> Vec<u8> {
    const LINE_BYTES: usize = 768;
    let kept = if are_last { 0 } else { bytes.len() % LINE_BYTES };
    let mut text = String::with_capacity(bytes.len() / 2 * 3);
    for line in bytes.drain(..bytes.len() - kept).as_slice().chunks(LINE_BYTES) {
        STANDARD.encode_string(line, &mut text);
        text.push('\n');
    }
    text.into_bytes()
}
