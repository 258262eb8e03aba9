//! Receipts. Their matches are a query of the batch at its own version, so they never change.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use futures::future::{FutureExt, ready};
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use skyweave_error::{Error, Result};
use skyweave_ledger::{Batch, Catalog, Load, Match, State, Version};
use skyweave_protocol::{Acknowledgement, Ingest, Matches, Receipt, Sequel, Stopwatch, Timings};
use skyweave_query::{Plan, Task};
use skyweave_sky::Cell;
use tokio::sync::OwnedSemaphorePermit;

use super::commit::Stored;
use super::group_matches::SharedPairs;
use super::waits::Wait;
use crate::gateway::Gateway;
use crate::gateway::sharing::Ticket;

/// A batch may name any number of catalogs, and each that is being matched holds a piece or more.
const CATALOGS_AT_ONCE: usize = 4;

/// For each of a batch's matches, the cells whose left rows' pairs its sender has already, in order.
pub(super) type Settled<'a> = &'a [&'a [Cell]];

/// A call that brings a batch, from its arrival until the last of its pairs has been read.
pub(super) struct Arrival {
    pub(super) stopwatch: Stopwatch,
    wait: Wait,
    place: OwnedSemaphorePermit,
}

impl Gateway {
    /// Admits a batch whose sender has `waited` for some time already.
    pub(super) async fn arrive(&self, waited: Duration) -> Result<Arrival> {
        let wait = Wait::begin(waited);
        let place = self.admit().await?;
        Ok(Arrival { stopwatch: Stopwatch::start(), wait, place })
    }

    /// Acknowledges a batch that is stored. Its pairs follow, but for those that are `settled`.
    pub(super) fn acknowledge(
        self: &Arc<Self>,
        ingest: &Ingest,
        mut stored: Stored,
        settled: Settled<'_>,
        Arrival { mut stopwatch, wait, place }: Arrival,
    ) -> Result<Acknowledgement> {
        let (receipt, plans) = receipt_of(ingest, &stored).map_err(although_stored)?;
        let receipt =
            Receipt { era: self.era(&stored.state), ..with_digest(receipt, &stored.state) };
        let ticket = self.desk.issue_for_receipt();
        let mut shared = std::mem::take(&mut stored.shared).into_iter();
        let pairs = |(number, plan)| {
            let (settled, state) =
                (settled.get(number).copied().unwrap_or_default(), &stored.state);
            let batches = match shared.next() {
                Some(shared) => self.await_pairs(shared, plan, state, ticket.clone()),
                None => self.find_pairs(plan, state, settled, ticket.clone()),
            };
            batches.map_ok(move |batches| Sequel::Pairs(number, batches))
        };
        let pairs: Vec<_> = plans.into_iter().enumerate().map(pairs).collect();
        let pairs = stream::iter(pairs).flatten_unordered(CATALOGS_AT_ONCE);

        let (gateway, span) = (self.clone(), tracing::Span::current());
        let (catalog, key) = (ingest.catalog.clone(), ingest.key.clone());
        let Receipt { rows, version, .. } = receipt;
        let finish = async move {
            stopwatch.lap("match");
            gateway.writing.waits.end(wait, version);
            let (timings, version) = (stopwatch.finish("skyweave_ingest_seconds"), version.0);
            tracing::info!(parent: &span, catalog, key, rows, version, %timings, "ingested");
            Ok(Sequel::Timings(timings))
        };
        let rest = ticket.watch(pairs.chain(stream::once(finish)).boxed(), place);
        Ok(Acknowledgement { receipt, rest: rest.map_err(although_stored).boxed() })
    }

    /// The answer to `plan`, from the batch's group if that finds it.
    fn await_pairs(
        self: &Arc<Self>,
        shared: SharedPairs,
        plan: Plan,
        state: &State,
        ticket: Arc<Ticket>,
    ) -> BoxStream<'static, Result<Vec<RecordBatch>>> {
        let (gateway, lease, state) = (self.clone(), self.roster.lease(state), state.clone());
        let pairs = async move {
            let _until_planned = lease;
            match shared.await {
                Ok(pairs) => stream::iter((pairs.num_rows() > 0).then(|| Ok(vec![pairs]))).boxed(),
                Err(_) => {
                    metrics::counter!("skyweave_matches_alone_total").increment(1);
                    gateway.find_pairs(plan, &state, &[], ticket)
                }
            }
        };
        pairs.flatten_stream().boxed()
    }

    /// The answer to `plan`, without the pairs of the left rows in the `settled` cells.
    fn find_pairs(
        self: &Arc<Self>,
        mut plan: Plan,
        state: &State,
        settled: &[Cell],
        ticket: Arc<Ticket>,
    ) -> BoxStream<'static, Result<Vec<RecordBatch>>> {
        // Another attempt may have committed the batch, and cut it less finely.
        settled.iter().for_each(|&cell| plan.tiling.refine_to(cell));
        let is_settled = |cell: Cell| {
            let before = &settled[..settled.partition_point(|&of| of <= cell)];
            before.last().is_some_and(|of| of.contains(cell))
        };
        let cells = plan.cells_but(is_settled);
        let replies = self.dispatch(self.job(plan, state, ticket), cells);
        replies.try_filter(|reply| ready(reply.rows > 0)).map_ok(|reply| reply.batches).boxed()
    }
}

