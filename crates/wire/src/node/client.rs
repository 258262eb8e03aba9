//! A node that is elsewhere.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, RecordBatch};
use arrow_flight::FlightData;
use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::{self, StreamExt};
use serde::de::DeserializeOwned;
use skyweave_batch::{Digest, Flushed, Recipe};
use skyweave_error::{Error, Result};
use skyweave_ledger::{Holders, Position, Segment};
use skyweave_protocol::{
    Access, Connect, Delivered, Delivery, Errand, Excerpt, Expected, Flush, Greeting, Hello,
    Images, Made, Node, Ping, Priority, RowsDigest, SkyRows, Stage, Stock, Sweep, Transfer, Wanted,
    Work,
};
use skyweave_query::Piece;
use skyweave_security::{Credentials, GatewaySecrets, PassRules, sender_tls};
use skyweave_store::{DiskCondition, DiskId, Epoch, Image, SegmentId, StagingId, fresh_id};
use tokio::runtime::Handle;
use tokio::time::timeout;
use tonic::transport::Channel;

use super::Request;
use super::known_tasks::{SentTasks, TaskNote};
use super::work::{PieceNote, WorkNote};
use crate::dialling::Handshakes;
use crate::exchange::{Inbox, call};
use crate::frames::Line;
use crate::link::Link;
use crate::parcel::pack;

/// For calls whose answers nobody waits for.
const UNAWAITED_TIMEOUT: Duration = Duration::from_secs(10);

type Rules = Arc<dyn Fn() -> PassRules + Send + Sync>;

/// Reaches nodes as a gateway, whose greetings say whose passes they are to take.
pub fn connect_as_gateway(secrets: &GatewaySecrets, is_direct: bool) -> Connect {
    // Its own name would not do, for all gateways that listen at 0.0.0.0:7100 are called that.
    let (tokens, name) = (secrets.tokens(), fresh_id().to_string());
    let rules: Rules = Arc::new(move || tokens.pass_rules(&name, is_direct));
    connect_as_server(&secrets.to_nodes(), Some(rules))
}

/// Reaches nodes with a certificate.
pub fn connect_to_nodes(credentials: Credentials) -> Connect {
    connect_as_server(&credentials, None)
}

/// Reaches nodes as a sender, who may only deliver.
pub fn connect_as_sender(access: &Access) -> Connect {
    let (tls, pass) = (sender_tls(&access.authority_pem), Arc::from(access.pass.as_str()));
    let with_pass = move |channel| Connection::OfSender(channel, Arc::clone(&pass));
    connect(move |address| Ok(Link::to_node(address, &tls)?.map(&with_pass)), None)
}

fn connect_as_server(credentials: &Credentials, rules: Option<Rules>) -> Connect {
    let tls = credentials.mutual_client();
    let handshakes = Handshakes::default();
    let link = move |address: &str| Link::between_servers(address, &tls.clone()?, &handshakes);
    connect(move |address| Ok(link(address)?.map(Connection::OfServer)), rules)
}

fn connect(
    link: impl Fn(&str) -> Result<Link<Connection>> + Send + Sync + 'static,
    rules: Option<Rules>,
) -> Connect {
    Arc::new(move |address| {
        let (link, rules, tasks) = (link(address)?, rules.clone(), SentTasks::default());
        Ok(Arc::new(RemoteNode { link, rules, tasks }))
    })
}

#[derive(Clone)]
enum Connection {
    /// Each call shows this pass.
    OfSender(Channel, Arc<str>),
    OfServer(Arc<Line>),
}

impl Connection {
    fn open(&self) {
        if let Self::OfServer(line) = self {
            line.open();
        }
    }
}

#[derive(Clone)]
struct RemoteNode {
    tasks: SentTasks,
    link: Link<Connection>,
    rules: Option<Rules>,
}

impl RemoteNode {
    async fn ask<Note: DeserializeOwned>(
        &self,
        request: Request,
        batches: &[RecordBatch],
    ) -> Result<(Note, Vec<RecordBatch>)> {
        self.send(&request, pack(&request, batches)).await
    }

