//! The work under way in this process, for whose sake the fence must wait.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use skyweave_store::Epoch;

#[derive(Clone, Default)]
pub(crate) struct Leases(Arc<Mutex<Open>>);

#[derive(Default)]
struct Open {
    /// How many pieces of work began in each epoch and go on.
    counts: BTreeMap<Epoch, usize>,
    /// Tells the other users of an embedded store whether an epoch is held.
    show: Option<Box<dyn Fn(Epoch, bool) + Send>>,
}

impl Open {
    fn show(&self, epoch: Epoch, is_held: bool) {
        if let Some(show) = &self.show {
            show(epoch, is_held);
        }
    }
}

/// Keeps what a batch has staged, and what a query has planned on, from being collected.
///
/// If this process cannot reach the ledger, its leases lapse. Its work then fails, and says so.
pub(crate) struct Lease {
    pub(crate) epoch: Epoch,
    leases: Leases,
}

impl Leases {
    /// Shows every later lease to the other users of an embedded store.
    pub(crate) fn show_by(&self, show: impl Fn(Epoch, bool) + Send + 'static) {
        self.0.lock().show = Some(Box::new(show));
    }

    pub(crate) fn take(&self, epoch: Epoch) -> Lease {
        let mut open = self.0.lock();
        if !open.counts.contains_key(&epoch) {
            open.show(epoch, true);
        }
        *open.counts.entry(epoch).or_default() += 1;
        Lease { epoch, leases: self.clone() }
    }

    pub(crate) fn oldest(&self) -> Option<Epoch> {
        self.0.lock().counts.keys().next().copied()
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        let mut open = self.leases.0.lock();
        if let Some(count @ 2..) = open.counts.get_mut(&self.epoch) {
            *count -= 1;
        } else {
            open.counts.remove(&self.epoch);
            open.show(self.epoch, false);
        }
    }
}
