//! The tables of an embedded ledger's file, and how entries and checkpoints are read from them.

use rusqlite::TransactionBehavior::Immediate;
use rusqlite::{Connection, OptionalExtension, Row};
use skyweave_error::Error;
use xxhash_rust::xxh3::xxh3_64;

use super::failure::{Failure, Outcome};
use crate::{Checkpoint, Position};

pub(super) const FORMAT: i64 = 1;

/// A checkpoint has no checksum until all its chunks are stored, and only one at a time has one.
/// The newest entry is never trimmed, so no position is used twice.
const TABLES: &str = "
    CREATE TABLE log (position INTEGER PRIMARY KEY, entry BLOB NOT NULL) STRICT;
    CREATE TABLE checkpoints (
        id INTEGER PRIMARY KEY AUTOINCREMENT,
        position INTEGER NOT NULL,
        trimmed INTEGER,
        checksum INTEGER
    ) STRICT;
    CREATE TABLE chunks (checkpoint INTEGER NOT NULL, bytes BLOB NOT NULL) STRICT;
";

/// Each chunk is a transaction of its own, so that appends can pass between them.
pub(super) const CHUNK_BYTES: usize = 2 << 20;

/// The file's format, or `None` if it is still empty.
pub(super) fn format_of(connection: &Connection) -> rusqlite::Result<Option<i64>> {
    let format = "SELECT user_version FROM pragma_user_version
        WHERE user_version != 0 OR EXISTS (SELECT * FROM sqlite_schema)";
    connection.query_row(format, [], |row| row.get(0)).optional()
}

pub(super) fn set_up(connection: &mut Connection) -> rusqlite::Result<()> {
    if format_of(connection)?.is_some() {
        return Ok(());
    }
    let transaction = connection.transaction_with_behavior(Immediate)?;
    // Another process may have got the lock first.
    if format_of(&transaction)?.is_none() {
        transaction.execute_batch(TABLES)?;
        transaction.pragma_update(None, "user_version", FORMAT)?;
    }
    transaction.commit()
}

pub(super) fn has_table(connection: &Connection, name: &str) -> rusqlite::Result<bool> {
    connection.prepare_cached("SELECT 1 FROM sqlite_schema WHERE name = ?")?.exists([name])
}

pub(super) fn last_position(connection: &Connection) -> rusqlite::Result<Position> {
    let last = "SELECT coalesce(max(position), 0) FROM log";
    connection.prepare_cached(last)?.query_row([], position_in)
}

/// A finished checkpoint's row. All is zero before the first.
#[derive(Default)]
pub(super) struct Stored {
    pub(super) position: Position,
    id: i64,
    /// The entries through here are gone.
    pub(super) trimmed: Position,
    checksum: i64,
}

pub(super) fn newest(connection: &Connection) -> rusqlite::Result<Stored> {
    let finished =
        "SELECT position, id, trimmed, checksum FROM checkpoints WHERE checksum NOT NULL";
    let found = connection.prepare_cached(finished)?.query_row([], |row| {
        let trimmed = Position(row.get::<_, i64>(2)? as u64);
        Ok(Stored { position: position_in(row)?, id: row.get(1)?, trimmed, checksum: row.get(3)? })
    });
    Ok(found.optional()?.unwrap_or_default())
}

impl Stored {
    /// The checkpoint that this is the row of.
    pub(super) fn read(&self, connection: &Connection) -> Outcome<Checkpoint> {
        let mut find =
            connection.prepare("SELECT bytes FROM chunks WHERE checkpoint = ? ORDER BY rowid")?;
        let (mut chunks, mut state) = (find.query([self.id])?, Vec::new());
        while let Some(chunk) = chunks.next()? {
            state.extend_from_slice(chunk.get_ref(0)?.as_blob().map_err(rusqlite::Error::from)?);
        }
        if xxh3_64(&state) as i64 != self.checksum {
            return Err(damaged("a damaged checkpoint"));
        }
        Ok(Checkpoint { position: self.position, state })
    }
}

/// Every entry later than `after` and no later than `through`.
pub(super) fn entries_between(
    connection: &Connection,
    after: Position,
    through: Position,
) -> Outcome<Vec<(Position, Vec<u8>)>> {
    let between =
        "SELECT position, entry FROM log WHERE position > ? AND position <= ? ORDER BY position";
    let entry = |row: &Row<'_>| Ok((position_in(row)?, row.get(1)?));
    let entries: Vec<_> = connection
        .prepare_cached(between)?
        .query_map([after.0 as i64, through.0 as i64], entry)?
        .collect::<rusqlite::Result<_>>()?;
    if !entries.iter().map(|(position, _)| position.0).eq(after.0.saturating_add(1)..=through.0) {
        return Err(damaged("lost entries"));
    }
    Ok(entries)
}

pub(super) fn damaged(how: &str) -> Failure {
    Failure::Damage(Error::unavailable(format!("the ledger has {how}; restore it from a copy")))
}

pub(super) fn position_in(row: &Row<'_>) -> rusqlite::Result<Position> {
    number_in(row).map(Position)
}

pub(super) fn number_in(row: &Row<'_>) -> rusqlite::Result<u64> {
    row.get(0).map(|number: i64| number as u64)
}
