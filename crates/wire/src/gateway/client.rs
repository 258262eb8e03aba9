//! A gateway that is elsewhere.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use async_trait::async_trait;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use skyweave_error::{Error, Result};
use skyweave_ledger::{CallOutcome, Change, Mark, Position, Time, Version};
use skyweave_protocol::{
    Acknowledgement, CatalogSummary, Chart, Handover, Heading, Health, Ingest, Metrics, Moment,
    Outline, Page, Ping, Poll, Prepared, Receipt, Recipient, Remainder, Reply, Route, Rows, Run,
    Running, Service, Shipment, User,
};
use skyweave_store::{DiskCondition, SegmentId};
use tokio::sync::Mutex;
use tonic::transport::ClientTlsConfig;

use super::{
    Request, receive_acknowledgement, receive_series, receive_shipment, send_series,
    send_series_under, send_shipment,
};
use crate::exchange::{Inbox, Outbox, call, single};
use crate::link::Link;

/// One gateway of a cluster, which is reached when it is first called.
pub struct RemoteGateway {
    link: parking_lot::Mutex<Arc<Link>>,
    tls: Option<ClientTlsConfig>,
    token: Option<String>,
}

impl RemoteGateway {
    /// The gateway at `address`, which is `host:port`. This must be called inside a runtime.
    pub fn new(address: &str, tls: Option<&ClientTlsConfig>, token: Option<&str>) -> Result<Self> {
        let link = Arc::new(Link::to_gateway(address, tls)?).into();
        Ok(Self { link, tls: tls.cloned(), token: token.map(str::to_owned) })
    }

    /// The link to the machine that has its address now. Calls that are under way keep their own.
    fn link(&self) -> Result<Arc<Link>> {
        let mut link = self.link.lock();
        if link.sockets.has_moved.load(Relaxed) {
            *link = Arc::new(Link::to_gateway(&link.address, self.tls.as_ref())?);
        }
        Ok(link.clone())
    }

    async fn ask(&self, request: Request, tables: Vec<Rows>) -> Result<Inbox> {
        let tables = stream::iter(tables).flat_map(|Rows { heading, batches }| {
            let items = batches.map_ok(|batch| ((), vec![batch]));
            send_series_under(move |()| Some(heading.schema.clone()), items)
        });
        self.ask_with(request, tables.boxed()).await
    }

    async fn ask_with(&self, request: Request, rest: Outbox) -> Result<Inbox> {
        let link = self.link()?;
        let Link { address, pings, .. } = &*link;
        let data = link.data(request.priority());
        let channel = if matches!(request, Request::Ping) { pings } else { data };
        // When the link breaks, only the gateway knows how far a write had come.
        let broken = match request {
            Request::Ingest(..)
            | Request::HandOver(_)
            | Request::Change(..)
            | Request::Drain(..)
            | Request::Restore => Error::OutcomeUnknown,
            Request::Run(Run { save: Some(_), .. }, ..) => Error::OutcomeUnknown,
            _ => Error::unavailable,
        };
        call(
            channel,
            address,
            self.token.as_deref(),
            single(&request, &[]).chain(rest).boxed(),
            broken,
        )
        .await
    }
}

#[async_trait]
impl Ping for RemoteGateway {
    async fn ping(&self) -> Result<DiskCondition> {
        let condition =
            match async { self.ask(Request::Ping, Vec::new()).await?.note().await }.await {
                Err(Error::Denied(_)) => DiskCondition::Sound,
                answered => answered?,
            };
        // A ping speaks only for its own connection, and calls go by the others.
        let is_cut_off =
            condition == DiskCondition::Sound && self.link.lock().sockets.is_any_in_doubt();
        Ok(if is_cut_off { DiskCondition::CutOff } else { condition })
    }

    fn quiet_for(&self) -> Duration {
        self.link.lock().sockets.quiet_for()
    }
}

