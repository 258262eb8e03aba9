//! What is really on the nodes' disks, as against what the ledger says was put there.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use skyweave_error::{Error, Result};
use skyweave_ledger::{Member, Members, NodeId, Nodes, Segment, State, Status};
use skyweave_protocol::{Greeting, Stock};
use skyweave_sky::Cell;
use skyweave_store::{DiskId, SegmentId, Usage};
use tokio::time::{Instant, timeout};

use crate::roster::{Roster, Sightings};

/// Taking stock reads no rows, so a node that needs longer has a disk that is stuck.
const STOCK_TIMEOUT: Duration = Duration::from_secs(5);

/// What is known of each node.
#[derive(Clone, Default)]
pub(crate) struct Census(Vec<Finding>);

/// What is known of one node.
#[derive(Clone, Default)]
pub(crate) struct Finding {
    /// Why it does not answer with the disk that the ledger knows, and since when.
    pub(crate) absence: Option<(Error, Instant)>,
    /// Segments that the ledger takes it to have, and that it has not.
    pub(crate) lacking: BTreeSet<SegmentId>,
    pub(crate) usage: Usage,
    pub(crate) traffic: Vec<(Cell, u64)>,
    /// When it began to fail the steward's errands, and when it last did, unless it has done one since.
    pub(crate) failing: Option<(Instant, Instant)>,
    /// Of which process and disk stock was last taken, and when.
    stocked: Option<((u64, DiskId), Instant)>,
}

impl Census {
    /// Takes stock of each node that has restarted, or whose last stock is older than `lasts`.
    pub(crate) async fn update(
        &mut self,
        roster: &Roster,
        sightings: &Sightings,
        state: &State,
        lasts: Duration,
    ) {
        let members = &state.members;
        self.0.resize_with(members.iter().len(), Finding::default);
        let mut due = Vec::new();
        for ((node, member), finding) in members.iter().zip(&mut self.0) {
            match sighted(member, members.status(node), sightings) {
                Ok(greeting) => {
                    let process = (greeting.incarnation, greeting.disk);
                    let is_known = finding.absence.is_none()
                        && finding.usage.unchecked_bytes == 0
                        && finding
                            .stocked
                            .is_some_and(|(of, at)| of == process && at.elapsed() < lasts);
                    due.extend((!is_known).then_some((node, process)));
                }
                Err((error, since)) => finding.note_absence(error, since),
            }
        }
        if due.is_empty() {
            return;
        }
        let mut expected = vec![Vec::new(); self.0.len()];
        for (_, segment) in state.catalogs.segments() {
            for node in members.having(&segment.holders) {
                expected[node.0 as usize].push(segment.id);
            }
        }
        let stock = |&(node, _): &(NodeId, _)| {
            take_stock(roster, members, node, std::mem::take(&mut expected[node.0 as usize]))
        };
        let stocks: Vec<_> = due.iter().map(stock).collect();
        for ((node, process), stock) in due.into_iter().zip(join_all(stocks).await) {
            let finding = self.of_mut(node);
            match stock {
                Ok(Stock { lacking, usage, traffic, .. }) => {
                    // Errands that failed because it died are not held against it when it is back.
                    finding
                        .failing
                        .take_if(|_| finding.stocked.is_some_and(|(of, _)| of != process));
                    (finding.absence, finding.stocked) = (None, Some((process, Instant::now())));
                    (finding.usage, finding.traffic) = (usage, traffic);
                    finding.lacking = lacking.into_iter().collect();
                }
                Err(error) => finding.note_absence(error, Instant::now()),
            }
        }
    }

    pub(crate) fn of(&self, node: NodeId) -> &Finding {
        &self.0[node.0 as usize]
    }

    pub(crate) fn of_mut(&mut self, node: NodeId) -> &mut Finding {
        &mut self.0[node.0 as usize]
    }

    /// The nodes that answer, and have a copy of `segment` that is not known to be damaged.
    pub(crate) fn sources(&self, members: &Members, segment: &Segment) -> Nodes {
        let mut nodes = members.having(&segment.holders);
        nodes.retain(|node| {
            self.of(*node).absence.is_none() && !self.of(*node).lacking.contains(&segment.id)
        });
        nodes
    }
}

impl Finding {
    pub(crate) fn note_errand(&mut self, has_failed: bool) {
        let now = Instant::now();
        self.failing = has_failed.then(|| (self.failing.map_or(now, |(first, _)| first), now));
    }

    fn note_absence(&mut self, error: Error, since: Instant) {
        let since = self.absence.as_ref().map_or(since, |(_, earlier)| *earlier);
        (self.absence, self.usage) = (Some((error, since)), Usage::default());
        self.traffic.clear();
    }
}

fn sighted<'a>(
    member: &Member,
    status: Status,
    all: &'a Sightings,
) -> Result<&'a Greeting, (Error, Instant)> {
    let unseen = |why: &str| (Error::Unavailable(why.to_owned()), Instant::now());
    if status == Status::Left {
        return Err(unseen("it has left"));
    }
    let sighting = all.get(&member.address).ok_or_else(|| unseen("it has not been greeted"))?;
    match &sighting.answer {
        Ok(greeting) if greeting.disk == member.disk => Ok(greeting),
        Ok(_) => Err(unseen("it has a disk that the ledger does not know yet")),
        Err(error) => Err((error.clone(), sighting.since)),
    }
}

async fn take_stock(
    roster: &Roster,
    members: &Members,
    node: NodeId,
    expected: Vec<SegmentId>,
) -> Result<Stock> {
    let peer = roster.peer(members, node)?;
    match timeout(STOCK_TIMEOUT, peer.far.take_stock(expected)).await {
        Ok(Ok(stock)) if stock.disk != members.get(node).disk => {
            Err(Error::Unavailable("it has a disk that the ledger does not know yet".into()))
        }
        Ok(stock) => stock,
        Err(_) => Err(Error::Unavailable("it does not say what its disk holds".into())),
    }
}

#[cfg(test)]
impl From<Vec<Finding>> for Census {
    fn from(findings: Vec<Finding>) -> Self {
        Self(findings)
    }
}
