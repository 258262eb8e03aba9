//! Changes that bring no rows: retracting, dropping, sharing, draining and the like.

use skyweave_error::{Result, Stale, invalid};
use skyweave_ledger::{Author, CallOutcome, Change, ChangeRequest, Entry, State, Version};
use skyweave_protocol::Moment;

use super::Writer;
use crate::view::names::check_catalog_name;
use crate::view::room::retractions;

impl Writer {
    pub(crate) async fn make_change(
        &self,
        change: Change,
        Moment { version: as_of, era }: Moment,
        call: Option<u64>,
        author: Option<Author>,
    ) -> Result<Version> {
        self.view.check_era(as_of, era).await?;
        loop {
            match self.try_change(&change, as_of, call, author.clone()).await {
                // The steward has just filed some keys, which it does only now and then.
                Err(why) if why.what_is_stale() == Some(Stale::KeyLookup) => {}
                changed => return changed,
            }
        }
    }

    async fn try_change(
        &self,
        change: &Change,
        as_of: Version,
        call: Option<u64>,
        author: Option<Author>,
    ) -> Result<Version> {
        let state = self.view.latest().await?;
        state.check_has_reached(as_of)?;
        if let Some(CallOutcome::Committed(version)) = call.map(|of| state.outcome_of(of, as_of)) {
            return Ok(version);
        }
        let (state, lookup) =
            self.view.keys.recall_change(state.into_state(), change, as_of).await?;
        let since = state.position;
        self.check_change(state, change, as_of)?;
        // The ledger counts the racks again, for another drain may be passing the same check.
        let racks_needed = self.view.racks_needed();
        let request = ChangeRequest {
            change: change.clone(),
            as_of,
            since,
            call,
            author,
            lookup,
            racks_needed,
        };
        let version = self.view.roster.propose(&Entry::Change(request)).await?.0.version;
        tracing::info!(?change, version = version.0, "changed");
        Ok(version)
    }

    pub(crate) fn check_change(&self, state: State, change: &Change, as_of: Version) -> Result<()> {
        let after = state.clone().after(change, as_of)?;
        match change {
            Change::Retract { catalog, key } => {
                check_is_no_withdrawal(&state, catalog, key)?;
                let added = retractions(&after) - retractions(&state);
                self.view.check_room_for_retractions(&state, added)
            }
            Change::Rename(_, new) => check_catalog_name(new),
            Change::Drain(_) => after.members.check_racks(self.view.racks_needed()),
            _ => Ok(()),
        }
    }
}

/// Refuses to retract or replace a withdrawal. That would bring no row back.
pub(super) fn check_is_no_withdrawal(state: &State, catalog: &str, key: &str) -> Result<()> {
    let batch = state.catalogs.get(catalog).and_then(|of| of.batch(key).ok()?);
    if batch.is_some_and(|of| of.fingerprint.rows == 0 && of.hidden.rows > 0) {
        return Err(invalid!(
            "'{key}' is a withdrawal, which cannot be undone; search an earlier version for its rows, and ingest them again"
        ));
    }
    Ok(())
}
