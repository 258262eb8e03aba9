//! One member: what it holds, and the tasks that share that.
//!
//! A member is either *waiting* (`waiting.rs`, `cold_start.rs`) or *running* in Raft (`running.rs`),
//! under a new identity each time. Either way it answers requests (`answers.rs`, `serving.rs`), and
//! one task makes its files follow its log (`saving.rs`).

mod allowance;
mod answers;
mod cold_start;
mod following;
mod office;
mod pace;
mod rounds;
mod running;
mod saving;
mod serving;
mod source;
mod waiting;
mod watching;

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

pub(crate) use self::following::LONGEST_POLL;
use self::running::Running;
use self::saving::DiskState;
pub(crate) use self::serving::HOLD;
use crate::files::{Files, Spares};
use crate::log::Log;
use crate::protocol::{Excuse, Pledge, Status};
use crate::record::{Identity, Slot, encode};
use crate::tenancy::Occupant;
use crate::{Disk, Heritage, Link};

/// How to run one member.
#[derive(Clone)]
pub struct Settings {
    /// The names of all the members, in the same order for each of them.
    pub names: Vec<String>,
    /// Which of those this is.
    pub place: usize,
    /// Tells this machine from one that replaces it. It should outlast a restart, and must not be
    /// kept in the member's folder.
    pub machine: u64,
    /// Whether it may help to found a new, empty ledger.
    pub may_found: bool,
    /// The places that a cold start is not to wait for. If they are a majority, a person is asked.
    pub presumed_lost: Vec<usize>,
    /// A member that alone has been absent for this long is presumed lost too.
    pub presume_lost_after: Option<Duration>,
    /// All of its randomness. No other process may ever have the same.
    pub seed: u128,
    /// The files of an earlier kind of ledger, if there may be any.
    pub heritage: Option<Arc<dyn Heritage>>,
    /// What only a simulation changes.
    pub tuning: Tuning,
}

/// Sizes and times that change no answer.
#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// A leader is heard from every two ticks, and is replaced after ten or more of silence.
    pub tick: Duration,
    /// The size that the files of the log grow to.
    pub file_bytes: usize,
    /// A larger value is cut into pieces of this size. It also bounds a message, roughly.
    pub piece_bytes: usize,
    /// One file is read back and checked this often.
    pub scrub_every: Duration,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            tick: Duration::from_millis(20),
            file_bytes: 4 << 20,
            piece_bytes: 256 << 10,
            scrub_every: Duration::from_secs(2),
        }
    }
}

/// One member of a ledger. It does nothing, and answers nothing, until it is [run](Self::run).
pub struct Member {
    settings: Settings,
    names_hash: u64,
    /// One for each place. Its own is not used.
    links: Vec<Arc<dyn Link>>,
    disk: Arc<dyn Disk>,
    core: Mutex<Core>,
    /// Wakes all who wait for something in the core.
    changed: Notify,
    /// Wakes the task that drives Raft.
    stirred: Notify,
    /// Wakes the task that writes the files.
    unsaved: Notify,
    /// The number and the result of the last read index to succeed.
    last_confirmed: tokio::sync::Mutex<(u64, u64)>,
}

/// All that the tasks share. It is never locked across a wait.
#[derive(Default)]
struct Core {
    allowance: allowance::Allowance,
    /// It is 0 until the disk has been examined.
    identity: Identity,
    seat: Seat,
    pledge: Option<Pledge>,
    excuse: Excuse,
    /// Whether this process has served under an earlier identity.
    has_served: bool,
    disk: DiskState,
    /// How many random numbers have been drawn.
    draws: u64,
    /// How many read indexes have been begun.
    confirmations: u64,
    /// The last moment as of which it is known to have all that was committed.
    caught_up_at: Option<Instant>,
    late_copies: u64,
}

enum Seat {
    Waiting(Box<Log>),
    Running(Box<Running>),
}

impl Default for Seat {
    fn default() -> Self {
        Self::Waiting(Box::default())
    }
}

impl Core {
    fn log(&self) -> &Log {
        match &self.seat {
            Seat::Waiting(log) => log,
            Seat::Running(running) => running.log(),
        }
    }

    fn log_mut(&mut self) -> &mut Log {
        match &mut self.seat {
            Seat::Waiting(log) => log,
            Seat::Running(running) => running.log_mut(),
        }
    }

    fn running(&self) -> Option<&Running> {
        if let Seat::Running(running) = &self.seat { Some(running) } else { None }
    }

    fn running_mut(&mut self) -> Option<&mut Running> {
        if let Seat::Running(running) = &mut self.seat { Some(running) } else { None }
    }
}

impl Member {
    /// A member that reaches the others through `links`, of which there is one for each name.
    pub fn new(settings: Settings, links: Vec<Arc<dyn Link>>, disk: Arc<dyn Disk>) -> Arc<Self> {
        Arc::new(Self {
            names_hash: xxh3_64(&encode(&settings.names)),
            settings,
            links,
            disk,
            core: Mutex::default(),
            changed: Notify::new(),
            stirred: Notify::new(),
            unsaved: Notify::new(),
            last_confirmed: tokio::sync::Mutex::default(),
        })
    }

