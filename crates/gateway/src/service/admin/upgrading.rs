//! Finding out which build each server runs, and raising the ledger's level once all are new enough.
//!
//! A server that starts on the old build just after it was asked about does no harm. A gateway stops at
//! the entry that raises the level, and a node as soon as it is told of that. A member of the ledger
//! reads no entry and so goes on, but `health` names it.

use std::collections::BTreeMap;
use std::time::Duration;

use skyweave_error::{Error, Result};
use skyweave_ledger::{Entry, Member, NodeId, State, Status};
use skyweave_protocol::{Build, Greeting, Hello, Server, ServerRole, Upgrade};
use skyweave_runtime::stagger::staggered;

use crate::Gateway;

impl Gateway {
    /// Asks every server. If this `finishes` the upgrade, it gives the level that the ledger then has.
    pub(crate) async fn look_at_upgrade(&self, finishes: bool) -> Result<Upgrade> {
        let state = self.view.latest().await?;
        let mut upgrade = Upgrade { level: state.level, servers: self.servers(&state).await };
        if finishes {
            upgrade.check_can_finish()?;
            if !upgrade.is_finished() {
                upgrade.level =
                    self.view.roster.record(&Entry::Raise(upgrade.target())).await?.level;
                tracing::info!(level = upgrade.level.0, "finished the upgrade");
            }
        }
        Ok(upgrade)
    }

    /// The members of the ledger that say that they lack its level.
    pub(super) async fn outdated_members(&self) -> Vec<String> {
        let ledger = &self.view.roster.ledger;
        let (level, builds) = (ledger.known().level, ledger.builds_of_members().await);
        let if_outdated = |(address, said): (String, Option<Vec<u8>>)| {
            (Build::from_bytes(&said?)?.level < level).then_some(address)
        };
        builds.into_iter().filter_map(if_outdated).collect()
    }

    async fn servers(&self, state: &State) -> Vec<Server> {
        let present =
            state.members.iter().filter(|(node, _)| state.members.status(*node) != Status::Left);
        let asks = present.map(|(node, member)| async move {
            (member, self.ask_for_builds(state, node, member).await.ok())
        });
        let (members, nodes) =
            tokio::join!(self.view.roster.ledger.builds_of_members(), staggered(asks.collect()));

        let server = |role, name, build| Server { role, name, rack: None, build };
        let mut servers = Vec::from_iter(members.into_iter().map(|(address, said)| {
            server(ServerRole::Ledger, address, said.as_deref().and_then(Build::from_bytes))
        }));
        let mut gateways =
            BTreeMap::from([(self.view.settings.name.clone(), (Build::own(), Duration::ZERO))]);
        for (Member { name, rack, .. }, greeting) in nodes {
            let (build, heard) = greeting.map(|of| (of.build, of.gateways)).unwrap_or_default();
            servers.push(Server {
                rack: Some(rack.clone()),
                ..server(ServerRole::Node, name.clone(), build)
            });
            for (name, build, ago) in heard {
                if gateways.get(&name).is_none_or(|(_, least)| ago < *least) {
                    gateways.insert(name, (build, ago));
                }
            }
        }
        let gateways = gateways.into_iter();
        servers.extend(
            gateways.map(|(name, (build, _))| server(ServerRole::Gateway, name, Some(build))),
        );
        servers
    }

    async fn ask_for_builds(
        &self,
        state: &State,
        node: NodeId,
        member: &Member,
    ) -> Result<Greeting> {
        let cluster = state.cluster.ok_or_else(|| Error::internal("the cluster has no name"))?;
        let hello = Hello::new(cluster, state.position, state.calendar.fence);
        let hello = Hello { asks_for_gateways: true, ..hello };
        let peer = self.view.roster.peer(&state.members, node)?;
        // A link may first report a failure from before its node came back.
        let greet = async {
            match peer.far.greet(hello.clone()).await {
                Err(_) => peer.far.greet(hello).await,
                greeted => greeted,
            }
        };
        let greeting = Some(peer.check(greet).await?).filter(|of| of.name == member.name);
        greeting.ok_or_else(|| Error::unavailable("another node has its address"))
    }
}
