//! Believing nothing of a disk that has once failed to give back what it was given.
//!
//! A disk may take every write and return none. So after its first failure, a new pack counts only
//! when it has been read back from the device. If that fails the write fails, and so the copy goes
//! to another node.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use arrow::array::UInt64Array;
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use crate::pack::{Directory, is_damage};
use crate::packs::{PackName, Packs};
use crate::reader::Reader;
use crate::{DiskCondition, Epoch, NewSegment, Packing, StagingId, Store, nameless};

/// A trial pack has this many numbers, which fill several blocks of any disk.
const TRIAL_ROWS: u64 = 8192;

#[derive(Default)]
pub(crate) struct Distrust {
    has_failed: AtomicBool,
    /// Whether the disk may have a [list of sound packs](crate::vouching).
    pub(crate) has_vouched: AtomicBool,
    /// Why the last pack could not be read back, if it could not.
    fault: Mutex<Option<String>>,
}

/// Whether a failure to read speaks against the disk, and not just of the process or of a missing file.
pub(crate) fn blames_disk(cause: &io::Error) -> bool {
    is_damage(cause) || is_device_error(cause)
}

/// File systems and drivers have many words for a failure. So every error of the system counts, but for
/// those that speak of a lack of room, of a file's name, or of this process.
pub(crate) fn is_device_error(cause: &io::Error) -> bool {
    use libc::{EAGAIN, EDQUOT, EEXIST, EFBIG, EINTR, EMFILE, ENFILE, ENOENT, ENOMEM, ENOSPC};
    let others = [ENOSPC, EDQUOT, EFBIG, ENOENT, EEXIST, EMFILE, ENFILE, ENOMEM, EINTR, EAGAIN];
    cause.raw_os_error().is_some_and(|code| !others.contains(&code))
}

impl Packs {
    /// Takes note that the disk has failed. What was taken on trust until now has to be scrubbed.
    pub(crate) fn distrust(&self) {
        if !self.distrust.has_failed.swap(true, SeqCst) {
            self.uncheck_unread();
            self.disavow();
        }
    }

    pub(crate) fn is_trusted(&self) -> bool {
        !self.distrust.has_failed.load(SeqCst)
    }

    /// Succeeds if the device has all of a pack that was just written.
    pub(crate) fn read_back(&self, name: PackName) -> io::Result<()> {
        let read = || {
            let mut reader = Reader::uncached(self.disk.open(&name.to_string())?)?;
            let directory = Directory::read(&mut reader, name.signer())?;
            directory.segments.iter().try_for_each(|segment| reader.verify(&segment.columns))
        };
        let outcome = read();
        if outcome.as_ref().err().is_none_or(blames_disk) {
            *self.distrust.fault.lock() = outcome.as_ref().err().map(ToString::to_string);
        }
        outcome.map_err(|cause| io::Error::other(format!("it cannot be read back: {cause}")))
    }
}

impl Store {
    /// As [`DiskCondition::now`], but a disk that does not give back what is written is faulty too.
    pub fn condition(&self) -> DiskCondition {
        let (now, folder) = (DiskCondition::now(), self.packs.disk.path().display());
        match &*self.packs.distrust.fault.lock() {
            Some(cause) if now.fault().is_none() => DiskCondition::Faulty(format!(
                "cannot read back what is written to {folder} ({cause}); check the disk"
            )),
            _ => now,
        }
    }

    /// Sees whether such a disk has recovered, for nobody else may have anything to write to it.
    pub(crate) fn try_faulty_disk(&self) {
        if self.packs.distrust.fault.lock().is_none() {
            return;
        }
        let noise = (0..TRIAL_ROWS).map(|row| xxh3_64(&row.to_le_bytes()));
        let Ok(rows) = nameless(vec![Arc::new(UInt64Array::from_iter_values(noise))]) else {
            return;
        };
        let (name, rows) = (
            self.packs.fresh_name(StagingId::fresh(), 0..=0, Epoch(0)),
            NewSegment::Rows(rows, Packing::Quick),
        );
        // It is never published, and so is garbage at once.
        let _ = self.packs.drafts().write(name, |pack| pack.encode(0, &rows));
    }
}
