//! Passing a gateway's segments on to the other nodes that are to store them.

use std::sync::atomic::Ordering::Relaxed;

use futures::future::{try_join, try_join_all};
use skyweave_error::{Error, Result};
use skyweave_protocol::{Relay, Stage};

use super::StorageNode;

impl StorageNode {
    /// Stores segments. If this is the first stop of their relay, it has all the others store them too.
    pub(super) async fn stage_and_relay(&self, stage: Stage) -> Result<()> {
        let Some(relay) = &stage.relay else { return self.stage_rows(stage).await };
        let refusal = || Error::Denied("no gateway wants these segments here now".into());
        let Relay { epoch, staging, stops } =
            self.seal.as_ref().ok_or_else(refusal)?.open(relay)?;
        let is_as_sealed = (epoch, staging) == (stage.epoch, stage.staging);
        let place = stops.iter().position(|(disk, _)| *disk == stage.disk);
        let place = place.filter(|_| is_as_sealed && epoch.0 >= self.fence.load(Relaxed));
        if place.ok_or_else(refusal)? > 0 {
            return self.stage_rows(stage).await;
        }
        let mut copies = Vec::new();
        for (disk, address) in &stops[1..] {
            let (peer, copy) =
                (self.fetcher.peers.get(address)?, Stage { disk: *disk, ..stage.clone() });
            copies.push(async move { peer.watch(peer.far.stage(copy)).await });
        }
        try_join(try_join_all(copies), self.stage_rows(stage)).await.map(drop)
    }
}
