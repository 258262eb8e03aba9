//! The one source of chance in a run.

use std::ops::Range;

use parking_lot::Mutex;
use rand::distr::uniform::SampleUniform;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub(crate) struct Dice(Mutex<ChaCha8Rng>);

impl Dice {
    pub(crate) fn new(seed: u64) -> Self {
        Self(Mutex::new(ChaCha8Rng::seed_from_u64(seed)))
    }

    pub(crate) fn within<T: SampleUniform + PartialOrd>(&self, range: Range<T>) -> T {
        self.0.lock().random_range(range)
    }

    pub(crate) fn one_in(&self, times: u32) -> bool {
        self.within(0..times) == 0
    }

    pub(crate) fn pick<T: Clone>(&self, choices: &[T]) -> T {
        choices[self.within(0..choices.len())].clone()
    }

    pub(crate) fn pick_any<T: Clone>(&self, choices: impl IntoIterator<Item = T>) -> Option<T> {
        let choices: Vec<T> = choices.into_iter().collect();
        (!choices.is_empty()).then(|| self.pick(&choices))
    }

    /// As likely to be between 10 and 100 as between 1,000 and 10,000.
    pub(crate) fn of_any_scale(&self, range: Range<u64>) -> u64 {
        // Logarithms differ in their last bits from one machine to another, and shifts do not.
        let doublings = self.within(0..(range.end / range.start).ilog2() + 1);
        let least = (range.start << doublings).min(range.end - 1);
        self.within(least..range.end.min(2 * least))
    }

    pub(crate) fn id(&self) -> u128 {
        self.0.lock().random()
    }
}
