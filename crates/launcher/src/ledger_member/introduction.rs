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
//! Both sides also report the latest start of each member that they know of (`starts.rs`), for a
//! member that still has an old address may never hear from the new machine itself.
//!
//! An introduction is an HTTP request, so that an earlier build's etcd answers "not found" and carries
//! on. Such a build introduces itself to nobody, and is let in only while a member still runs one.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::StreamExt;
use futures::future::OptionFuture;
use futures::stream::FuturesUnordered;
use skyweave_error::Result;
use skyweave_security::tune;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, lookup_host};
use tokio::sync::{Mutex, watch};
use tokio::time::{sleep, timeout};
use tokio_rustls::{client, server};
use uuid::Uuid;

use super::proxy::{is_put_through, read_head};
use super::starts::{Report, Standing, Start, Starts};
use super::tls::Credentials;
use super::{LedgerMember, Member, POLL, census};

/// As long as etcd would wait. The kernel's own tries grow too rare to notice a network that heals.
pub(super) const CONNECT_TIMEOUT: Duration = Duration::from_millis(1500);
/// For an introduction, which includes the call back.
pub(super) const PATIENCE: Duration = Duration::from_secs(2);
/// An earlier build that is turned away would call again at once, and each call has us ask everyone.
const PAUSE_BEFORE_REFUSING: Duration = Duration::from_secs(1);
/// A disk that takes longer does not hold up the reply, and the caller asks again if it has to.
const WAIT_FOR_THE_DISK: Duration = Duration::from_millis(500);

const INTRODUCTION: &str = "HEAD /skyweave/";
/// The password of the member that was called follows this.
const WELCOME: &str = "HTTP/1.1 200 ";
const REFUSAL: &str = "HTTP/1.1 403 Forbidden";
/// The header that holds a [`Report`]. An earlier build sends none, and is sent none in reply.
const REPORT: &str = "Skyweave-Starts: ";
const NOT_FOUND: &str = "HTTP/1.1 404 ";
/// This stands for the password of an earlier build, which has none.
const NO_PASSWORD: &str = "";
/// And this for that of a process which has yet to be found.
const UNKNOWN: &str = "unknown";

/// One start of a member, and which process it has last found at the address of each of the others.
pub(super) struct Introductions {
    pub(super) me: Member,
    pub(super) starts: Arc<Starts>,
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
    /// One visit does for all the connections that are held.
    telling: Mutex<()>,
    warning: Warning,
}

/// Ties a connection to the process at its far end.
pub(super) struct Tie {
    name: String,
    /// None for an earlier build.
    start: Option<Start>,
    password: String,
    latest: watch::Receiver<String>,
}

/// What a member answers to an introduction.
pub(super) struct Reply {
    pub(super) verdict: Verdict,
    pub(super) report: Option<Report>,
}

pub(super) enum Verdict {
    Welcome {
        password: String,
    },
    Refusal,
    /// It is waiting, and either runs an earlier build or has nothing to say to a running member.
    NotStarted,
}

impl Reply {
    pub(super) fn start(&self) -> Option<Start> {
        self.report.as_ref().map(|report| report.own)
    }
}

/// Whether a caller's `first_words` are an introduction from a process that has yet to start etcd.
pub(super) fn asks_to_be_recognised(first_words: &[u8]) -> bool {
    first_words.starts_with(INTRODUCTION.as_bytes())
        && report_in(&String::from_utf8_lossy(first_words)).is_some_and(|it| !it.is_running)
}

fn report_in(head: &str) -> Option<Report> {
    serde_json::from_str(head.lines().find_map(|line| line.strip_prefix(REPORT))?).ok()
}

pub(super) fn new_password() -> String {
    Uuid::new_v4().to_string()
}

