//! Links from a gateway to the nodes, on which some kinds of call take a long time.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::ArrayRef;
use async_trait::async_trait;
use skyweave_batch::{Digest, Flushed, Recipe};
use skyweave_error::Result;
use skyweave_gateway::Gateway;
use skyweave_ledger::{Holders, Position, Segment};
use skyweave_node::StorageNode;
use skyweave_protocol::{
    Delivered, Delivery, Errand, Excerpt, Expected, Flush, Greeting, Hello, Images, Made, Node,
    Ping, RowsDigest, SkyRows, Stage, Stock, Sweep, Transfer, Wanted, Work,
};
use skyweave_query::Piece;
use skyweave_store::{DiskCondition, DiskId, Epoch, Image, SegmentId, StagingId};
use tokio::time::sleep;

use crate::site::Site;

/// A delay in milliseconds that outlasts any test.
pub(crate) const LOST: u64 = 1 << 30;

/// In place of a delay for "recipes": the node has time for only the first half of each errand.
pub(crate) const ONLY_HALF: u64 = LOST + 1;

type DelayMs = Arc<dyn Fn(&str, &str) -> u64 + Send + Sync>;

impl Site {
    /// A gateway called "another". `delay_ms` is given the names of a node and of a call to it.
    pub(crate) fn gateway_with_delays(
        &self,
        delay_ms: impl Fn(&str, &str) -> u64 + Send + Sync + 'static,
    ) -> Arc<Gateway> {
        let (nodes, delay_ms): (_, DelayMs) = (self.nodes.clone(), Arc::new(delay_ms));
        self.gateway_through(Arc::new(move |name| {
            let node = nodes[usize::from(name.as_bytes()[0] - b'a')].clone();
            Ok(Arc::new(SlowLink { name: name.into(), node, delay_ms: delay_ms.clone() }))
        }))
    }
}

struct SlowLink {
    name: String,
    node: Arc<StorageNode>,
    delay_ms: DelayMs,
}

impl SlowLink {
    async fn reach(&self, call: &str) -> &dyn Node {
        let delay_ms = (self.delay_ms)(&self.name, call);
        if delay_ms > 0 {
            sleep(Duration::from_millis(delay_ms)).await;
        }
        &*self.node
    }
}

#[async_trait]
impl Ping for SlowLink {
    async fn ping(&self) -> Result<DiskCondition> {
        self.reach("ping").await.ping().await
    }
}

#[async_trait]
impl Node for SlowLink {
    fn settle(&self, staging: StagingId, position: Option<Position>) {
        self.node.settle(staging, position);
    }

    async fn greet(&self, hello: Hello) -> Result<Greeting> {
        self.reach("greet").await.greet(hello).await
    }

    async fn until_free(&self) -> Result<()> {
        self.reach("until_free").await.until_free().await
    }

    async fn deliver(&self, delivery: Delivery) -> Result<Delivered> {
        self.reach("deliver").await.deliver(delivery).await
    }

    async fn stage(&self, stage: Stage) -> Result<Option<Holders>> {
        self.reach("stage").await.stage(stage).await
    }

    async fn answer(&self, work: Work) -> Result<Piece> {
        self.reach("answer").await.answer(work).await
    }

    async fn read(&self, wanted: Wanted) -> Result<Vec<ArrayRef>> {
        self.reach("read").await.read(wanted).await
    }

    async fn read_all(&self, wanted: Vec<Wanted>) -> Result<Vec<Option<Vec<ArrayRef>>>> {
        self.reach("read_all").await.read_all(wanted).await
    }

    async fn read_excerpts(&self, excerpts: Vec<Excerpt>) -> Result<Vec<Vec<ArrayRef>>> {
        self.reach("read_excerpts").await.read_excerpts(excerpts).await
    }

    async fn read_rows(&self, wanted: Vec<SkyRows>) -> Result<Vec<Option<Vec<ArrayRef>>>> {
        self.reach("read_rows").await.read_rows(wanted).await
    }

    async fn holds(&self, wanted: Vec<Wanted>) -> Result<Vec<bool>> {
        self.reach("holds").await.holds(wanted).await
    }

    async fn confirm(&self, disk: DiskId, epoch: Epoch, ids: Vec<SegmentId>) -> Result<Vec<bool>> {
        self.reach("confirm").await.confirm(disk, epoch, ids).await
    }

    async fn prove(
        &self,
        disk: DiskId,
        segments: Vec<(SegmentId, Option<RowsDigest>)>,
    ) -> Result<Vec<Vec<RowsDigest>>> {
        self.reach("prove").await.prove(disk, segments).await
    }

    async fn take_stock(&self, expected: Expected) -> Result<Stock> {
        self.reach("take_stock").await.take_stock(expected).await
    }

    async fn copy(&self, errand: Errand<Segment>) -> Result<Vec<bool>> {
        self.reach("copy").await.copy(errand).await
    }

    async fn recut(&self, mut errand: Errand<Recipe>) -> Result<Vec<Option<Vec<Made>>>> {
        if errand.is_pressing {
            self.reach("recut without rests").await;
        }
        if (self.delay_ms)(&self.name, "recipes") == ONLY_HALF {
            errand.items.truncate(errand.items.len().div_ceil(2));
        }
        errand.items.iter().for_each(|_| _ = (self.delay_ms)(&self.name, "recipe"));
        self.reach("recut").await.recut(errand).await
    }

    async fn make_images(&self, hold: StagingId, flush: Flush) -> Result<Vec<Flushed>> {
        self.reach("make_images").await.make_images(hold, flush).await
    }

    async fn digest_logs(&self, flush: Flush) -> Result<Vec<(SegmentId, Digest)>> {
        self.reach("digest_logs").await.digest_logs(flush).await
    }

    async fn read_images(&self, images: Images) -> Result<Vec<Image>> {
        self.reach("read_images").await.read_images(images).await
    }

    async fn store_images(&self, transfer: Transfer, sent: Vec<Image>) -> Result<bool> {
        self.reach("store_images").await.store_images(transfer, sent).await
    }

    async fn sweep(&self, sweep: Sweep) -> Result<()> {
        self.reach("sweep").await.sweep(sweep).await
    }

    async fn metrics(&self) -> Result<String> {
        self.reach("metrics").await.metrics().await
    }
}
