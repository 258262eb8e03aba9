//! A process's view of its cluster: the ledger, and which nodes answer as whom.

mod claims;
mod clock;
mod doubts;
mod roll;
mod rounds;
mod stamping;
#[cfg(test)]
mod tests;
mod witnesses;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::TryFutureExt;
use parking_lot::Mutex;
use skyweave_error::{Error, Result};
use skyweave_ledger::{
    Entry, Ledger, Member, Members, NodeId, Outcome, Position, Run, State, Status, WriteError,
};
use skyweave_protocol::{Build, Connect, Greeting, Hello, Priority};
use skyweave_runtime::peers::{NodePeer, Peers};
use skyweave_runtime::stagger::staggered;
use skyweave_runtime::workers::start_at;
use skyweave_store::{ClusterId, DiskCondition};
use tokio::time::{Instant, sleep};

use self::clock::Clock;
pub(crate) use self::rounds::{NODES_PER_ROUND, ROUND};
pub use self::stamping::{LARGEST_SKEW, Surroundings};
use super::inventory::Inventory;
use super::leases::{Lease, Leases};
use super::listing::Listings;

const FOLLOW_EVERY: Duration = Duration::from_millis(500);

/// A process that no node has answered for this long asks them again before it trusts the ledger,
/// which may have been replaced by an old copy meanwhile. Replacing it takes longer than this.
const IN_TOUCH_FOR: Duration = Duration::from_secs(10);

/// What came of the last greeting to an address.
#[derive(Clone)]
pub(crate) struct Sighting {
    pub(crate) answer: Result<Greeting>,
    /// When it last began to answer, or ceased to.
    pub(crate) since: Instant,
    began: Instant,
}

/// The last sighting at each address.
pub(crate) type Sightings = BTreeMap<String, Sighting>;

pub(crate) struct Roster {
    pub(crate) ledger: Arc<Ledger>,
    /// What the nodes are to call this process, if it is a gateway.
    name: Option<String>,
    pub(crate) clock: Clock,
    surroundings: OnceLock<Arc<dyn Surroundings>>,
    /// This is held while a copy of an embedded store leaps.
    leaping: tokio::sync::Mutex<()>,
    peers: Peers,
    /// The nodes to enter in the ledger when they first answer.
    founders: Vec<String>,
    pub(crate) leases: Leases,
    pub(crate) inventory: Arc<Inventory>,
    pub(crate) listings: Listings,
    sightings: Mutex<Sightings>,
    /// The highest position that any node has been told of.
    highest_position: Mutex<Position>,
    /// Whether enough nodes have said so since this process was last out of touch.
    has_heard_enough: AtomicBool,
    /// The ledger's run when the last roll began. The nodes' word says nothing of a later one.
    witnessed_run: Mutex<Run>,
    /// The silent nodes for want of which this process, as the steward, could not finish its repairs.
    out_of_reach: Mutex<BTreeSet<NodeId>>,
    last_followed: Mutex<Option<Instant>>,
    /// When the last greeting began that a node answered.
    last_answered: Arc<Mutex<Option<Instant>>>,
    /// When the last roll began that was called for being out of touch.
    last_return: tokio::sync::Mutex<Option<Instant>>,
}

fn is_long_ago(last_answered: &Mutex<Option<Instant>>) -> bool {
    last_answered.lock().is_none_or(|at| at.elapsed() > IN_TOUCH_FOR)
}

impl Roster {
    pub(crate) fn new(ledger: Ledger, connect: Connect, founders: Vec<String>) -> Self {
        let (leases, sightings, highest_position, last_followed) = Default::default();
        let (peers, (last_answered, last_return)) = (Peers::new(connect), Default::default());
        Self {
            ledger: Arc::new(ledger),
            name: None,
            clock: Clock::default(),
            surroundings: OnceLock::new(),
            leaping: tokio::sync::Mutex::default(),
            peers,
            founders,
            leases,
            inventory: Arc::default(),
            listings: Listings::default(),
            sightings,
            highest_position,
            has_heard_enough: AtomicBool::default(),
            witnessed_run: Mutex::default(),
            out_of_reach: Mutex::default(),
            last_followed,
            last_answered,
            last_return,
        }
    }

    pub(crate) fn named(self, name: &str) -> Self {
        Self { name: Some(name.to_owned()), ..self }
    }

    pub(crate) fn peer(&self, members: &Members, node: NodeId) -> Result<NodePeer> {
        self.peers.get(&members.get(node).address)
    }

    /// The addresses of the nodes that have kept visits waiting `since` some time.
    pub(crate) fn waited_for(&self, since: Instant) -> Vec<String> {
        self.peers.waited_for(since)
    }

