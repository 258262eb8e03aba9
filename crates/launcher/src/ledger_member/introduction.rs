//! Making sure that only one process at a time speaks for each member.
//!
//! A machine may come back after another has taken over its host name. Nobody calls it any more, but
//! if it could call the others, two machines would vote as one member. It cannot tell that by itself,
//! for its own `/etc/hosts` may still give it the name. So it is the others who decide.
//!
//! Each start of a member makes up a **password**. A call between members begins with an
//! **introduction**, in which the caller gives its name and password. The member that is called then
//! calls back, at the address that it has for that name, and asks whether the password is known
//! there. Once it has found a new process at that address, it ends its connections to the one before.
//! It does so too when the host name comes to lead elsewhere, for it may never hear from the new one.
//!
//! An introduction is an HTTP request, so that an earlier build's etcd answers "not found" and carries
//! on. Such a build introduces itself to nobody, and is let in only while a member still runs one.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use skyweave_error::{Error, Result};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, lookup_host};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_rustls::{client, server};
use uuid::Uuid;

use super::proxy::{is_put_through, read_head};
use super::tls::Credentials;
use super::{LedgerMember, Member, census};

/// As long as etcd would wait. The kernel's own tries grow too rare to notice a network that heals.
pub(super) const CONNECT_TIMEOUT: Duration = Duration::from_millis(1500);
/// For an introduction, which includes the call back.
const PATIENCE: Duration = Duration::from_secs(2);
/// An earlier build that is turned away would call again at once, and each call has us ask everyone.
const PAUSE_BEFORE_REFUSING: Duration = Duration::from_secs(1);
const LOOK_UP_EVERY: Duration = Duration::from_millis(500);
/// By then every member that runs has looked its host names up again.
const TIME_TO_NOTICE_A_MOVE: Duration = Duration::from_secs(2);

const INTRODUCTION: &str = "HEAD /skyweave/";
/// The password of the member that was called follows this.
const WELCOME: &str = "HTTP/1.1 200 ";
const REFUSAL: &str = "HTTP/1.1 403 Forbidden\r\n\r\n";
const NOT_FOUND: &str = "HTTP/1.1 404 ";
/// This stands for the password of an earlier build, which has none.
const NO_PASSWORD: &str = "";
/// And this for that of a process which has yet to be found.
const UNKNOWN: &str = "unknown";

/// One start of a member, and which process it has last found at the address of each of the others.
pub(super) struct Introductions {
    me: Member,
    password: String,
    /// Go uses no proxy for a loopback address, so etcd may call there without its front (`alias.rs`).
    is_called_directly: bool,
    credentials: Credentials,
    peers: HashMap<String, Peer>,
    own_address_warning: Warning,
    earlier_build_warning: Warning,
}

struct Peer {
    address: String,
    /// That of the process which was last found at the address.
    password: watch::Sender<String>,
    warning: Warning,
}

/// Ties a connection to the process at its far end.
pub(super) struct Tie {
    password: String,
    latest: watch::Receiver<String>,
}

/// What a member answers to an introduction.
enum Reply {
    Welcome { password: String },
    Refusal,
}

pub(super) fn new_password() -> String {
    Uuid::new_v4().to_string()
}

impl Introductions {
    pub(super) fn new(
        member: &LedgerMember,
        password: &str,
        credentials: &Credentials,
    ) -> Result<Self> {
        let me = member.me()?.clone();
        let peer = |other: &Member| Peer::at(&other.peer_address);
        Ok(Self {
            is_called_directly: me.loopback_port().is_some(),
            me,
            password: password.into(),
            credentials: credentials.clone(),
            peers: member.members.iter().map(|other| (other.name.clone(), peer(other))).collect(),
            own_address_warning: Warning::default(),
            earlier_build_warning: Warning::default(),
        })
    }

    pub(super) fn password(&self) -> &str {
        &self.password
    }

    /// Keeps looking up the others' host names. etcd would not, as long as its connections work.
    pub(super) async fn follow_host_names(&self) {
        let mut following = Vec::new();
        for (_, peer) in self.others().filter(|(_, peer)| has_host_name(&peer.address)) {
            let look_up = || async { lookup_host(&peer.address).await.ok().map(Vec::from_iter) };
            following.push(peer.follow(look_up));
        }
        join_all(following).await;
    }

    /// Succeeds if this member's address leads to it, as far as its own machine can tell.
    ///
    /// This stops a replaced machine that has learnt of the change from calling members that have not.
    pub(super) async fn check_own_address(&self) -> io::Result<()> {
        let address = &self.me.peer_address;
        let leads_here = async {
            match TcpStream::connect(address).await {
                Ok(link) => is_put_through(link, &self.password).await,
                // Many systems give a machine's own name a loopback address, where it may not listen.
                Err(_) => Ok(lookup_host(address).await?.any(|found| found.ip().is_loopback())),
            }
        };
        if matches!(timeout(CONNECT_TIMEOUT, leads_here).await, Ok(Ok(true))) {
            self.own_address_warning.reset();
            return Ok(());
        }
        self.own_address_warning.give(format_args!(
            "this member's address, {address}, does not lead to it, so it calls no other; \
             if another machine has taken its place, stop this one"
        ));
        Err(io::ErrorKind::AddrNotAvailable.into())
    }