#[async_trait]
impl Service for RemoteGateway {
    async fn ingest(self: Arc<Self>, ingest: Ingest, rows: Rows) -> Result<Acknowledgement> {
        let inbox = self.ask(Request::Ingest(ingest, rows.heading.clone()), vec![rows]).await?;
        receive_acknowledgement(inbox).await
    }

    async fn chart(self: Arc<Self>, catalog: String) -> Result<Option<Chart>> {
        self.ask(Request::Chart(catalog), Vec::new()).await?.note().await
    }

    async fn route(self: Arc<Self>, outline: Outline) -> Result<Route> {
        self.ask(Request::Route(outline), Vec::new()).await?.note().await
    }

    async fn hand_over(self: Arc<Self>, handover: Handover) -> Result<Remainder> {
        let mut inbox = self.ask(Request::HandOver(handover), Vec::new()).await?;
        let standing = inbox.note().await?;
        Ok(Remainder { standing, acknowledgement: receive_acknowledgement(inbox).await? })
    }

    async fn receipt(self: Arc<Self>, catalog: String, key: String) -> Result<Option<Receipt>> {
        self.ask(Request::Receipt { catalog, key }, Vec::new()).await?.note().await
    }

    async fn are_unused(self: Arc<Self>, catalog: String, keys: Vec<String>) -> Result<Vec<bool>> {
        self.ask(Request::AreUnused(catalog, keys), Vec::new()).await?.note().await
    }

    async fn history(self: Arc<Self>, poll: Poll) -> Result<Page> {
        self.ask(Request::History(poll), Vec::new()).await?.note().await
    }

    async fn version_at(self: Arc<Self>, time: Time) -> Result<Version> {
        self.ask(Request::VersionAt(time), Vec::new()).await?.note().await
    }

    async fn recipient(
        self: Arc<Self>,
        catalog: String,
        most_keys: u16,
    ) -> Result<Option<Recipient>> {
        self.ask(Request::Recipient(catalog, most_keys), Vec::new()).await?.note().await
    }

    async fn catalogs(self: Arc<Self>) -> Result<Vec<CatalogSummary>> {
        self.ask(Request::Catalogs, Vec::new()).await?.note().await
    }

    async fn space(self: Arc<Self>, user: Option<String>) -> Result<skyweave_ledger::Space> {
        self.ask(Request::Space(user), Vec::new()).await?.note().await
    }

    async fn now(self: Arc<Self>) -> Result<Moment> {
        self.ask(Request::Version, Vec::new()).await?.note().await
    }

    async fn is_foreign(self: Arc<Self>, token: String) -> Result<bool> {
        match async { self.ask(Request::IsForeign(token), Vec::new()).await?.note().await }.await {
            // A gateway of release 0.6 cannot read the question.
            Err(Error::InvalidInput(_)) => Ok(false),
            answer => answer,
        }
    }

    async fn rehearse(self: Arc<Self>, change: Change) -> Result<Moment> {
        self.ask(Request::Rehearse(change), Vec::new()).await?.note().await
    }

    async fn settle(
        self: Arc<Self>,
        call: u64,
        as_of: Moment,
        batch: Option<Ingest>,
    ) -> Result<CallOutcome> {
        self.ask(Request::Settle(call, as_of, batch), Vec::new()).await?.note().await
    }

    async fn change_in_call(
        self: Arc<Self>,
        change: Change,
        as_of: Moment,
        call: Option<u64>,
    ) -> Result<Version> {
        self.ask(Request::Change(change, as_of, call), Vec::new()).await?.note().await
    }

    async fn back_up(
        self: Arc<Self>,
        wanted: BoxStream<'static, Result<SegmentId>>,
    ) -> Result<Shipment> {
        let wanted = send_series(wanted.map_ok(|id| (id, Vec::new())));
        receive_shipment(Arc::new(Mutex::new(self.ask_with(Request::BackUp, wanted).await?))).await
    }

