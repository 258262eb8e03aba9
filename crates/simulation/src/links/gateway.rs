//! A gateway, as a client reaches it.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use async_trait::async_trait;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use skyweave_client::{Courier, Session};
use skyweave_error::{Error, Result};
use skyweave_gateway::Gateway;
use skyweave_ledger::{CallOutcome, Change, Mark, Position, Version};
use skyweave_protocol::{
    Acknowledgement, Brief, CatalogSummary, Chart, Cursor, Handover, Heading, Health, Ingest,
    Metrics, Moment, Outline, Page, Peer, Ping, Poll, Prepared, Receipt, Recipient, Remainder,
    Reply, Route, Rows, Run, Running, Service, Shipment, User, Want, turned_away,
};
use skyweave_runtime::Workers;
use skyweave_store::{DiskCondition, SegmentId};
use tokio::time::Instant;

use crate::checkers::collection::{Planned, Reader};
use crate::setup::Host;
use crate::world::World;
use crate::{Bug, checkers, routes};

type Replies = BoxStream<'static, Result<Reply>>;

/// The production client, over the gateways as `from` reaches them.
pub(crate) fn to_gateways(world: &Arc<World>, from: Host) -> Session {
    let reach = |number| {
        let link = Arc::new(Link { world: world.clone(), from, number });
        Peer::<dyn Service>::new(&Host::Gateway(number).to_string(), link)
    };
    let nodes = super::to_nodes(world, from);
    let courier = Courier::new(Arc::new(move |_| nodes.clone()), Workers::inline(), 1);
    Session::with((0..world.setup.gateways).map(reach).collect()).with_courier(courier)
}

struct Link {
    world: Arc<World>,
    from: Host,
    number: usize,
}

impl Link {
    /// If the link breaks, the error is of the kind that `broken` makes.
    async fn call_or<T: Send + 'static, Served: Future<Output = Result<T>> + Send + 'static>(
        &self,
        broken: fn(String) -> Error,
        serve: impl FnOnce(Arc<Gateway>) -> Served + Send + 'static,
    ) -> Result<T> {
        let (world, number, to) = (self.world.clone(), self.number, Host::Gateway(self.number));
        let serve = async move {
            let gateway = world.gateways.lock().get(&number)?.clone();
            let served = serve(gateway).await;
            checkers::composure::on_reply(&world, &served);
            Some(served)
        };
        self.world.trace.count("calls to gateways", 1);
        let reply = self.world.call(self.from, to, serve).await;
        reply.unwrap_or_else(|| Err(broken(format!("the link to {to} broke"))))
    }

    async fn call<T: Send + 'static, Served: Future<Output = Result<T>> + Send + 'static>(
        &self,
        serve: impl FnOnce(Arc<Gateway>) -> Served + Send + 'static,
    ) -> Result<T> {
        self.call_or(Error::unavailable, serve).await
    }

    /// Reads a table once the gateway has been reached, so that a sender can give up before its end.
    async fn upload(&self, Rows { heading, batches }: Rows) -> Result<Rows> {
        self.ping().await?;
        let batches: Vec<Result<RecordBatch>> = batches.collect().await;
        Ok(Rows { heading, batches: stream::iter(batches).boxed() })
    }

    /// Asks for each reply in turn. No process but the one that began them can go on with them.
    fn pull(
        self: Arc<Self>,
        origin: Arc<Gateway>,
        broken: fn(String) -> Error,
        reader: Option<Reader>,
        replies: Replies,
    ) -> Replies {
        let next = move |mut replies: Replies| {
            let (link, world, origin) = (self.clone(), self.world.clone(), origin.clone());
            let (reader, host) = (reader.clone(), Host::Gateway(self.number));
            let serve = move |gateway| async move {
                if !Arc::ptr_eq(&gateway, &origin) {
                    return Err(broken("the gateway has restarted".into()));
                }
                let reply = replies.next().await;
                if let Some((reader, reply)) = reader.zip(reply.as_ref()) {
                    reader.on_reply(&world, reply);
                    if let (Some(_), Ok(Reply { progress: 1.0.., saved: None, .. })) =
                        (reader.save, reply)
                    {
                        world.spring("last pieces", host);
                    }
                }
                Ok(reply.transpose()?.map(|reply| (reply, replies)))
            };
            async move { link.call_or(broken, serve).await }
        };
        stream::try_unfold(replies, next).boxed()
    }
}

/// Finds a receipt's pairs on its gateway, so that they cross the link together with it.
async fn drain(Acknowledgement { receipt, rest }: Acknowledgement) -> Result<Acknowledgement> {
    let rest: Vec<_> = rest.try_collect().await?;
    Ok(Acknowledgement { receipt, rest: stream::iter(rest).map(Ok).boxed() })
}

