//! Reads and writes tables as Parquet and CSV: in parallel, in order, and in bounded memory.
//!
//! A [`Table`] is rows that a caller hands over, wherever they are. [`write_file`] and
//! [`write_csv`] hand rows back. Threads belong to one call or one iterator and end with it, so
//! all of this works in a forked child.

mod batch;
mod columns;
mod csv;
mod files;
mod format;
mod output;
mod parallel;
mod parquet;
mod source;
mod spool;
mod table;

pub use batch::Batches;
pub use format::Format;
pub use output::{is_closed_pipe, write_csv, write_file};
pub use table::Table;
