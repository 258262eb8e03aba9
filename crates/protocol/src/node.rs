//! What a gateway asks of a node, and one node of another.

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, RecordBatch};
use async_trait::async_trait;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use skyweave_batch::{Area, Circles, Digest, Flushed, Recipe};
use skyweave_error::Result;
use skyweave_ledger::{Holders, NodeId, Position, Segment};
use skyweave_query::{Binding, PIECE_BYTES, Piece, Task, Unit};
use skyweave_store::{
    ClusterId, DiskCondition, DiskId, Epoch, Image, Packing, SegmentId, StagingId, Usage,
    batch_bytes,
};

use crate::{
    Delivered, Delivery, Errand, Expected, Flush, Images, Made, Ping, Relayed, RowsDigest, Stock,
    Sweep, Transfer, User,
};

/// A node, near or far. It knows nothing of the ledger or of other nodes but what a call tells it.
#[async_trait]
pub trait Node: Ping {
    /// Asks who the node is. It refuses if its disk belongs to another cluster or another node.
    async fn greet(&self, hello: Hello) -> Result<Greeting>;

    /// Whether every connection to it stands, as greetings see to. If not, it may have restarted.
    fn is_linked(&self) -> bool {
        true
    }

    /// Makes sure that later calls go to the machine that its host name leads to now.
    async fn look_up_again(&self) {}

    /// Begins to open the link on which another node passes rows on to it, unless that is open.
    fn open_for_copies(&self) {}

    /// Opens every link that a visit would use, so that none has to wait for that.
    async fn warm(&self) -> Result<()> {
        self.ping().await.map(drop)
    }

    /// Ends once the node has a core free to match another order. It reserves nothing.
    async fn until_free(&self) -> Result<()>;

    /// Carries out an order of the [direct route](crate::Chart), for a sender or another node.
    async fn deliver(&self, delivery: Delivery) -> Result<Delivered>;

    /// Stores segments, so that they survive a loss of power. The first node of a relay gives all the
    /// holders, unless too few others answered.
    async fn stage(&self, stage: Stage) -> Result<Option<Holders>>;

    /// Says how a staging ended: with a commit that the ledger had by this position, or with none
    /// and no chance of one. Nothing depends on this arriving.
    fn settle(&self, staging: StagingId, position: Option<Position>);

    /// Makes the task of a request that has come over a link, and that holds `held_bytes` meanwhile.
    async fn compile(&self, binding: Binding, _: &User, _held_bytes: usize) -> Result<Arc<Task>> {
        Task::new(binding).map(Arc::new)
    }

    /// Answers units from exactly the segments that they name, or fails.
    async fn answer(&self, work: Work) -> Result<Piece>;

    /// Answers several tasks in one call. Each is answered in full, or else all its units are handed
    /// back, as they are once the pieces together are as large as one may be.
    async fn answer_all(&self, works: Vec<Work>) -> Result<Vec<Piece>> {
        let own_bytes = |work: &Work| work.task.piece_bytes(&work.units);
        let shared_bytes = works.iter().map(own_bytes).sum::<usize>().min(PIECE_BYTES);
        let size = |piece: &Piece| piece.batches.iter().map(batch_bytes).sum::<usize>();
        let (mut pieces, mut bytes) = (Vec::new(), 0);
        for work in works {
            let mut piece = Piece { rest: work.units.clone(), ..Piece::default() };
            let mut room_bytes = PIECE_BYTES;
            while !piece.rest.is_empty() && bytes + size(&piece) < room_bytes {
                let units = std::mem::take(&mut piece.rest);
                let more = self.answer(Work { units, ..work.clone() }).await?;
                piece.batches.extend(more.batches);
                (piece.rows, piece.rest) = (piece.rows + more.rows, more.rest);
                let is_too_much = piece.rows > more.rows && bytes + size(&piece) > shared_bytes;
                if is_too_much {
                    piece.rest.clone_from(&work.units);
                }
                // An answer that outgrows its own room may have what the others leave of theirs.
                room_bytes = if more.rows == 0 { 0 } else { shared_bytes };
            }
            if !piece.rest.is_empty() {
                piece = Piece { rest: work.units, ..Piece::default() };
            }
            bytes += size(&piece);
            pieces.push(piece);
        }
        Ok(pieces)
    }

    /// Columns of a segment on this node's disk.
    async fn read(&self, wanted: Wanted) -> Result<Vec<ArrayRef>>;

