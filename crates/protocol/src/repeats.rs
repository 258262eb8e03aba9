//! The budget for making a call again while its first attempt may still be under way.
//!
//! A retry, a hedge or a stand-in helps when one machine is slow. When all are, as on a disk or a
//! host that they share, it only adds to their work. A caller cannot see which is the case, so it
//! finds out by trying: a repeat costs credit, and gets it back if it overtakes the earlier attempt.
//! One slow machine is then overtaken any number of times, and a general stall uses up the credit
//! after a few. Calls that end in time earn it again. See journal/0850-one-budget-for-repeats.md.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Mutex, Semaphore};
use tokio::time::timeout;

use crate::{Patience, Peer, Ping};

/// It takes so many calls that end in time to pay for one repeat that was in vain.
const COST: u32 = 10;

/// With no credit left, one repeat is still made this often, to learn whether that would help now.
const TRIAL_EVERY: Duration = Duration::from_secs(2);

/// What one process may spend on repeating its calls to one kind of server.
pub struct RepeatBudget {
    credit: Semaphore,
    most_credit: usize,
    /// Held by the repeat that has waited longest.
    first_in_line: Mutex<()>,
}

/// A repeat that has been paid for. If this is dropped, the credit is gone.
pub struct Repeat(Arc<RepeatBudget>);

impl RepeatBudget {
    /// A budget that lets `most` repeats be under way, or be in vain one after another.
    pub fn new(most: u32) -> Self {
        let most_credit = (most * COST) as usize;
        Self { credit: Semaphore::new(most_credit), most_credit, first_in_line: Mutex::default() }
    }

    /// Ends when a late call may be repeated. The oldest goes first.
    pub async fn draw(self: &Arc<Self>) -> Repeat {
        let _first = self.first_in_line.lock().await;
        if let Ok(Ok(credit)) = timeout(TRIAL_EVERY, self.credit.acquire_many(COST)).await {
            credit.forget();
        }
        metrics::counter!("skyweave_repeats_total").increment(1);
        Repeat(self.clone())
    }

    /// The same for a call that is late at `peer`. It costs nothing to leave a silent peer, as long as
    /// the caller `has_better`: one to turn to that is above suspicion.
    pub async fn draw_against<Far: Ping + ?Sized>(
        self: &Arc<Self>,
        peer: &Arc<Peer<Far>>,
        patience: Patience,
        has_better: impl Fn() -> bool,
    ) -> Option<Repeat> {
        let is_alone_in_silence = async {
            while !(peer.is_silent(patience) && has_better()) {
                peer.falls_silent(patience.silence).await;
            }
        };
        tokio::select! {
            biased;
            () = is_alone_in_silence => None,
            repeat = self.draw() => Some(repeat),
        }
    }

    /// Notes a call that ended before it was late.
    pub fn earn(&self) {
        self.add(1);
    }

    /// Two at once may pass the limit by a little, which does no harm.
    fn add(&self, credit: usize) {
        let room = self.most_credit.saturating_sub(self.credit.available_permits());
        self.credit.add_permits(credit.min(room));
    }
}

impl Default for RepeatBudget {
    /// For a server, or for a sender that has many calls under way.
    fn default() -> Self {
        Self::new(8)
    }
}

impl Repeat {
    /// Gives the credit back, because this repeat ended before the attempt that it repeated.
    pub fn overtook(self) {
        self.0.add(COST as usize);
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;

    /// How many seconds it takes to be allowed so many repeats.
    async fn seconds_for(budget: &Arc<RepeatBudget>, repeats: u32, they_overtake: bool) -> u64 {
        let began = Instant::now();
        for _ in 0..repeats {
            let repeat = budget.draw().await;
            if they_overtake {
                repeat.overtook();
            }
        }
        began.elapsed().as_secs()
    }

    #[tokio::test(start_paused = true)]
    async fn repeats_that_overtake_are_free_and_those_in_vain_dwindle_to_a_trickle() {
        let budget = Arc::new(RepeatBudget::new(3));
        assert_eq!(seconds_for(&budget, 1000, true).await, 0);
        assert_eq!(seconds_for(&budget, 3, false).await, 0);
        assert_eq!(seconds_for(&budget, 5, false).await, 10);
        assert_eq!(seconds_for(&budget, 1000, true).await, 2);
    }

    #[tokio::test(start_paused = true)]
    async fn calls_that_end_in_time_earn_credit_but_cannot_hoard_it() {
        let budget = Arc::new(RepeatBudget::new(3));
        seconds_for(&budget, 3, false).await;
        (0..1000).for_each(|_| budget.earn());
        assert_eq!(seconds_for(&budget, 4, false).await, 2);
    }
}
