//! Recognising a batch without a key inside another, wherever its rows lie there.
//!
//! A sketch is the least hashes of a table's rows. Two tables choose alike among the rows that they
//! share, whatever their order and their other rows. The ledger keeps the sketches of the latest
//! batches, to judge commits that race with them, and to show them to later senders.
//! journal/1150-a-sketch-of-each-file.md has the other designs.

use std::sync::Arc;

use imbl::Vector;
use serde::{Deserialize, Serialize};

use crate::{Catalog, OwnerId, State, Version};

/// So many of the latest sketches are kept whole, and so many in all. Either takes half a megabyte.
const WHOLE_SKETCHES: usize = 64;
const MOST_SKETCHES: usize = 4096;

/// A table that has half of another's rows has all but one of so many by chance once in 4,000 times.
const FEW_HASHES: usize = 16;

/// The least hashes of a table's rows, in order.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Sketch(#[serde(deserialize_with = "crate::lists::bounded")] Vec<u64>);

impl Sketch {
    /// A table that is a hundredth of another has none of that one's once in 30,000 times.
    const MOST_HASHES: usize = 1024;

    /// Takes in the `hashes` of more rows.
    pub fn add(&mut self, hashes: impl IntoIterator<Item = u64>) {
        let limit = self.0.get(Self::MOST_HASHES - 1).copied().unwrap_or(u64::MAX);
        self.0.extend(hashes.into_iter().filter(|&hash| hash < limit));
        self.0.sort_unstable();
        self.0.dedup();
        self.0.truncate(Self::MOST_HASHES);
        self.0.shrink_to_fit();
    }

    /// Its hashes, in order.
    pub fn hashes(&self) -> &[u64] {
        &self.0
    }

    fn thinned(&self) -> Self {
        Self(self.0[..self.0.len().min(FEW_HASHES)].to_vec())
    }

    /// Whether a third of either table may be in the other. A look refuses a half, and tiles that
    /// overlap a little must not hold each other up.
    fn has_much_of(&self, other: &Self) -> bool {
        // Below the end of both, each has every hash of its table.
        let Some(end) = self.0.last().min(other.0.last()) else { return false };
        let [ours, theirs] =
            [self, other].map(|it| &it.0[..it.0.partition_point(|hash| hash <= end)]);
        let shared = ours.iter().filter(|hash| theirs.binary_search(hash).is_ok()).count();
        shared > 0 && 3 * shared >= ours.len().min(theirs.len())
    }
}

/// The sketches of the latest batches that had one, oldest first, each with its catalog and its version.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub(crate) struct LatestSketches(Vector<(OwnerId, Version, Arc<Sketch>)>);

impl LatestSketches {
    pub(crate) fn note(&mut self, catalog: OwnerId, version: Version, sketch: &Sketch) {
        if sketch.0.is_empty() {
            return;
        }
        self.0.push_back((catalog, version, Arc::new(sketch.clone())));
        if let Some(aged) = self.0.len().checked_sub(WHOLE_SKETCHES + 1) {
            self.0[aged].2 = Arc::new(self.0[aged].2.thinned());
        }
        if self.0.len() > MOST_SKETCHES {
            self.0.pop_front();
        }
    }

    /// Whether `catalog` has had a batch since the version `seen` that has much in common with `sketch`.
    pub(crate) fn has_rival(&self, catalog: OwnerId, seen: Version, sketch: &Sketch) -> bool {
        let mut unseen = self.0.iter().rev().take_while(|(_, at, _)| *at > seen);
        unseen.any(|(owner, _, theirs)| *owner == catalog && theirs.has_much_of(sketch))
    }
}

impl State {
    /// A few hashes of the batch that `catalog` got at `version`, if it had a sketch and that is still kept.
    pub fn sketch_of(&self, catalog: &Catalog, version: Version) -> Option<Sketch> {
        let all = &self.sketches.0;
        let (owner, _, sketch) = &all[all.binary_search_by_key(&version, |(_, at, _)| *at).ok()?];
        (*owner == catalog.id()).then(|| sketch.thinned())
    }
}