    /// Introduces this member to the one of this `name`, over the link that `connecting` then opens.
    pub(super) async fn call<Extra>(
        &self,
        name: &str,
        connecting: impl Future<Output = io::Result<(client::TlsStream<TcpStream>, Extra)>>,
    ) -> io::Result<(client::TlsStream<TcpStream>, Extra, Tie)> {
        let peer = self.peers.get(name).ok_or(io::ErrorKind::InvalidData)?;
        let before = peer.password.subscribe();
        let (mut link, extra) = connecting.await?;
        match self.introduce(&mut link).await? {
            Reply::Welcome { password } => Ok((link, extra, peer.found(password, before)?)),
            Reply::Refusal => Err(io::ErrorKind::PermissionDenied.into()),
        }
    }

    /// Succeeds if a `caller` on the peer port may speak to etcd. One that cannot vote needs no tie.
    pub(super) async fn admit(
        &self,
        caller: &mut server::TlsStream<TcpStream>,
    ) -> io::Result<Option<Tie>> {
        // Both of these are written in one go, and so arrive in one record.
        let first_words = caller.fill_buf().await?;
        if first_words.starts_with(INTRODUCTION.as_bytes()) {
            self.answer(caller).await.map(Some)
        } else if first_words == census::QUESTION || self.is_called_directly {
            Ok(None)
        } else {
            self.admit_earlier_build().await.map(Some)
        }
    }

    /// Succeeds once a quorum of the others have found this process at the member's address. They
    /// have then ended their connections to any earlier one, and will take no more calls from it.
    ///
    /// Just one member that still has the old address could go on to lead with the old machine's
    /// help. So a machine that `is_new` also waits for the rest, and fails if any of them refuses.
    /// One that is silent may be running all the same, and is given time to look the name up again.
    pub(super) async fn be_recognised(&self, is_new: bool) -> Result<()> {
        let began = Instant::now();
        let mut replies: FuturesUnordered<_> =
            self.others().map(async |(name, peer)| (name, self.visit(peer).await)).collect();
        let quorum = self.peers.len() / 2 + 1;
        let (mut welcomes, mut refusers) = (0, Vec::new());
        while (is_new || welcomes < quorum)
            && let Some((name, reply)) = replies.next().await
        {
            match reply {
                Some(Reply::Welcome { .. }) => welcomes += 1,
                Some(Reply::Refusal) => refusers.push(name.as_str()),
                None => {}
            }
        }
        let are_some_silent = welcomes + refusers.len() < self.others().count();
        if is_new && are_some_silent && has_host_name(&self.me.peer_address) {
            sleep_until(began + TIME_TO_NOTICE_A_MOVE).await;
        }
        refusers.sort_unstable();
        match (welcomes >= quorum, refusers.is_empty()) {
            (true, is_unopposed) if is_unopposed || !is_new => Ok(()),
            (_, true) => Err(Error::Unavailable("too few members answer".into())),
            _ => Err(Error::Unavailable(format!(
                "{} cannot reach this machine at {}; if another has taken its place, stop this \
                 one, and otherwise make that address lead here from every member",
                refusers.join(","),
                self.me.peer_address
            ))),
        }
    }

    async fn introduce(&self, link: &mut client::TlsStream<TcpStream>) -> io::Result<Reply> {
        let Self { me: Member { name, .. }, password, .. } = self;
        let request = format!("{INTRODUCTION}{name}/{password} HTTP/1.1\r\nHost: ledger\r\n\r\n");
        link.write_all(request.as_bytes()).await?;
        link.flush().await?;
        let reply = read_head(link).await?;
        match reply.strip_prefix(WELCOME) {
            Some(password) => Ok(Reply::Welcome { password: password.trim_end().into() }),
            None if reply == REFUSAL => Ok(Reply::Refusal),
            None if reply.starts_with(NOT_FOUND) => {
                Ok(Reply::Welcome { password: NO_PASSWORD.into() })
            }
            None => Err(io::ErrorKind::InvalidData.into()),
        }
    }

    /// Calls the `peer` only to be introduced. One that is not running gives no reply.
    async fn visit(&self, peer: &Peer) -> Option<Reply> {
        let visit = async {
            let link = TcpStream::connect(&peer.address).await?;
            self.introduce(&mut self.credentials.greet(&peer.address, link).await?).await
        };
        timeout(PATIENCE, visit).await.ok()?.ok()
    }

    async fn answer(&self, caller: &mut server::TlsStream<TcpStream>) -> io::Result<Tie> {
        let request = read_head(caller).await?;
        let claim = request.strip_prefix(INTRODUCTION).and_then(|rest| rest.split(' ').next());
        let (name, password) =
            claim.and_then(|claim| claim.split_once('/')).ok_or(io::ErrorKind::InvalidData)?;
        let tie = self.call_back(name, password).await;
        let welcome = format!("{WELCOME}{}\r\n\r\n", self.password);
        caller.write_all(if tie.is_ok() { &welcome } else { REFUSAL }.as_bytes()).await?;
        caller.flush().await?;
        tie
    }

