//! etcd's keys, as its database has them, and digests by which members can compare theirs.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;

use prost::Message;
use serde::Deserialize;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{bolt, damage, require};

/// Digests are given at this many multiples of each power of two, counting back from the newest
/// revision. A member that is `n` revisions behind then shares one within `n / 16` of its own newest.
const MULTIPLES: u64 = 32;

/// Each key's value, and the revision that wrote it.
pub(super) type Keys = BTreeMap<Vec<u8>, (Vec<u8>, u64)>;

#[derive(Default)]
pub(super) struct Database {
    /// The last entry of the log that the file reflects.
    pub(super) applied_index: u64,
    pub(super) members: Vec<Listed>,
    pub(super) keys: Keys,
    pub(super) revision: u64,
    /// What was overwritten before this revision may have been forgotten.
    compacted: u64,
    /// A sum over the live keys, which compacting the dead ones does not change.
    sum: u64,
    sums: BTreeMap<u64, u64>,
}

/// One of the ledger's members, as the database has it.
#[derive(Deserialize)]
pub(super) struct Listed {
    pub(super) id: u64,
    #[serde(default)]
    pub(super) name: String,
}

impl Database {
    pub(super) fn read(path: &Path) -> io::Result<Self> {
        let (mut database, mut finished) = (Self::default(), 0);
        bolt::walk(path, &mut |bucket, key, value| {
            match (bucket, key) {
                (b"key", _) => database.add(key, value)?,
                (b"meta", b"consistent_index") => database.applied_index = leading_number(value)?,
                (b"meta", b"scheduledCompactRev") => database.compacted = leading_number(value)?,
                (b"meta", b"finishedCompactRev") => finished = leading_number(value)?,
                (b"members", _) => database.members.extend(serde_json::from_slice(value).ok()),
                _ => {}
            }
            Ok(())
        })?;
        // An empty etcd is at revision 1.
        database.revision = database.revision.max(finished).max(1);
        // Otherwise its revision would step back (etcd#17780).
        let is_whole = (finished..=database.revision).contains(&database.compacted);
        require(is_whole, "a compaction was cut short")?;
        let kept_after = database.compacted.max(1);
        let kept = database.sums.range(kept_after + 1..).count() as u64;
        require(kept_after + kept == database.revision, "the database lacks a revision")?;
        Ok(database)
    }

    /// A change is filed under its revision, with a final `t` if it is a deletion.
    fn add(&mut self, filed_under: &[u8], change: &[u8]) -> io::Result<()> {
        let (Change { key, written, value }, revision) =
            (Change::decode(change)?, leading_number(filed_under)?);
        match filed_under.get(17..) {
            Some(b"") if written == revision => self.set(key, Some(value), revision),
            Some(b"t") => self.set(key, None, revision),
            _ => return Err(damage("a revision in the database is malformed")),
        }
        Ok(())
    }

    /// Writes a key, or deletes it, as a part of `revision`.
    pub(super) fn set(&mut self, key: Vec<u8>, value: Option<Vec<u8>>, revision: u64) {
        let hash = |(value, revision): &(Vec<u8>, u64)| {
            xxh3_64_with_seed(value, xxh3_64_with_seed(&key, *revision))
        };
        let (old, new) = (self.keys.remove(&key), value.map(|value| (value, revision)));
        let [old_hash, new_hash] = [&old, &new].map(|held| held.as_ref().map_or(0, hash));
        self.sum = self.sum.wrapping_sub(old_hash).wrapping_add(new_hash);
        self.keys.extend(new.map(|new| (key, new)));
        self.sums.insert(revision, self.sum);
        self.revision = revision;
    }

    /// For some revisions, a digest of all the keys and values as they then stood.
    pub(super) fn digests(&self) -> Vec<(u64, u64)> {
        let mut revisions: Vec<_> = (0..u64::BITS)
            .flat_map(|power| (0..MULTIPLES).map(move |back| (power, back)))
            .filter_map(|(power, back)| Some((self.revision >> power).checked_sub(back)? << power))
            .filter(|revision| *revision >= self.compacted)
            .collect();
        revisions.sort_unstable();
        revisions.dedup();
        let at = |revision| self.sums.range(..=revision).next_back().map_or(0, |at| *at.1);
        revisions.into_iter().map(|each| (each, at(each))).collect()
    }
}

fn leading_number(bytes: &[u8]) -> io::Result<u64> {
    let number = bytes.first_chunk().map(|bytes| u64::from_be_bytes(*bytes));
    number.ok_or_else(|| damage("a number in the database is cut short"))
}

#[derive(Message)]
struct Change {
    #[prost(bytes, tag = 1)]
    key: Vec<u8>,
    /// The revision again, unless it is a deletion.
    #[prost(uint64, tag = 3)]
    written: u64,
    #[prost(bytes, tag = 5)]
    value: Vec<u8>,
}
