//! Receipts. Their matches are a query of the batch at its own version, so they never change.

mod asking;
pub(crate) mod group_matches;
pub(crate) mod head_start;
pub(crate) mod left;
mod radii;
pub(crate) mod search;
mod tables;
mod tail;
pub(crate) mod tasks;
mod waits;

use std::sync::Arc;

use arrow::datatypes::Schema;
use futures::FutureExt;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use skyweave_error::{Error, Result};
use skyweave_ledger::{Batch, Catalog, Load, MatchList, State, Version};
use skyweave_protocol::{
    Acknowledgement, Ingest, Matches, Objects, Receipt, Sequel, Stopwatch, Timings,
};
use skyweave_sky::Cell;

use self::group_matches::SharedPairs;
use self::tables::{Finding, Tables};
use self::tail::Tail;
use self::tasks::Tasks;
pub(crate) use self::waits::Wait;
use self::waits::Waits;
use crate::read::Reader;
use crate::sharing::{Admitted, Desk};
use crate::view::View;
use crate::view::names::catalog_for_batch;

/// For each of a batch's matches, the cells whose left rows' pairs its sender has already, in order.
pub(crate) type Settled<'a> = &'a [&'a [Cell]];

/// A call that brings a batch, from its arrival until the last of its pairs has been read.
pub(crate) struct Arrival {
    pub(crate) stopwatch: Stopwatch,
    wait: Wait,
    place: Admitted,
}

/// A batch, or a part of one, that the ledger has.
pub(crate) struct Stored {
    /// A state that has it, or had.
    pub(crate) state: State,
    /// The first version that has it.
    pub(crate) version: Version,
    pub(crate) rows: u64,
    /// For each of its matches, the pairs that its group is finding. It is empty if it had no group.
    pub(crate) shared: Vec<SharedPairs>,
    /// The objects of its rows, if they have just been worked out.
    pub(crate) objects: Option<Objects>,
    /// Whether the gateway's log has had a line for its group, which does for all the batches.
    pub(crate) has_line: bool,
}

impl Stored {
    pub(crate) fn new(state: State, version: Version, rows: u64) -> Self {
        Self { state, version, rows, shared: Vec::new(), objects: None, has_line: false }
    }
}

impl Arrival {
    /// That of a batch which has just been given a `place`, after its `wait` began.
    pub(crate) fn new(wait: Wait, place: Admitted) -> Self {
        Self { stopwatch: Stopwatch::start(), wait, place }
    }
}

pub(crate) struct Receipts {
    view: Arc<View>,
    desk: Arc<Desk>,
    reader: Arc<Reader>,
    tail: Tail,
    tasks: Tasks,
    radii: radii::Radii,
    waits: Waits,
}

impl Receipts {
    pub(crate) fn new(view: Arc<View>, desk: Arc<Desk>, reader: Arc<Reader>) -> Self {
        let tail = Tail::new(view.settings.limits.tail_bytes);
        Self {
            view,
            desk,
            reader,
            tail,
            tasks: Tasks::default(),
            radii: Default::default(),
            waits: Waits::default(),
        }
    }

    /// Acknowledges a batch that is stored. Its pairs follow, but for those that are `settled`.
    pub(crate) async fn acknowledge(
        self: &Arc<Self>,
        ingest: &Ingest,
        mut stored: Stored,
        settled: Settled<'_>,
        Arrival { mut stopwatch, mut wait, place }: Arrival,
    ) -> Result<Acknowledgement> {
        wait.note_stored();
        let _lease = self.view.roster.lease(&stored.state);
        let catalog = (&ingest.catalog[..], stored.version);
        let recalled = self.view.keys.recall_receipt(&stored.state, catalog, &ingest.key).await;
        stored.state = recalled.map_err(although_stored)?;
        let (receipt, tables) = self.receipt_of(ingest, &stored).await.map_err(although_stored)?;
        let receipt = with_digest(receipt, &stored.state).map_err(although_stored)?;
        // A batch with no rows may come before its catalog has any objects.
        let asked =
            ingest.associate.and_then(|_| stored.state.catalogs.called(catalog.0, catalog.1));
        let asked = asked.map(|catalog| Objects::unread(&catalog.layout));
        let objects = stored.objects.take().or(receipt.objects).or(asked);
        let (era, widening) = (self.view.era(&stored.state), place.widening());
        let receipt = Receipt { era, objects, widening, ..receipt };
        let (ticket, Stored { state, shared, has_line, .. }) =
            (self.desk.issue_for_receipt(ingest.author.as_ref()), stored);
        let find = |tables| {
            let (receipts, ticket) = (self.clone(), ticket.clone());
            let settled = settled.iter().map(|cells| cells.to_vec()).collect();
            let pairs =
                Finding { receipts, tables, radii: Vec::new(), settled, state, ticket, _lease }
                    .pairs(shared);
            self.unless_cancelled(ingest, receipt.matches.len(), pairs)
        };
        let pairs = tables.map_or_else(|| stream::empty().boxed(), find);

        let user = ingest.author.as_ref().map(|author| author.user.clone());
        let line = (!has_line).then(|| (user, ingest.catalog.clone(), ingest.key.clone()));
        let receipts = self.clone();
        let Receipt { rows, version, .. } = receipt;
        let finish = async move {
            stopwatch.lap("match");
            let arrived = receipts.waits.end(wait, version);
            let (timings, version) = (stopwatch.finish("skyweave_ingest_seconds"), version.0);
            let machines = receipts.waited_for(arrived, &timings);
            if let Some((user, catalog, key)) = line {
                let (user, waited_for) =
                    (user.as_deref(), machines.as_ref().map(|all| all.join(" ")));
                tracing::info!(user, catalog, key, rows, version, %timings, waited_for, "ingested");
            } else if let Some(machines) = &machines {
                receipts.waits.log_slow(version, &timings, machines);
            }
            Ok(match machines {
                Some(machines) => Sequel::Slow(timings, machines),
                None => Sequel::Timings(timings),
            })
        };
        let rest = ticket.deliver_pairs(pairs.chain(stream::once(finish)).boxed(), place);
        Ok(Acknowledgement { receipt, rest: rest.map_err(although_stored).boxed() })
    }

    /// The `pairs` of so many `tables`. If they are cancelled, the receipt leaves all its tables unread.
    /// An error would only have the client ask for them again.
    fn unless_cancelled(
        self: &Arc<Self>,
        ingest: &Ingest,
        tables: usize,
        pairs: BoxStream<'static, Result<Sequel>>,
    ) -> BoxStream<'static, Result<Sequel>> {
        let (receipts, author) = (self.clone(), ingest.author.clone());
        let (catalog, key) = (ingest.catalog.clone(), ingest.key.clone());
        let work = move || format!("match batch '{key}' of {catalog}");
        let cancelled =
            async move { receipts.desk.until_cancelled(author.as_ref(), work).await }.shared();
        let pairs = pairs.take_until(cancelled.clone());
        let unread = (0..tables).take_while(move |_| cancelled.peek().is_some());
        pairs.chain(stream::iter(unread.map(Sequel::Unanswerable).map(Ok))).boxed()
    }

    /// The receipt of the batch that has `key`, if there is one. Its pairs are left to a query.
    pub(crate) async fn look_up(
        &self,
        state: &State,
        catalog: &str,
        key: &str,
    ) -> Result<Option<Receipt>> {
        let state = &self.view.keys.recall_receipt(state, (catalog, state.version()), key).await?;
        let Some(catalog) = state.catalogs.get(catalog) else { return Ok(None) };
        let Some(batch) = catalog.batch(key)? else { return Ok(None) };
        let (receipt, _) = self.receipt_for(state, catalog, key, batch, &batch.matches).await?;
        with_digest(receipt, state).map(Some)
    }

    /// The receipt for an ingest that has been stored, and the tables that are to follow it.
    async fn receipt_of(
        &self,
        ingest: &Ingest,
        stored: &Stored,
    ) -> Result<(Receipt, Option<Tables>)> {
        let Ingest { catalog: name, key, matches, part, .. } = ingest;
        let &Stored { ref state, version, rows, .. } = stored;
        let catalog = state.catalogs.destination_of(name, version);
        let batch = catalog.map_or(Ok(None), |catalog| catalog.batch(key))?;
        let is_given_up = state.catalogs.was_given_up(name, key, version);
        let batch = batch.filter(|batch| batch.version == version || !is_given_up);
        match (catalog.zip(batch), part) {
            (Some((catalog, batch)), _) => {
                let matches = if matches.is_empty() { &batch.matches } else { matches };
                self.receipt_for(state, catalog, key, batch, matches).await
            }
            (None, Some(part)) => {
                let load = state.catalogs.load(name, key).filter(|load| load.created <= version);
                let parts_awaited = load.map_or(part.count, Load::parts_awaited);
                Ok((Receipt { parts_awaited, ..bare(key, version, rows) }, None))
            }
            (None, None) => Ok((Receipt { has_expired: true, ..bare(key, version, rows) }, None)),
        }
    }

    async fn receipt_for(
        &self,
        state: &State,
        catalog: &Catalog,
        key: &str,
        batch: &Batch,
        matches: &MatchList,
    ) -> Result<(Receipt, Option<Tables>)> {
        let (version, mut tasks) = (batch.version, Vec::new());
        let mut receipt = bare(key, version, batch.fingerprint.rows);
        receipt.has_expired = version < state.calendar.horizon;
        receipt.retracted = catalog.retraction_of(version);
        let companion = state.catalogs.companion(&catalog.name, version);
        receipt.objects = companion.map(|_| Objects {
            may_have_changed: !catalog.shows_as_stored(version, state.version()),
            ..Objects::unread(&catalog.layout)
        });
        if receipt.has_expired || matches.is_empty() {
            return Ok((receipt, None));
        }
        for wanted in matches.iter() {
            let right = catalog_for_batch(state, &wanted.catalog, key, version)?;
            let layouts = [catalog, right].map(|of| of.layout_at(version));
            let task = self.task_of(&catalog.name, wanted, layouts).await;
            let task =
                task.and_then(|task| task.check_repeats_receipt(batch, state).map(|()| task));
            let schema = match &task {
                Ok(task) => task.schema().clone(),
                Err(Error::InvalidInput(_)) => Schema::empty().into(),
                Err(passing) => return Err(passing.clone()),
            };
            receipt.matches.push(Matches { wanted: wanted.clone(), schema, batches: None });
            tasks.push(task);
        }
        let batch = Batch { matches: matches.clone(), ..batch.clone() };
        Ok((receipt, Some(Tables { catalog: catalog.name.clone(), batch, tasks })))
    }
}

/// Any other kind of error would tell the sender that nothing was stored.
fn although_stored(error: Error) -> Error {
    Error::OutcomeUnknown(format!(
        "the batch is stored, but its matches were not found ({error}); send the same key again"
    ))
}

fn with_digest(receipt: Receipt, state: &State) -> Result<Receipt> {
    let is_read_later =
        !receipt.matches.is_empty() || (receipt.objects.is_some() && !receipt.has_expired);
    let digest = is_read_later.then(|| state.digest_at(receipt.version));
    Ok(Receipt { digest: digest.transpose()?, ..receipt })
}

fn bare(key: &str, version: Version, rows: u64) -> Receipt {
    let (parts_awaited, matches, has_expired, retracted, era, digest) = Default::default();
    let (key, timings) = (key.to_owned(), Timings::default());
    Receipt {
        key,
        version,
        rows,
        parts_awaited,
        matches,
        has_expired,
        retracted,
        timings,
        waited_for: Vec::new(),
        era,
        digest,
        objects: None,
        widening: 0.0,
        steering: None,
    }
}
