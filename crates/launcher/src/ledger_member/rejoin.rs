//! Replacing a member's old self with a learner, and giving it a vote once it has caught up.
//!
//! Removing a member that is down never costs a quorum. But members take turns, so that the voters
//! are never more than one short, and the list of members holds still while a learner starts.

use std::cell::Cell;
use std::os::unix::process::parent_id;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};
use std::{env, process};

use etcd_client::{Client, Compare, CompareOp, ConnectOptions, MemberAddOptions, Txn, TxnOp};
use futures::future::{join_all, select_ok};
use skyweave_error::{Error, Result, invalid};
use tokio::time::sleep;

use super::disk::Disk;
use super::tls::Credentials;
use super::{LedgerMember, Member, POLL, url};

/// The key that names the member whose turn it is, who keeps rewriting it.
const TURN: &str = "skyweave-launcher/turn";
/// A turn that has not been rewritten for this long belongs to a member that died in it.
const ABANDONED: Duration = Duration::from_secs(10);
const PATIENCE: Duration = Duration::from_secs(1);
/// Tells a second run of this program to promote a learner, as `{etcd's process} {member id}`.
const PROMOTE: &str = "SKYWEAVE_PROMOTE_LEARNER";

/// This member's new identity.
pub(super) struct Learner {
    pub(super) id: u64,
    /// The name and peer URL of every member, this one included.
    pub(super) members: Vec<(String, String)>,
}

/// The other members, as etcd's clients see them.
pub(super) struct Others {
    me: Member,
    clients: Vec<Client>,
    /// The revision of somebody else's turn, and when it was first seen.
    watched_turn: Cell<(i64, Instant)>,
}

impl Others {
    pub(super) async fn connect(
        member: &LedgerMember,
        me: &Member,
        credentials: &Credentials,
    ) -> Result<Self> {
        let options = ConnectOptions::new()
            .with_tls(credentials.for_etcd.clone())
            .with_require_leader(true)
            .with_connect_timeout(PATIENCE);
        let mut clients = Vec::new();
        for Member { client_address, .. } in
            member.members.iter().filter(|other| other.name != me.name)
        {
            let client = Client::connect([client_address], Some(options.clone())).await;
            clients.push(client.map_err(|cause| {
                invalid!(
                    "{client_address} is not a member's address ({cause}); give it as host:port"
                )
            })?);
        }
        Ok(Self { me: me.clone(), clients, watched_turn: Cell::new((0, Instant::now())) })
    }

    /// Takes this member's turn, which proves that the others have a quorum without it, and removes
    /// its old self. Its disk is then of no use, and the client returned can [`Self::add_learner`].
    pub(super) async fn leave(&self) -> Result<Client> {
        let mut client = self.take_turn().await?;
        // The client's member has applied our write, so its list is current.
        for listed in ask(client.member_list()).await?.members() {
            // etcd has room for one learner, and any other has abandoned its turn.
            if listed.is_learner() || listed.peer_urls().contains(&url(&self.me.peer_address)) {
                ask(client.member_remove(listed.id())).await?;
            }
        }
        Ok(client)
    }

    pub(super) async fn add_learner(&self, mut client: Client) -> Result<Learner> {
        let as_learner = MemberAddOptions::new().with_is_learner();
        let added = ask(client.member_add([url(&self.me.peer_address)], Some(as_learner))).await?;
        let id = added.member().ok_or_else(|| Error::internal("etcd added no member"))?.id();
        // etcd exits at once if the member that it happens to ask has not heard of it yet.
        let hear = async |mut client: Client| {
            let began = Instant::now();
            while let Ok(list) = ask(client.member_list()).await
                && list.members().iter().all(|listed| listed.id() != id)
                && began.elapsed() < PATIENCE
            {
                sleep(POLL).await;
            }
        };
        join_all(self.clients.iter().cloned().map(hear)).await;
        // A member that has never run has no name, and only the learner's own name matters.
        let name = |other| if other == id { self.me.name.clone() } else { format!("{other:x}") };
        let members = added
            .member_list()
            .iter()
            .map(|listed| (name(listed.id()), listed.peer_urls().concat()));
        Ok(Learner { id, members: members.collect() })
    }

