//! Withdrawals and upserts, up to the point where they are committed as any batch is.
//!
//! A withdrawal is a batch of no rows. Both kinds name some ids, whose rows are
//! [looked up](super::look_ups) just before the commit.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use futures::stream::{StreamExt, TryStreamExt};
use skyweave_batch::{Noted, id_type};
use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::{Fingerprint, IdList, State, Target, conflict, is_companion};
use skyweave_protocol::{Ingest, Rows, Stopwatch, Withdraws};
use skyweave_store::batch_bytes;

use super::Writer;
use super::commit::Pending;
use super::object_edits::Edit;
use crate::receipt::Stored;
use crate::sorting::Sorted;

const MOST_IDS: usize = 1_000_000;

/// The ids stay in the batch's record, for those who follow its catalog.
const MOST_BYTES_OF_IDS: usize = 64 << 20;

/// The same `rows`, which end with a refusal as soon as they are more than `ingest` may bring.
pub(super) fn within_limits(ingest: &Ingest, rows: Rows) -> Result<Rows> {
    if ingest.withdraws == Withdraws::Nothing {
        return Ok(rows);
    } else if ingest.part.is_some() {
        return Err(invalid!("a part of a load cannot be an upsert; send each part as a batch"));
    }
    let mut count = 0;
    let within = move |batch: Result<RecordBatch>| {
        count += batch.as_ref().map_or(0, RecordBatch::num_rows);
        if count > MOST_IDS { Err(too_many()) } else { batch }
    };
    Ok(Rows { batches: rows.batches.map(within).boxed(), ..rows })
}

fn too_many() -> Error {
    invalid!(
        "a withdrawal or an upsert takes up to {MOST_IDS} ids, of {} MiB in all; divide it among several calls",
        MOST_BYTES_OF_IDS >> 20
    )
}

/// The ids of an upsert or a seed that has these `sorted` rows.
pub(super) async fn ids_of(sorted: &Sorted) -> Result<IdList> {
    let (runs, column) = (sorted.runs.clone(), sorted.layout.id);
    // A large region has several rows.
    let may_repeat = sorted.layout.is_set_of_regions();
    let list = move || {
        let columns = runs.iter().map(|run| run.column(column)).collect::<Result<Vec<_>>>()?;
        let ids = IdList::of(&columns)?;
        if ids.bytes() > MOST_BYTES_OF_IDS {
            return Err(too_many());
        } else if may_repeat
            || ids.column()?.len() == columns.iter().map(|it| it.len()).sum::<usize>()
        {
            return Ok(ids);
        }
        let (texts, mut seen) = (columns.iter().map(as_text), HashSet::new());
        let texts = texts.collect::<Result<Vec<_>>>()?;
        let twice = texts.iter().flat_map(each_text).find(|&id| !seen.insert(id));
        Err(invalid!(
            "the id {:.80} is in the table twice, and only one row can be kept for it; leave out the one that is not wanted",
            twice.unwrap_or_default()
        ))
    };
    sorted.lane.compute(list).await
}

/// Succeeds if all the ids that are `sought` in `catalog` have been `found`.
pub(super) fn check_all_found(catalog: &str, sought: &IdList, found: &IdList) -> Result<()> {
    if sought == found {
        return Ok(());
    }
    let (sought, found) = (as_text(&sought.column()?)?, as_text(&found.column()?)?);
    let known: HashSet<_> = each_text(&found).collect();
    let first = each_text(&sought).find(|id| !known.contains(id));
    Err(unknown_ids(catalog, first.unwrap_or_default(), sought.len() - found.len()))
}

fn unknown_ids(catalog: &str, first: &str, count: usize) -> Error {
    let others =
        if count > 1 { format!(", or {} more of these", count - 1) } else { String::new() };
    Error::NotFound(format!(
        "nothing was withdrawn, for no row of catalog '{catalog}' has the id {first:.80}{others}; check the ids"
    ))
}

pub(super) fn as_text(ids: &ArrayRef) -> Result<ArrayRef> {
    cast(ids, &DataType::Utf8).map_err(Error::internal)
}

pub(super) fn each_text(texts: &ArrayRef) -> impl Iterator<Item = &str> {
    texts.as_string::<i32>().iter().flatten()
}

