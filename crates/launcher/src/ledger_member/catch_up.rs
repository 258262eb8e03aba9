//! Coming back beside a running quorum, whatever this member's disk has forgotten.
//!
//! The member first has the others commit a *barrier*, a write that it cannot have helped with.
//! Whatever it once acknowledged is then on a quorum of other disks. Any vote that it once gave is
//! void too: the candidate lacks the barrier, so that quorum will refuse it. The member then copies a
//! database that has the barrier, and starts under its old identity, as a follower that was slow.
//!
//! The list of members never changes. So any number may return at once, one that dies halfway leaves
//! nothing to clear up, and a quorum is always a majority of them all.

use std::cell::Cell;
use std::io::Write;
use std::time::{Duration, Instant};

use etcd_client::{Client, ConnectOptions};
use futures::StreamExt;
use futures::future::{join_all, select_ok};
use futures::stream::FuturesUnordered;
use skyweave_error::{Error, Result, invalid};
use tokio::time::timeout;

use super::alias::PeerUrls;
use super::disk::{Disk, Identity};
use super::tls::Credentials;
use super::{LedgerMember, Member, leader};

const BARRIER: &str = "skyweave-launcher/barrier";
/// Giving up on a member only means asking again.
const PATIENCE: Duration = Duration::from_secs(1);
/// For a request that has a member read or sync its whole database.
const LONG_PATIENCE: Duration = Duration::from_secs(30);
/// How long a leader's messages are given to arrive, once it has stepped down.
const LAST_WORDS: Duration = Duration::from_secs(3);

/// A write that the others committed after this member had stopped.
#[derive(Clone, Copy)]
pub(super) struct Barrier {
    revision: i64,
    /// The term of that write, or an earlier one.
    term: u64,
}

/// The other members, as etcd's clients see them.
pub(super) struct Others {
    me: PeerUrls,
    peer_address: String,
    clients: Vec<Client>,
    interregnum: Interregnum,
}

impl Others {
    pub(super) async fn connect(
        member: &LedgerMember,
        me: &Member,
        credentials: &Credentials,
    ) -> Result<Self> {
        let options = ConnectOptions::new()
            .with_tls(credentials.for_etcd.clone())
            .with_connect_timeout(PATIENCE);
        let mut clients = Vec::new();
        for other in member.members.iter().filter(|other| other.name != me.name) {
            let address = &other.client_address;
            clients.push(Client::connect([address], Some(options.clone())).await.map_err(
                |cause| invalid!("{address} is not a member's address ({cause}); give host:port"),
            )?);
        }
        Ok(Self {
            me: me.peer_urls(&member.members),
            peer_address: me.peer_address.clone(),
            clients,
            interregnum: Interregnum::default(),
        })
    }

    pub(super) async fn commit_barrier(&self) -> Result<Barrier> {
        let commit = |client: &Client| {
            let mut client = client.clone();
            Box::pin(async move {
                // A reply tells the term as it is afterwards, so it takes two writes.
                let before = ask(PATIENCE, client.put(BARRIER, [], None)).await?.take_header();
                let barrier = ask(PATIENCE, client.put(BARRIER, [], None)).await?.take_header();
                let (before, barrier) = before.zip(barrier).ok_or_else(incomplete)?;
                Ok::<_, Error>(Barrier { revision: barrier.revision(), term: before.raft_term() })
            })
        };
        Ok(select_ok(self.clients.iter().map(commit)).await?.0)
    }

