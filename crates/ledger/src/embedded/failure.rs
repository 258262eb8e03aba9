//! Why some work on an embedded ledger's file failed, which decides whether the file is examined.

use std::path::Path;

use rusqlite::{ErrorCode, ffi};
use skyweave_error::Error;

pub(super) type Outcome<T> = Result<T, Failure>;

pub(super) enum Failure {
    Sqlite(rusqlite::Error),
    /// SQLite found nothing wrong, but what it gave cannot be right.
    Damage(Error),
    /// The file lacks an entry that the store has seen. It is another store's, or old, or damaged.
    Disowned(Error),
    /// Its header gives another format. That is damage if the spare is of this one, and is whole.
    OtherFormat(Error),
    /// An append's entry may be in the log. After any other failure, it is not.
    InDoubt(Error),
    Other(Error),
}

impl Failure {
    /// Whether the file's bytes are wrong or cannot be read.
    pub(super) fn is_damage(&self) -> bool {
        use ErrorCode::{DatabaseCorrupt, NotADatabase, TooBig, Unknown};
        match self {
            // Our statements are fixed, so a missing table or a value of the wrong type is damage too.
            Self::Sqlite(cause) => cause.sqlite_error().is_none_or(|error| {
                matches!(error.code, DatabaseCorrupt | NotADatabase | TooBig | Unknown)
                    || error.extended_code.get() == ffi::SQLITE_IOERR_READ
            }),
            other => matches!(other, Self::Damage(_)),
        }
    }

    /// What to tell the user of the ledger at `path`.
    pub(super) fn of(self, path: &Path) -> Error {
        match self {
            Self::Sqlite(cause) => unavailable(path, &cause),
            Self::Damage(error)
            | Self::Disowned(error)
            | Self::OtherFormat(error)
            | Self::InDoubt(error)
            | Self::Other(error) => error,
        }
    }
}

impl From<rusqlite::Error> for Failure {
    fn from(cause: rusqlite::Error) -> Self {
        Self::Sqlite(cause)
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::Other(error)
    }
}

/// These failures come before the journal is cut, which is the moment of commit.
pub(super) fn is_rolled_back(cause: &rusqlite::Error) -> bool {
    let early = [ffi::SQLITE_FULL, ffi::SQLITE_IOERR_WRITE, ffi::SQLITE_BUSY];
    cause.sqlite_error().is_some_and(|error| early.contains(&error.extended_code.get()))
}

pub(super) fn replaced(path: &Path) -> Error {
    Error::unavailable(format!(
        "the ledger {} has been moved, deleted or replaced since it was opened; open the store again",
        path.display()
    ))
}

pub(super) fn unavailable(path: &Path, cause: &rusqlite::Error) -> Error {
    let remedy = match cause.sqlite_error_code() {
        Some(ErrorCode::DiskFull) => "free some space and try again",
        Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase) => "restore it from a copy",
        Some(ErrorCode::DatabaseBusy) => "end the process that holds it",
        _ => "check that the disk has space and may be written",
    };
    Error::unavailable(format!("cannot use the ledger {} ({cause}); {remedy}", path.display()))
}