    /// Keeps whatever `state` names, and whatever is written from now on, until it is dropped.
    pub(crate) fn lease(&self, state: &State) -> Lease {
        self.leases.take(state.calendar.now)
    }

    /// When the oldest of this process's work began.
    pub(crate) fn oldest_lease(&self) -> Option<skyweave_store::Epoch> {
        self.leases.oldest()
    }

    /// Brings up to date the gauges that show whether collection is held up, and by which process.
    pub(crate) fn measure(&self) {
        let calendar = self.ledger.known().calendar;
        let age = self.leases.oldest().map_or(0, |since| calendar.now.0.saturating_sub(since.0));
        metrics::gauge!("skyweave_oldest_lease_seconds").set(age as f64);
        metrics::gauge!("skyweave_held_up_seconds").set(calendar.fence_delay_seconds() as f64);
    }

    pub(crate) fn sightings(&self) -> Sightings {
        self.sightings.lock().clone()
    }

    /// Whether `node` had room for so many `bytes` at its last greeting, or has not said.
    pub(crate) fn has_room(&self, members: &Members, node: NodeId, bytes: u64) -> bool {
        let sightings = self.sightings.lock();
        let last = sightings.get(&members.get(node).address);
        let greeting = last.and_then(|last| last.answer.as_ref().ok());
        greeting.is_none_or(|greeting| greeting.usage.free_bytes >= bytes)
    }

    /// A state that has everything acknowledged before now, unless the ledger has lost some of it.
    pub(crate) async fn latest(&self) -> Result<State> {
        if self.is_out_of_touch() {
            self.get_in_touch().await?;
        }
        let highest_position = *self.highest_position.lock();
        let state = self.with_ledger(|ledger| async move { ledger.latest().await }).await?;
        if state.position < highest_position {
            return Err(Error::unavailable(format!(
                "the ledger ends at position {}, but a node has seen {highest_position}; restore the ledger's newest copy",
                state.position
            )));
        }
        Ok(state)
    }

    /// Waits a moment for a new entry, and gives a state that may be a moment old. That spares the
    /// ledger's leader. Whenever the ledger may have lost entries, it is [`Self::latest`] instead.
    pub(crate) async fn next(&self) -> Result<State> {
        let highest_position = *self.highest_position.lock();
        if !self.is_out_of_touch() {
            let state = self.with_ledger(|ledger| async move { ledger.follow().await }).await?;
            if state.position >= highest_position {
                return Ok(state);
            }
        }
        self.latest().await
    }

    /// Whether it follows the ledger, but has not heard from it for some seconds.
    pub(crate) fn is_adrift(&self) -> bool {
        self.last_followed.lock().is_some_and(|at| at.elapsed() > IN_TOUCH_FOR / 2)
    }

    pub(crate) fn has_followed(&self) -> bool {
        self.last_followed.lock().is_some()
    }

    /// Whether it has been adrift for longer than the ledger takes to elect a leader.
    pub(crate) fn has_lost_the_ledger(&self) -> bool {
        self.last_followed.lock().is_some_and(|at| at.elapsed() > IN_TOUCH_FOR)
    }

    pub(crate) fn is_out_of_touch(&self) -> bool {
        is_long_ago(&self.last_answered)
    }

    /// Greets the nodes once the ledger has answered, and so once the network is back.
    async fn get_in_touch(&self) -> Result<()> {
        let (state, reached) = (self.ledger.latest().await?, Instant::now());
        let mut last_return = self.last_return.lock().await;
        if let Some(cluster) = state.cluster
            && self.is_out_of_touch()
            && last_return.is_none_or(|began| began < reached)
        {
            let began = Instant::now();
            self.greet_all(cluster, &state, None).await;
            *last_return = Some(began);
        }
        Ok(())
    }

    /// A state that is a second or so old at most, for work that the ledger will check anyway.
    pub(crate) async fn recent(&self) -> Result<State> {
        match self.known_if_recent() {
            Some(known) => Ok(known),
            None => self.latest().await,
        }
    }

    /// The same, if that takes no word from the ledger.
    pub(crate) fn known_if_recent(&self) -> Option<State> {
        let known = self.ledger.known();
        let is_fresh = self.last_followed.lock().is_some_and(|at| at.elapsed() < 3 * FOLLOW_EVERY);
        (is_fresh && known.position >= *self.highest_position.lock()).then_some(known)
    }

