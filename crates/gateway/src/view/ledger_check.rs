//! Finding damage to an embedded store's ledger while this process still has all of it in memory.

use std::sync::Arc;
use std::time::Duration;

use skyweave_error::{Error, Result};
use skyweave_ledger::{Checkpoint, EmbeddedLog, Ledger};
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

const TIME_BETWEEN_CHECKS: Duration = Duration::from_secs(10);

/// A check reads the whole log, so a long one is checked less often.
const REST_PER_CHECK: u32 = 500;
const LONGEST_REST: Duration = Duration::from_secs(600);

/// A mending begins again if another process has added an entry meanwhile.
const MOST_TRIES: u32 = 10;

/// Checks the file of an embedded store's ledger now and then, and mends it.
pub struct LedgerCheck {
    log: Arc<EmbeddedLog>,
    ledger: Arc<Ledger>,
    /// Held through a check.
    schedule: Mutex<Schedule>,
    /// Why the file could not be mended, if the last check found it damaged and that failed.
    unmended: parking_lot::Mutex<Option<Error>>,
}

struct Schedule {
    next: Instant,
    last_took: Duration,
    /// When the file was last mended.
    mended: Option<Instant>,
}

impl Schedule {
    /// One slow check may only have waited for a lock or a stalled disk, so it takes two to rest longer.
    fn note(&mut self, began: Instant, took: Duration) {
        let cost = took.min(std::mem::replace(&mut self.last_took, took));
        self.next = began + (cost * REST_PER_CHECK).clamp(TIME_BETWEEN_CHECKS, LONGEST_REST);
    }
}

impl LedgerCheck {
    pub(crate) fn new(log: Arc<EmbeddedLog>, ledger: Arc<Ledger>) -> Self {
        let schedule = Schedule {
            next: Instant::now() + TIME_BETWEEN_CHECKS,
            last_took: Duration::ZERO,
            mended: None,
        };
        Self { log, ledger, schedule: Mutex::new(schedule), unmended: Default::default() }
    }

    /// Succeeds if the ledger's file is sound, if need be after mending it.
    pub(crate) async fn run(&self) -> Result<()> {
        self.check_and_mend(&mut *self.schedule.lock().await).await
    }

    /// How many appends have been refused for damage so far.
    pub(crate) fn spoilt_appends(&self) -> u64 {
        self.log.spoilt_appends()
    }

    /// Looks for damage that may have made an append fail. Says whether the append is worth making
    /// again, because the file has been mended since it `began`.
    pub(crate) async fn mend_after_failure(&self, began: Instant) -> bool {
        let mut schedule = self.schedule.lock().await;
        // Appends that failed together need only one check.
        if schedule.mended.is_none_or(|at| at < began) {
            let _ = self.check_and_mend(&mut schedule).await;
        }
        schedule.mended.is_some_and(|at| at >= began)
    }

    /// What to tell a writer who has met `error`. If the ledger is now only in this process's memory,
    /// nothing matters more than that.
    pub(crate) fn explain(&self, error: Error) -> Error {
        let unmended = self.unmended.lock().clone();
        unmended.filter(|_| matches!(error, Error::Unavailable(_))).unwrap_or(error)
    }

    /// The same, if that is due. A ledger that stays damaged refuses entries by itself.
    pub async fn run_if_due(&self) {
        if let Ok(mut schedule) = self.schedule.try_lock()
            && (Instant::now() >= schedule.next || self.log.is_damaged())
            && let Err(error) = self.check_and_mend(&mut schedule).await
        {
            tracing::warn!(%error, "the ledger fails its check");
        }
    }

    /// Does that for as long as the process lives.
    pub async fn keep_running(&self) {
        loop {
            sleep(TIME_BETWEEN_CHECKS).await;
            self.run_if_due().await;
        }
    }

    async fn check_and_mend(&self, schedule: &mut Schedule) -> Result<()> {
        let began = Instant::now();
        // This comes first, so that a sender who gives up meanwhile gets through the next time.
        schedule.next = began + TIME_BETWEEN_CHECKS;
        // Only what is in memory can mend the file later. If this fails, the check says why.
        let _ = self.ledger.latest().await;
        let checked = self.log.check().await;
        schedule.note(began, began.elapsed());
        let damage = match checked {
            Err(damage) if self.log.is_damaged() => damage,
            checked => return checked.inspect(|()| *self.unmended.lock() = None),
        };
        let mended = self.mend(&damage).await.map_err(|cause| {
            Error::unavailable(format!(
                "{damage}. It cannot be mended ({cause}), so keep this process running. Remove that cause and write again, \
                 or else take a back-up through this process, or export its catalogs"
            ))
        });
        *self.unmended.lock() = mended.clone().err();
        mended.inspect(|()| schedule.mended = Some(Instant::now()))
    }

    async fn mend(&self, damage: &Error) -> Result<()> {
        for tries in 1.. {
            let state = self.ledger.latest().await?;
            let position = state.position;
            let checkpoint = spawn_blocking(move || Checkpoint::of(&state));
            match self.log.mend(checkpoint.await.map_err(Error::internal)??).await {
                Ok(()) => break,
                Err(_) if tries < MOST_TRIES && self.ledger.latest().await?.position > position => {
                }
                Err(error) => return Err(error),
            }
        }
        self.log.check().await?;
        tracing::warn!(%damage, "the ledger was written again from memory; check the disk");
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_stall_does_not_put_off_the_next_check_and_nothing_does_for_long() {
        let began = Instant::now();
        let mut schedule = Schedule { next: began, last_took: Duration::ZERO, mended: None };
        let rests = [20_000, 1, 100, 100, 20_000, 20_000].map(|took_ms| {
            schedule.note(began, Duration::from_millis(took_ms));
            (schedule.next - began).as_secs()
        });
        assert_eq!(rests, [10, 10, 10, 50, 50, 600]);
    }
}
