//! What a load balancer and Prometheus keep asking every gateway, answered from what it knows already.
//!
//! `health` greets every node and takes stock of every disk, which fifty gateways cannot each do four
//! times a minute. This judges by the same rule, but from the greetings that a gateway makes anyway.

use std::sync::Arc;
use std::time::Duration;

use skyweave_error::{Error, Result};
use skyweave_ledger::{State, Status};
use skyweave_protocol::Health;
use skyweave_store::{DiskCondition, Usage};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::lookout::{LEDGER_PATIENCE, rest_after};
use super::membership::{faulty_disks, health};
use crate::Gateway;
use crate::view::census::sighted;
use crate::view::debt::Debt;
use crate::view::roster::{NODES_PER_ROUND, Sightings};

/// A fault is to show within 15 s, and it can take a gateway a few of those to notice it.
const LONGEST_REST: Duration = Duration::from_secs(8);

const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(100);

/// How the cluster is, as one gateway last saw it. It names no catalog.
#[derive(Clone, Debug)]
pub struct Vitals {
    /// Whether this gateway [can serve](Gateway::check_serving).
    pub is_serving: bool,
    /// Whether it can, and the cluster [is healthy](Health::is_healthy).
    pub is_healthy: bool,
    /// Whether the nodes are in too few racks.
    pub lacks_racks: bool,
    /// The nodes that have not left.
    pub nodes: Vec<NodeVitals>,
    /// The address of each member of the ledger, and whether it is serving.
    pub ledger_members: Vec<(String, bool)>,
    /// As in [`Health`].
    pub endangered_segments: u64,
    /// As in [`Health`].
    pub unreachable_segments: u64,
    /// As in [`Health`].
    pub unmergeable_segments: u64,
}

/// A node, as of its last greeting.
#[derive(Clone, Debug)]
pub struct NodeVitals {
    /// Its name.
    pub name: String,
    /// How full its disk is, unless it does not answer with the disk that the ledger knows.
    pub usage: Option<Usage>,
    /// Whether that disk refuses writes or stands still.
    pub has_faulty_disk: bool,
}

/// The last count of the segments. Its lock goes with the count, which outlives a caller who gives up.
#[derive(Default)]
pub(crate) struct LastCount(Arc<Mutex<Option<Count>>>);

struct Count {
    health: Health,
    /// Which nodes answered. A count is out of date as soon as that changes.
    answering: Vec<bool>,
    until: Instant,
}

impl Gateway {
    /// Succeeds if this gateway can take calls. It asks no other server, and names nothing in its error.
    pub async fn check_serving(&self) -> Result<()> {
        // Calls to a gateway that has only just started would wait for it too.
        let starting = async {
            while !self.view.is_enrolled() || !self.view.roster.has_followed() {
                sleep(LOOK_AGAIN_AFTER).await;
            }
        };
        let roster = &self.view.roster;
        let fault = if DiskCondition::now().fault().is_some() {
            "this gateway's disk refuses writes or stands still"
        } else if self.host.get().is_some() {
            match timeout(LEDGER_PATIENCE, self.view.latest()).await {
                Ok(Ok(_)) => return Ok(()),
                _ => "the store's ledger cannot be read",
            }
        } else if timeout(LEDGER_PATIENCE, starting).await.is_err() {
            "this gateway has not yet found the ledger and the nodes"
        } else if roster.has_lost_the_ledger() {
            "this gateway cannot follow the ledger"
        } else if roster.is_out_of_touch() {
            "no node answers this gateway"
        } else {
            return Ok(());
        };
        Err(Error::unavailable(format!("{fault}; read its log")))
    }

    /// Whether a scrape of this gateway may call the nodes. In a large cluster only the steward's
    /// does, so that what a node is asked does not grow with the number of gateways.
    pub fn scrapes_nodes(&self) -> bool {
        let State { members, term, .. } = self.view.roster.ledger.known();
        let present = members.iter().filter(|&(node, _)| members.status(node) != Status::Left);
        present.count() <= NODES_PER_ROUND
            || term.steward.as_ref() == Some(&self.view.settings.name)
    }

    /// How the cluster is. It answers within seconds even if nothing else does.
    pub(crate) async fn vitals(&self) -> Result<Vitals> {
        let (serving, counted) = tokio::join!(self.check_serving(), self.recent_count());
        let (mut health, roster) = (counted?, &self.view.roster);
        let (state, sightings) = (roster.ledger.known(), roster.sightings());
        let members = &state.members;
        let present = members.iter().filter(|&(node, _)| members.status(node) != Status::Left);
        let nodes = present.map(|(node, member)| {
            let greeting = sighted(member, members.status(node), &sightings).ok();
            NodeVitals {
                name: member.name.clone(),
                usage: greeting.map(|of| of.usage),
                has_faulty_disk: greeting.is_some_and(|of| of.condition.fault().is_some()),
            }
        });
        let racks_needed = self.view.racks_needed();
        health.faulty_disks = faulty_disks(&state, &sightings, racks_needed);
        // Those that this gateway was not told of are absent under a description.
        let mut ledger_members = roster.ledger.members();
        ledger_members.extend(health.absent_ledger_members.iter().cloned());
        ledger_members.sort_unstable();
        ledger_members.dedup();
        let with_state = |member: String| {
            let is_up = !health.absent_ledger_members.contains(&member);
            (member, is_up)
        };
        Ok(Vitals {
            is_serving: serving.is_ok(),
            is_healthy: serving.is_ok() && health.is_healthy(),
            lacks_racks: members.check_racks(racks_needed).is_err(),
            nodes: nodes.collect(),
            ledger_members: ledger_members.into_iter().map(with_state).collect(),
            endangered_segments: health.endangered_segments,
            unreachable_segments: health.unreachable_segments,
            unmergeable_segments: health.unmergeable_segments,
        })
    }

    /// The segments and the ledger's members, counted once for all who ask within a few seconds.
    async fn recent_count(&self) -> Result<Health> {
        if let Some(host) = self.host.get() {
            return host.health(self).await;
        }
        let (mut last, roster) = (self.last_count.0.clone().lock_owned().await, &self.view.roster);
        let state = roster.ledger.known();
        if let Some(count) = last.as_ref().filter(|count| Instant::now() < count.until)
            && count.answering == answering(&state, &roster.sightings())
        {
            return Ok(count.health.clone());
        }
        let stocks = async {
            match self.scrapes_nodes() {
                true => self.lookout.inspection.census(&self.view, &state).await,
                false => Arc::default(),
            }
        };
        let (stocks, absent_ledger_members, outdated_ledger_members) =
            tokio::join!(stocks, roster.ledger.absent_members(), self.outdated_members());
        let (state, sightings) = (roster.ledger.known(), roster.sightings());
        let inventory = roster.inventory.clone();
        let count = move || {
            let (began, census) = (Instant::now(), stocks.as_greeted(&state.members, &sightings));
            let health = inventory.at(&state, |all| health(&state, all, &census, &Debt::default()));
            let health = Health { absent_ledger_members, outdated_ledger_members, ..health };
            let until = Instant::now() + rest_after(began).min(LONGEST_REST);
            let answering = answering(&state, &sightings);
            *last = Some(Count { health: health.clone(), answering, until });
            Ok(health)
        };
        self.view.workers.in_background(count).await
    }
}

fn answering(State { members, .. }: &State, sightings: &Sightings) -> Vec<bool> {
    let answers = |(node, member)| sighted(member, members.status(node), sightings).is_ok();
    members.iter().map(answers).collect()
}
