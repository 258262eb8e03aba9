//! Greeting the nodes before the first call, and going on greeting them.

use std::collections::BTreeSet;

use skyweave_error::{Error, Result};
use skyweave_ledger::State;

use super::View;
use super::roster::ROUND;

/// With fewer, some rack has two of the ledger's five members, and one more makes a majority.
const RACKS_FOR_THE_FULL_PROMISE: usize = 5;

impl View {
    pub(crate) async fn keep_enrolling(&self) {
        loop {
            match self.roster.call_roll().await.and_then(|state| self.check_founded(&state)) {
                Ok(()) => {
                    let _ = self.enrolled.set(());
                    if !self.roster.is_out_of_touch() {
                        self.roster.make_rounds(&self.settings.name).await;
                        continue;
                    }
                }
                Err(error) => tracing::warn!(%error, "not ready for batches"),
            }
            tokio::time::sleep(ROUND).await;
        }
    }

    /// Succeeds once this gateway has greeted the nodes, and the cluster can take batches.
    pub(crate) async fn enrol(&self) -> Result<()> {
        let enrol = || async { self.check_founded(&self.roster.call_roll().await?) };
        self.enrolled.get_or_try_init(enrol).await.copied()
    }

    /// A new cluster waits for all its nodes, so that the first cells are not placed on just a few.
    /// They are counted, for one that has moved or been replaced no longer has the address in the settings.
    /// The rack of one that has never answered is unknown, so others replace it only if no rack is lacking.
    pub(crate) fn check_founded(&self, state: &State) -> Result<()> {
        if state.version().0 > 0 {
            return Ok(());
        }
        let joined: BTreeSet<_> = state.members.iter().map(|(_, of)| &of.address).collect();
        let has_enough = state.members.iter().len()
            >= BTreeSet::from_iter(&self.settings.nodes).len()
            && state.members.check_racks(RACKS_FOR_THE_FULL_PROMISE).is_ok();
        if !has_enough
            && let Some(absent) =
                self.settings.nodes.iter().find(|&address| !joined.contains(address))
        {
            let sighting = self.roster.sightings().remove(absent);
            let why = sighting.and_then(|sighting| sighting.answer.err());
            let why = why.map(|error| format!(" ({error})")).unwrap_or_default();
            return Err(Error::unavailable(format!(
                "the node at {absent} has never answered{why}; start it"
            )));
        }
        let racks = state.members.check_racks(self.racks_needed());
        racks.map_err(Error::unavailable)
    }

    pub(crate) fn racks_needed(&self) -> usize {
        if self.settings.accepts_weaker_promise { 0 } else { RACKS_FOR_THE_FULL_PROMISE }
    }

    pub(crate) fn is_enrolled(&self) -> bool {
        self.enrolled.initialized()
    }
}
