//! Finding the rows that a commit withdraws.
//!
//! The ledger refuses the commit if a batch has come since the look-up that may have any of its ids.
//! The gateway then mends what it has [found](super::found_rows): it searches only the new batches,
//! and learns from the ledger which rows have gone. Only that takes a [turn](super::turns). The
//! first look-up, which may take long, holds nobody up.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::compute::filter;
use futures::stream::{self, StreamExt, TryStreamExt};
use skyweave_error::{Error, Result, Stale, invalid};
use skyweave_ledger::{
    Alteration, Catalog, IdList, Ids, Layout, Snapshot, State, Version, Versions, Withdrawal,
};
use skyweave_protocol::Ingest;
use skyweave_query::{Plan, Task};
use tokio::time::Instant;

use super::Writer;
use super::commit::Pending;
use super::found_rows::{Amendments, Found, are_among};
use super::turns::Contender;
use crate::receipt::Stored;
use crate::replication::staging::Staging;

/// Each request names all the ids of its search, so many are divided among several.
/// These take turns, because a node keeps only the task that it compiled last.
pub(super) const IDS_PER_SEARCH: usize = 1 << 16;

/// Many rows may share an id. Their tombstones are all in memory, at some 100 bytes each.
const MOST_ROWS: usize = 4_000_000;

/// The records of the batches that have come since a look-up are read so many at a time.
const RECORDS_PER_PAGE: usize = 512;

/// What the attempts at one commit have found so far.
#[derive(Default)]
pub(super) struct LookUp<'a> {
    found: Found,
    /// Whether that is to be mended. Otherwise the last attempt had no rows to look for.
    has_searched: bool,
    contender: Option<Contender<'a>>,
}

impl LookUp<'_> {
    /// Notes the `verdict` on an attempt, and fails if the call should give up.
    pub(super) fn note(&mut self, verdict: &Result<Stored>) -> Result<()> {
        self.found.stagings.iter().for_each(|staging| note_verdict(staging, verdict));
        match (&mut self.contender, verdict.as_ref().err().and_then(Error::what_is_stale)) {
            (Some(contender), Some(Stale::Rows)) => contender.note_defeat(Vec::new()),
            _ => Ok(()),
        }
    }
}

/// Whether rows that were found in `catalog` at one version can be mended to be those of a later one.
fn can_be_mended(catalog: &Catalog, after: Version, through: Version) -> bool {
    use Alteration::*;
    catalog.alterations(after, through).all(|alteration| match alteration {
        // A merge changes neither ids nor positions.
        Gained | Withdrawn | Retracted | Merged => true,
        Created | Columns | Superseded => false,
    })
}

/// Those of some `ids` that are also among the `listed`.
fn shared_ids(ids: &IdList, listed: &ArrayRef) -> Result<ArrayRef> {
    let ids = ids.column()?;
    filter(&ids, &are_among(&ids, listed)?.into()).map_err(Error::internal)
}

/// Notes the `verdict` on an entry that named the tombstones in `staging`.
pub(super) fn note_verdict(staging: &Staging, verdict: &Result<Stored>) {
    match verdict {
        Ok(stored) => staging.note_committed(stored.state.position),
        Err(refusal) if refusal.what_is_stale().is_some() => staging.note_refused(),
        Err(_) => {}
    }
}

impl Writer {
    /// The rows of `catalog` that have any of these `ids` in `state`, and are of versions after `since`.
    /// They have these `columns`, and then their keys, their places and their versions.
    pub(super) async fn rows_with_ids(
        &self,
        (state, catalog): (&State, &Catalog),
        sought: (&IdList, Version),
        columns: &[usize],
    ) -> Result<Vec<RecordBatch>> {
        let shown = |range| state.catalogs.rows_having(catalog, range, state.version());
        self.rows_among((state, catalog), shown, sought, columns).await
    }

    /// The same among the rows that `having` gives for a range of ids.
    pub(super) async fn rows_among(
        &self,
        (state, catalog): (&State, &Catalog),
        having: impl Fn(Ids) -> Snapshot,
        (ids, since): (&IdList, Version),
        columns: &[usize],
    ) -> Result<Vec<RecordBatch>> {
        let (ids, ticket) = (ids.column()?, self.desk.issue_for_receipt(None));
        let search = async |ids: ArrayRef| {
            let (name, layout) = (catalog.name.clone(), catalog.layout.clone());
            let columns = columns.to_vec();
            let compile = move || {
                let ids = IdList::of(&[ids])?;
                Ok((ids.range()?, Arc::new(Task::looking_up((&name, &layout), ids, &columns)?)))
            };
            let (range, task) = self.view.workers.lane(false).compute(compile).await?;
            let mut rows = having(range);
            let later = Versions { oldest: Version(since.0 + 1), newest: state.version() };
            let Some(versions) = rows.versions.shared_with(later) else {
                return Ok::<_, Error>(stream::empty().boxed());
            };
            rows.versions = versions;
            let plan = Plan { task, tiling: state.tiling.clone(), sources: vec![rows] };
            let cells = plan.cells();
            Ok(self.reader.dispatch(self.reader.job(plan, state, ticket.clone()), cells))
        };
        let (mut found, mut count) = (Vec::new(), 0);
        for first in (0..ids.len()).step_by(IDS_PER_SEARCH) {
            let mut replies =
                search(ids.slice(first, IDS_PER_SEARCH.min(ids.len() - first))).await?;
            while let Some(reply) = replies.try_next().await? {
                count += reply.rows as usize;
                found.extend(reply.batches);
                if count > MOST_ROWS {
                    return Err(invalid!(
                        "these ids have over {MOST_ROWS} rows; name fewer at once, or retract their batches"
                    ));
                }
            }
        }
        Ok(found)
    }

