//! Deleting what an embedded store has flushed or merged, while the store stays open.
//!
//! As in a cluster, only what is behind the fence goes, and the ledger refuses a commit that names
//! such a thing. A process knows only its own leases, so it moves the fence only while it is the
//! store's only user. journal/0146-collecting-while-open.md has the alternatives.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use skyweave_error::{Error, Result};
use skyweave_ledger::{EmbeddedLog, State};
use skyweave_store::Store;
use tokio::task::spawn_blocking;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::StoreLock;
use crate::steward::Steward;

/// Garbage goes at the second collection after it was made. So a call that has just read the ledger
/// has at least this long in which to take its lease.
const TIME_BETWEEN_COLLECTIONS: Duration = Duration::from_secs(10);

/// A collection looks at every file, so it waits for a dead segment for every so many live ones.
const LIVE_PER_DEAD: usize = 8;

pub(crate) struct Collector {
    store: Arc<Store>,
    log: Arc<EmbeddedLog>,
    lock: Weak<StoreLock>,
    last: Mutex<Instant>,
}

impl Collector {
    pub(super) fn new(store: Arc<Store>, log: Arc<EmbeddedLog>, lock: &Arc<StoreLock>) -> Self {
        Self { store, log, lock: Arc::downgrade(lock), last: Mutex::new(Instant::now()) }
    }

    pub(crate) fn is_short_of_room(&self) -> bool {
        self.store.is_short_of_room()
    }

    /// Deletes old garbage, if that is due and nobody else has the store open.
    pub(crate) async fn collect(&self, steward: &Steward) -> Result<()> {
        // Whoever opens the store after the look for other users begins from this state or a later one.
        let state = steward.roster.ledger.known();
        let is_due = self.last.lock().elapsed() >= TIME_BETWEEN_COLLECTIONS
            && (self.is_short_of_room() || has_enough(&state));
        let Some(lock) = self.lock.upgrade().filter(|lock| is_due && lock.is_only_user()) else {
            return Ok(());
        };
        // The fence may move even if this call is given up.
        *self.last.lock() = Instant::now();
        let state = steward.move_fence_towards(state.calendar.now).await?;
        let (store, log, abandoned) =
            (self.store.clone(), self.log.clone(), CancellationToken::new());
        let _when_dropped = abandoned.clone().drop_guard();
        let sweep = move || {
            let _in_use = lock;
            super::sweep(
                &store,
                &log,
                &state,
                &super::kept_by(&state),
                state.calendar.fence,
                &abandoned,
            )
        };
        let swept = spawn_blocking(sweep).await.map_err(Error::internal)?;
        *self.last.lock() = Instant::now();
        swept
    }
}

fn has_enough(state: &State) -> bool {
    let live = state.catalogs.segments().count();
    state.has_retired() && state.kept_segments().count() >= live + live / LIVE_PER_DEAD
}
