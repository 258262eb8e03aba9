//! Following a log: proposing entries, reading the state, and folding it into checkpoints.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::{Mutex, RwLock};
use serde::Deserialize;
use skyweave_error::{Error, Result};
use skyweave_store::SegmentId;

use crate::codec::{decode, decode_with_trailer, encode};
use crate::latest_logs::LatestLogs;
use crate::replay::Replay;
use crate::{
    Checkpoint, Entry, Level, Log, Mark, Outcome, Position, Run, Spots, Stamp, State, WriteError,
};

/// A proposer asks for its verdict at once, unless it was paused, and then it is left in doubt.
const MOST_VERDICTS: usize = 1 << 14;

/// About what the log spends on an entry besides its bytes.
const BYTES_PER_ENTRY: usize = 200;

/// A log, and as much of its state as this process has read.
pub struct Ledger {
    log: Arc<dyn Log>,
    state: RwLock<State>,
    reading: tokio::sync::Mutex<()>,
    /// The furthest position that any caller has come to wait for since the last read began.
    awaited: AtomicU64,
    /// What became of the latest entries.
    verdicts: Mutex<BTreeMap<Position, Result<Outcome>>>,
    growth: Mutex<Growth>,
    /// The newest checkpoint that anybody has stored, and the bytes of the entries read since that was heard of.
    unfolded: Mutex<(Position, usize)>,
    latest_logs: Mutex<LatestLogs>,
}

/// The size of the last checkpoint that this process read or wrote, and of the entries since.
#[derive(Default)]
struct Growth {
    checkpoint_bytes: usize,
    entry_bytes: usize,
}

impl Ledger {
    /// Starts to follow `log` from its newest checkpoint.
    pub fn new(log: Arc<dyn Log>) -> Self {
        let (state, reading, awaited, verdicts, growth, unfolded, latest_logs) = Default::default();
        Self { log, state, reading, awaited, verdicts, growth, unfolded, latest_logs }
    }

    /// Appends `entry`. Gives what it did, and a state that has it.
    pub async fn propose(&self, entry: &Entry) -> Result<(Outcome, State), WriteError> {
        self.propose_in(None, entry, None).await
    }

    /// As [`Log::run`].
    pub fn run(&self) -> Run {
        self.log.run()
    }

    /// As [`Self::propose`], but in no other `run` than the one given, and with a `stamp`.
    pub async fn propose_in(
        &self,
        run: Option<Run>,
        entry: &Entry,
        stamp: Option<Stamp>,
    ) -> Result<(Outcome, State), WriteError> {
        let known = self.state.read().position;
        let bytes = stamp.map_or_else(|| encode(entry), |stamp| encode(&(entry, stamp)));
        let bytes = bytes.map_err(WriteError::Refused)?;
        // Every follower would stop for good at an entry that it cannot read.
        decode::<Entry>(&bytes, "a new entry").map_err(WriteError::Refused)?;
        let position = self.log.append_in(run, bytes).await?;
        if position <= known {
            let cause = format!("the ledger has gone back from position {known}");
            return Err(WriteError::InDoubt(Error::unavailable(cause)));
        }
        let state = self.through(position).await?;
        let verdict = self.verdicts.lock().remove(&position);
        let verdict = verdict.ok_or_else(|| Error::unavailable("the log has moved on"))?;
        Ok((verdict.map_err(WriteError::Refused)?, state))
    }

    /// The state as far as it has been read, which may be behind the log.
    pub fn known(&self) -> State {
        self.state.read().clone()
    }

    /// What `look` finds in that state, which is far cheaper than a copy of it. Entries wait meanwhile,
    /// so `look` must be brief, and must not use this ledger.
    pub fn look_at<T>(&self, look: impl FnOnce(&State) -> T) -> T {
        look(&self.state.read())
    }

    /// Where the rows of a `log` segment are, if it is one of the latest and its entry said so.
    pub fn spots_of(&self, log: SegmentId) -> Option<Spots> {
        self.latest_logs.lock().get(log)
    }

    /// A state that has every entry acknowledged before this call began.
    pub async fn latest(&self) -> Result<State> {
        let known = self.state.read().position;
        let pinned = self.log.pin().await?;
        if pinned < known {
            return Err(Error::unavailable(format!(
                "the ledger has gone back from position {known} to {pinned}; restore its newest copy"
            )));
        }
        self.through(pinned).await
    }

    /// The state as it was at `position`, unless a checkpoint has taken the place of those entries.
    pub async fn replay_to(&self, position: Position) -> Result<Option<State>> {
        let state = Self::new(self.log.clone()).through(position).await?;
        Ok(Some(state).filter(|state| state.position == position))
    }

    /// A recent state, as [`Log::follow`] finds it.
    pub async fn follow(&self) -> Result<State> {
        let known = self.state.read().position;
        self.through(self.log.follow(known).await?).await
    }

    /// The log's members that are not serving it just now.
    pub async fn absent_members(&self) -> Vec<String> {
        self.log.absent_members().await
    }

    /// As [`Log::builds_of_members`].
    pub async fn builds_of_members(&self) -> Vec<(String, Option<Vec<u8>>)> {
        self.log.builds_of_members().await
    }

    /// As [`Log::members`].
    pub fn members(&self) -> Vec<String> {
        self.log.members()
    }

