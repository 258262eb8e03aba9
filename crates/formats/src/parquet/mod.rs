//! Parquet files, with a row group as the unit of parallel work.

mod decode;
mod footer;
mod guard;
mod joined;
mod months;
mod open;
mod pages;
mod times;
mod write;

pub(crate) use open::Files;
pub(crate) use write::write;
