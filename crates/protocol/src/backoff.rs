//! Pausing before another try, so that failures never add to the load that caused them.

use std::time::Duration;

use skyweave_store::fresh_id;
use tokio::time::Instant;

/// The pauses between the tries at one thing. Each failure in a row doubles the next.
///
/// A pause is drawn from the upper half of its length, so that those who failed together do not come
/// back together.
#[derive(Clone, Copy, Debug)]
pub struct Backoff {
    first: Duration,
    longest: Duration,
    failures: u32,
    pause_ends: Option<Instant>,
}

impl Backoff {
    /// For something that has not failed yet.
    pub const fn new(first: Duration, longest: Duration) -> Self {
        Self { first, longest, failures: 0, pause_ends: None }
    }

    /// Notes a failure, and gives the pause that begins with it.
    pub fn fail(&mut self) -> Duration {
        let whole = self.first.saturating_mul(2u32.saturating_pow(self.failures)).min(self.longest);
        let pause = whole.mul_f64(0.5 + f64::from(fresh_id().as_u128() as u8) / 512.0);
        self.failures = self.failures.saturating_add(1);
        self.pause_ends = Some(Instant::now() + pause);
        pause
    }

    /// Forgets the failures so far.
    pub fn succeed(&mut self) {
        *self = Self::new(self.first, self.longest);
    }

    /// What is left of the pause. It is zero once the next try may begin.
    pub fn left(&self) -> Duration {
        self.pause_ends.map_or(Duration::ZERO, |end| end.saturating_duration_since(Instant::now()))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[tokio::test(start_paused = true)]
    async fn pauses_double_up_to_the_longest_and_a_success_forgets_them() {
        let mut backoff = Backoff::new(SECOND, 8 * SECOND);
        for whole in [1, 2, 4].into_iter().chain([8; 100]) {
            assert_eq!(backoff.left(), Duration::ZERO);
            let pause = backoff.fail();
            assert!((whole * SECOND / 2..=whole * SECOND).contains(&pause), "{pause:?}");
            assert_eq!(backoff.left(), pause);
            tokio::time::sleep(pause).await;
        }
        backoff.fail();
        backoff.succeed();
        assert_eq!(backoff.left(), Duration::ZERO);
        assert!(backoff.fail() <= SECOND);
    }

    #[tokio::test(start_paused = true)]
    async fn those_who_fail_together_do_not_come_back_together() {
        let pauses = BTreeSet::from_iter((0..1000).map(|_| Backoff::new(SECOND, SECOND).fail()));
        assert!(pauses.len() > 50);
    }
}
