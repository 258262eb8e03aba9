//! Digests of etcd's database. It has no checksums, so only another member's can show it damaged.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::path::Path;

use prost::Message;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{bolt, damage, require};

/// Digests are kept at this many multiples of each power of two, counting back from the newest
/// revision. A member that is `n` revisions behind then shares one within `n / 16` of its own newest.
const MULTIPLES: u64 = 32;

/// For some revisions, a digest of all the keys and values as they then stood.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Digests(pub(crate) Vec<(u64, u64)>);

impl Digests {
    /// Whether, at some revision, two of `all` agree and these agree with none but themselves.
    pub(crate) fn are_outvoted(&self, all: &[&Self]) -> bool {
        self.0.iter().any(|(revision, own)| {
            let at_revision = all.iter().flat_map(|other| &other.0).filter(|at| at.0 == *revision);
            let digests: Vec<_> = at_revision.map(|(_, digest)| digest).collect();
            let votes = |digest| digests.iter().filter(|other| **other == digest).count();
            votes(own) == 1 && digests.iter().any(|digest| votes(digest) > 1)
        })
    }
}

#[derive(Default)]
pub(super) struct Database {
    /// The last entry of the log that it reflects.
    pub(super) applied_index: u64,
    pub(super) etcd_version: String,
    pub(super) digests: Digests,
    pub(super) members: Vec<Listed>,
}

/// One of the ledger's members, as the database has it.
#[derive(Deserialize)]
pub(super) struct Listed {
    pub(super) id: u64,
    #[serde(rename = "peerURLs")]
    pub(super) peer_urls: Vec<String>,
}

impl Database {
    pub(super) fn read(path: &Path) -> io::Result<Self> {
        let (mut database, mut history) = (Self::default(), History::default());
        let (mut compacting, mut compacted) = (0, 0);
        bolt::walk(path, &mut |bucket, key, value| {
            match (bucket, key) {
                (b"key", _) => history.add(key, value)?,
                (b"meta", b"consistent_index") => database.applied_index = leading_number(value)?,
                (b"meta", b"scheduledCompactRev") => compacting = leading_number(value)?,
                (b"meta", b"finishedCompactRev") => compacted = leading_number(value)?,
                (b"cluster", _) => database.etcd_version = String::from_utf8_lossy(value).into(),
                (b"members", _) => database.members.extend(serde_json::from_slice(value).ok()),
                _ => {}
            }
            Ok(())
        })?;
        let newest = history.digests.keys().copied().next_back().unwrap_or(0).max(compacted);
        // Otherwise its revision would step back (etcd#17780).
        require((compacted..=newest).contains(&compacting), "a compaction was cut short")?;
        let mut revisions: Vec<_> = (0..u64::BITS)
            .flat_map(|power| (0..MULTIPLES).map(move |back| (power, back)))
            .filter_map(|(power, back)| Some((newest >> power).checked_sub(back)? << power))
            .filter(|revision| *revision >= compacting)
            .collect();
        revisions.sort_unstable();
        revisions.dedup();
        let at = |revision| history.digests.range(..=revision).next_back().map_or(0, |at| *at.1);
        database.digests.0 = revisions.into_iter().map(|each| (each, at(each))).collect();
        Ok(database)
    }
}

/// The digest is a sum over the live keys, so compacting the dead ones does not change it.
#[derive(Default)]
struct History {
    live: HashMap<u64, u64>,
    sum: u64,
    digests: BTreeMap<u64, u64>,
}

impl History {
    /// A change is filed under its revision, with a final `t` if it is a deletion.
    fn add(&mut self, filed_under: &[u8], change: &[u8]) -> io::Result<()> {
        let key = xxh3_64(&Change::decode(change)?.key);
        let hash = match filed_under.get(17..) {
            Some(b"") => xxh3_64_with_seed(change, xxh3_64(filed_under)),
            Some(b"t") => 0,
            _ => return Err(damage("a revision in the database is malformed")),
        };
        let replaced = self.live.insert(key, hash).unwrap_or(0);
        self.sum = self.sum.wrapping_add(hash).wrapping_sub(replaced);
        self.digests.insert(leading_number(filed_under)?, self.sum);
        Ok(())
    }
}

fn leading_number(bytes: &[u8]) -> io::Result<u64> {
    let number = bytes.first_chunk().map(|bytes| u64::from_be_bytes(*bytes));
    number.ok_or_else(|| damage("a number in the database is cut short"))
}

/// Every field is named, so that what etcd would fail to parse fails here.
#[derive(Message)]
struct Change {
    #[prost(bytes, tag = 1)]
    key: Vec<u8>,
    #[prost(int64, tag = 2)]
    created: i64,
    #[prost(int64, tag = 3)]
    modified: i64,
    #[prost(int64, tag = 4)]
    version: i64,
    #[prost(bytes, tag = 5)]
    value: Vec<u8>,
    #[prost(int64, tag = 6)]
    lease: i64,
}