    async fn has_had(self: Arc<Self>, mark: Mark) -> Result<bool> {
        self.ask(Request::HasHad(mark), Vec::new()).await?.note().await
    }

    async fn restore(self: Arc<Self>, shipment: Shipment) -> Result<Version> {
        self.ask_with(Request::Restore, send_shipment(shipment)).await?.note().await
    }

    async fn upgrade(self: Arc<Self>, finishes: bool) -> Result<skyweave_protocol::Upgrade> {
        self.ask(Request::Upgrade { finishes }, Vec::new()).await?.note().await
    }

    async fn position(self: Arc<Self>) -> Result<Position> {
        self.ask(Request::Position, Vec::new()).await?.note().await
    }

    async fn drain(self: Arc<Self>, node: String, since: Position) -> Result<Version> {
        self.ask(Request::Drain(node, since), Vec::new()).await?.note().await
    }

    async fn join(self: Arc<Self>, address: String, since: Option<Position>) -> Result<String> {
        self.ask(Request::Join(address, since), Vec::new()).await?.note().await
    }

    async fn health(self: Arc<Self>) -> Result<Health> {
        self.ask(Request::Health, Vec::new()).await?.note().await
    }

    async fn metrics(self: Arc<Self>, with_nodes: bool) -> Result<Vec<Metrics>> {
        self.ask(Request::Metrics { with_nodes }, Vec::new()).await?.note().await
    }

    async fn prepare(self: Arc<Self>, run: Run, uploads: Vec<Heading>) -> Result<Prepared> {
        self.ask(Request::Prepare(run, uploads), Vec::new()).await?.note().await
    }

    async fn run(
        self: Arc<Self>,
        run: Run,
        uploads: Vec<Rows>,
    ) -> Result<BoxStream<'static, Result<Reply>>> {
        let headings = uploads.iter().map(|rows| rows.heading.clone()).collect();
        let inbox = self.ask(Request::Run(run, headings), uploads).await?;
        Ok(receive_series(Arc::new(Mutex::new(inbox)))
            .map_ok(|(reply, batches)| Reply { batches, ..reply })
            .boxed())
    }

    async fn running(self: Arc<Self>, _: Option<User>) -> Result<Vec<Running>> {
        self.ask(Request::Running, Vec::new()).await?.note().await
    }

    async fn cancel(self: Arc<Self>, id: String, _: Option<User>) -> Result<bool> {
        self.ask(Request::Cancel(id), Vec::new()).await?.note().await
    }

    async fn note_reading(self: Arc<Self>, id: u64, _: Option<User>) -> Result<()> {
        self.ask(Request::Reading(id), Vec::new()).await?.note().await
    }
}

#[cfg(test)]
#[cfg(target_os = "linux")]
mod tests {
    use tokio::io::AsyncReadExt;
    use tokio::net::TcpStream;
    use tokio::time::timeout;

    use super::*;
    use crate::socket::Counted;

    #[tokio::test(start_paused = true)]
    async fn new_calls_leave_a_machine_that_has_lost_its_name_and_those_under_way_go_on() {
        for (machine, has_moved) in [("127.0.0.1", false), ("127.0.0.2", true)] {
            let listener = std::net::TcpListener::bind((machine, 0)).unwrap();
            let far = listener.local_addr().unwrap();
            let name = format!("localhost:{}", far.port());
            let gateway = RemoteGateway::new(&name, None, None).unwrap();
            let first = gateway.link().unwrap();
            let socket = TcpStream::connect(far).await.unwrap();
            let socket = Counted::among(socket, first.sockets.clone());
            let mut socket = socket.with_patience(Some(Duration::from_secs(3600))).following(name);
            let read = socket.as_mut().unwrap().read_u8();
            timeout(Duration::from_secs(20), read).await.unwrap_err();
            assert_eq!(Arc::ptr_eq(&first, &gateway.link().unwrap()), !has_moved);
        }
    }
}
