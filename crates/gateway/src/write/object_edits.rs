//! Committing a seed, an upsert, a merge or a withdrawal of objects.
//!
//! Each looks for some ids among the objects, and is [void](skyweave_ledger::ObjectEdit) if what it
//! found has changed by its commit. It takes [turns](super::turns) with the associations nearby.

use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch};
use arrow::compute::concat_batches;
use arrow::datatypes::{Int64Type, UInt64Type};
use futures::stream::StreamExt;
use skyweave_batch::{Replaced, Run, Seeding};
use skyweave_error::{Error, Result, Stale, invalid};
use skyweave_ledger::{
    Catalog, IdList, Ids, OBJECT_ID, ObjectEdit, Spots, State, Withdrawal, governing_name,
    objects_changed,
};
use skyweave_protocol::{Heading, Ingest, MOST_ROWS_OF_A_VISIT, Rows, Stopwatch, Withdraws};
use skyweave_sky::{Key, Radius};

use super::Writer;
use super::commit::{Pending, Route};
use super::look_ups::note_verdict;
use super::seeded_ids::id_in_use;
use super::turns::Contender;
use super::withdrawing::ids_of;
use crate::receipt::Stored;
use crate::replication::staging::Staging;
use crate::sorting::Sorted;

/// A call that has lost so often had better begin again, perhaps at another gateway.
const MOST_ATTEMPTS: usize = 100;

/// What a batch of a companion is to do.
pub(super) enum Edit<'a> {
    /// Store these rows. If any tallies are kept, each attempt stages the rows for itself.
    Seed(&'a Sorted, &'a Tallies),
    /// Take away the objects with these ids.
    Withdraw(IdList),
    /// Merge the first of each of these pairs into the second. They are in order.
    Merge(Vec<(i64, i64)>),
}

/// What a table of objects has to do with the tallies of its companion.
pub(super) struct Tallies {
    /// Whether its rows were made for a companion that has them.
    is_tallied: bool,
    /// The columns of those that an upsert lacks, in which each object keeps what it has.
    pub(super) kept: Vec<usize>,
}

/// What one look at the objects has led to.
#[derive(Default)]
pub(super) struct Attempt<'a> {
    pub(super) edit: Option<ObjectEdit>,
    pub(super) withdrawal: Option<Withdrawal>,
    pub(super) tombstones: Option<Arc<Staging>>,
    /// The rows that it has staged itself, and what they were cut for.
    pub(super) rows: Option<(Route<'a>, skyweave_ledger::Target)>,
}

/// The `rows` of `ingest` with the columns of its companion, as `state` has that and its key.
pub(super) fn as_objects(
    Rows { heading, batches }: Rows,
    state: &State,
    Ingest { catalog: name, key, part, withdraws, .. }: &Ingest,
) -> Result<(Rows, Tallies)> {
    let is_tallied = state.catalogs.is_seeded_with_tallies(name);
    let seeding = Seeding::new(&heading.schema, &heading.names, is_tallied)?;
    let guessed =
        Some(seeding.id_column()).filter(|&id| heading.names.id.is_none() && id != OBJECT_ID);
    if let Some((id, objects)) = guessed.zip(state.catalogs.get(name))
        && objects.layout.schema.fields().find(id).is_some()
        && state.catalogs.earlier(name, key, *part)?.is_none()
    {
        return Err(invalid!(
            "'{name}' keeps the column '{id}' beside its objects' ids, so it is not taken for them; name the column that has those, as id"
        ));
    }
    let heading = Heading { schema: seeding.schema.clone(), names: seeding.names.clone() };
    let kept =
        if *withdraws == Withdraws::SameIds { seeding.lacking_tallies() } else { Vec::new() };
    let batches = batches.map(move |rows| seeding.apply(&rows?)).boxed();
    Ok((Rows { heading, batches }, Tallies { is_tallied, kept }))
}

/// Where the rows with these `keys` are.
fn spots_of(mut keys: Vec<Key>) -> Spots {
    keys.sort_unstable();
    Spots::of(&keys, Radius::ZERO)
}

/// The edit of a batch that has `found` these objects in `state`, and brings the rows of some `runs`.
pub(super) fn edit_of(
    state: &State,
    name: &str,
    found: &[RecordBatch],
    runs: &[Run],
) -> Result<ObjectEdit> {
    let keys = |rows: &RecordBatch| {
        rows.column(rows.num_columns() - 3).as_primitive::<UInt64Type>().values().to_vec()
    };
    let old = Vec::from_iter(found.iter().flat_map(keys));
    let mut all = old.clone();
    for run in runs {
        all.extend(run.checked_keys()?.iter());
    }
    Ok(ObjectEdit {
        looked_at: state.version(),
        absent: Ids::NONE,
        found_at: (!old.is_empty()).then(|| spots_of(old)),
        spots: spots_of(all),
        is_tallied: state.catalogs.is_seeded_with_tallies(name),
        merges: Vec::new(),
        turn: 0,
        placing: None,
    })
}

