//! Nodes that the gateway can reach, and that cannot reach one another.

use std::future::pending;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use arrow::array::{ArrayRef, Int64Array};
use async_trait::async_trait;
use futures::future::join_all;
use futures::{FutureExt, TryStreamExt};
use skyweave_batch::{Digest, Flushed, Recipe};
use skyweave_error::Result;
use skyweave_ledger::{Holder, Holders, NodeId, Position, Segment};
use skyweave_node::StorageNode;
use skyweave_protocol::{
    Connect, Delivered, Delivery, Errand, Excerpt, Expected, Flush, Greeting, Hello, Images, Made,
    Node, Ping, Priority, RowsDigest, Service, SkyRows, Stage, Stock, Sweep, Transfer, Wanted,
    Work,
};
use skyweave_query::{Binding, Piece, Query, Slice, Source, Task, Unit};
use skyweave_runtime::Workers;
use skyweave_sky::Cell;
use skyweave_store::memory::Memory;
use skyweave_store::{
    DiskCondition, DiskId, Epoch, Image, Scratch, SegmentId, StagingId, Store, nameless,
};
use tokio::time::{Instant, timeout};

use crate::site::{ROWS, Site, stars};

#[tokio::test(start_paused = true)]
async fn the_gateway_carries_the_pieces_of_a_save_that_nodes_cannot_fetch() {
    let site = Site::of(3, |settings| settings.limits.least_stored_bytes = 1);
    site.are_nodes_apart.store(true, Relaxed);
    site.ingest("first", stars()).await.unwrap();
    site.save().await.try_collect::<Vec<_>>().await.unwrap();
    assert_eq!(site.read("copy").await, Ok(ROWS));
    for segment in site.state().await.catalogs.get("copy").unwrap().segments.iter() {
        let copies =
            Vec::from_iter(site.disks.iter().map(|(_, of)| of.copy(segment.id, None).unwrap()));
        assert!(copies.iter().all(|copy| *copy == copies[0]));
    }
}

