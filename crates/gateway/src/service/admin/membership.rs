//! Taking nodes in, and saying how they are.

use std::collections::BTreeSet;
use std::time::Duration;

use skyweave_error::{Error, Result};
use skyweave_ledger::{Change, Entry, Holders, Member, NodeId, Position, Segment, State};
use skyweave_protocol::{Health, Metrics, NodeHealth};
use skyweave_runtime::Workers;
use skyweave_runtime::stagger::staggered;
use tokio::time::timeout;

use crate::Gateway;
use crate::Upkeep;
use crate::upkeep::steward::prove_old_packs;
use crate::view::census::{Census, sighted};
use crate::view::debt::Debt;
use crate::view::inventory::{Holding, Totals};
use crate::view::roster::{Roster, Sightings};

/// What is left after this long is left to the steward.
const LONGEST_PROVING: Duration = Duration::from_secs(3);

impl Gateway {
    /// Puts the node at `address` in service, whether it is new or had been drained.
    pub(crate) async fn take_in(
        &self,
        address: &String,
        since: Option<Position>,
    ) -> Result<String> {
        let state = self.view.roster.welcome(address).await?;
        let sighting = self.view.roster.sightings().remove(address);
        let name = sighting.ok_or_else(|| Error::internal("a node was not greeted"))?.answer?.name;
        let serve = Entry::change(Change::Serve(name.clone()), state.version());
        self.view.roster.record(&serve.since(since.unwrap_or(state.position))).await?;
        Ok(name)
    }

    /// The metrics of every node that answers.
    pub(crate) async fn node_metrics(&self) -> Vec<Metrics> {
        let members = &self.view.roster.ledger.known().members;
        let ask = |node: NodeId| async move {
            let peer = self.view.roster.peer(members, node).ok()?;
            let text = peer.check(peer.far.metrics()).await.ok()?;
            Some(Metrics { node: Some(members.get(node).name.clone()), text })
        };
        let asks: Vec<_> = members.iter().map(|(node, _)| ask(node)).collect();
        staggered(asks).await.into_iter().flatten().collect()
    }

    /// Asks every node what it has, for the ledger knows only what each once confirmed.
    pub async fn assess(&self) -> Result<Health> {
        let (state, absent_ledger_members, outdated_ledger_members) = tokio::join!(
            self.view.roster.call_roll_afresh(),
            self.view.roster.ledger.absent_members(),
            self.outdated_members()
        );
        let state = state?;
        self.view.check_founded(&state)?;
        let faulty_disks =
            faulty_disks(&state, &self.view.roster.sightings(), self.view.racks_needed());
        let (roster, workers) = (self.view.roster.clone(), self.view.workers.clone());
        let upkeep = self.view.settings.upkeep;
        let assessment =
            self.assessments.join(async move { examine(&roster, &workers, upkeep).await });
        let late_batches = self.view.late_batches(&state);
        Ok(Health {
            absent_ledger_members,
            outdated_ledger_members,
            faulty_disks,
            late_batches,
            ..assessment.await?
        })
    }
}

pub(super) fn faulty_disks(
    State { members, .. }: &State,
    sightings: &Sightings,
    racks_needed: usize,
) -> Vec<String> {
    let fault = |(node, member): (NodeId, &Member)| {
        let greeting = sighted(member, members.status(node), sightings).ok()?;
        Some(format!("node {}: {}", member.name, greeting.condition.fault()?))
    };
    // Nodes may have been restarted in other racks.
    let too_few_racks = members.check_racks(racks_needed).err();
    members
        .iter()
        .filter_map(fault)
        .chain(too_few_racks.map(|error| format!("racks: {error}")))
        .collect()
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
        // Just after an upgrade there is no steward yet, so whoever waits for health would wait for one.
        let _ = timeout(LONGEST_PROVING, prove_old_packs(roster, &state, &mut census)).await;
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
        let (examined, inventory) = (state.clone(), roster.inventory.clone());
        let count = move |state: &State, totals: &Totals| {
            health(state, totals, &census, &Debt::count(state, totals, &upkeep))
        };
        let count = move || Ok(inventory.at(&examined, |totals| count(&examined, totals)));
        let health = workers.in_background(count).await?;
        if doubts.is_empty() || !health.is_healthy() {
            return Ok(health);
        }
        state = roster.doubt(state, doubts).await?;
    }
}

pub(super) fn health(state: &State, totals: &Totals, census: &Census, debt: &Debt) -> Health {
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
        outdated_ledger_members: Vec::new(),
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
    let mut count = |holders: &Holders, Holding { segments, rows }, one: Option<&Segment>| {
        let mut nodes = members.having(holders);
        nodes.retain(|node| !one.is_some_and(|segment| census.lacks(*node, segment.id)));
        nodes.iter().for_each(|node| health.nodes[node.0 as usize].rows += rows);
        nodes.retain(|node| census.of(*node).absence.is_none());
        health.segments += segments;
        health.endangered_segments += if members.is_safe(&nodes) { 0 } else { segments };
        health.unreachable_segments += if nodes.is_empty() { segments } else { 0 };
        health.unmergeable_segments += u64::from(one.is_some_and(|of| census.is_unmergeable(of)));
    };
    // Segments on the same disks fare alike, unless a disk has trouble with some of its own.
    if census.names_segments() {
        for (_, segment) in state.catalogs.segments() {
            let holding = Holding { segments: 1, rows: segment.rows().into() };
            count(&segment.holders, holding, Some(segment));
        }
    } else {
        totals.by_holders.iter().for_each(|(holders, holding)| count(holders, *holding, None));
    }
    health
}
