//! A member's folder: how far its Raft log goes, and whether it may vote.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use prost::Message;
use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result};

/// Where a Raft log ends. Raft calls the greater of two the more up to date.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Position {
    pub(super) term: u64,
    pub(super) index: u64,
}

pub(super) struct Disk {
    folder: PathBuf,
}

impl Disk {
    pub(super) fn at(folder: &Path) -> Result<Self> {
        fs::create_dir_all(folder).map_err(|cause| Error::writing(folder, &cause))?;
        Ok(Self { folder: folder.to_owned() })
    }

    pub(super) fn data(&self) -> PathBuf {
        self.folder.join("etcd")
    }

    /// Present from a wipe until the member has its vote.
    fn learner_mark(&self) -> PathBuf {
        self.folder.join("learner")
    }

    pub(super) fn wipe(&self) -> Result<()> {
        let wipe = || {
            File::create(self.learner_mark())?;
            File::open(&self.folder)?.sync_all()?;
            unless_absent(fs::remove_dir_all(self.data()))
        };
        wipe().map_err(|cause| Error::writing(&self.folder, &cause))
    }

    pub(super) fn mark_voter(&self) -> Result<()> {
        let mark = || {
            unless_absent(fs::remove_file(self.learner_mark()))?;
            File::open(&self.folder)?.sync_all()
        };
        mark().map_err(|cause| Error::writing(&self.folder, &cause))
    }

    /// Where the log ends, or `None` if this disk has no vote in any ledger.
    pub(super) fn position(&self) -> Result<Option<Position>> {
        if self.learner_mark().exists() {
            return Ok(None);
        }
        let log = self.data().join("member/wal");
        let end = unless_absent(end_of_log(&log)).map_err(|cause| {
            Error::Unavailable(format!(
                "cannot read {} ({cause}); check the disk, or replace it with an empty one",
                log.display()
            ))
        })?;
        // Term 1 holds only the list of founders: no leader was ever elected.
        Ok(Some(end).filter(|end| end.term > 1))
    }
}

fn unless_absent<T: Default>(outcome: io::Result<T>) -> io::Result<T> {
    match outcome {
        Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(T::default()),
        outcome => outcome,
    }
}

/// Reads etcd's write-ahead log, since etcd itself tells nothing until it has voted.
fn end_of_log(folder: &Path) -> io::Result<Position> {
    let mut files =
        fs::read_dir(folder)?.map(|file| Ok(file?.path())).collect::<io::Result<Vec<_>>>()?;
    files.retain(|file| file.extension().is_some_and(|extension| extension == "wal"));
    files.sort();
    let (mut entry, mut snapshot) = (Position::default(), Position::default());
    // The last file may have been begun just now, and hold no entry yet.
    for file in &files[files.len().saturating_sub(2)..] {
        let bytes = fs::read(file)?;
        let mut rest = &bytes[..];
        while let Some(Record { kind, data }) = next_record(&mut rest) {
            if kind == ENTRY
                && let Ok(Entry { term, index }) = Entry::decode(&*data)
            {
                entry = Position { term, index };
            } else if kind == SNAPSHOT
                && let Ok(Snapshot { term, index }) = Snapshot::decode(&*data)
            {
                snapshot = Position { term, index };
            }
        }
    }
    Ok(entry.max(snapshot))
}

/// A frame is a 56-bit length, a byte that counts the padding, a record and the padding. The log
/// ends at zeros or at a torn frame.
fn next_record(rest: &mut &[u8]) -> Option<Record> {
    let header = u64::from_le_bytes(rest.split_off(..8)?.try_into().ok()?);
    let (length, padding) = ((header << 8 >> 8) as usize, (header >> 56 & 7) as usize);
    let frame = rest.split_off(..length + padding).filter(|_| length > 0)?;
    Record::decode(&frame[..length]).ok()
}

const ENTRY: i64 = 2;
const SNAPSHOT: i64 = 5;

#[derive(Message)]
struct Record {
    #[prost(int64, tag = 1)]
    kind: i64,
    #[prost(bytes, tag = 3)]
    data: Vec<u8>,
}

#[derive(Message)]
struct Entry {
    #[prost(uint64, tag = 2)]
    term: u64,
    #[prost(uint64, tag = 3)]
    index: u64,
}

#[derive(Message)]
struct Snapshot {
    #[prost(uint64, tag = 1)]
    index: u64,
    #[prost(uint64, tag = 2)]
    term: u64,
}
