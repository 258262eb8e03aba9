//! A node, as a gateway, a sender or another node reaches it. Any call may arrive late, or twice.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::ArrayRef;
use async_trait::async_trait;
use skyweave_batch::{Digest, Flushed, Recipe};
use skyweave_error::{Error, Result};
use skyweave_ledger::{Holders, Position, Record, Segment, Versions};
use skyweave_node::StorageNode;
use skyweave_protocol::{
    Connect, Delivered, Delivery, Errand, Excerpt, Expected, Flush, Greeting, Hello, Images, Made,
    Node, Ping, RowsDigest, SkyRows, Stage, Stock, Sweep, Transfer, Wanted, Work,
};
use skyweave_query::Piece;
use skyweave_store::{DiskCondition, DiskId, Epoch, Image, SegmentId, StagingId};
use tokio::time::sleep;

use crate::disks::has_lost_power;
use crate::setup::{Host, node_called};
use crate::world::World;
use crate::{Bug, backlog, checkers, routes};

pub(crate) fn to_nodes(world: &Arc<World>, from: Host) -> Connect {
    let world = world.clone();
    Arc::new(move |to| Ok(Arc::new(Link { world: world.clone(), from, number: node_called(to) })))
}

#[derive(Clone)]
struct Link {
    world: Arc<World>,
    from: Host,
    number: usize,
}

impl Link {
    async fn call<Request, T, Served>(
        &self,
        name: &'static str,
        request: Request,
        serve: fn(Arc<StorageNode>, Request) -> Served,
    ) -> Result<T>
    where
        Request: Clone + Send + 'static,
        T: Send + 'static,
        Served: Future<Output = Result<T>> + Send + 'static,
    {
        let (Self { world, from, number }, to) = (self, Host::Node(self.number));
        let attempt = |request| {
            let (world, number) = (world.clone(), *number);
            async move {
                let (node, disk) = world.nodes.lock().get(&number)?.clone();
                let is_slow = world.trace.now_ms() < world.disks.lock().bays[number].slow_until_ms;
                if is_slow && name != "ping" {
                    sleep(Duration::from_millis(world.dice.of_any_scale(50..20_000))).await;
                }
                let sync_ms = world.disks.lock().bays[number].sync_ms;
                if let Some(sync_ms) = sync_ms.filter(|_| ["stage", "deliver"].contains(&name)) {
                    sleep(Duration::from_millis(sync_ms)).await;
                }
                if let Some(wait) = backlog::wait_for_node(&world, number, name) {
                    sleep(wait).await;
                }
                let served = serve(node, request).await;
                checkers::composure::on_reply(&world, &served);
                (!has_lost_power(&disk)).then_some(served)
            }
        };
        if world.is_unlucky("calls doubled") {
            let (again, late_ms) = (attempt(request.clone()), world.dice.of_any_scale(1..30_000));
            let again = async move {
                sleep(Duration::from_millis(late_ms)).await;
                again.await;
            };
            world.send(*from, to, || drop(tokio::spawn(again)));
        }
        world.spring(name, *from);
        let reply = world.call(*from, to, attempt(request)).await;
        reply.unwrap_or_else(|| Err(Error::unavailable(format!("the link to {to} broke"))))
    }
}

fn plant_bugs(world: &World, work: &mut Work) {
    if world.bug == Some(Bug::DropsUnit) && world.dice.one_in(50) {
        work.units.pop();
    }
    let Some(bug) = world.bug else { return };
    let state = world.history.lock().state.clone();
    for unit in &mut work.units {
        let (cell, mut right) = (unit.cell(), unit.right.to_vec());
        match bug {
            Bug::ShowsVoidRows => {
                let slices = right.iter_mut().chain([&mut unit.left]);
                slices.flat_map(|slice| &mut slice.numbering).for_each(|of| of.void.clear());
            }
            Bug::ShowsObjectNumbers => {
                let slices = right.iter_mut().chain([&mut unit.left]);
                slices.flat_map(|slice| &mut slice.numbering).for_each(|of| of.objects = None);
            }
            Bug::IgnoresNearbyLogs => {
                let logs = state.catalogs.kept().flat_map(|of| of.segments.tail_overlapping(cell));
                let logs = Vec::from_iter(logs.map(|log| log.id));
                right.retain(|slice| slice.numbering.is_none() || logs.contains(&slice.segment));
            }
            Bug::ForgetsNewestLog => {
                let logs = right.iter().filter(|slice| slice.numbering.is_some());
                let newest = logs.max_by_key(|slice| slice.versions.newest).map(|of| of.segment);
                right.retain(|slice| Some(slice.segment) != newest);
            }
            _ => return,
        }
        unit.right = right.into();
    }
}

