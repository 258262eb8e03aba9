//! Versions: the successive snapshots of the catalogs.

use std::fmt;

use serde::{Deserialize, Serialize};

/// How many entries have changed the catalogs, and the snapshot that they make. After a restore,
/// the count [leaps](crate::Leaps).
///
/// The steward's entries change no answer, and so make no version.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Version(pub u64);

impl fmt::Display for Version {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(out)
    }
}

/// The versions from one to another, both included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename = "packed")]
pub struct Versions {
    /// The first of them.
    pub oldest: Version,
    /// The last of them.
    pub newest: Version,
}

impl Versions {
    /// Just `version`.
    pub fn only(version: Version) -> Self {
        Self { oldest: version, newest: version }
    }

    /// `version`, and all before it.
    pub fn through(version: Version) -> Self {
        Self { oldest: Version(0), newest: version }
    }

    /// Whether there is more than one.
    pub fn is_mixed(self) -> bool {
        self.oldest != self.newest
    }

    /// Whether `version` is among them.
    pub fn contains(self, version: Version) -> bool {
        self.oldest <= version && version <= self.newest
    }

    /// Those that are also among `other`, if any are.
    pub fn shared_with(self, other: Self) -> Option<Self> {
        let (oldest, newest) = (self.oldest.max(other.oldest), self.newest.min(other.newest));
        (oldest <= newest).then_some(Self { oldest, newest })
    }

    /// These, `other`, and all between.
    #[must_use]
    pub fn spanning(self, other: Self) -> Self {
        Self { oldest: self.oldest.min(other.oldest), newest: self.newest.max(other.newest) }
    }
}
