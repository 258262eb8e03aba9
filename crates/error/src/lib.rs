//! The errors that Skyweave's callers see. Each kind tells the caller what to do next.

mod contain;
mod refusal;
mod setback;

use std::fmt::Display;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use contain::contain;
pub use refusal::{Refusal, Subject};
pub use setback::{Cause, Setback, Stale};

/// The result of anything that can fail in Skyweave.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a call failed. A message names what was wrong and then the remedy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    /// The request or its data is wrong, and nothing was applied. Mend it and send it again.
    #[error("{0}")]
    InvalidInput(Refusal),
    /// There is no such catalog or version.
    #[error("{0}")]
    NotFound(String),
    /// The caller lacks the right to do this.
    #[error("{0}")]
    Denied(String),
    /// The key was used with other data. Choose another key.
    #[error("{0}")]
    Conflict(Refusal),
    /// A query was refused, or an ingest certainly did not and will not commit. Try again.
    #[error("{0}")]
    Unavailable(Setback),
    /// An ingest may have committed. Send the same key again to find out.
    #[error("{0}")]
    OutcomeUnknown(String),
    /// A query was cancelled, by its user or by an operator. Find out why before asking again.
    #[error("{0}")]
    Cancelled(String),
}

impl Error {
    /// A failure to write under `path`, with the remedy that its cause suggests.
    pub fn writing(path: &Path, cause: &io::Error) -> Self {
        let path = path.display();
        match cause.kind() {
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::FileTooLarge => {
                Self::full(format!(
                    "the disk is full: cannot write {path} ({cause}); free some space and try again"
                ))
            }
            ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem => Self::Denied(format!(
                "cannot write {path} ({cause}); choose a place that you may write to"
            )),
            ErrorKind::NotFound | ErrorKind::NotADirectory | ErrorKind::IsADirectory => {
                invalid!("cannot write {path} ({cause}); check the path")
            }
            _ => Self::unavailable(format!(
                "cannot write {path} ({cause}); check the disk and try again"
            )),
        }
    }

    /// An [`Error::Conflict`] that has no [`Subject`].
    pub fn conflict(message: impl Display) -> Self {
        Self::Conflict(message.to_string().into())
    }

    /// The same error with this `subject`, if it is of a kind that has one.
    #[must_use]
    pub fn about(mut self, subject: Subject) -> Self {
        if let Self::InvalidInput(refusal) | Self::Conflict(refusal) = &mut self {
            refusal.subject = Some(subject);
        }
        self
    }

    /// What this was [about](Self::about).
    pub fn subject(&self) -> Option<&Subject> {
        match self {
            Self::InvalidInput(refusal) | Self::Conflict(refusal) => refusal.subject.as_ref(),
            _ => None,
        }
    }

    /// A failure that may pass, and that has no particular [`Cause`].
    pub fn unavailable(message: impl Display) -> Self {
        Self::because(Cause::Other, message)
    }

    /// A failure that may pass, with the `cause` that says how to go on.
    pub fn because(cause: Cause, problem: impl Display) -> Self {
        Self::Unavailable(Setback::new(cause, format!("{}{problem}", cause.label())))
    }

    /// A refusal for want of room on a disk.
    pub fn full(problem: impl Display) -> Self {
        Self::Unavailable(Setback {
            is_full: true,
            ..Setback::new(Cause::Other, problem.to_string())
        })
    }

    /// A failure with [`Cause::Internal`].
    pub fn internal(cause: impl Display) -> Self {
        Self::because(Cause::Internal, format_args!("{cause}; please report this"))
    }

    /// A refusal with [`Cause::Overloaded`].
    pub fn overloaded(problem: impl Display) -> Self {
        Self::because(Cause::Overloaded, problem)
    }

    /// The same, where there is likely to be room after `pause`.
    pub fn overloaded_for(pause: Duration, problem: impl Display) -> Self {
        let mut refusal = Self::overloaded(problem);
        if let Self::Unavailable(setback) = &mut refusal {
            setback.retry_after_ms = pause.as_millis().try_into().unwrap_or(u16::MAX);
        }
        refusal
    }

    /// How long the caller has been told to wait before it tries again.
    pub fn retry_after(&self) -> Duration {
        match self {
            Self::Unavailable(setback) => Duration::from_millis(setback.retry_after_ms.into()),
            _ => Duration::ZERO,
        }
    }

