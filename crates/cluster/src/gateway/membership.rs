//! Entering nodes in the ledger, and keeping an eye on them.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::{Entry, Holder, Member, Nodes, State};
use skyweave_protocol::{Health, Metrics, NodeHealth};

use super::Gateway;

/// Greetings notice a node's return, keep idle links open, and tell nodes the ledger's version.
const GREET_EVERY: Duration = Duration::from_secs(1);

/// With fewer, some rack has two of the ledger's five members, and one more makes a majority.
const RACKS_FOR_THE_FULL_PROMISE: usize = 5;

impl Gateway {
    /// Keeps greeting the nodes and following the ledger, for as long as the process lives.
    pub async fn keep_watch(self: Arc<Self>) {
        loop {
            let watched = async {
                let answering = self.greet_all().await;
                self.enter(answering).await?;
                self.enrol().await
            };
            if let Err(error) = watched.await {
                tracing::warn!(%error, "not ready for batches");
            }
            tokio::time::sleep(GREET_EVERY).await;
        }
    }

    /// The metrics of every node that answers.
    pub(super) async fn node_metrics(&self) -> Vec<Metrics> {
        let ask = |member: Member| async move {
            let peer = self.peers.get(&member.address).ok()?;
            Some(Metrics {
                node: Some(member.name),
                text: peer.check(peer.far.metrics()).await.ok()?,
            })
        };
        let members: Vec<_> =
            self.ledger.known().members.iter().map(|(_, member)| member.clone()).collect();
        join_all(members.into_iter().map(ask)).await.into_iter().flatten().collect()
    }

    pub(super) async fn assess(&self) -> Result<Health> {
        self.enrol().await?;
        let answering = self.greet_all().await;
        let state = self.latest().await?;
        let health = |(_, member): (_, &Member)| NodeHealth {
            member: member.clone(),
            is_answering: answering.contains(member),
            rows: 0,
        };
        let mut nodes: Vec<_> = state.members.iter().map(health).collect();
        let mut endangered_segments = 0;
        for (_, segment) in state.catalogs.values().flat_map(|catalog| catalog.segments.iter()) {
            let mut copies = Nodes::new();
            for Holder { node, .. } in segment
                .holders
                .iter()
                .filter(|holder| state.members.holder(holder.node) == **holder)
            {
                let health = &mut nodes[node.0 as usize];
                health.rows += u64::from(segment.home_rows + segment.margin_rows);
                copies.extend(health.is_answering.then_some(*node));
            }
            endangered_segments += u64::from(!state.members.is_safe(&copies));
        }
        Ok(Health { nodes, endangered_segments })
    }

    /// Succeeds once every node has joined, so that the first cells are not placed on just a few.
    pub(super) async fn enrol(&self) -> Result<()> {
        let enrol = || async {
            let state = self.enter(self.greet_all().await).await?;
            let joined: HashSet<_> =
                state.members.iter().map(|(_, member)| &member.address).collect();
            if let Some(absent) =
                self.settings.nodes.iter().find(|address| !joined.contains(address))
            {
                return Err(Error::Unavailable(format!(
                    "the node at {absent} has never answered; start it"
                )));
            }
            let racks = state.members.racks();
            if racks < RACKS_FOR_THE_FULL_PROMISE && !self.settings.accepts_weaker_promise {
                return Err(Error::Unavailable(format!(
                    "{racks} racks cannot be sure to survive the loss of one rack and one node; \
                     use {RACKS_FOR_THE_FULL_PROMISE}, or start the gateway with --accept-weaker-promise"
                )));
            }
            Ok(())
        };
        self.enrolled.get_or_try_init(enrol).await.copied()
    }

    /// The nodes that answer, as they describe themselves.
    async fn greet_all(&self) -> Vec<Member> {
        let state = self.ledger.known();
        let joined = state.members.iter().map(|(_, member)| &member.address);
        let addresses: BTreeSet<&String> = self.settings.nodes.iter().chain(joined).collect();
        let greet = |address: &String| {
            let address = address.clone();
            async move {
                let peer = self.peers.get(&address).ok()?;
                let greeting = peer.check(peer.far.greet(state.version)).await.ok()?;
                let mut highest_version = self.highest_version.lock();
                *highest_version = greeting.highest_version.max(*highest_version);
                Some(Member {
                    name: greeting.name,
                    rack: greeting.rack,
                    address,
                    disk: greeting.disk,
                })
            }
        };
        let greetings: Vec<_> = addresses.into_iter().map(greet).collect();
        join_all(greetings).await.into_iter().flatten().collect()
    }

    /// Records whichever of these nodes are new, have moved, or have another disk.
    async fn enter(&self, mut answering: Vec<Member>) -> Result<State> {
        let mut names = HashSet::new();
        if let Some(twice) = answering.iter().find(|member| !names.insert(&member.name)) {
            return Err(invalid!(
                "two nodes are called '{}'; give each a name of its own",
                twice.name
            ));
        }
        let state = self.latest().await?;
        answering.retain(|member| state.members.iter().all(|(_, known)| known != member));
        if answering.is_empty() {
            return Ok(state);
        }
        self.record(&Entry::Join(answering)).await
    }

    /// Appends an entry that has no conditions and does no harm twice, and reads the log that far.
    pub(super) async fn record(&self, entry: &Entry) -> Result<State> {
        match self.ledger.propose(entry).await {
            Ok(version) => self.ledger.through(version.unwrap_or_default()).await,
            Err(Error::OutcomeUnknown(problem)) => Err(Error::Unavailable(problem)),
            Err(error) => Err(error),
        }
    }
}