    /// Appends an entry. The first that may make a version turns a copy into a store of its own.
    pub(crate) async fn propose(&self, entry: &Entry) -> Result<(Outcome, State), WriteError> {
        let copy =
            self.surroundings().filter(|store| entry.may_make_a_version() && store.is_copy());
        if let Some(store) = copy {
            Box::pin(self.leap_if_copy(&**store)).await?;
        }
        let proposed = self.propose_if_witnessed(entry).await?;
        copy.inspect(|store| store.stop_being_a_copy());
        Ok(proposed)
    }

    /// Appends an entry, unless the ledger has lost some, or may have. One more would hide that for
    /// good, for it could land beyond all that the nodes have seen.
    async fn propose_if_witnessed(&self, entry: &Entry) -> Result<(Outcome, State), WriteError> {
        if self.is_out_of_touch() {
            self.latest().await.map_err(WriteError::Refused)?;
        }
        let run = self.witnessed_run().await;
        match self.propose_in(run, entry).await {
            // A cold start that has lost nothing need not fail the call.
            Err(WriteError::Refused(_)) if !self.ledger.run().is(run) => {
                self.propose_in(self.witnessed_run().await, entry).await
            }
            proposed => proposed,
        }
    }

    /// The members refuse the entry if they have been started again since the nodes spoke for `run`.
    async fn propose_in(&self, run: Run, entry: &Entry) -> Result<(Outcome, State), WriteError> {
        self.check_witnesses().map_err(WriteError::Refused)?;
        if self.ledger.known().position < *self.highest_position.lock() {
            self.latest().await.map_err(WriteError::Refused)?;
        }
        let (stamp, shown) = self.stamp(entry).map_err(WriteError::Refused)?;
        let (entry, silence) = (entry.clone(), self.silence());
        self.with_ledger(|ledger| async move {
            let _shown = shown;
            tokio::select! {
                biased;
                cause = silence => Ok(Err(WriteError::InDoubt(cause))),
                proposed = ledger.propose_in(Some(run), &entry, stamp) => Ok(proposed),
            }
        })
        .await?
    }

    /// Calls to the ledger wait for one another, so one on a low thread would hold up visits.
    async fn with_ledger<T: Send + 'static, Call: Future<Output = Result<T>> + Send + 'static>(
        &self,
        call: impl FnOnce(Arc<Ledger>) -> Call,
    ) -> Result<T> {
        let call = call(self.ledger.clone());
        match Priority::current() {
            Priority::High => call.await,
            Priority::Low => start_at(Priority::High, call).await,
        }
    }

    /// Appends an entry that does no harm twice, so that a doubt about it is only a failure.
    pub(crate) async fn record(&self, entry: &Entry) -> Result<State> {
        match self.propose(entry).await {
            Ok((_, state)) => Ok(state),
            Err(WriteError::InDoubt(cause @ Error::Unavailable(_))) => Err(cause),
            Err(WriteError::InDoubt(cause)) => Err(Error::unavailable(cause)),
            Err(WriteError::Refused(reason)) => Err(reason),
        }
    }

    /// Keeps up with the ledger, and renews this process's leases.
    pub(crate) async fn follow(&self) {
        loop {
            let rest = sleep(FOLLOW_EVERY);
            self.listings.forget_old();
            let followed = async {
                let state = self.next().await?;
                *self.last_followed.lock() = Some(Instant::now());
                // A thread that waits for a dead disk would keep its lease for ever.
                let oldest =
                    self.leases.oldest().filter(|_| DiskCondition::now().unless_dead().is_ok());
                if let Some(since) = oldest.filter(|&of| state.calendar.is_due(of)) {
                    self.record(&Entry::Hold(since)).await?;
                }
                Ok::<_, Error>(())
            };
            if let Err(error) = followed.await {
                tracing::warn!(%error, "cannot follow the ledger");
            }
            rest.await;
        }
    }

    /// The cluster's name, which is chosen now if it has none.
    async fn found(&self) -> Result<(ClusterId, State)> {
        let mut state = self.ledger.known();
        if state.cluster.is_none() {
            state = self.ledger.latest().await?;
        }
        if state.cluster.is_none() {
            // If another process has got there first, this one is refused, for it has greeted no node.
            let founded = self.record(&Entry::found(ClusterId::fresh())).await;
            state = self.ledger.known();
            if state.cluster.is_none() {
                state = founded?;
            }
        }
        Ok((state.cluster.ok_or_else(|| Error::internal("the cluster has no name"))?, state))
    }

