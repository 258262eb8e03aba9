//! A catalog's retracted batches, in the form that queries need.
//!
//! This is kept up to date as batches are retracted. So a query pays only for the retractions that
//! came after its version, and for those within the segments that it reads.

use std::ops::Bound::{Excluded, Unbounded};

use crate::history::Withdrawn;
use crate::{PackedMap, Version, Versions};

/// What is known of each retracted batch, by its version.
type Retracted = PackedMap<Version, Withdrawn>;

/// Stretches of versions in which a catalog has only retracted batches. Cloning is cheap.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Stretches(
    PackedMap<Version, Version>,
    /// The end of one that begins at version 0, and takes the place of all that it covers.
    Option<Version>,
);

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
        Self(std::iter::from_fn(stretch).collect(), None)
    }

    /// These, and every version up to the `last`, unless that is 0. They are then only to be read.
    pub(crate) fn and_all_through(self, last: Version) -> Self {
        let end = (last > Version(0)).then(|| self.around(last).map_or(last, |of| of.newest));
        Self(self.0, end)
    }

    /// Those that have any of `versions`, in order.
    pub fn among(&self, versions: Versions) -> Vec<Versions> {
        let first = self.around(versions.oldest);
        if self.0.is_empty() {
            return Vec::from_iter(first);
        }
        let later =
            self.0.range((Excluded(first.map_or(versions.oldest, |of| of.newest)), Unbounded));
        let later = later.map(|(oldest, newest)| Versions { oldest, newest });
        first.into_iter().chain(later.take_while(|of| of.oldest <= versions.newest)).collect()
    }

    /// The one that has `version`.
    pub(crate) fn around(&self, version: Version) -> Option<Versions> {
        self.last_from(version).filter(|stretch| version <= stretch.newest)
    }

    /// The last that begins no later than `version`.
    pub(crate) fn last_from(&self, version: Version) -> Option<Versions> {
        self.or_first(self.0.get_prev(&version).map(|(oldest, newest)| Versions { oldest, newest }))
    }

    fn or_first(&self, listed: Option<Versions>) -> Option<Versions> {
        listed.filter(|stretch| Some(stretch.oldest) > self.1).or(self.1.map(Versions::through))
    }

    /// [`Self::last_from`], for about so many `looks`. Each would unpack half a block, so unless they are
    /// few it is quicker to unpack all at once.
    pub(crate) fn for_many_looks(&self, looks: usize) -> impl Fn(Version) -> Option<Versions> {
        const UNPACKED_PER_LOOK: usize = 64;
        let unpacked = (self.0.len() / UNPACKED_PER_LOOK < looks).then(|| {
            Vec::from_iter(self.0.iter().map(|(oldest, newest)| Versions { oldest, newest }))
        });
        move |version| match &unpacked {
            Some(all) => {
                self.or_first(all[..all.partition_point(|of| of.oldest <= version)].last().copied())
            }
            None => self.last_from(version),
        }
    }

    /// Adds a `run` of batches that follow each other, and joins it to the stretches on either side.
    pub(crate) fn add(&mut self, run: Versions, retracted: &Retracted) {
        let previous = |batch: Version| retracted.get(&batch).map(|batch| batch.previous);
        let before = previous(run.oldest).and_then(|previous| self.around(previous));
        let next = self.0.range(run.newest..).next().map(|(oldest, _)| oldest);
        let after = next.filter(|&next| previous(next) == Some(run.newest));
        let newest = after.and_then(|next| self.0.remove(&next)).unwrap_or(run.newest);
        self.0.insert(before.unwrap_or(run).oldest, newest);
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

#[cfg(test)]
mod tests {
    use super::*;

    /// The catalog has the versions 2, 4 and so on up to 12. A number's bits say which are retracted.
    fn batches_of(bits: u64) -> impl DoubleEndedIterator<Item = Version> {
        (0..6).filter(move |bit| bits >> bit & 1 == 1).map(|bit| Version(2 * bit + 2))
    }

    #[test]
    fn stretches_have_just_the_retracted_batches_however_those_came_and_went() {
        let known = |batch: Version| (batch, Withdrawn { previous: Version(batch.0 - 2), rows: 1 });
        let retracted: Retracted = batches_of(63).map(known).collect();
        for (first, later) in (0..64).flat_map(|first| (0..64).map(move |of| (first, of & !first)))
        {
            let mut stretches = Stretches::default();
            batches_of(first)
                .rev()
                .for_each(|batch| stretches.add(Versions::only(batch), &retracted));
            let before = stretches.clone();
            assert_eq!(before, Stretches::of(batches_of(first), &retracted));
            batches_of(later).for_each(|batch| stretches.add(Versions::only(batch), &retracted));

            let is_hidden = |&batch: &Version| !stretches.among(Versions::only(batch)).is_empty();
            let both = first | later;
            for (looks, version) in
                (0..2).flat_map(|looks| (0..14).map(move |of| (looks, Version(of))))
            {
                assert_eq!(stretches.for_many_looks(looks)(version), stretches.last_from(version));
            }
            assert!(batches_of(63).filter(is_hidden).eq(batches_of(both)));
            let all = stretches.among(Versions::through(Version(12)));
            assert_eq!(all.len() as u32, (both & !(both << 1)).count_ones());
            for last in (2..14).step_by(2).map(Version) {
                let more = stretches.clone().and_all_through(last);
                for batch in batches_of(63) {
                    let is_gone = batch <= last || is_hidden(&batch);
                    assert_eq!(more.among(Versions::only(batch)).len(), usize::from(is_gone));
                    assert_eq!(more.for_many_looks(1)(batch), more.last_from(batch));
                }
                let all = more.among(Versions::through(Version(12)));
                assert!(all.is_sorted_by(|earlier, later| earlier.newest < later.oldest));
            }
            batches_of(later).for_each(|batch| stretches.remove(batch, &retracted));
            assert_eq!(stretches, before);
        }
    }
}
