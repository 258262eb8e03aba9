//! etcd's snapshot files, which say from which place the log is needed.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use crc32c::crc32c;
use prost::Message;

use super::log::Position;
use super::{damage, require};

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