    /// Where the nodes are that have not left, and the founders that are yet to join.
    fn addresses<'a>(&'a self, state: &'a State) -> BTreeSet<&'a String> {
        let mut addresses: BTreeSet<&String> = self.founders.iter().collect();
        let has_left = |&(node, _): &(NodeId, &Member)| state.members.status(node) == Status::Left;
        let (left, present): (Vec<_>, Vec<_>) = state.members.iter().partition(has_left);
        // In this order, for one that is present may have the address of one that has left.
        for (_, member) in left {
            addresses.remove(&member.address);
        }
        addresses.extend(present.into_iter().map(|(_, member)| &member.address));
        addresses
    }

    async fn greet_all(
        &self,
        cluster: ClusterId,
        state: &State,
        newcomer: Option<&String>,
    ) -> Vec<Member> {
        let (began, mut addresses) = (Instant::now(), self.addresses(state));
        let run = self.ledger.run();
        addresses.extend(newcomer);
        let answering = self.greet_each(addresses, cluster, state, newcomer).await;
        self.count_witnesses(run);
        if !answering.is_empty() {
            self.note_answer(began);
        }
        answering
    }

    /// Those at `addresses` that answer.
    async fn greet_each(
        &self,
        addresses: BTreeSet<&String>,
        cluster: ClusterId,
        state: &State,
        newcomer: Option<&String>,
    ) -> Vec<Member> {
        let greetings = addresses
            .iter()
            .map(|&at| self.greet(at, cluster, state, Some(at) == newcomer))
            .collect();
        staggered(greetings).await.into_iter().flatten().collect()
    }

    fn note_answer(&self, asked: Instant) {
        let mut last_answered = self.last_answered.lock();
        *last_answered = Some(asked).max(*last_answered);
    }

    /// The other nodes of a node's pod that answered their last greetings.
    fn neighbours_of(&self, address: &str, State { members, .. }: &State) -> Vec<String> {
        let Some((node, _)) = members.iter().find(|(_, member)| member.address == address) else {
            return Vec::new();
        };
        let sightings = self.sightings.lock();
        let answers = |other: &str| sightings.get(other).is_some_and(|last| last.answer.is_ok());
        let pod = members.pods().around(&[node]).iter().map(|&other| &members.get(other).address);
        pod.filter(|&other| other != address && answers(other)).cloned().collect()
    }

    /// Greets the node at `address`, and claims its disk if that is empty. `is_asked_for` says that a person is joining it.
    async fn greet(
        &self,
        address: &str,
        cluster: ClusterId,
        state: &State,
        is_asked_for: bool,
    ) -> Option<Member> {
        let began = Instant::now();
        let (position, fence) = (state.position, state.calendar.fence);
        let greeted = async {
            let peer = self.peers.get(address)?;
            let greet = |claims| {
                let (far, neighbours) = (&peer.far, self.neighbours_of(address, state));
                let (level, gateway) =
                    (Some(state.level), self.name.clone().zip(Some(Build::own())));
                let hello = Hello {
                    claims,
                    neighbours,
                    level,
                    gateway,
                    ..Hello::new(cluster, position, fence)
                };
                // A link may first report a failure from before its node came back.
                peer.check(far.greet(hello.clone()).or_else(move |_| far.greet(hello)))
            };
            let mut greeting = greet(None).await?;
            if !greeting.is_claimed {
                if !is_asked_for {
                    self.check_may_claim(address, cluster, state).await?;
                }
                // This process may have outlived its cluster, and the disk be meant for the next one.
                // So it claims only a disk that it saw before it last heard from its own ledger.
                self.with_ledger(|ledger| async move { ledger.latest().await }).await?;
                greeting = greet(Some(greeting.disk)).await?;
            }
            if !greeting.is_claimed {
                return Err(Error::Unavailable("its disk changed while it was greeted".into()));
            }
            peer.note_disk(&greeting.condition);
            greeting.time.into_iter().for_each(|time| self.clock.hear(address, time, began));
            Ok(greeting)
        };
        let answer = greeted.await;
        if let Ok(greeting) = &answer {
            let mut highest_position = self.highest_position.lock();
            *highest_position = greeting.highest_position.max(*highest_position);
        }
        let mut sightings = self.sightings.lock();
        // A greeting that timed out says nothing against a later one that was answered.
        if sightings.get(address).is_some_and(|last| last.began > began) && answer.is_err() {
            return None;
        }
        let before = sightings.get(address).filter(|last| last.answer.is_ok() == answer.is_ok());
        let since = before.map_or_else(Instant::now, |last| last.since);
        sightings.insert(address.to_owned(), Sighting { answer: answer.clone(), since, began });
        let Greeting { name, rack, disk, .. } = answer.ok()?;
        Some(Member { name, rack, address: address.to_owned(), disk })
    }
}
