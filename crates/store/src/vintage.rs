//! Knowing for how long a checksum's verdict on mapped bytes still stands.
//!
//! Mapped bytes can change in two ways: someone writes to the file, or the kernel drops a page and
//! later reads it back from a disk that has rotted. The first changes the file's stamp, and the
//! second is a major fault. While neither has happened, a column need not be checked again.

use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, UNIX_EPOCH};

use nix::sys::resource::{UsageWho, getrusage};

/// A file system's clock is coarse, so a write may follow another this closely and leave no trace.
const SETTLING: Duration = Duration::from_millis(100);

/// Which file this is, and when it last changed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Stamp {
    inode: u64,
    bytes: u64,
    changed: Duration,
}

/// A span of time in which no byte of a file with one stamp can have changed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Vintage {
    major_faults: i64,
}

impl Stamp {
    pub(crate) fn of(file: &Metadata) -> Self {
        let changed = Duration::new(file.ctime().max(0) as u64, file.ctime_nsec() as u32);
        Self { inode: file.ino(), bytes: file.size(), changed }
    }

    /// The present vintage, or none if the file is too newly written for a verdict to be kept.
    pub(crate) fn vintage(self) -> Option<Vintage> {
        (UNIX_EPOCH + self.changed).elapsed().ok().filter(|age| *age >= SETTLING)?;
        Some(Vintage { major_faults: getrusage(UsageWho::RUSAGE_SELF).ok()?.major_page_faults() })
    }
}
