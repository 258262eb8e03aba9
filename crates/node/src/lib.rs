//! A node: it stores segments and answers units from them.

mod builds;
mod caches;
mod chores;
mod compiling;
mod delivery;
mod excerpts;
mod fetch;
mod flushing;
mod greeting;
mod incarnation;
mod lists;
mod merging;
mod occupancy;
mod peaks;
mod queue;
mod relaying;
mod scrubbing;
mod sky_rows;
mod stocktaking;
mod strangers;
mod strays;
mod tail;
mod traffic;
mod warming;
mod yielding;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use arrow::array::ArrayRef;
use arrow::compute::concat_batches;
use async_trait::async_trait;
use skyweave_batch::{Digest, Flushed, Recipe, hash_in_any_order};
use skyweave_error::{Error, Result};
use skyweave_ledger::{Holders, Position, Segment, disk_in_calls};
use skyweave_protocol::stock::Holding;
use skyweave_protocol::{
    Connect, Delivered, Delivery, Destination, Errand, Excerpt, Expected, Flush, Greeting, Hello,
    Images, Made, Node, Ping, Priority, RowsDigest, Seal, SkyRows, Stage, Stock, Sweep, Transfer,
    User, Wanted, Work,
};
use skyweave_query::{Binding, Piece, Task, Unit, units_in_a_turn};
use skyweave_runtime::lane::Lane;
use skyweave_runtime::shelf::{Fetched, Shelf, expect_memory_for};
use skyweave_runtime::turns::Asker;
use skyweave_runtime::workers::take_turn;
use skyweave_runtime::{Workers, telemetry};
use skyweave_sky::Cell;
use skyweave_store::{
    DiskCondition, DiskId, Epoch, Image, Need, NewSegment, Packing, Scratch, SegmentId, StagingId,
    Store, batch_bytes,
};
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore};

use self::compiling::Compiler;
use self::fetch::Fetcher;
use self::flushing::Flushes;
use self::greeting::Greetings;
use self::incarnation::Incarnation;
use self::merging::Unmergeable;
use self::occupancy::Occupancy;
use self::peaks::Peaks;
use self::queue::Queue;
use self::relaying::PassingOn;
use self::stocktaking::Stocktaking;
use self::strangers::Guards;
use self::tail::KeptExcerpts;
use self::traffic::Traffic;
use self::yielding::{Sweeping, Visits, Yielding};

/// Past this much that waits for the disk, a request waits to join it, and is then refused.
const MOST_WAITING_KIB: usize = 512 << 10;
const WAIT_FOR_ROOM: Duration = Duration::from_secs(10);

/// Each request that waits holds a thread, so none counts for less than this.
const LEAST_WAITING_KIB: usize = 8 << 10;

/// A query knows only how many rows the segments have that it asks another node for. So one call
/// gives it no more than this, and it asks for the others one by one.
const MOST_BYTES_TOGETHER: u64 = 8 << 20;

/// Some are fetched while others wait for their sync, which they then share.
const COPIES_OF_PIECES_AT_ONCE: usize = 4;

/// A node over one disk.
pub struct StorageNode {
    name: String,
    rack: String,
    incarnation: Arc<Incarnation>,
    store: Arc<Store>,
    /// Whether a greeting, or a call that names the disk, has shown that the disk is this node's.
    is_disk_own: AtomicBool,
    workers: Workers,
    fetcher: Fetcher,
    kept_excerpts: KeptExcerpts,
    /// Room among the requests that wait for the disk, for each priority.
    free_kib: [Arc<Semaphore>; 2],
    seal: Option<Seal>,
    guards: Guards,
    queue: Queue,
    compiler: Compiler,
    /// The latest fence that a gateway has told it of.
    fence: AtomicU64,
    /// See [`Greeting::swept`].
    swept: AtomicU64,
    passing_on: PassingOn,
    occupancy: Occupancy,
    traffic: Traffic,
    /// Chores give way while these come.
    visits: Arc<Visits>,
    peaks: Arc<Peaks>,
    /// Each has its own, so that the steward's rounds never wait behind a user's save.
    saving: Yielding,
    recutting: Yielding,
    greetings: Greetings,
    builds: builds::Builds,
    stocktaking: Stocktaking,
    lists: lists::Lists,
    /// Turns at copying, for each priority.
    copies: [Semaphore; 2],
    /// Merges take turns of their own, so that no repair waits behind one.
    merges: Semaphore,
    flushes: Flushes,
    unmergeable: Unmergeable,
    /// Held through a sweep.
    sweeping: Arc<Mutex<Sweeping>>,
}