    async fn call_back(&self, name: &str, password: &str) -> io::Result<Tie> {
        let peer = self.peers.get(name).ok_or(io::ErrorKind::InvalidData)?;
        let (address, before) = (&peer.address, peer.password.subscribe());
        let is_there = async { is_put_through(TcpStream::connect(address).await?, password).await };
        if matches!(timeout(CONNECT_TIMEOUT, is_there).await, Ok(Ok(true))) {
            return peer.found(password.into(), before);
        }
        peer.warning.give(format_args!(
            "refusing a caller that claims to be {name}, for it does not answer at {address}; \
             if it is a machine that has been replaced, stop it"
        ));
        Err(io::ErrorKind::PermissionDenied.into())
    }

    /// Takes a caller that gives no name for one of the members that run an earlier build, if any does.
    async fn admit_earlier_build(&self) -> io::Result<Tie> {
        let mut ties = FuturesUnordered::new();
        for (_, peer) in self.others() {
            ties.push(self.tie_to_earlier_build(peer));
        }
        while let Some(tie) = ties.next().await {
            if let Some(tie) = tie {
                return Ok(tie);
            }
        }
        self.earlier_build_warning.give(format_args!(
            "refusing a caller of an earlier build, for no member that answers runs one; \
             if it is a machine that has been replaced, stop it"
        ));
        sleep(PAUSE_BEFORE_REFUSING).await;
        Err(io::ErrorKind::PermissionDenied.into())
    }

    async fn tie_to_earlier_build(&self, peer: &Peer) -> Option<Tie> {
        let before = peer.password.subscribe();
        let Reply::Welcome { password } = self.visit(peer).await? else { return None };
        peer.found(password, before).ok().filter(|tie| tie.password == NO_PASSWORD)
    }

    fn others(&self) -> impl Iterator<Item = (&String, &Peer)> {
        self.peers.iter().filter(|(name, _)| **name != self.me.name)
    }
}

fn has_host_name(address: &str) -> bool {
    address.parse::<SocketAddr>().is_err()
}

impl Peer {
    fn at(address: &str) -> Self {
        let password = watch::Sender::new(UNKNOWN.into());
        Self { address: address.into(), password, warning: Warning::default() }
    }

    /// Forgets the process whenever the name has stopped leading to one of its machine's addresses.
    /// A look-up that fails says nothing, so the ledger goes on while the name servers are down.
    async fn follow<Answer: Future<Output = Option<Vec<SocketAddr>>>>(
        &self,
        mut look_up: impl FnMut() -> Answer,
    ) {
        let mut before = Vec::new();
        loop {
            if let Some(now) = look_up().await {
                if !before.iter().all(|address| now.contains(address)) {
                    self.password.send_replace(UNKNOWN.into());
                }
                before = now;
            }
            sleep(LOOK_UP_EVERY).await;
        }
    }

    /// Notes that the process with this `password` was at the address, when it was called after
    /// `before`. That may be old news, if another process has been found there in the meantime.
    fn found(&self, password: String, before: watch::Receiver<String>) -> io::Result<Tie> {
        if *before.borrow() != password {
            if before.has_changed().unwrap_or(true) {
                return Err(io::ErrorKind::ConnectionAborted.into());
            }
            self.password.send_replace(password.clone());
            self.warning.reset();
        }
        Ok(Tie { password, latest: before })
    }
}

impl Tie {
    /// Returns once the member's address leads to another process, or may do so.
    pub(super) async fn until_replaced(mut self) {
        let _ = self.latest.wait_for(|latest| *latest != self.password).await;
    }
}

/// A warning that is logged only once, for etcd calls many times a second.
#[derive(Default)]
struct Warning(AtomicBool);

impl Warning {
    fn give(&self, news: std::fmt::Arguments<'_>) {
        if !self.0.swap(true, Relaxed) {
            tracing::warn!("{news}");
        }
    }

    fn reset(&self) {
        self.0.store(false, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test]
    async fn a_connection_ends_when_its_host_name_moves_and_not_when_a_look_up_fails() {
        let peer = Peer::at("ledger5:2380");
        let tie = peer.found(new_password(), peer.password.subscribe()).unwrap();
        let (answers, asked) =
            ([Some(vec![1]), None, Some(vec![2, 1]), Some(vec![2])], Cell::new(0));
        let look_up = || {
            let answer = answers.get(asked.replace(asked.get() + 1)).expect("the tie has held");
            let address = |last: &u8| SocketAddr::from(([192, 0, 2, *last], 2380));
            std::future::ready(answer.as_ref().map(|of| of.iter().map(address).collect()))
        };
        tokio::select! { biased; () = tie.until_replaced() => {}, () = peer.follow(look_up) => {} }
        assert_eq!(asked.get(), answers.len());
    }
}
