//! Finding Skyweave's log among etcd's keys.
//!
//! | key, under a prefix | value |
//! |---|---|
//! | `head` | nothing. Every append wrote it |
//! | `entries/...` | an entry, or the name of its blob. The revision that wrote it is its position |
//! | `manifest` | the newest checkpoint's position, and the name of its blob |
//! | `chunks/BLOB/NUMBER` | a part of a blob |

use std::io;

use serde::Deserialize;
use serde::de::DeserializeOwned;
use skyweave_consensus::Stretch;
use xxhash_rust::xxh3::xxh3_128;

use super::database::Keys;
use super::{damage, require};

/// The first byte of a value says which of these it is.
const INLINE: u8 = 0;
const BLOB: u8 = 2;
const MANIFEST: u8 = 3;

#[derive(Deserialize)]
struct Blob {
    name: String,
    chunks: usize,
    checksum: u128,
}

/// The newest checkpoint, and the entries after it.
pub(super) fn find(keys: &Keys) -> io::Result<Stretch> {
    let heads = keys.iter().filter_map(|(key, (_, at))| Some((key.strip_suffix(b"/head")?, *at)));
    let (prefix, head) = match Vec::from_iter(heads)[..] {
        [only] => only,
        [] => {
            let has_entries =
                keys.keys().any(|key| key.windows(9).any(|part| part == b"/entries/"));
            return require(!has_entries, "the log has lost its head").map(|()| Stretch::default());
        }
        _ => {
            return Err(io::Error::other(
                "several clusters share this etcd; back each up with the old build, and restore it",
            ));
        }
    };
    let key = |name: &str| [prefix, b"/", name.as_bytes()].concat();
    let join = |Blob { name, chunks, checksum }| {
        let chunk = |number| keys.get(&key(&format!("chunks/{name}/{number:08x}")));
        let parts = (0..chunks).map_while(chunk).map(|(part, _)| &part[..]);
        let bytes = Vec::from_iter(parts).concat();
        require(xxh3_128(&bytes) == checksum, "a large value fails its checksum").map(|()| bytes)
    };

    let mut stretch = Stretch::default();
    if let Some((manifest, _)) = keys.get(&key("manifest")) {
        let (position, blob): (u64, Blob) = decode(MANIFEST, manifest)?;
        stretch.checkpoint = Some((position, join(blob)?));
    }
    let folded = stretch.checkpoint.as_ref().map_or(0, |(position, _)| *position);
    for (_, (value, position)) in keys.range(key("entries/")..key("entries0")) {
        match &value[..] {
            _ if *position <= folded => {}
            [INLINE, entry @ ..] => stretch.entries.push((*position, entry.to_vec())),
            _ => stretch.entries.push((*position, join(decode(BLOB, value)?)?)),
        }
    }
    stretch.entries.sort_unstable_by_key(|(position, _)| *position);
    let last = stretch.entries.last().map_or(folded, |(position, _)| *position);
    require(last == head, "the log does not end at its head").map(|()| stretch)
}

fn decode<T: DeserializeOwned>(kind: u8, value: &[u8]) -> io::Result<T> {
    let decoded = value.strip_prefix(&[kind]).and_then(|rest| postcard::from_bytes(rest).ok());
    decoded.ok_or_else(|| damage("a value in the database cannot be read"))
}
