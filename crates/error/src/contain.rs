//! Turns the panic of a library that decodes a stranger's bytes into an error.

use std::cell::Cell;
use std::fmt::Display;
use std::panic::{self, AssertUnwindSafe};
use std::sync::Once;

thread_local! {
    static CONTAINING: Cell<bool> = const { Cell::new(false) };
}

/// Runs a step of a decoder, which must not be used again after an error.
pub fn contain<T, Cause: Display>(step: impl FnOnce() -> Result<T, Cause>) -> Result<T, String> {
    // The hook is the whole process's, so it passes on every panic but those caught below.
    static QUIET_HOOK: Once = Once::new();
    QUIET_HOOK.call_once(|| {
        let report = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            if !CONTAINING.get() {
                report(panic);
            }
        }));
    });
    let was_containing = CONTAINING.replace(true);
    let outcome = panic::catch_unwind(AssertUnwindSafe(step));
    CONTAINING.set(was_containing);
    match outcome {
        Ok(result) => result.map_err(|cause| cause.to_string()),
        Err(_) => Err("its contents cannot be decoded".into()),
    }
}
