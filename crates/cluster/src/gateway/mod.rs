//! A gateway: it follows the ledger, commits batches and plans queries. It keeps nothing.

pub(crate) mod admin;
mod guarded;
mod history;
mod keys;
mod lateness;
mod latest;
mod read;
mod sharing;
mod sorting;
mod stalls;
mod write;

use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use futures::stream::BoxStream;
use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::{
    Author, CallOutcome, Change, Entry, Ledger, Mark, Position, Space, State, Version,
    not_looked_up,
};
use skyweave_protocol::{
    Acknowledgement, CatalogSummary, Chart, Connect, Handover, Heading, Health, Ingest, Metrics,
    Moment, Outline, Page, Ping, Poll, Prepared, Priority, Receipt, Recipient, Remainder, Reply,
    Route, Rows, Run, Running, Service, Shipment, User,
};
use skyweave_query::Question;
use skyweave_sky::TilingPolicy;
use skyweave_store::{DiskCondition, Scratch, SegmentId, budget};
use tokio::sync::{OnceCell, OwnedSemaphorePermit, Semaphore};

use self::admin::overview::Lookout;
use self::admin::summary::{as_recipient, summarise};
use self::admin::tally::Tally;
pub use self::guarded::Guarded;
use self::history::LastLook;
pub(crate) use self::keys::Keys;
pub use self::sharing::Limits;
use self::sharing::{Desk, ThreadsByUser};
use self::stalls::rows_unless_stalled;
pub use self::write::orders::DirectRoute;
use self::write::{Stager, Writing};
use crate::roster::Roster;
use crate::steward::Steward;
use crate::store_lock::Opening;
use crate::workers::take_turn;
use crate::{Upkeep, Workers, telemetry};

/// A call waits this long for its turn. After that, its sender had better try another gateway.
const WAIT_FOR_A_TURN: Duration = Duration::from_secs(1);

/// How a gateway is set up.
#[derive(Clone, Debug)]
pub struct Settings {
    /// What it is called when it is the steward.
    pub name: String,
    /// The addresses of nodes. A new cluster takes no batch until all of them have joined.
    pub nodes: Vec<String>,
    /// When cells split. A large cluster splits them sooner than this says.
    pub tiling: TilingPolicy,
    /// How it keeps the cluster when it is the steward.
    pub upkeep: Upkeep,
    /// How many batches it works on at once. It refuses more.
    pub most_batches: usize,
    /// What it has for queries.
    pub limits: Limits,
    /// Whether to take batches with too few racks to survive the loss of one rack and one node.
    pub accepts_weaker_promise: bool,
    /// Without this, every visit is relayed by a gateway.
    pub direct: Option<DirectRoute>,
}

