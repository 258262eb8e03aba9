//! A gateway and a node or a few, on a log that can be made to misbehave.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use arrow::array::{ArrayRef, Float64Array, Int64Array, RecordBatch};
use async_trait::async_trait;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use skyweave_error::{Error, Result};
use skyweave_gateway::{Gateway, Limits, Settings, Upkeep};
use skyweave_ledger::{
    Catalog, Change, ChangeRequest, Checkpoint, Commit, Decision, Doubt, EmbeddedLog, Entry, Fit,
    Leaps, Ledger, Log, NodeId, Position, Publish, Segment, Staged, State, Stretch, Swap, Target,
    WriteError,
};
use skyweave_node::StorageNode;
use skyweave_protocol::{
    Connect, Heading, Ingest, Node, Receipt, Reply, Rows, Run, Save, Service, Shipment, Want,
};
use skyweave_query::{Query, Source};
use skyweave_runtime::Workers;
use skyweave_sky::TilingPolicy;
use skyweave_store::memory::Memory;
use skyweave_store::{Scratch, Store};
use tempfile::TempDir;
use tokio::sync::watch;

/// How many rows [`stars`] has.
pub(crate) const ROWS: u64 = 100;

/// How long the gateway waits for a client.
pub(crate) const IDLE: Duration = Duration::from_secs(60);

/// An entry that has a batch whose key begins with this takes so long to reach the log.
pub(crate) const HELD: &str = "held";
pub(crate) const TIME_HELD: Duration = Duration::from_secs(4);

/// What happens just after a commit or a restore has entered the log.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Mishap {
    Panic,
    InternalError,
    /// The log takes a second to say that it has the entry.
    Delay,
}

/// The number that every restored site goes on from, so that two of them can be compared.
pub(crate) const LANDING: u64 = 1 << 48;

fn with_fixed_leap(mut entry: Entry) -> Entry {
    if let Entry::Restore { contents, leaps, .. } = &mut entry {
        let unix_time = Duration::from_secs(1_577_836_800) + Duration::from_micros(LANDING);
        *leaps = Leaps::default().with_restore(contents.origin.version, unix_time, 0);
    }
    entry
}

struct UnreliableLog {
    log: EmbeddedLog,
    next_mishap: Mutex<Option<Mishap>>,
    /// While this is false, a merge or a flush waits to enter the log.
    takes_merges: watch::Sender<bool>,
    /// A node that is doubted just before every commit.
    unsteady: OnceLock<NodeId>,
    is_out_of_reach: AtomicBool,
    folded: Mutex<Position>,
}

fn has_plain_batches(entry: &Entry) -> bool {
    matches!(entry, Entry::Publish(entry) if entry.objects.is_none())
}

#[async_trait]
impl Log for UnreliableLog {
    async fn append(&self, entry: Vec<u8>) -> Result<Position, WriteError> {
        let entry = with_fixed_leap(Entry::decode(Position(0), &entry)?).encode()?;
        if matches!(
            Entry::decode(Position(0), &entry)?,
            Entry::Decide { decision: Decision::Replace(..), .. }
                | Entry::Replace { swap: Swap::Flush(_), .. }
        ) {
            self.takes_merges.subscribe().wait_for(|takes| *takes).await.map(drop).unwrap();
        }
        if let Some(&node) = self.unsteady.get()
            && has_plain_batches(&Entry::decode(Position(0), &entry)?)
        {
            self.log.append(Entry::doubt(vec![Doubt::Silent(node)]).encode()?).await?;
        }
        if let Entry::Publish(group) = Entry::decode(Position(0), &entry)?
            && group.objects.is_some()
            && group.batches[0].key == "slow"
        {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        if let Entry::Publish(group) = Entry::decode(Position(0), &entry)?
            && group.batches.iter().any(|batch| batch.key.starts_with(HELD))
        {
            tokio::time::sleep(TIME_HELD).await;
        }
        if let Entry::Change(ChangeRequest { change: Change::Retract { key, .. }, .. }) =
            Entry::decode(Position(0), &entry)?
            && key == "slow"
        {
            tokio::time::sleep(Duration::from_secs(10)).await;
        }
        let position = self.log.append(entry.clone()).await?;
        let entry = Entry::decode(position, &entry)?;
        let publishes = has_plain_batches(&entry) || matches!(entry, Entry::Restore { .. });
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
        if self.is_out_of_reach.load(Relaxed) {
            return Err(Error::Unavailable("the link is cut".into()));
        }
        self.log.pin().await
    }

    async fn read(&self, after: Position, through: Position) -> Result<Stretch> {
        self.log.read(after, through).await
    }

    async fn fold(&self, checkpoint: Checkpoint) -> Result<()> {
        let position = checkpoint.position;
        self.log.fold(checkpoint).await.inspect(|()| *self.folded.lock() = position)
    }

    fn in_memory_after(&self) -> Option<Position> {
        Some(*self.folded.lock())
    }

    async fn absent_members(&self) -> Vec<String> {
        Vec::new()
    }
}

pub(crate) struct Site {
    gateway: Arc<Gateway>,
    log: Arc<UnreliableLog>,
    /// Each node's disk, and the store on it.
    pub(crate) disks: Vec<(Memory, Arc<Store>)>,
    /// Set this before any node has called another, and none of them can.
    pub(crate) are_nodes_apart: Arc<AtomicBool>,
    /// If this is set, it is whom the nodes reach when they call one another.
    pub(crate) impostor: Arc<OnceLock<Arc<dyn Node>>>,
    pub(crate) nodes: Vec<Arc<StorageNode>>,
    connect: Connect,
    settings: Settings,
    _folder: TempDir,
}

impl Site {
    pub(crate) fn new() -> Self {
        Self::of(1, |_| {})
    }

