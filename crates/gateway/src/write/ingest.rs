//! The way of a batch whose rows come through the gateway: admit, sort, stage, publish, receipt.

use std::sync::Arc;

use skyweave_batch::needs_latest_columns;
use skyweave_error::{Error, Result};
use skyweave_ledger::{Fingerprint, columns_changed, conflict, is_companion};
use skyweave_protocol::{Acknowledgement, Ingest, Rows, Steering, Stopwatch, Withdraws};
use skyweave_runtime::turns::Asker;

use super::Writer;
use super::admit::{Admitted, check};
use super::commit::{Pending, Route};
use super::object_edits::{Edit, Tallies, as_objects};
use super::objects::with_object_column;
use super::withdrawing::{ids_of, within_limits};
use crate::receipt::Stored;
use crate::sorting::Incoming;

/// The rows of a part take the places from its index times this. No part has a trillion rows.
pub(super) const PLACES_PER_PART: u64 = skyweave_ledger::Part::PLACES;

impl Writer {
    pub(crate) async fn take_batch(
        self: &Arc<Self>,
        ingest: &Ingest,
        rows: Rows,
    ) -> Result<Acknowledgement> {
        let user = ingest.author.as_ref().map(|author| author.user.clone());
        self.relief.check(user, ingest.hints, self.view.busy_percent())?;
        let mut arrival = self.arrive(ingest).await?;
        if let Some(reason) = ingest.hints.relay_reason {
            metrics::counter!("skyweave_relayed_visits_total", "reason" => reason.label())
                .increment(1);
        }
        let stored = self.store(ingest, rows, &mut arrival.stopwatch).await;
        let stored = stored.or_else(|refusal| self.stored_despite(ingest, refusal))?;
        let mut acknowledgement = self.receipts.acknowledge(ingest, stored, &[], arrival).await?;
        let steering = |_| Steering { busy_percent: self.view.busy_percent() };
        acknowledgement.receipt.steering = ingest.hints.patch.map(steering);
        Ok(acknowledgement)
    }

    /// Commits the batch, unless the same is there already.
    ///
    /// A state that is a moment old may let a batch in, which spares a visit a call to the ledger,
    /// for its commit is judged again. But only the latest state may end a batch without a commit,
    /// by refusing it or by taking it for a repeat.
    async fn store(
        self: &Arc<Self>,
        ingest: &Ingest,
        rows: Rows,
        stopwatch: &mut Stopwatch,
    ) -> Result<Stored> {
        check(ingest)?;
        let rows = with_object_column(ingest, within_limits(ingest, rows)?)?;
        self.view.enrol().await?;
        self.view.check_era(ingest.as_of, ingest.era).await?;
        match ingest.withdraws {
            Withdraws::Listed => return Box::pin(self.withdraw(ingest, rows, stopwatch)).await,
            Withdraws::Duplicates => {
                return Box::pin(self.merge_objects(ingest, rows, stopwatch)).await;
            }
            _ if is_companion(&ingest.catalog) => {
                return Box::pin(self.seed(ingest, rows, stopwatch)).await;
            }
            _ => {}
        }
        let hopeful = match self
            .view
            .roster
            .known_if_recent()
            .filter(|_| !needs_latest_columns(&rows.heading.schema))
        {
            Some(state) => self.admit(state, ingest, &rows.heading).await.ok(),
            None => None,
        };
        let (stale_at, admitted) = match hopeful.filter(|admitted| admitted.is_usual(ingest)) {
            Some(admitted) => (Some(admitted.state.version()), admitted),
            None => {
                let state = self.view.roster.latest().await?;
                state.check_has_reached(ingest.as_of)?;
                (None, self.admit(state, ingest, &rows.heading).await?)
            }
        };
        match (self.store_admitted(ingest, admitted, (rows, None), stopwatch).await, stale_at) {
            // Its rows have been read, so only its sender can have them judged by other columns.
            (Err(refusal), Some(version)) if !refusal.may_pass() => {
                let (latest, Ingest { catalog, key, .. }) =
                    (self.view.roster.latest().await?, ingest);
                let is_outdated = latest.catalogs.have_columns_changed(catalog, key, version);
                Err(if is_outdated { columns_changed(catalog) } else { refusal })
            }
            (stored, _) => stored,
        }
    }

    /// The same for a table of objects, which may have any columns besides their ids and positions.
    async fn seed(
        self: &Arc<Self>,
        ingest: &Ingest,
        rows: Rows,
        stopwatch: &mut Stopwatch,
    ) -> Result<Stored> {
        let (ingest, state) =
            (&Ingest { may_evolve: true, ..ingest.clone() }, self.view.roster.latest().await?);
        state.check_has_reached(ingest.as_of)?;
        let state = self.view.keys.recall_batch(state, (&ingest.catalog, &ingest.key, &[])).await?;
        let (rows, tallies) = as_objects(rows, &state, ingest)?;
        let admitted = self.admit(state, ingest, &rows.heading).await?;
        self.store_admitted(ingest, admitted, (rows, Some(tallies)), stopwatch).await
    }

