//! Finding Skyweave's log among etcd's keys.
//!
//! | key, under a prefix | value |
//! |---|---|
//! | `head` | nothing. Every append wrote it |
//! | `entries/...` | an entry, or the name of its blob. The revision that wrote it is its position |
//! | `manifest` | the newest checkpoint's position, and the name of its blob |
//! | `chunks/BLOB/NUMBER` | a part of a blob |
//! | `pin`, `claims/...`, `revoked/...` | nothing that is moved |

use std::io;

use serde::Deserialize;
use serde::de::DeserializeOwned;
use skyweave_consensus::Stretch;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use super::database::Keys;
use super::replay::{Put, Transaction};
use super::{damage, require};

/// The first byte of a value says which of these it is.
const INLINE: u8 = 0;
const BLOB: u8 = 2;
const MANIFEST: u8 = 3;

const NAMES: [&str; 3] = ["head", "manifest", "pin"];
const FOLDERS: [&str; 4] = ["entries/", "chunks/", "claims/", "revoked/"];
/// A member wrote this key, which is under no prefix, before it took a copy.
const BARRIER: &[u8] = b"skyweave-launcher/barrier";

#[derive(Deserialize)]
struct Blob {
    name: String,
    chunks: usize,
    checksum: u128,
}

/// The keys of one cluster.
pub(super) struct Layout<'a> {
    keys: &'a Keys,
    prefix: &'a [u8],
}

impl<'a> Layout<'a> {
    /// Fails if there is any key that this cluster would not have written.
    pub(super) fn of(keys: &'a Keys) -> io::Result<Self> {
        let heads = keys.keys().filter_map(|key| key.strip_suffix(b"/head"));
        // Damage may make a second head, but only a second cluster has entries beside it.
        let clusters = heads.map(|prefix| Self { keys, prefix });
        let mut clusters = clusters.filter(|cluster| cluster.entries().next().is_some());
        let Some(layout) = clusters.next() else {
            let is_unused = keys.keys().all(|key| key == BARRIER || key.ends_with(b"/pin"));
            require(is_unused, "the log has lost its head")?;
            return Ok(Self { keys, prefix: b"" });
        };
        if clusters.next().is_some() {
            return Err(io::Error::other(
                "several clusters share this etcd; back each up with the old build, and restore it",
            ));
        }
        let names = NAMES.map(|name| layout.key(name));
        let folders = FOLDERS.map(|folder| layout.key(folder));
        let is_known = |key: &Vec<u8>| {
            key == BARRIER
                || names.contains(key)
                || folders.iter().any(|folder| key.starts_with(folder))
        };
        require(keys.keys().all(is_known), "the database has a key of no known kind")?;
        Ok(layout)
    }

    fn key(&self, name: &str) -> Vec<u8> {
        [self.prefix, b"/", name.as_bytes()].concat()
    }

    pub(super) fn entries(&self) -> impl Iterator<Item = (&'a Vec<u8>, &'a (Vec<u8>, u64))> {
        self.keys.range(self.key("entries/")..self.key("entries0"))
    }

    /// The entry that `request` appends, if it is an append.
    pub(super) fn entry_in<'b>(&self, request: &'b Transaction) -> Option<&'b Put> {
        let folder = self.key("entries/");
        request.puts().find(|put| put.key.starts_with(&folder))
    }

    fn manifest(&self) -> io::Result<Option<(u64, Blob)>> {
        self.keys.get(&self.key("manifest")).map(|(value, _)| decode(MANIFEST, value)).transpose()
    }

    /// The position of the newest checkpoint, or 0.
    pub(super) fn folded(&self) -> io::Result<u64> {
        Ok(self.manifest()?.map_or(0, |(position, _)| position))
    }

    fn join(&self, Blob { name, chunks, checksum }: Blob) -> io::Result<Vec<u8>> {
        let chunk = |number| self.keys.get(&self.key(&format!("chunks/{name}/{number:08x}")));
        let parts = (0..chunks).map_while(chunk).map(|(part, _)| &part[..]);
        let bytes = Vec::from_iter(parts).concat();
        require(xxh3_128(&bytes) == checksum, "a large value fails its checksum").map(|()| bytes)
    }

    /// The newest checkpoint, and the entries after it.
    pub(super) fn stretch(&self) -> io::Result<Stretch> {
        let (mut stretch, folded) = (Stretch::default(), self.folded()?);
        if let Some((position, blob)) = self.manifest()? {
            // No checksum covers the manifest, but a state has its own position after its format.
            let state = self.join(blob)?;
            let own = state.get(1..).and_then(|fields| postcard::from_bytes(fields).ok());
            require(own == Some(position), "the checkpoint is out of place")?;
            stretch.checkpoint = Some((position, state));
        }
        for (_, (value, position)) in self.entries().filter(|(_, (_, at))| *at > folded) {
            let entry = match &value[..] {
                [INLINE, entry @ ..] => entry.to_vec(),
                _ => self.join(decode(BLOB, value)?)?,
            };
            let sealed = entry.split_last_chunk();
            let is_sound = sealed.is_some_and(|(body, sum)| xxh3_64(body).to_le_bytes() == *sum);
            require(is_sound, "an entry fails its checksum")?;
            stretch.entries.push((*position, entry));
        }
        stretch.entries.sort_unstable_by_key(|(position, _)| *position);
        let last = stretch.entries.last().map_or(folded, |(position, _)| *position);
        let head = self.keys.get(&self.key("head")).map_or(0, |(_, position)| *position);
        require(last == head, "the log does not end at its head").map(|()| stretch)
    }
}

fn decode<T: DeserializeOwned>(kind: u8, value: &[u8]) -> io::Result<T> {
    let decoded = value.strip_prefix(&[kind]).and_then(|rest| postcard::from_bytes(rest).ok());
    decoded.ok_or_else(|| damage("a value in the database cannot be read"))
}
