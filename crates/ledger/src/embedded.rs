//! The log of an embedded store, in a SQLite file that several processes may share.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use rusqlite::{Connection, ErrorCode, OptionalExtension, TransactionBehavior, ffi};
use skyweave_error::{Error, Result};

use crate::{Log, Proposal, Version};

/// A rollback journal holds no lock between transactions. A write-ahead log would save two syncs a
/// commit, but its standing locks do not survive `fork`, which Python's users call freely.
const SET_UP: &str = "
    PRAGMA journal_mode = TRUNCATE;
    PRAGMA synchronous = FULL;
    PRAGMA fullfsync = ON;
    CREATE TABLE IF NOT EXISTS log (version INTEGER PRIMARY KEY, entry BLOB NOT NULL) STRICT;
    CREATE TABLE IF NOT EXISTS registers (name TEXT PRIMARY KEY, version INTEGER NOT NULL) STRICT, WITHOUT ROWID;
";

/// A [`Log`] on this machine's disk. Its versions count up from 1 with no gaps.
pub struct EmbeddedLog {
    path: PathBuf,
    connection: Arc<Mutex<Connection>>,
}

impl EmbeddedLog {
    /// Opens the log at `path`, which is made if need be.
    pub fn open(path: &Path) -> Result<Self> {
        let open = || {
            let connection = Connection::open(path)?;
            connection.busy_timeout(Duration::from_secs(60))?;
            connection.execute_batch(SET_UP)?;
            Ok(connection)
        };
        let connection = open().map_err(|cause| unavailable(path, &cause))?;
        Ok(Self { path: path.to_owned(), connection: Arc::new(Mutex::new(connection)) })
    }

    async fn with<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Connection) -> rusqlite::Result<T> + Send + 'static,
    ) -> Result<T> {
        let connection = self.connection.clone();
        let done = tokio::task::spawn_blocking(move || work(&mut connection.lock())).await;
        done.map_err(Error::internal)?.map_err(|cause| unavailable(&self.path, &cause))
    }
}

#[async_trait]
impl Log for EmbeddedLog {
    async fn append(&self, proposal: Proposal) -> Result<Option<Version>> {
        let appended = self.with(move |connection| {
            let transaction = connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
            for (register, expected) in &proposal.expects {
                let mut find = transaction.prepare_cached("SELECT version FROM registers WHERE name = ?")?;
                if find.query_row([register], version_in).optional()? != *expected {
                    return Ok(Ok(None));
                }
            }
            transaction.execute("INSERT INTO log (entry) VALUES (?)", [&proposal.entry])?;
            let version = transaction.last_insert_rowid();
            for register in &proposal.sets {
                transaction.execute("REPLACE INTO registers VALUES (?, ?)", (register, version))?;
            }
            match transaction.commit() {
                Ok(()) => Ok(Ok(Some(Version(version as u64)))),
                Err(cause) if is_rolled_back(&cause) => Err(cause),
                Err(cause) => Ok(Err(Error::OutcomeUnknown(format!(
                    "the ledger failed as it committed ({cause}); check the disk and send the same key again"
                )))),
            }
        });
        appended.await?
    }

    async fn pin(&self) -> Result<Version> {
        let latest = "SELECT coalesce(max(version), 0) FROM log";
        self.with(|connection| connection.prepare_cached(latest)?.query_row([], version_in)).await
    }

    async fn read(&self, after: Version, through: Version) -> Result<Vec<(Version, Vec<u8>)>> {
        let between =
            "SELECT version, entry FROM log WHERE version > ? AND version <= ? ORDER BY version";
        let read = self.with(move |connection| {
            let mut find = connection.prepare_cached(between)?;
            let entry = |row: &rusqlite::Row<'_>| Ok((version_in(row)?, row.get(1)?));
            find.query_map([after.0 as i64, through.0 as i64], entry)?
                .collect::<Result<Vec<_>, _>>()
        });
        let entries = read.await?;
        if !entries.iter().map(|(version, _)| version.0).eq(after.0 + 1..=through.0) {
            let path = self.path.display();
            return Err(Error::Unavailable(format!(
                "{path} has lost entries; restore it from a copy"
            )));
        }
        Ok(entries)
    }
}

fn version_in(row: &rusqlite::Row<'_>) -> rusqlite::Result<Version> {
    row.get(0).map(|version: i64| Version(version as u64))
}

/// These failures come before the journal is cut, which is the moment of commit.
fn is_rolled_back(cause: &rusqlite::Error) -> bool {
    let early = [ffi::SQLITE_FULL, ffi::SQLITE_IOERR_WRITE, ffi::SQLITE_BUSY];
    cause.sqlite_error().is_some_and(|error| early.contains(&error.extended_code.get()))
}

fn unavailable(path: &Path, cause: &rusqlite::Error) -> Error {
    let remedy = match cause.sqlite_error_code() {
        Some(ErrorCode::DiskFull) => "free some space and try again",
        Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase) => "restore it from a copy",
        Some(ErrorCode::DatabaseBusy) => "end the process that holds it",
        _ => "check that the disk has space and may be written",
    };
    Error::Unavailable(format!("cannot use the ledger {} ({cause}); {remedy}", path.display()))
}
