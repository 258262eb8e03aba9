//! Reading the embedded log as its next opening will have to. A follower reads each entry only once.

use std::sync::atomic::Ordering;

use skyweave_error::{Error, Result};
use tokio::task::spawn_blocking;

use super::EmbeddedLog;
use crate::codec::{FORMAT, check_whole};
use crate::witness::Witness;
use crate::{Checkpoint, Log, Position, Stretch};

/// Commits wait while so many are read.
const ENTRIES_PER_READ: u64 = 1024;

impl EmbeddedLog {
    /// Succeeds if all that an opening needs is on the disk and sound. If it is damaged, this log
    /// takes no entry until a later check has passed, for nobody could ever read that entry.
    pub async fn check(&self) -> Result<()> {
        // The file must still be the store's own, or its damage would be none of this log's business.
        let head = self.pin().await?;
        let checked = self.read_afresh(head).await;
        *self.damage.lock() = checked.clone().err();
        checked
    }

    /// Whether the last check found damage.
    pub fn is_damaged(&self) -> bool {
        self.damage.lock().is_some()
    }

    /// How many appends have been refused for damage so far. A check should follow each.
    pub fn spoilt_appends(&self) -> u64 {
        self.spoilt.load(Ordering::Relaxed)
    }

    async fn read_afresh(&self, head: Position) -> Result<()> {
        let path = self.path.clone();
        let open = move || {
            #[cfg(target_os = "linux")]
            if let Ok(file) = std::fs::File::open(&path) {
                // The kernel's cache may hide what has become of the disk.
                let _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed);
            }
            Self::open(&path)
        };
        let fresh = spawn_blocking(open).await.map_err(Error::internal)??;
        let fresh = Self { witness: self.witness.as_ref().map(Witness::for_a_check), ..fresh };
        fresh.pin().await?;
        let mut reached = Position(0);
        while reached < head {
            let through = head.min(Position(reached.0 + ENTRIES_PER_READ));
            let stretch = fresh.read(reached, through).await?;
            reached = stretch.checkpoint.as_ref().map_or(through, |of| of.position.max(through));
            spawn_blocking(move || check_stretch(&stretch)).await.map_err(Error::internal)??;
        }
        // An opening skips the older entries and the free pages, but a fold has to use them.
        let structure = "PRAGMA quick_check(1)";
        let verdict: String =
            fresh.with(|connection| connection.query_row(structure, [], |row| row.get(0))).await?;
        if verdict == "ok" { Ok(()) } else { Err(self.damaged("a damaged page")) }
    }
}

pub(super) fn check_checkpoint(checkpoint: &Checkpoint) -> Result<()> {
    match check_whole(&checkpoint.state, "the ledger's checkpoint")? {
        (FORMAT, _) => checkpoint.read().map(drop),
        _ => Ok(()),
    }
}

fn check_stretch(Stretch { checkpoint, entries }: &Stretch) -> Result<()> {
    checkpoint.iter().try_for_each(check_checkpoint)?;
    entries.iter().try_for_each(|(position, bytes)| {
        check_whole(bytes, format_args!("entry {position} of the ledger")).map(drop)
    })
}
