//! The sender's part of the direct route: it takes a visit's rows straight to their nodes.
//!
//! This is only ever a short cut. Nothing here commits, so whatever goes wrong, the same rows can
//! still go through a gateway, which is also the one to say what is wrong with them.

mod charts;
mod cutting;
mod delivering;
mod slowness;

use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use futures::FutureExt;
use futures::stream::{FuturesUnordered, TryStreamExt};
use skyweave_error::{Error, Result};
use skyweave_protocol::{
    Brief, Chart, Delivered, Handover, Hedge, Ingest, MOST_ROWS_OF_A_VISIT, Outline, Patience,
    Receipt, RepeatBudget, Route, Rows, Sealed, Stopwatch, Timings, Visit, Voucher,
};
use skyweave_runtime::Workers;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

pub use self::charts::Reach;
use self::charts::{Charts, Known, are_in_reach};
use self::cutting::Sorted;
use self::delivering::Round;
use self::slowness::Slowness;
use crate::gateways::{GatewayPeer, Gateways};

/// A chart is stale when a cell has split. It takes a crowd that needs many splits to try more often.
const MOST_CUTTINGS: usize = 3;

/// A route takes a round trip. A delivery takes two, and must outlast its node's own hedge.
const LOWEST_BAR_OF_A_ROUTE: Duration = Duration::from_millis(30);
const LOWEST_BAR_OF_A_DELIVERY: Duration = Duration::from_millis(60);

/// The other way is slower, and for a large visit much slower, so a congested link is waited for.
const GIVE_UP_AFTER: Duration = Duration::from_millis(600);

/// Nodes that answer may still wait for ever on a stuck disk, and an order has few stand-ins. A
/// gateway has more of them, so it is tried after this many times its own patience with a node.
const MOST_SPELLS: u32 = 3;

/// About what a gateway of one core takes. A large first visit waits up to that long for its links
/// to the nodes, since opening those takes only a tenth of a second or so.
const RELAYING_A_ROW: Duration = Duration::from_micros(4);
const LEAST_ROWS_TO_WAIT_FOR_LINKS: u64 = 30_000;

/// One connection's means of sending visits directly.
pub struct Courier {
    charts: Arc<Charts>,
    workers: Workers,
    least_rows: u64,
    routing: Hedge,
    /// For live visits, and for a backlog's.
    delivering: [(Arc<Hedge>, Arc<Slowness>); 2],
}

/// A visit that is on its nodes' disks and has been matched there, but is not committed.
pub(crate) struct Staged {
    brief: Sealed<Brief>,
    vouchers: Vec<Sealed<Voucher>>,
    /// For each voucher, the pairs that came with it.
    matches: Vec<Vec<RecordBatch>>,
    timings: Timings,
    /// The nodes that made it slow, if it was.
    waited_for: Vec<String>,
}

impl Courier {
    /// Fewer rows than this cost a gateway less to relay than to plan a route for.
    pub const LEAST_ROWS: u64 = 1000;

    /// A courier for visits of at least `least_rows`.
    pub fn new(reach: Reach, workers: Workers, least_rows: u64) -> Self {
        let routing = Hedge::new(LOWEST_BAR_OF_A_ROUTE, GIVE_UP_AFTER, Arc::default());
        let delivering = [
            Hedge::new(LOWEST_BAR_OF_A_DELIVERY, GIVE_UP_AFTER, Arc::default()),
            Hedge::for_a_backlog(GIVE_UP_AFTER, Arc::default()),
        ];
        let delivering = delivering.map(|hedge| (Arc::new(hedge), Arc::default()));
        Self { charts: Charts::new(reach), workers, least_rows, routing, delivering }
    }

    /// Gets ready for the visits of `catalog`, which the first of them would otherwise set off.
    pub(crate) async fn learn(&self, catalog: &str, chart: Option<Chart>) -> Result<()> {
        self.charts.open_links(catalog, chart).await
    }

