//! A node: it stores segments and answers units from them.

mod chores;
mod fetch;
mod traffic;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use arrow::array::ArrayRef;
use arrow::compute::concat_batches;
use async_trait::async_trait;
use skyweave_batch::Recipe;
use skyweave_error::{Error, Result};
use skyweave_ledger::{Position, Segment};
use skyweave_protocol::{
    Connect, Destination, Errand, Greeting, Hello, Made, Node, Ping, Priority, Stage, Stock, Sweep,
    Wanted, Work,
};
use skyweave_query::Piece;
use skyweave_sky::Cell;
use skyweave_store::{DiskId, Scratch, SegmentId, StagingId, Store, batch_bytes, fresh_id};
use tokio::sync::Semaphore;

use self::fetch::Fetcher;
use self::traffic::Traffic;
use crate::lane::Lane;
use crate::shelf::{Fetched, Shelf};
use crate::turns::Asker;
use crate::workers::take_turn;
use crate::{Workers, telemetry};

/// Past this much that waits for the disk, a request waits to join it, and is then refused.
const MOST_WAITING_KIB: usize = 512 << 10;
const WAIT_FOR_ROOM: Duration = Duration::from_secs(10);

/// Each request that waits holds a thread, so none counts for less than this.
const LEAST_WAITING_KIB: usize = 8 << 10;

/// Past this many requests for a core, those of whoever has most are refused.
const MOST_WAITING_WORK: usize = 4096;

/// A node over one disk.
pub struct StorageNode {
    name: String,
    rack: String,
    incarnation: u64,
    store: Arc<Store>,
    workers: Workers,
    fetcher: Fetcher,
    /// Room among the requests that wait for the disk, for each priority.
    free_kib: [Arc<Semaphore>; 2],
    traffic: Traffic,
    /// How many times it has worked for a visit. Chores give way while this rises.
    visits: AtomicU64,
    greetings: Arc<Semaphore>,
    /// One for each priority.
    errands: [Semaphore; 2],
    sweeps: Arc<Semaphore>,
}

impl StorageNode {
    /// A node that fetches the segments that it lacks through `connect`, and keeps them in `spill`.
    pub fn new(
        name: &str,
        rack: &str,
        store: Arc<Store>,
        spill: Scratch,
        workers: Workers,
        connect: Connect,
    ) -> Arc<Self> {
        Arc::new(Self {
            name: name.to_owned(),
            rack: rack.to_owned(),
            incarnation: fresh_id().as_u64_pair().1,
            store,
            fetcher: Fetcher::new(connect, spill, workers.clone()),
            workers,
            free_kib: [(); 2].map(|()| Arc::new(Semaphore::new(MOST_WAITING_KIB))),
            traffic: Traffic::default(),
            visits: AtomicU64::default(),
            greetings: Arc::new(Semaphore::new(1)),
            errands: [1, 1].map(Semaphore::new),
            sweeps: Arc::new(Semaphore::new(1)),
        })
    }

    /// Scrubs the disk and measures traffic, for as long as the process lives.
    pub async fn keep_house(self: Arc<Self>) {
        tokio::join!(self.keep_scrubbing(), self.traffic.keep_measuring());
    }

    /// Uses the disk while holding `bytes` of memory, or refuses if too much is waiting for it.
    async fn on_disk<T: Send + 'static>(
        &self,
        bytes: usize,
        work: impl FnOnce(&Store) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let kib = (bytes >> 10).clamp(LEAST_WAITING_KIB, MOST_WAITING_KIB) as u32;
        let free_kib = &self.free_kib[Priority::current() as usize];
        let room = take_turn(free_kib, kib, WAIT_FOR_ROOM).await.ok_or_else(|| {
            let name = &self.name;
            Error::Unavailable(format!("the disk of node {name} is not keeping up; try again"))
        })?;
        let store = self.store.clone();
        self.workers.blocking(move || work(&store).inspect(|_| drop(room))).await
    }

    fn check_disk(&self, disk: DiskId) -> Result<()> {
        if disk == self.store.disk() {
            return Ok(());
        }
        let name = &self.name;
        Err(Error::Unavailable(format!("node {name} has another disk than the ledger knows")))
    }

    async fn answer_from(&self, work: &Work, fetched: Fetched) -> Result<Piece> {
        let shelf = Shelf::new(Some(self.store.clone()), work.carried.clone(), fetched);
        shelf.answer(self.lane_for(work), work.task.clone(), work.units.clone()).await
    }

    fn lane_for(&self, work: &Work) -> Lane {
        let asker = Asker { user: work.user.clone(), job: work.job };
        self.workers.lane(work.task.is_receipt()).on_behalf_of(&asker)
    }

    /// Gateways limit visits. An embedded store's queries have nowhere else to go.
    fn check_room(&self, work: &Work) -> Result<()> {
        if Priority::current() == Priority::High || self.lane_for(work).has_room(MOST_WAITING_WORK)
        {
            return Ok(());
        }
        metrics::counter!("skyweave_overloads_total").increment(1);
        let (name, user) = (&self.name, &work.user);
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
        self.on_disk(bytes, move |store| store.stage(to.epoch, &[(to.segment, rows)])).await?;
        Ok(piece)
    }
}

