//! Which copies the nodes really have, for a watcher who must not wait for a slow disk to say.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use skyweave_ledger::State;
use tokio::time::{Instant, timeout};

use crate::view::View;
use crate::view::census::Census;

/// Stock is taken again after so many times as long as that took, within these bounds.
const RESTS_PER_STOCK: u32 = 100;
const SHORTEST_REST: Duration = Duration::from_secs(10);
const LONGEST_REST: Duration = Duration::from_secs(120);

/// A census that takes longer goes on by itself, and the last one is used meanwhile.
const PATIENCE: Duration = Duration::from_secs(1);

/// The last census that was taken for an overview or a scrape. None is taken while nobody watches.
#[derive(Default)]
pub(super) struct Inspection {
    last: Mutex<Arc<Census>>,
    /// When the next is due. This is held while one is taken.
    due: Arc<tokio::sync::Mutex<Option<Instant>>>,
}

impl Inspection {
    /// A recent census, which may lack the newest nodes.
    pub(super) async fn census(self: &Arc<Self>, view: &Arc<View>, state: &State) -> Arc<Census> {
        if let Ok(mut due) = self.due.clone().try_lock_owned()
            && due.is_none_or(|due| due <= Instant::now())
        {
            let (inspection, view, state) = (self.clone(), view.clone(), state.clone());
            let take = async move {
                let (mut census, began) = (Census::default(), Instant::now());
                let (View { roster, workers, .. }, always) = (&*view, Duration::ZERO);
                if census.update(roster, workers, &roster.sightings(), &state, always).await.is_ok()
                {
                    *inspection.last.lock() = Arc::new(census);
                }
                let rest = (RESTS_PER_STOCK * began.elapsed()).clamp(SHORTEST_REST, LONGEST_REST);
                *due = Some(Instant::now() + rest);
            };
            let _ = timeout(PATIENCE, tokio::spawn(take)).await;
        }
        self.last.lock().clone()
    }
}
