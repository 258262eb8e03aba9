//! The exit code of each way in which a command can end.

use std::process::ExitCode;

use skyweave_error::Error;

use crate::{signals, terminal};

pub(crate) const HELP: &str = "\
Example:
  skyweave match gaia.parquet targets.csv --radius 1 -o pairs.parquet

Exit codes:
  0  success
  1  verify or bench found a mistake, a visit of the bench failed, or health --check failed
  2  invalid input or usage: nothing was applied
  3  not found: no such store, catalog or version
  4  denied: you lack the right to do this
  5  conflict: the key was used with other data or retracted, or the rows are stored already
  6  unavailable: it timed out or the disk is full, and nothing was applied
  7  outcome unknown: the ingest may have committed, so send the same key again
  8  cancelled: the query was ended by `skyweave cancel`";

pub(crate) const WRONG_ANSWER: u8 = 1;

/// What a Rust program ends with when its `main` panics.
pub(crate) const PANIC: u8 = 101;

/// The standard library lets an exit code be compared, but not read.
pub(crate) fn number_of(code: ExitCode) -> u8 {
    (0..=u8::MAX).find(|&number| ExitCode::from(number) == code).unwrap_or(PANIC)
}

/// Tells the user of `error`, unless it is only that they have stopped reading.
pub(crate) fn report(error: Error) -> ExitCode {
    if skyweave_formats::is_closed_pipe(&error) {
        return ExitCode::SUCCESS;
    }
    match &error {
        Error::Unavailable(_) if signals::is_interrupted() => terminal::note("interrupted"),
        error => terminal::note(format_args!("error: {error}")),
    }
    ExitCode::from(match error {
        Error::InvalidInput(_) => 2,
        Error::NotFound(_) => 3,
        Error::Denied(_) => 4,
        Error::Conflict(_) => 5,
        Error::Unavailable(_) => 6,
        Error::OutcomeUnknown(_) => 7,
        Error::Cancelled(_) => 8,
    })
}
