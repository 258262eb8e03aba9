//! Freeing what nothing can need any more: garbage on the nodes, and old entries in the ledger.

use std::time::Duration;

use futures::future::join_all;
use skyweave_error::Result;
use skyweave_ledger::{Checkpoint, State};
use skyweave_protocol::Sweep;
use tokio::time::{Instant, timeout};

use super::{Shift, Steward};

/// A node goes on with a long sweep by itself, and nothing depends on the result.
const SWEEP_TIMEOUT: Duration = Duration::from_secs(2);

impl Shift<'_> {
    pub(super) async fn collect(&mut self, state: &State) -> Result<()> {
        if self.last_swept.elapsed() >= self.steward.upkeep.collect_after / 2 {
            self.last_swept = Instant::now();
            self.sweep(state).await?;
            // A ledger that cannot be folded is no reason to put off repairs.
            if let Err(error) = self.fold().await {
                tracing::warn!(%error, "cannot fold the ledger");
            }
        }
        Ok(())
    }

    async fn sweep(&mut self, state: &State) -> Result<()> {
        let kept = self.plan(state, |scene| {
            let mut kept = vec![Vec::new(); scene.state.members.iter().len()];
            scene.state.kept().for_each(|(node, segment)| kept[node.0 as usize].push(segment));
            kept
        });
        let (kept, roster) = (kept.await?, &self.steward.roster);
        // The round may have been paused for any time since it looked at the ledger.
        roster.latest().await?;
        if roster.is_out_of_touch() {
            return Ok(());
        }
        let mut sweeps = Vec::new();
        for ((node, member), kept) in state.members.iter().zip(kept) {
            if self.census.of(node).absence.is_none() {
                let peer = roster.peer(&state.members, node)?;
                let sweep = Sweep { disk: member.disk, fence: state.calendar.fence, kept };
                sweeps.push(timeout(SWEEP_TIMEOUT, async move { peer.far.sweep(sweep).await }));
            }
        }
        join_all(sweeps).await;
        Ok(())
    }

    pub(super) async fn fold(&self) -> Result<()> {
        let Steward { roster, workers, upkeep, .. } = self.steward;
        let Some(state) = roster.ledger.due_for_folding(upkeep.least_fold_bytes) else {
            return Ok(());
        };
        let checkpoint = workers.in_background(move || Checkpoint::of(&state)).await?;
        let (position, bytes) = (checkpoint.position.0, checkpoint.state.len());
        roster.ledger.fold(checkpoint).await?;
        metrics::gauge!("skyweave_checkpoint_bytes").set(bytes as f64);
        tracing::info!(position, bytes, "folded the ledger");
        Ok(())
    }
}
