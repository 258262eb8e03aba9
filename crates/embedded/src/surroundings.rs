//! What the store tells its gateway of its machine and its folder.

use std::path::PathBuf;
use std::sync::Weak;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::Mutex;
use skyweave_gateway::Surroundings;
use skyweave_ledger::{State, Time};

use crate::clock::Clock;
use crate::{StoreLock, home};

pub(crate) struct Local {
    folder: PathBuf,
    clock: Clock,
    opened: Time,
    /// Another process may end this, but nothing brings it back while the store is open.
    may_be_copy: AtomicBool,
    lock: Weak<StoreLock>,
    /// How many this process has under way.
    commits: Mutex<usize>,
}

impl Local {
    /// Those of the store in `folder`, which has been opened in this `state`. This uses the disk.
    pub(crate) fn new(folder: PathBuf, clock: Clock, lock: Weak<StoreLock>, state: &State) -> Self {
        let has_only_untimed = state.version().0 > 0 && state.catalogs.timeline.began().is_none();
        let now = clock.now();
        let opened = if has_only_untimed { clock.first_seen(state.version()) } else { now };
        let may_be_copy = home::is_copy(&folder).into();
        Self { folder, clock, opened, may_be_copy, lock, commits: Mutex::default() }
    }
}

impl Surroundings for Local {
    fn now(&self) -> Time {
        self.clock.now()
    }

    fn surely_past(&self, span: Duration) -> Time {
        self.clock.surely_past(span)
    }

    fn opened(&self) -> Time {
        self.opened
    }

    fn is_copy(&self) -> bool {
        let is_copy = self.may_be_copy.load(SeqCst) && home::is_copy(&self.folder);
        self.may_be_copy.fetch_and(is_copy, SeqCst) && is_copy
    }

    fn put_back_at(&self) -> Option<Time> {
        self.is_copy().then(|| home::put_back_at(&self.folder))?
    }

    fn stop_being_a_copy(&self) {
        if self.may_be_copy.swap(false, SeqCst) {
            home::stop_being_a_copy(&self.folder);
        }
    }

    fn show_commit(&self, has_begun: bool) {
        let mut commits = self.commits.lock();
        *commits = if has_begun { *commits + 1 } else { *commits - 1 };
        self.lock.upgrade().inspect(|lock| lock.show_commits(*commits > 0));
    }

    fn is_anybody_committing(&self) -> bool {
        *self.commits.lock() > 0
            || self.lock.upgrade().is_some_and(|lock| lock.is_another_committing())
    }
}
