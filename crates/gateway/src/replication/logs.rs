//! Sending a log segment to one node, which passes it on to the other holders.
//!
//! A gateway's link is the narrowest that a small batch passes, and this halves what crosses it.
//! It is only a short cut. If any holder fails or is slow, the segment is stored under a new name in
//! the usual way, which has stand-ins, and for a while so are the next ones.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{FutureExt, select_all};
use parking_lot::Mutex;
use skyweave_error::{Error, Result};
use skyweave_ledger::{Holders, NodeId, Nodes, Segment, State};
use skyweave_protocol::{Patience, Relay, Seal, Stage};
use skyweave_store::{StagingId, fresh_id};
use tokio::time::Instant;

use super::Stager;
use super::staging::{Group, Staging};
use super::stand_ins::Chooser;

/// One failure is most likely a busy moment. But two nodes may be unable to reach each other for
/// long, and each attempt then holds up a group.
const REST_AFTER_A_FAILURE: Duration = Duration::from_secs(1);
const REST_AFTER_ANOTHER: Duration = Duration::from_secs(10);

/// A holder is slow once it has taken so many times as long as groups usually do, within these bounds.
/// So one slow disk is soon left, but when all nodes are busy, no group is stored twice for that.
/// The lower bound leaves time to find that a node is silent, which is remembered for longer.
const TIMES_THE_USUAL: u32 = 5;
const LEAST_PATIENCE: Duration = Duration::from_millis(500);
const MOST_PATIENCE: Duration = Duration::from_secs(3);

/// A group whose relay has failed has given them that time already.
const LEAST_PATIENCE_AFTER_A_FAILURE: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Relaying {
    /// When to try again, if the last relay failed and no node was found to blame.
    rest_ends: Mutex<Option<Instant>>,
    /// How long the last few groups took to store, each in the attempt that succeeded, and their bytes.
    usual: Mutex<Option<(Duration, u64)>>,
}

impl Relaying {
    /// How long a group usually takes to store.
    pub(crate) fn usual(&self) -> Duration {
        self.usual.lock().unwrap_or_default().0
    }

    fn patience(&self, least: Duration) -> Patience {
        let Some((usual, bytes)) = *self.usual.lock() else { return Patience::BRIEF };
        let slow = TIMES_THE_USUAL * usual;
        Patience {
            to_store: slow.clamp(least, MOST_PATIENCE),
            per_megabyte: slow.mul_f64(1e6 / bytes.max(1) as f64).min(Patience::BRIEF.per_megabyte),
            ..Patience::BRIEF
        }
    }

    fn note(&self, took: Duration, logs: &[Segment]) {
        let (mut usual, bytes) = (self.usual.lock(), logs.iter().map(|log| log.bytes).sum());
        let (usual_time, usual_bytes) = usual.unwrap_or((took, bytes));
        *usual = Some(((3 * usual_time + took) / 4, (3 * usual_bytes + bytes) / 4));
    }
}

impl Stager {
    /// Puts log segments on enough disks. `describe` names them in a staging, all under one point.
    pub(crate) async fn stage_logs(
        &self,
        describe: impl Fn(StagingId) -> Group,
    ) -> Result<(Arc<Staging>, Vec<Segment>)> {
        let begin = || {
            let state = self.roster.ledger.known();
            let staging = Staging::new(self.roster.lease(&state), state.position);
            (describe(staging.id), staging, state)
        };
        let (relaying @ Relaying { rest_ends, .. }, began) = (&*self.relaying, Instant::now());
        let (last_rest_ends, mut least) = (*rest_ends.lock(), LEAST_PATIENCE);
        let has_rested = last_rest_ends.is_none_or(|at| at <= began);
        if let Some(seal) = self.seal.as_ref().filter(|_| has_rested) {
            let (logs, staging, state) = begin();
            match self.relay(&staging, logs, &state, seal).await {
                Ok(Some(logs)) => {
                    relaying.note(began.elapsed(), &logs);
                    *rest_ends.lock() = None;
                    return Ok((staging, logs));
                }
                Ok(None) => {}
                Err(error) => {
                    tracing::info!(%error, "a log segment was not passed on");
                    let rest = last_rest_ends.map_or(REST_AFTER_A_FAILURE, |_| REST_AFTER_ANOTHER);
                    *rest_ends.lock() = Some(Instant::now() + rest);
                    least = LEAST_PATIENCE_AFTER_A_FAILURE;
                }
            }
        }
        let (logs, staging, state) = begin();
        let staged = self.send_to_each(&staging, logs, &state, relaying.patience(least)).await?;
        Ok((staging, staged))
    }

