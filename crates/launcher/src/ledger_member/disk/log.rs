//! etcd's write-ahead log: checking it to its end, and beginning a new one.
//!
//! A frame is a 56-bit length, a byte that counts the padding, a record and the padding. Each record
//! bears the checksum of all the data so far.

use std::fs::{self, File};
use std::io::{self, BufReader, Read};
use std::path::Path;

use crc32c::crc32c_append;
use prost::Message;
use serde::{Deserialize, Serialize};

use super::{damage, require, write_durably};

const IDENTITY: i64 = 1;
const ENTRY: i64 = 2;
const STATE: i64 = 3;
const CHECKSUM: i64 = 4;
const SNAPSHOT: i64 = 5;

/// etcd refuses a longer frame.
const MOST_FRAME_BYTES: u64 = 10 << 20;
const SECTOR_BYTES: u64 = 512;

/// A place in a Raft log. Of two logs, Raft calls the one with the greater end more up to date.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Message)]
pub(crate) struct Position {
    #[prost(uint64, tag = 2)]
    pub(crate) term: u64,
    #[prost(uint64, tag = 1)]
    pub(crate) index: u64,
}

/// Whose log it is. Both numbers are drawn when a ledger is founded, and never change.
#[derive(Clone, Copy, Message)]
pub(crate) struct Identity {
    #[prost(uint64, tag = 1)]
    pub(crate) member: u64,
    #[prost(uint64, tag = 2)]
    pub(crate) ledger: u64,
}

/// What has been read of a log.
#[derive(Default)]
pub(super) struct Summary {
    pub(super) identity: Option<Identity>,
    checksum: u32,
    last_entry: Position,
    committed_index: u64,
    snapshots: Vec<Position>,
}

impl Summary {
    /// The snapshot that etcd will start from.
    pub(super) fn base(&self) -> Position {
        let committed = |snapshot: &Position| snapshot.index <= self.committed_index;
        self.snapshots.iter().copied().filter(committed).max().unwrap_or_default()
    }

    pub(super) fn end(&self) -> Position {
        self.last_entry.max(self.base())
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
        let (mut frame, mut offset) = (Vec::new(), 0);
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
                Some(record) => self.note(&record)?,
                None if is_torn(&frame, offset + 8) => break,
                None => return Err(damage("a record of the log fails its checksum")),
            }
            offset += 8 + length + padding;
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

    fn note(&mut self, Record { kind, data, .. }: &Record) -> io::Result<()> {
        match *kind {
            IDENTITY => self.identity = Some(Identity::decode(&**data)?),
            ENTRY => {
                let Entry { term, index } = Entry::decode(&**data)?;
                // No checksum covers a record's kind, so an entry can vanish.
                let snapshot_index = self.snapshots.last().map_or(0, |snapshot| snapshot.index);
                let next = self.last_entry.index.max(snapshot_index) + 1;
                let is_first = self.last_entry.index == 0;
                require(is_first || index <= next, "an entry of the log is missing")?;
                self.last_entry = Position { term, index };
            }
            STATE => self.committed_index = State::decode(&**data)?.committed_index,
            SNAPSHOT => self.snapshots.push(Position::decode(&**data)?),
            _ => require(*kind == CHECKSUM, "a record of the log is of no known kind")?,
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

/// Writes a log that holds nothing but a snapshot at `position`.
pub(super) fn create(folder: &Path, identity: Identity, position: Position) -> io::Result<()> {
    let state = State { term: position.term, committed_index: position.index };
    let (mut bytes, mut checksum) = (Vec::new(), 0);
    for (kind, data) in [
        (CHECKSUM, Vec::new()),
        (IDENTITY, identity.encode_to_vec()),
        (SNAPSHOT, position.encode_to_vec()),
        (STATE, state.encode_to_vec()),
    ] {
        checksum = crc32c_append(checksum, &data);
        let record = Record { kind, checksum, data }.encode_to_vec();
        let padding = record.len().next_multiple_of(8) - record.len();
        let padding_byte = if padding == 0 { 0 } else { 0x80 | padding as u64 };
        bytes.extend((record.len() as u64 | padding_byte << 56).to_le_bytes());
        bytes.extend(record);
        bytes.resize(bytes.len() + padding, 0);
    }
    write_durably(&folder.join(format!("{0:016x}-{0:016x}.wal", 0)), &bytes)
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
    #[prost(uint64, tag = 2)]
    term: u64,
    #[prost(uint64, tag = 3)]
    index: u64,
}

#[derive(Message)]
struct State {
    #[prost(uint64, tag = 1)]
    term: u64,
    #[prost(uint64, tag = 3)]
    committed_index: u64,
}