/// Any other kind of error would tell the sender that nothing was stored.
fn although_stored(error: Error) -> Error {
    Error::OutcomeUnknown(format!(
        "the batch is stored, but its matches were not found ({error}); send the same key again"
    ))
}

/// The receipt of the batch that has `key`, if there is one. Its pairs are left to a query.
pub(in crate::gateway) fn look_up(
    state: &State,
    catalog: &str,
    key: &str,
) -> Result<Option<Receipt>> {
    let Some(catalog) = state.catalogs.get(catalog) else { return Ok(None) };
    let Some(batch) = catalog.batches.get(key) else { return Ok(None) };
    Ok(Some(with_digest(receipt_for(state, catalog, key, batch, &batch.matches)?.0, state)))
}

fn with_digest(receipt: Receipt, state: &State) -> Receipt {
    let digest = (!receipt.matches.is_empty()).then(|| state.digest_at(receipt.version));
    Receipt { digest, ..receipt }
}

/// The receipt for an ingest that has been stored, and a plan for each of its matches.
fn receipt_of(ingest: &Ingest, stored: &Stored) -> Result<(Receipt, Vec<Plan>)> {
    let Ingest { catalog: name, key, matches, part, .. } = ingest;
    let &Stored { ref state, version, rows, .. } = stored;
    // A part is older than the catalog that its load goes on to create.
    let later = || part.and(state.catalogs.get(name));
    let catalog = state.catalogs.at(name, version).ok().or_else(later);
    match (catalog.and_then(|of| Some((of, of.batches.get(key)?))), part) {
        (Some((catalog, batch)), _) => {
            let matches = if matches.is_empty() { &batch.matches } else { matches };
            receipt_for(state, catalog, key, batch, matches)
        }
        (None, Some(part)) => {
            let load = state.catalogs.load(name, key);
            let parts_awaited = load.map_or(part.count, Load::parts_awaited);
            Ok((Receipt { parts_awaited, ..bare(key, version, rows) }, Vec::new()))
        }
        (None, None) => Ok((Receipt { has_expired: true, ..bare(key, version, rows) }, Vec::new())),
    }
}

/// The catalog called `name` as the batch with `key` is matched with it: at the batch's own version.
pub(in crate::gateway) fn catalog_for_batch<'a>(
    state: &'a State,
    name: &str,
    key: &str,
    version: Version,
) -> Result<&'a Catalog> {
    state.catalogs.at(name, version).map_err(|_| {
        Error::NotFound(format!(
            "batch '{key}' is stored at version {version}, and there was no catalog '{name}' then; \
             check the name or, if that catalog came later, search for the batch's rows and match those"
        ))
    })
}

fn receipt_for(
    state: &State,
    catalog: &Catalog,
    key: &str,
    batch: &Batch,
    matches: &[Match],
) -> Result<(Receipt, Vec<Plan>)> {
    let (version, mut plans) = (batch.version, Vec::new());
    let mut receipt = bare(key, version, batch.fingerprint.rows);
    receipt.has_expired = version < state.calendar.horizon;
    receipt.retracted = catalog.retracted.get(&version).copied();
    if receipt.has_expired || matches.is_empty() {
        return Ok((receipt, plans));
    }
    let left = catalog.only(batch);
    for wanted in matches {
        let right = catalog_for_batch(state, &wanted.catalog, key, version)?;
        let sides = [catalog, right].map(|of| (&of.name[..], of.layout_at(version)));
        let task = Arc::new(Task::of_receipt(sides[0], wanted, sides[1].1, version)?);
        let schema = task.schema().clone();
        receipt.matches.push(Matches { wanted: wanted.clone(), schema, batches: None });
        let sources = vec![left.clone(), right.at(version)];
        plans.push(Plan { task, tiling: state.tiling.clone(), sources });
    }
    Ok((receipt, plans))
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
        era,
        digest,
    }
}
