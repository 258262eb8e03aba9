//! Publishing staged rows. Every batch, part and saved result becomes visible here.
//!
//! The gateway says how a batch fits the columns of its catalog, and what its key has been used for.
//! If either has changed by the entry's turn, the ledger calls that stale, and it is worked out again.

use std::sync::Arc;

use skyweave_batch::Noted;
use skyweave_error::{Error, Result, Stale};
use skyweave_ledger::{
    Association, Commit, Entry, Fingerprint, Fit, IdList, NewObjects, Outcome, Publish, Segment,
    Staged, State, Target, columns_changed, rows_changed,
};
use skyweave_protocol::{Ingest, Stopwatch, Withdraws};
use skyweave_store::Epoch;

use super::Writer;
use super::admit::replaced_by;
use super::group::Small;
use super::look_ups::LookUp;
use super::pacing::Credit;
use crate::receipt::Stored;
use crate::replication::staging::Staging;

/// Each time, another sender has changed the columns or the rows. After so many, this one had better begin again.
const MOST_ATTEMPTS: usize = 100;

/// A batch whose rows have been checked, on its way to the ledger.
pub(super) struct Pending<'a> {
    pub(super) ingest: &'a Ingest,
    pub(super) target: Target,
    pub(super) commit: Commit,
    /// What kinds of value its columns have.
    seen: &'a Noted,
    /// The ids whose earlier rows it withdraws, if it is a withdrawal or an upsert.
    sought: Option<IdList>,
}