/// A save's pieces are copied at low priority, which is a thread's for good. So this has one of its own.
#[test]
fn a_node_whose_calls_are_lost_soon_gives_up_the_pieces_of_many_saves() {
    let low = std::thread::spawn(|| {
        Priority::lower();
        time_to_give_up_pieces(100)
    });
    let took = low.join().unwrap();
    assert!(took < Duration::from_secs(30), "{took:?}");
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn time_to_give_up_pieces(count: u32) -> Duration {
    let (taker, disk) = node_that_is_cut_off();
    let (rows, maker) = (nameless(vec![Arc::new(Int64Array::from(vec![1]))]).unwrap(), NodeId(1));
    let copy = |_| {
        let mut piece = Segment::saved(StagingId::fresh().segment(0), Cell::point(0), &rows);
        piece.holders.push(Holder { node: maker, generation: 0 });
        let (items, addresses) = (vec![piece], vec![(maker, "b".into())]);
        taker.copy(Errand {
            disk,
            epoch: Epoch(0),
            items,
            packings: vec![],
            addresses,
            is_pressing: false,
        })
    };
    let began = Instant::now();
    for copied in join_all((0..count).map(copy)).await {
        assert_eq!(copied, Ok(vec![false]));
    }
    began.elapsed()
}

/// Work that needs a segment of another node.
pub(crate) async fn work_on_anothers_rows() -> Work {
    let state = Site::with_stars().await.state().await;
    let stars = state.catalogs.get("stars").unwrap();
    let segment = stars.segments.iter().next().unwrap();
    let left = Slice {
        numbering: None,
        usage: None,
        merged: None,
        places: None,
        segment: segment.id,
        versions: segment.versions,
        shown: None,
        near: None,
        keys: segment.cell.keys(),
        rows: 0..segment.rows(),
        holders: segment.holders.clone(),
    };
    let (query, layouts) =
        (Query::search(Source::Catalog("stars".into())), vec![stars.layout.clone()]);
    let (is_of_batches, is_count, pushdown) = Default::default();
    let task = Task::new(Binding {
        is_for_group: false,
        is_spread: false,
        query,
        layouts,
        is_of_batches,
        is_count,
        pushdown,
    })
    .unwrap();
    Work {
        task: Arc::new(task),
        units: vec![Unit { left, right: [].into(), rivals: [].into(), is_for_unmatched: false }],
        carried: Default::default(),
        addresses: vec![(segment.holders[0].node, "b".into())],
        user: Default::default(),
        job: 0,
        expected_time: Duration::ZERO,
        destination: None,
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_fetches_for_only_a_few_queries_at_once() {
    let (work, holder) = (work_on_anothers_rows().await, Arc::new(Unheard::default()));
    let (node, _) = node_that_calls(holder.clone());
    let answer = |_| {
        let mut work = work.clone();
        work.units[0].left.segment = StagingId::fresh().segment(0);
        node.answer(work)
    };
    timeout(Duration::from_millis(10), join_all((0..20).map(answer))).await.map(drop).unwrap_err();
    assert_eq!(holder.reads.load(Relaxed), 8);
}

#[tokio::test(start_paused = true)]
async fn a_node_whose_calls_are_lost_soon_gives_up_the_units_that_need_anothers_rows() {
    let work = work_on_anothers_rows().await;
    let ((node, _), began) = (node_that_is_cut_off(), Instant::now());
    for answer in join_all((0..20).map(|_| node.answer(work.clone()))).await {
        assert!(answer.is_err_and(|error| error.may_pass() && !error.is_overload()));
    }
    assert!(began.elapsed() < Duration::from_secs(20), "{:?}", began.elapsed());
}

/// Only work of low priority is refused, and that is a thread's for good. So this has one of its own.
#[test]
fn a_query_that_finds_a_nodes_queue_full_is_refused_as_overloaded() {
    let refusal = std::thread::spawn(read_beside_a_full_queue).join().unwrap().unwrap_err();
    assert!(refusal.is_overload() && refusal.to_string().contains("node a has"), "{refusal}");
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn read_beside_a_full_queue() -> Result<u64> {
    let (work, site) = (work_on_anothers_rows().await, Site::with_stars().await);
    site.impostor.get_or_init(|| Arc::new(Unheard::default()));
    Priority::lower();
    // These are never polled again, and so keep their places.
    let mut queued = Vec::new();
    loop {
        let mut answer = site.nodes[0].answer(work.clone());
        match (&mut answer).now_or_never() {
            None => queued.push(answer),
            Some(refusal) => break assert!(refusal.is_err_and(|error| error.is_overload())),
        }
    }
    site.read("stars").await
}

#[tokio::test(start_paused = true)]
async fn a_roll_that_a_silent_node_holds_up_does_not_undo_a_join() {
    let site = Site::of(3, |_| {});
    site.ingest("first", stars()).await.unwrap();
    let silent_at = |silent: &'static str| {
        let nodes = site.nodes.clone();
        site.gateway_through(Arc::new(move |address| match address == silent {
            true => Ok(Arc::new(Unheard::default())),
            false => Ok(nodes[usize::from(address.as_bytes()[0] - b'a')].clone()),
        }))
    };
    let late = silent_at("c");
    let mut roll = pin!(late.health());
    assert!(timeout(Duration::from_secs(1), &mut roll).await.is_err());
    assert_eq!(silent_at("a").join("a-moved".into(), None).await.unwrap(), "a");
    roll.await.unwrap();
    assert_eq!(site.state().await.members.named("a").unwrap().address, "a-moved");
}

/// It has an empty disk, and no call that it makes is answered.
pub(crate) fn node_that_is_cut_off() -> (Arc<StorageNode>, DiskId) {
    node_that_calls(Arc::default())
}

fn node_that_calls(other: Arc<Unheard>) -> (Arc<StorageNode>, DiskId) {
    let store = Arc::new(Store::on(Arc::new(Memory::default())).unwrap());
    let disk = skyweave_ledger::disk_in_calls("a", store.disk());
    let connect: Connect = Arc::new(move |_| Ok(other.clone()));
    let (spill, workers) = (Scratch::in_memory(), Workers::inline());
    (StorageNode::new("a", "a", store, spill, workers, connect, None), disk)
}

/// A node that no call reaches.
#[derive(Default)]
struct Unheard {
    reads: AtomicUsize,
}

#[async_trait]
impl Ping for Unheard {
    async fn ping(&self) -> Result<DiskCondition> {
        pending().await
    }
}

#[async_trait]
impl Node for Unheard {
    fn settle(&self, _: StagingId, _: Option<Position>) {}

    async fn greet(&self, _: Hello) -> Result<Greeting> {
        pending().await
    }

    async fn until_free(&self) -> Result<()> {
        pending().await
    }

    async fn deliver(&self, _: Delivery) -> Result<Delivered> {
        pending().await
    }

    async fn stage(&self, _: Stage) -> Result<Option<Holders>> {
        pending().await
    }

    async fn answer(&self, _: Work) -> Result<Piece> {
        pending().await
    }

    async fn read(&self, _: Wanted) -> Result<Vec<ArrayRef>> {
        self.reads.fetch_add(1, Relaxed);
        pending().await
    }

    async fn read_all(&self, _: Vec<Wanted>) -> Result<Vec<Option<Vec<ArrayRef>>>> {
        self.reads.fetch_add(1, Relaxed);
        pending().await
    }

    async fn read_excerpts(&self, _: Vec<Excerpt>) -> Result<Vec<Vec<ArrayRef>>> {
        pending().await
    }

    async fn read_rows(&self, _: Vec<SkyRows>) -> Result<Vec<Option<Vec<ArrayRef>>>> {
        pending().await
    }

    async fn holds(&self, _: Vec<Wanted>) -> Result<Vec<bool>> {
        pending().await
    }

    async fn confirm(&self, _: DiskId, _: Epoch, _: Vec<SegmentId>) -> Result<Vec<bool>> {
        pending().await
    }

    async fn prove(
        &self,
        _: DiskId,
        _: Vec<(SegmentId, Option<RowsDigest>)>,
    ) -> Result<Vec<Vec<RowsDigest>>> {
        pending().await
    }

    async fn take_stock(&self, _: Expected) -> Result<Stock> {
        pending().await
    }

    async fn copy(&self, _: Errand<Segment>) -> Result<Vec<bool>> {
        pending().await
    }

    async fn recut(&self, _: Errand<Recipe>) -> Result<Vec<Option<Vec<Made>>>> {
        pending().await
    }

    async fn make_images(&self, _: StagingId, _: Flush) -> Result<Vec<Flushed>> {
        pending().await
    }

    async fn digest_logs(&self, _: Flush) -> Result<Vec<(SegmentId, Digest)>> {
        pending().await
    }

    async fn read_images(&self, _: Images) -> Result<Vec<Image>> {
        pending().await
    }

    async fn store_images(&self, _: Transfer, _: Vec<Image>) -> Result<bool> {
        pending().await
    }

    async fn sweep(&self, _: Sweep) -> Result<()> {
        pending().await
    }

    async fn metrics(&self) -> Result<String> {
        pending().await
    }
}

#[tokio::test(start_paused = true)]
async fn a_gateway_tells_its_clients_while_it_is_cut_off_from_the_ledger() {
    use skyweave_protocol::Ping;
    use skyweave_store::DiskCondition;

    let site = Site::with_stars().await;
    tokio::spawn(site.gateway().keep_watch());
    for is_cut in [false, true, false] {
        site.cut_off_the_ledger(is_cut);
        tokio::time::sleep(std::time::Duration::from_secs(6)).await;
        assert_eq!(site.gateway().ping().await == Ok(DiskCondition::CutOff), is_cut);
    }
}