    /// The same for each of several segments that is on this node's disk and sound. If columns are
    /// named, segments that would make the answer large are left out too.
    async fn read_all(&self, segments: Vec<Wanted>) -> Result<Vec<Option<Vec<ArrayRef>>>>;

    /// For each excerpt, all the columns of just those rows. If any cannot be read, the call fails.
    async fn read_excerpts(&self, excerpts: Vec<Excerpt>) -> Result<Vec<Vec<ArrayRef>>>;

    /// Some rows of each of the first few segments, or of all if they are small. Each gives the
    /// columns that are wanted, unless it has no such rows, and then the rows' numbers. It gives
    /// nothing if it is not sound on this node's disk.
    async fn read_rows(&self, wanted: Vec<SkyRows>) -> Result<Vec<Option<Vec<ArrayRef>>>>;

    /// For each segment, whether those columns are on this node's disk and sound right now.
    async fn holds(&self, segments: Vec<Wanted>) -> Result<Vec<bool>>;

    /// The same for whole segments, when an entry of this epoch is to count on the answer.
    /// A node that has another `disk` refuses, for it may answer at the address of one that is gone.
    async fn confirm(
        &self,
        disk: DiskId,
        epoch: Epoch,
        segments: Vec<SegmentId>,
    ) -> Result<Vec<bool>>;

    /// The digests of this node's copies of each segment. A copy in an unsigned pack, which it does
    /// not serve at first, is served from now on if it has the digest that is given.
    async fn prove(
        &self,
        disk: DiskId,
        segments: Vec<(SegmentId, Option<RowsDigest>)>,
    ) -> Result<Vec<Vec<RowsDigest>>>;

    /// How the node's disk is, given the segments that should be on it.
    async fn take_stock(&self, expected: Expected) -> Result<Stock>;

    /// Fetches whole segments from their holders, and says which of them it now has durably.
    async fn copy(&self, errand: Errand<Segment>) -> Result<Vec<bool>>;

    /// Makes and durably stores new segments. Any node makes the same, or says that it could not.
    async fn recut(&self, errand: Errand<Recipe>) -> Result<Vec<Option<Vec<Made>>>>;

    /// Makes the images of a flush's segments, and keeps them in memory until `hold` is
    /// [settled](Self::settle). It is a `Conflict` if it is flushing some of the same log segments.
    async fn make_images(&self, hold: StagingId, flush: Flush) -> Result<Vec<Flushed>>;

    /// What the log segments of a flush add to each of its segments, if they add anything.
    async fn digest_logs(&self, flush: Flush) -> Result<Vec<(SegmentId, Digest)>>;

    /// Images that it has made.
    async fn read_images(&self, images: Images) -> Result<Vec<Image>>;

    /// Stores images durably, which it fetches unless they are `sent`. False if it could not get them.
    async fn store_images(&self, transfer: Transfer, sent: Vec<Image>) -> Result<bool>;

    /// Frees garbage.
    async fn sweep(&self, sweep: Sweep) -> Result<()>;

    /// Its process's metrics, in Prometheus's text format.
    async fn metrics(&self) -> Result<String>;
}

/// Gives the node at an address, without waiting to reach it.
pub type Connect = Arc<dyn Fn(&str) -> Result<Arc<dyn Node>> + Send + Sync>;

/// A segment, and which of its columns, if not all.
pub type Wanted = (SegmentId, Option<Vec<usize>>);

/// Some rows of a segment that is sorted by the unsigned numbers in its first column.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Excerpt {
    /// The segment.
    pub segment: SegmentId,
    /// The rows have their numbers in these ranges, which are in order and apart.
    pub ranges: Vec<RangeInclusive<u64>>,
    /// Only the first so many rows of each range are wanted.
    pub most_rows: usize,
}

/// The rows that a segment has in some parts of the sky.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SkyRows {
    /// The segment.
    pub segment: SegmentId,
    /// Which of its columns are wanted, in order.
    pub columns: Vec<usize>,
    /// Which of its columns has the keys.
    pub key: usize,
    /// The areas, unless all its rows are wanted.
    pub areas: Option<Vec<Area>>,
    /// The rows in these are wanted too.
    pub circles: Option<Circles>,
}

