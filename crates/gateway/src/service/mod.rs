//! The gateway's parts put together, behind the calls that clients make.

pub(crate) mod admin;
mod guarded;
mod history;
mod host;
mod overview;

use std::sync::{Arc, OnceLock};

use async_trait::async_trait;
use futures::StreamExt;
use futures::stream::BoxStream;
use skyweave_error::{Result, invalid};
use skyweave_ledger::{
    CallOutcome, Change, ChangeRequest, Entry, Ledger, Mark, Position, Space, Time, Version,
};
use skyweave_protocol::{
    Acknowledgement, CatalogSummary, Chart, Connect, Handover, Heading, Health, Hints, Ingest,
    Metrics, Moment, Outline, Page, Ping, Poll, Prepared, Receipt, Recipient, Remainder, Reply,
    Route, Rows, Run, Running, Service, Shipment, User,
};
use skyweave_runtime::{Workers, telemetry};
use skyweave_store::{DiskCondition, Scratch, SegmentId, budget};

use self::admin::lookout::Lookout;
use self::admin::summary::{as_recipient, summarise};
use self::admin::tally::Tally;
use self::admin::vitals::LastCount;
pub use self::admin::vitals::{NodeVitals, Vitals};
pub use self::guarded::Guarded;
use self::history::LastLook;
pub use self::host::Host;
pub use self::overview::{CatalogOverview, Density, NodeOverview, Overview};
use crate::read::Reader;
use crate::receipt::Receipts;
use crate::replication::Stager;
use crate::sharing::stalls::rows_unless_stalled;
use crate::sharing::{Desk, Place};
use crate::sorting::Sorter;
use crate::view::View;
use crate::write::Writer;
use crate::{Keeper, Settings};

/// The one implementation of [`Service`] that does the work.
pub struct Gateway {
    view: Arc<View>,
    desk: Arc<Desk>,
    reader: Arc<Reader>,
    receipts: Arc<Receipts>,
    keeper: Arc<Keeper>,
    writer: Arc<Writer>,
    /// Only an embedded store has this.
    host: OnceLock<Box<dyn Host>>,
    last_look: LastLook,
    lookout: Lookout,
    last_count: LastCount,
    assessments: Tally<Health>,
    summaries: Tally<Vec<CatalogSummary>>,
}

impl Gateway {
    /// How much of a gateway's scratch space should be memory. Sorted rows beyond it wait on disk.
    pub const SCRATCH_MEMORY_BYTES: usize = 1 << 30;

    /// More batches than this would only wait, with their rows in memory.
    pub const MOST_BATCHES: usize = skyweave_protocol::MOST_BATCHES;

    /// A gateway to the nodes that `connect` reaches. It waits for nothing.
    pub fn new(
        ledger: Ledger,
        connect: Connect,
        scratch: Scratch,
        workers: Workers,
        settings: Settings,
    ) -> Arc<Self> {
        let desk = Arc::new(Desk::new(settings.limits));
        let view = Arc::new(View::new(ledger, connect, workers, settings));
        let (sorter, stager) =
            (Arc::new(Sorter { view: view.clone(), scratch }), Stager::new(&view));
        let reader =
            Arc::new(Reader::new(view.clone(), desk.clone(), sorter.clone(), stager.clone()));
        let receipts = Arc::new(Receipts::new(view.clone(), desk.clone(), reader.clone()));
        let keeper = Arc::new(Keeper::new(view.clone(), stager.clone()));
        let shared = (view.clone(), desk.clone(), sorter, stager);
        let writer = Arc::new(Writer::new(
            shared,
            reader.clone(),
            receipts.clone(),
            keeper.flushing.clone(),
        ));
        let (host, last_look, lookout, last_count, assessments, summaries) = Default::default();
        Arc::new(Self {
            view,
            desk,
            reader,
            receipts,
            keeper,
            writer,
            host,
            last_look,
            lookout,
            last_count,
            assessments,
            summaries,
        })
    }

    /// Has it read `clock` instead of this machine's, as a simulation needs.
    pub fn simulate_clock(&self, clock: impl Fn() -> Time + Send + Sync + 'static) {
        self.view.roster.clock.simulate(clock);
    }

    /// Follows the ledger, greets the nodes, flushes and stands by to be the steward, while the process lives.
    pub async fn keep_watch(self: Arc<Self>) {
        tokio::join!(
            self.view.roster.follow(),
            self.view.keep_enrolling(),
            self.writer.keep_counting_debt(),
            self.keeper.keep_tidy()
        );
    }

    /// Tells the ledger how long this gateway's batches kept their senders waiting, while the process lives.
    pub async fn report_waits(self: Arc<Self>) {
        self.receipts.report_waits().await;
    }

