//! A gateway and one node, on a log that can be made to misbehave.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, Float64Array, Int64Array, RecordBatch};
use async_trait::async_trait;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use skyweave_cluster::{Gateway, Limits, Settings, StorageNode, Upkeep, Workers};
use skyweave_error::{Error, Result};
use skyweave_ledger::{
    Catalog, Checkpoint, Commit, EmbeddedLog, Entry, Ledger, Log, Position, State, Stretch, Target,
    WriteError,
};
use skyweave_protocol::{Connect, Heading, Ingest, Receipt, Reply, Rows, Run, Save, Service, Want};
use skyweave_query::{Query, Source};
use skyweave_sky::TilingPolicy;
use skyweave_store::memory::Memory;
use skyweave_store::{Scratch, Store};
use tempfile::TempDir;

/// How many rows [`stars`] has.
pub(crate) const ROWS: u64 = 100;

/// How long the gateway waits for a client.
pub(crate) const IDLE: Duration = Duration::from_secs(60);

/// What happens just after a commit or a restore has entered the log.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Mishap {
    Panic,
    InternalError,
    /// The log takes a second to say that it has the entry.
    Delay,
}

struct UnreliableLog {
    log: EmbeddedLog,
    next_mishap: Mutex<Option<Mishap>>,
}

#[async_trait]
impl Log for UnreliableLog {
    async fn append(&self, entry: Vec<u8>) -> Result<Position, WriteError> {
        let position = self.log.append(entry.clone()).await?;
        let publishes =
            matches!(Entry::decode(position, &entry)?, Entry::Commit(_) | Entry::Restore(..));
        let mishap = self.next_mishap.lock().take_if(|_| publishes);
        match mishap {
            Some(Mishap::Panic) => panic!("a planted bug"),
            Some(Mishap::InternalError) => Err(Error::internal("a planted bug"))?,
            Some(Mishap::Delay) => tokio::time::sleep(Duration::from_secs(1)).await,
            None => {}
        }
        Ok(position)
    }

    async fn pin(&self) -> Result<Position> {
        self.log.pin().await
    }

    async fn read(&self, after: Position, through: Position) -> Result<Stretch> {
        self.log.read(after, through).await
    }

    async fn fold(&self, checkpoint: Checkpoint) -> Result<()> {
        self.log.fold(checkpoint).await
    }

    async fn absent_members(&self) -> Vec<String> {
        Vec::new()
    }
}

pub(crate) struct Site {
    gateway: Arc<Gateway>,
    log: Arc<UnreliableLog>,
    _folder: TempDir,
}

impl Site {
    pub(crate) fn new() -> Self {
        let (folder, disk) = (TempDir::new().unwrap(), Memory::default());
        disk.state().total_bytes = 1 << 40;
        let (store, workers) = (Arc::new(Store::on(Arc::new(disk)).unwrap()), Workers::inline());
        let (spill, nobody): (_, Connect) = (Scratch::in_memory(), Arc::new(|_| unreachable!()));
        let node = StorageNode::new("a", "1", store, spill, workers.clone(), nobody, None);
        let settings = Settings {
            name: "gateway".into(),
            nodes: vec!["a".into()],
            tiling: TilingPolicy::default(),
            upkeep: Upkeep { collect_after: Duration::from_secs(12), ..Upkeep::default() },
            most_batches: Gateway::MOST_BATCHES,
            limits: Limits { idle: IDLE, ..Limits::default() },
            accepts_weaker_promise: true,
            direct: None,
        };
        let log = EmbeddedLog::open(&folder.path().join("ledger")).unwrap();
        let log = Arc::new(UnreliableLog { log, next_mishap: Mutex::default() });
        let (ledger, connect): (_, Connect) =
            (Ledger::new(log.clone()), Arc::new(move |_| Ok(node.clone())));
        let gateway = Gateway::new(ledger, connect, Scratch::in_memory(), workers, settings);
        Self { gateway, log, _folder: folder }
    }

    /// A site whose catalog "stars" has one batch, with the key "first".
    pub(crate) async fn with_stars() -> Self {
        let site = Self::new();
        site.ingest("first", stars()).await.unwrap();
        site
    }

    pub(crate) fn gateway(&self) -> Arc<Gateway> {
        self.gateway.clone()
    }

    pub(crate) fn plant(&self, mishap: Mishap) {
        *self.log.next_mishap.lock() = Some(mishap);
    }

    pub(crate) async fn state(&self) -> State {
        Ledger::new(self.log.clone()).latest().await.unwrap()
    }

    /// Appends the commit of a batch without rows that creates a catalog like this one.
    pub(crate) async fn create_empty(&self, like: &Catalog) {
        let (state, (part, fingerprint, segments, matches)) =
            (self.state().await, Default::default());
        let commit = Commit {
            catalog: like.name.clone(),
            key: "empty".into(),
            part,
            as_of: state.version(),
            target: Target::Like(like.layout.clone()),
            fingerprint,
            epoch: state.calendar.now,
            segments,
            matches,
        };
        Ledger::new(self.log.clone()).propose(&Entry::Commit(commit)).await.unwrap();
    }

    pub(crate) fn ingest(
        &self,
        key: &str,
        rows: Rows,
    ) -> impl Future<Output = Result<Receipt>> + use<> {
        let (matches, part, as_of, waited) = Default::default();
        let ingest =
            Ingest { catalog: "stars".into(), key: key.into(), matches, part, as_of, waited };
        let acknowledged = self.gateway().ingest(ingest, rows);
        async { acknowledged.await?.gather().await }
    }

    pub(crate) async fn search(&self, catalog: &str) -> BoxStream<'static, Result<Reply>> {
        self.gateway().run(search(catalog), Vec::new()).await.unwrap()
    }

    /// Begins to save "stars" as "copy".
    pub(crate) async fn save(&self) -> BoxStream<'static, Result<Reply>> {
        let as_of = self.state().await.version();
        let save = Some(Save { name: "copy".into(), key: "once".into(), as_of });
        self.gateway().run(Run { save, ..search("stars") }, Vec::new()).await.unwrap()
    }

    /// Reads every row of `catalog` from the node's disk, and counts them.
    pub(crate) async fn read(&self, catalog: &str) -> Result<u64> {
        self.search(catalog).await.try_fold(0, async |rows, reply| Ok(rows + reply.rows)).await
    }
}

fn search(catalog: &str) -> Run {
    Run::new(Query::search(Source::Catalog(catalog.into())), Want::Rows)
}

pub(crate) fn stars() -> Rows {
    let degrees = Arc::new(Float64Array::from(vec![1.0; ROWS as usize])) as ArrayRef;
    let ids = Arc::new(Int64Array::from_iter_values(0..ROWS as i64)) as ArrayRef;
    let columns = [("id", ids), ("ra", degrees.clone()), ("dec", degrees)];
    let batch = RecordBatch::try_from_iter(columns).unwrap();
    let heading = Heading { schema: batch.schema(), names: Default::default() };
    Rows { heading, batches: stream::iter([Ok(batch)]).boxed() }
}
