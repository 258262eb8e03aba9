//! A query's working memory, as DataFusion's operators ask for it.

use std::fmt;
use std::sync::Arc;

use datafusion::common::{Result, resources_err};
use datafusion::execution::memory_pool::{MemoryPool, MemoryReservation};

use super::account::Account;

#[derive(Debug)]
pub(super) struct Pool(pub(super) Arc<Account>);

impl MemoryPool for Pool {
    fn name(&self) -> &str {
        "a user's share"
    }

    fn grow(&self, _: &MemoryReservation, bytes: usize) {
        self.0.add(bytes);
    }

    fn shrink(&self, _: &MemoryReservation, bytes: usize) {
        self.0.subtract(bytes);
    }

    fn try_grow(&self, reservation: &MemoryReservation, bytes: usize) -> Result<()> {
        if self.0.try_add(bytes) {
            return Ok(());
        }
        let (operator, mib) = (reservation.consumer().name(), (self.0.held() + bytes) >> 20);
        resources_err!("{operator} takes the query to {mib} MiB, past your share of the gateway")
    }

    fn reserved(&self) -> usize {
        self.0.held()
    }
}

impl fmt::Display for Pool {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(self.name())
    }
}
