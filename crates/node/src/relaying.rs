//! Passing rows on to the other nodes of their chain, whether they are a visit's or a group's.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::{FutureExt, try_join_all};
use parking_lot::Mutex;
use skyweave_error::{Error, Result};
use skyweave_ledger::Holders;
use skyweave_protocol::{
    Chain, Hedge, Patience, Priority, Relay, Relayed, RepeatBudget, Stage, Stop,
};
use skyweave_runtime::peers::NodePeer;
use skyweave_store::{DiskId, batch_bytes};

use super::StorageNode;

/// A copy takes a round trip and two syncs, about 10 ms.
const LOWEST_BAR_OF_A_VISIT: Duration = Duration::from_millis(30);

/// A group's log segment on a stand-in costs a further call to whoever reads its neighbours.
const LOWEST_BAR_OF_A_GROUP: Duration = Duration::from_millis(100);

/// When a stand-in is asked for each kind of copy and each priority. All kinds draw on one budget.
pub(super) struct PassingOn {
    pub(super) visits: [Hedge; 2],
    groups: [Hedge; 2],
}

impl Default for PassingOn {
    fn default() -> Self {
        let budget = Arc::new(RepeatBudget::default());
        let hedges = |bar| [Hedge::new(bar, budget.clone()), Hedge::for_a_backlog(budget.clone())];
        // A group's gateway takes over from silent nodes. A visit's sender would have to relay it all.
        let groups =
            hedges(LOWEST_BAR_OF_A_GROUP).map(|of| of.giving_up_after(Patience::BRIEF.silence));
        Self { visits: hedges(LOWEST_BAR_OF_A_VISIT), groups }
    }
}

impl StorageNode {
    /// Stores segments. If this is the first node of their relay, it has the others store them too.
    pub(super) async fn stage_and_relay(&self, stage: Stage) -> Result<Option<Holders>> {
        let stored = self.stage_rows(stage.clone());
        let Some(relayed @ Relayed { is_first, slow, .. }) = &stage.relay else {
            return stored.await.map(|()| None);
        };
        let refusal = || Error::Denied("no gateway wants these segments here now".into());
        let Relay { epoch, staging, chain } =
            self.seal.as_ref().ok_or_else(refusal)?.open(&relayed.relay)?;
        let is_as_sealed = (epoch, staging) == (stage.epoch, stage.staging);
        let here = chain.find(stage.disk, *is_first);
        let here = here.filter(|_| is_as_sealed && epoch.0 >= self.fence.load(Relaxed));
        let here = here.ok_or_else(refusal)?;
        if !is_first {
            return stored.await.map(|()| None);
        }
        let copy = |peer: NodePeer, disk| {
            let relay = Some(Relayed { is_first: false, ..relayed.clone() });
            let copy = Stage { disk, relay, ..stage.clone() };
            async move { peer.far.stage(copy).await.map(drop) }
        };
        let bytes = stage.segments.iter().map(|(_, rows)| batch_bytes(rows)).sum();
        let passed_on = self.pass_on((&chain, here), slow, (&self.passing_on.groups, bytes), copy);
        tokio::try_join!(passed_on.map(|holders| Ok(holders.ok())), stored)
            .map(|(holders, ())| holders)
    }

    /// Has each of the other stops `copy` the rows, or else a spare, or else its rack mate. Each is asked
    /// once those before it are late, and the `slow` ones last. Gives all the holders, or why a copy failed.
    pub(super) async fn pass_on<Copied: Future<Output = Result<()>>>(
        &self,
        (chain, here): (&Chain, &Stop),
        slow: &[DiskId],
        (hedges, bytes): (&[Hedge; 2], usize),
        copy: impl Fn(NodePeer, DiskId) -> Copied,
    ) -> Result<Holders> {
        let hedge = &hedges[Priority::current() as usize];
        let (taken, copy) = (&Mutex::new(Holders::from_iter([here.holder])), &copy);
        let fill = |mut candidates: Vec<Stop>| async move {
            candidates.sort_by_key(|stop| slow.contains(&stop.disk));
            loop {
                let reach = |stop: &Stop| self.fetcher.peers.get(&stop.address);
                let peers = candidates.iter().map(reach).collect::<Result<Vec<_>>>()?;
                let copy_to = |peer: NodePeer| {
                    let stop = Stop::at(&candidates, &peer);
                    async move {
                        let &Stop { disk, holder, is_own, .. } = stop?;
                        copy(peer, disk).await.map(|()| (holder, is_own))
                    }
                };
                let (holder, is_own) = hedge.race(peers, bytes, copy_to).await?;
                let mut taken = taken.lock();
                if !taken.contains(&holder) {
                    taken.push(holder);
                    metrics::counter!("skyweave_stand_ins_total").increment((!is_own).into());
                    return Ok::<_, Error>(());
                }
                candidates.retain(|stop| !taken.contains(&stop.holder));
            }
        };
        let seats: Vec<_> = chain.candidates_beside(here).map(fill).collect();
        let filled = try_join_all(seats).await;
        filled.inspect_err(|error| tracing::warn!(%error, "cannot pass rows on"))?;
        Ok(taken.lock().clone())
    }
}
