//! Finding the rows that a commit withdraws, and staging their tombstones.
//!
//! The ledger refuses the commit if a batch has come since the look-up that may have any of its ids.
//! The gateway then looks again, and only at the new batches if no rows have gone meanwhile. A busy
//! catalog could refuse it for ever, so after a few defeats it reserves the ids for a moment.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::compute::concat_batches;
use arrow::datatypes::UInt64Type;
use futures::stream::{self, StreamExt, TryStreamExt};
use skyweave_batch::tombstones_for;
use skyweave_error::{Error, Result, Stale, invalid};
use skyweave_ledger::{
    Catalog, Entry, IdList, Ids, Layout, Reservation, Snapshot, State, Version, Versions,
    Withdrawal,
};
use skyweave_protocol::{Ingest, Stopwatch, Withdraws};
use skyweave_query::{Plan, Task};
use skyweave_store::fresh_id;
use tokio::time::{Instant, sleep};

use super::Writer;
use super::commit::Pending;
use super::withdrawing::check_all_found;
use crate::receipt::Stored;
use crate::replication::staging::Staging;

/// Each request names all the ids of its search, so many are divided among several.
/// These take turns, because a node keeps only the task that it compiled last.
pub(super) const IDS_PER_SEARCH: usize = 1 << 16;

/// Many rows may share an id. Their tombstones are all in memory, at some 100 bytes each.
const MOST_ROWS: usize = 4_000_000;

/// Other batches wait for a reservation, so it is made only by a call that has lost so often.
const DEFEATS_BEFORE_RESERVING: usize = 2;

/// A reservation that has stood for this long is taken to be that of a gateway which has died.
const LONGEST_RESERVATION: Duration = Duration::from_secs(2);
const TIME_BETWEEN_LOOKS: Duration = Duration::from_millis(5);

/// What the attempts at one commit have found so far.
#[derive(Default)]
pub(super) struct LookUp {
    /// The id, RA, declination, key, place and version of each row.
    found: Vec<RecordBatch>,
    /// What the last attempt said of those, and where their tombstones are staged.
    last: Option<(Arc<Withdrawal>, Option<Arc<Staging>>)>,
    defeats: usize,
    pub(super) reservation: Option<Reservation>,
}

impl LookUp {
    /// Notes the `verdict` on an attempt.
    pub(super) fn note(&mut self, verdict: &Result<Stored>) {
        let stale = verdict.as_ref().err().and_then(Error::what_is_stale);
        self.defeats += usize::from(stale == Some(Stale::Rows));
        if let Some((_, Some(staging))) = &self.last {
            note_verdict(staging, verdict);
        }
    }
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

    /// What the next attempt at `batch` is to withdraw, which are the rows that have the ids that are `sought`.
    pub(super) async fn look_up(
        &self,
        batch: &Pending<'_>,
        sought: &IdList,
        so_far: &mut LookUp,
    ) -> Result<Arc<Withdrawal>> {
        let (Ingest { catalog: name, key, as_of, .. }, range) = (batch.ingest, sought.range()?);
        if so_far.defeats >= DEFEATS_BEFORE_RESERVING {
            self.reserve(name, range, so_far).await?;
        }
        let state = self.view.roster.latest().await?;
        state.check_attempt(name, key, None, *as_of)?;
        let state = self.view.keys.recall_batch(state, (name, key, &[])).await?;
        let (looked_at, reservation) =
            (state.version(), so_far.reservation.map_or(0, |of| of.number));
        let nothing = Withdrawal { looked_at, sought: range, reservation, ..Withdrawal::default() };
        let is_key_used = state.catalogs.earlier(name, key, None)?.is_some();
        // If the key is in use, the ledger only says whether this is the same.
        let Some(catalog) = state.catalogs.get(name).filter(|_| !is_key_used) else {
            so_far.last = None;
            return Ok(nothing.into());
        };
        catalog.check_has_positions()?;
        catalog.check_keeps_ids(state.catalogs.layout_of(name, &batch.target)?, true)?;

        let stands =
            |(last, _): &(Arc<Withdrawal>, _)| catalog.has_only_gained(last.looked_at, looked_at);
        let last = so_far.last.take().filter(stands);
        let since = last.as_ref().map_or(Version(0), |(last, _)| last.looked_at);
        let Layout { id, ra, dec, .. } = *catalog.layout;
        let new = self.rows_with_ids((&state, catalog), (sought, since), &[id, ra, dec]).await?;
        if last.is_none() {
            so_far.found.clear();
        }
        let is_whole = |(last, _): &(Arc<Withdrawal>, _)| {
            let mut copies = last.tombstones.iter().map(|segment| &segment.holders);
            new.is_empty() && copies.all(|holders| state.are_safe(holders, last.since))
        };
        let (found, staging) = match last.filter(is_whole) {
            Some((last, staging)) => (Arc::unwrap_or_clone(last), staging),
            None => {
                so_far.found.extend(new);
                let rows = (catalog, so_far.found.clone());
                Box::pin(self.stage_tombstones(batch.ingest, sought, rows)).await?
            }
        };
        staging.iter().for_each(|staging| staging.note_proposed());
        let withdrawal = Arc::new(Withdrawal { looked_at, sought: range, reservation, ..found });
        Ok(so_far.last.insert((withdrawal, staging)).0.clone())
    }

