//! Deleting what an embedded store has flushed or merged, while the store stays open.
//!
//! As in a cluster, only what is behind the fence goes, and the ledger refuses a commit that names
//! such a thing. The fence waits for the leases of every process, which each shows by its
//! [`StoreLock`]. journal/0146-collecting-while-open.md has the alternatives.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use skyweave_error::{Error, Result};
use skyweave_gateway::Keeper;
use skyweave_ledger::{EmbeddedLog, State, Version};
use skyweave_store::{Epoch, Store};
use tokio::task::spawn_blocking;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::StoreLock;

/// Garbage goes at the second collection after it was made. So a call that has just read the ledger
/// has at least this long in which to take its lease.
const TIME_BETWEEN_COLLECTIONS: Duration = Duration::from_secs(10);

/// A collection looks at every file, so it waits for a dead segment for every so many live ones.
const LIVE_PER_DEAD: usize = 8;

pub(crate) struct Collector {
    store: Arc<Store>,
    log: Arc<EmbeddedLog>,
    lock: Weak<StoreLock>,
    /// When this process may next collect, and an epoch that will by then have begun long enough ago.
    next: Mutex<(Instant, Epoch)>,
    /// Whether it has been full, and has yet to free all its expired rows.
    is_making_room: AtomicBool,
}

impl Collector {
    /// `now` is the epoch that the ledger was last seen in. This looks at the disk.
    pub(super) fn new(
        store: Arc<Store>,
        log: Arc<EmbeddedLog>,
        lock: &Arc<StoreLock>,
        now: Epoch,
    ) -> Self {
        // The wait counts from any process's last collection, or short openings would never collect.
        let wait = TIME_BETWEEN_COLLECTIONS.saturating_sub(lock.time_since_collection());
        let next = Mutex::new((Instant::now() + wait, now));
        Self { store, log, lock: Arc::downgrade(lock), next, is_making_room: AtomicBool::default() }
    }

    pub(crate) fn store(&self) -> Arc<Store> {
        self.store.clone()
    }

    pub(crate) fn is_short_of_room(&self) -> bool {
        self.store.is_short_of_room() || self.is_making_room.load(Relaxed)
    }

    /// Deletes old garbage, if that is due. A store that is full first makes garbage of its expired rows.
    pub(crate) async fn collect(&self, keeper: &Arc<Keeper>) -> Result<()> {
        // Another process may have ended a later epoch only just now.
        let (due, epoch_then) = *self.next.lock();
        let state = keeper.known_state();
        let is_due = Instant::now() >= due && (self.is_short_of_room() || has_enough(&state));
        let Some(lock) = self.lock.upgrade().filter(|_| is_due) else {
            return Ok(());
        };
        let Some(turn) = lock.try_collecting() else { return Ok(()) };
        // The fence may move even if this call is given up.
        self.put_off(&lock, state.calendar.now);
        if self.is_short_of_room() {
            self.is_making_room.store(keeper.make_room().await, Relaxed);
        }
        let state = keeper.move_fence_towards(lock.oldest_other_lease(epoch_then)?).await?;
        let now = state.calendar.now;
        let (store, log, abandoned) =
            (self.store.clone(), self.log.clone(), CancellationToken::new());
        let _when_dropped = abandoned.clone().drop_guard();
        let sweep = move || {
            let _turn = turn;
            super::sweep(
                &store,
                &log,
                &state,
                &super::kept_by(&state),
                (state.calendar.fence, Version(0)),
                &abandoned,
            )
        };
        let swept = spawn_blocking(sweep).await.map_err(Error::internal)?;
        self.put_off(&lock, now);
        swept
    }

    fn put_off(&self, lock: &StoreLock, now: Epoch) {
        lock.note_collection();
        *self.next.lock() = (Instant::now() + TIME_BETWEEN_COLLECTIONS, now);
    }
}

fn has_enough(state: &State) -> bool {
    let live = state.catalogs.segments().count();
    state.has_retired() && state.kept_segments().count() >= live + live / LIVE_PER_DEAD
}
