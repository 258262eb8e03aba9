//! Keeping the leader's rounds of replication from growing with the number of gateways.
//!
//! A round costs the leader eight messages and a sync, however many entries it has. So while many
//! clients propose, rounds are spaced out, and each takes all that has come since the last.
//! One or two clients never wait. See journal/0941-the-leader-works-in-rounds.md.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::Instant;

/// The time between rounds is a millisecond for each so many clients.
const CLIENTS_PER_MS: usize = 3;
const LONGEST_GAP: Duration = Duration::from_millis(25);

/// Clients are counted in periods of this length.
const PERIOD: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct Rounds {
    /// Those who have proposed in this period, and how many did in the one just before it.
    clients: BTreeSet<u128>,
    earlier_clients: usize,
    period_began: Option<Instant>,
    last_began: Option<Instant>,
    last_read_index: Option<Instant>,
}

impl Rounds {
    /// Notes that `client` has made a proposal.
    pub(super) fn note_client(&mut self, client: u128) {
        let age = self.period_began.map_or(Duration::MAX, |began| began.elapsed());
        if age >= PERIOD {
            self.earlier_clients = if age < 2 * PERIOD { self.clients.len() } else { 0 };
            (self.clients, self.period_began) = (BTreeSet::new(), Some(Instant::now()));
        }
        self.clients.insert(client);
    }

    /// How many clients have lately proposed.
    pub(super) fn clients(&self) -> usize {
        self.clients.len().max(self.earlier_clients)
    }

    pub(super) fn begin(&mut self) {
        self.last_began = Some(Instant::now());
    }

    /// When the next round may begin, unless it may now.
    pub(super) fn next(&self) -> Option<Instant> {
        self.after(self.last_began?)
    }

    /// A read index takes as many messages as a round, and so those are spaced out alike.
    pub(super) fn begin_read_index(&mut self) {
        self.last_read_index = Some(Instant::now());
    }

    pub(super) fn next_read_index(&self) -> Option<Instant> {
        self.after(self.last_read_index?)
    }

    fn after(&self, last: Instant) -> Option<Instant> {
        let gap = Duration::from_millis((self.clients() / CLIENTS_PER_MS) as u64).min(LONGEST_GAP);
        Some(last + gap).filter(|&due| due > Instant::now())
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn rounds_are_spaced_out_only_while_many_clients_propose() {
        let (mut rounds, mut gaps_ms) = (Rounds::default(), Vec::new());
        for clients in [2, 12, 100, 1] {
            (0..200).for_each(|proposal| rounds.note_client(proposal % clients));
            rounds.begin();
            gaps_ms.push(rounds.next().map(|due| (due - Instant::now()).as_millis()));
            advance(2 * PERIOD).await;
        }
        assert_eq!(gaps_ms, [None, Some(4), Some(25), None]);
    }
}
