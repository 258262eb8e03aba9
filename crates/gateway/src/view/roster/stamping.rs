//! Giving entries their time: that of most racks in a cluster, and that of its machine in an embedded store.

use std::sync::Arc;
use std::time::Duration;

use skyweave_error::{Error, Result};
use skyweave_ledger::{Entry, Level, Members, Stamp, Time, Version, WriteError};
use skyweave_store::fresh_id;

use super::Roster;
use super::clock::Reading;

/// How far apart the times may be that two users of one embedded store go by.
pub const LARGEST_SKEW: Duration = Duration::from_millis(20);

/// What an embedded store knows from its machine and its folder, where a cluster would ask its nodes.
pub trait Surroundings: Send + Sync {
    /// What time it is.
    fn now(&self) -> Time;

    /// A time that is certain enough to retract the batches that were stored `span` before it.
    fn surely_past(&self, span: Duration) -> Time;

    /// When the versions that have no time count as made.
    fn opened(&self) -> Time;

    /// Whether the store is a copy that has not been changed since it was copied.
    fn is_copy(&self) -> bool;

    /// When that copy took the place of its original, if it has. The versions that it lacks were made before then.
    fn put_back_at(&self) -> Option<Time>;

    /// Notes that the copy has become a store of its own.
    fn stop_being_a_copy(&self);

    /// Tells the store's users that an entry is about to be stamped and appended, or that this has ended.
    fn show_commit(&self, has_begun: bool);

    /// Whether any user, this one included, is showing one.
    fn is_anybody_committing(&self) -> bool;
}

/// Shows a commit for as long as it lives.
pub(super) struct ShownCommit(Arc<dyn Surroundings>);

impl Drop for ShownCommit {
    fn drop(&mut self) {
        self.0.show_commit(false);
    }
}

impl Roster {
    /// Only an embedded store has these.
    pub(crate) fn surroundings(&self) -> Option<&Arc<dyn Surroundings>> {
        self.surroundings.get()
    }

    pub(crate) fn embed_in(&self, surroundings: Arc<dyn Surroundings>) {
        self.surroundings.get_or_init(|| surroundings);
    }

    pub(crate) fn is_copy(&self) -> bool {
        self.surroundings().is_some_and(|store| store.is_copy())
    }

    /// The time, unless too few racks have lately said it.
    pub(crate) fn time(&self) -> Option<Reading> {
        match self.surroundings().map(|store| store.now()) {
            Some(now) => Some(Reading { now, at_latest: now }),
            None => self.clock.read(&self.members()),
        }
    }

    /// As [`Surroundings::surely_past`]. A cluster has none without a majority of its racks.
    pub(crate) fn surely_past(&self, span: Duration) -> Option<Time> {
        match self.surroundings() {
            Some(store) => Some(store.surely_past(span)),
            None => self.clock.surely_past(&self.members()),
        }
    }

    fn members(&self) -> Arc<Members> {
        self.ledger.look_at(|state| state.members.clone())
    }

    /// The stamp of an `entry` that is proposed now, and what must be kept until that has ended.
    ///
    /// A batch without a stamp would count as older than it is, so it is refused. An embedded store stamps only what
    /// needs a time, so that a reader who tidies it does not move its time on.
    pub(super) fn stamp(&self, entry: &Entry) -> Result<(Option<Stamp>, Option<ShownCommit>)> {
        let Some(store) = self.surroundings() else {
            // While a cluster is being founded, the wrong machine may be all that has joined.
            let is_founded = entry.may_make_a_version()
                || matches!(entry, Entry::Tick)
                || self.ledger.look_at(|state| state.version() > Version(0));
            let stamp = self
                .time()
                .filter(|_| is_founded)
                .map(|time| Stamp { time: time.now, opened: None });
            if stamp.is_none() && matches!(entry, Entry::Publish(_) | Entry::Restore { .. }) {
                return Err(Error::unavailable(
                    "nothing was applied, for this gateway hears too few racks to know what time it is; try another",
                ));
            }
            return Ok((stamp, None));
        };
        if !(entry.may_make_a_version() || matches!(entry, Entry::Tick)) {
            return Ok((None, None));
        }
        store.show_commit(true);
        let shown = ShownCommit(store.clone());
        Ok((Some(Stamp { time: store.now(), opened: Some(store.opened()) }), Some(shown)))
    }

    /// Has a copy leap before it makes its first version, for its original may have used the next numbers.
    pub(super) async fn leap_if_copy(&self, store: &dyn Surroundings) -> Result<(), WriteError> {
        let _alone = self.leaping.lock().await;
        let state = self.latest().await.map_err(WriteError::Refused)?;
        if store.is_copy() && state.level >= Level::SECOND && state.version() > Version(0) {
            let leap = Entry::Leap { time: store.now(), chance: fresh_id().as_u64_pair().1 };
            self.propose_if_witnessed(&leap).await.map_err(
                |(WriteError::Refused(cause) | WriteError::InDoubt(cause))| {
                    WriteError::Refused(cause)
                },
            )?;
            store.stop_being_a_copy();
        }
        Ok(())
    }
}
