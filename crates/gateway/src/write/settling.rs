//! Telling a caller what became of its call. The refusal of one attempt says nothing of the others,
//! so this goes only by [the ledger's record](skyweave_ledger::CallOutcome), and by no name or grant.

use std::sync::Arc;

use skyweave_error::{Error, Result};
use skyweave_ledger::{CallOutcome, Entry};
use skyweave_protocol::{Acknowledgement, Ingest, Moment};

use super::Writer;
use crate::receipt::tasks::check_matches;
use crate::receipt::{Stored, Wait};

impl Writer {
    /// Voids every further attempt of a `call`, and says what the earlier ones did.
    pub(crate) async fn close_call(
        &self,
        call: u64,
        Moment { version, era }: Moment,
        batch: Option<Ingest>,
    ) -> Result<CallOutcome> {
        let state = self.view.roster.latest().await?;
        // Another era's versions say nothing about this one's.
        if version > state.version()
            || era.is_some_and(|era| !self.view.continues(&state, era, version))
        {
            return Ok(CallOutcome::Forgotten);
        }
        if let done @ CallOutcome::Committed(_) = state.outcome_of(call, version) {
            return Ok(done);
        }
        let state = self.view.roster.record(&Entry::Close(call, version)).await?;
        let outcome = state.outcome_of(call, version);
        let (CallOutcome::Forgotten, Some(Ingest { catalog, key, part, .. })) = (outcome, &batch)
        else {
            return Ok(outcome);
        };
        let state = self.view.keys.recall_batch(state, (catalog, key, &[])).await?;
        let is_unstored = match state.check_attempt(catalog, key, *part, version) {
            Ok(()) => (state.catalogs.earlier(catalog, key, *part))
                .is_ok_and(|earlier| earlier.is_none_or(|(stored, _)| stored <= version)),
            Err(refusal) => refusal.is_outdated(),
        };
        Ok(if is_unstored { CallOutcome::Nothing } else { outcome })
    }

    /// The `refusal` of an attempt at `ingest` that was not let in, unless an earlier one has stored it.
    pub(crate) async fn refuse_unless_stored(
        self: &Arc<Self>,
        ingest: &Ingest,
        refusal: Error,
    ) -> Result<Acknowledgement> {
        let stored = self.stored_despite(ingest, refusal)?;
        check_matches(&ingest.matches)?;
        let arrival = self.arrive_after(Wait::begin(ingest.waited), ingest).await?;
        self.receipts.acknowledge(ingest, stored, &[], arrival).await
    }

    /// What to make of the `refusal` of one attempt at `ingest`. If an earlier one has committed, the
    /// sender gets its receipt. If none has, and a drop has voided them all, it may begin again.
    pub(super) fn stored_despite(&self, ingest: &Ingest, refusal: Error) -> Result<Stored> {
        let Some(call) = ingest.call.filter(|_| !refusal.is_overload()) else {
            return Err(refusal);
        };
        let (state, Ingest { catalog, key, part, as_of, .. }) =
            (self.view.roster.ledger.known(), ingest);
        if ingest.era.is_some_and(|era| !self.view.continues(&state, era, *as_of)) {
            return Err(refusal);
        }
        if let Some((version, rows)) = state.stored_by(call, *as_of, (catalog, key, *part)) {
            return Ok(Stored::new(state, version, rows));
        }
        if refusal.is_overtaken()
            && state.check_attempt(catalog, key, *part, *as_of).is_err()
            && state.outcome_of(call, *as_of) == CallOutcome::Nothing
        {
            return Err(Error::outdated(format!(
                "nothing was stored, for catalog '{catalog}' or its load was dropped meanwhile; send it again"
            )));
        }
        Err(refusal)
    }
}
