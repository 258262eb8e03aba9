//! The work that no request waits for: flushing log segments, filing old keys, and the steward's.
//!
//! A cluster's gateways do it in the background. An embedded store asks for it between batches.

mod districts;
mod embedded;
mod filing;
mod flush;
mod flush_steps;
pub(crate) mod flushing;
pub(crate) mod steward;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use skyweave_ledger::Position;
use tokio::time::sleep;

use self::flushing::Flushing;
use self::steward::Steward;
use crate::Settings;
use crate::replication::Stager;
use crate::view::View;

/// Each round makes a version. A batch must go within a minute of its time, even if the steward dies then.
const BETWEEN_RETRACTIONS: Duration = Duration::from_secs(10);

/// The part of a gateway that keeps its store tidy.
pub struct Keeper {
    view: Arc<View>,
    stager: Stager,
    pub(crate) flushing: Arc<Flushing>,
    /// Where the ledger of an embedded store must be before it files again. This is held meanwhile.
    next_filing: tokio::sync::Mutex<Position>,
}

impl Keeper {
    pub(crate) fn new(view: Arc<View>, stager: Stager) -> Self {
        Self { view, stager, flushing: Arc::default(), next_filing: Default::default() }
    }

    /// Flushes, and stands by to be the steward, for as long as the process lives.
    pub(crate) async fn keep_tidy(self: &Arc<Self>) {
        let (steward, is_steward) = (self.steward(), AtomicBool::default());
        tokio::join!(
            self.keep_flushing(&is_steward),
            self.keep_filing(&is_steward),
            self.keep_retracting(&is_steward),
            steward.keep_sweeping_the_neglected(&is_steward),
            steward.stand_by(|| self.view.is_enrolled(), &is_steward)
        );
    }

    async fn keep_retracting(&self, is_steward: &AtomicBool) {
        loop {
            sleep(BETWEEN_RETRACTIONS).await;
            if is_steward.load(Relaxed) {
                self.view.retract_old_batches().await;
            }
        }
    }

    fn steward(&self) -> Steward {
        let Settings { name, tiling, upkeep, .. } = self.view.settings.clone();
        let (roster, keys, workers) =
            (self.view.roster.clone(), self.view.keys.clone(), self.view.workers.clone());
        Steward { name, roster, keys, workers, upkeep, tiling }
    }
}
