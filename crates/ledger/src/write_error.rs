//! What a failed write says about its entry. Unless there is proof, it says nothing.

use skyweave_error::Error;

/// Why an append or a proposal did not succeed.
///
/// The `?` operator turns any [`Error`] into a doubt. So only code that has proof, and says so by
/// naming [`WriteError::Refused`], can make a caller delete what the entry names.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum WriteError {
    /// The entry has not taken effect and never will: it was never sent, the log has shut it out,
    /// or it is in the log and void.
    Refused(Error),
    /// The entry may have taken effect, or may yet.
    InDoubt(Error),
}

impl From<Error> for WriteError {
    fn from(cause: Error) -> Self {
        Self::InDoubt(cause)
    }
}

/// What a client is told.
impl From<WriteError> for Error {
    fn from(failure: WriteError) -> Self {
        match failure {
            WriteError::Refused(reason) => reason,
            WriteError::InDoubt(cause) => Self::OutcomeUnknown(format!(
                "it is not known whether the ledger took the request ({cause}); send the same again"
            )),
        }
    }
}
