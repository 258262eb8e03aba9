//! Receipts. Their matches are a query of the batch at its own version, so they never change.

use std::sync::Arc;

use futures::TryStreamExt;
use futures::future::try_join_all;
use skyweave_error::Result;
use skyweave_ledger::{Batch, Catalog, Load, Snapshot, State, Version};
use skyweave_protocol::{Ingest, Matches, Receipt, Timings};
use skyweave_query::{Plan, Task};
use skyweave_sky::{Cell, Radius};

use super::Gateway;
use super::commit::Stored;
use super::sharing::Ticket;

/// For each of a batch's matches, the cells whose left rows' pairs its sender has already, in order.
pub(super) type Settled<'a> = &'a [&'a [Cell]];

impl Gateway {
    /// The receipt for an ingest that has been stored.
    pub(super) async fn receipt_of(
        self: &Arc<Self>,
        ingest: &Ingest,
        Stored { state, version, rows }: Stored,
        settled: Settled<'_>,
    ) -> Result<Receipt> {
        let Ingest { catalog: name, key, matches, part, .. } = ingest;
        // A part is older than the catalog that its load goes on to create.
        let later = || part.and(state.catalogs.get(name));
        let catalog = state.catalogs.at(name, version).ok().or_else(later);
        match (catalog.and_then(|of| Some((of, of.batches.get(key)?))), part) {
            (Some((catalog, batch)), _) => {
                let matches = if matches.is_empty() { &batch.matches } else { matches };
                self.receipt_for(&state, catalog, key, batch, matches, settled).await
            }
            (None, Some(part)) => {
                let load = state.catalogs.load(name, key);
                let parts_awaited = load.map_or(part.count, Load::parts_awaited);
                Ok(Receipt { parts_awaited, ..bare(key, version, rows) })
            }
            (None, None) => Ok(Receipt { has_expired: true, ..bare(key, version, rows) }),
        }
    }

    pub(super) async fn receipt_for(
        self: &Arc<Self>,
        state: &State,
        catalog: &Catalog,
        key: &str,
        batch: &Batch,
        matches: &[(String, Radius)],
        settled: Settled<'_>,
    ) -> Result<Receipt> {
        let receipt = bare(key, batch.version, batch.fingerprint.rows);
        if batch.version < state.calendar.horizon {
            return Ok(Receipt { has_expired: true, ..receipt });
        }
        if matches.is_empty() {
            return Ok(receipt);
        }
        let left = catalog.only(batch);
        let with = |(number, (right, radius)): (usize, &(String, Radius))| {
            let settled = settled.get(number).copied().unwrap_or_default();
            self.match_batch(state, catalog, left.clone(), right.clone(), *radius, settled)
        };
        let matches: Vec<_> = matches.iter().enumerate().map(with).collect();
        Ok(Receipt { matches: try_join_all(matches).await?, ..receipt })
    }

    async fn match_batch(
        self: &Arc<Self>,
        state: &State,
        catalog: &Catalog,
        batch: Snapshot,
        name: String,
        radius: Radius,
        settled: &[Cell],
    ) -> Result<Matches> {
        let version = batch.versions.newest;
        // A key that is sent again may name a catalog that came later. It has no matches with that.
        let later = |_| state.catalogs.at(&name, state.version());
        let right = state.catalogs.at(&name, version).or_else(later)?;
        let sides = [catalog, right].map(|of| (&of.name[..], &of.layout));
        let task = Arc::new(Task::of_receipt(sides[0], sides[1], radius, version)?);
        let schema = task.schema().clone();
        let mut plan =
            Plan { task, tiling: state.tiling.clone(), sources: vec![batch, right.at(version)] };
        // Another attempt may have committed the batch, and cut it less finely.
        settled.iter().for_each(|&cell| plan.tiling.refine_to(cell));
        let is_settled = |cell: Cell| {
            let before = &settled[..settled.partition_point(|&of| of <= cell)];
            before.last().is_some_and(|of| of.contains(cell))
        };
        let cells = plan.cells_but(is_settled);
        let replies = self.dispatch(self.job(plan, state, Ticket::unlimited()), cells);
        let batches = replies.map_ok(|reply| reply.batches).try_concat().await?;
        Ok(Matches { catalog: name, schema, batches })
    }
}

fn bare(key: &str, version: Version, rows: u64) -> Receipt {
    let (parts_awaited, matches, has_expired) = Default::default();
    let (key, timings) = (key.to_owned(), Timings::default());
    Receipt { key, version, rows, parts_awaited, matches, has_expired, timings }
}
