//! Entering decisions in the ledger a little at a time.
//!
//! Every gateway must fetch an entry before it can acknowledge any later commit, so one that is
//! large, or many at once, would hold up the visits on all of them.

use std::time::Duration;

use skyweave_error::Result;
use skyweave_ledger::{Decision, Entry, State};
use tokio::time::{Instant, sleep_until};

use super::Shift;

/// About 16 KB, which a small machine sends to twenty gateways in 5 ms.
const SEGMENTS_PER_ENTRY: usize = 512;

/// That machine then spends a tenth of its link on the steward.
const PAUSE_PER_SEGMENT: Duration = Duration::from_micros(100);

/// Each pod makes its own share of the segments, and so has that pace for itself. But every gateway
/// applies every entry, and so many pods' worth take about a twentieth of its core.
const MOST_PODS_COUNTED: usize = 4;

impl Shift<'_> {
    pub(super) async fn decide(&self, decision: Decision) -> Result<State> {
        self.steward.roster.record(&Entry::decide(self.term, decision)).await
    }

    /// Decides `items`, each of which names some `segments`, in as many entries as that takes.
    /// The copies that they count on were made or checked after `state` was read.
    pub(super) async fn decide_each<Item>(
        &self,
        state: &State,
        items: Vec<Item>,
        segments: impl Fn(&Item) -> usize,
        decision: impl Fn(Vec<Item>) -> Decision,
    ) -> Result<()> {
        let pods = state.members.pods().iter().len().clamp(1, MOST_PODS_COUNTED);
        let (pause, mut items) = (PAUSE_PER_SEGMENT / pods as u32, items.into_iter().peekable());
        while items.peek().is_some() {
            let (mut some, mut named) = (Vec::new(), 0);
            while let Some(item) = items.next_if(|_| named < SEGMENTS_PER_ENTRY) {
                named += segments(&item);
                some.push(item);
            }
            sleep_until(self.book_entry(pause * named as u32)).await;
            let entry = Entry::decide(self.term, decision(some)).since(state.position);
            self.steward.roster.record(&entry).await?;
        }
        Ok(())
    }

    /// When an entry may go that is to be followed by this `pause`.
    fn book_entry(&self, pause: Duration) -> Instant {
        let mut next_entry = self.next_entry.lock();
        let turn = Instant::now().max(*next_entry);
        *next_entry = turn + pause;
        turn
    }
}