#[async_trait]
impl Ping for Link {
    async fn ping(&self) -> Result<DiskCondition> {
        self.call("ping", (), |node, ()| async move { node.ping().await }).await
    }
}

#[async_trait]
impl Node for Link {
    async fn greet(&self, hello: Hello) -> Result<Greeting> {
        let greet = |node: Arc<StorageNode>, (hello, link): (Hello, Self)| async move {
            let greeting = node.greet(hello).await?;
            Ok(Greeting { time: Some(link.world.clock_of(Host::Node(link.number))), ..greeting })
        };
        let mut greeting = self.call("greet", (hello, self.clone()), greet).await?;
        if self.world.bug == Some(Bug::ForgetsHighestPosition) {
            greeting.highest_position = Position(0);
        }
        Ok(greeting)
    }

    async fn until_free(&self) -> Result<()> {
        self.call("until free", (), |node, ()| async move { node.until_free().await }).await
    }

    async fn deliver(&self, delivery: Delivery) -> Result<Delivered> {
        let name = if delivery.is_first { "deliver" } else { "pass on" };
        let (Self { world, from, number }, link, sent) = (self, self.clone(), delivery.clone());
        world.trace.count("rows sent to nodes", sent.rows.iter().map(|of| of.num_rows()).sum());
        let call = async move {
            link.call(name, sent, |node, of| async move { node.deliver(of).await }).await
        };
        if world.bug == Some(Bug::VouchesEarly) && !delivery.is_first {
            tokio::spawn(call);
            return Ok(Delivered::default());
        }
        let delivered = call.await?;
        routes::on_delivery(world, &delivery, &delivered);
        if delivered.voucher.is_some() {
            world.spring("vouched", world.dice.pick(&[*from, Host::Node(*number)]));
        }
        Ok(delivered)
    }

    async fn stage(&self, stage: Stage) -> Result<Option<Holders>> {
        let rows = stage.segments.iter().map(|(_, rows)| rows.num_rows()).sum();
        self.world.trace.count("rows sent to nodes", rows);
        self.call("stage", stage, |node, stage| async move { node.stage(stage).await }).await
    }

    /// As on the wire, only the news that a staging is garbage is worth a message.
    fn settle(&self, staging: StagingId, position: Option<Position>) {
        let (world, number) = (self.world.clone(), self.number);
        if position.is_none() {
            self.world.send(self.from, Host::Node(number), move || {
                world.nodes.lock()[&number].0.settle(staging, None);
            });
        }
    }

    async fn answer(&self, mut work: Work) -> Result<Piece> {
        plant_bugs(&self.world, &mut work);
        let request = self.world.requests.lock().note(&self.world, self.from, &work);
        let name = if work.destination.is_some() { "store" } else { "answer" };
        let piece =
            self.call(name, work, |node, work| async move { node.answer(work).await }).await?;
        self.world.requests.lock().on_piece(request, &piece);
        if piece.stored.is_some() {
            self.world.spring("only copy", Host::Node(self.number));
        }
        Ok(piece)
    }

    async fn answer_all(&self, mut works: Vec<Work>) -> Result<Vec<Piece>> {
        let world = &self.world;
        works.iter_mut().for_each(|work| plant_bugs(world, work));
        world.trace.count("requests for several matches", (works.len() > 1).into());
        let note = |work| world.requests.lock().note(world, self.from, work);
        let requests = Vec::from_iter(works.iter().map(note));
        let serve = |node: Arc<StorageNode>, works| async move { node.answer_all(works).await };
        let pieces = self.call("answer", works, serve).await?;
        for (request, piece) in requests.into_iter().zip(&pieces) {
            world.requests.lock().on_piece(request, piece);
        }
        Ok(pieces)
    }

