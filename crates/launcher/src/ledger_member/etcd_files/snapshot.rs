//! etcd's snapshot files, which say who the members were at some place in the log.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use crc32c::crc32c;
use etcd_client::Member;
use prost::Message;
use serde_json::{Map, Value, json};

use super::{Position, damage, require, write_durably};

/// The one of `bases` that etcd will start from, which is the first that exists. etcd never syncs a
/// new snapshot's name, so a loss of power can take it from every member at once.
pub(super) fn find(folder: &Path, bases: &[Position]) -> io::Result<Position> {
    for &base in bases {
        if base.index == 0 {
            return Ok(base);
        }
        if path(folder, base).try_exists()? {
            let Sealed { checksum, snapshot } = Sealed::decode(&*fs::read(path(folder, base))?)?;
            let is_sound = !snapshot.is_empty() && crc32c(&snapshot) == checksum;
            return require(is_sound, "a snapshot fails its checksum").map(|()| base);
        }
    }
    Err(damage("a snapshot is missing"))
}

pub(super) fn create(
    folder: &Path,
    position: Position,
    members: &[Member],
    etcd_version: &str,
) -> io::Result<()> {
    let mut root = json!({ "Path": "/", "Children": {} });
    insert(&mut root, "1", json!({ "Children": {} }));
    if !etcd_version.is_empty() {
        insert(&mut root, "0/version", json!({ "Value": etcd_version }));
    }
    for member in members {
        for (name, value) in [
            ("raftAttributes", json!({ "peerURLs": member.peer_urls() })),
            ("attributes", json!({ "name": member.name(), "clientURLs": member.client_urls() })),
        ] {
            let path = format!("0/members/{:x}/{name}", member.id());
            insert(&mut root, &path, json!({ "Value": value.to_string() }));
        }
    }
    let voters = Voters { ids: members.iter().map(Member::id).collect() };
    let place = Place { voters: Some(voters), index: position.index, term: position.term };
    let tree = json!({ "Root": root }).to_string();
    let snapshot = Snapshot { tree, place: Some(place) }.encode_to_vec();
    let sealed = Sealed { checksum: crc32c(&snapshot), snapshot };
    write_durably(&path(folder, position), &sealed.encode_to_vec())
}

/// Adds `node` to the tree in which etcd keeps its own settings. Each node there knows its path.
fn insert(mut parent: &mut Value, path: &str, node: Value) {
    let mut so_far = String::new();
    for name in path.split('/') {
        so_far = format!("{so_far}/{name}");
        parent = &mut parent["Children"][name];
        parent["Path"] = json!(so_far);
    }
    for (field, value) in node.as_object().unwrap_or(&Map::new()) {
        parent[field] = value.clone();
    }
}

fn path(folder: &Path, Position { term, index }: Position) -> PathBuf {
    folder.join(format!("{term:016x}-{index:016x}.snap"))
}

#[derive(Message)]
struct Sealed {
    #[prost(uint32, tag = 1)]
    checksum: u32,
    #[prost(bytes, tag = 2)]
    snapshot: Vec<u8>,
}

#[derive(Message)]
struct Snapshot {
    #[prost(string, tag = 1)]
    tree: String,
    #[prost(message, tag = 2)]
    place: Option<Place>,
}

#[derive(Message)]
struct Place {
    #[prost(message, tag = 1)]
    voters: Option<Voters>,
    #[prost(uint64, tag = 2)]
    index: u64,
    #[prost(uint64, tag = 3)]
    term: u64,
}

#[derive(Message)]
struct Voters {
    #[prost(uint64, repeated, packed = "false", tag = 1)]
    ids: Vec<u64>,
}