    /// Sends the parcel that was made of `request`, on the connection that it belongs on.
    async fn send<Note: DeserializeOwned>(
        &self,
        request: &Request,
        parcel: Result<FlightData>,
    ) -> Result<(Note, Vec<RecordBatch>)> {
        let Link { address, pings, .. } = &self.link;
        let connection = match request {
            Request::Ping | Request::Greet(..) | Request::Metrics => pings,
            Request::Deliver(Delivery { is_backlog: true, .. }) => self.link.data(Priority::Low),
            _ => self.link.data(Priority::current()),
        };
        let mut inbox = match connection {
            Connection::OfServer(line) => Inbox::of_one(line.call(parcel?).await?),
            Connection::OfSender(channel, pass) => {
                let outbox = stream::iter([parcel]).boxed();
                call(channel, address, Some(pass), outbox, Error::unavailable).await?
            }
        };
        inbox.parcel().await
    }

    async fn note<Note: DeserializeOwned>(
        &self,
        request: Request,
        batches: &[RecordBatch],
    ) -> Result<Note> {
        Ok(self.ask(request, batches).await?.0)
    }
}

/// The parcel of a `request` with `rows`, which may have been `packed` already.
fn repack(request: &Request, packed: Option<Bytes>, rows: &[RecordBatch]) -> Result<FlightData> {
    match packed {
        Some(body) => pack(request, &[]).map(|parcel| parcel.with_data_body(body)),
        None => pack(request, rows),
    }
}

#[async_trait]
impl Ping for RemoteNode {
    async fn ping(&self) -> Result<DiskCondition> {
        self.note(Request::Ping, &[]).await
    }

    fn quiet_for(&self) -> Duration {
        self.link.sockets.quiet_for()
    }
}

#[async_trait]
impl Node for RemoteNode {
    async fn greet(&self, hello: Hello) -> Result<Greeting> {
        let rules = self.rules.as_ref().map(|rules| rules());
        let greeting = self.note(Request::Greet(hello, rules), &[]).await?;
        self.link.data(Priority::High).open();
        self.link.data(Priority::Low).open();
        Ok(greeting)
    }

    async fn look_up_again(&self) {
        self.link.sockets.look_up_again(&self.link.address).await;
    }

    fn open_for_copies(&self) {
        self.link.data(Priority::High).open();
    }

    fn is_linked(&self) -> bool {
        self.link.is_open()
    }

    async fn warm(&self) -> Result<()> {
        tokio::try_join!(self.ping(), self.note::<()>(Request::Warm, &[])).map(drop)
    }

    async fn until_free(&self) -> Result<()> {
        self.note(Request::UntilFree, &[]).await
    }

    async fn deliver(&self, mut delivery: Delivery) -> Result<Delivered> {
        let rows = std::mem::take(&mut delivery.rows);
        let (packed_rows, request) = (delivery.packed_rows.take(), Request::Deliver(delivery));
        let (delivered, matches) =
            self.send(&request, repack(&request, packed_rows, &rows)).await?;
        Ok(Delivered { matches, ..delivered })
    }

    async fn stage(&self, stage: Stage) -> Result<Option<Holders>> {
        let Stage { disk, epoch, staging, segments, packings, relay, packed_rows, are_tombstones } =
            stage;
        let (numbers, rows): (_, Vec<_>) = segments.into_iter().unzip();
        let request =
            Request::Stage { disk, epoch, staging, numbers, packings, relay, are_tombstones };
        self.send(&request, repack(&request, packed_rows, &rows)).await.map(|(holders, _)| holders)
    }

    /// A commit's position is not worth a call: the next greeting brings it.
    fn settle(&self, staging: StagingId, position: Option<Position>) {
        if let (None, Ok(runtime)) = (position, Handle::try_current()) {
            let node = self.clone();
            runtime.spawn(async move {
                timeout(UNAWAITED_TIMEOUT, node.ask::<()>(Request::Discard(staging), &[])).await
            });
        }
    }

    async fn answer(&self, work: Work) -> Result<Piece> {
        let (work, carried) = WorkNote::split(&work, TaskNote::once(&work.task, &work.units));
        let (piece, batches) = self.ask(Request::Answer(work.into()), &carried).await?;
        Ok(PieceNote::join(piece, batches))
    }

