//! Going through every segment once for all who ask meanwhile.
//!
//! With a million segments that takes a small machine seconds, and cannot be stopped. If each asker
//! had a count of their own, the counts would pile up until the gateway did nothing else.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use skyweave_error::{Error, Result};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

/// A count goes before queries, so it rests as long as it took, up to this, to leave them the core.
const LONGEST_REST: Duration = Duration::from_secs(1);

/// Counts of one kind, which are made one at a time.
pub(crate) struct Tally<T> {
    begun: Arc<AtomicU64>,
    /// Held through a count.
    last: Arc<Mutex<Option<Count<T>>>>,
}

struct Count<T> {
    /// How many had begun before it.
    number: u64,
    outcome: Result<T>,
    rests_until: Instant,
}

impl<T> Default for Tally<T> {
    fn default() -> Self {
        Self { begun: Arc::default(), last: Arc::default() }
    }
}

impl<T: Clone + Send + 'static> Tally<T> {
    /// The outcome of a count that began after this call: this `count`, or another asker's.
    pub(crate) async fn join(
        &self,
        count: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let (earlier, begun) = (self.begun.load(SeqCst), self.begun.clone());
        let mut last = self.last.clone().lock_owned().await;
        if let Some(fresh) = last.as_ref().filter(|last| last.number >= earlier) {
            return fresh.outcome.clone();
        }
        // It goes on for the others, even if this asker leaves.
        let counting = tokio::spawn(async move {
            if let Some(stale) = last.as_ref().filter(|last| Instant::now() < last.rests_until) {
                sleep_until(stale.rests_until).await;
            }
            let (number, began) = (begun.fetch_add(1, SeqCst), Instant::now());
            let outcome = count.await;
            let rests_until = Instant::now() + LONGEST_REST.min(began.elapsed());
            last.insert(Count { number, outcome, rests_until }).outcome.clone()
        });
        counting.await.map_err(Error::internal)?
    }
}

#[cfg(test)]
mod tests {
    use futures::future::try_join_all;
    use tokio::time::{sleep, timeout};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn all_who_ask_during_an_abandoned_count_share_the_next_after_a_rest() {
        let (tally, start) = (Tally::default(), Instant::now());
        let ask = || {
            tally.join(async move {
                let began_ms = start.elapsed().as_millis();
                sleep(Duration::from_millis(300)).await;
                Ok(began_ms)
            })
        };
        assert!(timeout(Duration::from_millis(100), ask()).await.is_err());
        assert_eq!(try_join_all([(); 5].map(|()| ask())).await.unwrap(), [600; 5]);
        assert_eq!(ask().await.unwrap(), 1200);
    }
}
