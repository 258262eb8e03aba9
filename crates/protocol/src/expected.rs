//! The segments that a node should have, told as the changes to a list that it has been given before.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use skyweave_ledger::hash_of;
use skyweave_store::SegmentId;

use crate::SegmentList;

/// What tells one list of segments from another, in whatever order. That of the empty list is the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ListDigest {
    count: u64,
    sum: u64,
}

impl ListDigest {
    /// That of these segments.
    pub fn of(segments: impl IntoIterator<Item = SegmentId>) -> Self {
        let add = |Self { count, sum }, segment: SegmentId| Self {
            count: count + 1,
            sum: sum.wrapping_add(hash_of(segment)),
        };
        segments.into_iter().fold(Self::default(), add)
    }

    /// How long the list is.
    pub fn count(self) -> u64 {
        self.count
    }
}

/// What a node is to take stock of, or to keep in a sweep.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Expected {
    /// The list that this changes.
    pub base: ListDigest,
    gone: SegmentList,
    come: SegmentList,
    /// The list that results.
    pub digest: ListDigest,
    /// Whether a later call may build on that.
    pub is_to_be_kept: bool,
}

impl Expected {
    /// A node forgets a list that nobody has used for this long.
    pub const KEPT_FOR: Duration = Duration::from_secs(600);

    /// The list `base` with some segments `gone` and others `come`.
    pub fn after(base: ListDigest, gone: Vec<SegmentId>, come: Vec<SegmentId>) -> Self {
        let [less, more] = [&gone, &come].map(|list| ListDigest::of(list.iter().copied()));
        let digest = ListDigest {
            count: (base.count + more.count).saturating_sub(less.count),
            sum: base.sum.wrapping_add(more.sum).wrapping_sub(less.sum),
        };
        // In order, they take a byte or two each.
        let [gone, come] = [gone, come].map(|mut list| {
            list.sort_unstable();
            SegmentList::from_iter(list)
        });
        Self { base, gone, come, digest, is_to_be_kept: true }
    }

    /// The same with `more` segments, for one use.
    #[must_use]
    pub fn and(self, more: &SegmentList) -> Self {
        let [gone, come] =
            [self.gone.iter().collect(), self.come.iter().chain(more.iter()).collect()];
        Self { is_to_be_kept: false, ..Self::after(self.base, gone, come) }
    }

    /// The whole list, unless that does not follow from `base`.
    pub fn applied_to(&self, base: &SegmentList) -> Option<SegmentList> {
        let mut gone = BTreeMap::<_, usize>::new();
        self.gone.iter().for_each(|segment| *gone.entry(segment).or_default() += 1);
        let stays = |segment: &SegmentId| {
            gone.get_mut(segment).filter(|left| **left > 0).map(|left| *left -= 1).is_none()
        };
        let list = SegmentList::from_iter(base.iter().chain(self.come.iter()).filter(stays));
        (ListDigest::of(list.iter()) == self.digest).then_some(list)
    }

    /// About how large it is on the wire.
    pub fn bytes(&self) -> usize {
        self.gone.bytes() + self.come.bytes()
    }
}

/// A list that is asked about only once.
impl From<SegmentList> for Expected {
    fn from(come: SegmentList) -> Self {
        Self { digest: ListDigest::of(come.iter()), come, ..Self::default() }
    }
}
