//! What a process remembers of the end of its log, for when the file can no longer show that.

use std::path::Path;

use rusqlite::{Connection, ErrorCode};

use super::{has_table, last_position, note_of, recorded_writer};
use crate::Position;
use crate::witness::{Mark, Note, Seen, Witness};

#[derive(Clone)]
pub(super) struct Tail {
    pub(super) note: Note,
    /// The entries that the witness may ask for, oldest first. Each comes with whether its writer is
    /// recorded, as that of an earlier build's entry is not.
    pub(super) marks: Vec<(Mark, bool)>,
}

impl Tail {
    /// That of a log which ends in `last`, and has all that was `seen`.
    pub(super) fn of(connection: &Connection, last: Mark, seen: &Seen) -> rusqlite::Result<Self> {
        let (note, mut marks) = (note_of(connection, last)?, Vec::new());
        for mark in seen.notes.iter().map(|note| note.last).chain([note.asked_for, last]) {
            marks.push((mark, recorded_writer(connection, mark.position)?.is_some()));
        }
        marks.sort_by_key(|(mark, _)| mark.position);
        Ok(Self { note, marks })
    }

    /// Whether the log at `path` still ends here. A process tells the `witness` of an entry before
    /// it acknowledges that.
    pub(super) fn is_current(&self, path: &Path, witness: Option<&Witness>) -> bool {
        let own = Vec::from_iter(self.marks.iter().map(|(mark, _)| *mark));
        let seen = witness.and_then(|witness| witness.seen().ok());
        seen.is_some_and(|seen| {
            !seen.notes.is_empty() && seen.check(path, self.note.last.position, &own).is_ok()
        })
    }

    /// The last entry that anybody asked for. The hash that stands for an earlier build's writer may
    /// be trimmed, and so is no use.
    pub(super) fn lasting_mark(&self) -> Option<Mark> {
        Some(self.note.asked_for).filter(|&mark| self.marks.contains(&(mark, true)))
    }
}

/// Whether the file's bytes are wrong or cannot be read.
pub(super) fn is_damage(cause: &rusqlite::Error) -> bool {
    matches!(cause.sqlite_error_code(), Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase))
}

/// Whether the file has no entry at all, as when it has been cut to nothing. SQLite takes that for a
/// new database, but it cannot be any store's history.
pub(super) fn is_blank(connection: &Connection) -> bool {
    has_table(connection, "log") == Ok(false) || last_position(connection) == Ok(Position(0))
}