/// Who is greeting a node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hello {
    /// The cluster.
    pub cluster: ClusterId,
    /// A new disk joins the first cluster that names it here.
    pub claims: Option<DiskId>,
    /// A position that its ledger has reached.
    pub position: Position,
    /// Nothing that began before this can be committed any more.
    pub fence: Epoch,
    /// The addresses of the nodes that it is likely to pass rows on to.
    pub neighbours: Vec<String>,
    /// Its ledger's level.
    #[serde(default)]
    pub level: Option<skyweave_ledger::Level>,
    /// Its name and its build. The ledger does not list the gateways, so the nodes remember them.
    #[serde(default)]
    pub gateway: Option<(String, crate::Build)>,
    /// Whether it wants to know which gateways have lately greeted the node.
    #[serde(default)]
    pub asks_for_gateways: bool,
}

impl Hello {
    /// One that says nothing but how far the ledger of `cluster` has come.
    pub fn new(cluster: ClusterId, position: Position, fence: Epoch) -> Self {
        let (claims, neighbours, level, gateway, asks_for_gateways) = Default::default();
        Self { cluster, claims, position, fence, neighbours, level, gateway, asks_for_gateways }
    }
}

/// Who a node is.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Greeting {
    /// Its name.
    pub name: String,
    /// Its rack.
    pub rack: String,
    /// The disk that it has now.
    pub disk: DiskId,
    /// Whether that disk is the cluster's. If not, it is new, and nothing of the greeting was kept.
    pub is_claimed: bool,
    /// Changes whenever it may have lost rows that it confirmed: when the process starts, perhaps
    /// on an older disk, and when it finds that something it staged is gone.
    pub incarnation: u64,
    /// The highest position that it has ever been told of.
    pub highest_position: Position,
    /// How full its disk was a few seconds ago at most.
    pub usage: Usage,
    /// How its disk is. A node whose disk is dead refuses to be greeted.
    pub condition: DiskCondition,
    /// The fence of the last sweep that reached it or, if none has, the first that it was told of.
    pub swept: Epoch,
    /// What its clock said as it answered.
    #[serde(default)]
    pub time: Option<skyweave_ledger::Time>,
    /// What it runs.
    #[serde(default)]
    pub build: Option<crate::Build>,
    /// If they were asked for, the gateways that have lately greeted it, and how long ago each last did.
    #[serde(default)]
    pub gateways: Vec<(String, crate::Build, std::time::Duration)>,
}

/// Segments to store.
#[derive(Clone, Debug)]
pub struct Stage {
    /// The disk that the commit will name. A node that now has another refuses.
    pub disk: DiskId,
    /// When the attempt began.
    pub epoch: Epoch,
    /// The attempt that they belong to.
    pub staging: StagingId,
    /// Each segment's number and rows.
    pub segments: Vec<(u32, RecordBatch)>,
    /// How to store each. Those that this leaves out are not compressed.
    pub packings: Vec<Packing>,
    /// Set if several nodes are to store them. The first passes them on.
    pub relay: Option<Relayed>,
    /// The rows as they came over a link, so that passing them on need not pack them again.
    pub packed_rows: Option<Bytes>,
    /// Whether they are a withdrawal's tombstones, which a node takes even when it is too full for a batch.
    pub are_tombstones: bool,
}

/// Units to answer.
#[derive(Clone, Debug)]
pub struct Work {
    /// What to do.
    pub task: Arc<Task>,
    /// Which rows to do it for.
    pub units: Vec<Unit>,
    /// The uploaded segments that the units name.
    pub carried: HashMap<SegmentId, RecordBatch>,
    /// Where the holders of the other segments are, the likeliest to answer first.
    pub addresses: Addresses,
    /// Whose share of the node it uses.
    pub user: User,
    /// Which of that user's queries it is for.
    pub job: u64,
    /// About how long one core would take over the whole of that query. Short ones go first.
    pub expected_time: Duration,
    /// Where to store the piece, if the answer is being saved.
    pub destination: Option<Destination>,
}

/// A segment that a node is to make of a piece.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Destination {
    /// The disk that the commit will name. A node that now has another refuses.
    pub disk: DiskId,
    /// When the attempt began.
    pub epoch: Epoch,
    /// The segment's name.
    pub segment: SegmentId,
    /// A smaller piece is sent all the same.
    pub least_bytes: usize,
}

/// Where some nodes are.
pub type Addresses = Vec<(NodeId, String)>;
