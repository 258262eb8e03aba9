//! Checking every byte on the disk, a little at a time, so that damage is found while there are
//! still copies to mend it from.

use std::io::{self, ErrorKind};

use crate::distrust::is_device_error;
use crate::pack::{Directory, Segment};
use crate::packs::{Contents, Notes, PackName, Packs};
use crate::reader::Reader;
use crate::{Stamp, Store};

/// A step ends with the column that takes it past this.
const STEP_BYTES: u64 = 4 << 20;

/// How far a pass over the disk has come: the pack that it is reading, or last read.
pub(crate) type Scrub = Option<PackCheck>;

/// How far the check of one pack has come.
pub struct PackCheck {
    name: PackName,
    rest: Option<Rest>,
}

/// What remains of a pack.
struct Rest {
    stamp: Stamp,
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
        while bytes < STEP_BYTES {
            if !scrub.as_ref().is_some_and(PackCheck::is_under_way) {
                let last = scrub.as_ref().map(|check| check.name);
                let Some(next) = self.packs.name_after(last) else { break };
                *scrub = Some(PackCheck::of(next));
            }
            let Some(check) = &mut *scrub else { break };
            // Only the end of a pass may count for nothing.
            bytes += check.advance(&self.packs, STEP_BYTES - bytes).unwrap_or(0).max(1);
        }
        if bytes == 0 {
            *scrub = None;
            self.try_faulty_disk();
        }
        bytes
    }

    /// A check for each pack that is unchecked. They need not wait for a pass, or for each other.
    pub fn due_checks(&self) -> Vec<PackCheck> {
        self.packs.unchecked_names().into_iter().map(PackCheck::of).collect()
    }

    /// Makes all of those checks, and says how many bytes they could not check. A file that has
    /// changed meanwhile does not count, for another process is still writing it.
    pub fn check_unchecked(&self) -> u64 {
        let check = |mut check: PackCheck| {
            let before = self.packs.note(check.name, |notes| notes.stamp)?;
            while check.step(self) > 0 && check.is_under_way() {}
            let left = |notes: &mut Notes| notes.is_unchecked && notes.stamp == before;
            self.packs.note(check.name, left)?.then_some(before.bytes)
        };
        self.due_checks().into_iter().filter_map(check).sum()
    }
}

impl PackCheck {
    fn of(name: PackName) -> Self {
        Self { name, rest: None }
    }

    /// Checks the next few MiB of the pack, and says how many bytes that was.
    pub fn step(&mut self, store: &Store) -> u64 {
        self.advance(&store.packs, STEP_BYTES).unwrap_or(0)
    }

    /// Whether the last step left some of the pack for the next.
    pub fn is_under_way(&self) -> bool {
        self.rest.is_some()
    }

    /// Checks about `budget_bytes` more of the pack. One that cannot be opened or synced, or that has
    /// changed since it was begun, waits for the next pass.
    fn advance(&mut self, packs: &Packs, budget_bytes: u64) -> io::Result<u64> {
        let (name, rest) = (self.name, self.rest.take());
        let opened = packs.stamp(name).and_then(|_| packs.disk.open(&name.to_string()));
        let mut reader = opened.and_then(Reader::uncached).inspect_err(|cause| {
            if !is_passing(cause) {
                give_up(packs, name, cause);
            }
        })?;
        let mut bytes = 0;
        let mut rest = match rest {
            Some(rest) if rest.stamp != reader.stamp => return Ok(0),
            Some(rest) if packs.note(name, |notes| notes.is_being_scrubbed) == Some(true) => rest,
            Some(_) => return Ok(0),
            None => {
                // An embedded store makes no repairs, and so relies only on packs that their writers synced.
                if !packs.disk.is_shared() {
                    packs.sync_if_found(name)?;
                }
                packs.note(name, |notes| notes.is_being_scrubbed = true);
                let directory = Directory::read(&mut reader, name.signer())
                    .inspect_err(|cause| give_up(packs, name, cause))?;
                packs.note_directory(name, reader.stamp, Ok(&directory));
                bytes = reader
                    .stamp
                    .bytes
                    .saturating_sub(directory.segments.iter().map(Segment::bytes).sum());
                Rest { stamp: reader.stamp, directory, segment: 0, column: 0, is_sound: true }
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
