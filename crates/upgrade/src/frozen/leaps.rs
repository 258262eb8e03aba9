//! The numbers that restores have leapt over, so that no version's number is ever used twice.
//!
//! A store goes on after its back-up, and people keep those versions' numbers: in a paper, or as the
//! place of a consumer. A restored store cannot know how many there were. So its new versions go on
//! from the time of the restore in microseconds, which rises far faster than any store's versions do.

use super::Result;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::{Version, require};

/// For each restore in a store's past, the back-up's version and the number that it went on from.
///
/// The second is another name for the first, so that the version before any change is one less.
/// Back-ups hold this, so to change it is to change their format.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Leaps(OrdMap<Version, Version>);

impl Leaps {
    /// The version that the next change after `latest` makes.
    pub(crate) fn after(&self, latest: Version) -> Version {
        Version(self.landing(latest).0 + 1)
    }

    /// Refuses a `version` that has been leapt over.
    pub(crate) fn check_not_lost(&self, version: Version) -> Result<()> {
        let gap = self.0.range(..version).next_back().filter(|(_, landing)| version < **landing);
        require(gap.is_none())
    }

    fn landing(&self, version: Version) -> Version {
        self.0.get(&version).map_or(version, |&landing| landing.max(version))
    }
}
