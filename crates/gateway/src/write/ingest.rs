//! The path of a batch: check, sort, place, stage, commit, match.

use std::sync::Arc;

use skyweave_batch::{Columns, Cuts, Intake, Joining, Purpose, needs_latest_columns};
use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::{
    Entry, Fingerprint, Match, State, Target, Version, columns_changed, conflict,
};
use skyweave_protocol::{Acknowledgement, Heading, Ingest, Rows, Stopwatch};
use skyweave_runtime::turns::Asker;

use super::Writer;
use super::commit::{commit_of, replaced_by};
use super::objects::with_object_column;
use super::reruns;
use crate::receipt::Stored;
use crate::receipt::tasks::check_matches;
use crate::replication::staging::Staging;
use crate::sorting::{Incoming, Sorted};
use crate::view::names::catalog_for_batch;
use crate::view::names::check_names;

/// The rows of a part take the places from its index times this. No part has a trillion rows.
pub(super) const PLACES_PER_PART: u64 = skyweave_ledger::Part::PLACES;

const MOST_PARTS: u32 = 1 << 20;

/// A batch of this many rows that asks for no matches may never be merged, and nor may a catalog's
/// first. So those are compressed at once.
const LEAST_ROWS_OF_A_LOAD: u64 = 200_000;

/// Their keys are all in one entry of the ledger.
const MOST_REPLACED: usize = 10_000;

/// A batch that fits its catalog, as `state` has it.
struct Admitted {
    state: State,
    intake: Intake,
    /// What is stored under its key already.
    earlier: Option<(Version, Fingerprint)>,
}

impl Admitted {
    /// Whether it is a new batch with just the columns of its catalog, and so is bound for a commit.
    fn is_usual(&self, ingest: &Ingest) -> bool {
        let catalog = self.state.catalogs.get(&ingest.catalog);
        let may_end_here = self.earlier.is_some() || ingest.must_repeat || ingest.must_be_new;
        catalog.is_some_and(|catalog| catalog.layout == self.intake.layout)
            && !may_end_here
            && !self.intake.may_refuse_a_type()
    }
}

