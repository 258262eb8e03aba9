//! Not repeating a slow call on a peer that is just as slow.
//!
//! A repeat helps when one peer has a bad moment. When all of them do, as on a disk or a host that
//! they share, each repeat is one more write, and makes the next call slower still. So the calls that
//! are late are counted for each peer. See journal/0242-a-stall-must-not-feed-itself.md.

use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::sleep;

use crate::peer::Counted;
use crate::{Patience, Peer, Ping};

const LOOK_EVERY: Duration = Duration::from_millis(25);

/// A peer with a late call may yet finish a new one, so no repeat is held back for ever.
const LONGEST_HOLD: Duration = Duration::from_secs(10);

impl<Far: Ping + ?Sized> Peer<Far> {
    /// The result of `call`. From when it is `due` until it ends, this peer counts as behind.
    pub async fn timed<T>(&self, due: impl Future, call: impl Future<Output = T>) -> T {
        let late = async {
            due.await;
            let _counted = Counted::new(&self.late_calls);
            pending().await
        };
        tokio::select! {
            biased;
            result = call => result,
            never = late => never,
        }
    }

    /// Waits until one of the `others` may do better than this peer, or this one is silent.
    pub async fn until_outdone(self: &Arc<Self>, others: &[Arc<Self>], patience: Patience) {
        let is_no_better = |other: &Arc<Self>| {
            let is_behind = other.late_calls.load(Relaxed) > 0;
            other.is_silent(patience)
                || (is_behind && (other.is_suspect(patience) || !self.is_suspect(patience)))
        };
        let must_wait =
            || !self.is_silent(patience) && !others.is_empty() && others.iter().all(is_no_better);
        let outdone = async {
            while must_wait() {
                sleep(LOOK_EVERY).await;
            }
        };
        tokio::select! {
            biased;
            () = outdone => {}
            () = self.falls_silent(patience.silence) => {}
            () = sleep(LONGEST_HOLD) => {}
        }
    }
}
