//! Telling the ledger of nodes that may have lost rows which are staged and not yet committed.

use std::collections::BTreeSet;

use skyweave_error::Result;
use skyweave_ledger::{Doubt, Entry, Member, NodeId, State};

use super::Roster;
use crate::view::census::sighted;

impl Roster {
    /// Records `doubts`, and gives a state that has them.
    ///
    /// A lone node has no other copy to turn to. And that of an embedded store starts with each
    /// process that opens it, which must be able to read without writing. So it is never doubted.
    pub(crate) async fn doubt(&self, state: State, doubts: Vec<Doubt>) -> Result<State> {
        if doubts.is_empty() || state.members.iter().len() == 1 {
            return Ok(state);
        }
        self.record(&Entry::doubt(doubts)).await
    }

    /// Records which of the members that were `greeted` just now have started since the ledger last heard.
    ///
    /// The ledger may take no entry, as when most nodes are still down. Queries and `health` must work
    /// even then. The next greeting tries again, and `health` never passes until it has been done.
    pub(super) async fn note_starts(&self, state: State, greeted: &[Member]) -> State {
        let starts = self.starts(&state, greeted);
        self.doubt(state.clone(), starts).await.unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot record that a node has restarted");
            state
        })
    }

    /// The starts of those members that `state` does not know of.
    pub(super) fn starts(&self, state: &State, greeted: &[Member]) -> Vec<Doubt> {
        let addresses: BTreeSet<_> = greeted.iter().map(|member| &member.address).collect();
        let start = |(node, member): (NodeId, &Member)| {
            let sightings = self.sightings.lock();
            let new = sighted(member, state.members.status(node), &sightings).ok()?.incarnation;
            (!state.knows_start(node, new)).then_some(Doubt::Started(node, new))
        };
        let members = state.members.iter().filter(|(_, of)| addresses.contains(&of.address));
        members.filter_map(start).collect()
    }
}