    /// A site with so many nodes, each in a rack of its own.
    pub(crate) fn of(count: u8, adjust: impl FnOnce(&mut Settings)) -> Self {
        let (folder, workers) = (TempDir::new().unwrap(), Workers::inline());
        let names = Vec::from_iter((0..count).map(|number| char::from(b'a' + number).to_string()));
        let nodes = Arc::new(OnceLock::<Vec<Arc<StorageNode>>>::new());
        let reached = nodes.clone();
        let connect: Connect = Arc::new(move |name| {
            Ok(reached.get().unwrap()[usize::from(name.as_bytes()[0] - b'a')].clone())
        });
        let disks = Vec::from_iter(names.iter().map(|_| {
            let disk = Memory::default();
            disk.state().total_bytes = 1 << 40;
            (disk.clone(), Arc::new(Store::on(Arc::new(disk)).unwrap()))
        }));
        let are_nodes_apart = Arc::new(AtomicBool::new(false));
        let impostor = Arc::new(OnceLock::<Arc<dyn Node>>::new());
        let (are_apart, instead, reach) =
            (are_nodes_apart.clone(), impostor.clone(), connect.clone());
        let between_nodes: Connect = Arc::new(move |name| match are_apart.load(Relaxed) {
            true => Err(Error::Unavailable("the link is cut".into())),
            false => instead.get().cloned().map_or_else(|| reach(name), Ok),
        });
        let start = |(name, (_, store)): (&String, &(Memory, Arc<Store>))| {
            let (store, spill) = (store.clone(), Scratch::in_memory());
            StorageNode::new(name, name, store, spill, workers.clone(), between_nodes.clone(), None)
        };
        let nodes = nodes.get_or_init(|| names.iter().zip(&disks).map(start).collect()).clone();
        let mut settings = Settings {
            name: "gateway".into(),
            nodes: names,
            tiling: TilingPolicy::default(),
            upkeep: Upkeep { collect_after: Duration::from_secs(12), ..Upkeep::default() },
            most_batches: Gateway::MOST_BATCHES,
            limits: Limits { idle: IDLE, ..Limits::default() },
            accepts_weaker_promise: true,
            direct: None,
        };
        let log = EmbeddedLog::open(&folder.path().join("ledger")).unwrap();
        let takes_merges = watch::Sender::new(true);
        let (next_mishap, unsteady, is_out_of_reach, folded) = Default::default();
        let log = Arc::new(UnreliableLog {
            log,
            next_mishap,
            takes_merges,
            unsteady,
            is_out_of_reach,
            folded,
        });
        let ledger = Ledger::new(log.clone());
        adjust(&mut settings);
        let gateway =
            Gateway::new(ledger, connect.clone(), Scratch::in_memory(), workers, settings.clone());
        Self {
            gateway,
            log,
            disks,
            are_nodes_apart,
            impostor,
            nodes,
            connect,
            settings,
            _folder: folder,
        }
    }

