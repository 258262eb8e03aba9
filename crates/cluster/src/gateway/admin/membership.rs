//! Taking nodes in, and saying how they are.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use skyweave_error::{Error, Result};
use skyweave_ledger::{Change, Entry, Member, NodeId, Position, State};
use skyweave_protocol::{Health, Metrics, NodeHealth};
use skyweave_store::Store;

use crate::census::{Census, sighted};
use crate::debt::Debt;
use crate::gateway::Gateway;
use crate::roster::{ROUND, Roster, Sightings};
use crate::stagger::staggered;
use crate::{Upkeep, Workers};

/// With fewer, some rack has two of the ledger's five members, and one more makes a majority.
const RACKS_FOR_THE_FULL_PROMISE: usize = 5;

/// An embedded store reads up to so much before it says how it is. More is left to its scrub.
const MOST_BYTES_CHECKED_FOR_HEALTH: u64 = 256 << 20;

impl Gateway {
    pub(in crate::gateway) async fn keep_enrolling(&self) {
        loop {
            match self.roster.call_roll().await.and_then(|state| self.check_founded(&state)) {
                Ok(()) => {
                    let _ = self.enrolled.set(());
                    if !self.roster.is_out_of_touch() {
                        self.roster.make_rounds(&self.settings.name).await;
                        continue;
                    }
                }
                Err(error) => tracing::warn!(%error, "not ready for batches"),
            }
            tokio::time::sleep(ROUND).await;
        }
    }

    /// Succeeds once this gateway has greeted the nodes, and the cluster can take batches.
    pub(in crate::gateway) async fn enrol(&self) -> Result<()> {
        let enrol = || async { self.check_founded(&self.roster.call_roll().await?) };
        self.enrolled.get_or_try_init(enrol).await.copied()
    }

    /// A new cluster waits for all its nodes, so that the first cells are not placed on just a few.
    /// They are counted, for one that has moved or been replaced no longer has the address in the settings.
    /// The rack of one that has never answered is unknown, so others replace it only if no rack is lacking.
    fn check_founded(&self, state: &State) -> Result<()> {
        if state.version().0 > 0 {
            return Ok(());
        }
        let joined: BTreeSet<_> = state.members.iter().map(|(_, of)| &of.address).collect();
        let has_enough = state.members.iter().len()
            >= BTreeSet::from_iter(&self.settings.nodes).len()
            && state.members.check_racks(RACKS_FOR_THE_FULL_PROMISE).is_ok();
        if !has_enough
            && let Some(absent) =
                self.settings.nodes.iter().find(|&address| !joined.contains(address))
        {
            let sighting = self.roster.sightings().remove(absent);
            let why = sighting.and_then(|sighting| sighting.answer.err());
            let why = why.map(|error| format!(" ({error})")).unwrap_or_default();
            return Err(Error::Unavailable(format!(
                "the node at {absent} has never answered{why}; start it"
            )));
        }
        let racks = state.members.check_racks(self.racks_needed());
        racks.map_err(|refusal| Error::Unavailable(refusal.to_string()))
    }

    pub(in crate::gateway) fn racks_needed(&self) -> usize {
        if self.settings.accepts_weaker_promise { 0 } else { RACKS_FOR_THE_FULL_PROMISE }
    }

    /// Puts the node at `address` in service, whether it is new or had been drained.
    pub(in crate::gateway) async fn take_in(
        &self,
        address: &String,
        since: Option<Position>,
    ) -> Result<String> {
        let state = self.roster.call_roll_afresh(Some(address)).await?;
        let sighting = self.roster.sightings().remove(address);
        let name = sighting.ok_or_else(|| Error::internal("a node was not greeted"))?.answer?.name;
        let serve = Entry::Change(Change::Serve(name.clone()), state.version());
        self.roster.record(&serve.since(since.unwrap_or(state.position))).await?;
        Ok(name)
    }

    /// The metrics of every node that answers.
    pub(in crate::gateway) async fn node_metrics(&self) -> Vec<Metrics> {
        let members = &self.roster.ledger.known().members;
        let ask = |node: NodeId| async move {
            let peer = self.roster.peer(members, node).ok()?;
            let text = peer.check(peer.far.metrics()).await.ok()?;
            Some(Metrics { node: Some(members.get(node).name.clone()), text })
        };
        let asks: Vec<_> = members.iter().map(|(node, _)| ask(node)).collect();
        staggered(asks).await.into_iter().flatten().collect()
    }

