//! The log of a cluster, on etcd. Its positions are etcd's revisions, so they have gaps.
//!
//! [`keys`] explains how entries are filed, on which [`append`], [`read`] and [`fold`] all rest.
//! [`members`] explains why two members are asked everything.
//! Only [`grpc`] touches the network, and the only clock is tokio's.

mod append;
mod blob;
mod fold;
mod grpc;
mod hedging;
mod keys;
mod members;
pub mod protocol;
mod read;
mod values;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use async_trait::async_trait;
use parking_lot::Mutex;
use skyweave_error::Result;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout_at};
use uuid::Uuid;

pub use self::grpc::{EtcdAccess, EtcdTls};
use self::keys::Keys;
use self::members::{Agreement, Answered, Members, deadline, no_quorum};
use self::protocol::{Answer, EtcdMember, Operation, Transaction};
use crate::log::check_reached;
use crate::{Checkpoint, Log, Position, Stretch, WriteError};

/// A [`Log`] on etcd. A request moves from member to member, and gives up after five seconds.
pub struct EtcdLog {
    members: Members,
    keys: Keys,
    identity: u128,
    names_made: AtomicU64,
    /// The position of the newest entry that this handle has heard of.
    head: AtomicU64,
    /// When a member last said which entry is the newest.
    head_seen: Mutex<Option<Instant>>,
    turns: Semaphore,
    pins_sent: AtomicU64,
    /// The last pin to succeed: its number among those sent, and its answer.
    last_pin: tokio::sync::Mutex<(u64, Position)>,
    bookmark: Mutex<read::Bookmark>,
}

impl EtcdLog {
    /// Prepares to use the log. No member is contacted until a call needs one.
    pub async fn connect(access: EtcdAccess) -> Result<Self> {
        Ok(Self::over(access.members().await?, &access.prefix))
    }

    /// The log under `{prefix}/` in the etcd that has these members.
    pub fn over(members: Vec<Arc<dyn EtcdMember>>, prefix: &str) -> Self {
        Self {
            members: Members::new(members),
            keys: Keys::under(prefix),
            identity: Uuid::new_v4().as_u128(),
            names_made: AtomicU64::default(),
            head: AtomicU64::default(),
            head_seen: Mutex::default(),
            turns: Semaphore::new(append::TURNS),
            pins_sent: AtomicU64::default(),
            last_pin: Default::default(),
            bookmark: Mutex::default(),
        }
    }

    /// Replaces the one random thing about a handle, so that a run can be replayed. No other handle
    /// on this log may ever have the same identity.
    #[must_use]
    pub fn with_identity(self, identity: u128) -> Self {
        Self { identity, ..self }
    }

    /// A name that no other entry or claim has.
    fn new_name(&self) -> String {
        format!("{:032x}{:x}", self.identity, self.names_made.fetch_add(1, Ordering::Relaxed))
    }

    fn hear_of(&self, entry: u64) {
        self.head.fetch_max(entry, Ordering::Relaxed);
    }

    fn see_head(&self, head: u64) {
        self.hear_of(head);
        *self.head_seen.lock() = Some(Instant::now());
    }

    /// Callers that wait together share one write.
    async fn pin_by(&self, deadline: Instant) -> Result<Position> {
        let sent_before = self.pins_sent.load(Ordering::SeqCst);
        let last_pin = timeout_at(deadline, self.last_pin.lock()).await;
        let mut last_pin = last_pin.map_err(|_| no_quorum("none answered"))?;
        if last_pin.0 <= sent_before {
            let number = self.pins_sent.fetch_add(1, Ordering::SeqCst) + 1;
            let pinned = self.read_newest(&self.keys.head(), deadline, could_follow).await?;
            *last_pin = (number, Position(pinned.answer.revision_in(0)));
            self.see_head(lower_head(&pinned));
        }
        Ok(last_pin.1)
    }

    /// Reads a key beside a write, and so through consensus. A mere read can be stale (etcd#20418).
    async fn read_newest(
        &self,
        key: &str,
        deadline: Instant,
        agreement: Agreement,
    ) -> Result<Answered> {
        let then = vec![Operation::get(key), Operation::touch(&self.keys.pin())];
        let read = Transaction { then, ..Transaction::default() };
        Ok(self.members.transact_by(deadline, &read, Some(agreement)).await?)
    }
}

/// Whether two pins found the same head, or the later found one that was written between them.
/// Either way the later head is no older than a sound member's, if one of the two is sound.
fn could_follow(earlier: &Answer, later: &Answer) -> bool {
    let head = later.revision_in(0);
    earlier.revision_in(0) < earlier.revision
        && (head == earlier.revision_in(0)
            || (earlier.revision + 1..later.revision).contains(&head))
}

/// The lower of the heads in two answers. One that is too low costs an append only another try.
fn lower_head(answered: &Answered) -> u64 {
    answered.both().map(|answer| answer.revision_in(0)).min().unwrap_or(0)
}

#[async_trait]
impl Log for EtcdLog {
    async fn absent_members(&self) -> Vec<String> {
        self.members.failing(&[protocol::Range::key(&self.keys.head())]).await
    }

    /// An etcd that is founded anew may have the same addresses, certificates and ids.
    fn can_be_replaced(&self) -> bool {
        true
    }

    async fn append(&self, entry: Vec<u8>) -> Result<Position, WriteError> {
        self.append_once(entry).await
    }

    /// Answers with the newest entry's position, so that pins alone give followers nothing to read.
    async fn pin(&self) -> Result<Position> {
        self.pin_by(deadline()).await
    }

    async fn read(&self, after: Position, through: Position) -> Result<Stretch> {
        self.read_between(after, through).await
    }

    async fn fold(&self, checkpoint: Checkpoint) -> Result<()> {
        check_reached(checkpoint.position, self.pin().await?)?;
        let manifest = self.publish(&checkpoint).await?;
        self.sweep(&manifest).await
    }
}
