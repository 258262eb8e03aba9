//! The nodes that have lately gone back to an earlier disk.
//!
//! That may be for good, as after a start without a mount. But a gateway whose host names are out of date
//! also puts a replaced machine back for a moment, and whatever was left only there would then be out of
//! reach. See journal/bugs/spare_copies_go_while_two_machines_contest_a_name.md.

use std::collections::BTreeMap;

use skyweave_ledger::{Holder, NodeId};
use tokio::time::Instant;

use super::Scene;

/// When the steward first saw each such disk back.
#[derive(Default)]
pub(super) struct Returns(BTreeMap<Holder, Instant>);

impl Returns {
    /// The nodes whose disks have been back for too short a time to let other copies go.
    pub(super) fn unsettled(&mut self, scene: &Scene) -> Vec<NodeId> {
        let members = &scene.state.members;
        let back = members.iter().map(|(node, _)| node).filter(|&node| members.has_gone_back(node));
        let since = |disk| (disk, self.0.get(&disk).copied().unwrap_or(scene.now));
        self.0 = back.map(|node| members.holder(node)).map(since).collect();
        let recent = self.0.iter().filter(|(_, at)| scene.now - **at < scene.upkeep.repair_after);
        recent.map(|(disk, _)| disk.node).collect()
    }
}
