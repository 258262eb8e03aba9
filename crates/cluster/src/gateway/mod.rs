//! A gateway: it follows the ledger, commits batches and plans queries. It keeps nothing.

mod backup;
mod commit;
mod copies;
mod dispatch;
mod ingest;
mod membership;
mod query;
mod receipt;
mod restore;
mod routing;
mod save;
mod sharing;
mod sorting;
mod staging;
mod statement;
mod stripes;
mod survey;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::stream::BoxStream;
use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::{Catalog, Change, Entry, Ledger, State, Version};
use skyweave_protocol::{
    CatalogSummary, Connect, Heading, Health, Ingest, Metrics, Ping, Prepared, Priority, Receipt,
    Reply, Rows, Run, Running, Service, Shipment, User,
};
use skyweave_query::{Query, Question};
use skyweave_sky::{Overlap, TilingPolicy};
use skyweave_store::{Scratch, SegmentId};
use tokio::sync::{OnceCell, OwnedSemaphorePermit, Semaphore};

use self::sharing::Desk;
pub use self::sharing::Limits;
use crate::roster::Roster;
use crate::steward::Steward;
use crate::workers::take_turn;
use crate::{Upkeep, Workers, telemetry};

/// A call waits this long for its turn. After that, its sender had better try another gateway.
const WAIT_FOR_A_TURN: Duration = Duration::from_secs(1);

/// A query whose region lies within this many cells is small, however crowded the sky is there.
const CELLS_OF_A_SMALL_QUERY: usize = 16;

/// How a gateway is set up.
#[derive(Clone, Debug)]
pub struct Settings {
    /// What it is called when it is the steward.
    pub name: String,
    /// The addresses of nodes. A new cluster takes no batch until all of them have joined.
    pub nodes: Vec<String>,
    /// When cells split. A large cluster splits them sooner than this says.
    pub tiling: TilingPolicy,
    /// How it keeps the cluster when it is the steward.
    pub upkeep: Upkeep,
    /// How many batches it works on at once. It refuses more.
    pub most_batches: usize,
    /// What it has for queries.
    pub limits: Limits,
    /// Whether to take batches with too few racks to survive the loss of one rack and one node.
    pub accepts_weaker_promise: bool,
}

/// The one implementation of [`Service`] that does the work.
pub struct Gateway {
    roster: Arc<Roster>,
    workers: Workers,
    scratch: Scratch,
    settings: Settings,
    enrolled: OnceCell<()>,
    /// Places for each priority, so that loads and look-ups never take those of visits.
    batches: [Arc<Semaphore>; 2],
    desk: Desk,
}

impl Gateway {
    /// How much of a gateway's scratch space should be memory. Sorted rows beyond it wait on disk.
    pub const SCRATCH_MEMORY_BYTES: usize = 1 << 30;

    /// More batches than this would only wait, with their rows in memory.
    pub const MOST_BATCHES: usize = 256;

    /// A gateway to the nodes that `connect` reaches. It waits for nothing.
    pub fn new(
        ledger: Ledger,
        connect: Connect,
        scratch: Scratch,
        workers: Workers,
        settings: Settings,
    ) -> Arc<Self> {
        let roster = Arc::new(Roster::new(ledger, connect, settings.nodes.clone()));
        let batches = [(); 2].map(|()| Arc::new(Semaphore::new(settings.most_batches)));
        let (enrolled, desk) = (OnceCell::new(), Desk::new(settings.limits));
        Arc::new(Self { roster, workers, scratch, settings, enrolled, batches, desk })
    }

    /// Follows the ledger, greets the nodes and stands by to be the steward, while the process lives.
    pub async fn keep_watch(self: Arc<Self>) {
        let steward = self.steward();
        let is_enrolled = || self.enrolled.initialized();
        tokio::join!(self.roster.follow(), self.keep_enrolling(), steward.stand_by(is_enrolled));
    }

    /// The latest state. Until it has greeted the nodes, a gateway can't tell a ledger that has
    /// lost entries.
    async fn latest(&self) -> Result<State> {
        self.enrol().await?;
        self.roster.latest().await
    }

    async fn is_small(self: &Arc<Self>, question: &Question) -> Result<bool> {
        let region = match question {
            Question::Query(Query { region: Some(region), .. }) => region,
            Question::Query(_) => return Ok(false),
            Question::Statement(statement) => return self.is_small_statement(statement).await,
        };
        let tiling = self.roster.ledger.known().tiling;
        let mut cells = tiling.cells(|cell| region.overlap(cell) != Overlap::None);
        Ok(cells.nth(CELLS_OF_A_SMALL_QUERY).is_none())
    }

    pub(crate) fn steward(&self) -> Steward {
        let Settings { name, tiling, upkeep, .. } = self.settings.clone();
        Steward { name, roster: self.roster.clone(), workers: self.workers.clone(), upkeep, tiling }
    }

    async fn admit(&self) -> Result<OwnedSemaphorePermit> {
        let calls = &self.batches[Priority::current() as usize];
        take_turn(calls, 1, WAIT_FOR_A_TURN).await.ok_or_else(|| {
            Error::overloaded("the gateway has too many batches; try again, or send fewer at once")
        })
    }
}

