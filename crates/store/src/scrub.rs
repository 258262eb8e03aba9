//! Checking every byte on the disk, a little at a time, so that damage is found while there are
//! still copies to mend it from.

use std::io::{self, ErrorKind};

use crate::Store;
use crate::distrust::is_device_error;
use crate::pack::{Directory, Segment};
use crate::packs::{Contents, PackName, Packs};
use crate::reader::Reader;

/// A step ends with the column that takes it past this.
const STEP_BYTES: u64 = 4 << 20;

/// How far a pass over the disk has come.
#[derive(Default)]
pub(crate) struct Scrub {
    last: Option<PackName>,
    /// What remains of that pack.
    rest: Option<Rest>,
}

struct Rest {
    directory: Directory,
    segment: usize,
    column: usize,
    is_sound: bool,
}

impl Store {
    /// Checks the next few MiB against their checksums, and says how many bytes that was.
    ///
    /// 0 ends a pass over the disk, and the next call begins another. [`Store::lacks`] reports
    /// what was found.
    pub fn scrub(&self) -> u64 {
        let (mut scrub, mut bytes) = (self.scrub.lock(), 0);
        if self.sync_inherited().is_err() {
            return 0;
        }
        while bytes < STEP_BYTES {
            if scrub.rest.is_none() {
                let Some(next) = self.packs.name_after(scrub.last) else { break };
                scrub.last = Some(next);
            }
            let Some(name) = scrub.last else { break };
            // Only the end of a pass may count for nothing.
            bytes += scrub.advance(&self.packs, name, STEP_BYTES - bytes).unwrap_or(0).max(1);
        }
        if bytes == 0 {
            scrub.last = None;
            self.try_faulty_disk();
        }
        bytes
    }
}

impl Scrub {
    /// Checks about `budget_bytes` more of a pack. One that cannot be opened, or that has changed
    /// since it was begun, waits for the next pass.
    fn advance(&mut self, packs: &Packs, name: PackName, budget_bytes: u64) -> io::Result<u64> {
        let rest = self.rest.take();
        let opened = packs.stamp(name).and_then(|_| packs.disk.open(&name.to_string()));
        let mut reader = opened.and_then(Reader::uncached).inspect_err(|cause| {
            if !is_passing(cause) {
                give_up(packs, name, cause);
            }
        })?;
        let mut bytes = 0;
        let mut rest = match rest {
            Some(rest) if packs.note(name, |notes| notes.is_being_scrubbed) == Some(true) => rest,
            Some(_) => return Ok(0),
            None => {
                packs.note(name, |notes| notes.is_being_scrubbed = true);
                let directory = Directory::read(&mut reader, name.signer())
                    .inspect_err(|cause| give_up(packs, name, cause))?;
                packs.note_directory(name, reader.stamp, Ok(&directory));
                bytes = reader
                    .stamp
                    .bytes
                    .saturating_sub(directory.segments.iter().map(Segment::bytes).sum());
                Rest { directory, segment: 0, column: 0, is_sound: true }
            }
        };
        while let Some(segment) = rest.directory.segments.get(rest.segment) {
            let Some(column) = segment.columns.get(rest.column) else {
                conclude(packs, name, segment, rest.is_sound);
                (rest.segment, rest.column, rest.is_sound) = (rest.segment + 1, 0, true);
                continue;
            };
            if bytes >= budget_bytes {
                self.rest = Some(rest);
                return Ok(bytes);
            }
            rest.is_sound &= reader.verify([column]).is_ok();
            rest.column += 1;
            bytes += column.entry.bytes;
        }
        packs.note(name, |notes| {
            notes.is_unchecked &= !std::mem::take(&mut notes.is_being_scrubbed);
            notes.is_on_trust = false;
        });
        Ok(bytes)
    }
}

/// Whether a failure to open a file says more of the process than of the file.
fn is_passing(cause: &io::Error) -> bool {
    use rustix::io::Errno;
    matches!(Errno::from_io_error(cause), Some(Errno::MFILE | Errno::NFILE))
        || cause.kind() == ErrorKind::OutOfMemory
}

fn give_up(packs: &Packs, name: PackName, cause: &io::Error) {
    // A pack that was never whole may be the work of a process that was killed.
    let was_whole = packs.note(name, |notes| matches!(notes.contents, Contents::Segments(_)));
    if was_whole == Some(true) || is_device_error(cause) {
        packs.distrust();
    }
    packs.note(name, |notes| (notes.contents, notes.is_unchecked) = (Contents::Unreadable, false));
}

/// Records a segment's health. A failure to read counts against it, until a later pass succeeds.
fn conclude(packs: &Packs, name: PackName, segment: &Segment, is_sound: bool) {
    let number = segment.number;
    if !is_sound {
        packs.distrust();
        packs.note(name, |notes| notes.damaged.insert(number));
    } else if packs.note(name, |notes| notes.damaged.contains(&number)) == Some(true)
        // The damage may have been seen in the kernel's cache, which is what queries read.
        && packs.read(name).and_then(|(mut cached, _)| cached.verify(&segment.columns)).is_ok()
    {
        packs.note(name, |notes| notes.damaged.remove(&number));
    }
}
