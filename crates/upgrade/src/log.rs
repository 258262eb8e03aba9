//! A log that an earlier release may have written, shown as if today's had written all of it.
//!
//! Reading changes nothing, for the old beginning is converted in memory. So a store that cannot be
//! written can still be read. The first write takes three steps before its own:
//!
//! 1. It appends a marker. Earlier releases stop there, so the old part of the log is now complete.
//! 2. It replays that part by the old rules, and converts the state.
//! 3. It stores that state as a checkpoint, after which nobody reads the old part again.
//!
//! Every process that does this gets the same state. So any number may do it at once, and after a
//! crash the next one simply begins again. See journal/0750-old-formats-are-read-once.md.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};

use async_trait::async_trait;
use skyweave_error::{Error, Result};
use skyweave_ledger::{Checkpoint, Ledger, Log, Mark, Position, Run, Stretch, WriteError};
use tokio::sync::Mutex;
use tokio::task::{spawn, spawn_blocking};

use crate::replay::{as_old, beginning, convert_beginning, is_new, marker, void_old_entries};

/// A [`Log`] that is upgraded by its first write, if it needs to be. Clones share what they know.
#[derive(Clone)]
pub struct UpgradingLog {
    log: Arc<dyn Log>,
    known: Arc<Known>,
}

struct Known {
    /// No old entry after this position counts. It is the highest number until such a place is seen.
    old_part_ends_by: AtomicU64,
    /// Whether a reader who starts afresh meets nothing of the old part.
    is_upgraded: AtomicBool,
    upgrading: Mutex<()>,
}

impl UpgradingLog {
    /// The ledger of a `log` that this release or any earlier one has written.
    pub fn ledger(log: Arc<dyn Log>) -> Ledger {
        Ledger::new(Arc::new(Self::new(log)))
    }

    /// The same as a log.
    pub fn new(log: Arc<dyn Log>) -> Self {
        let (is_upgraded, upgrading) = Default::default();
        let known = Known { old_part_ends_by: AtomicU64::new(u64::MAX), is_upgraded, upgrading };
        Self { log, known: Arc::new(known) }
    }

    /// Whether it has been read, and found to need no upgrade.
    pub fn is_upgraded(&self) -> bool {
        self.known.is_upgraded.load(SeqCst)
    }

    async fn upgrade(&self) -> Result<()> {
        if self.known.is_upgraded.load(SeqCst) {
            return Ok(());
        }
        // A large ledger may take longer than any one caller waits.
        spawn(self.clone().take_the_steps()).await.map_err(Error::internal)?
    }

    async fn take_the_steps(self) -> Result<()> {
        let _alone = self.known.upgrading.lock().await;
        if self.known.is_upgraded.load(SeqCst) {
            return Ok(());
        }
        let whole = self.log.read(Position(0), self.log.pin().await?).await?;
        if beginning(&whole).is_none_or(|(_, bytes)| as_old(bytes).is_none()) {
            return Ok(());
        }
        drop(whole);
        self.log.append(marker()?).await.map_err(|failure| match failure {
            WriteError::Refused(cause) | WriteError::InDoubt(cause) => cause,
        })?;
        let state = Ledger::new(Arc::new(self.clone())).latest().await?;
        // That reading may have found another process's checkpoint.
        if !self.known.is_upgraded.load(SeqCst) {
            let checkpoint = spawn_blocking(move || Checkpoint::of(&state));
            self.log.fold(checkpoint.await.map_err(Error::internal)??).await?;
            self.known.is_upgraded.store(true, SeqCst);
        }
        Ok(())
    }

    /// Learns what it can from a `stretch`, which `is_whole` if it needs nothing before it.
    fn note(&self, stretch: &Stretch, is_whole: bool) {
        let first = beginning(stretch).filter(|(_, bytes)| is_new(bytes));
        self.known.is_upgraded.fetch_or(is_whole && first.is_some(), SeqCst);
        let entries = stretch.entries.iter().map(|(position, bytes)| (*position, &bytes[..]));
        if let Some((position, _)) = first.or_else(|| entries.clone().find(|of| is_new(of.1))) {
            self.known.old_part_ends_by.fetch_min(position.0, SeqCst);
        }
    }
}

#[async_trait]
impl Log for UpgradingLog {
    async fn append(&self, entry: Vec<u8>) -> Result<Position, WriteError> {
        self.append_in(None, entry).await
    }

    fn run(&self) -> Run {
        self.log.run()
    }

    async fn append_in(&self, run: Option<Run>, entry: Vec<u8>) -> Result<Position, WriteError> {
        // Whatever has become of the marker, this entry has not been sent.
        self.upgrade().await.map_err(WriteError::Refused)?;
        self.log.append_in(run, entry).await
    }

    async fn read(&self, after: Position, through: Position) -> Result<Stretch> {
        let mut stretch = self.log.read(after, through).await?;
        let mut is_whole = after == Position(0) || stretch.checkpoint.is_some();
        if !is_whole && after.0 >= self.known.old_part_ends_by.load(SeqCst) {
            return void_old_entries(stretch);
        }
        let is_old =
            |stretch: &Stretch| beginning(stretch).is_some_and(|of| as_old(of.1).is_some());
        // The old rules need the old state, which is not kept.
        if !is_whole && is_old(&stretch) {
            (stretch, is_whole) = (self.log.read(Position(0), through).await?, true);
        }
        self.note(&stretch, is_whole);
        if is_old(&stretch) {
            let converted = spawn_blocking(move || convert_beginning(stretch));
            stretch = converted.await.map_err(Error::internal)??;
        }
        void_old_entries(stretch)
    }

    async fn fold(&self, checkpoint: Checkpoint) -> Result<()> {
        // Without a marker, an earlier release could go on appending after this checkpoint.
        self.upgrade().await?;
        self.log.fold(checkpoint).await
    }

    async fn pin(&self) -> Result<Position> {
        self.log.pin().await
    }

    async fn follow(&self, after: Position) -> Result<Position> {
        self.log.follow(after).await
    }

    fn in_memory_after(&self) -> Option<Position> {
        self.log.in_memory_after()
    }

    async fn absent_members(&self) -> Vec<String> {
        self.log.absent_members().await
    }

    async fn builds_of_members(&self) -> Vec<(String, Option<Vec<u8>>)> {
        self.log.builds_of_members().await
    }

    fn members(&self) -> Vec<String> {
        self.log.members()
    }

    async fn last_mark(&self) -> Result<Option<Mark>> {
        self.log.last_mark().await
    }

    async fn has_had(&self, mark: Mark) -> Result<bool> {
        self.log.has_had(mark).await
    }
}