/// Some objects that were `found`, with only the columns that their tombstones are made from.
pub(super) fn as_hidden(found: &RecordBatch) -> Result<RecordBatch> {
    let count = found.num_columns();
    found.project(&Vec::from_iter((0..3).chain(count - 3..count))).map_err(Error::internal)
}

/// The ids of the objects that were `found`, in order.
pub(super) fn ids_in(found: &[RecordBatch]) -> Vec<i64> {
    let each = found.iter().flat_map(|rows| rows.column(0).as_primitive::<Int64Type>().values());
    let mut ids = Vec::from_iter(each.copied());
    ids.sort_unstable();
    ids
}

impl Writer {
    /// Publishes `batch`, which is of a companion. Unless each attempt stages its rows, they have gone by `route`.
    pub(super) async fn commit_edit<'a>(
        self: &'a Arc<Self>,
        (mut batch, edit): (Pending<'a>, Edit<'_>),
        route: Route<'a>,
        stopwatch: &mut Stopwatch,
    ) -> Result<Stored> {
        let (Ingest { catalog: name, key, .. }, own) =
            (batch.ingest, vec![batch.commit.fingerprint]);
        let (mut attempt, mut contender) =
            (self.look_for(&batch, &edit).await?, None::<Contender<'_>>);
        let (mut is_defeated, mut is_everywhere) = (false, false);
        for _ in 0..MOST_ATTEMPTS {
            if let Some(found) = &attempt.edit {
                // An id may come into use anywhere, so only a turn for the whole sky prevents that.
                if !is_everywhere && self.view.roster.ledger.known().may_have_taken_ids(name, found)
                {
                    (is_everywhere, contender) = (true, None);
                }
                if contender.is_none() {
                    let spots =
                        if is_everywhere { Spots::everywhere() } else { found.spots.clone() };
                    contender = Some(
                        Contender::enter(self, governing_name(name), own.clone(), spots).await,
                    );
                }
            }
            if let Some(contender) = &mut contender {
                contender.await_turn().await?;
            }
            let state = self.view.roster.ledger.known();
            let is_stale = |found| state.check_edit_holds((name, key), found).is_err();
            if is_defeated || attempt.edit.as_ref().is_some_and(is_stale) {
                attempt = self.look_for(&batch, &edit).await?;
            }
            stopwatch.lap("look up");
            let turn = contender.as_ref().map_or(0, |contender| contender.turn.id);
            batch.commit.edit =
                attempt.edit.clone().map(|found| ObjectEdit { turn, ..found }.into());
            batch.commit.withdrawal = attempt.withdrawal.clone().map(Arc::new);
            batch.target =
                attempt.rows.as_ref().map_or(&batch.target, |(_, target)| target).clone();
            batch.commit.fit = Some(self.fit(&batch).await?);
            // Only the last part of a load has an edit, by which the ledger would check this.
            if let Edit::Seed(_, tallies) = &edit {
                self.view.roster.ledger.known().catalogs.check_tallies(name, tallies.is_tallied)?;
            }
            let route = attempt.rows.as_ref().map_or(&route, |(own, _)| own);
            let Route::Alone { staging, segments, epoch, .. } = route else {
                return Err(Error::internal("objects are staged for a group"));
            };
            attempt.tombstones.iter().for_each(|staging| staging.note_proposed());
            let verdict = self.publish_alone(&batch, (staging, segments, *epoch), stopwatch).await;
            attempt.tombstones.iter().for_each(|staging| note_verdict(staging, &verdict));
            let stale = verdict.as_ref().err().and_then(Error::what_is_stale);
            is_defeated = matches!(stale, Some(Stale::Objects | Stale::Rows));
            if !is_defeated && !matches!(stale, Some(Stale::Columns | Stale::KeyLookup)) {
                return verdict;
            } else if let Some(contender) = contender.as_mut().filter(|_| is_defeated) {
                contender.note_defeat(own.clone())?;
            }
        }
        Err(objects_changed())
    }

    /// Looks for the ids of `batch` among the latest objects, and stages whatever depends on those.
    async fn look_for<'a>(&'a self, batch: &Pending<'a>, edit: &Edit<'_>) -> Result<Attempt<'a>> {
        let ingest @ Ingest { catalog: name, key, part, as_of, withdraws, .. } = batch.ingest;
        let state = self.view.roster.latest().await?;
        state.check_attempt(name, key, *part, *as_of)?;
        let state = self.view.keys.recall_batch(state, (name, key, &[])).await?;
        let _lease = self.view.roster.lease(&state);
        // If the key is in use, the ledger only says whether this is the same.
        if state.catalogs.earlier(name, key, *part)?.is_some()
            || !state.catalogs.ends_load(name, key, *part)
        {
            let withdrawal = (*withdraws != Withdraws::Nothing).then(Withdrawal::default);
            return Ok(Attempt { withdrawal, ..Attempt::default() });
        }
        match edit {
            &Edit::Seed(sorted, Tallies { is_tallied, kept }) => {
                let mut attempt =
                    if part.is_some() || sorted.fingerprint.rows > MOST_ROWS_OF_A_VISIT {
                        let absent = self.check_ids_are_new(&state, ingest, sorted).await?;
                        let edit = ObjectEdit {
                            absent,
                            spots: Spots::everywhere(),
                            ..edit_of(&state, name, &[], &[])?
                        };
                        Attempt { edit: Some(edit), ..Attempt::default() }
                    } else {
                        let (ids, rows) = (ids_of(sorted).await?, Some((sorted, &kept[..])));
                        self.replacing(&state, batch, &ids, rows).await?
                    };
                attempt.edit.iter_mut().for_each(|edit| edit.is_tallied = *is_tallied);
                Ok(attempt)
            }
            Edit::Withdraw(ids) => self.replacing(&state, batch, ids, None).await,
            Edit::Merge(pairs) => Box::pin(self.merging(&state, ingest, pairs)).await,
        }
    }

    /// The attempt to put any `new` rows in the place of the objects that have these `ids`, if `batch`
    /// may do that. They come with the columns in which those objects keep their values.
    async fn replacing<'a>(
        &'a self,
        state: &State,
        batch: &Pending<'a>,
        ids: &IdList,
        new: Option<(&Sorted, &[usize])>,
    ) -> Result<Attempt<'a>> {
        let (ingest, name) = (batch.ingest, &batch.ingest.catalog);
        let (runs, kept) = new.map_or((&[][..], &[][..]), |(new, kept)| (&new.runs, kept));
        let objects = state.catalogs.get(name);
        // If a plain radius has begun the companion meanwhile, the ledger refuses this attempt.
        let last_kept = kept.last().filter(|_| objects.is_some_and(Catalog::is_tallied));
        let columns = Vec::from_iter(0..=last_kept.copied().unwrap_or(2));
        let found = match objects {
            Some(objects) => {
                self.rows_with_ids((state, objects), (ids, Default::default()), &columns).await?
            }
            None => Vec::new(),
        };
        let (in_use, sought) = (ids_in(&found), ids.column()?);
        let sought = sought.as_primitive::<Int64Type>().values();
        let absent = sought.iter().filter(|id| in_use.binary_search(id).is_err());
        let absent = absent.map(|&id| Ids::only(id)).fold(Ids::NONE, Ids::spanning);
        let edit = Some(ObjectEdit { absent, ..edit_of(state, name, &found, runs)? });
        let (withdrawal, tombstones) = match (ingest.withdraws, objects, in_use.first()) {
            (Withdraws::Nothing, _, Some(&id)) => return Err(id_in_use(name, id)),
            (Withdraws::Nothing, ..) => {
                self.check_none_was_withdrawn(state, name, sought).await?;
                (None, None)
            }
            (_, None, _) => (Some(Withdrawal::default()), None),
            (_, Some(objects), _) => {
                let hidden = found.iter().map(as_hidden).collect::<Result<_>>()?;
                let (withdrawal, staging) =
                    self.stage_tombstones(ingest, ids, (objects, hidden)).await?;
                (Some(withdrawal), staging)
            }
        };
        let mut rows = None;
        if let Some((sorted, kept)) = new.filter(|_| !kept.is_empty()) {
            let mut completed = None;
            if let Some((first, _)) = found.first().zip(last_kept) {
                let stored = concat_batches(first.schema_ref(), &found).map_err(Error::internal)?;
                let (replaced, kept) = (Replaced::new(stored), kept.to_vec());
                completed = Some(sorted.with_runs(move |run| replaced.kept_in(run, &kept)).await?);
            }
            let (sorted, untimed) = (completed.as_ref().unwrap_or(sorted), &mut Stopwatch::start());
            let route = Box::pin(self.stage_alone(ingest, sorted, untimed)).await?;
            rows = Some((route, batch.target.clone()));
        }
        Ok(Attempt { edit, withdrawal, tombstones, rows })
    }
}