    /// Stages and matches a batch, unless it had better go through a gateway.
    pub(crate) async fn stage(
        &self,
        gateways: &Gateways,
        ingest: &Ingest,
        rows: impl Fn() -> Rows,
        row_count: u64,
    ) -> Option<Staged> {
        let has_fitting_size = (self.least_rows..=MOST_ROWS_OF_A_VISIT).contains(&row_count);
        let is_plain = ingest.associate.is_none()
            && ingest.withdraws == skyweave_protocol::Withdraws::Nothing
            && !skyweave_ledger::is_companion(&ingest.catalog)
            && ingest.part.is_none()
            && ingest.replaces.is_empty()
            && !ingest.wants_only_new
            && !ingest.has_guessed_types;
        if !is_plain || ingest.must_repeat || ingest.must_be_new || !has_fitting_size {
            return None;
        }
        let catalog = &ingest.catalog;
        let patience =
            (row_count >= LEAST_ROWS_TO_WAIT_FOR_LINKS).then(|| RELAYING_A_ROW * row_count as u32);
        if !self.charts.has_links(catalog, || gateways.in_order().remove(0), patience).await {
            return None;
        }
        if let Some(known) = self.charts.get(catalog) {
            match self.stage_by(known, gateways, ingest, rows(), row_count).await {
                // The catalog or the whole cluster may have been made anew, with other columns.
                Err(error) if !error.may_pass() => self.charts.forget(catalog),
                Ok(Some(staged)) => return Some(staged),
                _ => {
                    self.charts.forget_unless_new(catalog);
                    return None;
                }
            }
        }
        // A chart takes one round trip, which costs far less than relaying the rows.
        let fetch = |gateway: GatewayPeer| gateway.far.clone().chart(catalog.clone());
        let chart = self.routing.race(gateways.in_order(), 0, fetch).await.ok()??;
        let known = self.charts.keep(catalog, chart);
        self.stage_by(known, gateways, ingest, rows(), row_count).await.ok()?
    }

    async fn stage_by(
        &self,
        (mut chart, nodes): Known,
        gateways: &Gateways,
        Ingest { catalog, key, matches, may_evolve, hints, .. }: &Ingest,
        rows: Rows,
        row_count: u64,
    ) -> Result<Option<Staged>> {
        if !are_in_reach(&chart, &nodes)
            || skyweave_batch::needs_latest_columns(&rows.heading.schema)
        {
            return Ok(None);
        }
        let mut stopwatch = Stopwatch::start();
        let sorted =
            Sorted::new(rows, row_count as usize, &chart.layout, *may_evolve, &self.workers)
                .await?;
        stopwatch.lap("sort");
        let visit = Visit {
            catalog: catalog.clone(),
            created: chart.created,
            charted: chart.charted,
            cluster: chart.cluster,
            key: key.clone(),
            matches: matches.clone(),
            fingerprint: sorted.fingerprint,
            may_evolve: *may_evolve,
        };
        for _ in 0..MOST_CUTTINGS {
            let cuts = sorted.cut(&chart.tiling, &self.workers).await?;
            let sizes = cuts.cuts.iter().map(|cut| (cut.cell, cut.home_rows, cut.margin_rows));
            let outline = Outline { visit: visit.clone(), cuts: sizes.collect() };
            let route = |gateway: GatewayPeer| gateway.far.clone().route(outline.clone());
            let Route { finer, orders } = self.routing.race(gateways.in_order(), 0, route).await?;
            self.charts.refine(catalog, &mut chart, &finer);
            let Some((brief, orders)) = orders else {
                if finer.is_empty() { break } else { continue }
            };
            stopwatch.lap("route");
            let routed = tokio::time::Instant::now();
            let bytes = cuts.cuts.iter().map(|cut| cut.bytes as u64).sum();
            let at_most = MOST_SPELLS * Patience::SHORT.storing(bytes).at_most;
            let (hedge, slowness) = self.delivering[usize::from(hints.is_backlog)].clone();
            let round = Arc::new(Round {
                nodes: nodes.clone(),
                slowness,
                hedge,
                is_backlog: hints.is_backlog,
                cuts,
                layout: chart.layout.clone(),
                brief: brief.clone(),
            });
            let start = |order| {
                let delivered = AbortOnDropHandle::new(tokio::spawn(round.clone().deliver(order)));
                async { delivered.await.map_err(Error::internal)? }
            };
            let delivered: FuturesUnordered<_> = orders.into_iter().map(start).collect();
            let delivered = collect(delivered, at_most, round.hedge.budget()).await?;
            let Some(delivered) = delivered else { break };
            stopwatch.lap("link");
            let is_slow = routed.elapsed() >= skyweave_protocol::SLOW_VISIT;
            let waited_for = if is_slow { nodes.waited_for(routed) } else { Vec::new() };
            return Ok(Some(Staged {
                waited_for,
                ..Staged::new(brief, delivered, stopwatch.stop())
            }));
        }
        Ok(None)
    }
}

