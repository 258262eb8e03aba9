//! How entries name a catalog or an unfinished load. Its name would not do, for another may take that.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};

use super::objects::COMPANION_SUFFIX;
use super::{Catalog, Version};

/// A first batch creates both its catalog and the catalog of its objects. This bit tells them apart.
const COMPANION: u64 = 1 << 63;

/// Stands for one catalog or load for ever, by the version that created it. Older ones sort first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct OwnerId(pub(crate) u64);

impl OwnerId {
    /// That of the load, or of the catalog other than a companion, which `version` created.
    pub(crate) fn created_at(version: Version) -> Self {
        Self(version.0)
    }
}

impl Ord for OwnerId {
    fn cmp(&self, other: &Self) -> Ordering {
        self.0.rotate_left(1).cmp(&other.0.rotate_left(1))
    }
}

impl PartialOrd for OwnerId {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Catalog {
    /// What entries call it.
    pub(crate) fn id(&self) -> OwnerId {
        match self.name.ends_with(COMPANION_SUFFIX) {
            true => OwnerId(self.created.0 | COMPANION),
            false => OwnerId::created_at(self.created),
        }
    }
}
