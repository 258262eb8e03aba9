//! What a statement is planned and run with.

use std::fmt;
use std::sync::Arc;

use datafusion::execution::memory_pool::MemoryPool;
use futures::stream::BoxStream;
use skyweave_error::Result;
use skyweave_ledger::{Catalog, Layout, State, Version};
use skyweave_protocol::{Heading, Reply, Rows};
use skyweave_query::{Query, Task};
use skyweave_store::{Charge, Scratch};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use crate::Upload;

/// Whatever answers the queries at the leaves of a statement's plan.
pub trait Cluster: Send + Sync {
    /// The layout of each of the query's sources.
    fn layouts(&self, query: &Query, uploads: &[Heading]) -> Result<Vec<Arc<Layout>>>;

    /// Memory to plan in, out of the user's share.
    fn hold_for_planning(&self, bytes: usize) -> Result<Charge>;

    /// The task's answer, which is complete if, and only if, the stream ends without an error.
    fn answer(
        self: Arc<Self>,
        task: Arc<Task>,
        uploads: Vec<Rows>,
    ) -> BoxStream<'static, Result<Reply>>;

    /// Hears of the catalogs that a statement names or describes, whose readers may change while it runs.
    fn note_sources(&self, _names: &[&str]) {}
}

/// What a statement's sorts, groups and joins may hold on the gateway.
pub struct Memory {
    /// Where they reserve it.
    pub pool: Arc<dyn MemoryPool>,
    /// The most that the pool will ever give.
    pub most_bytes: usize,
    /// Where they put what does not fit.
    pub scratch: Arc<Scratch>,
}

/// The tables that one statement sees, and the means to read them.
pub struct Context {
    pub(crate) cluster: Arc<dyn Cluster>,
    pub(crate) state: State,
    pub(crate) version: Version,
    pub(crate) uploads: Vec<Arc<Upload>>,
    pub(crate) memory: Memory,
    pub(crate) stop: CancellationToken,
    /// How much of each leaf is done.
    pub(crate) progress: watch::Sender<Vec<f64>>,
}

impl Context {
    /// Every catalog as `version` has it. Cancelling `stop` ends a computation that never waits.
    pub fn new(
        cluster: Arc<dyn Cluster>,
        (state, version): (State, Version),
        uploads: Vec<Upload>,
        memory: Memory,
        stop: CancellationToken,
    ) -> Arc<Self> {
        let (uploads, progress) = (uploads.into_iter().map(Arc::new).collect(), Default::default());
        Arc::new(Self { cluster, state, version, uploads, memory, stop, progress })
    }

    pub(crate) fn catalogs(&self) -> impl Iterator<Item = &Catalog> {
        self.state.catalogs.visible_at(self.version)
    }

    pub(crate) fn catalog(&self, name: &str) -> Result<&Catalog> {
        self.state.catalogs.at(name, self.version)
    }

    /// Exactly how many rows the version has in `catalog`, so the same on every gateway.
    pub(crate) fn rows(&self, catalog: &Catalog) -> u64 {
        // A gateway recalls these totals when it pins the version.
        let totals = catalog.totals_at(self.version).unwrap_or(catalog.totals());
        catalog.rows_shown(totals, self.version)
    }
}

impl fmt::Debug for Context {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "version {}", self.version)
    }
}
