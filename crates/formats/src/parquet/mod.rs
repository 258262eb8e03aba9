//! Parquet files, with a row group as the unit of parallel work.

mod decode;
mod footer;
pub(crate) mod for_pandas;
mod guard;
mod int96;
mod joined;
mod months;
mod open;
mod pages;
pub(crate) mod times;
pub(crate) mod write;

pub(crate) use open::{Files, rows_by_file};
pub(crate) use write::write;
