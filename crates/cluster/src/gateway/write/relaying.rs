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

use super::staging::{Group, Staging};
use super::stand_ins::Chooser;
use crate::gateway::Gateway;

/// Two nodes may be unable to reach each other for long, and each attempt then costs a group a second.
const REST_AFTER_A_FAILURE: Duration = Duration::from_secs(10);

/// When a relay last failed.
#[derive(Default)]
pub(super) struct Relaying(Mutex<Option<Instant>>);

impl Gateway {
    /// Puts log segments on enough disks. `describe` names them in a staging, all under one point.
    pub(super) async fn stage_logs(
        &self,
        describe: impl Fn(StagingId) -> Group,
    ) -> Result<(Arc<Staging>, Vec<Segment>)> {
        let begin = || {
            let state = self.roster.ledger.known();
            let staging = Staging::new(self.roster.lease(&state), state.position);
            (describe(staging.id), staging, state)
        };
        let failure = &self.writing.relaying.0;
        let has_rested = failure.lock().is_none_or(|at| at.elapsed() >= REST_AFTER_A_FAILURE);
        if let Some(direct) = self.settings.direct.as_ref().filter(|_| has_rested) {
            let (logs, staging, state) = begin();
            match self.relay(&staging, logs, &state, &direct.seal).await {
                Ok(Some(logs)) => return Ok((staging, logs)),
                Ok(None) => {}
                Err(error) => {
                    tracing::info!(%error, "a log segment was not passed on");
                    *failure.lock() = Some(Instant::now());
                }
            }
        }
        let (logs, staging, state) = begin();
        let staged = self.stager.stage_group(&staging, logs, &state, true).await?;
        Ok((staging, staged))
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
        let is_suspect = |node| self.stager.is_suspect(members, node, Patience::BRIEF);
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

        let stop = |&node: &NodeId| (members.get(node).disk, members.get(node).address.clone());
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
        let patience = Patience::BRIEF.storing(logs.iter().map(|(log, _)| log.bytes).sum());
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
