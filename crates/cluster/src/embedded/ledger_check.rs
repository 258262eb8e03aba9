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

/// A mending begins again if another process has added an entry meanwhile.
const MOST_TRIES: u32 = 10;

pub(crate) struct LedgerCheck {
    log: Arc<EmbeddedLog>,
    ledger: Arc<Ledger>,
    /// Held through a check.
    next: Mutex<Instant>,
}

impl LedgerCheck {
    pub(super) fn new(log: Arc<EmbeddedLog>, ledger: Arc<Ledger>) -> Self {
        Self { log, ledger, next: Mutex::new(Instant::now() + TIME_BETWEEN_CHECKS) }
    }

    /// Succeeds if the ledger's file is sound, if need be after mending it.
    pub(crate) async fn run(&self) -> Result<()> {
        self.check_and_mend(&mut *self.next.lock().await).await
    }

    /// The same, if that is due. A ledger that stays damaged refuses entries by itself.
    pub(crate) async fn run_if_due(&self) {
        if let Ok(mut next) = self.next.try_lock()
            && (Instant::now() >= *next || self.log.is_damaged())
            && let Err(error) = self.check_and_mend(&mut next).await
        {
            tracing::warn!(%error, "the ledger fails its check");
        }
    }

    pub(super) async fn keep_running(&self) {
        loop {
            sleep(TIME_BETWEEN_CHECKS).await;
            self.run_if_due().await;
        }
    }

    async fn check_and_mend(&self, next: &mut Instant) -> Result<()> {
        let began = Instant::now();
        // This comes first, so that a sender who gives up meanwhile gets through the next time.
        *next = began + TIME_BETWEEN_CHECKS;
        // Only what is in memory can mend the file later. If this fails, the check says why.
        let _ = self.ledger.latest().await;
        let checked = self.log.check().await;
        *next = began + TIME_BETWEEN_CHECKS.max(began.elapsed() * REST_PER_CHECK);
        match checked {
            Err(damage) if self.log.is_damaged() => self.mend(&damage).await.map_err(|cause| {
                Error::Unavailable(format!(
                    "{damage}. It cannot be mended ({cause}), so take a back-up before this process ends"
                ))
            }),
            checked => checked,
        }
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