    /// Stages the tombstones of the rows of `catalog` that were `found` for the ids that are `sought`.
    pub(super) async fn stage_tombstones(
        &self,
        ingest: &Ingest,
        sought: &IdList,
        (catalog, found): (&Catalog, Vec<RecordBatch>),
    ) -> Result<(Withdrawal, Option<Arc<Staging>>)> {
        let (layout, name) = (catalog.layout.clone(), catalog.name.clone());
        let required = (ingest.withdraws == Withdraws::Listed).then(|| sought.clone());
        let make = move || {
            let ids = IdList::of(&Vec::from_iter(found.iter().map(|rows| rows.column(0).clone())))?;
            required.iter().try_for_each(|sought| check_all_found(&name, sought, &ids))?;
            let Some(first) = found.first() else { return Ok(None) };
            let rows = concat_batches(first.schema_ref(), &found).map_err(Error::internal)?;
            let mut by_batch = BTreeMap::<Version, u64>::new();
            for &version in rows.column(5).as_primitive::<UInt64Type>().values() {
                *by_batch.entry(Version(version)).or_default() += 1;
            }
            Ok(Some((ids, Vec::from_iter(by_batch), tombstones_for(rows.columns(), &layout)?)))
        };
        let Some((ids, rows_by_batch, run)) = self.view.workers.lane(false).compute(make).await?
        else {
            return Ok(Default::default());
        };
        let rows = rows_by_batch.iter().map(|(_, rows)| rows).sum();
        let sorted = self.sorter.as_sorted(run, rows, catalog.layout.of_tombstones());
        let (state, untimed) = (self.view.roster.ledger.known(), &mut Stopwatch::start());
        let (staging, tombstones, _) =
            self.stage_in_cells((ingest, &sorted), state, true, untimed).await?;
        let (epoch, since) = (staging.lease.epoch, staging.since);
        let staged =
            Withdrawal { ids, rows_by_batch, tombstones, epoch, since, ..Withdrawal::default() };
        Ok((staged, Some(staging)))
    }

    /// Reserves these `ids` of the catalog called `name`, once no other call has a reservation there.
    async fn reserve(&self, name: &str, ids: Ids, so_far: &mut LookUp) -> Result<()> {
        let number =
            so_far.reservation.map_or_else(|| fresh_id().as_u64_pair().1, |own| own.number);
        loop {
            let state = self.await_reservation(name, Ids::ANY, Some(number)).await?;
            let is_free = state.reservation_of(name, Ids::ANY).is_none();
            let Some(catalog) = state.catalogs.get(name).filter(|_| is_free) else { return Ok(()) };
            let own = so_far.reservation.insert(Reservation { catalog: catalog.id(), number, ids });
            match self.view.roster.record(&Entry::Reserve(*own)).await {
                Err(refusal) if refusal.what_is_stale() == Some(Stale::Rows) => {}
                reserved => return reserved.map(drop),
            }
        }
    }

    /// Waits until none of these `ids` of the catalog called `name` is reserved, unless under its `own` number.
    async fn await_reservation(&self, name: &str, ids: Ids, own: Option<u64>) -> Result<State> {
        let (mut state, mut seen) = (self.view.roster.ledger.known(), None);
        while let Some(other) = state.reservation_of(name, ids).filter(|of| Some(of.number) != own)
        {
            seen.take_if(|(number, _)| *number != other.number);
            if seen.get_or_insert((other.number, Instant::now())).1.elapsed() > LONGEST_RESERVATION
            {
                self.end_reservation(other).await;
            }
            sleep(TIME_BETWEEN_LOOKS).await;
            state = self.view.roster.latest().await?;
        }
        Ok(state)
    }

    /// Waits for whichever other call has reserved any ids of `batch`.
    pub(super) async fn give_way(&self, batch: &Pending<'_>, so_far: &LookUp) -> Result<()> {
        let (ids, own) = (batch.commit.fingerprint.ids, so_far.reservation.map(|own| own.number));
        self.await_reservation(&batch.ingest.catalog, ids, own).await.map(drop)
    }

    /// Ends the reservation of a call that is over, unless its commit has done so.
    pub(super) async fn end_own_reservation(&self, name: &str, own: Reservation) {
        if self.view.roster.ledger.known().reservation_of(name, Ids::ANY) == Some(own) {
            self.end_reservation(own).await;
        }
    }

    /// If this fails, whoever meets the reservation next will end it.
    async fn end_reservation(&self, reservation: Reservation) {
        let ended = Entry::Reserve(Reservation { ids: Ids::NONE, ..reservation });
        drop(self.view.roster.record(&ended).await);
    }
}
