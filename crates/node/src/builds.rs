//! What a node hears of upgrades: the ledger's level, and which builds the gateways run.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use skyweave_ledger::Level;
use skyweave_protocol::Build;
use tokio::sync::watch;
use tokio::time::Instant;

use super::StorageNode;

/// A gateway greets some nodes every second, so one that none has heard for this long has stopped.
const GATEWAYS_ARE_REMEMBERED_FOR: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct Builds {
    level: watch::Sender<Option<Level>>,
    gateways: Mutex<BTreeMap<String, (Build, Instant)>>,
}

impl Builds {
    pub(super) fn hear(&self, level: Option<Level>, gateway: Option<(String, Build)>) {
        self.level.send_if_modified(|known| std::mem::replace(known, level.max(*known)) < level);
        let (mut gateways, now) = (self.gateways.lock(), Instant::now());
        if gateway.is_some_and(|(name, build)| gateways.insert(name, (build, now)).is_none()) {
            gateways.retain(|_, (_, heard)| now - *heard < GATEWAYS_ARE_REMEMBERED_FOR);
        }
    }

    pub(super) fn gateways(&self) -> Vec<(String, Build, Duration)> {
        let gateways = self.gateways.lock();
        let all =
            gateways.iter().map(|(name, (build, at))| (name.clone(), build.clone(), at.elapsed()));
        all.filter(|(.., ago)| *ago < GATEWAYS_ARE_REMEMBERED_FOR).collect()
    }
}

impl StorageNode {
    /// Waits until it is told that its ledger's level is above the one that is `known`, and gives that.
    pub async fn level_above(&self, known: Option<Level>) -> Level {
        let mut levels = self.builds.level.subscribe();
        let heard = levels.wait_for(|level| *level > known).await;
        heard.ok().and_then(|level| *level).unwrap_or_default()
    }
}
