//! FITS tables. A file's like tables are read as one, and one is written.

mod ascii;
mod column;
mod datasum;
mod header;
mod linear;
mod masks;
mod moc;
mod plus;
mod probability;
mod read;
mod tables;
mod write;

pub use moc::read_moc;
pub use probability::read_area;
pub(crate) use read::Part;
pub(crate) use write::write;

use skyweave_error::{Error, invalid};

use crate::input::InputFile;

/// Headers and data are padded to a multiple of this.
const BLOCK_BYTES: usize = 2880;
const MOST_COLUMNS: usize = 999;

/// The keywords that are kept as a field's metadata. All but the first are conventions.
const KEPT: [(&str, &str); 4] =
    [("TUNIT", "unit"), ("TUCD", "ucd"), ("TUTYP", "utype"), ("TCOMM", "description")];

fn unsound(file: &InputFile, what: &str) -> Error {
    invalid!("the header of {file} gives no sound {what}; write it again")
}