impl StorageNode {
    /// A node that fetches the segments that it lacks through `connect`, and keeps them in `spill`.
    /// With a `seal`, it takes visits straight from their senders.
    pub fn new(
        name: &str,
        rack: &str,
        store: Arc<Store>,
        spill: Scratch,
        workers: Workers,
        connect: Connect,
        seal: Option<Seal>,
    ) -> Arc<Self> {
        Arc::new(Self {
            name: name.to_owned(),
            rack: rack.to_owned(),
            incarnation: Arc::new(Incarnation::new()),
            store,
            is_disk_own: AtomicBool::default(),
            fetcher: Fetcher::new(connect, spill, workers.clone()),
            kept_excerpts: KeptExcerpts::default(),
            workers,
            free_kib: [(); 2].map(|()| Arc::new(Semaphore::new(MOST_WAITING_KIB))),
            seal,
            guards: Guards::new(),
            queue: Queue::new(),
            compiler: Compiler::default(),
            fence: AtomicU64::default(),
            swept: AtomicU64::default(),
            passing_on: PassingOn::default(),
            traffic: Traffic::default(),
            occupancy: Occupancy::default(),
            visits: Arc::default(),
            peaks: Arc::default(),
            saving: Yielding::default(),
            recutting: Yielding::default(),
            greetings: Greetings::default(),
            builds: builds::Builds::default(),
            stocktaking: Stocktaking::default(),
            lists: lists::Lists::default(),
            copies: [1, COPIES_OF_PIECES_AT_ONCE].map(Semaphore::new),
            merges: Semaphore::new(1),
            flushes: Flushes::default(),
            unmergeable: Unmergeable::default(),
            sweeping: Arc::default(),
        })
    }

    /// Scrubs the disk, reads crowded cells ahead and measures traffic, for as long as the process lives.
    pub async fn keep_house(self: Arc<Self>) {
        tokio::join!(
            self.keep_scrubbing(),
            self.keep_vouching(),
            self.keep_crowds_warm(),
            self.keep_letting_go(),
            self.traffic.keep_measuring()
        );
    }