/// The ids that a user has `given`, in the type that `catalog` has them in. A command line has only text.
fn as_stored(given: &ArrayRef, (catalog, kind): (&str, &DataType)) -> Result<ArrayRef> {
    if given.logical_null_count() > 0 {
        return Err(invalid!("one of the ids is null; leave it out"));
    }
    let Some(own) = id_type(given.data_type()) else {
        return Err(invalid!("the ids are {}; give integers or strings", given.data_type()));
    };
    let given = cast(given, &own).map_err(Error::internal)?;
    let ids = cast(&given, kind).map_err(Error::internal)?;
    let Some(odd) = (0..ids.len()).find(|&row| ids.is_null(row)) else { return Ok(ids) };
    let texts = as_text(&given)?;
    match texts.as_string::<i32>().value(odd) {
        text if text.parse::<i128>().is_ok() => Err(unknown_ids(catalog, text, 1)),
        text => {
            Err(invalid!("'{text:.80}' is no integer, as the ids of '{catalog}' are; check it"))
        }
    }
}

impl Writer {
    /// Commits the withdrawal of the ids that are the only column of `rows`, unless it is there already.
    pub(super) async fn withdraw(
        self: &Arc<Self>,
        ingest: &Ingest,
        rows: Rows,
        stopwatch: &mut Stopwatch,
    ) -> Result<Stored> {
        let name = &ingest.catalog;
        let is_plain =
            ingest.matches.is_empty() && ingest.replaces.is_empty() && ingest.associate.is_none();
        let mut bytes = 0;
        let only_column = move |batch: Result<RecordBatch>| {
            bytes += batch.as_ref().map_or(0, batch_bytes);
            match batch?.columns() {
                _ if bytes > 2 * MOST_BYTES_OF_IDS => Err(too_many()),
                [ids] if is_plain => Ok(ids.clone()),
                _ => Err(invalid!("a withdrawal takes one column of ids, and nothing else")),
            }
        };
        let given: Vec<ArrayRef> = rows.batches.map(only_column).try_collect().await?;

        let state = self.state_to_withdraw_from(ingest).await?;
        let catalog = state.catalogs.at(name, state.version())?;
        let (own_name, layout) = (name.clone(), catalog.layout.clone());
        let list = move || {
            let stored = (&*own_name, layout.schema.field(layout.id).data_type());
            let each = given.iter().filter(|ids| !ids.is_empty()).map(|ids| as_stored(ids, stored));
            IdList::of(&each.collect::<Result<Vec<_>>>()?)
        };
        let ids = self.view.workers.lane(false).compute(list).await?;
        if ids.bytes() > MOST_BYTES_OF_IDS {
            return Err(too_many());
        }
        let fingerprint = Fingerprint { rows: 0, hash: ids.hash(), ids: ids.range()? };
        self.commit_without_rows(ingest, (state, fingerprint), Edit::Withdraw(ids), stopwatch).await
    }

    /// The latest state, with the key of `ingest` looked up, if that may still change its catalog.
    pub(super) async fn state_to_withdraw_from(&self, ingest: &Ingest) -> Result<State> {
        let Ingest { catalog: name, key, as_of, .. } = ingest;
        let state = self.view.roster.latest().await?;
        state.check_has_reached(*as_of)?;
        state.check_attempt(name, key, None, *as_of)?;
        state.catalogs.check_name(name, false)?;
        self.view.keys.recall_batch(state, (name, key, &[])).await
    }

    /// Commits an `edit` for which its sender has brought no rows, unless `state` has its `fingerprint` under its key.
    pub(super) async fn commit_without_rows(
        self: &Arc<Self>,
        ingest: &Ingest,
        (state, fingerprint): (State, Fingerprint),
        edit: Edit<'_>,
        stopwatch: &mut Stopwatch,
    ) -> Result<Stored> {
        let Ingest { catalog: name, key, .. } = ingest;
        let catalog = state.catalogs.at(name, state.version())?;
        match state.catalogs.earlier(name, key, None)? {
            Some((version, stored)) if stored == fingerprint => {
                state.catalogs.check_has_withdrawn((name, key), true)?;
                return Ok(Stored::new(state.clone(), version, stored.rows));
            }
            None if !ingest.must_repeat => {}
            _ => return Err(conflict(name, key)),
        }

        // With no rows, it fits whichever columns the catalog has by its turn.
        let ingest = &Ingest { may_evolve: true, ..ingest.clone() };
        let (target, seen) = (
            Target::Existing(catalog.created, state.version()),
            Noted::of_all(catalog.layout.key(), []),
        );
        let batch = Pending::new(ingest, target, fingerprint, &seen);
        let route = self.stage_nothing(ingest, &state).await?;
        match edit {
            Edit::Withdraw(ids) if !is_companion(name) => {
                self.commit(batch.withdrawing(ids), route, stopwatch).await
            }
            edit => Box::pin(self.commit_edit((batch, edit), route, stopwatch)).await,
        }
    }
}