    /// Gives the process its budget, and keeps it within that for as long as it lives.
    pub async fn keep_within_budget(self: Arc<Self>) {
        budget::set(self.view.settings.limits.budget_bytes());
        self.desk.keep_within_budget().await;
    }
}

#[async_trait]
impl Ping for Gateway {
    async fn ping(&self) -> Result<DiskCondition> {
        Ok(match DiskCondition::now() {
            DiskCondition::Sound if self.view.roster.is_adrift() => DiskCondition::CutOff,
            condition => condition,
        })
    }
}

#[async_trait]
impl Service for Gateway {
    async fn ingest(self: Arc<Self>, ingest: Ingest, rows: Rows) -> Result<Acknowledgement> {
        let rows = rows_unless_stalled(rows, self.view.settings.limits.idle);
        if let Some(host) = self.host.get() {
            self.view.retract_old_batches_if_embedded().await;
            host.before_batch(&ingest).await;
        }
        self.writer.take_batch(&ingest, rows).await
    }

    async fn chart(self: Arc<Self>, catalog: String) -> Result<Option<Chart>> {
        self.writer.draw_chart(&catalog).await
    }

    async fn route(self: Arc<Self>, outline: Outline) -> Result<Route> {
        self.writer.plan_route(outline, Arc::default()).await
    }

    async fn hand_over(self: Arc<Self>, handover: Handover) -> Result<Remainder> {
        self.writer.take_over(handover, None).await
    }

    async fn receipt(self: Arc<Self>, catalog: String, key: String) -> Result<Option<Receipt>> {
        self.receipts.look_up(&*self.view.latest().await?, &catalog, &key).await
    }

    async fn history(self: Arc<Self>, poll: Poll) -> Result<Page> {
        self.read_history(poll).await
    }

    async fn version_at(self: Arc<Self>, time: Time) -> Result<Version> {
        self.view.version_at(time).await
    }

    async fn recipient(
        self: Arc<Self>,
        catalog: String,
        most_keys: u16,
    ) -> Result<Option<Recipient>> {
        let state = self.view.latest().await?;
        Ok(state.catalogs.get(&catalog).map(|found| as_recipient(&state, found, most_keys)))
    }

    async fn catalogs(self: Arc<Self>) -> Result<Vec<CatalogSummary>> {
        self.view.latest().await?;
        let (roster, workers) = (self.view.roster.clone(), self.view.workers.clone());
        let sum = move || {
            let catalogs = roster.ledger.known().catalogs;
            Ok(catalogs.listed().map(|catalog| summarise(catalog, &catalogs)).collect())
        };
        let mut all = self.summaries.join(async move { workers.in_background(sum).await }).await?;
        all.sort_unstable_by(|a, b| a.name.cmp(&b.name));
        Ok(all)
    }

    async fn space(self: Arc<Self>, user: Option<String>) -> Result<Space> {
        let user = user.ok_or_else(|| invalid!("an embedded store has no tokens; name a user"))?;
        let state = self.view.latest().await?;
        self.view.workers.in_background(move || Ok(state.catalogs.space(&user))).await
    }

    async fn now(self: Arc<Self>) -> Result<Moment> {
        Ok(self.view.moment(&*self.view.latest().await?))
    }

    async fn rehearse(self: Arc<Self>, change: Change) -> Result<Moment> {
        let state = self.view.latest().await?;
        let now = self.view.moment(&state);
        let (state, _) =
            self.view.keys.recall_change(state.into_state(), &change, now.version).await?;
        self.writer.check_change(state, &change, now.version).map(|()| now)
    }

    async fn settle(
        self: Arc<Self>,
        call: u64,
        as_of: Moment,
        batch: Option<Ingest>,
    ) -> Result<CallOutcome> {
        self.writer.close_call(call, as_of, batch).await
    }

    async fn change_in_call(
        self: Arc<Self>,
        change: Change,
        as_of: Moment,
        call: Option<u64>,
    ) -> Result<Version> {
        self.writer.make_change(change, as_of, call, None).await
    }

    async fn back_up(
        self: Arc<Self>,
        wanted: BoxStream<'static, Result<SegmentId>>,
    ) -> Result<Shipment> {
        self.ship(wanted).await
    }

    async fn has_had(self: Arc<Self>, mark: Mark) -> Result<bool> {
        self.view.roster.ledger.has_had(mark).await
    }

    async fn restore(self: Arc<Self>, shipment: Shipment) -> Result<Version> {
        // A back-up is closed to other users, and so is what is made from it.
        if let Some(host) = self.host.get()
            && self.view.latest().await?.version() == Version(0)
        {
            host.close_to_others().await?;
        }
        let _admitted = self.writer.take_place(Arc::default(), Hints::default()).await?;
        self.writer.take_shipment(shipment).await
    }

