//! The attempts at one batch, and what each leaves for the next.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use skyweave_error::{Error, Result};
use skyweave_ledger::Version;
use skyweave_protocol::{Acknowledgement, Ingest, Receipt, Remainder, Rows, Service};
use tokio::time::Instant;

use crate::Doubt;
use crate::courier::Staged;
use crate::gateways::GatewayPeer;

/// Several of its attempts may be under way at once.
pub(crate) struct Sending<'a, Read> {
    ingest: &'a Ingest,
    doubt: &'a Doubt,
    rows: Read,
    /// The batch on its nodes, until a gateway refuses its vouchers.
    staged: Mutex<Option<Arc<Staged>>>,
    /// The version that attempts are made as of. Without one, the next asks its gateway.
    as_of: Mutex<Option<Version>>,
    began: Instant,
    is_unread: Arc<AtomicBool>,
}

impl<'a, Read: Fn() -> Rows> Sending<'a, Read> {
    pub(crate) fn new(
        ingest: &'a Ingest,
        doubt: &'a Doubt,
        rows: Read,
        staged: Option<Staged>,
        as_of: Option<Version>,
        began: Instant,
    ) -> Self {
        let (staged, as_of) = (Mutex::new(staged.map(Arc::new)), Mutex::new(as_of));
        Self { ingest, doubt, rows, staged, as_of, began, is_unread: Arc::default() }
    }

    /// Whether the table itself has given any attempt an error.
    pub(crate) fn has_failed_to_read(&self) -> bool {
        self.is_unread.load(Relaxed)
    }

    /// Makes one attempt. An inner error is one that no further attempt could overcome.
    pub(crate) async fn attempt(&self, gateway: GatewayPeer) -> Result<Result<Receipt>> {
        let Self { doubt, as_of, .. } = self;
        let gateway = gateway.far.clone();
        if as_of.lock().is_none() {
            let latest = gateway.clone().version().await?;
            as_of.lock().get_or_insert(latest);
        }
        let ingest = Ingest {
            as_of: as_of.lock().unwrap_or_default(),
            waited: self.began.elapsed(),
            ..self.ingest.clone()
        };
        let (known, staged) = (ingest.as_of, self.staged.lock().clone());
        let sent = match staged {
            None => self.relay(gateway, ingest).await,
            Some(staged) => self.hand_over(gateway, &ingest, &staged).await,
        };
        if sent.as_ref().is_err_and(Error::is_outdated) && *as_of.lock() == Some(known) {
            doubt.dispel();
        }
        // Attempts that may both land share a version, so that no drop can come between.
        let Err(error) = sent else { return Ok(sent) };
        as_of.lock().take_if(|_| doubt.is_clear());
        if error.is_overtaken() && *as_of.lock() == Some(known) {
            Ok(Err(error))
        } else {
            Err(error)
        }
    }

    async fn relay(&self, gateway: Arc<dyn Service>, ingest: Ingest) -> Result<Receipt> {
        let (Rows { heading, batches }, is_unread) = ((self.rows)(), self.is_unread.clone());
        let batches = batches.inspect_err(move |_| is_unread.store(true, Relaxed));
        let rows = Rows { heading, batches: batches.boxed() };
        self.gather(self.doubt.attempt(rows, |rows| gateway.ingest(ingest, rows)).await?).await
    }

    async fn hand_over(
        &self,
        gateway: Arc<dyn Service>,
        ingest: &Ingest,
        staged: &Staged,
    ) -> Result<Receipt> {
        let handed = self.doubt.attempt_change(gateway.hand_over(staged.handover(ingest))).await;
        // A verdict against the vouchers is final, so the next attempt brings the rows.
        let is_void = |of: &Error| matches!(of, Error::Unavailable(_)) && !of.is_overload();
        self.staged.lock().take_if(|_| handed.as_ref().is_err_and(is_void));
        let Remainder { acknowledgement, standing } = handed?;
        staged.complete(self.gather(acknowledgement).await?, &standing)
    }

    async fn gather(&self, acknowledgement: Acknowledgement) -> Result<Receipt> {
        self.doubt.acknowledge(acknowledgement.receipt.clone());
        acknowledgement.gather().await
    }
}
