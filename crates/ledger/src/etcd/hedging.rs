//! How long a request waits before a copy of it goes to another member.
//!
//! A copy helps if a member is silent or has lost the request. But all members share one queue of
//! transactions. If the wait is for that queue, copies make it longer, which brings more copies,
//! until nothing is answered in time. So while answers come, but slowly, transactions wait longer.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// Silence for this long brings in the next member. A request that went to a leader who then died
/// is never answered, so this also bounds the time lost after an election.
pub(super) const HEDGE: Duration = Duration::from_millis(100);

const LONGEST_HEDGE: Duration = Duration::from_secs(1);

/// It may be only the members who are asked first that are slow. So this often, one transaction is
/// a *scout*, which waits no longer than usual.
const SCOUT_EVERY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Hedging {
    /// When a transaction was last answered, and how long the others are given because of that.
    last_answer: Mutex<Option<(Instant, Duration)>>,
    last_scout: Mutex<Option<Instant>>,
}

impl Hedging {
    /// Notes that a transaction has had its first answer, to a copy that `waited` for so long.
    pub(super) fn note_answer(&self, waited: Duration) {
        let patience = (2 * waited).clamp(self.patience() * 3 / 4, LONGEST_HEDGE);
        *self.last_answer.lock() = Some((Instant::now(), patience));
    }

    /// Twice as long as transactions have lately needed, unless none has been answered for as long.
    pub(super) fn patience(&self) -> Duration {
        let recent = self.last_answer.lock().filter(|(at, patience)| at.elapsed() < *patience);
        recent.map_or(HEDGE, |(_, patience)| patience.max(HEDGE))
    }

    /// Whether the transaction that begins now is to be a scout.
    pub(super) fn is_scout_due(&self) -> bool {
        let mut last_scout = self.last_scout.lock();
        let is_due = last_scout.is_none_or(|at| at.elapsed() >= SCOUT_EVERY);
        if is_due {
            *last_scout = Some(Instant::now());
        }
        is_due
    }
}
