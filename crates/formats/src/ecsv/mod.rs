//! ECSV, which is CSV under a header of YAML. The [`csv`](crate::csv) module handles its lines.

mod header;
mod read;
mod values;
mod write;

pub(crate) use header::{Header, text as yaml_text};
pub(crate) use read::Part;
pub(crate) use write::write;
