//! Who wrote each entry of an embedded ledger, by which a [`Witness`] tells it from a copy's.

use std::path::Path;

use rusqlite::{Connection, OptionalExtension, Row};
use xxhash_rust::xxh3::xxh3_64;

use super::failure::{Failure, Outcome, replaced};
use super::tables::{has_table, last_position, number_in, position_in};
use crate::Position;
use crate::witness::{Mark, Note, Seen, Witness};

/// Each opening of the log is a writer, with a random name. A row says who wrote the entries from
/// its position up to that of the next row. Copies of a store agree on that only for the entries
/// from before they parted. Rows are never trimmed. Earlier builds did not make this table.
///
/// That name is even. Entries that only tidy the store are written under the odd name after it.
pub(super) const WRITERS: &str = "CREATE TABLE IF NOT EXISTS
    writers (position INTEGER PRIMARY KEY, writer INTEGER NOT NULL) STRICT";

/// Stands in that table for the writers whose rows an earlier release lost when it mended the file.
pub(super) const LOST_WRITER: u64 = 0;

/// An earlier build's entry has no writer, so a witness knows it by its hash. That hash is kept here,
/// and never trimmed, so that the log can still show that it had the entry.
pub(super) const HASHES: &str = "CREATE TABLE IF NOT EXISTS
    hashes (position INTEGER PRIMARY KEY, hash INTEGER NOT NULL) STRICT";

/// The one of the [`WRITERS`] who wrote the entry at `position`. For an entry of an earlier build
/// it is a hash of the entry instead, and nothing if that was trimmed and is not in the [`HASHES`].
pub(super) fn writer_at(
    connection: &Connection,
    position: Position,
) -> rusqlite::Result<Option<u64>> {
    if let Some(writer) = recorded_writer(connection, position)? {
        return Ok(Some(writer));
    }
    let hash = |row: &Row| Ok(xxh3_64(row.get_ref(0)?.as_blob()?));
    let entry = "SELECT entry FROM log WHERE position = ? AND length(entry) > 0";
    let position = [position.0 as i64];
    let hash = connection.prepare_cached(entry)?.query_row(position, hash).optional()?;
    if hash.is_some() || !has_table(connection, "hashes")? {
        return Ok(hash);
    }
    let kept = "SELECT hash FROM hashes WHERE position = ?";
    connection.prepare_cached(kept)?.query_row(position, number_in).optional()
}

pub(super) fn recorded_writer(
    connection: &Connection,
    position: Position,
) -> rusqlite::Result<Option<u64>> {
    if !has_table(connection, "writers")? {
        return Ok(None);
    }
    let last = "SELECT writer FROM writers WHERE position <= ? ORDER BY position DESC LIMIT 1";
    connection.prepare_cached(last)?.query_row([position.0 as i64], number_in).optional()
}

/// Adds `mark` to the [`HASHES`], if its entry is an earlier build's.
fn keep_hash(connection: &Connection, mark: Mark) -> rusqlite::Result<()> {
    if recorded_writer(connection, mark.position)?.is_none() {
        connection.execute_batch(HASHES)?;
        let row = [mark.position.0 as i64, mark.writer as i64];
        connection.execute("INSERT OR IGNORE INTO hashes VALUES (?, ?)", row)?;
    }
    Ok(())
}

/// What a witness should remember of a log that ends in `last`.
pub(super) fn note_of(connection: &Connection, last: Mark) -> rusqlite::Result<Note> {
    if last.writer.is_multiple_of(2) || !has_table(connection, "writers")? {
        return Ok(Note::of(last));
    }
    let before_tidying = "SELECT coalesce(min(position) - 1, ?) FROM writers WHERE position >
        (SELECT coalesce(max(position), 0) FROM writers WHERE writer % 2 = 0)";
    let position = connection.query_row(before_tidying, [last.position.0 as i64], position_in)?;
    let asked_for = writer_at(connection, position)?.map(|writer| Mark { position, writer });
    Ok(Note { last, asked_for: asked_for.unwrap_or(last) })
}

/// Has the `witness` remember the `head` of the log instead of what it has `seen`.
pub(super) fn confirm_head(
    connection: &Connection,
    witness: &Witness,
    head: Mark,
    seen: &Seen,
) -> Outcome<()> {
    let note = note_of(connection, head)?;
    if seen.notes != [note] {
        // A ledger that cannot be written may still be read, and its segments are still guarded.
        let _ = keep_hash(connection, note.last);
        witness.note(note, seen);
    }
    Ok(())
}

/// The last entry and what the `witness` has seen, unless the log lacks some of that.
pub(super) fn witnessed_head(
    connection: &Connection,
    path: &Path,
    witness: Option<&Witness>,
) -> Outcome<(Mark, Seen)> {
    // The witness is asked first, for it hears of an entry only once that is in the log.
    let seen = witness.map(Witness::seen).transpose()?.unwrap_or_default();
    let head = checked_head(connection, path, &seen)?;
    // A follower goes on from where it was, so that entry must still be the one that it read.
    if let Some(last) = witness.and_then(|witness| *witness.last_head.lock())
        && last != head
        && (last.position > head.position
            || writer_at(connection, last.position)?.is_some_and(|now| !last.is_by(Some(now))))
    {
        return Err(Failure::Disowned(replaced(path)));
    }
    Ok((head, seen))
}

/// The last entry, unless the log lacks some of what was `seen`.
pub(super) fn checked_head(connection: &Connection, path: &Path, seen: &Seen) -> Outcome<Mark> {
    let position = last_position(connection)?;
    let head = Mark { position, writer: writer_at(connection, position)?.unwrap_or_default() };
    let mut own = Vec::new();
    for mark in seen.notes.iter().map(|note| note.last).filter(|mark| mark.position <= position) {
        // An earlier build's entry of which nothing is left cannot be compared, and proves nothing.
        if mark == head || mark.is_by(writer_at(connection, mark.position)?) {
            own.push(mark);
        }
    }
    // The witness has the writer's name as it was before any rot.
    let head = own.iter().copied().find(|mark| mark.position == position).unwrap_or(head);
    seen.check(path, position, &own).map(|()| head).map_err(Failure::Disowned)
}
