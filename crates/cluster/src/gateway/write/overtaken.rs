//! Telling a sender what became of its earlier attempts, once a drop has overtaken them.

use skyweave_error::{Error, Result};
use skyweave_ledger::CallOutcome;
use skyweave_protocol::Ingest;

use super::commit::Stored;
use crate::gateway::Gateway;

impl Gateway {
    /// What to make of the `refusal` of one attempt at `ingest`. If no attempt can commit any longer,
    /// the sender gets the receipt of an earlier one, or else the word that none has committed.
    pub(super) fn settle_if_overtaken(&self, ingest: &Ingest, refusal: Error) -> Result<Stored> {
        let Some(call) = ingest.call.filter(|_| refusal.is_overtaken()) else {
            return Err(refusal);
        };
        let (state, Ingest { catalog, key, part, as_of, .. }) =
            (self.roster.ledger.known(), ingest);
        // Another era's versions say nothing about this one's.
        let is_ours = ingest.era.is_none() || ingest.era == self.era(&state);
        if !is_ours || state.check_attempt(catalog, key, *part, *as_of).is_ok() {
            return Err(refusal);
        }
        match state.outcome_of(call, *as_of) {
            CallOutcome::Committed(version, rows) => Ok(Stored::new(state, version, rows)),
            CallOutcome::Nothing => Err(Error::outdated(format!(
                "nothing was stored, for catalog '{catalog}' or its load was dropped meanwhile; send it again"
            ))),
            CallOutcome::Forgotten => Err(refusal),
        }
    }
}
