//! Finding out what every member is doing, which must work without a quorum.
//!
//! Each is asked for `/members` on its peer port. A running etcd answers with its own list of
//! members. A member that has yet to start holds the port itself, and answers with what its disk holds.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result, invalid};
use skyweave_security::Gate;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsAcceptor;
use uuid::Uuid;

use super::alias::PeerUrls;
use super::disk::{Contents, Disk, Identity, is_disk_fault};
use super::introduction::{self, Introductions, asks_to_be_recognised};
use super::plan::Seen;
use super::proxy::wanted_name;
use super::tls::Credentials;
use super::{LedgerMember, Member, POLL, TlsFiles};

/// etcd takes no other request on a connection that begins with this one.
pub(super) const QUESTION: &[u8] = b"GET /members HTTP/1.0\r\n\r\n";
const PATIENCE: Duration = Duration::from_secs(1);
/// How often a disk that has failed to read or to write is tried again.
const RETRY_DISK_AFTER: Duration = Duration::from_secs(3);
/// A running etcd takes this for a passing failure, and cannot mistake what follows for its JSON.
pub(super) const NOT_STARTED: &str = "HTTP/1.0 503 Not Started\r\n\r\nnot started ";

#[derive(Clone, Serialize, Deserialize)]
struct Answer {
    /// The id of the ledger that the member's disk belongs to.
    ledger: Option<u64>,
    seen: Seen,
    /// The members, if it is running.
    #[serde(skip)]
    list: Vec<Listed>,
}

impl Answer {
    fn new(ledger: Option<u64>, seen: Seen) -> Self {
        Self { ledger, seen, list: Vec::new() }
    }
}

/// A member, as a running etcd has it.
#[derive(Clone, Default, Deserialize)]
#[serde(default)]
struct Listed {
    id: u64,
    #[serde(rename = "peerURLs")]
    peer_urls: Vec<String>,
    /// A member publishes these through the log, so they prove that there has been a quorum.
    #[serde(rename = "clientURLs")]
    client_urls: Vec<String>,
}

pub(super) struct Census<'a> {
    member: &'a LedgerMember,
    credentials: &'a Credentials,
    own: watch::Sender<Answer>,
    /// When the disk was last examined, if it then failed in a way that may pass.
    failed_at: Cell<Option<Instant>>,
}

impl<'a> Census<'a> {
    /// Begins to answer the others. Having the ports also proves that this member is not running.
    pub(super) async fn open(
        member: &'a LedgerMember,
        me: &Member,
        credentials: &'a Credentials,
        disk: &Disk,
        introductions: Arc<Introductions>,
    ) -> Result<Self> {
        drop(listen(member.listen, member, me, credentials).await?);
        let listener = listen(member.peer_listen, member, me, credentials).await?;
        let (own, published) = watch::channel(Answer::new(None, Seen::Absent));
        let census = Self { member, credentials, own, failed_at: Cell::default() };
        census.examine(me, disk)?;
        let acceptor = credentials.acceptor.clone();
        tokio::spawn(async move {
            let gate = Gate::new(0);
            loop {
                let (caller, place) = gate.accept(&listener).await;
                let own = published.borrow().clone();
                let answered = answer(acceptor.clone(), caller, own, introductions.clone());
                let answered = timeout(introduction::PATIENCE, answered);
                tokio::spawn(async move { place.unless_evicted(answered).await });
            }
        });
        Ok(census)
    }

    fn examine(&self, me: &Member, disk: &Disk) -> Result<()> {
        let (ledger, contents) = disk.examine(&me.peer_urls(&self.member.members))?;
        let has_said = self.failed_at.take().is_some();
        let seen = match contents {
            Contents::Nothing => Seen::Blank(Uuid::new_v4().to_string()),
            Contents::Intact(position, digests) if disk.probe().is_ok() => {
                Seen::Waiting(position, digests)
            }
            Contents::Intact(position, _) => {
                self.failed_at.set(Some(Instant::now()));
                Seen::ReadOnly(position)
            }
            Contents::Damaged(cause) => {
                if !has_said {
                    let news = format!("this disk is damaged ({cause}), and will be replaced");
                    self.member.warn(&news);
                }
                self.failed_at.set(is_disk_fault(&cause).then(Instant::now));
                Seen::Damaged
            }
        };
        self.own.send_replace(Answer::new(ledger, seen));
        Ok(())
    }