    /// Takes or renews this member's turn, and returns a client of a member that is in the quorum.
    async fn take_turn(&self) -> Result<Client> {
        let look = |client: &Client| {
            let mut client = client.clone();
            Box::pin(async move { ask(client.get(TURN, None)).await.map(|turn| (turn, client)) })
        };
        let ((turn, mut client), _) = select_ok(self.clients.iter().map(look)).await?;
        let turn = turn.kvs().first();
        let revision = turn.map_or(0, |turn| turn.mod_revision());
        if self.watched_turn.get().0 != revision {
            self.watched_turn.set((revision, Instant::now()));
        }
        let free = turn.is_none_or(|turn| turn.value() == self.me.name.as_bytes())
            || self.watched_turn.get().1.elapsed() >= ABANDONED;
        let take = Txn::new()
            .when([Compare::mod_revision(TURN, CompareOp::Equal, revision)])
            .and_then([TxnOp::put(TURN, &*self.me.name, None)]);
        if free && ask(client.txn(take)).await?.succeeded() {
            return Ok(client);
        }
        Err(Error::Unavailable("another member is rejoining".into()))
    }

    /// Promotes the learner as soon as etcd allows it, or gives up when the learner's process ends.
    pub(super) async fn promote(&self, order: Order, disk: &Disk) -> Result<()> {
        while parent_id() == order.process {
            if let Ok(mut client) = self.try_to_promote(order.learner).await {
                disk.mark_voter()?;
                let ours = Compare::value(TURN, CompareOp::Equal, &*self.me.name);
                ask(client.txn(Txn::new().when([ours]).and_then([TxnOp::delete(TURN, None)])))
                    .await?;
                break;
            }
            sleep(2 * POLL).await;
        }
        Ok(())
    }

    async fn try_to_promote(&self, learner: u64) -> Result<Client> {
        let mut client = self.take_turn().await?;
        let list = ask(client.member_list()).await?;
        match list.members().iter().find(|listed| listed.id() == learner) {
            // An earlier try succeeded, though its answer was lost.
            Some(listed) if !listed.is_learner() => {}
            // A member publishes its name once it has applied the log up to its own start.
            Some(listed) if !listed.name().is_empty() => {
                drop(ask(client.member_promote(learner)).await?)
            }
            _ => return Err(Error::Unavailable("the learner has not caught up".into())),
        }
        Ok(client)
    }
}

async fn ask<T>(request: impl Future<Output = Result<T, etcd_client::Error>>) -> Result<T> {
    match tokio::time::timeout(PATIENCE, request).await {
        Ok(Ok(answer)) => Ok(answer),
        Ok(Err(etcd_client::Error::GRpcStatus(status))) => {
            Err(Error::Unavailable(status.message().into()))
        }
        Ok(Err(cause)) => Err(Error::Unavailable(cause.to_string())),
        Err(_) => Err(Error::Unavailable("no answer".into())),
    }
}

/// A learner to promote, and the process that runs it.
pub(super) struct Order {
    process: u32,
    learner: u64,
}

/// Leaves a child behind to promote the learner that this process is about to become.
pub(super) fn order_promotion(learner: u64) -> Result<()> {
    Command::new(env::current_exe().map_err(Error::internal)?)
        .args(env::args_os().skip(1))
        .env(PROMOTE, format!("{} {learner}", process::id()))
        .stdin(Stdio::null())
        .spawn()
        .map(drop)
        .map_err(Error::internal)
}

/// What this process is to promote, if it is such a child.
pub(super) fn promotion_order() -> Option<Order> {
    let order = env::var(PROMOTE).ok()?;
    let (process, learner) = order.split_once(' ')?;
    Some(Order { process: process.parse().ok()?, learner: learner.parse().ok()? })
}