/// What came of all the deliveries, unless none has ended for `at_most`. To send the rows through a
/// gateway is then a repeat like any other, so they are waited for until the `budget` allows one.
async fn collect(
    mut deliveries: FuturesUnordered<impl Future<Output = Result<Delivered>>>,
    at_most: Duration,
    budget: &Arc<RepeatBudget>,
) -> Result<Option<Vec<Delivered>>> {
    let mut all = Vec::new();
    loop {
        tokio::select! {
            biased;
            next = deliveries.try_next() => match next? {
                Some(delivered) => all.push(delivered),
                None => return Ok(Some(all)),
            },
            _ = sleep(at_most).then(|()| budget.draw()) => return Ok(None),
        }
    }
}

impl Staged {
    /// The time on the node of the order that ended last is set apart from the rest of the wait.
    fn new(brief: Sealed<Brief>, delivered: Vec<Delivered>, mut timings: Timings) -> Self {
        if let Some((on_node, (_, link))) = delivered.last().zip(timings.0.last_mut()) {
            *link = link.saturating_sub(on_node.timings.0.iter().map(|(_, took)| took).sum());
            timings.0.extend(on_node.timings.0.iter().cloned());
        }
        let (vouchers, matches) =
            delivered.into_iter().filter_map(|of| Some((of.voucher?, of.matches))).unzip();
        Self { brief, vouchers, matches, timings, waited_for: Vec::new() }
    }

    pub(crate) fn handover(&self, &Ingest { as_of, era, waited, call, .. }: &Ingest) -> Handover {
        Handover {
            brief: self.brief.clone(),
            vouchers: self.vouchers.clone(),
            as_of,
            waited,
            era,
            call,
        }
    }

    /// The whole receipt: what the gateway sent, and those of the nodes' pairs that still stand.
    pub(crate) fn complete(&self, mut receipt: Receipt, standing: &[bool]) -> Result<Receipt> {
        let Brief { visit, matched, .. } = self.brief.read()?;
        let matched = visit.matches.iter().zip(matched).filter(|(_, of)| of.is_some());
        for (task, (wanted, _)) in matched.enumerate() {
            // A table is left out if its sender may no longer see it.
            let table = receipt.matches.iter_mut().find(|table| table.wanted.name == wanted.name);
            let Some(batches) = table.and_then(|table| table.batches.as_mut()) else { continue };
            for (of_order, _) in self.matches.iter().zip(standing).filter(|(_, stands)| **stands) {
                let pairs =
                    of_order.get(task).ok_or_else(|| Error::internal("pairs went astray"))?;
                batches.extend((pairs.num_rows() > 0).then(|| pairs.clone()));
            }
        }
        receipt.waited_for.splice(..0, self.waited_for.iter().cloned());
        receipt.timings.0.splice(..0, self.timings.0.iter().cloned());
        Ok(receipt)
    }
}