    /// Looks again at a disk that failed a while ago, for a quorum may be waiting for it.
    pub(super) fn retry_disk(&self, me: &Member, disk: &Disk) -> Result<()> {
        let is_due = self.failed_at.get().is_some_and(|at| at.elapsed() > RETRY_DISK_AFTER);
        if is_due { self.examine(me, disk) } else { Ok(()) }
    }

    /// Every member, in the order of their names. It fails if this disk is another ledger's.
    pub(super) async fn take(&self) -> Result<Vec<(String, Seen)>> {
        let own = self.own.borrow().clone();
        let members = &self.member.members;
        let unheard = |other: &Member| (other.name.clone(), Answer::new(None, Seen::Absent));
        let mut answers: BTreeMap<_, _> = members.iter().map(unheard).collect();
        answers.insert(self.member.name.clone(), own.clone());
        let others = members.iter().filter(|other| other.name != self.member.name);
        let mut replies: FuturesUnordered<_> = others
            .map(async |other| (&other.name, ask(self.credentials, other, members).await))
            .collect();
        let mut running = Vec::new();
        while let Some((name, reply)) = replies.next().await {
            let Some(answer) = reply else { continue };
            let ledger = answer.ledger;
            running.extend((answer.seen == Seen::Voter).then_some(ledger));
            answers.insert(name.clone(), answer);
            // A quorum settles the plan, and waiting for a silent member would only delay the barrier.
            if 2 * running.iter().filter(|other| **other == ledger).count() > members.len() {
                break;
            }
        }

        let ledgers: Vec<_> = answers.values().filter_map(|answer| answer.ledger).collect();
        let holders = |id: u64| ledgers.iter().filter(|other| **other == id).count();
        let of_most = ledgers.iter().copied().find(|id| 2 * holders(*id) > answers.len());
        if let Some((ours, theirs)) = own.ledger.zip(of_most).filter(|ids| ids.0 != ids.1) {
            return Err(invalid!(
                "{} belongs to another ledger ({ours:x}, and the other members to {theirs:x}), so \
                 it was left as it is; give this member its own folder, or an empty one",
                self.member.dir.display()
            ));
        }
        let ledger = own.ledger.or(of_most);
        let seen = |answer: Answer| match ledger.zip(answer.ledger) {
            Some((ours, theirs)) if ours != theirs => Seen::Absent,
            _ => answer.seen,
        };
        Ok(answers.into_iter().map(|(name, answer)| (name, seen(answer))).collect())
    }

    /// Who `me` is in the ledger of the members that are running, if they all say the same.
    pub(super) async fn identity(&self, me: &Member) -> Option<Identity> {
        let all = &self.member.members;
        let answers = join_all(all.iter().map(|other| ask(self.credentials, other, all))).await;
        let mut said =
            answers.into_iter().flatten().filter_map(|Answer { ledger, list, .. }| {
                let listed = list.iter().find(|it| me.peer_urls(all).are_among(&it.peer_urls))?;
                Some(Identity { member: listed.id, ledger: ledger? })
            });
        said.next().filter(|first| said.all(|other| other == *first))
    }

    /// Whether this member's folder holds no ledger, as on a new machine.
    pub(super) fn is_blank(&self) -> bool {
        matches!(self.own.borrow().seen, Seen::Blank(_))
    }

    /// Whether this member's folder says which ledger it belongs to.
    pub(super) fn has_a_ledger(&self) -> bool {
        self.own.borrow().ledger.is_some()
    }

    /// The number of the last entry on this member's disk, or 0 if it cannot start from that.
    pub(super) fn end_of_log(&self) -> u64 {
        if let Seen::Waiting(end, _) = &self.own.borrow().seen { end.index } else { 0 }
    }

    /// Changes what the others are told, and returns what they were told before.
    pub(super) fn publish(&self, seen: Seen) -> Seen {
        let ledger = self.own.borrow().ledger;
        self.own.send_replace(Answer::new(ledger, seen)).seen
    }
}

