//! Finding out what every member is doing, which must work without a quorum.
//!
//! Each is asked for `/members` on its peer port. A running etcd answers with its own list of
//! members. A member that has yet to start holds the port itself, and answers with its position.

use std::collections::HashSet;
use std::io;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use futures::future::join_all;
use serde::Deserialize;
use skyweave_error::{Error, Result};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::pki_types::ServerName;

use super::disk::{Disk, Position};
use super::plan::Seen;
use super::tls::Credentials;
use super::{LedgerMember, Member, POLL, TlsFiles, url};

/// How long a cold start waits for an absent member, which may have the newest disk.
const GRACE: Duration = Duration::from_secs(10);
const PATIENCE: Duration = Duration::from_secs(1);
/// A running etcd takes this for a passing failure, and cannot mistake what follows for its JSON.
const NOT_STARTED: &str = "HTTP/1.0 503 Not Started\r\n\r\nposition ";

pub(super) struct Census<'a> {
    member: &'a LedgerMember,
    credentials: &'a Credentials,
    position: watch::Sender<Option<Position>>,
    /// For each member that may or may not have a vote, when it was first found so.
    unclear_since: Vec<Option<Instant>>,
    were_blank: HashSet<String>,
    saw_a_ledger: bool,
}

impl<'a> Census<'a> {
    /// Begins to answer the others. Having the ports also proves that this member is not running.
    pub(super) async fn open(
        member: &'a LedgerMember,
        credentials: &'a Credentials,
        disk: &Disk,
    ) -> Result<Self> {
        drop(listen(member.listen).await?);
        let listener = listen(member.peer_listen).await?;
        let (position, published) = watch::channel(disk.position()?);
        let acceptor = credentials.acceptor.clone();
        tokio::spawn(async move {
            loop {
                let Ok((caller, _)) = listener.accept().await else {
                    sleep(POLL).await;
                    continue;
                };
                tokio::spawn(timeout(
                    PATIENCE,
                    answer(acceptor.clone(), caller, *published.borrow()),
                ));
            }
        });
        let unclear_since = vec![None; member.members.len()];
        Ok(Self {
            member,
            credentials,
            position,
            unclear_since,
            were_blank: HashSet::new(),
            saw_a_ledger: false,
        })
    }

    pub(super) async fn take(&mut self) -> Vec<(String, Seen)> {
        let see = async |other: &Member| {
            let seen = if other.name == self.member.name {
                self.position.borrow().map_or(Seen::Blank, Seen::Waiting)
            } else {
                let answer = timeout(PATIENCE, ask(self.credentials, other)).await;
                answer.ok().and_then(io::Result::ok).unwrap_or(Seen::Absent)
            };
            (other.name.clone(), seen)
        };
        let all = join_all(self.member.members.iter().map(see)).await;
        for ((name, seen), unclear_since) in all.iter().zip(&mut self.unclear_since) {
            *unclear_since = match seen {
                // A voter that is replaying its log passes through the time when it was a learner.
                Seen::Absent | Seen::Learner => Some(unclear_since.unwrap_or_else(Instant::now)),
                _ => None,
            };
            match seen {
                Seen::Absent => {}
                Seen::Blank | Seen::Founder => drop(self.were_blank.insert(name.clone())),
                Seen::Waiting(_) | Seen::Voter | Seen::Learner => self.saw_a_ledger = true,
            }
        }
        all
    }

    /// Whether each member has shown at some time that it has no ledger, and none that it has one.
    pub(super) fn all_were_blank(&self) -> bool {
        !self.saw_a_ledger && self.were_blank.len() == self.member.members.len()
    }

    /// Whether every member that may be hiding a vote has had its time to show it.
    pub(super) fn is_settled(&self) -> bool {
        self.unclear_since.iter().flatten().all(|since| since.elapsed() >= GRACE)
    }

    /// Publishes that this member's disk has been wiped.
    pub(super) fn forget_position(&self) {
        self.position.send_replace(None);
    }
}

/// The names of those of `members` that are running with a vote. It blocks for a second at most.
pub fn voters(members: &[Member], tls: &TlsFiles) -> Result<Vec<String>> {
    let credentials = Credentials::read(tls)?;
    let name_if_voter = async |member: &Member| {
        let seen = timeout(PATIENCE, ask(&credentials, member)).await;
        matches!(seen, Ok(Ok(Seen::Voter))).then(|| member.name.clone())
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    let names =
        runtime.map_err(Error::internal)?.block_on(join_all(members.iter().map(name_if_voter)));
    Ok(names.into_iter().flatten().collect())
}

async fn listen(address: SocketAddr) -> Result<TcpListener> {
    TcpListener::bind(address).await.map_err(|cause| {
        Error::Unavailable(format!(
            "cannot listen on {address} ({cause}); check that this member is not running already"
        ))
    })
}

async fn answer(
    acceptor: TlsAcceptor,
    caller: TcpStream,
    position: Option<Position>,
) -> io::Result<()> {
    let mut caller = acceptor.accept(caller).await?;
    let reply = format!("{NOT_STARTED}{}", serde_json::to_string(&position)?);
    caller.write_all(reply.as_bytes()).await?;
    caller.shutdown().await?;
    // Closing with the request unread would reset the connection, and could lose the reply.
    tokio::io::copy(&mut caller, &mut tokio::io::sink()).await.map(drop)
}

async fn ask(credentials: &Credentials, member: &Member) -> io::Result<Seen> {
    let address = member.peer_address.as_str();
    let host = address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']']);
    let host = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
    let mut peer = credentials.connector.connect(host, TcpStream::connect(address).await?).await?;
    peer.write_all(b"GET /members HTTP/1.0\r\n\r\n").await?;
    peer.flush().await?;
    // etcd leaves the connection open for seconds, so the reply is over when it makes sense.
    let (mut peer, mut reply) = (peer.take(1 << 20), Vec::new());
    while peer.read_buf(&mut reply).await? > 0 {
        if let Some(seen) = interpret(&String::from_utf8_lossy(&reply), member) {
            return Ok(seen);
        }
    }
    Ok(Seen::Absent)
}

fn interpret(reply: &str, member: &Member) -> Option<Seen> {
    #[derive(Default, Deserialize)]
    #[serde(default)]
    struct Listed {
        #[serde(rename = "peerURLs")]
        peer_urls: Vec<String>,
        /// A member publishes these through the log, so they prove that there has been a quorum.
        #[serde(rename = "clientURLs")]
        client_urls: Vec<String>,
        #[serde(rename = "isLearner")]
        is_learner: bool,
    }

    if let Some(position) = reply.strip_prefix(NOT_STARTED) {
        let position: Option<Position> = serde_json::from_str(position).ok()?;
        return Some(position.map_or(Seen::Blank, Seen::Waiting));
    }
    let list: Vec<Listed> = serde_json::from_str(reply.split_once("\r\n\r\n")?.1).ok()?;
    let itself =
        list.iter().find(|listed| listed.peer_urls.contains(&url(&member.peer_address)))?;
    Some(if itself.is_learner {
        Seen::Learner
    } else if list.iter().all(|listed| listed.client_urls.is_empty()) {
        Seen::Founder
    } else {
        Seen::Voter
    })
}