    /// Asks every node what it has, for the ledger knows only what each once confirmed.
    pub(in crate::gateway) async fn assess(&self) -> Result<Health> {
        let (state, absent_ledger_members) =
            tokio::join!(self.roster.call_roll_afresh(None), self.roster.ledger.absent_members());
        let state = state?;
        self.check_founded(&state)?;
        let mut faulty_disks = faulty_disks(&state, &self.roster.sightings());
        // Nodes may have been restarted in other racks.
        let too_few_racks = state.members.check_racks(self.racks_needed()).err();
        faulty_disks.extend(too_few_racks.map(|error| format!("racks: {error}")));
        if let Some(check) = self.roster.ledger_check.get() {
            faulty_disks.extend(check.run().await.err().map(|error| format!("ledger: {error}")));
        }
        let (roster, workers) = (self.roster.clone(), self.workers.clone());
        let upkeep = self.settings.upkeep;
        let assessment =
            self.assessments.join(async move { examine(&roster, &workers, upkeep).await });
        let late_batches = self.late_batches(&state);
        Ok(Health { absent_ledger_members, faulty_disks, late_batches, ..assessment.await? })
    }

    /// The same for an embedded `store`. Its look finds the files that other processes have added,
    /// so it reads those at once.
    pub(in crate::gateway) async fn assess_shared(&self, store: Arc<Store>) -> Result<Health> {
        let health = self.assess().await?;
        let found_bytes = health.nodes.iter().map(|node| node.usage.unchecked_bytes).sum();
        if !(1..=MOST_BYTES_CHECKED_FOR_HEALTH).contains(&found_bytes) {
            return Ok(health);
        }
        let unchecked_bytes = self.workers.blocking(move || Ok(store.check_unchecked())).await?;
        // This may find further files, but those were written after the call began.
        let mut health = self.assess().await?;
        health.nodes.iter_mut().for_each(|node| node.usage.unchecked_bytes = unchecked_bytes);
        Ok(health)
    }
}

fn faulty_disks(State { members, .. }: &State, sightings: &Sightings) -> Vec<String> {
    let fault = |(node, member): (NodeId, &Member)| {
        let greeting = sighted(member, members.status(node), sightings).ok()?;
        Some(format!("node {}: {}", member.name, greeting.condition.fault()?))
    };
    members.iter().filter_map(fault).collect()
}

/// Takes a census, which cannot see rows that are staged and not yet committed. So before the
/// cluster is called healthy, the ledger is told of each node that may have lost such rows, and
/// whatever was committed before it knew is looked for too.
pub(crate) async fn examine(roster: &Roster, workers: &Workers, upkeep: Upkeep) -> Result<Health> {
    let (mut sightings, mut state) = (roster.sightings(), roster.ledger.known());
    let mut doubted = BTreeSet::new();
    loop {
        let mut census = Census::default();
        census.update(roster, workers, &sightings, &state, Duration::ZERO).await?;
        let mut doubts = Vec::new();
        for (node, member) in state.members.iter() {
            doubts.extend(census.doubt(&state, node).filter(|_| doubted.insert(node)));
            // Nobody should wait for it a second time.
            if let Some(((error, _), sighting)) =
                census.of(node).absence.as_ref().zip(sightings.get_mut(&member.address))
                && (sighting.answer.as_ref()).is_ok_and(|greeting| {
                    greeting.name == member.name && greeting.disk == member.disk
                })
            {
                sighting.answer = Err(error.clone());
            }
        }
        let examined = state.clone();
        let health = workers
            .in_background(move || Ok(health(&examined, &census, &Debt::count(&examined, &upkeep))))
            .await?;
        if doubts.is_empty() || !health.is_healthy() {
            return Ok(health);
        }
        state = roster.doubt(state, doubts).await?;
    }
}

fn health(state: &State, census: &Census, debt: &Debt) -> Health {
    let members = &state.members;
    let node_health = |(node, member): (NodeId, &Member)| NodeHealth {
        member: member.clone(),
        status: members.status(node),
        trouble: census.of(node).absence.as_ref().map(|(error, _)| error.to_string()),
        usage: census.of(node).usage,
        rows: 0,
    };
    let mut health = Health {
        nodes: members.iter().map(node_health).collect(),
        absent_ledger_members: Vec::new(),
        faulty_disks: Vec::new(),
        steward: state.term.steward.clone(),
        version: state.version(),
        oldest_version: state.calendar.horizon,
        unfinished_loads: state.catalogs.loads().cloned().collect(),
        held_up_seconds: state.calendar.fence_delay_seconds(),
        segments: 0,
        endangered_segments: 0,
        unreachable_segments: 0,
        unmerged_segments: debt.unmerged() as u64,
        scattered_segments: debt.scattered() as u64,
        unmergeable_segments: 0,
        late_batches: 0,
        slowed_catalogs: debt.slowed().map(String::from).collect(),
    };
    for (_, segment) in state.catalogs.segments() {
        let sources = census.sources(members, segment);
        health.segments += 1;
        health.endangered_segments += u64::from(!members.is_safe(&sources));
        health.unreachable_segments += u64::from(sources.is_empty());
        health.unmergeable_segments += u64::from(census.is_unmergeable(segment));
        for node in members.having(&segment.holders) {
            let is_lacking = census.of(node).lacking.contains(&segment.id);
            health.nodes[node.0 as usize].rows +=
                if is_lacking { 0 } else { segment.rows().into() };
        }
    }
    health
}
