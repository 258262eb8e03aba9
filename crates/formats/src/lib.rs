//! Reads and writes tables as Parquet, FITS, VOTable, ECSV and CSV, in order and in bounded memory.
//! It also reads Avro, and the text tables of IPAC, CDS and SExtractor.
//!
//! A [`Table`] is rows that a caller hands over, wherever they are. [`write_file`] and
//! [`write_csv`] hand rows back. Threads belong to one call or one iterator and end with it, so
//! all of this works in a forked child.

mod astropy;
mod avro;
mod batch;
mod blanks;
mod bucket;
mod columns;
mod copies;
mod csv;
mod decimals;
mod degrees;
mod derived;
mod destination;
mod ecsv;
mod epochs;
mod files;
mod fits;
mod fixed;
mod format;
mod frames;
mod hats;
mod input;
mod kind;
mod lakes;
mod lent;
mod notes;
mod one_order;
mod opening;
mod output;
mod packed;
mod pandas;
mod parallel;
mod parquet;
mod partitions;
mod pattern;
mod periods;
mod positions;
mod printed;
mod recipe;
mod sending;
mod sequential;
mod source;
mod spool;
mod table;
mod text;
mod upload;
mod vizier;
pub mod votable;
mod web;

pub use astropy::fk5_in_icrs;
pub use batch::Batches;
pub use copies::{check_needs_no_comment, with_doubts_described};
pub use csv::{csv_header, csv_rows};
pub use fits::{read_area, read_moc};
pub use format::Format;
pub use frames::{left_open_by_keywords, mark_frame};
pub use hats::{HatsCatalog, HatsCollection, RowsByCell};
pub use kind::is_named_as_table;
pub use lakes::{check_files_are_live, check_files_have_no_log};
pub use lent::copy_of_lent;
pub use notes::noted_columns;
pub use opening::{NullValue, Opening};
pub use output::{is_closed_pipe, write_csv, write_file, write_file_while};
pub use periods::{spell, spelt_schema};
pub use positions::valid_positions;
pub use sending::{ParquetStream, write_fits};
pub use spool::Keeper;
pub use table::Table;
pub use upload::{avro_in_memory, read_upload};
