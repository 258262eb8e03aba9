//! VOTable, a row at a time: a [`Reader`] that is safe on anyone's upload, and a [`Writer`] that
//! can feed a response.
//!
//! A column's `unit`, `ucd`, `utype`, `xtype` and `description` are its field's metadata.

mod binary;
mod definitions;
mod field;
mod file;
mod read;
mod tabledata;
mod unit;
mod write;
mod xml;

pub use field::Declaration;
pub(crate) use file::{Part, write};
pub(crate) use read::LateRemarks;
pub use read::Reader;
pub use write::{Info, Pieces, Serialization, Writer};
pub use xml::escape;

use std::fmt::Display;

use skyweave_error::{Error, invalid};

fn flawed(flaw: impl Display) -> Error {
    invalid!("the VOTable {flaw}")
}

fn cut_short() -> Error {
    flawed("ends too soon; copy it again")
}