    /// As [`Log::last_mark`]. A cluster's log has no marks, so its state gives them.
    pub async fn last_mark(&self) -> Result<Option<Mark>> {
        let state = self.known();
        Ok(self.log.last_mark().await?.or_else(|| state.mark_at(state.position)))
    }

    /// As [`Log::has_had`].
    pub async fn has_had(&self, mark: Mark) -> Result<bool> {
        Ok(self.log.has_had(mark).await?
            || self.latest().await?.mark_at(mark.position) == Some(mark))
    }

    /// The state to fold the log into, if the entries outweigh `least_bytes` and the last
    /// checkpoint too. So checkpoints at most double what is written.
    pub fn due_for_folding(&self, least_bytes: usize) -> Option<State> {
        let growth = self.growth.lock();
        (growth.entry_bytes > growth.checkpoint_bytes.max(least_bytes)).then(|| self.known())
    }

    /// About how much the log's members hold in memory that a checkpoint would let go, whoever stored the last.
    pub fn unfolded_bytes(&self) -> usize {
        self.count_unfolded(Position(0), 0)
    }

    /// The same, after an entry of so many `bytes` has been read at `position`.
    fn count_unfolded(&self, position: Position, bytes: usize) -> usize {
        let Some(folded) = self.log.in_memory_after() else { return 0 };
        let mut unfolded = self.unfolded.lock();
        if folded > unfolded.0 {
            *unfolded = (folded, 0);
        }
        if position > unfolded.0 {
            unfolded.1 += bytes;
        }
        unfolded.1
    }

    /// Stores a checkpoint, which lets the entries before it go.
    pub async fn fold(&self, checkpoint: Checkpoint) -> Result<()> {
        let checkpoint_bytes = checkpoint.state.len();
        self.log.fold(checkpoint).await?;
        *self.growth.lock() = Growth { checkpoint_bytes, entry_bytes: 0 };
        Ok(())
    }

    /// A state that has every entry up to `position`, which the log has reached.
    async fn through(&self, position: Position) -> Result<State> {
        if self.state.read().position < position {
            self.awaited.fetch_max(position.0, Relaxed);
            let _alone = self.reading.lock().await;
            let state = self.known();
            if state.position < position {
                // Those who wait behind this share its call, and its copy of the state.
                let furthest = position.max(Position(self.awaited.swap(0, Relaxed)));
                let state = self.read(state, furthest).await?;
                *self.state.write() = state;
            }
        }
        Ok(self.known())
    }

    async fn read(&self, mut state: State, through: Position) -> Result<State> {
        let stretch = self.log.read(state.position, through).await?;
        if let Some(checkpoint) = stretch.checkpoint {
            state = checkpoint.read()?;
            *self.growth.lock() =
                Growth { checkpoint_bytes: checkpoint.state.len(), entry_bytes: 0 };
        }
        let mut replay = Replay::from(state);
        for &(position, ref bytes) in &stretch.entries {
            let verdict =
                replay.apply((position, bytes), |entry| self.latest_logs.lock().note(entry))?;
            replay.state.level.check_known()?;
            self.growth.lock().entry_bytes += bytes.len() + BYTES_PER_ENTRY;
            self.count_unfolded(position, bytes.len() + BYTES_PER_ENTRY);
            let mut verdicts = self.verdicts.lock();
            verdicts.insert(position, verdict);
            if verdicts.len() > MOST_VERDICTS {
                verdicts.pop_first();
            }
        }
        let Replay { state, .. } = replay;
        if state.position < through {
            return Err(Error::unavailable(format!(
                "the ledger has lost entry {through}; restore its newest copy"
            )));
        }
        Ok(state)
    }
}

impl Entry {
    /// Its bytes in a log.
    pub fn encode(&self) -> Result<Vec<u8>> {
        encode(self)
    }

    /// The entry whose `bytes` a log has at `position`.
    pub fn decode(position: Position, bytes: &[u8]) -> Result<Self> {
        Self::decode_stamped(position, bytes).map(|(entry, _)| entry)
    }

    /// The same, with its stamp if it has one.
    pub fn decode_stamped(position: Position, bytes: &[u8]) -> Result<(Self, Option<Stamp>)> {
        decode_with_trailer(bytes, format_args!("entry {position} of the ledger"))
    }
}

impl Checkpoint {
    /// The checkpoint of `state`.
    pub fn of(state: &State) -> Result<Self> {
        Ok(Self { position: state.position, state: encode(state)? })
    }

    /// Refuses one whose level this build does not know.
    pub(crate) fn check_level(&self) -> Result<()> {
        /// The state's first field. The others may hold what only a later level has.
        #[derive(Deserialize)]
        struct Heading {
            level: Level,
        }
        decode::<Heading>(&self.state, "the ledger's checkpoint")?.level.check_known()
    }

    /// The state that it holds.
    pub fn read(&self) -> Result<State> {
        self.check_level()?;
        let state: State = decode(&self.state, "the ledger's checkpoint")?;
        // The log chose the entries by the position that it had filed, which has no checksum.
        if state.position != self.position {
            return Err(Error::unavailable(format!(
                "the ledger's checkpoint of position {} is filed under {}; restore the ledger from a copy",
                state.position, self.position
            )));
        }
        Ok(state)
    }
}
