//! CSV files, read twice so that no value is changed: once for the types, and once for the rows.
//!
//! Spaces around a field, blank lines, a byte-order mark and `#` lines before the header are
//! ignored. An empty field is null.

mod blocks;
mod read;
mod records;
mod values;
mod write;

use std::path::Path;

pub(crate) use read::Files;
pub(crate) use write::write;

pub(crate) fn delimiter_of(path: &Path) -> u8 {
    let tabs = path.extension().is_some_and(|extension| extension.eq_ignore_ascii_case("tsv"));
    if tabs { b'\t' } else { b',' }
}