/// The planted bug: a gateway that stores a batch behind the back of its receipt.
async fn acknowledge_early(
    gateway: Arc<Gateway>,
    ingest: Ingest,
    rows: Rows,
) -> Result<Acknowledgement> {
    let (key, version) = (ingest.key.clone(), Version(gateway.clone().version().await?.0 + 1));
    tokio::spawn(gateway.ingest(ingest, rows));
    let (rows, parts_awaited, matches, has_expired, timings, era) = Default::default();
    let receipt = Receipt {
        key,
        version,
        rows,
        parts_awaited,
        matches,
        has_expired,
        retracted: None,
        objects: None,
        timings,
        waited_for: Vec::new(),
        era,
        digest: None,
        widening: 0.0,
        steering: None,
    };
    Ok(Acknowledgement::alone(receipt))
}

/// The planted bug: a brief which says that it was planned just now.
fn postdate(world: &World, handover: Handover) -> Result<Handover> {
    let seal = &world.setup.settings.direct.as_ref().expect("there is a direct route").seal;
    let planned = world.history.lock().state.version();
    Ok(Handover { brief: seal.close(&Brief { planned, ..handover.brief.read()? })?, ..handover })
}

#[async_trait]
impl Ping for Link {
    async fn ping(&self) -> Result<DiskCondition> {
        self.call(|gateway| async move { gateway.ping().await }).await
    }
}

#[async_trait]
impl Service for Link {
    async fn ingest(self: Arc<Self>, ingest: Ingest, rows: Rows) -> Result<Acknowledgement> {
        routes::on_relay(&self.world, &ingest);
        let rows = self.upload(rows).await?;
        if self.world.turns_patches_away && ingest.hints.others_busy_percent.is_some() {
            self.world.trace.count("batches turned away", 1);
            return Err(turned_away());
        }
        if self.world.bug == Some(Bug::AcknowledgesEarly) && self.world.dice.one_in(10) {
            return self.call(|gateway| acknowledge_early(gateway, ingest, rows)).await;
        }
        let serve = async |gateway: Arc<Gateway>| drain(gateway.ingest(ingest, rows).await?).await;
        self.call_or(Error::OutcomeUnknown, serve).await
    }

    async fn chart(self: Arc<Self>, catalog: String) -> Result<Option<Chart>> {
        self.call(|gateway| gateway.chart(catalog)).await
    }

    async fn route(self: Arc<Self>, outline: Outline) -> Result<Route> {
        let key = outline.visit.key.clone();
        let route = self.call(|gateway| gateway.route(outline)).await;
        routes::on_route(&self.world, key, &route);
        if route.as_ref().is_ok_and(|route| route.orders.is_some()) {
            self.world.spring("routed", Host::Gateway(self.number));
        }
        route
    }

    async fn hand_over(self: Arc<Self>, handover: Handover) -> Result<Remainder> {
        let (world, host) = (self.world.clone(), Host::Gateway(self.number));
        let serve = move |gateway: Arc<Gateway>| async move {
            // Otherwise few commits come between a visit's route and its handover.
            if world.has_late_handovers && world.dice.one_in(6) {
                tokio::time::sleep(Duration::from_millis(world.dice.within(50..500))).await;
            }
            world.spring("hand over", host);
            let is_planted = world.bug == Some(Bug::TrustsOldPairs);
            let handover = if is_planted { postdate(&world, handover)? } else { handover };
            let remainder = gateway.hand_over(handover.clone()).await;
            routes::on_handover(&world, &handover, &remainder);
            let Remainder { acknowledgement, standing } = remainder?;
            Ok(Remainder { acknowledgement: drain(acknowledgement).await?, standing })
        };
        self.call_or(Error::OutcomeUnknown, serve).await
    }

    async fn receipt(self: Arc<Self>, catalog: String, key: String) -> Result<Option<Receipt>> {
        self.call(|gateway| gateway.receipt(catalog, key)).await
    }

    async fn history(self: Arc<Self>, poll: Poll) -> Result<Page> {
        let world = self.world.clone();
        let serve = move |gateway: Arc<Gateway>| async move {
            let mut page = gateway.clone().history(poll).await?;
            if world.bug == Some(Bug::SkipsPages) && !page.is_last {
                let version = gateway.version().await?;
                page.cursor = Cursor { version, digest: None, ..page.cursor };
            }
            Ok(page)
        };
        self.call(serve).await.inspect_err(|error| {
            self.world.trace.count("polls that failed", usize::from(error.may_pass()));
        })
    }