    /// The same, but even the smallest batch gets segments of its own, for tests of what becomes of those.
    pub(crate) fn without_groups(count: u8, adjust: impl FnOnce(&mut Settings)) -> Self {
        Self::of(count, |settings| {
            settings.limits.most_grouped_rows = 0;
            adjust(settings);
        })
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

    pub(crate) fn another_gateway(&self) -> Arc<Gateway> {
        self.gateway_through(self.connect.clone())
    }

    /// Another gateway, which has links of its own to the nodes.
    pub(crate) fn gateway_through(&self, connect: Connect) -> Arc<Gateway> {
        let ledger = Ledger::new(self.log.clone());
        let settings = Settings { name: "another".into(), ..self.settings.clone() };
        Gateway::new(ledger, connect, Scratch::in_memory(), Workers::inline(), settings)
    }

    pub(crate) async fn append(&self, entry: &Entry) {
        Ledger::new(self.log.clone()).propose(entry).await.unwrap();
    }

    pub(crate) async fn fold(&self) {
        self.log.fold(Checkpoint::of(&self.state().await).unwrap()).await.unwrap();
    }

    pub(crate) async fn has_checkpoint(&self) -> bool {
        let stretch = self.log.read(Position(0), self.log.pin().await.unwrap()).await;
        stretch.unwrap().checkpoint.is_some()
    }

    pub(crate) fn plant(&self, mishap: Mishap) {
        *self.log.next_mishap.lock() = Some(mishap);
    }

    /// From now on, it is as if `node` restarted just before every commit.
    pub(crate) fn keep_doubting(&self, node: NodeId) {
        self.log.unsteady.set(node).unwrap();
    }

    pub(crate) fn cut_off_the_ledger(&self, is_cut: bool) {
        self.log.is_out_of_reach.store(is_cut, Relaxed);
    }

    pub(crate) fn take_merges(&self, takes: bool) {
        self.log.takes_merges.send_replace(takes);
    }

    pub(crate) async fn state(&self) -> State {
        Ledger::new(self.log.clone()).latest().await.unwrap()
    }

    /// Appends the commit of a batch without rows that creates a catalog like this one.
    pub(crate) async fn create_empty(&self, like: &Catalog) {
        self.create_by_hand(like, Vec::new()).await;
    }

    /// The same, for a batch that has these `segments`.
    pub(crate) async fn create_by_hand(&self, like: &Catalog, segments: Vec<Segment>) {
        let state = self.state().await;
        // With a fit, the ledger takes the proposer's word for the columns, even beside a load that has others.
        let fit = Some(Fit { judged_at: state.version(), ..Fit::default() });
        let commit =
            Commit { key: "empty".into(), as_of: state.version(), fit, ..Commit::default() };
        let entry = Publish {
            catalog: like.name.clone(),
            target: Target::Like(like.layout.clone()),
            rows: Staged::Cells(segments),
            epoch: state.calendar.now,
            since: state.position,
            batches: vec![commit],
            objects: None,
        };
        self.append(&Entry::Publish(entry.into())).await;
    }

    pub(crate) fn ingest(
        &self,
        key: &str,
        rows: Rows,
    ) -> impl Future<Output = Result<Receipt>> + use<> {
        let ingest = Ingest::new("stars", key);
        let acknowledged = self.gateway().ingest(ingest, rows);
        async { acknowledged.await?.gather().await }
    }

    pub(crate) async fn search(&self, catalog: &str) -> BoxStream<'static, Result<Reply>> {
        self.gateway().run(search(catalog), Vec::new()).await.unwrap()
    }

    /// Begins to save "stars" as "copy".
    pub(crate) async fn save(&self) -> BoxStream<'static, Result<Reply>> {
        let as_of = self.state().await.version();
        let save =
            Some(Save { name: "copy".into(), key: "once".into(), as_of, era: None, call: None });
        self.gateway().run(Run { save, ..search("stars") }, Vec::new()).await.unwrap()
    }

    /// A back-up of the latest version, with all its segments.
    pub(crate) async fn back_up(&self) -> Shipment {
        let state = self.state().await;
        let all = Vec::from_iter(state.catalogs.segments().map(|(_, segment)| Ok(segment.id)));
        self.gateway().back_up(stream::iter(all).boxed()).await.unwrap()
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
