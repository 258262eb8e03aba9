//! etcd's write-ahead log: checking it to its end, and keeping its entries.
//!
//! A frame is a 56-bit length, a byte that counts the padding, a record and the padding. Each record
//! bears the checksum of all the data so far.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufReader, Read};
use std::path::Path;

use crc32c::crc32c_append;
use prost::Message;

use super::replay::Transaction;
use super::{damage, require};

const IDENTITY: i64 = 1;
const ENTRY: i64 = 2;
const STATE: i64 = 3;
const CHECKSUM: i64 = 4;
const SNAPSHOT: i64 = 5;

/// etcd refuses a longer frame.
const MOST_FRAME_BYTES: u64 = 10 << 20;
const SECTOR_BYTES: u64 = 512;

/// Members' ids are 64 random bits, and terms count up from 1. This lies between them.
const MOST_TERM: u64 = 1 << 28;

/// A place in a Raft log. Of two logs, Raft calls the one with the greater end more up to date.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Message)]
pub(super) struct Position {
    #[prost(uint64, tag = 2)]
    pub(super) term: u64,
    #[prost(uint64, tag = 1)]
    pub(super) index: u64,
}

/// Whose log it is. Both numbers are drawn when a ledger is founded, and never change.
#[derive(Clone, Copy, PartialEq, Eq, Message)]
pub(super) struct Identity {
    #[prost(uint64, tag = 1)]
    pub(super) member: u64,
    #[prost(uint64, tag = 2)]
    pub(super) ledger: u64,
}

/// What has been read of a log.
#[derive(Default)]
pub(super) struct Summary {
    pub(super) identity: Option<Identity>,
    checksum: u32,
    last_entry: Position,
    /// Every entry from this index to the last is here.
    unbroken_from: u64,
    pub(super) committed_index: u64,
    snapshots: Vec<Position>,
    /// The entries before this index may have been overruled by another member's database.
    pub(super) applied_from: u64,
    /// The term and the request of each entry, by its index.
    pub(super) requests: BTreeMap<u64, (u64, Transaction)>,
}

impl Summary {
    /// The newest snapshot that is known to be committed.
    fn newest_snapshot(&self) -> Position {
        let committed = |snapshot: &Position| snapshot.index <= self.committed_index;
        self.snapshots.iter().copied().filter(committed).max().unwrap_or_default()
    }

    /// The snapshots that etcd could start from, newest first. Any but the newest will do only if
    /// the log has every entry since.
    pub(super) fn bases(&self) -> Vec<Position> {
        let newest = self.newest_snapshot();
        let reaches = |base: &Position| {
            *base < newest && self.unbroken_from <= base.index + 1 && newest <= self.last_entry
        };
        [newest].into_iter().chain(self.snapshots.iter().rev().copied().filter(reaches)).collect()
    }

    pub(super) fn end(&self) -> Position {
        self.last_entry.max(self.newest_snapshot())
    }

    /// A copy of another member's database starts with no entries, and gets them only from a leader.
    pub(super) fn has_entries(&self) -> bool {
        self.last_entry.index > 0
    }

    pub(super) fn read(&mut self, folder: &Path) -> io::Result<()> {
        let mut files =
            fs::read_dir(folder)?.map(|file| Ok(file?.path())).collect::<io::Result<Vec<_>>>()?;
        files.retain(|file| file.extension().is_some_and(|extension| extension == "wal"));
        files.sort();
        files.iter().try_for_each(|file| self.read_file(file))?;
        require(!self.snapshots.is_empty(), "the log has lost its beginning")
    }

    /// Stops at zeros or at a torn write. If the file goes on, the next one's checksum will tell.
    fn read_file(&mut self, path: &Path) -> io::Result<()> {
        let mut file = BufReader::with_capacity(1 << 16, File::open(path)?);
        let (mut frame, mut offset, mut place) = (Vec::new(), 0, 0);
        let mut fill = |frame: &mut Vec<u8>, bytes: u64| {
            frame.clear();
            file.by_ref().take(bytes).read_to_end(frame).map(|read| read as u64 == bytes)
        };
        while fill(&mut frame, 8)? {
            let header = frame.iter().rev().fold(0, |header, byte| header << 8 | u64::from(*byte));
            let (length, padding) = (header << 8 >> 8, (header >> 56 & 7) * (header >> 63));
            require(length + padding < MOST_FRAME_BYTES, "a record of the log is too long")?;
            if header == 0 || !fill(&mut frame, length + padding)? {
                break;
            }
            match self.verified(&frame[..length as usize]) {
                Some(record) => self.note(&record, place)?,
                None if is_torn(&frame, offset + 8) => break,
                None => return Err(damage("a record of the log fails its checksum")),
            }
            offset += 8 + length + padding;
            place += 1;
        }
        Ok(())
    }

