//! Each user's share of a group.
//!
//! The batches of a group wait for one another's rows and pairs. Users who send a few at a time gain
//! more from sharing a file and an entry than they lose by that. A user who sends more can fill groups
//! alone, and so gets groups of their own, which leave independently of everybody else's.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// A user may have so many batches at once in the groups that are shared with others.
const SHARE: usize = 32;

/// One who has had more is expected to do so again for this long, as a camera does at its next visit.
const MEMORY: Duration = Duration::from_secs(60);

/// The users who have batches in groups, or have lately had more than their share.
#[derive(Default)]
pub(super) struct Shares(Mutex<BTreeMap<Arc<str>, Sender>>);

#[derive(Default)]
struct Sender {
    /// Each of their batches has a clone of this.
    batches: Arc<()>,
    last_crowd: Option<Instant>,
}

/// A batch counts against its user's share for as long as this is kept.
#[derive(Default)]
pub(super) struct Seat {
    /// The user whose own groups the batch must join, if any.
    pub(super) apart_for: Option<Arc<str>>,
    _counted: Arc<()>,
}

impl Sender {
    fn is_apart(&self) -> bool {
        self.last_crowd.is_some_and(|at| at.elapsed() < MEMORY)
    }
}

impl Shares {
    /// Counts one more batch of `user`.
    pub(super) fn seat(&self, user: &Arc<str>) -> Seat {
        let mut senders = self.0.lock();
        senders.retain(|_, sender| sender.is_apart() || Arc::strong_count(&sender.batches) > 1);
        let sender = senders.entry(user.clone()).or_default();
        if Arc::strong_count(&sender.batches) > SHARE {
            sender.last_crowd = Some(Instant::now());
        }
        Seat {
            apart_for: sender.is_apart().then(|| user.clone()),
            _counted: sender.batches.clone(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_user_who_sends_a_crowd_is_kept_apart_for_a_while_and_nobody_else_is() {
        let (shares, [camera, other]) = (Shares::default(), ["camera", "other"].map(Arc::from));
        let crowd = Vec::from_iter((0..2 * SHARE).map(|_| shares.seat(&camera)));
        assert_eq!(crowd.iter().filter(|seat| seat.apart_for.is_none()).count(), SHARE);
        assert_eq!(shares.seat(&other).apart_for, None);
        drop(crowd);
        assert_eq!(shares.seat(&camera).apart_for, Some(camera.clone()));
        tokio::time::advance(MEMORY).await;
        assert_eq!(shares.seat(&camera).apart_for, None);
        assert_eq!(shares.0.lock().len(), 1);
    }
}