    async fn store_admitted(
        self: &Arc<Self>,
        ingest: &Ingest,
        admitted: Admitted,
        (rows, of_objects): (Rows, Option<Tallies>),
        stopwatch: &mut Stopwatch,
    ) -> Result<Stored> {
        let target = admitted.target(ingest);
        let Admitted { intake, earlier, .. } = admitted;
        let incoming = Incoming {
            intake: Arc::new(intake),
            batches: rows.batches,
            table: 0,
            first_place: ingest.part.map_or(0, |part| u64::from(part.index) * PLACES_PER_PART),
            may_be_visit: ingest.part.is_none(),
            // All bulk loads together get one user's share.
            asker: Asker::default(),
        };
        stopwatch.lap("admit");
        if let Some((version, fingerprint)) = earlier {
            Box::pin(self.check_is_repeat(ingest, incoming, fingerprint)).await?;
            stopwatch.lap("check");
            // No lease was held while the rows came, so the segments may have changed meanwhile.
            let state = self.view.roster.ledger.known();
            return Ok(Stored::new(state, version, fingerprint.rows));
        }
        if ingest.must_repeat && !ingest.must_be_new {
            return Err(conflict(&ingest.catalog, &ingest.key));
        }
        let sorted = self.sorter.sort(incoming, &self.sorter.scratch).await?;
        self.catch_up_if_embedded().await?;
        self.check_rows_are_new(ingest, (sorted.fingerprint, &sorted.layout), &sorted.runs).await?;
        // Its sender only asks which batch has these rows.
        if ingest.must_repeat {
            return Err(conflict(&ingest.catalog, &ingest.key));
        }
        self.receipts.check_radii_of_batch((&ingest.catalog, &sorted), &ingest.matches).await?;
        stopwatch.lap("sort");
        let mut batch = Pending::new(ingest, target, sorted.fingerprint, &sorted.seen);
        if let Some(look) = ingest.look.as_ref().filter(|_| ingest.wants_only_new) {
            let identified = self.identify_new_rows((&ingest.catalog, look), &sorted);
            batch.commit.identities = Box::pin(identified).await?;
        }
        if let Some(tallies) = &of_objects {
            let route = match tallies.kept.is_empty() {
                true => Box::pin(self.stage_alone(ingest, &sorted, stopwatch)).await?,
                false => self.stage_nothing(ingest, &self.view.roster.ledger.known()).await?,
            };
            let edit = Edit::Seed(&sorted, tallies);
            return Box::pin(self.commit_edit((batch, edit), route, stopwatch)).await;
        } else if ingest.withdraws == Withdraws::SameIds {
            batch = batch.withdrawing(ids_of(&sorted).await?);
        }
        let route = match self.fit_for_a_group(&batch, &sorted).await? {
            Some(small) => Route::InGroup(small),
            None => Box::pin(self.stage_alone(ingest, &sorted, stopwatch)).await?,
        };
        self.commit(batch, route, stopwatch).await
    }

    /// Succeeds if the `incoming` rows are those that have the key already, and had this `fingerprint`.
    async fn check_is_repeat(
        &self,
        ingest: &Ingest,
        incoming: Incoming,
        fingerprint: Fingerprint,
    ) -> Result<()> {
        let layout = incoming.intake.layout.clone();
        let sent = self.sorter.fingerprint(incoming).await.map_err(|error| match error {
            Error::Conflict(_) => conflict(&ingest.catalog, &ingest.key),
            other => other,
        })?;
        self.catch_up_if_embedded().await?;
        self.check_rows_are_new(ingest, (sent, &layout), &[]).await?;
        // A key that was made from the rows vouches for them, in whatever order they come.
        let is_same = sent == fingerprint || (ingest.must_be_new && sent.rows == fingerprint.rows);
        if !is_same && !self.is_stored_as(ingest, fingerprint, sent).await? {
            return Err(conflict(&ingest.catalog, &ingest.key));
        }
        Ok(())
    }

    /// An embedded store does not follow its ledger. While a slow batch was read, other processes may
    /// have moved the fence past the state that is known here, and a lease on that would keep nothing.
    async fn catch_up_if_embedded(&self) -> Result<()> {
        if self.view.is_embedded() {
            self.view.roster.latest().await?;
        }
        Ok(())
    }
}