    /// Does all of the member's own work. It ends only if the folder must be left as it is.
    pub async fn run(&self) -> io::Error {
        let spares = Spares::new(self.disk.clone(), self.settings.tuning.file_bytes);
        let mut files = Files::new(spares.clone());
        self.core.lock().disk.progress = files.progress.clone();
        if let Err(cause) = self.examine(&mut files).await {
            return cause;
        }
        self.renew(&mut self.core.lock());
        let live = async {
            loop {
                if let Err(cause) = self.wait_for_a_seat().await {
                    return cause;
                }
                tokio::select! {
                    biased;
                    () = self.drive() => {}
                    () = self.watch_the_others() => {}
                }
            }
        };
        let upkeep = futures::future::join3(
            spares.keep_ready(),
            spares.keep_deleting(),
            self.keep_scrubbing(),
        );
        tokio::select! {
            biased;
            cause = self.keep_saving(files) => cause,
            cause = live => cause,
            _ = upkeep => io::Error::other("its upkeep has ended"),
        }
    }

    /// What it is doing, once it has examined its disk.
    pub fn status(&self) -> Option<Status> {
        let core = self.core.lock();
        (core.identity != 0).then(|| Status {
            place: self.settings.place,
            names: self.names_hash,
            identity: core.identity,
            occupant: self.occupant(),
            tenancy: core.disk.tenancy,
            tenancies: core.log().last_roster().tenancies,
            disk: core.disk.status(core.log()),
            pledge: core.pledge,
            running: core.running().map(|running| running.status(self.settings.place)),
            may_found: self.settings.may_found,
            excuse: core.excuse.clone(),
            digests: core.disk.offered_heritage().map_or(Vec::new(), |old| old.digests.clone()),
            save_time: core.disk.save_time(),
            is_last_turn: core.disk.is_last_turn,
            build: Vec::new(),
        })
    }

    /// The entries after a position that it knows to be committed, for a simulation's checks.
    pub fn committed_after(&self, after: u64) -> Vec<(u64, Vec<u8>)> {
        let core = self.core.lock();
        let log = core.log();
        if after < log.base.trimmed {
            return Vec::new();
        }
        let values = log.entries_between(after, u64::MAX, usize::MAX).entries.into_iter();
        let whole = values.map(|value| {
            let pieces = value.pieces.iter().filter_map(|piece| log.slot(piece.index));
            let parts = pieces.map(|slot| &slot.data[..]).chain([&value.data[..]]);
            (value.position, Vec::from_iter(parts).concat())
        });
        whole.collect()
    }

    /// The index of the last slot in its log, committed or not. No entry there has a higher position.
    pub fn last_index(&self) -> u64 {
        self.core.lock().log().last().index
    }

    /// How many entries it still holds.
    pub fn entry_count(&self) -> usize {
        self.core.lock().log().view.entry_count()
    }

    /// How many copies of proposals it has not appended, because another copy was or may have been.
    pub fn late_copies(&self) -> u64 {
        self.core.lock().late_copies
    }

    /// About how much memory its log takes.
    pub fn log_bytes(&self) -> usize {
        self.core.lock().log().slots_after(0).map(Slot::bytes).sum()
    }

    #[cfg(test)]
    pub(crate) fn backlog_bytes(&self) -> Option<usize> {
        self.core.lock().running().map(Running::backlog_bytes)
    }

    #[cfg(test)]
    pub(crate) fn last_unsaved_ready(&self) -> Option<u64> {
        self.core.lock().running()?.last_unsaved_ready()
    }

    fn occupant(&self) -> Occupant {
        let Settings { seed, machine, .. } = self.settings;
        Occupant { process: xxh3_64(&seed.to_le_bytes()), machine }
    }

    /// A number that is never 0.
    fn draw(&self, core: &mut Core) -> u64 {
        core.draws += 1;
        xxh3_64_with_seed(&self.settings.seed.to_le_bytes(), core.draws).max(1)
    }

    /// Leaves Raft if it is running there, and gives up its identity and any pledge for good.
    fn renew(&self, core: &mut Core) {
        if let Seat::Running(running) = &mut core.seat {
            core.has_served |= running.is_serving();
            core.seat = Seat::Waiting(std::mem::take(running.log_mut()).into());
        }
        (core.identity, core.pledge) = (self.draw(core), None);
        if planted!(KeepsItsIdentity) {
            core.identity = 1 + self.settings.place as u64;
        }
        self.stirred.notify_one();
        self.changed.notify_waiters();
    }

    /// Waits until `look` finds something in the core.
    async fn until<T>(&self, mut look: impl FnMut(&mut Core) -> Option<T>) -> T {
        loop {
            let mut changed = pin!(self.changed.notified());
            changed.as_mut().enable();
            if let Some(found) = look(&mut self.core.lock()) {
                return found;
            }
            changed.await;
        }
    }

    fn others(&self) -> impl Iterator<Item = usize> + Clone {
        (0..self.links.len()).filter(|place| *place != self.settings.place)
    }

    fn say(&self, news: &str) {
        tracing::info!(member = self.settings.names[self.settings.place], "{news}");
    }

    fn warn(&self, news: &str) {
        tracing::warn!(member = self.settings.names[self.settings.place], "{news}");
    }
}