#[async_trait]
impl Ping for StorageNode {
    async fn ping(&self) -> Result<()> {
        Ok(())
    }
}

#[async_trait]
impl Node for StorageNode {
    async fn greet(&self, hello: Hello) -> Result<Greeting> {
        let (name, rack, incarnation) = (self.name.clone(), self.rack.clone(), self.incarnation);
        let greet = move |store: &Store| {
            store.claim(hello.cluster, &name)?;
            store.note_position(hello.position.0);
            let highest_position = Position(store.highest_position());
            Ok(Greeting { name, rack, disk: store.disk(), incarnation, highest_position })
        };
        // A greeting must not wait behind writes, for a node that is only busy has not failed.
        let turn = self.greetings.clone().acquire_owned().await.map_err(Error::internal)?;
        let store = self.store.clone();
        self.workers.blocking(move || greet(&store).inspect(|_| drop(turn))).await
    }

    async fn stage(&self, Stage { disk, epoch, staging, segments }: Stage) -> Result<()> {
        self.check_disk(disk)?;
        self.visits.fetch_add(1, Relaxed);
        let rows: usize = segments.iter().map(|(_, rows)| rows.num_rows()).sum();
        let bytes = segments.iter().map(|(_, rows)| batch_bytes(rows)).sum();
        let named = segments.into_iter().map(|(number, rows)| (staging.segment(number), rows));
        let segments: Vec<_> = named.collect();
        self.on_disk(bytes, move |store| store.stage(epoch, &segments)).await?;
        metrics::counter!("skyweave_rows_staged_total").increment(rows as u64);
        Ok(())
    }

    fn settle(&self, staging: StagingId, position: Option<Position>) {
        match position {
            Some(position) => self.store.note_position(position.0),
            None => self.store.discard(staging),
        }
    }

    async fn answer(&self, work: Work) -> Result<Piece> {
        self.check_room(&work)?;
        metrics::counter!("skyweave_units_total").increment(work.units.len() as u64);
        self.visits.fetch_add(work.task.is_receipt().into(), Relaxed);
        self.traffic.count(&work.task, &work.units, &work.user);
        // Nearly always everything is here, so what is lacking is only worked out after a failure.
        let piece = match self.answer_from(&work, Fetched::new()).await {
            Err(Error::Unavailable(unread)) => {
                let fetched =
                    self.fetch_lacking(&work).await.map_err(|error| error.within(unread))?;
                self.answer_from(&work, fetched.clone())
                    .await
                    .inspect_err(|_| self.fetcher.forget(&fetched))
            }
            answered => answered,
        }?;
        match work.destination {
            Some(destination) => self.store_piece(piece, &work, destination).await,
            None => Ok(piece),
        }
    }

    async fn read(&self, (segment, columns): Wanted) -> Result<Vec<ArrayRef>> {
        self.on_disk(0, move |store| store.copy(segment, columns.as_deref())).await
    }

    async fn read_all(&self, segments: Vec<SegmentId>) -> Result<Vec<Option<Vec<ArrayRef>>>> {
        let read =
            |store: &Store| segments.into_iter().map(|id| store.copy(id, None).ok()).collect();
        self.on_disk(0, |store| Ok(read(store))).await
    }

    async fn holds(&self, segments: Vec<Wanted>) -> Result<Vec<bool>> {
        let check = move |store: &Store| {
            let is_sound = |(id, columns): &Wanted| store.check(*id, columns.as_deref()).is_ok();
            Ok(segments.iter().map(is_sound).collect())
        };
        self.on_disk(0, check).await
    }

    async fn take_stock(&self, expected: Vec<SegmentId>) -> Result<Stock> {
        let traffic = self.traffic.busiest();
        let take = move |store: &Store| {
            // The first look notices files that have changed. Whenever the scrub then reaches one,
            // its damage counts as unchecked or as lacking.
            store.lacks(&expected);
            let usage = store.usage();
            Ok(Stock { disk: store.disk(), lacking: store.lacks(&expected), usage, traffic })
        };
        self.on_disk(0, take).await
    }

    async fn copy(&self, errand: Errand<Segment>) -> Result<Vec<bool>> {
        self.copy_segments(errand).await
    }

    async fn recut(&self, errand: Errand<Recipe>) -> Result<Vec<Option<Vec<Made>>>> {
        self.follow_recipes(errand).await
    }

    async fn sweep(&self, sweep: Sweep) -> Result<()> {
        self.free_garbage(sweep).await
    }

    async fn metrics(&self) -> Result<String> {
        Ok(telemetry::render())
    }
}
