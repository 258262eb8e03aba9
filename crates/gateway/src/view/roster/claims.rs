//! When a cluster may label an empty disk as its own without being asked to.
//!
//! An empty disk at a node's address is usually a replacement. But a cluster that has none of its
//! own disks left has nothing to fill it from, and the addresses may have gone to a new cluster.

use futures::stream::{FuturesUnordered, StreamExt};
use skyweave_error::{Error, Result};
use skyweave_ledger::{State, Version};
use skyweave_protocol::Hello;
use skyweave_store::ClusterId;

use super::Roster;

impl Roster {
    /// Succeeds if the empty disk that has just been seen at `address` is one that the cluster is
    /// being founded with, or if a disk of the cluster's own answers now.
    pub(super) async fn check_may_claim(
        &self,
        address: &str,
        cluster: ClusterId,
        state: &State,
    ) -> Result<()> {
        let has_joined = state.members.iter().any(|(_, member)| member.address == address);
        if state.version() == Version(0) && !has_joined {
            return Ok(());
        }
        let (position, fence) = (state.position, state.calendar.fence);
        let hello = Hello::new(cluster, position, fence);
        let (sightings, mut answers) = (self.sightings(), FuturesUnordered::new());
        for other in self.addresses(state) {
            // One that has failed is greeted in every round, and counts once it has answered.
            if sightings.get(other).is_none_or(|last| last.answer.is_ok())
                && let Ok(peer) = self.peers.get(other)
            {
                let hello = hello.clone();
                answers.push(async move { peer.check(peer.far.greet(hello)).await });
            }
        }
        while let Some(answer) = answers.next().await {
            if answer.is_ok_and(|greeting| greeting.is_claimed) {
                return Ok(());
            }
        }
        Err(Error::unavailable(format!(
            "its disk is empty, and may be meant for another cluster, for none of this one's disks answers; bring one back or, if all are lost, run `skyweave join {address}`"
        )))
    }
}
