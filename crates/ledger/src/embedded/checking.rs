//! Reading the whole of an embedded ledger and its spare. A follower reads each entry only once.

use rusqlite::Connection;
use rusqlite::TransactionBehavior::Immediate;
use skyweave_error::Result;

use super::contents::Contents;
use super::failure::{Failure, Outcome};
use super::files::Files;
use super::tables::{damaged, entries_between, newest};
use crate::codec::{FORMAT, check_whole};
use crate::{Checkpoint, Position};

impl Files {
    /// Fails if the ledger is damaged, or is not the store's own. Otherwise the spare is put right,
    /// and the inner error says why it could not be.
    pub(super) fn examine(&self, connection: &mut Connection) -> Outcome<Result<()>> {
        let reading = connection.transaction()?;
        let is_spare_right = self.compare_with_spare(&reading)?;
        self.head(&reading)?;
        drop(reading);
        let mut kept = Ok(());
        if !is_spare_right && let Some(spare) = &self.spare {
            let unchanging = connection.transaction_with_behavior(Immediate)?;
            // Another process may only have been about to add its entry.
            if !self.compare_with_spare(&unchanging)? {
                kept = spare.write_anew(&unchanging, self.head(&unchanging)?.0)?;
            }
        }
        // The spare needs neither the older entries nor the free pages, so it can mend their damage
        // even if it has only just been made.
        let reading = connection.transaction()?;
        let stored = newest(&reading)?;
        check_entries(&entries_between(&reading, stored.trimmed, stored.position)?)?;
        let verdict: String = reading.query_row("PRAGMA quick_check(1)", [], |row| row.get(0))?;
        if verdict == "ok" { Ok(kept) } else { Err(damaged("a damaged page")) }
    }

    /// Whether the spare has just what the `ledger` has. It fails if the ledger is what is wrong.
    fn compare_with_spare(&self, ledger: &Connection) -> Outcome<bool> {
        let contents = Contents::of(ledger)?;
        if contents.last_position() == Position(0) {
            // SQLite takes a file that has been cut to nothing for a new database.
            return match self.head(ledger) {
                Err(Failure::Disowned(refusal)) => Err(Failure::Damage(refusal)),
                head => head.map(|_| true),
            };
        }
        let spare = self.spare.as_ref().and_then(|spare| spare.read().ok());
        let (copy, is_whole) = spare.unwrap_or_default();
        if contents.has_other_writers_than(&copy) && self.can_load_spare() {
            return Err(damaged("lost the names of its entries' writers"));
        }
        Ok(is_whole && copy == contents)
    }
}

pub(super) fn check_checkpoint(checkpoint: &Checkpoint) -> Result<()> {
    match check_whole(&checkpoint.state, "the ledger's checkpoint")? {
        // Another release's checkpoint is no damage, even if this one cannot read it.
        (FORMAT, _) if checkpoint.check_level().is_ok() => checkpoint.read().map(drop),
        _ => Ok(()),
    }
}

pub(super) fn check_entries(entries: &[(Position, Vec<u8>)]) -> Outcome<()> {
    entries.iter().try_for_each(|(position, bytes)| {
        let whole = check_whole(bytes, format_args!("entry {position} of the ledger"));
        whole.map(drop).map_err(Failure::Damage)
    })
}
