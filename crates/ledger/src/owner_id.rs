//! How entries name a catalog or an unfinished load. Its name would not do, for another may take that.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};

use crate::objects::COMPANION_SUFFIX;
use crate::tombstones::TOMBSTONES_SUFFIX;
use crate::{Catalog, Version};

/// A first batch creates both its catalog and the catalog of its objects. This bit tells them apart.
const COMPANION: u64 = 1 << 63;

/// Both may get their first tombstones in one version too, and this tells those from them.
const TOMBSTONES: u64 = 1 << 62;

/// Stands for one catalog or load for ever, by the version that created it. Older ones sort first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct OwnerId(pub u64);

impl OwnerId {
    /// That of the load, or of the catalog other than a companion, which `version` created.
    pub(crate) fn created_at(version: Version) -> Self {
        Self(version.0)
    }
}

impl Ord for OwnerId {
    fn cmp(&self, other: &Self) -> Ordering {
        self.0.rotate_left(2).cmp(&other.0.rotate_left(2))
    }
}

impl PartialOrd for OwnerId {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Catalog {
    /// What entries call it.
    pub fn id(&self) -> OwnerId {
        let hidden = self.name.strip_suffix(TOMBSTONES_SUFFIX);
        let is_companion = hidden.unwrap_or(&self.name).ends_with(COMPANION_SUFFIX);
        let companion = if is_companion { COMPANION } else { 0 };
        OwnerId(self.created.0 | companion | hidden.map_or(0, |_| TOMBSTONES))
    }
}
