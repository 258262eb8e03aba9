//! A catalog's retracted batches, in the form that queries need.
//!
//! This is kept up to date as batches are retracted. So a query pays only for the retractions that
//! came after its version, and for those within the segments that it reads.

use std::ops::Bound::{Excluded, Unbounded};

use super::history::Withdrawn;
use super::{PackedMap, Version, Versions};

/// What is known of each retracted batch, by its version.
type Retracted = PackedMap<Version, Withdrawn>;

/// Stretches of versions in which a catalog has only retracted batches. Cloning is cheap.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Stretches(PackedMap<Version, Version>);

impl Stretches {
    /// Those of some `batches`, which are in order.
    pub(crate) fn of(batches: impl Iterator<Item = Version>, retracted: &Retracted) -> Self {
        let (mut batches, mut known) = (batches.peekable(), retracted.iter().peekable());
        let mut follows = move |batch: &Version, other| {
            while known.next_if(|(of, _)| of < batch).is_some() {}
            known.peek().is_some_and(|(of, it)| of == batch && it.previous == other)
        };
        let stretch = || {
            let oldest = batches.next()?;
            let mut newest = oldest;
            while let Some(next) = batches.next_if(|next| follows(next, newest)) {
                newest = next;
            }
            Some((oldest, newest))
        };
        Self(std::iter::from_fn(stretch).collect())
    }

    /// The one that has `version`.
    pub(crate) fn around(&self, version: Version) -> Option<Versions> {
        self.last_from(version).filter(|stretch| version <= stretch.newest)
    }

    /// The last that begins no later than `version`.
    pub(crate) fn last_from(&self, version: Version) -> Option<Versions> {
        self.0.get_prev(&version).map(|(oldest, newest)| Versions { oldest, newest })
    }

    /// `Self::last_from`, for about so many `looks`. Each would unpack half a block, so unless they are
    /// few it is quicker to unpack all at once.
    pub(crate) fn for_many_looks(&self, looks: usize) -> impl Fn(Version) -> Option<Versions> {
        const UNPACKED_PER_LOOK: usize = 64;
        let unpacked = (self.0.len() / UNPACKED_PER_LOOK < looks).then(|| {
            Vec::from_iter(self.0.iter().map(|(oldest, newest)| Versions { oldest, newest }))
        });
        move |version| match &unpacked {
            Some(all) => all[..all.partition_point(|of| of.oldest <= version)].last().copied(),
            None => self.last_from(version),
        }
    }

    /// Adds `batch`, and joins it to the stretches of the catalog's batches on either side.
    pub(crate) fn add(&mut self, batch: Version, retracted: &Retracted) {
        let previous = |batch: Version| retracted.get(&batch).map(|batch| batch.previous);
        let before = previous(batch).and_then(|previous| self.around(previous));
        let next = self.0.range(batch..).next().map(|(oldest, _)| oldest);
        let after = next.filter(|&next| previous(next) == Some(batch));
        let newest = after.and_then(|next| self.0.remove(&next)).unwrap_or(batch);
        self.0.insert(before.map_or(batch, |stretch| stretch.oldest), newest);
    }

    /// Takes `batch` out again, for a version that still had it.
    pub(crate) fn remove(&mut self, batch: Version, retracted: &Retracted) {
        let Some(Versions { oldest, newest }) = self.around(batch) else { return };
        self.0.remove(&oldest);
        if let Some(own) = retracted.get(&batch).filter(|_| oldest < batch) {
            self.0.insert(oldest, own.previous);
        }
        let next = retracted.range((Excluded(batch), Unbounded)).next();
        if let Some((next, _)) = next.filter(|_| batch < newest) {
            self.0.insert(next, newest);
        }
    }
}
