//! Looks over a footer before the decoder does.
//!
//! The decoder reserves memory for as many row groups and children as a footer declares, and
//! recurses as deep as its schema goes. Neither failure is a panic: each ends the process.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use skyweave_error::Result;

use crate::input::InputFile;

/// A list takes two levels, so this is room for any type that can be stored.
const DEEPEST: usize = 72;

// The kinds of value in Thrift's compact encoding.
const TRUE: u8 = 1;
const FALSE: u8 = 2;
const BYTE: u8 = 3;
const SHORT: u8 = 4;
const INTEGER: u8 = 5;
const LONG: u8 = 6;
const DOUBLE: u8 = 7;
const BINARY: u8 = 8;
const LIST: u8 = 9;
const STRUCT: u8 = 12;

// The numbers of a field of `FileMetaData`, and of one of `SchemaElement`.
const SCHEMA: i64 = 2;
const CHILDREN: i64 = 5;

/// A file that has at least the footer of `file`.
pub(super) fn open_footer(file: &InputFile) -> Result<File> {
    let (size, mut length) = (file.size_bytes(), [0; 4]);
    let end = size.saturating_sub(8);
    // What is wrong with a file that is too short is for the decoder to say.
    let _ = file.open_parts(Some(end..size))?.read_exact_at(&mut length, end);
    file.open_parts(Some(end.saturating_sub(u32::from_le_bytes(length).into())..size))
}

/// Refuses a footer that lacks what it declares, or nests too deep. The rest is for the decoder.
pub(super) fn look_over(file: &File) -> io::Result<()> {
    let Some(end) = file.metadata()?.len().checked_sub(8) else { return Ok(()) };
    let mut tail = [0; 8];
    file.read_exact_at(&mut tail, end)?;
    let [length @ .., b'P', b'A', b'R', b'1'] = tail else { return Ok(()) };
    let length = u32::from_le_bytes(length);
    let Some(start) = end.checked_sub(length.into()) else { return Ok(()) };
    let mut footer = vec![0; length as usize];
    file.read_exact_at(&mut footer, start)?;
    let whole = Thrift(&footer).fields(|thrift, field, kind| match (field, kind) {
        (SCHEMA, LIST) => thrift.schema(),
        _ => thrift.skip(kind, DEEPEST),
    });
    whole.ok_or_else(|| io::Error::other("its footer is malformed, or nested too deep"))
}

/// The bytes that are still to be read.
struct Thrift<'a>(&'a [u8]);

impl Thrift<'_> {
    /// A tree, flattened into a list in which each element says how many children it has.
    fn schema(&mut self) -> Option<()> {
        let mut awaited: Vec<i64> = Vec::new();
        for _ in 0..self.list()?.0 {
            let mut children = 0;
            self.fields(|thrift, field, kind| match field {
                CHILDREN => thrift.signed().map(|count| children = count),
                _ => thrift.skip(kind, DEEPEST),
            })?;
            awaited.last_mut().into_iter().for_each(|siblings| *siblings -= 1);
            awaited.push(children);
            (children >= 0 && awaited.len() <= DEEPEST).then_some(())?;
            while awaited.pop_if(|children| *children == 0).is_some() {}
        }
        awaited.is_empty().then_some(())
    }

    fn skip(&mut self, kind: u8, levels_left: usize) -> Option<()> {
        let levels_left = levels_left.checked_sub(1)?;
        let bytes = match kind {
            TRUE | FALSE => 0,
            BYTE => 1,
            DOUBLE => 8,
            BINARY => varint(&mut self.0)? as usize,
            SHORT | INTEGER | LONG => return varint(&mut self.0).map(drop),
            STRUCT => return self.fields(|thrift, _, kind| thrift.skip(kind, levels_left)),
            LIST => {
                // In a list, a truth takes a byte of its own.
                let (length, kind) = self.list()?;
                return (0..length).try_for_each(|_| self.skip(kind.max(BYTE), levels_left));
            }
            _ => return None,
        };
        self.0.split_off(..bytes).map(drop)
    }

    /// Has `read` consume each field of a structure, given its number and kind.
    fn fields(&mut self, mut read: impl FnMut(&mut Self, i64, u8) -> Option<()>) -> Option<()> {
        let mut field: i64 = 0;
        loop {
            let (step, kind) = self.nibbles()?;
            if kind == 0 {
                return Some(());
            }
            field = if step == 0 { self.signed()? } else { field.checked_add(step.into())? };
            read(self, field, kind)?;
        }
    }

    /// The length of a list, and the kind of its items.
    fn list(&mut self) -> Option<(u64, u8)> {
        let (length, kind) = self.nibbles()?;
        Some((if length == 15 { varint(&mut self.0)? } else { length.into() }, kind))
    }

    fn nibbles(&mut self) -> Option<(u8, u8)> {
        self.0.split_off_first().map(|byte| (byte >> 4, byte & 15))
    }

    fn signed(&mut self) -> Option<i64> {
        varint(&mut self.0).map(|zigzag| (zigzag >> 1) as i64 ^ -((zigzag & 1) as i64))
    }
}

/// Takes a number that is written seven bits to a byte.
pub(super) fn varint(bytes: &mut &[u8]) -> Option<u64> {
    let length = 1 + bytes.iter().take(10).position(|byte| *byte < 128)?;
    let digits = bytes.split_off(..length)?.iter().rev();
    Some(digits.fold(0, |number, digit| number << 7 | u64::from(digit & 127)))
}
