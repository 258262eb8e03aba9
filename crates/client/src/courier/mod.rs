//! The sender's part of the direct route: it takes a visit's rows straight to their nodes.
//!
//! Nothing here commits, so the same rows can always still go through a gateway. But a few gateways
//! relay far less than all the nodes can take, so a visit leaves this route only for a [`RelayReason`].
//! While the cluster is busy or full, or has no gateway, the visit keeps what it has done, and waits.
//! See journal/1100-keeping-the-visit.md.

mod charts;
mod collecting;
mod cutting;
mod delivering;
mod slowness;

use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use skyweave_error::{Error, Result};
use skyweave_protocol::{
    Backoff, Brief, Chart, Delivered, Handover, Hedge, Ingest, MOST_ROWS_OF_A_VISIT, Outline,
    Patience, Receipt, RelayReason, Route, Rows, Sealed, Stopwatch, Timings, Visit, Voucher,
};
use skyweave_runtime::Workers;
use tokio::time::{Instant, sleep};

pub use self::charts::Reach;
use self::charts::{Charts, Known, are_in_reach};
use self::collecting::Failure;
use self::cutting::Sorted;
use self::delivering::Round;
use self::slowness::Slowness;
use crate::gateways::{GatewayPeer, Gateways, Persistence};

/// A chart is stale when a cell has split. It takes a crowd that needs many splits to try more often.
const MOST_CUTTINGS: usize = 3;

/// A route takes a round trip. A delivery takes two, and must outlast its node's own hedge.
const LOWEST_BAR_OF_A_ROUTE: Duration = Duration::from_millis(30);
const LOWEST_BAR_OF_A_DELIVERY: Duration = Duration::from_millis(60);

/// A node has had no room, or an order has expired. A gateway hears of the first within about a second.
const BEFORE_ANOTHER_ROUTE: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(8));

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

/// How a batch's rows get to the nodes.
#[derive(Clone)]
pub(crate) enum Way {
    /// They are there already.
    Direct(Arc<Staged>),
    /// A gateway is to relay them. There is a reason if the batch is a visit that might have gone directly.
    Relay(Option<RelayReason>),
}

/// The gateways, and how long a visit may wait for them or for its nodes.
#[derive(Clone, Copy)]
struct Dealings<'a> {
    gateways: &'a Gateways,
    began: Instant,
    time: Duration,
}

