//! Appending an entry exactly once, however many copies of its transaction are sent.
//!
//! Every test that the transaction makes is one that, once failed, fails for ever: the entry's key
//! stays taken, and the head and the registers only rise. So the first answer to any copy settles
//! all of them, those still in flight included, and no fence has to be written.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;

use etcd_client::CompareOp::{Equal, Greater, Less};
use etcd_client::{Compare, GetOptions, Txn, TxnOp};
use skyweave_error::{Error, Result};
use tokio::time::Instant;
use uuid::Uuid;

use super::keys::SLACK;
use super::members::{Unanswered, deadline};
use super::{EtcdLog, version_found};
use crate::{Log, Proposal, Version};

impl EtcdLog {
    pub(super) async fn append_once(&self, proposal: Proposal) -> Result<Option<Version>> {
        if !self.expects_only_the_past(&proposal).await? {
            return Ok(None);
        }
        let body = self.pack(&proposal.entry).await?;
        let (append, last_try) = (Uuid::new_v4(), deadline());
        // Each shelf gets the full time, so that giving up on a busy ledger leaves no doubt.
        while Instant::now() < last_try {
            let shelf = self.head.load(Ordering::Relaxed);
            let transaction = self.transaction(&proposal, &body, shelf, append);
            let response =
                self.members.transact(&transaction, deadline()).await.map_err(unsettled)?;
            let committed = if response.succeeded() {
                let header = response.header().ok_or_else(|| {
                    Error::OutcomeUnknown(
                        "the ledger gave no version; send the same key again".into(),
                    )
                })?;
                Some(Version(header.revision() as u64))
            } else {
                version_found(&response, 0)
            };
            if let Some(version) = committed {
                self.hear_of(version);
                return Ok(committed);
            }
            let head = version_found(&response, 1).unwrap_or_default();
            self.hear_of(head);
            if head.0 < shelf {
                // What a ledger that forgets will do with the other copies cannot be known.
                return Err(Error::OutcomeUnknown(format!(
                    "the ledger has gone back from version {shelf} to {head}; restore its newest copy"
                )));
            }
            if head.0 < shelf + SLACK {
                return Ok(None);
            }
        }
        Err(Error::Unavailable("other appends kept overtaking this one; try again".into()))
    }

    /// A register could yet rise to a version in the future, and a failed test then pass.
    async fn expects_only_the_past(&self, proposal: &Proposal) -> Result<bool> {
        let expected = || proposal.expects.iter().filter_map(|(_, version)| *version);
        // etcd would take version 0 to mean "never set", but no entry has it.
        if expected().any(|version| version.0 == 0) {
            return Ok(false);
        }
        let newest = expected().max().unwrap_or_default();
        Ok(newest.0 <= self.head.load(Ordering::Relaxed) || newest <= self.pin().await?)
    }

    fn transaction(&self, proposal: &Proposal, body: &[u8], shelf: u64, append: Uuid) -> Txn {
        let keys = &self.keys;
        let entry = keys.entry(shelf, append);
        let mut tests = vec![
            Compare::mod_revision(&*entry, Equal, 0),
            Compare::mod_revision(keys.head(), Greater, shelf as i64 - 1),
            Compare::mod_revision(keys.head(), Less, (shelf + SLACK) as i64),
        ];
        tests.extend(proposal.expects.iter().map(|(name, version)| {
            Compare::mod_revision(keys.register(name), Equal, version.unwrap_or_default().0 as i64)
        }));
        let mut writes = vec![TxnOp::put(&*entry, body, None), TxnOp::put(keys.head(), [], None)];
        // etcd refuses a transaction that writes a key twice.
        let sets: BTreeSet<_> = proposal.sets.iter().collect();
        writes.extend(sets.into_iter().map(|name| TxnOp::put(keys.register(name), [], None)));
        let reasons = [
            TxnOp::get(entry, Some(GetOptions::new().with_keys_only())),
            TxnOp::get(keys.head(), None),
        ];
        Txn::new().when(tests).and_then(writes).or_else(reasons)
    }
}

fn unsettled(Unanswered { error, in_doubt }: Unanswered) -> Error {
    if in_doubt {
        Error::OutcomeUnknown(format!("{error}, then send the same key again"))
    } else {
        error
    }
}
