//! CSV files, read twice so that no value is changed: once for the types, and once for the rows.
//!
//! Spaces around a field, blank lines, a byte-order mark, comments and rules are ignored. An empty
//! field is null, and so is the word `null` without quotes. Files and uploads share all this code.

mod aligned;
mod blocks;
mod commented;
mod first_line;
mod layout;
mod memory;
mod read;
mod records;
mod strays;
mod subheading;
mod survey;
mod totals;
mod typing;
mod values;
mod write;

use std::path::Path;

pub(crate) use blocks::{Block, Sheet};
pub(crate) use memory::upload;
pub(crate) use read::Files;
pub(crate) use survey::{COMMENT_OR_ROW, looks_like_a_row};
pub(crate) use typing::field_for;
pub(crate) use values::{Column, Fit, has_decimal_comma, is_placeholder, number};
pub(crate) use write::write;
pub(crate) use write::write_with_doubts;
pub use write::{csv_header, csv_rows};

pub(crate) fn delimiter_of(path: &Path) -> u8 {
    if crate::format::extension(path) == "tsv" { b'\t' } else { b',' }
}