    /// Fetches a copy that has the `barrier`. This needs two others, but no quorum.
    pub(super) async fn copy(&self, barrier: Barrier, disk: &Disk) -> Result<()> {
        let writing = |cause| Error::writing(&disk.data(), &cause);
        let mut source = self.sound_source(barrier).await?;
        let list = ask(PATIENCE, source.member_list()).await?;
        let me = list.members().iter().find(|listed| self.me.are_among(listed.peer_urls()));
        let me = me.ok_or_else(|| {
            invalid!("no member was founded at {}; give it its first address", self.peer_address)
        })?;
        let ledger = list.header().ok_or_else(incomplete)?.cluster_id();

        let mut stream = ask(LONG_PATIENCE, source.snapshot()).await?;
        // The database does not say in which term its last write was made.
        if ask(PATIENCE, source.status()).await?.raft_term() != barrier.term {
            return Err(Error::Unavailable("the leader has changed".into()));
        }
        let mut file = disk.receive().map_err(writing)?;
        while let Some(piece) = ask(3 * PATIENCE, stream.message()).await? {
            file.write_all(piece.blob()).map_err(writing)?;
        }
        let identity = Identity { member: me.id(), ledger };
        disk.complete(identity, list.members(), barrier.term).map_err(writing)
    }

    /// A member whose database agrees with another's, so that damage is not copied.
    async fn sound_source(&self, barrier: Barrier) -> Result<Client> {
        let hash = async |mut client: Client| {
            // One that is paused is given up on here, and soon.
            ask(PATIENCE, client.status()).await?;
            let hash = ask(LONG_PATIENCE, client.hash_kv(barrier.revision)).await?;
            Ok::<_, Error>(((hash.compact_version(), hash.hash()), client))
        };
        let mut answers: FuturesUnordered<_> = self.clients.iter().cloned().map(hash).collect();
        let mut hashes = Vec::new();
        while let Some(answer) = answers.next().await {
            match answer {
                Ok((hash, client)) if hashes.contains(&hash) => return Ok(client),
                Ok((hash, _)) => hashes.push(hash),
                Err(_) => {}
            }
        }
        Err(Error::Unavailable("no two members agree on the database".into()))
    }

    /// Whether a leader may yet speak to this member, whose log ends at entry `end`. A leader
    /// remembers how far that log once went, and etcd dies if told that it has more than it has.
    pub(super) async fn may_send_as_leader(&self, end: u64) -> bool {
        let status = async |mut client: Client| ask(PATIENCE, client.status()).await;
        let answers = join_all(self.clients.iter().cloned().map(status)).await;
        let is_led = answers.iter().flatten().any(leader::leads);
        let is_behind = answers.iter().flatten().any(|status| status.raft_index() > end);
        self.interregnum.is_too_young(is_led, is_behind, Instant::now())
    }
}

/// Since when the others have been seen without a leader.
#[derive(Default)]
struct Interregnum(Cell<Option<Instant>>);

impl Interregnum {
    /// What a leader sent before it stepped down may still be queued. That can harm only a member
    /// that `is_behind` what was committed, and it is used up while that member turns it away.
    fn is_too_young(&self, is_led: bool, is_behind: bool, now: Instant) -> bool {
        self.0.set((!is_led).then(|| self.0.get().unwrap_or(now)));
        self.0.get().is_none_or(|began| is_behind && now < began + LAST_WORDS)
    }
}

async fn ask<T>(
    patience: Duration,
    request: impl Future<Output = Result<T, etcd_client::Error>>,
) -> Result<T> {
    match timeout(patience, request).await {
        Ok(Ok(answer)) => Ok(answer),
        Ok(Err(etcd_client::Error::GRpcStatus(status))) => {
            Err(Error::Unavailable(status.message().into()))
        }
        Ok(Err(cause)) => Err(Error::Unavailable(cause.to_string())),
        Err(_) => Err(Error::Unavailable("no answer".into())),
    }
}

fn incomplete() -> Error {
    Error::internal("etcd's reply has no header")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_member_that_is_behind_waits_out_the_last_words_of_each_leader() {
        for (is_behind, expected) in [(true, "www-www-"), (false, "w---w---")] {
            let (interregnum, began) = (Interregnum::default(), Instant::now());
            let waits = (0..8).map(|step| {
                let now = began + LAST_WORDS / 2 * step;
                if interregnum.is_too_young(step % 4 == 0, is_behind, now) { 'w' } else { '-' }
            });
            assert_eq!(String::from_iter(waits), expected);
        }
    }
}
