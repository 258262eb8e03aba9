//! Making staged copies count again, after the ledger has come to doubt their nodes.
//!
//! A load or a restore may take hours. It would be a pity to begin again because one node restarted.

use std::sync::Arc;

use futures::stream::{self, StreamExt, TryStreamExt};
use skyweave_error::{Error, Result};
use skyweave_ledger::{NodeId, Position, Segment, State};
use skyweave_protocol::{Errand, Patience};
use skyweave_runtime::peers::NodePeer;
use tokio_util::sync::CancellationToken;

use super::Stager;
use super::staging::{GROUP_BYTES, Staging};

/// The rows go from node to node, so these take none of the gateway's memory.
const GROUPS_AT_ONCE: usize = 4;

impl Stager {
    /// The same `segments`, whose copies were confirmed after position `since`, with holders that
    /// count as of `state`. The `unsteady` nodes get no copy, unless no others will do.
    pub(super) async fn renew(
        &self,
        staging: &Arc<Staging>,
        mut segments: Vec<Segment>,
        since: Position,
        state: &State,
        unsteady: &[NodeId],
    ) -> Result<Vec<Segment>> {
        let (mut groups, mut bytes): (Vec<Vec<&mut Segment>>, _) = (Vec::new(), 0);
        for segment in &mut segments {
            if state.are_safe(&segment.holders, since) {
                segment.holders = state.undoubted(&segment.holders, since);
                continue;
            }
            let mut group = groups.pop_if(|_| bytes < GROUP_BYTES as u64).unwrap_or_default();
            bytes = segment.bytes + if group.is_empty() { 0 } else { bytes };
            group.push(segment);
            groups.push(group);
        }
        let renewals: Vec<_> = groups
            .into_iter()
            .map(|of| self.renew_group(staging, of, since, state, unsteady))
            .collect();
        stream::iter(renewals).buffer_unordered(GROUPS_AT_ONCE).try_collect::<()>().await?;
        Ok(segments)
    }

    /// A node that still has the rows only checks them. Any other fetches them from one that has.
    async fn renew_group(
        &self,
        staging: &Arc<Staging>,
        group: Vec<&mut Segment>,
        since: Position,
        state: &State,
        unsteady: &[NodeId],
    ) -> Result<()> {
        let members = &state.members;
        let mut staged: Vec<Segment> = group.iter().map(|of| Segment::clone(of)).collect();
        for Segment { holders, .. } in &mut staged {
            holders.retain(|holder| members.contains(holder.node));
            holders.sort_by_key(|holder| self.is_suspect(members, holder.node, Patience::BRIEF));
        }
        // Once the rows are out of reach, asking one stand-in after another would be in vain.
        let is_lost = CancellationToken::new();
        // A visit may have been routed by a gateway that was ahead of this one. A copy of an earlier
        // epoch than the commit's could be swept while that can still land.
        let epoch = state.calendar.now;
        let request = |node: NodeId, peer: NodePeer, which: &[usize]| {
            let mut items: Vec<_> = which.iter().map(|&index| staged[index].clone()).collect();
            let holders = items.iter().flat_map(|of| &of.holders);
            let mut addresses: Vec<_> =
                holders.map(|of| (of.node, members.get(of.node).address.clone())).collect();
            addresses.sort();
            addresses.dedup();
            let (disk, is_lost) = (members.get(node).disk_in_calls(), is_lost.clone());
            let mut packings = staging.packings(&items);
            async move {
                let held =
                    peer.far.confirm(disk, epoch, items.iter().map(|of| of.id).collect()).await?;
                let (mut held, mut again) = (held.iter().copied(), held.iter());
                packings.retain(|_| again.next() != Some(&true));
                items.retain(|_| held.next() != Some(true));
                if items.is_empty() {
                    return Ok(());
                }
                let errand = Errand { disk, epoch, items, packings, addresses, is_pressing: true };
                if peer.far.copy(errand).await?.contains(&false) {
                    is_lost.cancel();
                    return Err(lost());
                }
                Ok(())
            }
        };
        let counted =
            |of: &Segment| Segment { holders: state.undoubted(&of.holders, since), ..of.clone() };
        let secured = self.secure(
            staging,
            staged.iter().map(counted).collect(),
            state,
            Patience::LONG,
            unsteady,
            request,
        );
        let secured = is_lost.run_until_cancelled(secured).await.ok_or_else(lost)??;
        group.into_iter().zip(secured).for_each(|(old, new)| *old = new);
        Ok(())
    }
}

fn lost() -> Error {
    Error::Unavailable("no node that answers has the staged rows any more".into())
}