#[async_trait]
impl Ping for Gateway {
    async fn ping(&self) -> Result<()> {
        Ok(())
    }
}

#[async_trait]
impl Service for Gateway {
    async fn ingest(self: Arc<Self>, ingest: Ingest, rows: Rows) -> Result<Receipt> {
        let _admitted = self.admit().await?;
        self.take_batch(&ingest, rows).await
    }

    async fn receipt(self: Arc<Self>, catalog: String, key: String) -> Result<Option<Receipt>> {
        let state = self.latest().await?;
        let Some(catalog) = state.catalogs.get(&catalog) else { return Ok(None) };
        let Some(batch) = catalog.batches.get(&key) else { return Ok(None) };
        let _admitted = self.admit().await?;
        self.receipt_for(&state, catalog, &key, batch, &batch.matches).await.map(Some)
    }

    async fn catalogs(self: Arc<Self>) -> Result<Vec<CatalogSummary>> {
        let mut all: Vec<_> = self.latest().await?.catalogs.iter().map(summarise).collect();
        all.sort_unstable_by(|a, b| a.name.cmp(&b.name));
        Ok(all)
    }

    async fn version(self: Arc<Self>) -> Result<Version> {
        Ok(self.latest().await?.version())
    }

    async fn change(self: Arc<Self>, change: Change, as_of: Version) -> Result<Version> {
        let after = self.latest().await?.after(&change, as_of)?;
        if let Change::Drain(_) = change {
            self.check_racks(&after).map_err(|error| invalid!("{error}"))?;
        }
        let (version, _) = self.roster.propose(&Entry::Change(change.clone(), as_of)).await?;
        tracing::info!(?change, version = version.0, "changed");
        Ok(version)
    }

    async fn back_up(
        self: Arc<Self>,
        wanted: BoxStream<'static, Result<SegmentId>>,
    ) -> Result<Shipment> {
        self.ship(wanted).await
    }

    async fn restore(self: Arc<Self>, shipment: Shipment) -> Result<Version> {
        let _admitted = self.admit().await?;
        self.take_shipment(shipment).await
    }

    async fn join(self: Arc<Self>, address: String) -> Result<String> {
        self.take_in(&address).await
    }

    async fn health(self: Arc<Self>) -> Result<Health> {
        self.assess().await
    }

    async fn metrics(self: Arc<Self>, with_nodes: bool) -> Result<Vec<Metrics>> {
        let mut metrics = if with_nodes { self.node_metrics().await } else { Vec::new() };
        self.desk.measure();
        metrics.push(Metrics { node: None, text: telemetry::render() });
        Ok(metrics)
    }

    async fn prepare(
        self: Arc<Self>,
        question: Question,
        uploads: Vec<Heading>,
    ) -> Result<Prepared> {
        match question {
            Question::Query(query) => self.prepare_query(query, &uploads).await,
            Question::Statement(statement) => self.prepare_statement(statement, &uploads).await,
        }
    }

    async fn run(
        self: Arc<Self>,
        run: Run,
        uploads: Vec<Rows>,
    ) -> Result<BoxStream<'static, Result<Reply>>> {
        run.check()?;
        let ticket = self.desk.issue(&run);
        if let Some(save) = &run.save
            && let Some(done) = ticket.guard(self.saved_earlier(save)).await?
        {
            return Ok(done);
        }
        let is_small = ticket.guard(self.is_small(&run.question)).await?;
        let place = ticket.guard(self.desk.admit(&ticket, is_small)).await?;
        let uploads = uploads.into_iter().map(|rows| ticket.receive(rows)).collect();
        let replies = match run.question.clone() {
            Question::Query(query) => {
                ticket.guard(self.run_query(query, run, uploads, ticket.clone())).await?
            }
            Question::Statement(statement) => {
                ticket.guard(self.run_statement(statement, run, uploads, ticket.clone())).await?
            }
        };
        Ok(ticket.deliver(replies, place))
    }

    async fn running(self: Arc<Self>, whose: Option<User>) -> Result<Vec<Running>> {
        Ok(self.desk.running(whose.as_ref()))
    }

    async fn cancel(self: Arc<Self>, id: String, whose: Option<User>) -> Result<bool> {
        self.desk.cancel(&id, whose.as_ref())
    }
}

fn summarise(catalog: &Catalog) -> CatalogSummary {
    let batches =
        || catalog.batches.values().filter(|batch| !catalog.retracted.contains_key(&batch.version));
    let cells: BTreeSet<_> = catalog.segments.iter().map(|segment| segment.cell).collect();
    CatalogSummary {
        name: catalog.name.clone(),
        layout: catalog.layout.clone(),
        version: batches().map(|batch| batch.version).max().unwrap_or(catalog.created),
        batches: batches().count() as u64,
        rows: batches().map(|batch| batch.fingerprint.rows).sum(),
        margin_rows: catalog.segments.iter().map(|segment| u64::from(segment.margin_rows)).sum(),
        cells: cells.len() as u64,
    }
}