/// The one implementation of [`Service`] that does the work.
pub struct Gateway {
    roster: Arc<Roster>,
    workers: Workers,
    scratch: Scratch,
    settings: Settings,
    enrolled: OnceCell<()>,
    /// Only an embedded store has this.
    opening: OnceLock<Opening>,
    /// And this.
    pub(crate) collector: OnceLock<crate::embedded::Collector>,
    /// Places for each priority, so that loads and look-ups never take those of visits.
    batches: [Arc<Semaphore>; 2],
    desk: Desk,
    stager: Stager,
    writing: Writing,
    statement_threads: ThreadsByUser,
    keys: Arc<Keys>,
    last_look: LastLook,
    lookout: Lookout,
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
        let roster = Arc::new(Roster::new(ledger, connect, settings.nodes.clone()));
        let batches = [(); 2].map(|()| Arc::new(Semaphore::new(settings.most_batches)));
        let (enrolled, desk) = (OnceCell::new(), Desk::new(settings.limits));
        let (lookout, assessments, summaries) = Default::default();
        let stager = Stager::new(roster.clone(), workers.clone());
        let keys = Arc::new(Keys::new(roster.clone()));
        Arc::new(Self {
            roster,
            workers,
            scratch,
            settings,
            enrolled,
            opening: OnceLock::new(),
            collector: OnceLock::new(),
            batches,
            desk,
            stager,
            writing: Writing::default(),
            statement_threads: ThreadsByUser::default(),
            keys,
            last_look: LastLook::default(),
            lookout,
            assessments,
            summaries,
        })
    }

    /// Follows the ledger, greets the nodes, flushes and stands by to be the steward, while the process lives.
    pub async fn keep_watch(self: Arc<Self>) {
        let steward = self.steward();
        let is_enrolled = || self.enrolled.initialized();
        let is_steward = AtomicBool::default();
        tokio::join!(
            self.roster.follow(),
            self.keep_flushing(&is_steward),
            self.keep_enrolling(),
            self.keep_filing(&is_steward),
            self.keep_counting_debt(),
            steward.keep_sweeping_the_neglected(&is_steward),
            steward.stand_by(is_enrolled, &is_steward)
        );
    }

    /// Gives the process its budget, and keeps it within that for as long as it lives.
    pub async fn keep_within_budget(self: Arc<Self>) {
        budget::set(self.settings.limits.budget_bytes());
        self.desk.keep_within_budget().await;
    }

    pub(crate) fn steward(&self) -> Steward {
        let Settings { name, tiling, upkeep, .. } = self.settings.clone();
        let (roster, keys, workers) =
            (self.roster.clone(), self.keys.clone(), self.workers.clone());
        Steward { name, roster, keys, workers, upkeep, tiling }
    }

    async fn admit(&self) -> Result<OwnedSemaphorePermit> {
        let calls = &self.batches[Priority::current() as usize];
        take_turn(calls, 1, WAIT_FOR_A_TURN).await.ok_or_else(|| {
            Error::overloaded("the gateway has too many batches; try again, or send fewer at once")
        })
    }

    async fn make_change(
        &self,
        change: Change,
        Moment { version: as_of, era }: Moment,
        call: Option<u64>,
        author: Option<Author>,
    ) -> Result<Version> {
        self.check_era(as_of, era).await?;
        loop {
            match (&change, self.try_change(&change, as_of, call, author.clone()).await) {
                // The steward has just filed some keys, which it does only now and then.
                (Change::Retract { catalog, .. }, Err(why)) if why == not_looked_up(catalog) => {}
                (_, changed) => return changed,
            }
        }
    }

    async fn try_change(
        &self,
        change: &Change,
        as_of: Version,
        call: Option<u64>,
        author: Option<Author>,
    ) -> Result<Version> {
        let state = self.latest().await?;
        state.check_has_reached(as_of)?;
        if let Some(CallOutcome::Committed(version)) = call.map(|of| state.outcome_of(of, as_of)) {
            return Ok(version);
        }
        let (state, lookup) = self.keys.recall_change(state.into_state(), change, as_of).await?;
        self.check_change(state, change, as_of)?;
        let entry = match (change, lookup) {
            // The ledger counts the racks again, for another drain may be passing the same check.
            (Change::Drain(name), _) => Entry::Drain(name.clone(), self.racks_needed()),
            (_, Some(lookup)) => {
                Entry::LookedUp(lookup, Entry::Change(change.clone(), as_of).into())
            }
            _ => Entry::Change(change.clone(), as_of),
        };
        let (version, _) = self.roster.propose(&Entry::Asked(call, author, entry.into())).await?;
        tracing::info!(?change, version = version.0, "changed");
        Ok(version)
    }

    fn check_change(&self, state: State, change: &Change, as_of: Version) -> Result<()> {
        let after = state.clone().after(change, as_of)?;
        match change {
            Change::Retract { .. } => {
                let added = keys::retractions(&after) - keys::retractions(&state);
                self.check_room_for_retractions(&state, added)
            }
            Change::Rename(_, new) => write::ingest::check_catalog_name(new),
            Change::Drain(_) => after.members.check_racks(self.racks_needed()),
            _ => Ok(()),
        }
    }
}