    /// A refusal with [`Cause::Outdated`].
    pub fn outdated(problem: impl Display) -> Self {
        Self::because(Cause::Outdated, problem)
    }

    /// A refusal with [`Cause::Overtaken`].
    pub fn overtaken(problem: impl Display) -> Self {
        Self::because(Cause::Overtaken, problem)
    }

    /// A refusal with [`Cause::Stale`].
    pub fn stale(what: Stale, problem: impl Display) -> Self {
        Self::because(Cause::Stale(what), problem)
    }

    /// The cause, if this is [`Error::Unavailable`].
    pub fn cause(&self) -> Option<Cause> {
        match self {
            Self::Unavailable(setback) => Some(setback.cause),
            _ => None,
        }
    }

    /// Whether this has [`Cause::Internal`].
    pub fn is_internal(&self) -> bool {
        self.cause() == Some(Cause::Internal)
    }

    /// Whether this has [`Cause::Overloaded`].
    pub fn is_overload(&self) -> bool {
        self.cause() == Some(Cause::Overloaded)
    }

    /// Whether this is a refusal for want of room on a disk.
    pub fn is_full(&self) -> bool {
        matches!(self, Self::Unavailable(Setback { is_full: true, .. }))
    }

    /// Whether this has [`Cause::Outdated`].
    pub fn is_outdated(&self) -> bool {
        self.cause() == Some(Cause::Outdated)
    }

    /// Whether this has [`Cause::Overtaken`].
    pub fn is_overtaken(&self) -> bool {
        self.cause() == Some(Cause::Overtaken)
    }

    /// What has changed, if this has [`Cause::Stale`].
    pub fn what_is_stale(&self) -> Option<Stale> {
        match self.cause()? {
            Cause::Stale(what) => Some(what),
            _ => None,
        }
    }

    /// Whether the very same call may succeed later, or elsewhere.
    pub fn may_pass(&self) -> bool {
        matches!(self, Self::Unavailable(_) | Self::OutcomeUnknown(_))
    }

    /// The same error, marked as being about `row` of the `table`th table that came with a call.
    #[must_use]
    pub fn at_row(self, table: usize, row: u64) -> Self {
        self.within(row_mark(table, row)).about(Subject::Row { table, row })
    }

    /// Rewords the mark of [`Error::at_row`]. Only the caller knows which file that row was in.
    #[must_use]
    pub fn locate_row(self, locate: impl FnOnce(usize, u64) -> Option<String>) -> Self {
        if let Self::InvalidInput(refusal) = &self
            && let Some(Subject::Row { table, row }) = refusal.subject
            && let Some(place) = locate(table, row)
        {
            return Self::InvalidInput(refusal.replacen(&row_mark(table, row), &place, 1).into());
        }
        self
    }

    /// The same kind of error, with `context` in front of its message. An overload still begins
    /// with its label.
    #[must_use]
    pub fn within(mut self, context: impl Display) -> Self {
        let label = Cause::Overloaded.label();
        let (Self::InvalidInput(Refusal { message, .. })
        | Self::NotFound(message)
        | Self::Denied(message)
        | Self::Conflict(Refusal { message, .. })
        | Self::Unavailable(Setback { message, .. })
        | Self::OutcomeUnknown(message)
        | Self::Cancelled(message)) = &mut self;
        let at = if message.starts_with(label) { label.len() } else { 0 };
        message.insert_str(at, &format!("{context}: "));
        self
    }
}

fn row_mark(table: usize, row: u64) -> String {
    format!("row {row} of table {table}")
}

/// Builds an [`Error::InvalidInput`] from a format string.
#[macro_export]
macro_rules! invalid {
    ($($argument:tt)*) => {
        $crate::Error::InvalidInput(format!($($argument)*).into())
    };
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_row_is_located_by_its_subject_and_not_by_its_words() {
        let locate = |error: Error| error.locate_row(|table, row| Some(format!("{table}/{row}")));
        let marked = invalid!("bad").at_row(1, 7).within("the left side");
        assert_eq!(locate(marked), invalid!("the left side: 1/7: bad"));
        let lookalike = invalid!("row 7 of table 1: no such column");
        assert_eq!(locate(lookalike.clone()), lookalike);
    }
}