    /// Uses the disk while holding `bytes` of memory, or refuses if too much is waiting for it.
    async fn on_disk<T: Send + 'static>(
        &self,
        bytes: usize,
        work: impl FnOnce(&Store) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (room, store) = (self.room_for(bytes).await?, self.store.clone());
        self.workers.blocking(move || work(&store).inspect(|_| drop(room))).await
    }

    async fn room_for(&self, bytes: usize) -> Result<OwnedSemaphorePermit> {
        let kib = (bytes >> 10).clamp(LEAST_WAITING_KIB, MOST_WAITING_KIB) as u32;
        let free_kib = &self.free_kib[Priority::current() as usize];
        take_turn(free_kib, kib, WAIT_FOR_ROOM).await.ok_or_else(|| {
            let problem = format!("the disk of node {} is not keeping up; try again", self.name);
            match self.store.condition().fault() {
                Some(_) => Error::unavailable(problem),
                None => Error::overloaded(problem),
            }
        })
    }

    /// Writes segments durably. Every copy that this node makes is written here, and counted by its kind of `work`.
    async fn write_segments(
        &self,
        (work, need): (&'static str, Need),
        epoch: Epoch,
        segments: Vec<(SegmentId, NewSegment)>,
    ) -> Result<()> {
        let bytes = segments.iter().map(|(_, rows)| rows.bytes()).sum();
        let names: Vec<_> = segments.iter().map(|(id, _)| *id).collect();
        let written =
            self.on_disk(bytes, move |store| store.stage_each(need, epoch, &segments)).await;
        if written.as_ref().is_err_and(Error::is_full) {
            self.greetings.forget_usage();
        }
        let written = written?;
        metrics::counter!("skyweave_bytes_written_total", "work" => work).increment(written);
        self.incarnation.note_confirmed(epoch, names.into_iter());
        Ok(())
    }

    async fn stage_rows(
        &self,
        Stage { disk, epoch, staging, segments, packings, are_tombstones, .. }: Stage,
    ) -> Result<()> {
        self.check_disk(disk)?;
        self.visits.note();
        let _write = (Priority::current() == Priority::High).then(|| self.peaks.begin_write());
        let rows: usize = segments.iter().map(|(_, rows)| rows.num_rows()).sum();
        let mut packings = packings.into_iter();
        let named = segments.into_iter().map(|(number, rows)| {
            (staging.segment(number), NewSegment::Rows(rows, packings.next().unwrap_or_default()))
        });
        let need = if are_tombstones { Need::Withdrawing } else { Need::Adding };
        self.write_segments(("ingest", need), epoch, named.collect()).await?;
        metrics::counter!("skyweave_rows_staged_total").increment(rows as u64);
        Ok(())
    }

    fn check_disk(&self, disk: DiskId) -> Result<()> {
        if disk != disk_in_calls(&self.name, self.store.disk()) {
            return Err(self.other_disk());
        }
        self.is_disk_own.store(true, Relaxed);
        Ok(())
    }

    fn other_disk(&self) -> Error {
        Error::unavailable(format!("node {} has another disk than the ledger knows", self.name))
    }

    /// Answers a few cells in each turn, so that a large request keeps nobody waiting for long.
    async fn answer_from(
        &self,
        work: &Work,
        mut units: &[Unit],
        fetched: Fetched,
    ) -> Result<Piece> {
        let (mut whole, mut bytes) = (Piece::default(), 0);
        let piece_bytes = work.task.piece_bytes(units);
        while !units.is_empty() && whole.rest.is_empty() && bytes < piece_bytes {
            let (turn, later) = units.split_at(units_in_a_turn(units));
            let shelf = Shelf::new(Some(self.store.clone()), work.carried.clone(), fetched.clone());
            let piece = shelf.answer(self.lane_for(work), work.task.clone(), turn.to_vec()).await?;
            bytes += piece.batches.iter().map(batch_bytes).sum::<usize>();
            whole.batches.extend(piece.batches);
            (whole.rows, whole.rest, units) = (whole.rows + piece.rows, piece.rest, later);
        }
        whole.rest.extend_from_slice(units);
        Ok(whole)
    }

    fn lane_for(&self, work: &Work) -> Lane {
        let asker =
            Asker { user: work.user.clone(), job: work.job, expected_time: work.expected_time };
        self.workers.lane(work.task.is_receipt()).on_behalf_of(&asker)
    }

    /// Gateways limit the receipts that they ask for. An embedded store's queries have nowhere else to go.
    fn join_queue(&self, user: &User, bytes: usize) -> Result<Option<Holding<User>>> {
        if Priority::current() == Priority::High {
            return Ok(None);
        }
        if let Some(room) = self.queue.join(user, bytes) {
            return Ok(Some(room));
        }
        metrics::counter!("skyweave_overloads_total").increment(1);
        let name = &self.name;
        Err(Error::overloaded(format!(
            "node {name} has too much work waiting for {user}; try again, or send less at once"
        )))
    }

    /// The same piece with its rows on this disk, if they are enough to be worth a segment.
    async fn store_piece(&self, mut piece: Piece, work: &Work, to: Destination) -> Result<Piece> {
        let bytes = piece.batches.iter().map(batch_bytes).sum();
        let Some(unit) = work.units.first().filter(|_| bytes >= to.least_bytes) else {
            return Ok(piece);
        };
        self.check_disk(to.disk)?;
        let rows = match <[_; 1]>::try_from(std::mem::take(&mut piece.batches)) {
            Ok([rows]) => rows,
            Err(batches) => {
                concat_batches(work.task.schema(), &batches).map_err(Error::internal)?
            }
        };
        piece.stored = Some(Segment::saved(to.segment, Cell::point(unit.left.keys.start), &rows));
        self.saving.turn(&self.visits, bytes).await;
        let rows = NewSegment::Rows(rows, Packing::Compressed(None));
        self.write_segments(("save", Need::Adding), to.epoch, vec![(to.segment, rows)]).await?;
        Ok(piece)
    }
}