#[async_trait]
impl Ping for Gateway {
    async fn ping(&self) -> Result<DiskCondition> {
        Ok(match DiskCondition::now() {
            DiskCondition::Sound if self.roster.is_adrift() => DiskCondition::CutOff,
            condition => condition,
        })
    }
}

#[async_trait]
impl Service for Gateway {
    async fn ingest(self: Arc<Self>, ingest: Ingest, rows: Rows) -> Result<Acknowledgement> {
        let rows = rows_unless_stalled(rows, self.settings.limits.idle);
        self.take_batch(&ingest, rows).await
    }

    async fn chart(self: Arc<Self>, catalog: String) -> Result<Option<Chart>> {
        self.draw_chart(&catalog).await
    }

    async fn route(self: Arc<Self>, outline: Outline) -> Result<Route> {
        let _admitted = self.admit().await?;
        self.plan_route(outline).await
    }

    async fn hand_over(self: Arc<Self>, handover: Handover) -> Result<Remainder> {
        self.take_over(handover, None).await
    }

    async fn receipt(self: Arc<Self>, catalog: String, key: String) -> Result<Option<Receipt>> {
        self.look_up(&*self.latest().await?, &catalog, &key).await
    }

    async fn history(self: Arc<Self>, poll: Poll) -> Result<Page> {
        self.read_history(poll).await
    }

    async fn recipient(
        self: Arc<Self>,
        catalog: String,
        most_keys: u16,
    ) -> Result<Option<Recipient>> {
        let state = self.latest().await?;
        Ok(state
            .catalogs
            .get(&catalog)
            .map(|found| as_recipient(found, state.version(), most_keys)))
    }

    async fn catalogs(self: Arc<Self>) -> Result<Vec<CatalogSummary>> {
        self.latest().await?;
        let (roster, workers) = (self.roster.clone(), self.workers.clone());
        let sum = move || {
            let catalogs = roster.ledger.known().catalogs;
            Ok(catalogs.iter().map(|catalog| summarise(catalog, &catalogs)).collect())
        };
        let mut all = self.summaries.join(async move { workers.in_background(sum).await }).await?;
        all.sort_unstable_by(|a, b| a.name.cmp(&b.name));
        Ok(all)
    }

    async fn space(self: Arc<Self>, user: Option<String>) -> Result<Space> {
        let user = user.ok_or_else(|| invalid!("an embedded store has no tokens; name a user"))?;
        let state = self.latest().await?;
        self.workers.in_background(move || Ok(state.catalogs.space(&user))).await
    }

    async fn now(self: Arc<Self>) -> Result<Moment> {
        Ok(self.moment(&*self.latest().await?))
    }

    async fn rehearse(self: Arc<Self>, change: Change) -> Result<Moment> {
        let state = self.latest().await?;
        let now = self.moment(&state);
        let (state, _) = self.keys.recall_change(state.into_state(), &change, now.version).await?;
        self.check_change(state, &change, now.version).map(|()| now)
    }

    async fn settle(
        self: Arc<Self>,
        call: u64,
        as_of: Moment,
        batch: Option<Ingest>,
    ) -> Result<CallOutcome> {
        self.close_call(call, as_of, batch).await
    }

    async fn change_in_call(
        self: Arc<Self>,
        change: Change,
        as_of: Moment,
        call: Option<u64>,
    ) -> Result<Version> {
        self.make_change(change, as_of, call, None).await
    }

    async fn back_up(
        self: Arc<Self>,
        wanted: BoxStream<'static, Result<SegmentId>>,
    ) -> Result<Shipment> {
        self.ship(wanted).await
    }

    async fn has_had(self: Arc<Self>, mark: Mark) -> Result<bool> {
        self.roster.ledger.has_had(mark).await
    }