/// How the rows of a batch get onto the nodes.
pub(super) enum Route<'a> {
    /// They are there, in `segments` of their own that the gateway or the sender stored in `epoch`.
    Alone { staging: Arc<Staging>, segments: Vec<Segment>, epoch: Epoch, _credit: Credit<'a> },
    /// They are to share a log segment with other batches.
    InGroup(Small<'a>),
}

impl<'a> Pending<'a> {
    pub(super) fn new(
        ingest: &'a Ingest,
        target: Target,
        fingerprint: Fingerprint,
        seen: &'a Noted,
    ) -> Self {
        let Ingest { key, matches, part, as_of, author, call, .. } = ingest.clone();
        let look = ingest.look.as_ref().map(|look| Arc::new(look.checked()));
        let (replaces, footprint, fit) = (replaced_by(ingest), Vec::new(), None);
        let commit = Commit {
            key,
            part,
            as_of,
            fingerprint,
            footprint,
            matches,
            fit,
            replaces,
            author,
            call,
            look,
            withdrawal: None,
            edit: None,
            identities: Default::default(),
        };
        Self { ingest, target, commit, seen, sought: None }
    }

    /// The same, in whose version the earlier rows with these `ids` are withdrawn.
    pub(super) fn withdrawing(self, ids: IdList) -> Self {
        Self { sought: Some(ids), ..self }
    }

    /// How it fits the columns that `state` has.
    fn fit_in(&self, state: &State) -> Result<Fit> {
        let Self { ingest: Ingest { catalog, may_evolve, .. }, target, commit, seen, .. } = self;
        let Commit { key, part, as_of, .. } = commit;
        state.check_attempt(catalog, key, *part, *as_of)?;
        state.catalogs.check_name(catalog, false)?;
        let keys = state.catalogs.keys_of(catalog, key, &commit.replaces);
        let lookup =
            state.catalogs.get(catalog).map_or(Ok(None), |of| state.catalogs.lookup(of, &keys))?;
        if state.catalogs.earlier(catalog, key, *part)?.is_some() {
            // Another attempt got there first, so this one can only be told whether it is the same.
            return Ok(Fit { judged_at: state.version(), lookup, ..Fit::default() });
        }
        // Epochs and motions are checked only once they are declared, which was after these rows were cut.
        let is_declared = state
            .catalogs
            .layout_to_fit(catalog, key)
            .is_some_and(|layout| layout.motion.is_declared);
        if seen.has_doubtful_motion
            && is_declared
            && !state.catalogs.layout_of(catalog, target)?.motion.is_declared
        {
            return Err(columns_changed(catalog));
        }
        // A merge has no values of its own, even in columns that were added after it began.
        let width = state.catalogs.layout_of(catalog, target)?.key();
        let none =
            (self.ingest.withdraws == Withdraws::Duplicates).then(|| Noted::of_all(width, []));
        let seen = none.as_ref().unwrap_or(seen);
        let fit =
            skyweave_batch::fit(&state.catalogs, (catalog, target), commit, seen, *may_evolve)?;
        Ok(Fit { lookup, ..fit })
    }
}

/// The entry for `batches` whose `rows` were stored in `staging`.
pub(super) fn entry_of(
    staging: &Staging,
    (catalog, target): (&str, &Target),
    rows: Staged,
    batches: Vec<Commit>,
) -> Publish {
    let (catalog, target, epoch) = (catalog.to_owned(), target.clone(), staging.lease.epoch);
    Publish { catalog, target, rows, epoch, since: staging.since, batches, objects: None }
}

impl Writer {
    /// Fits `batch` to its catalog, looks up any rows that it withdraws, and publishes it. Whichever
    /// of that turns out to be stale is done again.
    pub(super) async fn commit<'a>(
        self: &'a Arc<Self>,
        mut batch: Pending<'a>,
        mut route: Route<'a>,
        stopwatch: &mut Stopwatch,
    ) -> Result<Stored> {
        let (ingest, ids) = (batch.ingest, batch.commit.fingerprint.ids);
        let mut look_up = batch.sought.clone().map(|sought| (sought, Box::<LookUp<'_>>::default()));
        let mut refusal = None;
        for _ in 0..MOST_ATTEMPTS {
            if let Some((sought, so_far)) = &mut look_up {
                let withdrawal = Box::pin(self.look_up_in_turn(&batch, sought, so_far)).await?;
                stopwatch.lap("look up");
                let Some(withdrawal) = withdrawal else { continue };
                batch.commit.withdrawal = Some(withdrawal);
            } else {
                self.give_way(&ingest.catalog, ids).await?;
            }
            batch.commit.fit = Some(self.fit(&batch).await?);
            let verdict = match &route {
                Route::Alone { staging, segments, epoch, .. } => {
                    self.publish_alone(&batch, (staging, segments, *epoch), stopwatch).await
                }
                Route::InGroup(small) => match self.join_group(&batch, small, stopwatch).await {
                    Some(verdict) => verdict,
                    None => {
                        let sorted = small.sorted;
                        drop(route);
                        route = Box::pin(self.stage_alone(ingest, sorted, stopwatch)).await?;
                        continue;
                    }
                },
            };
            look_up.iter_mut().try_for_each(|(_, so_far)| so_far.note(&verdict))?;
            match verdict.as_ref().err().and_then(Error::what_is_stale) {
                Some(Stale::Columns | Stale::KeyLookup) => {}
                Some(Stale::Rows) => {
                    Box::pin(self.outwait_reservation(&ingest.catalog, ids)).await?
                }
                _ => return verdict,
            }
            refusal = verdict.err();
        }
        Err(refusal.unwrap_or_else(rows_changed))
    }

    /// Proposes `batch`, whose rows are in these `segments` of a `staging` from this `epoch`.
    pub(super) async fn publish_alone(
        &self,
        Pending { ingest, target, commit, .. }: &Pending<'_>,
        (staging, segments, epoch): (&Arc<Staging>, &[Segment], Epoch),
        stopwatch: &mut Stopwatch,
    ) -> Result<Stored> {
        let rows = Staged::Cells(segments.to_vec());
        let entry = entry_of(staging, (&ingest.catalog, target), rows, vec![commit.clone()]);
        // Only a batch with no rows asks for objects and comes this way.
        let none = |asked: Association| {
            let catalogs = self.view.roster.ledger.known().catalogs;
            NewObjects::none(catalogs.rules_for_visit(&ingest.catalog, asked.rules()), ingest.as_of)
        };
        let entry = Publish { epoch, objects: ingest.association().map(none), ..entry };
        let published = Box::pin(self.publish(staging, entry)).await;
        stopwatch.lap("commit");
        let rows = commit.fingerprint.rows;
        published.map(|(outcome, state)| Stored::new(state, outcome.version, rows))
    }

    pub(super) async fn fit(&self, batch: &Pending<'_>) -> Result<Fit> {
        let (catalog, commit @ Commit { key, part, matches, as_of, .. }) =
            (&batch.ingest.catalog, &batch.commit);
        let fit = async |state| {
            let state =
                self.view.keys.recall_batch(state, (catalog, key, &commit.replaces)).await?;
            let fit = batch.fit_in(&state)?;
            if state.catalogs.earlier(catalog, key, *part)?.is_some() {
                return Ok(fit);
            }
            self.view.check_room_for_retractions(&state, commit.replaces.len())?;
            // The state that admitted it may have had another catalog under a name that it matches.
            let mut others = matches.iter().filter(|wanted| wanted.catalog != *catalog);
            others
                .try_for_each(|wanted| state.catalogs.check_matchable(&wanted.catalog, *as_of))?;
            let own = (&catalog[..], state.catalogs.layout_of(catalog, &batch.target)?);
            self.receipts.tasks_of(own, matches, (&state, state.version())).await.map(|_| fit)
        };
        // A stale state may not refuse a batch.
        match fit(self.view.roster.ledger.known()).await {
            Err(_) => fit(self.view.roster.latest().await?).await,
            fit => fit,
        }
    }

    /// Proposes `entry`, if the gateway has room for its batches. An error is the verdict on all of them.
    pub(super) async fn publish(
        &self,
        staging: &Arc<Staging>,
        entry: Publish,
    ) -> Result<(Outcome, State)> {
        let reserve = || {
            self.check_room_in_the_log()?;
            self.view.check_room_for_record()?;
            entry.batches.iter().map(|commit| self.room_for_heading(&entry, commit)).collect()
        };
        let _room: Vec<_> = match reserve() {
            // A stale state may not refuse a batch.
            Err(Error::InvalidInput(_)) => {
                self.view.roster.latest().await.and_then(|_| reserve())?
            }
            room => room?,
        };
        self.stager.propose(staging, Entry::Publish(entry.into())).await
    }

    /// Only batches wait for a checkpoint, for it may take any other entry to get a steward to make one.
    fn check_room_in_the_log(&self) -> Result<()> {
        if self.view.roster.ledger.unfolded_bytes() <= self.view.settings.upkeep.most_unfolded_bytes
        {
            return Ok(());
        }
        metrics::counter!("skyweave_overloads_total").increment(1);
        Err(Error::overloaded(
            "the ledger's members are full until the steward has made a checkpoint; try again",
        ))
    }
}