    fn verified(&mut self, bytes: &[u8]) -> Option<Record> {
        let record = Record::decode(bytes).ok()?;
        // The oldest file that is kept says what the checksum was when it was begun.
        let is_first = record.kind == CHECKSUM && self.identity.is_none();
        let checksum = crc32c_append(self.checksum, &record.data);
        (is_first || checksum == record.checksum).then(|| {
            self.checksum = record.checksum;
            record
        })
    }

    /// No checksum covers a record's kind, so each must look like its kind and be in a `place` for it.
    fn note(&mut self, Record { kind, data, .. }: &Record, place: usize) -> io::Result<()> {
        let misfit = "a record of the log is not of the kind that it claims";
        match (*kind, place) {
            (CHECKSUM, 0) => {}
            (IDENTITY, 1) => self.identity = Some(Identity::decode(&**data)?),
            (ENTRY, 2..) => {
                let Entry { kind, term, index, request } = Entry::decode(&**data)?;
                // An entry has its term where a state has the member that was voted for.
                require((1..=MOST_TERM).contains(&term), misfit)?;
                let snapshot_index = self.snapshots.last().map_or(0, |snapshot| snapshot.index);
                let next = self.last_entry.index.max(snapshot_index) + 1;
                let is_first = self.last_entry.index == 0;
                require(is_first || index <= next, "an entry of the log is missing")?;
                if is_first || index > self.last_entry.index + 1 {
                    self.unbroken_from = index;
                }
                self.last_entry = Position { term, index };
                // A leader's entry replaces one with the same index, and all after that.
                self.requests.split_off(&index);
                let request = Transaction::of(if kind == 0 { &request } else { &[] });
                self.requests.insert(index, (term, request));
            }
            (STATE, 2..) => {
                let State { vote, committed_index, .. } = State::decode(&**data)?;
                require(!(1..=MOST_TERM).contains(&vote), misfit)?;
                self.committed_index = committed_index;
            }
            (SNAPSHOT, 2..) => {
                let snapshot = Position::decode(&**data)?;
                if self.requests.get(&snapshot.index).is_none_or(|own| own.0 != snapshot.term) {
                    self.applied_from = self.applied_from.max(snapshot.index.saturating_add(1));
                }
                self.snapshots.push(snapshot);
            }
            _ => return Err(damage(misfit)),
        }
        Ok(())
    }
}

/// Whether some sector of a frame was never written, as when the power fails before a sync.
fn is_torn(frame: &[u8], offset: u64) -> bool {
    let first_bytes = (SECTOR_BYTES - offset % SECTOR_BYTES) as usize;
    let (first, rest) = frame.split_at(first_bytes.min(frame.len()));
    let mut sectors = rest.chunks(SECTOR_BYTES as usize).chain([first]);
    sectors.any(|sector| !sector.is_empty() && sector.iter().all(|byte| *byte == 0))
}

#[derive(Message)]
struct Record {
    #[prost(int64, tag = 1)]
    kind: i64,
    #[prost(uint32, tag = 2)]
    checksum: u32,
    #[prost(bytes, tag = 3)]
    data: Vec<u8>,
}

#[derive(Message)]
struct Entry {
    /// It is 0 unless the entry changes the list of members.
    #[prost(int64, tag = 1)]
    kind: i64,
    #[prost(uint64, tag = 2)]
    term: u64,
    #[prost(uint64, tag = 3)]
    index: u64,
    #[prost(bytes, tag = 4)]
    request: Vec<u8>,
}

#[derive(Message)]
struct State {
    #[prost(uint64, tag = 1)]
    term: u64,
    #[prost(uint64, tag = 2)]
    vote: u64,
    #[prost(uint64, tag = 3)]
    committed_index: u64,
}
