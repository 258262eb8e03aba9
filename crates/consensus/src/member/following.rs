//! Letting gateways follow the log from any member, at a cost to the leader that does not grow with
//! their number.
//!
//! A follower needs recent entries, and not the very latest. So it is answered from what this member
//! knows to be committed, provided that a quorum has lately confirmed this member to be up to date.

use std::time::Duration;

use tokio::time::timeout;

use super::running::Running;
use super::serving::recognise;
use super::{Core, Member};
use crate::protocol::{Failure, Said, Seen, Wanted};

/// A follower's request is held for this long if there is nothing new.
pub(crate) const LONGEST_POLL: Duration = Duration::from_millis(400);
/// No follower is told of a log that was confirmed longer ago than this.
const CONFIRMATION_KEEPS_FOR: Duration = Duration::from_millis(250);

impl Member {
    /// Answers as soon as there is an entry beyond `after`.
    pub(super) async fn follow(
        &self,
        seen: Seen,
        after: u64,
        wanted: Wanted,
    ) -> Result<Said, Failure> {
        let news = self.until(|core| {
            let has_news = core.log().view.head() > after.max(seen.head.saturating_sub(1));
            (has_news || core.running().is_none()).then_some(())
        });
        let _ = timeout(LONGEST_POLL, news).await;
        self.read_recent(seen, wanted).await
    }

    /// Gives entries that the client knows to be committed, as it does those before its own.
    ///
    /// A mark stands for all that precedes it. So a member that has the client's newest slot has
    /// those entries, and need not wait for the leader to say that they are committed.
    pub(super) async fn read_committed(&self, seen: Seen, wanted: Wanted) -> Result<Said, Failure> {
        let has_them = self.until(|core| {
            if !core.is_recently_confirmed() || core.log().ledger != Some(seen.ledger) {
                return Some(false);
            }
            let running = core.running_mut().filter(|running| running.log().has(seen.mark))?;
            if running.log().view.applied >= seen.mark.index {
                return Some(true);
            }
            if running.hear_of_commit(seen.mark.index, running.term_at(seen.mark.index)) {
                self.stirred.notify_one();
            }
            None
        });
        match timeout(self.settings.tuning.tick, has_them).await {
            Ok(true) => self.read_recent(seen, wanted).await,
            _ => self.read(Some(seen), wanted).await,
        }
    }

    async fn read_recent(&self, seen: Seen, wanted: Wanted) -> Result<Said, Failure> {
        {
            let core = self.core.lock();
            if core.is_recently_confirmed() && recognise(core.log(), seen).is_ok() {
                return Ok(Said::Read(self.news(core.log(), wanted)));
            }
        }
        self.read(Some(seen), wanted).await
    }
}

impl Core {
    fn is_recently_confirmed(&self) -> bool {
        self.caught_up_at.is_some_and(|at| at.elapsed() < CONFIRMATION_KEEPS_FOR)
            && self.running().is_some_and(Running::is_serving)
    }
}
