//! The errors that Skyweave's callers see. Each kind tells the caller what to do next.

mod contain;

use std::fmt::Display;
use std::io::{self, ErrorKind};
use std::path::Path;

use serde::{Deserialize, Serialize};

pub use contain::contain;

/// The result of anything that can fail in Skyweave.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a call failed. A message names what was wrong and then the remedy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    /// The request or its data is wrong, and nothing was applied. Mend it and send it again.
    #[error("{0}")]
    InvalidInput(String),
    /// There is no such catalog or version.
    #[error("{0}")]
    NotFound(String),
    /// The caller lacks the right to do this.
    #[error("{0}")]
    Denied(String),
    /// The key was used with other data. Choose another key.
    #[error("{0}")]
    Conflict(String),
    /// A query was refused, or an ingest certainly did not and will not commit. Try again.
    #[error("{0}")]
    Unavailable(String),
    /// An ingest may have committed. Send the same key again to find out.
    #[error("{0}")]
    OutcomeUnknown(String),
    /// A query was cancelled, by its user or by an operator. Find out why before asking again.
    #[error("{0}")]
    Cancelled(String),
}

const INTERNAL: &str = "internal error: ";
const OVERLOADED: &str = "overloaded: ";
const OUTDATED: &str = "outdated: ";
const OVERTAKEN: &str = "overtaken: ";

impl Error {
    /// A failure to write under `path`, with the remedy that its cause suggests.
    pub fn writing(path: &Path, cause: &io::Error) -> Self {
        let path = path.display();
        match cause.kind() {
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::FileTooLarge => {
                Self::Unavailable(format!(
                    "the disk is full: cannot write {path} ({cause}); free some space and try again"
                ))
            }
            ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem => Self::Denied(format!(
                "cannot write {path} ({cause}); choose a place that you may write to"
            )),
            ErrorKind::NotFound | ErrorKind::NotADirectory | ErrorKind::IsADirectory => {
                Self::InvalidInput(format!("cannot write {path} ({cause}); check the path"))
            }
            _ => Self::Unavailable(format!(
                "cannot write {path} ({cause}); check the disk and try again"
            )),
        }
    }

    /// A failure that no input should be able to cause.
    pub fn internal(cause: impl Display) -> Self {
        Self::Unavailable(format!("{INTERNAL}{cause}; please report this"))
    }

    /// Whether [`Error::internal`] is behind this. Nobody foresaw such a failure, so it does not
    /// show how far the call had come.
    pub fn is_internal(&self) -> bool {
        matches!(self, Self::Unavailable(message) if message.contains(INTERNAL))
    }

    /// A refusal by a process that is well, but has no room for the call just now.
    pub fn overloaded(problem: impl Display) -> Self {
        Self::Unavailable(format!("{OVERLOADED}{problem}"))
    }

    /// Whether this came from [`Error::overloaded`], so that waiting is likely to help.
    pub fn is_overload(&self) -> bool {
        matches!(self, Self::Unavailable(message) if message.starts_with(OVERLOADED))
    }

    /// A verdict on every attempt at a batch that knew of the same version: none has committed, or will.
    pub fn outdated(problem: impl Display) -> Self {
        Self::Unavailable(format!("{OUTDATED}{problem}"))
    }

    /// Whether this came from [`Error::outdated`], so that the batch may be sent with a later version.
    pub fn is_outdated(&self) -> bool {
        matches!(self, Self::Unavailable(message) if message.starts_with(OUTDATED))
    }

    /// A refusal of every attempt from now on that knows of the same version, though an earlier one
    /// may have committed.
    pub fn overtaken(problem: impl Display) -> Self {
        Self::Unavailable(format!("{OVERTAKEN}{problem}"))
    }

    /// Whether this came from [`Error::overtaken`], so that to repeat the attempt would be in vain.
    pub fn is_overtaken(&self) -> bool {
        matches!(self, Self::Unavailable(message) if message.starts_with(OVERTAKEN))
    }

    /// Whether the very same call may succeed later, or elsewhere.
    pub fn may_pass(&self) -> bool {
        matches!(self, Self::Unavailable(_) | Self::OutcomeUnknown(_))
    }

    /// The same error, marked as being about `row` of the `table`th table that came with a call.
    #[must_use]
    pub fn at_row(self, table: usize, row: u64) -> Self {
        self.within(format_args!("row {row} of table {table}"))
    }

    /// Rewords the mark of [`Error::at_row`]. Only the caller knows which file that row was in.
    #[must_use]
    pub fn locate_row(self, locate: impl FnOnce(usize, u64) -> Option<String>) -> Self {
        let reworded = |message: &str| {
            let (mark, problem) = message.strip_prefix("row ")?.split_once(": ")?;
            let (row, table) = mark.split_once(" of table ")?;
            Some(format!("{}: {problem}", locate(table.parse().ok()?, row.parse().ok()?)?))
        };
        match self {
            Self::InvalidInput(message) => {
                Self::InvalidInput(reworded(&message).unwrap_or(message))
            }
            other => other,
        }
    }

    /// The same kind of error, with `context` in front of its message. An overload still begins
    /// with its mark, by which callers know to wait.
    #[must_use]
    pub fn within(mut self, context: impl Display) -> Self {
        let mark_bytes = if self.is_overload() { OVERLOADED.len() } else { 0 };
        let (Self::InvalidInput(message)
        | Self::NotFound(message)
        | Self::Denied(message)
        | Self::Conflict(message)
        | Self::Unavailable(message)
        | Self::OutcomeUnknown(message)
        | Self::Cancelled(message)) = &mut self;
        message.insert_str(mark_bytes, &format!("{context}: "));
        self
    }
}

/// Builds an [`Error::InvalidInput`] from a format string.
#[macro_export]
macro_rules! invalid {
    ($($argument:tt)*) => {
        $crate::Error::InvalidInput(format!($($argument)*))
    };
}
