//! Which segments differ between two states, so that upkeep need not go through them all.
//!
//! States that come from one another share every part of their trees that has not changed, and a
//! comparison passes over those. So it costs about as much as the entries between the two did, and
//! applying an entry pays nothing for it. After a checkpoint has been read, nothing is shared, and it goes through all.

use std::collections::BTreeMap;

use imbl::OrdMap;
use imbl::ordmap::DiffItem;
use skyweave_store::SegmentId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Catalogs, OwnerId, Segment, SegmentIndex, SegmentKey};

/// A segment that only one of two states has. One whose holders have changed both goes and comes.
#[derive(Clone, Copy)]
pub struct Difference<'a> {
    /// Its catalog or its load.
    pub owner: OwnerId,
    /// The segment.
    pub segment: &'a Segment,
    /// Whether it has come, or else gone.
    pub has_come: bool,
    /// Whether it was cut by the tiling, as log segments, key files and a saved result's were not.
    pub is_cut: bool,
}

impl Catalogs {
    /// Tells `note` how the [segments](Self::segments) of these differ from those of `other`, which may be older or newer.
    pub fn differences_from(&self, other: &Self, mut note: impl FnMut(Difference<'_>)) {
        let mut pairs: BTreeMap<OwnerId, [_; 2]> = BTreeMap::new();
        for (side, catalogs) in [other, self].into_iter().enumerate() {
            catalogs.owners().for_each(|of| pairs.entry(of.id).or_default()[side] = Some(of));
        }
        let (no_segments, no_files) = (SegmentIndex::default(), OrdMap::new());
        for (owner, pair) in pairs {
            let is_saved = pair.iter().flatten().any(|of| of.layout.is_saved());
            let mut tell = |segment: &Segment, has_come, is_cut| {
                note(Difference { owner, segment, has_come, is_cut });
            };
            let indexes = pair.map(|of| of.map_or(&no_segments, |of| of.segments));
            compare(indexes.map(|of| &of.cut), |of, has_come| tell(of, has_come, !is_saved));
            compare(indexes.map(|of| &of.tail), |of, has_come| tell(of, has_come, false));
            let catalogs = pair.map(|of| of.and_then(|of| of.catalog));
            let files = catalogs.map(|of| of.map_or(&no_files, |of| &of.filed.files));
            compare(files, |file, has_come| tell(&file.segment, has_come, false));
        }
    }
}

/// A number for the name of `segment` that is the same on every machine, so that lists can be compared by their sums.
pub fn hash_of(segment: SegmentId) -> u64 {
    xxh3_64_with_seed(segment.staging.to_string().as_bytes(), segment.number.into())
}

fn compare<T: PartialEq>(
    [before, after]: [&OrdMap<SegmentKey, T>; 2],
    mut note: impl FnMut(&T, bool),
) {
    for item in before.diff(after) {
        match item {
            DiffItem::Add(_, new) => note(new, true),
            DiffItem::Remove(_, old) => note(old, false),
            DiffItem::Update { old: (_, old), new: (_, new) } => {
                note(old, false);
                note(new, true);
            }
        }
    }
}