impl Writer {
    pub(crate) async fn take_batch(
        self: &Arc<Self>,
        ingest: &Ingest,
        rows: Rows,
    ) -> Result<Acknowledgement> {
        let mut arrival = self.arrive(self.pace(ingest).await?).await?;
        let stored = self.store(ingest, rows, &mut arrival.stopwatch).await;
        let stored = stored.or_else(|refusal| self.stored_despite(ingest, refusal));
        let stored = stored.map_err(|error| match self.view.roster.ledger_check.get() {
            Some(check) => check.explain(error),
            None => error,
        })?;
        self.receipts.acknowledge(ingest, stored, &[], arrival).await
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
        let rows = with_object_column(ingest, rows)?;
        self.view.enrol().await?;
        self.view.check_era(ingest.as_of, ingest.era).await?;
        let hopeful = match self
            .view
            .roster
            .known_if_recent()
            .filter(|_| !needs_latest_columns(&rows.heading.schema))
        {
            Some(state) => self.admit_batch(state, ingest, &rows.heading).await.ok(),
            None => None,
        };
        let (stale_at, admitted) = match hopeful.filter(|admitted| admitted.is_usual(ingest)) {
            Some(admitted) => (Some(admitted.state.version()), admitted),
            None => {
                let state = self.view.roster.latest().await?;
                state.check_has_reached(ingest.as_of)?;
                (None, self.admit_batch(state, ingest, &rows.heading).await?)
            }
        };
        match (self.store_admitted(ingest, admitted, rows, stopwatch).await, stale_at) {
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

    async fn store_admitted(
        self: &Arc<Self>,
        ingest: &Ingest,
        Admitted { state, intake, earlier }: Admitted,
        rows: Rows,
        stopwatch: &mut Stopwatch,
    ) -> Result<Stored> {
        let target = match state.catalogs.get(&ingest.catalog) {
            Some(catalog) if catalog.layout == intake.layout => {
                Target::Existing(catalog.created, state.version())
            }
            _ => Target::Like(intake.layout.clone()),
        };
        let layout = intake.layout.clone();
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
            let sent = self.sorter.fingerprint(incoming).await.map_err(|error| match error {
                Error::Conflict(_) => conflict(&ingest.catalog, &ingest.key),
                other => other,
            })?;
            self.catch_up_if_embedded().await?;
            self.check_rows_are_new(ingest, (sent, &layout), &[]).await?;
            // A key that was made from the rows vouches for them, in whatever order they come.
            let is_same =
                sent == fingerprint || (ingest.must_be_new && sent.rows == fingerprint.rows);
            if !is_same && !self.is_stored_as(ingest, fingerprint, sent).await? {
                return Err(conflict(&ingest.catalog, &ingest.key));
            }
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
        self.check_rows_are_new(ingest, (sorted.fingerprint, &layout), &sorted.runs).await?;
        // Its sender only asks which batch has these rows.
        if ingest.must_repeat {
            return Err(conflict(&ingest.catalog, &ingest.key));
        }
        stopwatch.lap("sort");
        let grouped =
            self.commit_in_group((ingest, &target), (&sorted, &sorted.seen), &layout, stopwatch);
        if let Some(stored) = grouped.await? {
            return Ok(stored);
        }
        // A slow sender may have taken any time.
        let state = self.view.roster.ledger.known();
        let staging = Staging::new(self.view.roster.lease(&state), state.position);
        let is_first = state.catalogs.get(&ingest.catalog).is_none();
        let is_load = is_first || sorted.fingerprint.rows >= LEAST_ROWS_OF_A_LOAD;
        if !sorted.is_visit || (is_load && ingest.matches.is_empty()) {
            let packing = layout.compressed();
            staging.pack_with(move |_| packing);
        }
        let cuts = self.sorter.cut(&sorted, &state, &state.tiling).await?;
        let _credit = self
            .grant_credit(ingest, cuts.cuts.iter().map(|of| (of.cell, of.bytes as u64)))
            .await?;
        let (cuts, state) = self.place_cuts(&sorted, cuts, state).await?;
        stopwatch.lap("cut");
        let overhead_bytes = layout.overhead_bytes();
        let segments =
            self.stager.stage(&staging, &cuts, overhead_bytes, &state, sorted.is_visit).await?;
        self.sorter.confirm(&sorted).await?;
        stopwatch.lap("stage");
        let commit = commit_of(ingest, target, sorted.fingerprint, staging.lease.epoch, segments);
        let stored = self.commit(&staging, commit, &sorted.seen, ingest.may_evolve).await?;
        stopwatch.lap("commit");
        Ok(stored)
    }

    /// An embedded store does not follow its ledger. While a slow batch was read, other processes may
    /// have moved the fence past the state that is known here, and a lease on that would keep nothing.
    async fn catch_up_if_embedded(&self) -> Result<()> {
        if self.view.is_embedded() {
            self.view.roster.latest().await?;
        }
        Ok(())
    }

    /// Checks all that can be known of a batch without its rows, as `state` would have it.
    async fn admit_batch(
        &self,
        state: State,
        ingest: &Ingest,
        heading: &Heading,
    ) -> Result<Admitted> {
        let replaces = replaced_by(ingest);
        let Ingest { catalog, key, matches, part, as_of, .. } = ingest;
        let state = self.view.keys.recall_batch(state, (catalog, key, &replaces)).await?;
        state.check_attempt(catalog, key, *part, *as_of)?;
        state.catalogs.check_name(catalog, false)?;
        let earlier = state.catalogs.earlier(catalog, key, *part)?;
        if earlier.is_none() {
            state.catalogs.check_association(catalog, ingest.associate.is_some())?;
        }
        for name in matches.iter().map(|of| &of.catalog).filter(|&name| name != catalog) {
            match earlier {
                None => state.catalogs.check_matchable(name, *as_of)?,
                // What it was matched with may be forgotten, and `NotFound` would deny the batch.
                Some((version, _)) if version < state.calendar.horizon => {}
                Some((then, _)) => {
                    catalog_for_batch(&state, name, key, then)?.check_has_positions()?
                }
            }
        }
        let create =
            || Purpose::Create(state.tiling.fitting_margin(self.view.settings.tiling.margin));
        let (owner, load) = state.catalogs.columns_to_fit(catalog, key).unzip();
        let (may_evolve, is_guessed) = (ingest.may_evolve, ingest.has_guessed_types);
        let join = |columns| Purpose::Join(Joining { columns, may_evolve, is_guessed });
        let layout = state.catalogs.layout_to_fit(catalog, key);
        let columns =
            owner.zip(layout.as_ref()).map(|(owner, layout)| Columns { layout, ..owner.into() });
        let purpose = match state.catalogs.earlier_layout(catalog, key, *part) {
            Some(layout) => Purpose::Repeat(layout),
            None => columns.map_or_else(create, join),
        };
        // The receipt of a batch that came before any epoch was declared can move nothing.
        if let Some(((then, _), stored)) = earlier.zip(state.catalogs.get(catalog))
            && part.is_none()
            && heading.names.motion.is_of_time()
            && !stored.layout_at(then).motion.is_declared
        {
            return Err(conflict(catalog, key));
        }
        let take = if ingest.associate.is_some() { Intake::with_objects } else { Intake::new };
        let intake = match take(&heading.schema, &heading.names, purpose) {
            Err(_) if earlier.is_some() => return Err(conflict(catalog, key)),
            Err(error) => {
                let is_new = state.catalogs.get(catalog).is_none();
                return Err(name_load(error, load.flatten().filter(|_| is_new)));
            }
            Ok(intake) => intake.with_guessed_types(is_guessed),
        };
        match earlier {
            None => {
                state.catalogs.check_room(ingest.author.as_ref(), catalog, 0)?;
                state.catalogs.check_replaceable((catalog, key), &replaces, *as_of)?
            }
            Some(_) => state.catalogs.check_has_replaced((catalog, key), &replaces)?,
        }
        reruns::check_key(&state, ingest)?;
        let matched_at = earlier.map_or(state.version(), |(version, _)| version);
        if !matches.is_empty() && matched_at >= state.calendar.horizon {
            let then = earlier.and_then(|_| state.catalogs.called(catalog, matched_at));
            let own = (&catalog[..], then.map_or(&intake.layout, |of| of.layout_at(matched_at)));
            // An earlier build may have taken a match that is now refused. Only its table is, then.
            let stored = then.map(|of| of.batch(key)).transpose()?.flatten();
            if stored.is_none_or(|batch| matches.iter().any(|it| !batch.matches.contains(it))) {
                self.receipts.tasks_of(own, matches, (&state, matched_at)).await?;
            }
        }
        Ok(Admitted { state, intake, earlier })
    }

    /// Gives nodes to the cells of `cuts`, and cuts the batch again if those cells have split.
    pub(super) async fn place_cuts(
        &self,
        sorted: &Sorted,
        mut cuts: Arc<Cuts>,
        mut state: State,
    ) -> Result<(Arc<Cuts>, State)> {
        let is_placed = |cuts: &Cuts, state: &State| {
            cuts.cuts.iter().all(|cut| state.placement.nodes(cut.cell).is_some())
        };
        // A bulk load is announced even if its cells are placed, so that later cells avoid its nodes.
        if !sorted.is_visit || !is_placed(&cuts, &state) {
            let sizes = cuts.cuts.iter().map(|cut| (cut.cell, cut.bytes as u64));
            state = self.view.roster.record(&Entry::Place(sizes.collect())).await?;
            if !is_placed(&cuts, &state) {
                // Another batch got there first, with smaller cells. All of them are placed now.
                cuts = self.sorter.cut(sorted, &state, &state.tiling).await?;
            }
        }
        Ok((cuts, state))
    }
}

/// Explains the refusal of a table whose columns differ from those that an unfinished `load` has set.
fn name_load(refusal: Error, load: Option<&str>) -> Error {
    let Some(load) = load else { return refusal };
    invalid!("{refusal}. The unfinished load '{load}' set the columns; to set others, retract it")
}

pub(super) fn check_batch(catalog: &str, key: &str, matches: &[Match]) -> Result<()> {
    check_names(catalog, key)?;
    check_matches(matches)
}

fn check(Ingest { catalog, key, matches, part, replaces, .. }: &Ingest) -> Result<()> {
    check_batch(catalog, key, matches)?;
    if replaces.len() > MOST_REPLACED {
        return Err(invalid!(
            "a batch can replace {MOST_REPLACED} others; retract the rest, or use a new catalog"
        ));
    }
    replaces.iter().try_for_each(|old| check_names(catalog, old))?;
    if replaces.contains(key) {
        return Err(invalid!("batch '{key}' cannot replace itself; give the new rows a new key"));
    }
    match part {
        Some(part) if part.index >= part.count || part.count > MOST_PARTS => Err(invalid!(
            "there is no part {} of {}; count parts from 0, and have at most {MOST_PARTS}",
            part.index,
            part.count
        )),
        Some(_) if !matches.is_empty() => {
            Err(invalid!("a part has no matches; match the catalog when it is whole"))
        }
        _ => Ok(()),
    }
}
