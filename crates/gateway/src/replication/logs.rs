//! Sending a group's log segments down a chain, as a sender does with a visit.
//!
//! A gateway's link is the narrowest that a small batch passes, and this halves what crosses it.
//! It is only a short cut. If the chain is stuck, or its nodes cannot reach one another, the gateway
//! sends the segments to each node, and for a while so it does with the next ones.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use skyweave_error::{Error, Result};
use skyweave_ledger::{Holders, Nodes, Segment, State};
use skyweave_protocol::{
    Backoff, Hedge, Patience, Priority, Relay, Relayed, RepeatBudget, Stage, Stop,
};
use skyweave_runtime::peers::NodePeer;
use skyweave_store::{StagingId, fresh_id};
use tokio::time::sleep;

use super::Stager;
use super::staging::{Group, Staging};
use super::stand_ins::Chooser;

/// A relay must outlast its first node's own hedge.
const LOWEST_BAR: Duration = Duration::from_millis(200);

/// One failure is most likely a busy moment. But nodes may be unable to reach each other for long, and
/// each attempt then holds up a group.
const AFTER_FAILURES: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(16));

pub(crate) struct Relaying {
    /// For each priority.
    hedges: [Hedge; 2],
    backoff: Mutex<Backoff>,
}

impl Relaying {
    pub(super) fn new(budget: Arc<RepeatBudget>) -> Self {
        let hedges = [Hedge::new(LOWEST_BAR, budget.clone()), Hedge::for_a_backlog(budget)];
        let hedges = hedges.map(|hedge| hedge.giving_up_after(Patience::BRIEF.silence));
        Self { hedges, backoff: AFTER_FAILURES.into() }
    }

    fn hedge(&self) -> &Hedge {
        &self.hedges[Priority::current() as usize]
    }
}

impl Stager {
    /// Puts log segments on enough disks. `describe` names them in a staging, all under one point.
    pub(crate) async fn stage_logs(
        &self,
        describe: impl Fn(StagingId) -> Group,
    ) -> Result<(Arc<Staging>, Vec<Segment>)> {
        let (hedge, backoff) = (self.relaying.hedge(), &self.relaying.backoff);
        let state = self.roster.ledger.known();
        let staging = Staging::new(self.roster.lease(&state), state.position);
        let logs = describe(staging.id);
        let relayed = self.relay(&staging, &logs, &state).await.inspect_err(|error| {
            tracing::info!(%error, "a log segment was not passed on");
            backoff.lock().fail();
        });
        let staged = match relayed {
            Ok(Some(holders)) => {
                backoff.lock().succeed();
                metrics::counter!("skyweave_groups_passed_on_total").increment(1);
                let held = |(log, _)| Segment { holders: holders.clone(), ..log };
                logs.into_iter().map(held).collect()
            }
            _ => self.stage_group(&staging, logs, &state, hedge.patience()).await?,
        };
        Ok((staging, staged))
    }

    /// The holders of `logs`. None if this is no time to try, or too few nodes are above suspicion.
    async fn relay(
        &self,
        staging: &Staging,
        logs: &Group,
        state @ State { members, .. }: &State,
    ) -> Result<Option<Holders>> {
        let (hedge, backoff) = (self.relaying.hedge(), &self.relaying.backoff);
        let seal = self.seal.as_ref().filter(|_| backoff.lock().left().is_zero());
        let Some((seal, (log, _))) = seal.zip(logs.first()) else {
            return Ok(None);
        };
        let own = &state.own_nodes(log).unwrap_or_default();
        let is_suspect = |node| self.is_suspect(members, node, Patience::BRIEF);
        let chooser = Chooser { cell: log.cell, own, members, is_suspect };
        let mut nodes = chooser.to_complete(Nodes::new(), &[]);
        if nodes.len() < 2 || !members.is_safe(&nodes) || nodes.iter().copied().any(is_suspect) {
            return Ok(None);
        }
        // The first sends two copies, so the holders take that part by turns.
        let first = (fresh_id().as_u128() % nodes.len() as u128) as usize;
        nodes.swap(0, first);
        let peers = nodes.iter().map(|&node| self.roster.peer(members, node));
        let peers = peers.collect::<Result<Vec<_>>>()?;
        nodes.iter().zip(&peers).for_each(|(&node, peer)| staging.involve(node, peer));

        let (epoch, chain) = (staging.lease.epoch, chooser.chain(&nodes));
        let relay = seal.close(&Relay { epoch, staging: staging.id, chain: chain.clone() })?;
        let tried = Mutex::new(Vec::new());
        let send = async |peer: NodePeer| {
            let (disk, slow) = (Stop::at(&chain.stops, &peer)?.disk, tried.lock().clone());
            tried.lock().push(disk);
            let stage = Stage {
                disk,
                epoch,
                staging: staging.id,
                segments: logs.iter().map(|(log, rows)| (log.id.number, rows.clone())).collect(),
                packings: Vec::new(),
                relay: Some(Relayed { relay: relay.clone(), is_first: true, slow }),
                packed_rows: None,
                are_tombstones: false,
            };
            let first = peer.clone();
            let stored = staging.request(peer, async move { first.far.stage(stage).await });
            stored.await.map_err(Error::internal)?
        };
        let bytes = logs.iter().map(|(log, _)| log.bytes as usize).sum();
        let every_turn = hedge.patience().storing(bytes as u64).at_most * (nodes.len() as u32 + 1);
        // A chain has few stand-ins, and all of them may be stuck. A gateway can ask any node.
        let holders = tokio::select! {
            biased;
            holders = hedge.race(peers, bytes, &send) => holders?,
            _ = sleep(every_turn).then(|()| hedge.budget().draw()) => None,
        };
        let holders = holders.ok_or_else(|| Error::unavailable("too few of its nodes answer"))?;
        for &node in nodes.iter().filter(|&&node| holders.iter().all(|holder| holder.node != node))
        {
            self.roster.peer(members, node)?.note_passed_over();
        }
        for node in holders.iter().map(|holder| holder.node) {
            staging.involve(node, &self.roster.peer(members, node)?);
        }
        Ok(Some(holders))
    }
}
