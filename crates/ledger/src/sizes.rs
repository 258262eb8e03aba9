//! How large a private catalog's batches were when they came.
//!
//! Once batches have been merged, their segments no longer say how much room a retraction frees.

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::quota::share;
use crate::{Leaps, OwnerId, State, Version};

/// Smaller batches are pooled, so that what a user makes every gateway keep is bounded by their quota.
const LEAST_LISTED_BYTES: u64 = 16 << 10;

/// Beyond so many, the smaller half are pooled too.
const MOST_LISTED: usize = 4096;

/// The size of each large batch, and that of all the others together.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Sizes {
    /// Neither of these has a batch that is retracted.
    listed: OrdMap<Version, Size>,
    pooled: Size,
    /// No batch in the pool has more bytes.
    largest_pooled: u64,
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
    /// For a catalog that shows so much already, as after an upgrade or a restore.
    pub(crate) fn beside(bytes: u64, rows: u64) -> Self {
        Self { listed: OrdMap::new(), pooled: Size { bytes, rows }, largest_pooled: bytes }
    }

    pub(crate) fn add(&mut self, batch: Version, bytes: u64, rows: u64) {
        if bytes < LEAST_LISTED_BYTES {
            return self.pool(Size { bytes, rows });
        }
        self.listed.insert(batch, Size { bytes, rows });
        if self.listed.len() > MOST_LISTED {
            let mut all = Vec::from_iter(std::mem::take(&mut self.listed));
            all.sort_by_key(|(_, size)| size.bytes);
            self.listed.extend(all.split_off(MOST_LISTED / 2));
            all.into_iter().for_each(|(_, size)| self.pool(size));
        }
    }

    fn pool(&mut self, size: Size) {
        self.pooled = self.pooled.plus(size);
        self.largest_pooled = self.largest_pooled.max(size.bytes);
    }

    /// A pooled batch frees the share of its `rows`, but never more than it can have taken.
    pub(crate) fn retract(&mut self, batch: Version, rows: u64) {
        if self.listed.remove(&batch).is_some() {
            return;
        }
        let freed = share(self.pooled.bytes, rows, self.pooled.rows).min(self.largest_pooled);
        self.pooled = match self.pooled.rows.saturating_sub(rows) {
            0 => Size::default(),
            rows => Size { bytes: self.pooled.bytes - freed, rows },
        };
    }

    /// The bytes of the batches that are not retracted.
    pub(crate) fn bytes_shown(&self) -> u64 {
        self.listed.values().copied().fold(self.pooled, Size::plus).bytes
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
        let (mut sizes, count) = (Sizes::beside(0, 0), 3 * MOST_LISTED as u64);
        sizes.add(Version(0), 1 << 30, 1);
        (1..=count).for_each(|batch| sizes.add(Version(batch), LEAST_LISTED_BYTES, 1));
        assert!(sizes.listed.len() <= MOST_LISTED);
        assert_eq!(sizes.bytes_shown(), (1 << 30) + count * LEAST_LISTED_BYTES);
        sizes.retract(Version(0), 1);
        assert_eq!(sizes.bytes_shown(), count * LEAST_LISTED_BYTES);
    }

    #[test]
    fn retracting_narrow_batches_does_not_make_wide_ones_count_as_narrow() {
        let mut sizes = Sizes::beside(0, 0);
        (0..200).for_each(|batch| sizes.add(Version(batch), 15_000, 600));
        (1..200).for_each(|batch| sizes.retract(Version(batch), 600));
        (200..800).for_each(|batch| sizes.add(Version(batch), 15_000, 1));
        sizes.retract(Version(0), 600);
        assert_eq!(sizes.bytes_shown(), 600 * 15_000);
    }
}
