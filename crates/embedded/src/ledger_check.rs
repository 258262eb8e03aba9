//! Reading an embedded store's ledger and its spare from time to time, so that damage to either is
//! mended while the other is still sound.

use std::sync::Arc;
use std::time::Duration;

use skyweave_error::Result;
use skyweave_ledger::EmbeddedLog;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

const TIME_BETWEEN_CHECKS: Duration = Duration::from_secs(10);

/// A check reads the whole log, so a long one is checked less often.
const REST_PER_CHECK: u32 = 500;
const LONGEST_REST: Duration = Duration::from_secs(600);

pub(crate) struct LedgerCheck {
    log: Arc<EmbeddedLog>,
    /// Held through a check.
    schedule: Mutex<Schedule>,
}

struct Schedule {
    next: Instant,
    last_took: Duration,
}

impl Schedule {
    /// One slow check may only have waited for a lock or a stalled disk, so it takes two to rest longer.
    fn note(&mut self, began: Instant, took: Duration) {
        let cost = took.min(std::mem::replace(&mut self.last_took, took));
        self.next = began + (cost * REST_PER_CHECK).clamp(TIME_BETWEEN_CHECKS, LONGEST_REST);
    }
}

impl LedgerCheck {
    pub(crate) fn new(log: Arc<EmbeddedLog>) -> Self {
        let next = Instant::now() + TIME_BETWEEN_CHECKS;
        Self { log, schedule: Mutex::new(Schedule { next, last_took: Duration::ZERO }) }
    }

    /// As [`EmbeddedLog::check`].
    pub(crate) async fn run(&self) -> Result<()> {
        self.check(&mut *self.schedule.lock().await).await
    }

    /// The same, if that is due. A ledger that stays damaged refuses entries by itself.
    pub(crate) async fn run_if_due(&self) {
        if let Ok(mut schedule) = self.schedule.try_lock()
            && Instant::now() >= schedule.next
            && let Err(error) = self.check(&mut schedule).await
        {
            tracing::warn!(%error, "the ledger fails its check");
        }
    }

    pub(crate) async fn keep_running(&self) {
        loop {
            sleep(TIME_BETWEEN_CHECKS).await;
            self.run_if_due().await;
        }
    }

    async fn check(&self, schedule: &mut Schedule) -> Result<()> {
        let began = Instant::now();
        // This comes first, so that a sender who gives up meanwhile gets through the next time.
        schedule.next = began + TIME_BETWEEN_CHECKS;
        let checked = self.log.check().await;
        schedule.note(began, began.elapsed());
        checked
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_stall_does_not_put_off_the_next_check_and_nothing_does_for_long() {
        let began = Instant::now();
        let mut schedule = Schedule { next: began, last_took: Duration::ZERO };
        let rests = [20_000, 1, 100, 100, 20_000, 20_000].map(|took_ms| {
            schedule.note(began, Duration::from_millis(took_ms));
            (schedule.next - began).as_secs()
        });
        assert_eq!(rests, [10, 10, 10, 50, 50, 600]);
    }
}
