//! FITS binary tables. A file's first is read, and one is written after an empty primary header.

mod column;
mod datasum;
mod header;
mod read;
mod write;

pub(crate) use read::Part;
pub(crate) use write::write;

/// Headers and data are padded to a multiple of this.
const BLOCK_BYTES: usize = 2880;
const MOST_COLUMNS: usize = 999;

/// The keywords that are kept as a field's metadata. All but the first are conventions.
const KEPT: [(&str, &str); 4] =
    [("TUNIT", "unit"), ("TUCD", "ucd"), ("TUTYP", "utype"), ("TCOMM", "description")];