    async fn restore(self: Arc<Self>, shipment: Shipment) -> Result<Version> {
        let _admitted = self.admit().await?;
        self.take_shipment(shipment).await
    }

    async fn position(self: Arc<Self>) -> Result<Position> {
        Ok(self.roster.latest().await?.position)
    }

    async fn drain(self: Arc<Self>, node: String, since: Position) -> Result<Version> {
        let state = self.latest().await?;
        let as_of = state.version();
        self.check_change(state.into_state(), &Change::Drain(node.clone()), as_of)?;
        let entry = Entry::Drain(node.clone(), self.racks_needed()).since(since);
        let (version, _) = self.roster.propose(&entry).await?;
        tracing::info!(node, "draining");
        Ok(version)
    }

    async fn join(self: Arc<Self>, address: String, since: Option<Position>) -> Result<String> {
        self.take_in(&address, since).await
    }

    async fn health(self: Arc<Self>) -> Result<Health> {
        match self.collector.get() {
            Some(collector) => self.assess_shared(collector.store()).await,
            None => self.assess().await,
        }
    }

    async fn metrics(self: Arc<Self>, with_nodes: bool) -> Result<Vec<Metrics>> {
        let mut metrics = if with_nodes { self.node_metrics().await } else { Vec::new() };
        self.desk.measure();
        self.roster.measure();
        metrics.push(Metrics { node: None, text: telemetry::render() });
        Ok(metrics)
    }

    async fn prepare(self: Arc<Self>, run: Run, uploads: Vec<Heading>) -> Result<Prepared> {
        let ticket = self.desk.unlisted_ticket(&run);
        let _place = self.desk.admit(&ticket, true).await?;
        match run.question.clone() {
            Question::Groups(grouping) => self.prepare_grouping(grouping, ticket).await,
            Question::Query(query) => self.prepare_query(query, &run, &uploads, &ticket).await,
            Question::Statement(statement) => {
                self.prepare_statement(statement, run.partitions, &uploads, ticket).await
            }
        }
    }

    async fn run(
        self: Arc<Self>,
        run: Run,
        uploads: Vec<Rows>,
    ) -> Result<BoxStream<'static, Result<Reply>>> {
        run.check()?;
        let ticket = self.desk.issue(&run);
        if let Some(origin) = run.origin
            && self.roster.ledger.known().cluster != Some(origin.cluster)
        {
            ticket.guard(self.latest()).await?.check_shares(origin)?;
        }
        if let Some(save) = &run.save
            && let Some(done) = ticket.guard(self.saved_earlier(save)).await?
        {
            return Ok(done);
        }
        // An answer that has been saved is still owed its version, even if its own has expired.
        // A version's digest never changes, and the question pins its version again below.
        let is_known =
            |version, digest| self.roster.ledger.known().check_digest(version, digest).is_ok();
        if let Some((origin, digest)) = run.origin.zip(run.digest)
            && !is_known(origin.version, digest)
        {
            let (state, version) = ticket.guard(self.pin(Some(origin.version))).await?;
            state.check_digest(version, digest)?;
        }
        let place = match run.is_for_a_batch {
            true => sharing::Place::OF_A_BATCH,
            false => ticket.guard(self.desk.admit(&ticket, uploads.is_empty())).await?,
        };
        let uploads = uploads.into_iter().map(|rows| ticket.receive(rows)).collect();
        let (replies, place) = match run.question.clone() {
            Question::Groups(grouping) => {
                ticket.guard(self.run_grouping(grouping, run, ticket.clone(), place)).await?
            }
            Question::Query(query) => {
                ticket.guard(self.run_query(query, run, uploads, ticket.clone(), place)).await?
            }
            Question::Statement(statement) => {
                ticket
                    .guard(self.run_statement(statement, run, uploads, ticket.clone(), place))
                    .await?
            }
        };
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
