//! The objects that have been merged into others, by which readers correct the ids of detections.
//!
//! No detection is rewritten. So each stays in its batch, goes when that is retracted, and still has
//! its old object in older versions. See journal/0921-merging-objects.md.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skyweave_error::{Result, invalid};

use crate::{Catalog, OwnerId, Version};

/// Every gateway keeps them all, and sends them with each request that reads the column of objects.
pub const MOST_MERGES: usize = 1_000_000;

/// One object that was merged into another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename = "packed")]
pub struct Merge {
    /// The id that went.
    pub duplicate: i64,
    /// The first version without it.
    pub at: Version,
    /// The id that its detections have from then on.
    pub kept: i64,
}

/// The merges that one version of a catalog shows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Merges {
    /// The catalog.
    pub owner: OwnerId,
    /// Which of its columns has the objects.
    pub column: usize,
    /// None that came after this version counts.
    pub through: Version,
    /// All the catalog's, in order.
    pub all: Arc<[Merge]>,
}

impl Merges {
    /// What has become of the object that a row of `version` was stored with. A merge changes only
    /// older rows, for its duplicate's id may be seeded again.
    pub fn follow(&self, mut id: i64, mut version: Version) -> i64 {
        loop {
            let next = self.all.partition_point(|it| (it.duplicate, it.at) <= (id, version));
            match self.all.get(next).filter(|it| it.duplicate == id && it.at <= self.through) {
                Some(merge) => (id, version) = (merge.kept, merge.at),
                None => return id,
            }
        }
    }
}

impl Catalog {
    /// The merges that its rows show at `version`, unless there can be none.
    pub fn merges_by(&self, version: Version) -> Option<Merges> {
        let notes = &self.objects;
        let column = (!notes.merges.is_empty()).then(|| self.layout.column_of_objects());
        let (through, all) = (version.min(notes.last_merged), notes.merges.clone());
        Some(Merges { owner: self.id(), column: column??, through, all })
    }

    /// Succeeds if it can remember so many more.
    pub(crate) fn check_room_for_merges(&self, count: usize) -> Result<()> {
        if self.objects.merges.len() + count <= MOST_MERGES {
            return Ok(());
        }
        Err(invalid!(
            "a catalog can have {MOST_MERGES} merged objects in all; export '{}' and its objects, and load them into a new catalog",
            self.name
        ))
    }

    /// Notes that each of the `pairs` of a duplicate and a kept object was merged `at` this version.
    pub(crate) fn add_merges(&mut self, pairs: &[(i64, i64)], at: Version) {
        let new = pairs.iter().map(|&(duplicate, kept)| Merge { duplicate, at, kept });
        let mut all = Vec::from_iter(self.objects.merges.iter().copied().chain(new));
        all.sort();
        (self.objects.merges, self.objects.last_merged) = (all.into(), at);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_row_follows_only_the_merges_between_its_own_version_and_the_one_that_is_read() {
        let merge = |(duplicate, at, kept)| Merge { duplicate, at: Version(at), kept };
        // The id 1 is seeded again between versions 5 and 9.
        let all: Arc<[_]> = [(1, 5, 2), (1, 9, 7), (2, 6, 3), (3, 4, 8)].map(merge).into();
        let at = |through| Merges {
            owner: OwnerId(1),
            column: 0,
            through: Version(through),
            all: all.clone(),
        };
        assert_eq!([4, 5, 6, 9].map(|read| at(read).follow(1, Version(2))), [1, 2, 3, 3]);
        assert_eq!([8, 9].map(|read| at(read).follow(1, Version(7))), [1, 7]);
    }
}
