//! Values too large for one key, which are stored in chunks: large entries, and checkpoints.
//!
//! A blob shares no chunk. It begins with a key called its *claim*, and is named for the revision
//! that staked it, so a late copy of that request can only begin another, empty, blob.
//!
//! Each chunk, and at last the transaction that publishes the blob, is written only if the claim is
//! untouched, and publishing rewrites the claim. So a claim no newer than the trimmed part of the
//! log belongs to a trimmed entry, an outdated checkpoint or an upload that two folds have
//! overtaken. Revoking it is safe in each case, since the upload can then never be published.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result};
use tokio::time::{Instant, sleep};
use xxhash_rust::xxh3::Xxh3;

use super::EtcdLog;
use super::protocol::{Operation, Pair, Range, Test, Transaction};
use super::read::Interruption;
use crate::Position;

/// How a blob is stored. Other commits wait while the leader sends a chunk to all the members.
#[derive(Clone, Copy)]
pub(super) struct Haste {
    chunk_bytes: usize,
    /// After each chunk, it rests this many times as long as that took.
    rest: u32,
}

impl Haste {
    /// Somebody is waiting for it. Its chunks are well within etcd's 1.5 MiB for a request.
    pub(super) const OF_AN_ENTRY: Self = Self { chunk_bytes: 256 << 10, rest: 0 };
    /// A small machine sends such a chunk to four others in 4 ms.
    pub(super) const OF_A_CHECKPOINT: Self = Self { chunk_bytes: 64 << 10, rest: 2 };
}

const LONGEST_REST: Duration = Duration::from_millis(100);

/// How to find a blob and check it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Blob {
    name: String,
    chunks: usize,
    checksum: u128,
}

/// A blob that is stored, and not yet published.
pub(super) struct Upload {
    pub(super) blob: Blob,
    claim: Test,
}

impl Upload {
    /// Makes `transaction` the one that publishes this blob.
    pub(super) fn publish_in(&self, transaction: &mut Transaction) {
        transaction.tests.push(self.claim.clone());
        let (key, value) = (self.claim.key.clone(), self.blob.name.clone().into());
        transaction.then.push(Operation::Put { key, value });
    }
}

/// The name of the blob that a claim is for. A rewritten claim holds it as its value.
pub(super) fn name_in(claim: &Pair) -> String {
    match &claim.value[..] {
        [] => format!("{:016x}", claim.revision),
        name => String::from_utf8_lossy(name).into_owned(),
    }
}

impl EtcdLog {
    /// Stores `bytes`, or returns `None` if a fold revokes their claim meanwhile.
    pub(super) async fn upload(&self, bytes: &[u8], haste: Haste) -> Result<Option<Upload>> {
        let key = self.keys.claims() + &self.new_name();
        let stake = Transaction {
            tests: vec![Test::written_at(&key, 0)],
            then: vec![Operation::touch(&key), Operation::get(&key)],
            otherwise: vec![Operation::get(&key)],
        };
        let answer = self.members.transact(&stake).await?;
        let staked =
            answer.first(0).ok_or_else(|| Error::internal("the ledger mislaid a claim"))?;
        let (name, claim) = (name_in(staked), Test::written_at(&key, staked.revision));
        let mut checksum = Xxh3::new();
        for (number, chunk) in bytes.chunks(haste.chunk_bytes).enumerate() {
            let began = Instant::now();
            checksum.update(chunk);
            let put = Operation::Put { key: self.keys.chunk(&name, number), value: chunk.into() };
            let store =
                Transaction { tests: vec![claim.clone()], then: vec![put], otherwise: Vec::new() };
            if !self.members.transact(&store).await?.passed {
                return Ok(None);
            }
            if haste.rest > 0 {
                sleep(LONGEST_REST.min(began.elapsed() * haste.rest)).await;
            }
        }
        let chunks = bytes.len().div_ceil(haste.chunk_bytes);
        Ok(Some(Upload { blob: Blob { name, chunks, checksum: checksum.digest128() }, claim }))
    }

    /// The bytes of a blob, given the revision that `published` it.
    pub(super) async fn download(
        &self,
        blob: &Blob,
        published: u64,
    ) -> Result<Vec<u8>, Interruption> {
        let (mut bytes, mut checksum) = (Vec::new(), Xxh3::new());
        for number in 0..blob.chunks {
            let chunk = Range::key(&self.keys.chunk(&blob.name, number));
            let page = self.page_after(Position(published - 1), chunk, published).await?;
            let Some(chunk) = page.pairs.first() else { break };
            checksum.update(&chunk.value);
            bytes.extend(&chunk.value);
        }
        if checksum.digest128() != blob.checksum {
            return Err(Interruption::Failed(Error::Unavailable(format!(
                "what the ledger stored at revision {published} is damaged; restore it from a copy"
            ))));
        }
        Ok(bytes)
    }
}
