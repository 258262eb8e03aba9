//! Our errors as gRPC's.

use std::fmt::Display;

use skyweave_error::{Error, invalid};
use tonic::{Code, Status};

/// A status travels in a header, at up to three bytes for each of these. Some clients drop the
/// connection at 8 KiB of headers.
const LONGEST_MESSAGE_BYTES: usize = 2000;

pub(super) fn status(error: Error) -> Status {
    let (code, mut message) = match error {
        Error::InvalidInput(message) => (Code::InvalidArgument, message.message),
        Error::NotFound(message) => (Code::NotFound, message),
        Error::Denied(message) => (Code::PermissionDenied, message),
        Error::Conflict(message) => (Code::AlreadyExists, message.message),
        Error::Unavailable(setback) => (Code::Unavailable, setback.message),
        Error::Cancelled(message) => (Code::Cancelled, message),
        Error::OutcomeUnknown(message) => (Code::Unknown, message),
    };
    if message.len() > LONGEST_MESSAGE_BYTES {
        // The middle goes, because the remedy comes last.
        let half = LONGEST_MESSAGE_BYTES / 2;
        let [from, to] = [half, message.len() - half].map(|at| message.floor_char_boundary(at));
        message.replace_range(from..to, " ... ");
    }
    Status::new(code, message)
}

pub(super) fn malformed(cause: impl Display) -> Error {
    invalid!("the request is not Flight SQL that can be read ({cause}); use a stock driver")
}

/// The refusal of all that is not a query in SQL, or a question about the tables.
pub(super) fn unsupported() -> Status {
    Status::unimplemented(
        "Skyweave's Flight SQL only reads, by SQL and without transactions; \
         turn autocommit on, and add rows with `skyweave ingest` or `sky.ingest`",
    )
}
