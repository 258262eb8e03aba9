//! The names of clusters, disks and epochs, and of segments, which are the same on every disk.

use std::cell::RefCell;
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use uuid::Uuid;

thread_local! {
    static SOURCE: RefCell<Option<Box<dyn FnMut() -> u128>>> = RefCell::default();
}

/// An id that has never been used.
pub fn fresh_id() -> Uuid {
    let drawn = SOURCE.with_borrow_mut(|source| source.as_mut().map(|draw| draw()));
    drawn.map_or_else(Uuid::new_v4, Uuid::from_u128)
}

/// Makes this thread's ids the same in every run, for a simulation. `source` must never repeat.
pub fn draw_ids_from(source: impl FnMut() -> u128 + 'static) {
    SOURCE.set(Some(Box::new(source)));
}

/// A time by the cluster's own reckoning. A store only compares them.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Epoch(pub u64);

impl fmt::Display for Epoch {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(out)
    }
}

/// A cluster's identity, which keeps its disks from serving another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterId(pub Uuid);

impl ClusterId {
    /// An id that has never been used.
    pub fn fresh() -> Self {
        Self(fresh_id())
    }
}

impl fmt::Display for ClusterId {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.simple().fmt(out)
    }
}

/// A store's identity. A folder that is wiped while it is closed comes back as another disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DiskId(pub Uuid);

/// One attempt to store a batch. A second attempt has another id, so the two never mix.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StagingId(Uuid);

impl StagingId {
    /// An id that has never been used.
    pub fn fresh() -> Self {
        Self(fresh_id())
    }

    /// The same, with a `mark` of up to 56 bits that can be read back. It is a UUID of version 8,
    /// which leaves its layout to its maker, and has 66 random bits.
    pub fn marked(mark: u64) -> Self {
        let mut bytes = fresh_id().into_bytes();
        bytes[..6].copy_from_slice(&mark.to_be_bytes()[2..]);
        bytes[7] = (mark >> 48) as u8;
        Self(uuid::Builder::from_custom_bytes(bytes).into_uuid())
    }

    /// Its mark, or 0 if it has none.
    pub fn mark(self) -> u64 {
        let is_marked = self.0.get_version() == Some(uuid::Version::Custom);
        let (bits, _) = self.0.as_u64_pair();
        if is_marked { bits >> 16 | (bits & 0xff) << 48 } else { 0 }
    }

    /// The segment with this `number`.
    pub const fn segment(self, number: u32) -> SegmentId {
        SegmentId { staging: self, number }
    }
}

impl fmt::Display for StagingId {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.simple().fmt(out)
    }
}

impl FromStr for StagingId {
    type Err = uuid::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.parse().map(Self)
    }
}

/// A segment: the rows of one batch for one cell, margin included, in order of key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename = "packed")]
pub struct SegmentId {
    /// The attempt that made it.
    pub staging: StagingId,
    /// Which of that attempt's segments it is.
    pub number: u32,
}

impl SegmentId {
    /// No segment's id sorts before this.
    pub const LOWEST: Self = StagingId(Uuid::nil()).segment(0);
}

impl fmt::Display for SegmentId {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{}-{}", self.staging, self.number)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mark_holds_any_version_of_a_restored_store() {
        for mark in [0, 1, 1 << 48, (1 << 53) - 1] {
            assert_eq!(StagingId::marked(mark).mark(), mark);
        }
    }
}