    async fn read(&self, wanted: Wanted) -> Result<Vec<ArrayRef>> {
        self.world.trace.count("segments fetched", 1);
        self.call("read", wanted, |node, wanted| async move { node.read(wanted).await }).await
    }

    async fn read_all(&self, segments: Vec<Wanted>) -> Result<Vec<Option<Vec<ArrayRef>>>> {
        self.call("read all", segments, |node, all| async move { node.read_all(all).await }).await
    }

    async fn read_excerpts(&self, mut excerpts: Vec<Excerpt>) -> Result<Vec<Vec<ArrayRef>>> {
        if self.world.bug == Some(Bug::SkipsKeyFile) {
            let index = excerpts.iter_mut().find(|of| *of.ranges[0].start() != Record::HEADING);
            index.into_iter().for_each(|index| index.ranges.clear());
        }
        self.world.trace.count("key files read", excerpts.len());
        let serve = |node: Arc<StorageNode>, all| async move { node.read_excerpts(all).await };
        self.call("read excerpts", excerpts, serve).await
    }

    async fn read_rows(&self, wanted: Vec<SkyRows>) -> Result<Vec<Option<Vec<ArrayRef>>>> {
        self.world.trace.count("excerpts of logs fetched", wanted.len());
        self.call("read logs", wanted, |node, all| async move { node.read_rows(all).await }).await
    }

    async fn holds(&self, segments: Vec<Wanted>) -> Result<Vec<bool>> {
        self.call("holds", segments, |node, all| async move { node.holds(all).await }).await
    }

    async fn confirm(
        &self,
        disk: DiskId,
        epoch: Epoch,
        segments: Vec<SegmentId>,
    ) -> Result<Vec<bool>> {
        let serve = |node: Arc<StorageNode>, (disk, epoch, all)| async move {
            node.confirm(disk, epoch, all).await
        };
        self.call("holds", (disk, epoch, segments), serve).await
    }

    async fn prove(
        &self,
        disk: DiskId,
        segments: Vec<(SegmentId, Option<RowsDigest>)>,
    ) -> Result<Vec<Vec<RowsDigest>>> {
        let serve =
            |node: Arc<StorageNode>, (disk, all)| async move { node.prove(disk, all).await };
        self.call("holds", (disk, segments), serve).await
    }

    async fn take_stock(&self, expected: Expected) -> Result<Stock> {
        self.call("stock", expected, |node, all| async move { node.take_stock(all).await }).await
    }

    async fn copy(&self, errand: Errand<Segment>) -> Result<Vec<bool>> {
        let is_of_a_piece = errand.items.iter().any(|of| of.versions == Versions::default());
        let copied = self.call("copy", errand, |node, of| async move { node.copy(of).await }).await;
        if is_of_a_piece {
            self.world.spring("piece copied", self.from);
        }
        copied
    }

    async fn recut(&self, errand: Errand<Recipe>) -> Result<Vec<Option<Vec<Made>>>> {
        self.call("recut", errand, |node, errand| async move { node.recut(errand).await }).await
    }

    async fn make_images(&self, hold: StagingId, flush: Flush) -> Result<Vec<Flushed>> {
        let serve = |node: Arc<StorageNode>, (hold, flush)| async move {
            node.make_images(hold, flush).await
        };
        self.call("stage", (hold, flush), serve).await
    }

    async fn digest_logs(&self, flush: Flush) -> Result<Vec<(SegmentId, Digest)>> {
        self.call("digest logs", flush, |node, of| async move { node.digest_logs(of).await }).await
    }

    async fn read_images(&self, images: Images) -> Result<Vec<Image>> {
        self.call("read images", images, |node, of| async move { node.read_images(of).await }).await
    }

    async fn store_images(&self, transfer: Transfer, sent: Vec<Image>) -> Result<bool> {
        let serve = |node: Arc<StorageNode>, (transfer, sent)| async move {
            node.store_images(transfer, sent).await
        };
        self.call("stage", (transfer, sent), serve).await
    }

    async fn sweep(&self, sweep: Sweep) -> Result<()> {
        checkers::rollback::on_sweep(&self.world, self.from, &sweep);
        self.call("sweep", sweep, |node, sweep| async move { node.sweep(sweep).await }).await
    }

    async fn metrics(&self) -> Result<String> {
        self.call("metrics", (), |node, ()| async move { node.metrics().await }).await
    }
}
