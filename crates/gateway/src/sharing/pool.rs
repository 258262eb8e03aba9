//! A query's working memory, as DataFusion's operators ask for it.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use datafusion::common::{Result, resources_err};
use datafusion::execution::memory_pool::{MemoryLimit, MemoryPool, MemoryReservation};
use skyweave_error::{Error, Subject};

use super::account::Account;

#[derive(Debug)]
pub(crate) struct Pool {
    account: Arc<Account>,
    /// The most that it will ever give.
    pub(crate) most_bytes: usize,
    /// Whether it has refused memory that it would have given if no other query had held any.
    was_crowded: AtomicBool,
}

impl Pool {
    pub(super) fn new(account: Arc<Account>, most_bytes: usize) -> Arc<Self> {
        Arc::new(Self { account, most_bytes, was_crowded: false.into() })
    }

    /// The error for the query's caller. A lack of memory is the statement's own fault only if it
    /// would have lacked it alone. The refusal cannot say so itself, for operators replace it.
    pub(crate) fn blame(&self, error: Error) -> Error {
        if error.subject() != Some(&Subject::Memory) || !self.was_crowded.load(Relaxed) {
            return error;
        }
        metrics::counter!("skyweave_overloads_total").increment(1);
        Error::overloaded(
            "other queries hold the memory that the statement needs to sort, group or join; try again, or run fewer statements at once",
        )
    }
}

impl MemoryPool for Pool {
    fn name(&self) -> &str {
        "a user's share"
    }

    fn grow(&self, _: &MemoryReservation, bytes: usize) {
        self.account.add(bytes);
    }

    fn shrink(&self, _: &MemoryReservation, bytes: usize) {
        self.account.subtract(bytes);
    }

    fn try_grow(&self, reservation: &MemoryReservation, bytes: usize) -> Result<()> {
        // An operator that can spill leaves a third of what it could have to those that cannot. The
        // rule of shares counts whatever a query holds three times.
        let can_spill = reservation.consumer().can_spill();
        let spare = if can_spill { 3 * reservation.size() / 2 } else { 0 };
        if self.account.try_add_as_if_alone(bytes + spare) {
            if can_spill {
                self.account.subtract(spare);
            }
            return Ok(());
        }
        self.was_crowded.fetch_or(self.account.would_fit_alone(bytes + spare), Relaxed);
        let (operator, mib) = (reservation.consumer().name(), (self.account.held() + bytes) >> 20);
        resources_err!("{operator} takes the query to {mib} MiB, past your share of the gateway")
    }

    fn memory_limit(&self) -> MemoryLimit {
        MemoryLimit::Finite(self.most_bytes)
    }

    fn reserved(&self) -> usize {
        self.account.held()
    }
}

impl fmt::Display for Pool {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(self.name())
    }
}
