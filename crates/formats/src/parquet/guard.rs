//! Turns whatever a damaged file does to the decoder, panics included, into one error.

use std::fmt::Display;

use skyweave_error::{Error, Result, contain, invalid};

use crate::input::InputFile;

pub(super) const MISCOUNTED: &str = "it does not have as many rows as its footer says";

/// Runs a step of the decoder, which must not be used again after an error.
pub(super) fn guarded<T, Cause: Display>(
    file: &InputFile,
    step: impl FnOnce() -> Result<T, Cause>,
) -> Result<T> {
    contain(step).map_err(|cause| damaged(file, cause))
}

pub(super) fn damaged(file: &InputFile, cause: impl Display) -> Error {
    invalid!("{file} is truncated, corrupt or not Parquet ({cause}); copy or write it again")
}
