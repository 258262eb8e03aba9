//! Reading a node's most crowded cells before any visit needs them, and keeping them in memory.
//! Files and fetched rows that nobody reads are let go.

use std::sync::Arc;
use std::time::Duration;

use skyweave_error::Result;
use skyweave_store::{Crowd, Crowds, budget};
use tokio::time::{Instant, sleep};

use super::{StorageNode, caches};

/// Some machines drop any page that has been idle for two minutes.
const REST_BETWEEN_PASSES: Duration = Duration::from_secs(20);

/// About 30 MB, after which the disk is left to others for as long as it was used.
const CROWDS_AT_A_TIME: usize = 8;

/// What is not read for one or two of these is let go. A telescope stays on a field for less time.
const LET_GO_EVERY: Duration = Duration::from_secs(120);

impl StorageNode {
    pub(super) async fn keep_letting_go(self: &Arc<Self>) {
        loop {
            sleep(LET_GO_EVERY).await;
            let node = self.clone();
            let close = move || {
                node.store.close_idle_packs();
                node.kept_excerpts.forget_idle();
                caches::forget_idle(&node.fetcher.fetched);
                Ok(())
            };
            let _ = self.workers.as_chore(close).await;
        }
    }

    pub(super) async fn keep_crowds_warm(&self) {
        let mut crowds = Crowds::default();
        loop {
            crowds = self.warm(crowds).await.unwrap_or_default();
            sleep(REST_BETWEEN_PASSES).await;
        }
    }

    async fn warm(&self, mut crowds: Crowds) -> Result<Crowds> {
        let store = self.store.clone();
        let choose = move || Ok((crowds.densest(&store, budget::cache_bytes() as u64), crowds));
        let (chosen, crowds) = self.workers.as_chore(choose).await?;
        for some in chosen.chunks(CROWDS_AT_A_TIME) {
            let (store, some, began) = (self.store.clone(), some.to_vec(), Instant::now());
            let warm = move || {
                some.iter().for_each(|crowd| store.warm(crowd));
                Ok(())
            };
            self.workers.as_chore(warm).await?;
            sleep(began.elapsed()).await;
        }
        let bytes: u64 = chosen.iter().map(Crowd::bytes).sum();
        metrics::gauge!("skyweave_warm_bytes").set(bytes as f64);
        Ok(crowds)
    }
}
