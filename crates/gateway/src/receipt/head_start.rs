//! Searching for a group's pairs before it is committed, so that its senders need not wait for that.
//!
//! The search is of the rows that the gateway knows of when the group leaves, and its batches are
//! given the next versions for the time being. After the commit, that work stands unless a catalog
//! has changed in some other way than by gaining rows. What it has gained is then searched as well.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::datatypes::UInt64Type;
use futures::future::{BoxFuture, FutureExt};
use skyweave_error::{Error, Result};
use skyweave_ledger::{Commit, Match, Numbering, State, Version, Versions};
use skyweave_query::Task;
use skyweave_runtime::workers::start;
use skyweave_store::batch_bytes;

use super::Receipts;
use super::group_matches::{Asked, Searches};
use super::left::Left;
use super::search::{Found, Search};
use crate::sharing::Holding;

/// A search that is under way. Dropping this stops it.
pub(crate) type HeadStart = BoxFuture<'static, Result<Earlier>>;

/// What a head start has found.
#[derive(Default)]
pub(crate) struct Earlier {
    /// The state that it searched.
    state: Option<State>,
    catalog: String,
    tables: Vec<(Match, Arc<Task>, Found)>,
    _held: Option<Holding>,
}

impl Receipts {
    /// Begins to find the pairs of these `batches` of `catalog`, whose `log` segment is yet to be stored.
    /// If it has a column for `objects`, no table that reads that can be begun.
    pub(crate) fn start_early<'a>(
        self: &Arc<Self>,
        catalog: &str,
        (log, objects): (&RecordBatch, Option<usize>),
        batches: impl Iterator<Item = &'a Commit>,
    ) -> Option<HeadStart> {
        let (state, mut asked) = (self.view.roster.ledger.known(), Asked(Vec::new()));
        let first = Version(state.version().0 + 1);
        for (version, commit) in (first.0..).zip(batches) {
            let searched = commit.matches.iter().filter(|wanted| wanted.within.is_none());
            searched.for_each(|wanted| asked.add(wanted, Version(version), ()));
        }
        asked.keep_commonest();
        if asked.0.is_empty() {
            return None;
        }
        let (receipts, catalog) = (self.clone(), catalog.to_owned());
        let mut left = Left::counted_from(first, log.columns().to_vec());
        let search = async move {
            let (ticket, mut tables) = (receipts.desk.issue_for_receipt(None), Vec::new());
            let mut searches = Searches::new(&receipts, &state, ticket.clone());
            for (wanted, askers) in asked.0 {
                let (versions, at) = (askers.into_keys().collect(), (&state, state.version()));
                if let Ok(search) = receipts.search_for((&catalog, &wanted), versions, at).await
                    && search.task.can_be_parted()
                    && objects.is_none_or(|of| !search.task.columns_carried().contains(&of))
                {
                    tables.push((wanted, search.task.clone(), None));
                    searches.add(tables.len() - 1, &mut left, search).await;
                }
            }
            // Others may be waiting for that room, and the commit may take long.
            let (found, _) = searches.make().await?;
            let Some(held) = ticket.hold_rows(found.values().flatten().map(batch_bytes).sum())
            else {
                return Ok(Earlier::default());
            };
            found.into_iter().for_each(|(number, answers)| tables[number].2 = Some(answers));
            Ok(Earlier { state: Some(state), catalog, tables, _held: Some(held) })
        };
        Some(start(search).boxed())
    }
}

impl Earlier {
    /// The answers so far for the table that is `wanted`, whose `search` is narrowed to the rows that
    /// they do not cover. None if the table has proved too large. The group is in `state`, with this `numbering`.
    pub(super) fn take(
        &mut self,
        wanted: &Match,
        search: &mut Search,
        (state, numbering): (&State, &Numbering),
    ) -> Result<Found> {
        let table = self.tables.iter_mut().find(|(of, ..)| of == wanted);
        let stands = |(before, (_, task, _)): &(&State, &mut (Match, Arc<Task>, Found))| {
            let mut layouts = task.binding().layouts.iter().zip(&search.task.binding().layouts);
            layouts.all(|(then, now)| Arc::ptr_eq(then, now))
                && has_only_gained_rows([&self.catalog, &wanted.catalog], [before, state], search)
        };
        let Some((before, (_, task, found))) = self.state.as_ref().zip(table).filter(stands) else {
            return Ok(Some(Vec::new()));
        };
        let first = Version(before.version().0 + 1);
        search.right.versions = Versions { oldest: first, ..search.right.versions };
        search.is_supplement = true;
        let column = task.schema().fields().len() - 1;
        let renumber = |pairs| with_true_versions(pairs, column, (first, numbering));
        found.take().map(|all| all.into_iter().map(renumber).collect()).transpose()
    }
}

/// Whether the catalogs with these `names`, as `search` has them `after` the commit, are those of `before` with more rows.
fn has_only_gained_rows(names: [&str; 2], [before, after]: [&State; 2], search: &Search) -> bool {
    let (then, now) = (before.version(), search.right.versions.newest);
    let both = |name| before.catalogs.at(name, then).ok().zip(after.catalogs.at(name, now).ok());
    let [Some(left), Some(right)] = names.map(both) else { return false };
    // How far the search of moving rows reaches depends on the fastest and vaguest rows of both.
    let is_plain = search.task.plain_radius().is_some();
    [left, right].iter().all(|(old, new)| {
        old.id() == new.id() && (is_plain || old.shapes.extremes == new.shapes.extremes)
    }) && before.cluster == after.cluster
        && then < search.versions[0]
        && after.calendar.horizon <= then
        && right.1.has_only_gained(then, now)
}

/// `pairs` with the versions that their left rows' batches got, in the `column` where those were
/// counted from the `first`. A batch that was not stored gets version 0, for which nobody asks.
fn with_true_versions(
    pairs: RecordBatch,
    column: usize,
    (first, numbering): (Version, &Numbering),
) -> Result<RecordBatch> {
    let (schema, mut columns, _) = pairs.into_parts();
    let version = |counted: u64| numbering.version(counted - first.0).unwrap_or_default().0;
    let versions = columns[column].as_primitive::<UInt64Type>().unary::<_, UInt64Type>(version);
    columns[column] = Arc::new(versions) as ArrayRef;
    RecordBatch::try_new(schema, columns).map_err(Error::internal)
}
