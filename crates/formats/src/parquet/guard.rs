//! Turns whatever a damaged file does to the decoder, panics included, into one error.

use std::cell::Cell;
use std::fmt::Display;
use std::panic::{self, AssertUnwindSafe};
use std::sync::Once;

use skyweave_error::{Error, Result, invalid};

use crate::files::InputFile;

pub(super) const MISCOUNTED: &str = "it does not have as many rows as its footer says";

thread_local! {
    static DECODING: Cell<bool> = const { Cell::new(false) };
}

/// Runs a step of the decoder, which must not be used again after an error.
pub(super) fn guarded<T, Cause: Display>(
    file: &InputFile,
    step: impl FnOnce() -> Result<T, Cause>,
) -> Result<T> {
    // The hook is the whole process's, so it passes on every panic but those caught below.
    static QUIET_HOOK: Once = Once::new();
    QUIET_HOOK.call_once(|| {
        let report = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            if !DECODING.get() {
                report(panic);
            }
        }));
    });
    DECODING.set(true);
    let outcome = panic::catch_unwind(AssertUnwindSafe(step));
    DECODING.set(false);
    match outcome {
        Ok(result) => result.map_err(|cause| damaged(file, cause)),
        Err(_) => Err(damaged(file, "its contents cannot be decoded")),
    }
}

pub(super) fn damaged(file: &InputFile, cause: impl Display) -> Error {
    invalid!("{file} is truncated, corrupt or not Parquet ({cause}); copy or write it again")
}