impl Introductions {
    pub(super) fn new(
        member: &LedgerMember,
        password: &str,
        credentials: &Credentials,
        starts: Arc<Starts>,
    ) -> Result<Self> {
        let me = member.me()?.clone();
        let peer = |other: &Member| Peer::at(&other.peer_address);
        Ok(Self {
            is_called_directly: me.loopback_port().is_some(),
            me,
            starts,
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
        let reply = self.introduce(name, &mut link).await?;
        let start = reply.start();
        match reply.verdict {
            Verdict::Welcome { password } => {
                Ok((link, extra, self.tie(name, start, password, before)?))
            }
            _ => Err(io::ErrorKind::PermissionDenied.into()),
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

    /// Drives a `relay` over the connection that has this `tie`, but only while that is open.
    pub(super) async fn while_tied<T>(
        &self,
        tie: Tie,
        relay: impl Future<Output = T>,
    ) -> Option<T> {
        let Tie { name, start, password, mut latest } = tie;
        let while_open = async {
            let mut relay = std::pin::pin!(relay);
            loop {
                // These are biased, for not one more byte may pass once another start is known.
                tokio::select! {
                    biased;
                    () = self.starts.until_not_open(&name, start) => {}
                    outcome = &mut relay => return Some(outcome),
                }
                tokio::select! {
                    biased;
                    () = self.starts.until_not_held(&name, start) => {}
                    _ = timeout(PATIENCE, self.keep_telling(&name)) => return None,
                }
                if self.starts.standing(&name, start) == Standing::Ended {
                    return None;
                }
            }
        };
        tokio::select! {
            biased;
            _ = latest.wait_for(|latest| *latest != password) => None,
            outcome = while_open => outcome,
        }
    }

    /// Tells the member of this `name` all that is known here, again and again until it is dropped.
    async fn keep_telling(&self, name: &str) -> Option<()> {
        let _alone = self.peers.get(name)?.telling.lock().await;
        loop {
            self.visit(name).await;
            sleep(POLL).await;
        }
    }

    async fn introduce(
        &self,
        called: &str,
        link: &mut client::TlsStream<TcpStream>,
    ) -> io::Result<Reply> {
        let Self { me: Member { name, .. }, password, .. } = self;
        let report = self.report_header()?;
        let request =
            format!("{INTRODUCTION}{name}/{password} HTTP/1.1\r\nHost: ledger\r\n{report}\r\n");
        link.write_all(request.as_bytes()).await?;
        link.flush().await?;
        if link.fill_buf().await?.starts_with(census::NOT_STARTED.as_bytes()) {
            return Ok(Reply { verdict: Verdict::NotStarted, report: None });
        }
        let head = read_head(link).await?;
        let status = head.lines().next().unwrap_or_default();
        let verdict = match status.strip_prefix(WELCOME) {
            Some(password) => Verdict::Welcome { password: password.into() },
            None if status == REFUSAL => Verdict::Refusal,
            None if status.starts_with(NOT_FOUND) => {
                Verdict::Welcome { password: NO_PASSWORD.into() }
            }
            None => return Err(io::ErrorKind::InvalidData.into()),
        };
        let report = report_in(&head).inspect(|report| self.starts.hear(called, report));
        Ok(Reply { verdict, report })
    }

    fn report_header(&self) -> io::Result<String> {
        Ok(format!("{REPORT}{}\r\n", serde_json::to_string(&self.starts.report())?))
    }

    /// Calls the member of this `name` only to be introduced. One that is down gives no reply.
    pub(super) async fn visit(&self, name: &str) -> Option<Reply> {
        let address = &self.peers.get(name)?.address;
        let visit = async {
            let link = TcpStream::connect(address).await?;
            tune(&link)?;
            self.introduce(name, &mut self.credentials.greet(address, link).await?).await
        };
        timeout(PATIENCE, visit).await.ok()?.ok()
    }

    /// Replies to the introduction that the `caller` begins with, and ties it if it may vote.
    pub(super) async fn answer(
        &self,
        caller: &mut server::TlsStream<TcpStream>,
    ) -> io::Result<Tie> {
        let request = read_head(caller).await?;
        let claim = request.strip_prefix(INTRODUCTION).and_then(|rest| rest.split(' ').next());
        let (name, password) =
            claim.and_then(|claim| claim.split_once('/')).ok_or(io::ErrorKind::InvalidData)?;
        // Even a caller that is refused is believed, for a start has a number only once it is recognised.
        let report = report_in(&request).inspect(|report| self.starts.hear(name, report));
        let is_waiting = report.as_ref().is_some_and(|report| !report.is_running);
        let storing = is_waiting.then(|| timeout(WAIT_FOR_THE_DISK, self.starts.store_soon()));
        let (found, _) = tokio::join!(self.call_back(name, password), OptionFuture::from(storing));
        let start = report.as_ref().map(|report| report.own);
        let is_found = found.is_ok();
        let tie = found.and_then(|before| match is_waiting {
            true => Err(io::ErrorKind::NotConnected.into()),
            false => self.tie(name, start, password.into(), before),
        });
        let is_welcome = if is_waiting { is_found } else { tie.is_ok() };
        let status = if is_welcome { &format!("{WELCOME}{}", self.password) } else { REFUSAL };
        let report = if report.is_some() { self.report_header()? } else { String::new() };
        caller.write_all(format!("{status}\r\n{report}\r\n").as_bytes()).await?;
        caller.flush().await?;
        tie
    }

    /// Succeeds if the `password` is known at the member's address. It gives what was found there before.
    async fn call_back(&self, name: &str, password: &str) -> io::Result<watch::Receiver<String>> {
        let peer = self.peers.get(name).ok_or(io::ErrorKind::InvalidData)?;
        let (address, before) = (&peer.address, peer.password.subscribe());
        let is_there = async { is_put_through(TcpStream::connect(address).await?, password).await };
        if matches!(timeout(CONNECT_TIMEOUT, is_there).await, Ok(Ok(true))) {
            return Ok(before);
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
        for name in self.others() {
            ties.push(self.tie_to_earlier_build(name));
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

    async fn tie_to_earlier_build(&self, name: &str) -> Option<Tie> {
        let before = self.peers.get(name)?.password.subscribe();
        let reply = self.visit(name).await?;
        let start = reply.start();
        let Verdict::Welcome { password } = reply.verdict else { return None };
        self.tie(name, start, password, before).ok().filter(|tie| tie.password == NO_PASSWORD)
    }

    /// Notes that the process with this `password` was at the member's address, when it was called after
    /// `before`. That may be old news, if another process has been found there in the meantime.
    fn tie(
        &self,
        name: &str,
        start: Option<Start>,
        password: String,
        before: watch::Receiver<String>,
    ) -> io::Result<Tie> {
        let peer = self.peers.get(name).ok_or(io::ErrorKind::InvalidData)?;
        if self.starts.standing(name, start) == Standing::Ended {
            peer.warning.give(format_args!(
                "refusing the process at {}, for {name} has been started since; if it is a machine \
                 that has been replaced, stop it, and give this member the new address",
                peer.address
            ));
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        if *before.borrow() != password {
            if before.has_changed().unwrap_or(true) {
                return Err(io::ErrorKind::ConnectionAborted.into());
            }
            peer.password.send_replace(password.clone());
            peer.warning.reset();
        }
        Ok(Tie { name: name.into(), start, password, latest: before })
    }

    pub(super) fn others(&self) -> impl Iterator<Item = &str> {
        self.peers.keys().map(String::as_str).filter(|name| *name != self.me.name)
    }
}

impl Peer {
    fn at(address: &str) -> Self {
        let (password, telling) = (watch::Sender::new(UNKNOWN.into()), Mutex::default());
        Self { address: address.into(), password, telling, warning: Warning::default() }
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