/// Copies what another process wants. Copies can be made faster than they are sent, so one of low
/// priority is refused when they have filled this process.
fn copy_out(store: &Store, priority: Priority, (id, columns): &Wanted) -> Result<Vec<ArrayRef>> {
    if priority == Priority::Low {
        expect_memory_for("a copy of a segment")?;
    }
    store.copy(*id, columns.as_deref())
}

#[async_trait]
impl Ping for StorageNode {
    async fn ping(&self) -> Result<DiskCondition> {
        Ok(self.store.condition())
    }
}

#[async_trait]
impl Node for StorageNode {
    async fn greet(&self, hello: Hello) -> Result<Greeting> {
        self.answer_greeting(hello).await
    }

    async fn until_free(&self) -> Result<()> {
        self.occupancy.until_fewer_than(self.workers.cores()).await;
        Ok(())
    }

    async fn deliver(&self, delivery: Delivery) -> Result<Delivered> {
        self.take_delivery(delivery).await
    }

    async fn stage(&self, stage: Stage) -> Result<Option<Holders>> {
        self.stage_and_relay(stage).await
    }

    fn settle(&self, staging: StagingId, position: Option<Position>) {
        self.flushes.release(staging);
        // A staging may outlive the process that took it, and this one may have a stranger's disk.
        if !self.is_disk_own.load(Relaxed) {
            return;
        }
        match position {
            Some(position) => self.store.note_position(position.0),
            None => {
                self.incarnation.forget(staging);
                self.store.discard(staging);
            }
        }
    }

    async fn compile(&self, binding: Binding, user: &User, held_bytes: usize) -> Result<Arc<Task>> {
        if binding.is_receipt() {
            return self.compiler.task_of_receipt(binding, &self.workers).await;
        }
        if !binding.is_slow_to_compile() {
            return Task::new(binding).map(Arc::new);
        }
        let _room = self.join_queue(user, held_bytes)?;
        self.compiler.task(binding, user, self.workers.lane(false)).await
    }

    async fn answer(&self, work: Work) -> Result<Piece> {
        let carried_bytes: usize = work.carried.values().map(batch_bytes).sum();
        let held_bytes = work.task.binding().request_bytes(&work.units) + carried_bytes;
        let _room = self.join_queue(&work.user, held_bytes)?;
        let began = work.destination.and_then(|_| self.workers.clock());
        metrics::counter!("skyweave_units_total").increment(work.units.len() as u64);
        if work.task.is_receipt() {
            self.visits.note();
        }
        self.traffic.count(&work.task, &work.units, &work.user);
        // Damage is rare and costs much to look for, so that is only done after a failure.
        let strays = self.strays_of(&work);
        let tail = self.tail_for(&work, strays.clone()).await?;
        let units = tail.narrowed(&work.units);
        let mut piece = match self.answer_from(&work, &units, tail.segments()).await {
            Err(Error::Unavailable(unread)) => {
                let fetched = self.fetch_damaged(&work, &strays).await;
                let mut fetched = fetched.map_err(|error| error.within(unread))?;
                fetched.extend(tail.segments());
                self.answer_from(&work, &units, fetched.clone())
                    .await
                    .inspect_err(|_| self.fetcher.forget(&fetched))
            }
            answered => answered,
        }?;
        piece.rest = tail.restored(&piece.rest);
        let Some(destination) = work.destination else { return Ok(piece) };
        let piece = self.store_piece(piece, &work, destination).await?;
        Ok(Piece { clock: began.zip(self.workers.clock()).map(|(from, to)| from..to), ..piece })
    }

    async fn read(&self, wanted: Wanted) -> Result<Vec<ArrayRef>> {
        let priority = Priority::current();
        self.on_disk(0, move |store| copy_out(store, priority, &wanted)).await
    }

    async fn read_all(&self, segments: Vec<Wanted>) -> Result<Vec<Option<Vec<ArrayRef>>>> {
        let (priority, mut free_bytes) = (Priority::current(), MOST_BYTES_TOGETHER);
        let read = move |store: &Store| {
            let copy = |wanted: &Wanted| {
                // Whole segments are for repairs and merges, which have been planned by their size.
                if let (id, Some(columns)) = wanted {
                    free_bytes =
                        free_bytes.checked_sub(store.bytes_of(*id, Some(columns)).ok()?)?;
                }
                copy_out(store, priority, wanted).ok()
            };
            Ok(segments.iter().map(copy).collect())
        };
        self.on_disk(0, read).await
    }