    async fn answer_all(&self, works: Vec<Work>) -> Result<Vec<Piece>> {
        // A node that has restarted, or is short of room, has forgotten its tasks.
        for is_retry in [false, true] {
            let note_for = |task: &_| {
                if is_retry { SentTasks::in_full(task) } else { self.tasks.note_for(task) }
            };
            let (notes, carried) = WorkNote::split_all(&works, note_for);
            let (names, carried): (_, Vec<_>) = carried.into_iter().unzip();
            if let (Some(pieces), batches) =
                self.ask(Request::AnswerAll(notes, names), &carried).await?
            {
                self.tasks.add(works.iter().map(|work| &work.task));
                return PieceNote::join_all(pieces, batches);
            }
        }
        Err(Error::internal("a node did not know the tasks that came with its request"))
    }

    async fn read(&self, wanted: Wanted) -> Result<Vec<ArrayRef>> {
        let ((), batches) = self.ask(Request::Read(wanted), &[]).await?;
        Ok(batches.iter().flat_map(RecordBatch::columns).cloned().collect())
    }

    async fn read_all(&self, segments: Vec<Wanted>) -> Result<Vec<Option<Vec<ArrayRef>>>> {
        self.ask(Request::ReadAll(segments), &[]).await.map(those_found)
    }

    async fn read_rows(&self, wanted: Vec<SkyRows>) -> Result<Vec<Option<Vec<ArrayRef>>>> {
        self.ask(Request::ReadRows(wanted), &[]).await.map(those_found)
    }

    async fn read_excerpts(&self, excerpts: Vec<Excerpt>) -> Result<Vec<Vec<ArrayRef>>> {
        let ((), batches) = self.ask(Request::ReadExcerpts(excerpts), &[]).await?;
        Ok(batches.iter().map(|batch| batch.columns().to_vec()).collect())
    }

    async fn holds(&self, segments: Vec<Wanted>) -> Result<Vec<bool>> {
        self.note(Request::Holds(segments), &[]).await
    }

    async fn confirm(
        &self,
        disk: DiskId,
        epoch: Epoch,
        segments: Vec<SegmentId>,
    ) -> Result<Vec<bool>> {
        self.note(Request::Confirm(disk, epoch, segments), &[]).await
    }

    async fn prove(
        &self,
        disk: DiskId,
        segments: Vec<(SegmentId, Option<RowsDigest>)>,
    ) -> Result<Vec<Vec<RowsDigest>>> {
        self.note(Request::Prove(disk, segments), &[]).await
    }

    async fn take_stock(&self, expected: Expected) -> Result<Stock> {
        self.note(Request::TakeStock(expected), &[]).await
    }

    async fn copy(&self, errand: Errand<Segment>) -> Result<Vec<bool>> {
        self.note(Request::Copy(errand), &[]).await
    }

    async fn recut(&self, errand: Errand<Recipe>) -> Result<Vec<Option<Vec<Made>>>> {
        self.note(Request::Recut(errand), &[]).await
    }

    async fn make_images(&self, hold: StagingId, flush: Flush) -> Result<Vec<Flushed>> {
        self.note(Request::MakeImages(hold, flush), &[]).await
    }

    async fn digest_logs(&self, flush: Flush) -> Result<Vec<(SegmentId, Digest)>> {
        self.note(Request::DigestLogs(flush), &[]).await
    }

    async fn read_images(&self, images: Images) -> Result<Vec<Image>> {
        self.note(Request::ReadImages(images), &[]).await
    }

    async fn store_images(&self, transfer: Transfer, sent: Vec<Image>) -> Result<bool> {
        self.note(Request::StoreImages(transfer, sent), &[]).await
    }

    async fn sweep(&self, sweep: Sweep) -> Result<()> {
        self.note(Request::Sweep(sweep), &[]).await
    }

    async fn metrics(&self) -> Result<String> {
        self.note(Request::Metrics, &[]).await
    }
}

/// The columns of each segment that a reply says was found.
fn those_found((found, batches): (Vec<bool>, Vec<RecordBatch>)) -> Vec<Option<Vec<ArrayRef>>> {
    let mut columns = batches.into_iter().map(|batch| batch.into_parts().1);
    found.into_iter().map(|is_found| is_found.then(|| columns.next())?).collect()
}
