//! Putting segments on enough disks, and keeping their copies counting until an entry names them.
//!
//! This knows nothing of batches, so flushes, key files, restores and saved results use it too.

mod copies;
mod logs;
mod proposing;
mod renewal;
pub(crate) mod staging;
pub(crate) mod stand_ins;

use std::sync::Arc;

use skyweave_protocol::{RepeatBudget, Seal};
use skyweave_runtime::Workers;

use self::logs::Relaying;
use crate::view::View;
use crate::view::roster::Roster;

#[derive(Clone)]
pub(crate) struct Stager {
    roster: Arc<Roster>,
    workers: Workers,
    /// With this, one node passes a log segment on to the others.
    seal: Option<Seal>,
    /// Every stand-in that is asked because a node is late is paid for from this.
    budget: Arc<RepeatBudget>,
    pub(crate) relaying: Arc<Relaying>,
}

impl Stager {
    pub(crate) fn new(view: &View) -> Self {
        let seal = view.settings.direct.as_ref().map(|direct| direct.seal.clone());
        let budget = Arc::new(RepeatBudget::default());
        Self {
            roster: view.roster.clone(),
            workers: view.workers.clone(),
            seal,
            relaying: Arc::new(Relaying::new(budget.clone())),
            budget,
        }
    }
}