    async fn position(self: Arc<Self>) -> Result<Position> {
        Ok(self.view.roster.latest().await?.position)
    }

    async fn drain(self: Arc<Self>, node: String, since: Position) -> Result<Version> {
        let state = self.view.latest().await?;
        let as_of = state.version();
        let request = ChangeRequest::new(Change::Drain(node.clone()), as_of);
        self.writer.check_change(state.into_state(), &request.change, as_of)?;
        let racks_needed = self.view.racks_needed();
        let entry = Entry::Change(ChangeRequest { since, racks_needed, ..request });
        let version = self.view.roster.propose(&entry).await?.0.version;
        tracing::info!(node, "draining");
        Ok(version)
    }

    async fn join(self: Arc<Self>, address: String, since: Option<Position>) -> Result<String> {
        self.take_in(&address, since).await
    }

    async fn health(self: Arc<Self>) -> Result<Health> {
        match self.host.get() {
            Some(host) => host.health(&self).await,
            None => self.assess().await,
        }
    }

    async fn upgrade(self: Arc<Self>, finishes: bool) -> Result<skyweave_protocol::Upgrade> {
        self.look_at_upgrade(finishes).await
    }

    async fn metrics(self: Arc<Self>, with_nodes: bool) -> Result<Vec<Metrics>> {
        let mut metrics = if with_nodes { self.node_metrics().await } else { Vec::new() };
        self.desk.measure();
        self.receipts.measure();
        self.view.roster.measure();
        metrics.push(Metrics { node: None, text: telemetry::render() });
        Ok(metrics)
    }

    async fn prepare(self: Arc<Self>, run: Run, uploads: Vec<Heading>) -> Result<Prepared> {
        self.reader.prepare(run, uploads).await
    }

    async fn run(
        self: Arc<Self>,
        run: Run,
        uploads: Vec<Rows>,
    ) -> Result<BoxStream<'static, Result<Reply>>> {
        run.check()?;
        let ticket = self.desk.issue(&run);
        if let Some(origin) = run.origin
            && self.view.roster.ledger.known().cluster != Some(origin.cluster)
        {
            ticket.guard(self.view.latest()).await?.check_shares(origin)?;
        }
        if let Some(save) = &run.save
            && let Some(done) = ticket.guard(self.writer.saved_earlier(save)).await?
        {
            return Ok(done);
        }
        // An answer that has been saved is still owed its version, even if its own has expired.
        // A version's digest never changes, and the question pins its version again below.
        let is_known =
            |version, digest| self.view.roster.ledger.known().check_digest(version, digest).is_ok();
        if let Some((origin, digest)) = run.origin.zip(run.digest)
            && !is_known(origin.version, digest)
        {
            let (state, version) = ticket.guard(self.reader.pin(Some(origin.version))).await?;
            state.check_digest(version, digest)?;
        }
        let place = match run.is_for_a_batch {
            true => {
                let admitted = self.writer.take_place(run.user.clone().into(), Hints::default());
                Place::of_a_batch(ticket.guard(admitted).await?)
            }
            false => ticket.guard(self.desk.admit(&ticket, uploads.is_empty())).await?,
        };
        let uploads = uploads.into_iter().map(|rows| ticket.receive(rows)).collect();
        let begin = async {
            let save = run.save.clone();
            let (answer, place) = self.reader.plan(run, uploads, ticket.clone(), place).await?;
            Ok(match save {
                Some(save) => (self.writer.save(save, answer, ticket.clone()).await?, place),
                None => {
                    let (gateway, ticket) = (self.clone(), ticket.clone());
                    let if_allowed = move |reply: Result<Reply>| {
                        ticket.check_rights(&gateway.view.roster.ledger.known().catalogs).and(reply)
                    };
                    (answer.replies().map(if_allowed).boxed(), place)
                }
            })
        };
        let (replies, place) = ticket.guard(begin).await?;
        Ok(ticket.deliver(replies, place))
    }

    async fn running(self: Arc<Self>, whose: Option<User>) -> Result<Vec<Running>> {
        Ok(self.desk.running(whose.as_ref()))
    }

    async fn cancel(self: Arc<Self>, id: String, whose: Option<User>) -> Result<bool> {
        self.desk.cancel(&id, whose.as_ref())
    }

    async fn note_reading(self: Arc<Self>, id: u64, whose: Option<User>) -> Result<()> {
        self.desk.note_reading(id, whose.as_ref());
        Ok(())
    }
}
