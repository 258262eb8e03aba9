//! All that is needed to make an embedded ledger's file again, as a value.

use std::collections::BTreeMap;

use rusqlite::{Connection, OptionalExtension};
use serde::{Deserialize, Serialize};
use skyweave_store::fresh_id;
use xxhash_rust::xxh3::xxh3_64;

use super::checking::{check_checkpoint, check_entries};
use super::failure::{Failure, Outcome};
use super::tables::{CHUNK_BYTES, entries_between, has_table, last_position, newest, set_up};
use super::writers::{HASHES, WRITERS};
use crate::codec::unseal;
use crate::{Checkpoint, Position};

/// A ledger's newest checkpoint and what follows it, or else only what follows some entry.
#[derive(Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Contents {
    checkpoint: Option<(Position, Vec<u8>)>,
    /// They begin with the checkpoint's own entry, which is never applied and may be empty. It holds
    /// the log's position, and an earlier build's entry is known by its hash.
    entries: Vec<(Position, Vec<u8>)>,
    writers: BTreeMap<i64, i64>,
    hashes: BTreeMap<i64, i64>,
}

impl Contents {
    /// Those of the `ledger`, if their checksums are right.
    pub(super) fn of(ledger: &Connection) -> Outcome<Self> {
        let stored = newest(ledger)?;
        let mut contents = Self::after(ledger, stored.position)?;
        contents.writers = rows_after(ledger, "writers", Position(0))?;
        contents.hashes = rows_after(ledger, "hashes", Position(0))?;
        if stored.position > Position(0) {
            let own = "SELECT entry FROM log WHERE position = ?";
            let own = ledger.query_row(own, [stored.position.0 as i64], |row| row.get(0));
            let own = own.optional()?.filter(|bytes: &Vec<u8>| unseal(bytes).is_some());
            contents.entries.insert(0, (stored.position, own.unwrap_or_default()));
            contents.checkpoint = Some((stored.position, stored.read(ledger)?.state));
        }
        Ok(contents)
    }

    /// What the `ledger` has gained since it ended at `position`, if the checksums are right.
    pub(super) fn after(ledger: &Connection, position: Position) -> Outcome<Self> {
        let entries = entries_between(ledger, position, last_position(ledger)?)?;
        check_entries(&entries)?;
        Ok(Self { entries, writers: rows_after(ledger, "writers", position)?, ..Self::default() })
    }

    /// Fails if the checkpoint is filed under another position than its own, which has no checksum.
    pub(super) fn check_filing(&self) -> Outcome<()> {
        let Some((position, state)) = self.checkpoint.clone() else { return Ok(()) };
        check_checkpoint(&Checkpoint { position, state }).map_err(Failure::Damage)
    }

    /// Whether the two differ only in who wrote the entries, which has no checksum in a ledger's file.
    pub(super) fn has_other_writers_than(&self, other: &Self) -> bool {
        (&self.checkpoint, &self.entries) == (&other.checkpoint, &other.entries)
            && self.writers != other.writers
    }

    pub(super) fn last_position(&self) -> Position {
        self.entries.last().map_or(Position(0), |(position, _)| *position)
    }

    /// Adds what came `later`, unless that would leave a gap or an overlap. Says whether it did.
    pub(super) fn extend(&mut self, later: Self) -> bool {
        let follows = later.entries.first().is_some_and(|(first, _)| {
            first.0 == self.last_position().0 + 1 && later.checkpoint.is_none()
        });
        if follows {
            self.entries.extend(later.entries);
            self.writers.extend(later.writers);
        }
        follows
    }

    /// Makes a ledger of an `empty` database.
    pub(super) fn write_into(&self, empty: &mut Connection) -> rusqlite::Result<()> {
        empty.execute_batch("PRAGMA journal_mode = MEMORY; PRAGMA synchronous = OFF")?;
        set_up(empty)?;
        let new = empty.transaction()?;
        new.execute_batch(&format!("{WRITERS}; {HASHES}"))?;
        for (position, entry) in &self.entries {
            let mut insert = new.prepare_cached("INSERT INTO log VALUES (?, ?)")?;
            insert.execute((position.0 as i64, entry))?;
        }
        for (table, rows) in [("writers", &self.writers), ("hashes", &self.hashes)] {
            let mut insert = new.prepare(&format!("INSERT INTO {table} VALUES (?, ?)"))?;
            rows.iter().try_for_each(|row| insert.execute(row).map(drop))?;
        }
        if let Some((position, state)) = &self.checkpoint {
            // A fold that began in the damaged file may go on in this one, so their ids must not meet.
            let id = (fresh_id().as_u64_pair().1 >> 2) as i64;
            let row = [id, position.0 as i64, xxh3_64(state) as i64];
            new.execute("INSERT INTO checkpoints VALUES (?1, ?2, ?2, ?3)", row)?;
            for chunk in state.chunks(CHUNK_BYTES) {
                new.execute("INSERT INTO chunks VALUES (?, ?)", (id, chunk))?;
            }
        }
        new.commit()
    }
}

fn rows_after(
    ledger: &Connection,
    table: &str,
    position: Position,
) -> rusqlite::Result<BTreeMap<i64, i64>> {
    if !has_table(ledger, table)? {
        return Ok(BTreeMap::new());
    }
    let mut later = ledger.prepare_cached(&format!("SELECT * FROM {table} WHERE position > ?"))?;
    later.query_map([position.0 as i64], |row| row.try_into())?.collect()
}
