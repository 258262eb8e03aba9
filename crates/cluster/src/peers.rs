//! The nodes that a process calls, and whether each is answering.
//!
//! A long call proves nothing: it may just be a lot of work. So while a call waits, its node is
//! greeted, and only silence to that counts. Being wrong either way costs time and nothing else.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use skyweave_error::{Error, Result};
use skyweave_ledger::Version;
use skyweave_protocol::{Connect, Greeting, Node};
use tokio::time::{sleep, timeout};

/// Silence is counted in these, not read off a clock, so a process that was paused blames nobody.
const TICK: Duration = Duration::from_millis(100);

/// After this many silent ticks, another node is asked as well.
const TICKS_TO_SUSPECT: u32 = 4;

/// After this many, the call fails.
const TICKS_TO_GIVE_UP: u32 = 50;

const GREETING_TIMEOUT: Duration = Duration::from_secs(3);

/// A call that takes this long is raced even though its node answers, for its disk may be stuck.
const SLOW: Duration = Duration::from_secs(3);

/// One node, as seen from here.
pub(crate) struct Peer {
    pub(crate) node: Arc<dyn Node>,
    address: String,
    replies: AtomicU64,
    calls: AtomicUsize,
    is_suspect: AtomicBool,
    is_being_probed: AtomicBool,
}

impl Peer {
    /// Whether it failed to answer, and has not answered since.
    pub(crate) fn is_suspect(&self) -> bool {
        self.is_suspect.load(Relaxed)
    }

    /// How many of our calls it is working on.
    pub(crate) fn calls(&self) -> usize {
        self.calls.load(Relaxed)
    }

    pub(crate) async fn greet(&self, version: Version) -> Result<Greeting> {
        let greeting = timeout(GREETING_TIMEOUT, self.node.greet(version))
            .await
            .unwrap_or_else(|_| Err(self.silence()));
        self.note(greeting.is_ok());
        greeting
    }

    /// The result of a call to this node, or an error once the node has long been silent.
    pub(crate) async fn watch<T>(
        self: &Arc<Self>,
        call: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let _counted = Counted::new(&self.calls);
        let result = tokio::select! {
            result = call => result,
            () = self.silent_for(TICKS_TO_GIVE_UP) => Err(self.silence()),
        };
        match &result {
            Ok(_) => self.note(true),
            Err(_) => self.probe(),
        }
        result
    }

    /// Ends when a call that should take less than `usual` is no longer worth waiting for alone.
    pub(crate) async fn overdue(self: &Arc<Self>, usual: Duration) {
        tokio::select! {
            () = sleep(usual) => {}
            () = self.silent_for(TICKS_TO_SUSPECT) => self.note(false),
        }
    }

    async fn silent_for(self: &Arc<Self>, ticks: u32) {
        let (mut silent_ticks, mut replies) = (0, self.replies.load(Relaxed));
        while silent_ticks < ticks {
            sleep(TICK).await;
            let before = std::mem::replace(&mut replies, self.replies.load(Relaxed));
            silent_ticks = if replies == before { silent_ticks + 1 } else { 0 };
            if silent_ticks > 0 {
                self.probe();
            }
        }
    }

    fn probe(self: &Arc<Self>) {
        if !self.is_being_probed.swap(true, Relaxed) {
            let peer = self.clone();
            tokio::spawn(async move {
                let _ = peer.greet(Version::default()).await;
                peer.is_being_probed.store(false, Relaxed);
            });
        }
    }

    fn note(&self, has_replied: bool) {
        self.replies.fetch_add(has_replied.into(), Relaxed);
        if self.is_suspect.swap(!has_replied, Relaxed) == has_replied {
            tracing::warn!(
                node = self.address,
                is_answering = has_replied,
                "a node's health changed"
            );
        }
    }

    fn silence(&self) -> Error {
        Error::Unavailable(format!("the node at {} does not answer", self.address))
    }
}

struct Counted<'a>(&'a AtomicUsize);

impl<'a> Counted<'a> {
    fn new(count: &'a AtomicUsize) -> Self {
        count.fetch_add(1, Relaxed);
        Self(count)
    }
}

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

/// The nodes that this process has called, by address.
pub(crate) struct Peers {
    connect: Connect,
    known: Mutex<HashMap<String, Arc<Peer>>>,
}

impl Peers {
    pub(crate) fn new(connect: Connect) -> Self {
        Self { connect, known: Mutex::default() }
    }

    pub(crate) fn get(&self, address: &str) -> Result<Arc<Peer>> {
        let mut known = self.known.lock();
        if let Some(peer) = known.get(address) {
            return Ok(peer.clone());
        }
        let (replies, calls, is_suspect, is_being_probed) = Default::default();
        let node = (self.connect)(address)?;
        let peer = Arc::new(Peer {
            node,
            address: address.to_owned(),
            replies,
            calls,
            is_suspect,
            is_being_probed,
        });
        known.insert(address.to_owned(), peer.clone());
        Ok(peer)
    }
}

/// Makes a repeatable call on one peer after another, moving on when one fails or is overdue, and
/// gives the first success. Exactly one result is used, so racing never repeats a row.
pub(crate) async fn race<T, Call: Future<Output = Result<T>>>(
    peers: Vec<Arc<Peer>>,
    call: impl Fn(Arc<dyn Node>) -> Call,
) -> Result<T> {
    let mut untried = peers.iter();
    let mut running = FuturesUnordered::new();
    let mut failure = None;
    loop {
        let newest = untried.next();
        if let Some(peer) = newest {
            metrics::counter!("skyweave_failovers_total")
                .increment((untried.len() + 1 < peers.len()).into());
            running.push(peer.watch(call(peer.node.clone())));
        }
        let overdue = async {
            match newest {
                Some(peer) if untried.len() > 0 => peer.overdue(SLOW).await,
                _ => std::future::pending().await,
            }
        };
        tokio::select! {
            ended = running.next() => match ended {
                Some(Err(error @ Error::Unavailable(_))) => failure = failure.or(Some(error)),
                Some(result) => return result,
                None => return Err(failure.unwrap_or_else(|| Error::Unavailable("no node holds it".into()))),
            },
            () = overdue => {}
        }
    }
}
