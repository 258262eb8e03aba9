//! A gateway: it follows the ledger, commits batches and plans queries. It keeps nothing.

mod commit;
mod dispatch;
mod ingest;
mod membership;
mod query;
mod receipt;
mod sorting;
mod staging;
mod survey;

use std::path::PathBuf;
use std::sync::Arc;

use async_trait::async_trait;
use futures::stream::BoxStream;
use parking_lot::Mutex;
use skyweave_error::{Error, Result};
use skyweave_ledger::{Catalog, Ledger, State, Version};
use skyweave_protocol::{
    CatalogSummary, Connect, Heading, Health, Ingest, Metrics, Ping, Prepared, Receipt, Reply,
    Rows, Run, Service,
};
use skyweave_query::Query;
use skyweave_sky::TilingPolicy;
use skyweave_store::Scratch;
use tokio::sync::OnceCell;

use crate::peers::Peers;
use crate::{Workers, telemetry};

/// Sorted rows beyond this, over all requests, wait on disk.
const SCRATCH_MEMORY_BYTES: usize = 1 << 30;

/// How a gateway is set up.
#[derive(Clone, Debug)]
pub struct Settings {
    /// The address of every node. No batch is taken until all have joined the ledger.
    pub nodes: Vec<String>,
    /// A folder for the nameless files of batches that are too large to sort in memory.
    pub scratch: PathBuf,
    /// When cells split. A large cluster splits them sooner than this says.
    pub tiling: TilingPolicy,
    /// Whether to take batches with too few racks to survive the loss of one rack and one node.
    pub accepts_weaker_promise: bool,
}

/// The one implementation of [`Service`] that does the work.
pub struct Gateway {
    ledger: Ledger,
    peers: Peers,
    workers: Workers,
    scratch: Scratch,
    settings: Settings,
    enrolled: OnceCell<()>,
    /// The highest version that any node has been told of.
    highest_version: Mutex<Version>,
}

impl Gateway {
    /// A gateway to the nodes that `connect` reaches. It waits for nothing.
    pub fn new(
        ledger: Ledger,
        connect: Connect,
        workers: Workers,
        settings: Settings,
    ) -> Arc<Self> {
        Arc::new(Self {
            ledger,
            peers: Peers::new(connect),
            workers,
            scratch: Scratch::new(&settings.scratch, SCRATCH_MEMORY_BYTES),
            settings,
            enrolled: OnceCell::new(),
            highest_version: Mutex::default(),
        })
    }

    /// A state that has everything acknowledged before now, unless the ledger has lost some of it.
    async fn latest(&self) -> Result<State> {
        let highest_version = *self.highest_version.lock();
        let state = self.ledger.latest().await?;
        if state.version < highest_version {
            return Err(Error::Unavailable(format!(
                "the ledger is at version {}, but a node has seen {highest_version}; restore the ledger's newest copy",
                state.version
            )));
        }
        Ok(state)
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
        self.take_batch(&ingest, rows).await
    }

    async fn receipt(self: Arc<Self>, catalog: String, key: String) -> Result<Option<Receipt>> {
        let state = self.latest().await?;
        let Some((version, commit)) = state.batch(&catalog, &key) else { return Ok(None) };
        self.receipt_for(&state, *version, commit, &commit.matches).await.map(Some)
    }

    async fn catalogs(self: Arc<Self>) -> Result<Vec<CatalogSummary>> {
        Ok(self
            .latest()
            .await?
            .catalogs
            .iter()
            .map(|(name, catalog)| summarise(name, catalog))
            .collect())
    }

    async fn health(self: Arc<Self>) -> Result<Health> {
        self.assess().await
    }

    async fn metrics(self: Arc<Self>, with_nodes: bool) -> Result<Vec<Metrics>> {
        let mut metrics = if with_nodes { self.node_metrics().await } else { Vec::new() };
        metrics.push(Metrics { node: None, text: telemetry::render() });
        Ok(metrics)
    }

    async fn prepare(self: Arc<Self>, query: Query, uploads: Vec<Heading>) -> Result<Prepared> {
        self.prepare_query(query, &uploads).await
    }

    async fn run(
        self: Arc<Self>,
        run: Run,
        uploads: Vec<Rows>,
    ) -> Result<BoxStream<'static, Result<Reply>>> {
        run.check()?;
        self.run_query(run, uploads).await
    }
}

fn summarise(name: &str, catalog: &Catalog) -> CatalogSummary {
    let segments = || catalog.segments.iter().map(|(_, segment)| segment);
    let mut cells: Vec<_> = segments().map(|segment| segment.cell).collect();
    cells.dedup();
    CatalogSummary {
        name: name.to_owned(),
        layout: catalog.layout.clone(),
        version: catalog
            .batches
            .values()
            .map(|(version, _)| *version)
            .max()
            .unwrap_or(catalog.created),
        batches: catalog.batches.len() as u64,
        rows: segments().map(|segment| u64::from(segment.home_rows)).sum(),
        margin_rows: segments().map(|segment| u64::from(segment.margin_rows)).sum(),
        cells: cells.len() as u64,
    }
}