impl Dealings<'_> {
    fn time_left(&self) -> Duration {
        self.time.saturating_sub(self.began.elapsed())
    }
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
        let routing = Hedge::new(LOWEST_BAR_OF_A_ROUTE, Arc::default());
        let delivering = [
            Hedge::new(LOWEST_BAR_OF_A_DELIVERY, Arc::default()),
            Hedge::for_a_backlog(Arc::default()),
        ];
        let delivering = delivering.map(|hedge| (Arc::new(hedge), Arc::default()));
        Self { charts: Charts::new(reach), workers, least_rows, routing, delivering }
    }

    /// Gets ready for the visits of `catalog`, which the first of them would otherwise set off.
    pub(crate) async fn learn(&self, catalog: &str, chart: Option<Chart>) -> Result<()> {
        self.charts.open_links(catalog, chart).await
    }

    /// Stages and matches a batch, unless it must go through a gateway. It is refused if the cluster
    /// cannot take it within its `time`.
    pub(crate) async fn stage(
        &self,
        gateways: &Gateways,
        ingest: &Ingest,
        (rows, row_count): (impl Fn() -> Rows, u64),
        time: Duration,
    ) -> Result<Way> {
        let has_fitting_size = (self.least_rows..=MOST_ROWS_OF_A_VISIT).contains(&row_count);
        let is_plain = ingest.associate.is_none()
            && ingest.withdraws == skyweave_protocol::Withdraws::Nothing
            && !skyweave_ledger::is_companion(&ingest.catalog)
            && ingest.part.is_none()
            && ingest.replaces.is_empty()
            && !ingest.wants_only_new
            && !ingest.has_guessed_types;
        if !is_plain || ingest.must_repeat || ingest.must_be_new || !has_fitting_size {
            return Ok(Way::Relay(None));
        }
        let (catalog, dealings) =
            (&ingest.catalog, Dealings { gateways, began: Instant::now(), time });
        let patience =
            (row_count >= LEAST_ROWS_TO_WAIT_FOR_LINKS).then(|| RELAYING_A_ROW * row_count as u32);
        if !self.charts.has_links(catalog, || gateways.in_order().remove(0), patience).await {
            return Ok(UNSUITABLE);
        }
        if let Some(known) = self.charts.get(catalog) {
            match self.stage_by(known, dealings, ingest, rows(), row_count).await {
                // The catalog or the whole cluster may have been made anew, with other columns.
                Err(error) if !error.may_pass() => self.charts.forget(catalog),
                Ok(direct @ Way::Direct(_)) => return Ok(direct),
                ended => {
                    self.charts.forget_unless_new(catalog);
                    return relay_unless_passing(ended);
                }
            }
        }
        // A chart takes one round trip, which costs far less than relaying the rows.
        let by_a_new_chart = async {
            let fetch = |gateway: GatewayPeer| gateway.far.clone().chart(catalog.clone());
            let Some(chart) = self.ask(dealings, fetch).await? else { return Ok(UNSUITABLE) };
            let known = self.charts.keep(catalog, chart);
            self.stage_by(known, dealings, ingest, rows(), row_count).await
        };
        relay_unless_passing(by_a_new_chart.await)
    }

    /// Asks the gateways until one answers. A relay would need one too, so their troubles are waited out.
    async fn ask<T, Asked: Future<Output = Result<T>>>(
        &self,
        dealings: Dealings<'_>,
        ask: impl Fn(GatewayPeer) -> Asked,
    ) -> Result<T> {
        match self.routing.race(dealings.gateways.in_order(), 0, &ask).await {
            Err(error) if is_passing(&error) => {
                let persistence = Persistence::in_all(dealings.time_left());
                Box::pin(dealings.gateways.call(Patience::SHORT, persistence, &ask)).await
            }
            answer => answer,
        }
    }

    async fn stage_by(
        &self,
        (mut chart, nodes): Known,
        dealings: Dealings<'_>,
        Ingest { catalog, key, matches, may_evolve, hints, .. }: &Ingest,
        rows: Rows,
        row_count: u64,
    ) -> Result<Way> {
        if skyweave_batch::needs_latest_columns(&rows.heading.schema) {
            return Ok(UNSUITABLE);
        } else if !are_in_reach(&chart, &nodes) {
            return Ok(BROKEN);
        }
        let mut stopwatch = Stopwatch::start();
        let sorting =
            Sorted::new(rows, row_count as usize, &chart.layout, *may_evolve, &self.workers);
        let Some(sorted) = sorting.await? else { return Ok(UNSUITABLE) };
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
        let (mut refinements, mut backoff) = (0, BEFORE_ANOTHER_ROUTE);
        let mut has_met_full_node = false;
        while refinements < MOST_CUTTINGS {
            let cuts = sorted.cut(&chart.tiling, &self.workers).await?;
            let sizes = cuts.cuts.iter().map(|cut| (cut.cell, cut.home_rows, cut.margin_rows));
            let bytes = cuts.cuts.iter().map(|cut| cut.bytes as u64).sum();
            let outline = Outline { visit: visit.clone(), cuts: sizes.collect(), bytes };
            let route = |gateway: GatewayPeer| gateway.far.clone().route(outline.clone());
            let Route { finer, orders } = self.ask(dealings, route).await?;
            self.charts.refine(catalog, &mut chart, &finer);
            let Some((brief, orders)) = orders else {
                refinements += 1;
                if finer.is_empty() { break } else { continue }
            };
            stopwatch.lap("route");
            let routed = Instant::now();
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
            let delivered = match round.collect(orders, bytes, dealings.time_left()).await {
                Ok(delivered) => delivered,
                Err(Failure::Refused(refusal)) => return Err(refusal),
                Err(Failure::Broken) => return Ok(BROKEN),
                // A disk may be full though it has free bytes, and then only a relay goes round it.
                Err(Failure::NeedsOtherOrders(full)) if full.is_full() && has_met_full_node => {
                    return Ok(BROKEN);
                }
                Err(Failure::NeedsOtherOrders(refusal)) => {
                    has_met_full_node |= refusal.is_full();
                    let pause = backoff.fail();
                    if pause >= dealings.time_left() {
                        return Err(refusal);
                    }
                    sleep(pause).await;
                    continue;
                }
            };
            stopwatch.lap("link");
            let is_slow = routed.elapsed() >= skyweave_protocol::SLOW_VISIT;
            let waited_for = if is_slow { nodes.waited_for(routed) } else { Vec::new() };
            let staged = Staged { waited_for, ..Staged::new(brief, delivered, stopwatch.stop()) };
            return Ok(Way::Direct(staged.into()));
        }
        Ok(UNSUITABLE)
    }
}

const UNSUITABLE: Way = Way::Relay(Some(RelayReason::Unsuitable));
const BROKEN: Way = Way::Relay(Some(RelayReason::Broken));

/// Whether waiting may end the trouble.
fn is_passing(error: &Error) -> bool {
    error.may_pass() && !error.is_internal()
}

/// A gateway is the one to say what is wrong with a visit, and it may not meet the same defect.
fn relay_unless_passing(ended: Result<Way>) -> Result<Way> {
    match ended {
        Err(error) if error.is_internal() => Ok(BROKEN),
        Err(error) if !is_passing(&error) => Ok(UNSUITABLE),
        ended => ended,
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
