//! Our errors on their way through DataFusion, and its own in our terms.

use arrow::error::ArrowError;
use datafusion::common::DataFusionError;
use skyweave_error::{Error, Subject, invalid};

/// Some of DataFusion's messages quote a whole plan.
const LONGEST_CAUSE_BYTES: usize = 2000;

/// An error that [`explain`] will find again, whatever DataFusion wraps it in.
pub fn carry(error: Error) -> DataFusionError {
    DataFusionError::External(error.into())
}

/// The error that was carried, or else the statement's fault: it would fail the same way again.
pub fn explain(failure: DataFusionError) -> Error {
    let root = failure.find_root();
    let cause = match root {
        DataFusionError::External(cause) => Some(&**cause),
        DataFusionError::IoError(cause) => cause.get_ref(),
        DataFusionError::ArrowError(cause, _) if let ArrowError::IoError(_, cause) = &**cause => {
            cause.get_ref()
        }
        _ => None,
    };
    if let Some(error) = cause.and_then(|cause| cause.downcast_ref::<Error>()) {
        return error.clone();
    }
    if let DataFusionError::ResourcesExhausted(_) = root {
        return needs_more_memory();
    }
    let cause = words_of(root);
    let cause = &cause[..cause.floor_char_boundary(LONGEST_CAUSE_BYTES)];
    invalid!("cannot run the statement ({cause}); correct it")
}

/// DataFusion takes some mistakes of types for bugs of its own, and asks for a report. This leaves that out.
pub(crate) fn words_of(failure: &DataFusionError) -> String {
    let words = match failure.find_root() {
        DataFusionError::Internal(cause) => cause.clone(),
        DataFusionError::External(cause) => cause.to_string(),
        other => other.strip_backtrace(),
    };
    // One that it quotes inside another has the request in its text.
    let lines = words.lines().map(|line| match line.strip_prefix("This issue was likely caused") {
        Some(request) => request.split_once("datafusion/issues").unwrap_or_default().1,
        None => line,
    });
    Vec::from_iter(lines).join("\n").replace("Internal error: ", "")
}

/// What [`explain`] makes of a pool's refusal. Only the pool knows whether others were to blame.
fn needs_more_memory() -> Error {
    invalid!(
        "the statement needs more memory than it may have (a third of a gateway's --working-memory), for a step that cannot use the disk, such as a window, one huge group or a sort with a large LIMIT; ask for fewer rows, with a region, a filter or a small LIMIT, or choose fewer columns"
    ).about(Subject::Memory)
}

/// A panic would come again on any machine, so it is not reported as something that may pass.
pub fn broke() -> Error {
    invalid!("the statement broke the SQL engine; write it another way, and please report this")
}