    /// The segments with their holders. A node that a stand-in overtakes is shunned, so that the next
    /// groups do not wait for it too.
    async fn send_to_each(
        &self,
        staging: &Arc<Staging>,
        logs: Group,
        state: &State,
        patience: Patience,
    ) -> Result<Vec<Segment>> {
        let (relaying, began) = (&*self.relaying, Instant::now());
        let members = &state.members;
        let own = logs.first().and_then(|(log, _)| state.placement.nodes(log.cell));
        let mut left_out = Vec::from_iter(own.into_iter().flatten().copied());
        left_out.retain(|&node| !self.is_suspect(members, node, patience));
        let staged = self.stage_group(staging, logs, state, patience).await?;
        left_out.retain(|&node| {
            staged.iter().flat_map(|log| &log.holders).all(|holder| holder.node != node)
        });
        if left_out.is_empty() || began.elapsed() < patience.to_store.min(patience.silence) {
            relaying.note(began.elapsed(), &staged);
            return Ok(staged);
        }
        for node in left_out {
            self.roster.peer(members, node)?.shun();
        }
        *relaying.rest_ends.lock() = None;
        Ok(staged)
    }

    /// The segments with their holders. None if too few nodes are above suspicion to try this.
    async fn relay(
        &self,
        staging: &Staging,
        logs: Group,
        State { members, placement, .. }: &State,
        seal: &Seal,
    ) -> Result<Option<Vec<Segment>>> {
        let Some(cell) = logs.first().map(|(log, _)| log.cell) else { return Ok(None) };
        let own = placement.nodes(cell).map_or(&[][..], |own| &own[..]);
        let is_suspect = |node| self.is_suspect(members, node, Patience::BRIEF);
        let mut nodes = Chooser { cell, own, members, is_suspect }.to_complete(Nodes::new(), &[]);
        if nodes.len() < 2 || !members.is_safe(&nodes) || nodes.iter().copied().any(is_suspect) {
            return Ok(None);
        }
        // The first sends two copies, so the holders take that part by turns.
        let first = (fresh_id().as_u128() % nodes.len() as u128) as usize;
        nodes.swap(0, first);
        let peers = nodes.iter().map(|&node| self.roster.peer(members, node));
        let peers = peers.collect::<Result<Vec<_>>>()?;
        nodes.iter().zip(&peers).for_each(|(&node, peer)| staging.involve(node, peer));

        let stop =
            |&node: &NodeId| (members.get(node).disk_in_calls(), members.get(node).address.clone());
        let (epoch, stops) = (staging.lease.epoch, Vec::from_iter(nodes.iter().map(stop)));
        let stage = Stage {
            disk: stops[0].0,
            epoch,
            staging: staging.id,
            segments: logs.iter().map(|(log, rows)| (log.id.number, rows.clone())).collect(),
            packings: Vec::new(),
            relay: Some(seal.close(&Relay { epoch, staging: staging.id, stops })?),
            packed_rows: None,
        };
        // The request outlives its caller and delays the settlement, so that garbage goes after it.
        let (first, settlement) = (peers[0].clone(), staging.settlement.clone());
        let stored = tokio::spawn(async move {
            first.watch(first.far.stage(stage)).await.inspect(|()| drop(settlement))
        });
        let patience = self
            .relaying
            .patience(LEAST_PATIENCE)
            .storing(logs.iter().map(|(log, _)| log.bytes).sum());
        let overdue = select_all(peers.iter().map(|peer| peer.overdue(patience).boxed()));
        tokio::select! {
            biased;
            stored = stored => stored.map_err(Error::internal)??,
            _ = overdue => return Err(Error::Unavailable("one of its holders is slow".into())),
        }
        let stand_ins = nodes.iter().filter(|node| !own.contains(node)).count();
        metrics::counter!("skyweave_stand_ins_total").increment(stand_ins as u64);
        metrics::counter!("skyweave_groups_passed_on_total").increment(1);
        let holders: Holders = nodes.iter().map(|&node| members.holder(node)).collect();
        let held = |(log, _)| Segment { holders: holders.clone(), ..log };
        Ok(Some(logs.into_iter().map(held).collect()))
    }
}