    async fn recipient(
        self: Arc<Self>,
        catalog: String,
        most_keys: u16,
    ) -> Result<Option<Recipient>> {
        self.call(move |gateway| gateway.recipient(catalog, most_keys)).await
    }

    async fn catalogs(self: Arc<Self>) -> Result<Vec<CatalogSummary>> {
        self.call(Service::catalogs).await
    }

    async fn now(self: Arc<Self>) -> Result<Moment> {
        self.call(Service::now).await
    }

    async fn rehearse(self: Arc<Self>, change: Change) -> Result<Moment> {
        self.call(move |gateway| gateway.rehearse(change)).await
    }

    async fn settle(
        self: Arc<Self>,
        call: u64,
        as_of: Moment,
        batch: Option<Ingest>,
    ) -> Result<CallOutcome> {
        self.call(move |gateway| gateway.settle(call, as_of, batch)).await
    }

    async fn change_in_call(
        self: Arc<Self>,
        change: Change,
        as_of: Moment,
        call: Option<u64>,
    ) -> Result<Version> {
        self.call_or(Error::OutcomeUnknown, move |gateway| {
            gateway.change_in_call(change, as_of, call)
        })
        .await
    }

    async fn back_up(
        self: Arc<Self>,
        _: BoxStream<'static, Result<SegmentId>>,
    ) -> Result<Shipment> {
        unreachable!("no simulated client backs up")
    }

    async fn has_had(self: Arc<Self>, mark: Mark) -> Result<bool> {
        self.call(move |gateway| gateway.has_had(mark)).await
    }

    async fn restore(self: Arc<Self>, _: Shipment) -> Result<Version> {
        unreachable!("no simulated client restores")
    }

    async fn version_at(self: Arc<Self>, time: skyweave_ledger::Time) -> Result<Version> {
        self.call(move |gateway| gateway.version_at(time)).await
    }

    async fn upgrade(self: Arc<Self>, finishes: bool) -> Result<skyweave_protocol::Upgrade> {
        self.call(move |gateway| gateway.upgrade(finishes)).await
    }

    async fn position(self: Arc<Self>) -> Result<Position> {
        self.call(Service::position).await
    }

    async fn drain(self: Arc<Self>, node: String, since: Position) -> Result<Version> {
        self.call_or(Error::OutcomeUnknown, move |gateway| gateway.drain(node, since)).await
    }

    async fn join(self: Arc<Self>, address: String, since: Option<Position>) -> Result<String> {
        self.call(move |gateway| gateway.join(address, since)).await
    }

    async fn health(self: Arc<Self>) -> Result<Health> {
        self.call(Service::health).await
    }

    async fn metrics(self: Arc<Self>, with_nodes: bool) -> Result<Vec<Metrics>> {
        self.call(move |gateway| gateway.metrics(with_nodes)).await
    }

    async fn prepare(self: Arc<Self>, run: Run, uploads: Vec<Heading>) -> Result<Prepared> {
        self.call(|gateway| gateway.prepare(run, uploads)).await
    }

    async fn run(self: Arc<Self>, run: Run, uploads: Vec<Rows>) -> Result<Replies> {
        let mut uploaded = Vec::new();
        for rows in uploads {
            uploaded.push(self.upload(rows).await?);
        }
        let (world, number) = (self.world.clone(), self.number);
        let broken = if run.save.is_some() { Error::OutcomeUnknown } else { Error::unavailable };
        let begin = move |gateway: Arc<Gateway>| async move {
            // A survey is worked out at once, and needs nothing while its one reply waits.
            let began = (run.want != Want::Survey).then(|| (world.trace.now_ms(), Instant::now()));
            let replies = gateway.clone().run(run.clone(), uploaded).await?;
            let reader = |(at_ms, at)| Reader::new(Planned::new(&world, number, at_ms), at, run);
            Ok((gateway, began.map(reader), replies))
        };
        let (origin, reader, replies) = self.call_or(broken, begin).await?;
        Ok(self.pull(origin, broken, reader, replies))
    }

    async fn running(self: Arc<Self>, whose: Option<User>) -> Result<Vec<Running>> {
        self.call(|gateway| gateway.running(whose)).await
    }

    async fn cancel(self: Arc<Self>, id: String, whose: Option<User>) -> Result<bool> {
        self.call(|gateway| gateway.cancel(id, whose)).await
    }

    async fn note_reading(self: Arc<Self>, id: u64, whose: Option<User>) -> Result<()> {
        self.call(move |gateway| gateway.note_reading(id, whose)).await
    }
}