/// The names of those of `members` that are running with a vote. It blocks for a second at most.
pub fn voters(members: &[Member], tls: &TlsFiles) -> Result<Vec<String>> {
    let credentials = Credentials::read(tls)?;
    let name_if_voter = async |member: &Member| {
        (ask(&credentials, member, members).await?.seen == Seen::Voter).then(|| member.name.clone())
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    let names =
        runtime.map_err(Error::internal)?.block_on(join_all(members.iter().map(name_if_voter)));
    Ok(names.into_iter().flatten().collect())
}

/// The port may be held by a process that is dying, or the address may have yet to be given to this
/// machine. So only an answer from this very member is a reason to give up.
async fn listen(
    address: SocketAddr,
    member: &LedgerMember,
    me: &Member,
    credentials: &Credentials,
) -> Result<TcpListener> {
    let mut has_said = false;
    loop {
        let cause = match TcpListener::bind(address).await {
            Ok(listener) => return Ok(listener),
            Err(cause) => cause,
        };
        if ask(credentials, me, &member.members).await.is_some() {
            return Err(Error::Unavailable(format!(
                "this member is running already, at {}; end it before starting it again",
                me.peer_address
            )));
        }
        if !std::mem::replace(&mut has_said, true) {
            member.warn(&format!("waiting to listen on {address} ({cause})"));
        }
        sleep(POLL).await;
    }
}

async fn answer(
    acceptor: TlsAcceptor,
    mut caller: TcpStream,
    own: Answer,
    introductions: Arc<Introductions>,
) -> io::Result<()> {
    if wanted_name(&mut caller, introductions.password()).await?.is_some() {
        return Err(io::ErrorKind::NotConnected.into());
    }
    let mut caller = acceptor.accept(caller).await?;
    if asks_to_be_recognised(caller.fill_buf().await?) {
        introductions.starts.until_recalled().await;
        return introductions.answer(&mut caller).await.map(drop);
    }
    let reply = format!("{NOT_STARTED}{}", serde_json::to_string(&own)?);
    caller.write_all(reply.as_bytes()).await?;
    caller.shutdown().await?;
    // Closing with the request unread would reset the connection, and could lose the reply.
    tokio::io::copy(&mut caller, &mut tokio::io::sink()).await.map(drop)
}

async fn ask(credentials: &Credentials, member: &Member, all: &[Member]) -> Option<Answer> {
    timeout(PATIENCE, request(credentials, member, all)).await.ok()?.ok()
}

async fn request(credentials: &Credentials, member: &Member, all: &[Member]) -> io::Result<Answer> {
    let address = member.peer_address.as_str();
    let mut peer = credentials.greet(address, TcpStream::connect(address).await?).await?;
    peer.write_all(QUESTION).await?;
    peer.flush().await?;
    // etcd leaves the connection open for seconds, so the reply is over when it makes sense.
    let (mut peer, mut reply) = (peer.take(1 << 20), Vec::new());
    while peer.read_buf(&mut reply).await? > 0 {
        if let Some(answer) = interpret(&String::from_utf8_lossy(&reply), &member.peer_urls(all)) {
            return Ok(answer);
        }
    }
    Err(io::ErrorKind::UnexpectedEof.into())
}

fn interpret(reply: &str, member: &PeerUrls) -> Option<Answer> {
    if let Some(answer) = reply.strip_prefix(NOT_STARTED) {
        return serde_json::from_str(answer).ok();
    }
    let (headers, body) = reply.split_once("\r\n\r\n")?;
    let ledger = headers.lines().find_map(|line| line.strip_prefix("X-Etcd-Cluster-Id: "))?;
    let list: Vec<Listed> = serde_json::from_str(body).ok()?;
    list.iter().find(|listed| member.are_among(&listed.peer_urls))?;
    let is_new = list.iter().all(|listed| listed.client_urls.is_empty());
    let seen = if is_new { Seen::Founder } else { Seen::Voter };
    Some(Answer { ledger: u64::from_str_radix(ledger, 16).ok(), seen, list })
}
