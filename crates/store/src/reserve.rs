//! The part of a disk that is kept for the work that frees room.
//!
//! To free part of a segment, the rest must first be written again, and to free part of a pack, so must
//! the rest of the pack. Each of those steps may go further into the reserve than the one before it,
//! so none can use up the room of the next. See journal/1170-room-to-free-room.md.

use std::io::{self, ErrorKind};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::Space;

/// The reserve is a 32nd of a disk, up to this.
const MOST_BYTES: u64 = 256 << 20;

/// A small disk keeps this much, which holds the largest merged segment even when the earlier steps
/// have taken their part. But it keeps no more than it has stored, nor than an eighth of its size.
const WANTED_BYTES: u64 = 64 << 20;

/// Why segments are written, which decides how much of the reserve they may use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    /// They add to what is stored, and leave all of it.
    Adding,
    /// They are a withdrawal's tombstones.
    Withdrawing,
    /// They replace log segments, whose expired rows can be freed only after that.
    Flushing,
    /// They replace other segments, and leave only what a sweep needs.
    Rewriting,
}

/// How much of a disk is free, and how much of that is its reserve.
#[derive(Clone, Copy)]
pub(crate) struct Fill {
    space: Space,
    reserve_bytes: u64,
}

impl Fill {
    /// Only a small disk is asked for its `stored_bytes`.
    pub(crate) fn new(space: Space, stored_bytes: impl FnOnce() -> u64) -> Self {
        let usual = (space.total_bytes / 32).min(MOST_BYTES);
        let wanted = (space.total_bytes / 8).min(WANTED_BYTES);
        let reserve_bytes =
            if usual < wanted { stored_bytes().clamp(usual, wanted) } else { usual };
        Self { space, reserve_bytes }
    }

    fn must_leave_bytes(self, need: Need) -> u64 {
        match need {
            Need::Adding => self.reserve_bytes,
            Need::Withdrawing => self.reserve_bytes / 4 * 3,
            Need::Flushing => self.reserve_bytes / 2,
            Need::Rewriting => self.reserve_bytes / 8,
        }
    }

    /// How much may be written for this `need`.
    pub(crate) fn room_bytes(self, need: Need) -> u64 {
        self.space.free_bytes.saturating_sub(self.must_leave_bytes(need))
    }
}

/// Keeps a disk's writes out of its reserve.
#[derive(Default)]
pub(crate) struct Reserve {
    /// The size of the writes that are under way, which the disk may not show yet.
    promised_bytes: AtomicU64,
    /// The size of the last write that found no room, or 0 if there has been room for it since.
    refused_bytes: AtomicU64,
}

/// Room for one write. Drop it once the write has ended.
pub(crate) struct Promise<'a>(&'a Reserve, u64);

impl Drop for Promise<'_> {
    fn drop(&mut self) {
        self.0.promised_bytes.fetch_sub(self.1, Relaxed);
    }
}

impl Reserve {
    /// Room for `bytes` on the disk that `measure` looks at.
    pub(crate) fn promise(
        &self,
        need: Need,
        bytes: u64,
        measure: impl FnOnce() -> io::Result<Fill>,
    ) -> io::Result<Promise<'_>> {
        // In this order, every earlier write is either counted here or on the disk.
        let others = self.promised_bytes.fetch_add(bytes, Relaxed);
        let (promise, fill) = (Promise(self, bytes), measure()?);
        if fill.space.total_bytes == 0 || others + bytes <= fill.room_bytes(need) {
            return Ok(promise);
        }
        self.refused_bytes.store(bytes.max(1), Relaxed);
        let problem = format!(
            "{bytes} bytes are needed, {} are left, and {} must stay free",
            fill.space.free_bytes.saturating_sub(others),
            fill.must_leave_bytes(need)
        );
        Err(io::Error::new(ErrorKind::StorageFull, problem))
    }

    /// Whether a write has found no room, and a batch of its size still would.
    pub(crate) fn is_short(&self, measure: impl FnOnce() -> io::Result<Fill>) -> bool {
        let bytes = self.refused_bytes.swap(0, Relaxed);
        bytes > 0 && self.promise(Need::Adding, bytes, measure).is_err()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    fn with_free(free_bytes: u64) -> impl Fn() -> io::Result<Fill> {
        move || Ok(Fill::new(Space { total_bytes: 1024 * MIB, free_bytes }, || 900 * MIB))
    }

    #[test]
    fn writes_that_are_under_way_together_stay_out_of_the_reserve() {
        let (reserve, disk) = (Reserve::default(), with_free(WANTED_BYTES + 10 * MIB));
        let first = reserve.promise(Need::Adding, 6 * MIB, &disk).unwrap();
        assert!(reserve.promise(Need::Adding, 6 * MIB, &disk).is_err());
        drop(first);
        assert!(reserve.promise(Need::Adding, 6 * MIB, &disk).is_ok());
    }

    #[test]
    fn tombstones_leave_room_for_the_largest_merged_segment_and_then_for_a_sweep() {
        let room = |need, free_bytes| with_free(free_bytes)().unwrap().room_bytes(need);
        assert_eq!(room(Need::Adding, WANTED_BYTES), 0);
        let left = WANTED_BYTES - room(Need::Withdrawing, WANTED_BYTES);
        assert!(left < WANTED_BYTES);
        assert!((32 * MIB..left - 2 * MIB).contains(&room(Need::Rewriting, left)));
    }
}
