//! The objects that have been merged into others, by which readers correct the ids of detections.
//!
//! A merge rewrites no detection. So each stays in its batch, goes when that is retracted, and still has
//! its old object in older versions. See journal/0921-merging-objects.md.
//!
//! Once many merges have expired, they are *due*. The steward then rewrites every older segment with
//! the ids that those leave, and the ledger forgets them.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array};
use arrow::datatypes::Int64Type;
use serde::{Deserialize, Serialize};
use skyweave_error::{Result, invalid};

use crate::{Catalog, Catalogs, OwnerId, Segment, Version};

/// Every gateway keeps them all, and sends them with each request that reads the column of objects.
pub const MOST_MERGES: usize = 1_000_000;

/// To forget any takes a rewrite of the whole catalog, so that waits until so many have expired.
const FEWEST_FORGOTTEN: usize = MOST_MERGES / 4;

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
    /// The segment that is read has those up to this version in its stored ids already.
    #[serde(default)]
    pub applied: Version,
}

impl Merges {
    /// What has become of the objects with these `ids`, given the `version` of each row.
    pub fn corrected(&self, ids: &ArrayRef, version: impl Fn(usize) -> Version) -> ArrayRef {
        // A segment may be from before the column had any value, or its type.
        let Some(stored) = ids.as_primitive_opt::<Int64Type>() else { return ids.clone() };
        let kept = |(row, &id)| self.follow(id, version(row).max(self.applied));
        let kept = stored.values().iter().enumerate().map(kept).collect();
        Arc::new(Int64Array::new(kept, stored.nulls().cloned()))
    }

    /// What has become of the object that a row of `version` was stored with. A merge changes only
    /// older rows, for its duplicate's id may be seeded again.
    fn follow(&self, mut id: i64, mut version: Version) -> i64 {
        loop {
            let next = self.all.partition_point(|it| (it.duplicate, it.at) <= (id, version));
            match self.all.get(next).filter(|it| it.duplicate == id && it.at <= self.through) {
                Some(merge) => (id, version) = (merge.kept, merge.at),
                None => return id,
            }
        }
    }
}

impl Segment {
    /// Whether any merge up to `version` may change the objects that its rows are stored with.
    pub fn lacks_merges_through(&self, version: Version) -> bool {
        self.versions.oldest.max(self.merged_through) < version
    }
}

impl Catalogs {
    /// Forgets the merges of the catalog `owner` that are due, if its segments have them all.
    pub(crate) fn forget_merges(&mut self, owner: OwnerId) {
        if self.with_id(owner).is_some_and(|catalog| catalog.objects.merges_due.is_some()) {
            self.by_creation[&owner].forget_merges();
        }
    }
}

impl Catalog {
    /// The last version of the merges that are being written into its segments, if any are.
    pub fn merges_due(&self) -> Option<Version> {
        self.objects.merges_due
    }

    /// Notes that nothing can ask for the versions before `horizon`, so that the merges up to it may go.
    pub(crate) fn expire_merges(&mut self, horizon: Version) {
        let notes = &mut self.objects;
        if notes.merges_due.is_none() && notes.merges.len() >= FEWEST_FORGOTTEN {
            let expired = notes.merges.iter().filter(|merge| merge.at <= horizon).count();
            notes.merges_due = (expired >= FEWEST_FORGOTTEN).then_some(horizon);
        }
        self.forget_merges();
    }

    fn forget_merges(&mut self) {
        let (notes, segments) = (&mut self.objects, &self.segments);
        let is_done = |due: &mut Version| !segments.iter().any(|of| of.lacks_merges_through(*due));
        if let Some(due) = notes.merges_due.take_if(is_done) {
            notes.merges = notes.merges.iter().filter(|merge| merge.at > due).copied().collect();
        }
    }

    /// The merges that its rows show at `version`, unless there can be none.
    pub fn merges_by(&self, version: Version) -> Option<Merges> {
        let notes = &self.objects;
        let column = (!notes.merges.is_empty()).then(|| self.layout.column_of_objects());
        let (through, all) = (version.min(notes.last_merged), notes.merges.clone());
        Some(Merges { owner: self.id(), column: column??, through, all, applied: Version(0) })
    }

    /// Succeeds if it can remember so many more.
    pub(crate) fn check_room_for_merges(&self, count: usize) -> Result<()> {
        if self.objects.merges.len() + count <= MOST_MERGES {
            return Ok(());
        }
        Err(invalid!(
            "'{}' can keep {MOST_MERGES} merges of objects, and forgets them only once their versions have expired; \
             expire older versions, and merge again when a cluster has rewritten the catalog, or when an embedded store has been opened anew",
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
            applied: Version(0),
        };
        assert_eq!([4, 5, 6, 9].map(|read| at(read).follow(1, Version(2))), [1, 2, 3, 3]);
        assert_eq!([8, 9].map(|read| at(read).follow(1, Version(7))), [1, 7]);

        // A row that was rewritten with the id 3 is not of the 3 that had gone before it got that.
        let rewritten: ArrayRef = Arc::new(Int64Array::from(vec![Some(3), None]));
        let merges = Merges { applied: Version(6), ..at(9) };
        assert_eq!(&merges.corrected(&rewritten, |_| Version(2)), &rewritten);
    }
}
