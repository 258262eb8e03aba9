//! The work under way in this process, for whose sake the fence must wait.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use skyweave_store::Epoch;

/// How many pieces of work began in each epoch and go on.
#[derive(Clone, Default)]
pub(crate) struct Leases(Arc<Mutex<BTreeMap<Epoch, usize>>>);

/// Keeps what a batch has staged, and what a query has planned on, from being collected.
///
/// If this process cannot reach the ledger, its leases lapse. Its work then fails, and says so.
pub(crate) struct Lease {
    pub(crate) epoch: Epoch,
    leases: Leases,
}

impl Leases {
    pub(crate) fn take(&self, epoch: Epoch) -> Lease {
        *self.0.lock().entry(epoch).or_default() += 1;
        Lease { epoch, leases: self.clone() }
    }

    pub(crate) fn oldest(&self) -> Option<Epoch> {
        self.0.lock().keys().next().copied()
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        let mut open = self.leases.0.lock();
        match open.get_mut(&self.epoch) {
            Some(count @ 2..) => *count -= 1,
            _ => drop(open.remove(&self.epoch)),
        }
    }
}
