//! The log of a cluster, on etcd. Its versions are etcd's revisions, so they have gaps.
//!
//! [`keys`] explains how entries are filed, on which both [`append`] and [`read`] rest.

mod append;
mod body;
mod keys;
mod members;
mod read;

use std::sync::atomic::{AtomicU64, Ordering};

use async_trait::async_trait;
use etcd_client::{KeyValue, Txn, TxnOp, TxnOpResponse, TxnResponse};
use skyweave_error::Result;

use self::keys::Keys;
use self::members::{Members, deadline};
use crate::{Log, Proposal, Version};

/// Where a ledger's etcd is, and how to be let in.
#[derive(Clone)]
pub struct EtcdAccess {
    /// The members' client addresses, each as `host:port` or a URL.
    pub endpoints: Vec<String>,
    /// The log touches no key outside `{prefix}/`.
    pub prefix: String,
    /// Credentials for mutual TLS, or `None` for plain text.
    pub tls: Option<EtcdTls>,
}

/// Credentials for mutual TLS with etcd.
#[derive(Clone)]
pub struct EtcdTls {
    /// The authority that signed the members' certificates.
    pub authority_pem: Vec<u8>,
    /// The certificate to show them.
    pub certificate_pem: Vec<u8>,
    /// That certificate's private key.
    pub key_pem: Vec<u8>,
    /// The name to expect in their certificates, if not each endpoint's host.
    pub server_name: Option<String>,
}

/// A [`Log`] on etcd. A call moves from member to member, and gives up after five seconds.
pub struct EtcdLog {
    members: Members,
    keys: Keys,
    /// The version of the newest entry that this handle has heard of.
    head: AtomicU64,
    pins_sent: AtomicU64,
    /// The last pin to succeed: its number among those sent, and its answer.
    last_pin: tokio::sync::Mutex<(u64, Version)>,
    bookmark: parking_lot::Mutex<read::Bookmark>,
}

impl EtcdLog {
    /// Prepares to use the log. No member is contacted until a call needs one.
    pub async fn connect(access: EtcdAccess) -> Result<Self> {
        Ok(Self {
            members: Members::new(&access).await?,
            keys: Keys::under(&access.prefix),
            head: AtomicU64::default(),
            pins_sent: AtomicU64::default(),
            last_pin: Default::default(),
            bookmark: Default::default(),
        })
    }

    fn hear_of(&self, head: Version) {
        self.head.fetch_max(head.0, Ordering::Relaxed);
    }
}

#[async_trait]
impl Log for EtcdLog {
    async fn append(&self, proposal: Proposal) -> Result<Option<Version>> {
        self.append_once(proposal).await
    }

    /// Answers with the newest entry's version, so that pins alone give followers nothing to read.
    async fn pin(&self) -> Result<Version> {
        let deadline = deadline();
        let sent_before = self.pins_sent.load(Ordering::SeqCst);
        // The lock is fair, so whoever holds it has an earlier deadline than ours.
        let mut last_pin = self.last_pin.lock().await;
        if last_pin.0 <= sent_before {
            let number = self.pins_sent.fetch_add(1, Ordering::SeqCst) + 1;
            // The put sends this through consensus. A mere read can be stale (etcd#20418).
            let pin = Txn::new().and_then([
                TxnOp::get(self.keys.head(), None),
                TxnOp::put(self.keys.pin(), [], None),
            ]);
            let head = version_found(&self.members.transact(&pin, deadline).await?, 0);
            *last_pin = (number, head.unwrap_or_default());
            self.hear_of(last_pin.1);
        }
        Ok(last_pin.1)
    }

    async fn read(&self, after: Version, through: Version) -> Result<Vec<(Version, Vec<u8>)>> {
        self.read_between(after, through).await
    }
}

fn version_of(pair: &KeyValue) -> Version {
    Version(pair.mod_revision() as u64)
}

/// The version of the key that a transaction's operation number `place` asked for, if it exists.
fn version_found(response: &TxnResponse, place: usize) -> Option<Version> {
    match response.op_responses().get(place) {
        Some(TxnOpResponse::Get(found)) => found.kvs().first().map(version_of),
        _ => None,
    }
}
