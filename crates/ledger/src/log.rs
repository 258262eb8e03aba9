//! What Skyweave asks of the system that orders its entries.

use async_trait::async_trait;
use skyweave_error::{Error, Result};

use crate::{Mark, Position, Run, WriteError};

/// What stands for the beginning of a log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Checkpoint {
    /// The last place that it covers.
    pub position: Position,
    /// The state after every entry through `position`. The log does not look inside.
    pub state: Vec<u8>,
}

/// What a follower must apply, in order, to catch up.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Stretch {
    /// If present, this replaces all that the follower knew.
    pub checkpoint: Option<Checkpoint>,
    /// The entries that come next.
    pub entries: Vec<(Position, Vec<u8>)>,
}

/// A durable, totally ordered log.
#[async_trait]
pub trait Log: Send + Sync {
    /// Appends an entry at most once.
    async fn append(&self, entry: Vec<u8>) -> Result<Position, WriteError>;

    /// The run that was last heard of. A log that has been put back to an older copy has another.
    /// One that keeps the default has its own way to notice that.
    fn run(&self) -> Run {
        Run::default()
    }

    /// Appends an entry at most once, and in no other run than the one given.
    async fn append_in(&self, _: Option<Run>, entry: Vec<u8>) -> Result<Position, WriteError> {
        self.append(entry).await
    }

    /// The position of an entry (0 if there is none) no older than any append that returned before
    /// this call began.
    async fn pin(&self) -> Result<Position>;

    /// The position of a recent entry. It may wait a moment for one beyond the position given, and
    /// may lack the appends of the last moment, which lets a log make it cheaper than a pin.
    async fn follow(&self, _: Position) -> Result<Position> {
        self.pin().await
    }

    /// What takes a follower at `after` to at least `through`, with never a gap.
    ///
    /// That is every entry later than `after` and no later than `through`. If some of those have
    /// been folded away, or `after` is 0 and there is a checkpoint, it is the newest checkpoint,
    /// which may be beyond `through`, and the entries from there to `through`. A follower that is
    /// already at `through` gets nothing.
    async fn read(&self, after: Position, through: Position) -> Result<Stretch>;

    /// Stores a checkpoint unless there is one as new, and deletes what that makes needless.
    ///
    /// The entries since the checkpoint before it are kept, for followers that are a little behind.
    async fn fold(&self, checkpoint: Checkpoint) -> Result<()>;

    /// The position of the newest checkpoint that has been heard of, if this log keeps the later entries in memory.
    fn in_memory_after(&self) -> Option<Position> {
        None
    }

    /// Those of the machines that should have a copy of the log which are not serving it just now.
    async fn absent_members(&self) -> Vec<String>;

    /// The addresses of the members that this process was told of.
    fn members(&self) -> Vec<String> {
        Vec::new()
    }

    /// The address of each of those, and what it says of its build if it answers.
    async fn builds_of_members(&self) -> Vec<(String, Option<Vec<u8>>)> {
        Vec::new()
    }

    /// The last entry that did more than tidy, if this log can tell its entries from those of a copy.
    async fn last_mark(&self) -> Result<Option<Mark>> {
        Ok(None)
    }

    /// Whether this log has ever had the entry that it, or a copy of it, gave as its last mark.
    /// It is `NotFound` if damage has lost that knowledge.
    async fn has_had(&self, _: Mark) -> Result<bool> {
        Ok(false)
    }
}

/// Refuses a checkpoint that would hide entries yet to be appended.
pub(crate) fn check_reached(checkpoint: Position, head: Position) -> Result<()> {
    if checkpoint > head {
        return Err(Error::unavailable(format!(
            "the ledger has gone back from position {checkpoint} to {head}; restore its newest copy"
        )));
    }
    Ok(())
}
