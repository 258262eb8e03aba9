//! How large a private catalog's batches were when they came.
//!
//! Once batches have been merged, their segments no longer say how much room a retraction frees.

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::quota::share;
use crate::{Leaps, OwnerId, SegmentIndex, State, Version};

/// Smaller batches are pooled, so that what a user makes every gateway keep is bounded by their quota.
const LEAST_LISTED_BYTES: u64 = 16 << 10;

/// Beyond so many, the smaller half are pooled too.
const MOST_LISTED: usize = 4096;

/// The size of each large batch, and the average width of the others' rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Sizes {
    /// Only those that are not retracted.
    listed: OrdMap<Version, Size>,
    pooled: Size,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Size {
    bytes: u64,
    rows: u64,
}

impl Size {
    fn plus(self, Self { bytes, rows }: Self) -> Self {
        Self { bytes: self.bytes.saturating_add(bytes), rows: self.rows.saturating_add(rows) }
    }
}

impl Sizes {
    /// For a catalog that has these `segments` already, as after an upgrade or a restore.
    pub(crate) fn beside(segments: &SegmentIndex) -> Self {
        let each = segments.iter().map(|of| Size { bytes: of.bytes, rows: of.home_rows.into() });
        Self { listed: OrdMap::new(), pooled: each.fold(Size::default(), Size::plus) }
    }

    pub(crate) fn add(&mut self, batch: Version, bytes: u64, rows: u64) {
        if bytes < LEAST_LISTED_BYTES {
            self.pooled = self.pooled.plus(Size { bytes, rows });
            return;
        }
        self.listed.insert(batch, Size { bytes, rows });
        if self.listed.len() > MOST_LISTED {
            let mut all = Vec::from_iter(std::mem::take(&mut self.listed));
            all.sort_by_key(|(_, size)| size.bytes);
            self.listed.extend(all.split_off(MOST_LISTED / 2));
            self.pooled = all.into_iter().fold(self.pooled, |sum, (_, size)| sum.plus(size));
        }
    }

    pub(crate) fn retract(&mut self, batch: Version) {
        self.listed.remove(&batch);
    }

    /// The bytes of the batches that are not retracted, which have so many `rows`.
    pub(crate) fn bytes_shown(&self, rows: u64) -> u64 {
        let listed = self.listed.values().copied().fold(Size::default(), Size::plus);
        listed.bytes + share(self.pooled.bytes, rows.saturating_sub(listed.rows), self.pooled.rows)
    }
}

/// A state as a checkpoint has it. The sizes and the leaps come last, so that the catalogs are
/// written as in format 11.
pub(crate) type Checkpointed = (State, Vec<(OwnerId, Sizes)>, Leaps);

impl State {
    pub(crate) fn checkpointed(&self) -> Checkpointed {
        let sizes = self.catalogs.kept().filter_map(|of| Some((of.id(), of.sizes.clone()?)));
        (self.clone(), sizes.collect(), self.catalogs.leaps.clone())
    }

    pub(crate) fn from_checkpointed((mut state, sizes, leaps): Checkpointed) -> Self {
        state.catalogs.leaps = leaps;
        for (id, sizes) in sizes {
            if let Some(catalog) = state.catalogs.by_creation.get_mut(&id) {
                catalog.sizes = Some(sizes);
            }
        }
        state
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_largest_batches_stay_listed_and_none_goes_uncounted() {
        let (mut sizes, count) = (Sizes::beside(&SegmentIndex::default()), 3 * MOST_LISTED as u64);
        sizes.add(Version(0), 1 << 30, 1);
        (1..=count).for_each(|batch| sizes.add(Version(batch), LEAST_LISTED_BYTES, 1));
        assert!(sizes.listed.len() <= MOST_LISTED);
        assert_eq!(sizes.bytes_shown(count + 1), (1 << 30) + count * LEAST_LISTED_BYTES);
        sizes.retract(Version(0));
        assert_eq!(sizes.bytes_shown(count), count * LEAST_LISTED_BYTES);
    }
}
