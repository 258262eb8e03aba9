//! The bytes of a member's files: one label, and numbered files of records.
//!
//! A record is a frame and a body. Its checksum is seeded with its ledger, file and offset, so a
//! record is valid in just one place. It also says how much of its file had been synced when it was
//! written, by which damage to earlier records is told from a write that a crash has torn.

use std::io;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::record::{Base, End, Slot, encode_onto};
use crate::tenancy::Tenancy;

pub(super) const LABEL: &str = "label";
const FORMAT: u8 = 1;
const MAGIC: [u8; 4] = *b"\xf5SKL";
/// The magic, the checksum, the body's length, and the synced length of the file.
const FRAME_BYTES: usize = 20;

/// Whose the folder is, and where its log begins.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Label {
    pub(crate) ledger: u64,
    pub(crate) names: Vec<String>,
    pub(crate) place: usize,
    /// The highest epoch that this member has pledged itself to.
    pub(crate) promised: u32,
    /// The turn in which this folder last served.
    pub(crate) tenancy: Option<Tenancy>,
    /// False from when an empty or damaged disk begins to be filled until it has caught up.
    pub(crate) is_whole: bool,
    /// Where the files of an earlier kind of ledger ended when the folder was first labelled.
    pub(crate) inherited: Option<End>,
    pub(crate) base: Base,
    /// Whether a later turn shows this folder to be old. It is stored after the [`Span`].
    #[serde(skip)]
    pub(crate) is_last_turn: bool,
}

/// The files that a label vouches for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Span {
    /// The files with lower numbers are no part of the log.
    pub(super) first: u64,
    /// The log reaches at least this file, if it has any. Nothing in a later one was acknowledged.
    pub(super) last: Option<u64>,
}

pub(super) fn encode_label(label: &Label, span: Span) -> Vec<u8> {
    let mut bytes = encode_onto(&(label, span.first, span.last, label.is_last_turn), vec![FORMAT]);
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    bytes
}

pub(super) fn decode_label(bytes: &[u8]) -> io::Result<(Label, Span)> {
    let checked =
        bytes.split_last_chunk().filter(|(body, sum)| xxh3_64(body) == u64::from_le_bytes(**sum));
    match checked {
        Some(([FORMAT, body @ ..], _)) => {
            let ((label, first), rest): ((Label, _), _) =
                postcard::take_from_bytes(body).map_err(damage)?;
            let (last, is_last_turn) = match rest {
                // The labels of 5727d02d end here. A folder that has served has at least one file.
                // Only a pledge shows there that a later turn was asked for.
                [] => (
                    label.tenancy.filter(|_| label.is_whole).map(|_| first),
                    label.tenancy.is_some_and(|held| label.promised <= held.since.0),
                ),
                _ => postcard::from_bytes(rest).map_err(damage)?,
            };
            Ok((Label { is_last_turn, ..label }, Span { first, last }))
        }
        Some(_) => Err(io::Error::other("a newer Skyweave wrote it; upgrade this one")),
        None => Err(damage("the label fails its checksum")),
    }
}

pub(super) fn damage(what: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what.to_string())
}

pub(super) fn file_name(number: u64) -> String {
    format!("{number:010}.log")
}

pub(super) fn file_number(name: &str) -> Option<u64> {
    name.strip_suffix(".log")?.parse().ok().filter(|number| file_name(*number) == name)
}

/// A file, and how much of it is part of the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Extent {
    pub(super) number: u64,
    pub(super) bytes: usize,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Body {
    /// The first record of a file, which names the file before it.
    Header(Option<Extent>),
    /// If an earlier slot has the same index and differs, this replaces it and all after it.
    Slot(Slot),
    /// It only says that the records before it have been synced.
    Synced,
}

fn checksum(ledger: u64, number: u64, offset: usize, checked: &[u8]) -> [u8; 8] {
    let place = [ledger, number, offset as u64].map(u64::to_le_bytes);
    xxh3_64_with_seed(checked, xxh3_64(place.as_flattened())).to_le_bytes()
}

/// Records that are to be written together, at one offset of one file.
pub(super) struct Batch {
    pub(super) ledger: u64,
    /// The file, and how much of it comes before.
    pub(super) after: Extent,
    pub(super) synced_bytes: usize,
    pub(super) bytes: Vec<u8>,
}

impl Batch {
    pub(super) fn push(&mut self, body: &Body) {
        let start = self.bytes.len();
        self.bytes.extend([0; FRAME_BYTES]);
        self.bytes = encode_onto(body, std::mem::take(&mut self.bytes));
        let record = &mut self.bytes[start..];
        let lengths = [record.len() - FRAME_BYTES, self.synced_bytes];
        let lengths = lengths.map(|bytes| (bytes as u32).to_le_bytes());
        record[12..FRAME_BYTES].copy_from_slice(lengths.as_flattened());
        let sum = checksum(self.ledger, self.after.number, self.after.bytes + start, &record[12..]);
        record[..4].copy_from_slice(&MAGIC);
        record[4..12].copy_from_slice(&sum);
    }
}

/// The bytes of one file, and which file they should be.
#[derive(Clone, Copy)]
pub(super) struct Reader<'a> {
    pub(super) ledger: u64,
    pub(super) number: u64,
    pub(super) bytes: &'a [u8],
}

impl<'a> Reader<'a> {
    /// The body of the valid record at `offset`, and how much had been synced before it.
    fn record_at(self, offset: usize) -> Option<(&'a [u8], usize)> {
        let (sum, rest) = self.bytes.get(offset..)?.strip_prefix(&MAGIC)?.split_first_chunk()?;
        let length = |at: usize| Some(u32::from_le_bytes(*rest.get(at..)?.first_chunk()?) as usize);
        let (checked, synced_bytes) = (rest.get(..8 + length(0)?)?, length(4)?);
        let is_valid = *sum == checksum(self.ledger, self.number, offset, checked);
        (is_valid || planted!(IgnoresChecksums)).then_some((&checked[8..], synced_bytes))
    }

    /// The bodies of the valid records at the front, each with the offset at which it ends.
    pub(super) fn records(self) -> impl Iterator<Item = (&'a [u8], usize)> {
        let mut offset = 0;
        std::iter::from_fn(move || {
            let (body, _) = self.record_at(offset)?;
            offset += FRAME_BYTES + body.len();
            Some((body, offset))
        })
    }

    /// Whether a later record shows that the one at `offset`, which is not valid, had been synced.
    pub(super) fn was_synced(self, offset: usize) -> bool {
        let starts = (offset..self.bytes.len()).filter(|start| self.bytes[*start] == MAGIC[0]);
        starts.filter_map(|start| self.record_at(start)).any(|(_, synced)| synced > offset)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_label_of_5727d02d_is_of_its_last_turn_unless_it_has_pledged_since() {
        let (mut label, span) = decode_label(include_bytes!("folder-of-5727d02d/label")).unwrap();
        assert!(label.is_last_turn);

        label.promised += 1;
        let mut pledged = encode_onto(&(label, span.first), vec![FORMAT]);
        pledged.extend(xxh3_64(&pledged).to_le_bytes());
        assert!(!decode_label(&pledged).unwrap().0.is_last_turn);
    }
}