    /// What the next attempt at `batch` is to withdraw, which are the rows that have the ids that are
    /// `sought`. This waits for its turn, and gives None if the attempt has lost already.
    pub(super) async fn look_up_in_turn<'a>(
        &'a self,
        batch: &Pending<'_>,
        sought: &IdList,
        so_far: &mut LookUp<'a>,
    ) -> Result<Option<Arc<Withdrawal>>> {
        let (name, is_first) = (&batch.ingest.catalog, so_far.contender.is_none());
        let mut contender = match so_far.contender.take() {
            Some(contender) => contender,
            None => {
                let began = Instant::now();
                self.look_up(batch, sought, so_far).await?;
                let (range, took) = (so_far.found.withdrawal.sought, began.elapsed());
                Contender::enter_for_rows(self, name, range, took).await
            }
        };
        contender.await_turn().await?;
        let is_outdated = |LookUp { found, has_searched, .. }: &LookUp<'_>| {
            let state = self.view.roster.ledger.known();
            *has_searched && state.may_have_outdated(name, &found.withdrawal)
        };
        if !is_first || is_outdated(so_far) {
            self.look_up(batch, sought, so_far).await?;
        }
        // An entry may have many megabytes of ids, so one that is sure to be void is not proposed.
        let has_lost = is_outdated(so_far);
        let contender = so_far.contender.insert(contender);
        if has_lost {
            return contender.note_defeat(Vec::new()).map(|()| None);
        }
        so_far.found.stagings.iter().for_each(|staging| staging.note_proposed());
        Ok(Some(Withdrawal { turn: contender.turn.id, ..so_far.found.withdrawal.clone() }.into()))
    }

    /// Brings what has been found `so_far` up to the latest version.
    async fn look_up(
        &self,
        batch: &Pending<'_>,
        sought: &IdList,
        so_far: &mut LookUp<'_>,
    ) -> Result<()> {
        let Ingest { catalog: name, key, as_of, .. } = batch.ingest;
        let state = self.view.roster.latest().await?;
        state.check_attempt(name, key, None, *as_of)?;
        let state = self.view.keys.recall_batch(state, (name, key, &[])).await?;
        let is_key_used = state.catalogs.earlier(name, key, None)?.is_some();
        // If the key is in use, the ledger only says whether this is the same.
        let catalog = state.catalogs.get(name).filter(|_| !is_key_used);
        let earlier = Some(std::mem::take(&mut so_far.found)).filter(|_| so_far.has_searched);
        so_far.has_searched = catalog.is_some();
        if let Some(catalog) = catalog {
            catalog.check_has_positions()?;
            catalog.check_keeps_ids(state.catalogs.layout_of(name, &batch.target)?, true)?;
            let earlier = earlier
                .filter(|of| can_be_mended(catalog, of.withdrawal.looked_at, state.version()));
            let last = earlier.as_ref().map(|of| &of.withdrawal);
            let amendments = self.amendments((&state, catalog), sought, last).await?;
            so_far.found = match earlier {
                Some(found) if amendments.is_empty() && found.is_safe_in(&state) => found,
                earlier => {
                    let (call, earlier) = ((batch.ingest, sought), earlier.unwrap_or_default());
                    Box::pin(self.amend(call, catalog, earlier, amendments)).await?
                }
            };
        }
        let withdrawal = &mut so_far.found.withdrawal;
        (withdrawal.looked_at, withdrawal.sought) = (state.version(), sought.range()?);
        Ok(())
    }

    /// How the rows of `catalog` that have the ids that are `sought` differ from those of the `last` look-up.
    async fn amendments(
        &self,
        of @ (_, catalog): (&State, &Catalog),
        sought: &IdList,
        last: Option<&Withdrawal>,
    ) -> Result<Amendments> {
        let Layout { id, ra, dec, .. } = *catalog.layout;
        let since = last.map_or(Version(0), |last| last.looked_at);
        let new = self.rows_with_ids(of, (sought, since), &[id, ra, dec]).await?;
        let Some(last) = last else { return Ok(Amendments { new, ..Amendments::default() }) };
        let batches = last.rows_by_batch.iter().map(|&(batch, _)| batch);
        let retracted = batches.filter(|&batch| catalog.is_retracted(batch)).collect();
        Ok(Amendments { new, retracted, withdrawn: self.withdrawn_since(of, last).await? })
    }

    /// Those of the ids of the `last` look-up whose rows other calls have withdrawn since.
    async fn withdrawn_since(
        &self,
        (state, catalog): (&State, &Catalog),
        last: &Withdrawal,
    ) -> Result<IdList> {
        let (mut after, mut withdrawn) = (last.looked_at, IdList::default());
        while !last.ids.is_empty() && catalog.has_withdrawn_after(after) {
            let page = self.view.keys.next_records(state, catalog, after, RECORDS_PER_PAGE).await?;
            let Some(newest) = page.last() else { break };
            after = newest.batch.version;
            let ours = last.ids.clone();
            let add = move || {
                let (ours, lists) =
                    (ours.column()?, page.iter().flat_map(|of| &of.batch.hidden.ids));
                let shared = lists.map(|ids| shared_ids(ids, &ours));
                IdList::of(&shared.chain([withdrawn.column()]).collect::<Result<Vec<_>>>()?)
            };
            withdrawn = self.view.workers.lane(false).compute(add).await?;
        }
        Ok(withdrawn)
    }
}
