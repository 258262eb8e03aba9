//! The value stored for an entry: the entry itself, or the hashes of its chunks if it is large.

use etcd_client::{Compare, CompareOp, GetOptions, Txn, TxnOp};
use ring::digest::{SHA256, SHA256_OUTPUT_LEN, digest};
use skyweave_error::{Error, Result};

use super::EtcdLog;
use super::members::deadline;
use crate::Version;

/// Bounds the size of a page of entries.
const MOST_INLINE_BYTES: usize = 64 << 10;
/// Well within etcd's 1.5 MiB for a request, and small enough not to hold up other commits.
const CHUNK_BYTES: usize = 256 << 10;

const INLINE: u8 = 0;
const CHUNKED: u8 = 1;

impl EtcdLog {
    /// Stores the chunks of `entry`, if it needs any, and returns its body.
    pub(super) async fn pack(&self, entry: &[u8]) -> Result<Vec<u8>> {
        if entry.len() <= MOST_INLINE_BYTES {
            return Ok([&[INLINE], entry].concat());
        }
        let mut body = vec![CHUNKED];
        for chunk in entry.chunks(CHUNK_BYTES) {
            let hash = digest(&SHA256, chunk);
            let key = self.keys.chunk(hash.as_ref());
            let absent = Compare::mod_revision(&*key, CompareOp::Equal, 0);
            let store = Txn::new().when([absent]).and_then([TxnOp::put(key, chunk, None)]);
            self.members.transact(&store, deadline()).await?;
            body.extend(hash.as_ref());
        }
        Ok(body)
    }

    /// The entry of this `version`, given its body.
    pub(super) async fn unpack(&self, version: Version, body: &[u8]) -> Result<Vec<u8>> {
        let unreadable = |why| Error::Unavailable(format!("entry {version} of the ledger {why}"));
        let hashes = match body {
            [INLINE, entry @ ..] => return Ok(entry.to_vec()),
            [CHUNKED, hashes @ ..] => hashes,
            _ => return Err(unreadable("is in an unknown format; upgrade Skyweave")),
        };
        let mut entry = Vec::new();
        for hash in hashes.chunks(SHA256_OUTPUT_LEN) {
            let key = self.keys.chunk(hash);
            let found = self.members.get(key.as_bytes(), GetOptions::new(), version).await?;
            match found.kvs().first().map(|pair| pair.value()) {
                Some(chunk) if digest(&SHA256, chunk).as_ref() == hash => entry.extend(chunk),
                _ => return Err(unreadable("is damaged; restore the ledger from a copy")),
            }
        }
        Ok(entry)
    }
}
