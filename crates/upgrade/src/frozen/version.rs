//! Versions: the successive snapshots of the catalogs.

use serde::{Deserialize, Serialize};

/// How many entries have changed the catalogs, and the snapshot that they make. After a restore,
/// the count leaps.
///
/// The steward's entries change no answer, and so make no version.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub(crate) struct Version(pub(crate) u64);

/// The versions from one to another, both included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Versions {
    /// The first of them.
    pub(crate) oldest: Version,
    /// The last of them.
    pub(crate) newest: Version,
}

impl Versions {
    /// Just `version`.
    pub(crate) fn only(version: Version) -> Self {
        Self { oldest: version, newest: version }
    }

    /// Whether there is more than one.
    pub(crate) fn is_mixed(self) -> bool {
        self.oldest != self.newest
    }

    /// Whether `version` is among them.
    pub(crate) fn contains(self, version: Version) -> bool {
        self.oldest <= version && version <= self.newest
    }
}
