//! The spare: a second copy of an embedded ledger, from which a damaged one is made again.
//!
//! It is a file of records. The first has the ledger's [`Contents`], and each later one what the
//! ledger has gained since. An entry comes here after SQLite has committed it, and before anybody
//! hears of it. So the spare never has an entry that was refused, and lacks none that was
//! acknowledged. Only the holder of SQLite's write lock changes the file.
//!
//! A record is its length, its contents and their checksum, and then a footer: the position and the
//! writer of its last entry, and their checksum. By the last footer, a process finds what the spare
//! lacks without reading the rest. journal/0740-a-spare-of-the-embedded-ledger.md has the alternatives.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use rusqlite::Connection;
use skyweave_error::{Error, Result};
use skyweave_store::hard_links::{is_linked, replace};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::contents::Contents;
use super::failure::Outcome;
use super::writers::writer_at;
use crate::Position;
use crate::witness::Mark;

/// It seeds the checksums, so a spare of another format is simply unsound, and is written anew.
/// It must change whenever the format of the ledger's file does.
const FORMAT: u64 = 1;

const FOOTER_BYTES: usize = 24;

#[derive(Clone)]
pub(super) struct Spare {
    path: PathBuf,
    ledger: PathBuf,
}

impl Spare {
    pub(super) fn of(ledger: &Path) -> Self {
        Self { path: ledger.with_extension("spare"), ledger: ledger.to_owned() }
    }

    pub(super) fn path(&self) -> &Path {
        &self.path
    }

    /// What it has before its first unsound record, and whether that is the whole file.
    pub(super) fn read(&self) -> io::Result<(Contents, bool)> {
        let bytes = fs::read(&self.path)?;
        let (mut contents, mut rest) =
            split_record(&bytes).unwrap_or((Contents::default(), &bytes));
        while let Some((later, after)) = split_record(rest)
            && contents.extend(later)
        {
            rest = after;
        }
        Ok((contents, rest.is_empty()))
    }

    /// The same, for a mending. A last record that was cut short was never acknowledged.
    pub(super) fn read_to_mend(&self) -> Result<Contents> {
        let unusable = |why: &dyn std::fmt::Display| {
            Error::unavailable(format!("cannot use its spare {}: {why}", self.path.display()))
        };
        let end = self.end();
        let (contents, _) = self.read().map_err(|cause| unusable(&cause))?;
        if contents.last_position() < end.map_or(Position(1), |end| end.position) {
            return Err(unusable(&"that is damaged too"));
        }
        Ok(contents)
    }

    /// The entry that it ends in, unless its end is damaged or was cut short.
    pub(super) fn end(&self) -> Option<Mark> {
        let (file, mut footer) = (File::open(&self.path).ok()?, [0; FOOTER_BYTES]);
        let start = file.metadata().ok()?.len().checked_sub(FOOTER_BYTES as u64)?;
        file.read_exact_at(&mut footer, start).ok()?;
        let [position, writer] = [0, 1].map(|word| u64::from_le_bytes(footer.as_chunks().0[word]));
        Some(Mark { position: Position(position), writer }).filter(|&end| footer_of(end) == footer)
    }

    /// Adds what it lacks of the `ledger`, which ends in `head`.
    ///
    /// The inner error says that the spare cannot be written. That fails no write, or else a store on
    /// a full disk could never make room. A check reports it, and the next entry tries again.
    pub(super) fn catch_up(&self, ledger: &Connection, head: Mark) -> Outcome<Result<()>> {
        let end = match self.end() {
            Some(end) if end == head => return Ok(Ok(())),
            Some(end) if end.position < head.position && self.may_be_added_to() => end,
            _ => return self.write_anew(ledger, head),
        };
        let is_own = end.is_by(writer_at(ledger, end.position)?);
        let file = File::options().append(true).open(&self.path);
        // An earlier release keeps no spare, and may have trimmed the entries that this one lacks.
        let (true, Ok(mut file), Ok(later)) = (is_own, file, Contents::after(ledger, end.position))
        else {
            return self.write_anew(ledger, head);
        };
        let mut add = || {
            let before = file.metadata()?.len();
            let added = write_record(&mut file, &later, head).and_then(|()| file.sync_data());
            added.inspect_err(|_| _ = file.set_len(before))
        };
        Ok(add().map_err(|cause| Error::writing(&self.path, &cause)))
    }

    /// Replaces it with a copy of the `ledger`, unless that is damaged. The errors are as above.
    pub(super) fn write_anew(&self, ledger: &Connection, head: Mark) -> Outcome<Result<()>> {
        let contents = Contents::of(ledger)?;
        contents.check_filing()?;
        if head.position == Position(0) {
            return Ok(Ok(()));
        }
        let written = replace(&self.path, &self.ledger, |file| write_record(file, &contents, head));
        Ok(written.map_err(|cause| Error::writing(&self.path, &cause)))
    }

    /// Makes durable what a process wrote that may have been killed before it synced.
    pub(super) fn sync(&self) {
        let _ = File::open(&self.path).and_then(|file| file.sync_data());
    }

    /// No snapshot may share the file, and it must be no more open than the ledger.
    fn may_be_added_to(&self) -> bool {
        let mode = |path: &Path| path.metadata().map_or(0, |file| file.mode() & 0o777);
        !is_linked(&self.path) && mode(&self.path) & !mode(&self.ledger) == 0
    }
}

fn write_record(file: &mut File, contents: &Contents, last: Mark) -> io::Result<()> {
    let mut record = postcard::to_extend(contents, vec![0; 8]).map_err(io::Error::other)?;
    let body_bytes = record.len() as u64 - 8;
    record[..8].copy_from_slice(&body_bytes.to_le_bytes());
    record.extend(checksum(&record[8..]));
    record.extend(footer_of(last));
    file.write_all(&record)
}

/// The sound record that `bytes` begin with, and what follows it.
fn split_record(bytes: &[u8]) -> Option<(Contents, &[u8])> {
    let (length, rest) = bytes.split_first_chunk()?;
    let (body, rest) = rest.split_at_checked(u64::from_le_bytes(*length).try_into().ok()?)?;
    let (_, rest) = rest.split_first_chunk().filter(|(sum, _)| **sum == checksum(body))?;
    Some((postcard::from_bytes(body).ok()?, rest.get(FOOTER_BYTES..)?))
}

fn footer_of(last: Mark) -> Vec<u8> {
    let mut footer = [last.position.0, last.writer].map(u64::to_le_bytes).concat();
    footer.extend(checksum(&footer));
    footer
}

fn checksum(bytes: &[u8]) -> [u8; 8] {
    xxh3_64_with_seed(bytes, FORMAT).to_le_bytes()
}