    async fn read_excerpts(&self, excerpts: Vec<Excerpt>) -> Result<Vec<Vec<ArrayRef>>> {
        // These are small, so they do not queue behind the writes that wait for the disk.
        let store = self.store.clone();
        let read = move || excerpts.iter().map(|of| excerpts::read(&store, of)).collect();
        self.workers.blocking(read).await
    }

    async fn read_rows(&self, wanted: Vec<SkyRows>) -> Result<Vec<Option<Vec<ArrayRef>>>> {
        Ok(self.read_own_rows(wanted).await?.into_iter().map(Result::ok).collect())
    }

    async fn holds(&self, segments: Vec<Wanted>) -> Result<Vec<bool>> {
        let check = move |store: &Store| {
            let is_sound = |(id, columns): &Wanted| store.check(*id, columns.as_deref()).is_ok();
            Ok(segments.iter().map(is_sound).collect())
        };
        self.on_disk(0, check).await
    }

    async fn confirm(
        &self,
        disk: DiskId,
        epoch: Epoch,
        segments: Vec<SegmentId>,
    ) -> Result<Vec<bool>> {
        self.check_disk(disk)?;
        let held = self.holds(segments.iter().map(|&id| (id, None)).collect()).await?;
        let sound = segments.into_iter().zip(&held).filter(|(_, is_held)| **is_held);
        self.incarnation.note_confirmed(epoch, sound.map(|(id, _)| id));
        Ok(held)
    }

    async fn prove(
        &self,
        disk: DiskId,
        segments: Vec<(SegmentId, Option<RowsDigest>)>,
    ) -> Result<Vec<Vec<RowsDigest>>> {
        self.check_disk(disk)?;
        let prove = move |store: &Store| {
            let digests_of = |(segment, right): (SegmentId, Option<RowsDigest>)| {
                let mut digests = Vec::new();
                store.prove(segment, |columns| {
                    let rows = columns.first().map_or(0, |column| column.len() as u64);
                    digests.push(RowsDigest { rows, hash: hash_in_any_order(columns) });
                    digests.last() == right.as_ref()
                });
                digests
            };
            Ok(segments.into_iter().map(digests_of).collect())
        };
        self.on_disk(0, prove).await
    }

    async fn take_stock(&self, expected: Expected) -> Result<Stock> {
        let (traffic, store) = (self.traffic.busiest(), self.store.clone());
        let (unmergeable, incarnation) = (self.unmergeable.segments(), self.incarnation.clone());
        let list = self.lists.resolve(&self.workers, expected).await?;
        let has_no_list = list.is_none();
        let look = move |expected: &[SegmentId]| {
            let (lacking, usage) = incarnation.take_stock(&store, expected);
            let incarnation = incarnation.number();
            let has_unsigned_packs = !lacking.is_empty() && store.has_unsigned_packs();
            Stock {
                disk: store.disk(),
                incarnation,
                lacking,
                unmergeable,
                has_unsigned_packs,
                usage,
                traffic,
                has_no_list: false,
            }
        };
        let stock = self.stocktaking.join(&self.workers, list.unwrap_or_default(), look).await?;
        Ok(Stock { has_no_list, ..stock })
    }

    async fn copy(&self, errand: Errand<Segment>) -> Result<Vec<bool>> {
        self.copy_segments(errand).await
    }

    async fn recut(&self, errand: Errand<Recipe>) -> Result<Vec<Option<Vec<Made>>>> {
        self.follow_recipes(errand).await
    }

    async fn make_images(&self, hold: StagingId, flush: Flush) -> Result<Vec<Flushed>> {
        self.make_and_hold(hold, flush).await
    }

    async fn digest_logs(&self, flush: Flush) -> Result<Vec<(SegmentId, Digest)>> {
        self.digests_of(flush).await
    }

    async fn read_images(&self, images: Images) -> Result<Vec<Image>> {
        self.flushes.read(&images)
    }

    async fn store_images(&self, transfer: Transfer, sent: Vec<Image>) -> Result<bool> {
        self.take_images(transfer, sent).await
    }

    async fn sweep(&self, sweep: Sweep) -> Result<()> {
        self.free_garbage(sweep).await
    }

    async fn metrics(&self) -> Result<String> {
        Ok(telemetry::render())
    }
}
