//! What gateways tell the ledger of the nodes.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skyweave_store::ClusterId;

use crate::{Doubt, Level, Member, State};

/// News of the nodes. Its parts are taken in this order, and none is ever void.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct News {
    /// The name for the cluster, unless it has one.
    pub cluster: Option<ClusterId>,
    /// Nodes that joined, or came back at another address or with another disk. Each comes after
    /// what the ledger had of it before it was greeted. It is left out if that has changed since,
    /// for the greeting may be the older news.
    pub greeted: Vec<(Option<Member>, Member)>,
    /// Nodes that may have lost what they confirmed before now.
    pub doubts: Vec<Doubt>,
    /// The level that the cluster begins with, if this names it.
    #[serde(default)]
    pub level: Option<Level>,
}

impl State {
    pub(crate) fn hear(&mut self, News { cluster, greeted, doubts, level }: News) {
        self.level = level.filter(|_| self.cluster.is_none()).unwrap_or(self.level);
        self.cluster = self.cluster.or(cluster);
        if !greeted.is_empty() {
            Arc::make_mut(&mut self.members).join_unless_overtaken(greeted);
        }
        doubts.into_iter().for_each(|doubt| self.doubt(doubt));
    }
}
