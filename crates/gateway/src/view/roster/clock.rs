//! What time it is, in the opinion of most of the cluster.
//!
//! Any one clock may be wrong, this process's included. Each node says the time when it is greeted,
//! and the latest of those answers outvote a clock that disagrees with them.

use std::collections::VecDeque;
use std::sync::OnceLock;
use std::time::Duration;

use parking_lot::Mutex;
use skyweave_ledger::{Stamp, Time};
use skyweave_protocol::machine_time;
use tokio::time::Instant;

use super::IN_TOUCH_FOR;

/// So many nodes have a vote, besides this process.
const MOST_VOTES: usize = 9;

/// A process's sense of how long ago an answer came may leap as well, so it moves the time on by no more than this.
const LONGEST_TRUSTED: Duration = Duration::from_secs(2);

/// What a node's clock said, at some moment between the question and the answer.
struct Vote {
    address: String,
    time: Time,
    asked: Instant,
    answered: Instant,
}

/// This process's clock, and the nodes' word on it.
#[derive(Default)]
pub(crate) struct Clock {
    /// What stands in for the machine's clock in a simulation.
    simulated: OnceLock<Box<dyn Fn() -> Time + Send + Sync>>,
    /// An embedded store has nobody to ask. This is when it was opened.
    alone_since: OnceLock<Time>,
    /// The latest comes last.
    votes: Mutex<VecDeque<Vote>>,
}

impl Clock {
    pub(crate) fn simulate(&self, clock: impl Fn() -> Time + Send + Sync + 'static) {
        self.simulated.get_or_init(|| Box::new(clock));
    }

    pub(crate) fn be_alone(&self) {
        self.alone_since.get_or_init(|| self.own());
    }

    pub(crate) fn alone_since(&self) -> Option<Time> {
        self.alone_since.get().copied()
    }

    /// What its own clock says, right or wrong.
    pub(crate) fn own(&self) -> Time {
        self.simulated.get().map_or_else(machine_time, |clock| clock())
    }

    /// The node at `address`, which was `asked` then, has just said that it is `time`.
    pub(crate) fn hear(&self, address: &str, time: Time, asked: Instant) {
        let mut votes = self.votes.lock();
        votes.retain(|vote| vote.address != address);
        votes.push_back(Vote {
            address: address.to_owned(),
            time,
            asked,
            answered: Instant::now(),
        });
        if votes.len() > MOST_VOTES {
            votes.pop_front();
        }
    }

    /// The time, unless no node has lately said it. That is just what its own clock says, if most agree.
    pub(crate) fn now(&self) -> Option<Time> {
        // In this order, a clock that is right is never outside the bounds, however long each step takes.
        let (before, own, after) = (Instant::now(), self.own(), Instant::now());
        let earliest = |vote: &Vote| {
            vote.time.plus(before.saturating_duration_since(vote.answered).min(LONGEST_TRUSTED))
        };
        let latest = |vote: &Vote| vote.time.plus(after.saturating_duration_since(vote.asked));
        // A slow greeting leaves the latest time far ahead, so a clock that is outvoted goes by the earliest.
        let bounds = self.median(own, earliest)?..=self.median(own, latest)?;
        Some(if bounds.contains(&own) { own } else { *bounds.start() })
    }

    /// The latest that it can be, by most of the clocks. A slow greeting leaves this well after [`Self::now`].
    pub(crate) fn at_latest(&self) -> Option<Time> {
        self.median(self.own(), |vote| vote.time.plus(vote.asked.elapsed()))
    }

    /// A time that most of the clocks have themselves shown. It rests on no sense of how long ago that was.
    pub(crate) fn surely_past(&self) -> Option<Time> {
        self.median(self.own(), |vote| vote.time)
    }

    /// For an entry that is proposed now.
    pub(crate) fn stamp(&self) -> Option<Stamp> {
        self.now().map(|time| Stamp { time, opened: self.alone_since() })
    }

    /// A tie goes to the earlier time, for a ledger's time never goes back.
    fn median(&self, own: Time, opinion: impl Fn(&Vote) -> Time) -> Option<Time> {
        if self.alone_since.get().is_some() {
            return Some(own);
        }
        let (mut times, mut count, now) = ([own; MOST_VOTES + 1], 1, Instant::now());
        let is_fresh = |vote: &&Vote| now.saturating_duration_since(vote.asked) <= IN_TOUCH_FOR;
        for vote in self.votes.lock().iter().filter(is_fresh) {
            (times[count], count) = (opinion(vote), count + 1);
        }
        (count > 1).then(|| *times[..count].select_nth_unstable((count - 1) / 2).1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: u64 = 3_600_000_000;
    const RIGHT: Time = Time(1000 * HOUR);

    fn clock(own: u64, nodes: &[u64]) -> Clock {
        let clock = Clock::default();
        clock.simulate(move || Time(own * HOUR));
        for (node, hours) in nodes.iter().enumerate() {
            clock.hear(&node.to_string(), Time(hours * HOUR), Instant::now());
        }
        clock
    }

    #[tokio::test(start_paused = true)]
    async fn one_wrong_clock_is_outvoted_whosever_it_is() {
        for wrong in [0, 999, 1001, 100_000] {
            for clock in [clock(wrong, &[1000, 1000]), clock(1000, &[wrong, 1000])] {
                assert_eq!([clock.now(), clock.surely_past()], [Some(RIGHT); 2]);
            }
        }
        assert_eq!([clock(1001, &[1000]).now(), clock(1000, &[1001]).now()], [Some(RIGHT); 2]);
    }

    #[tokio::test(start_paused = true)]
    async fn nobody_knows_the_time_without_a_recent_word_from_a_node() {
        assert_eq!(clock(1001, &[]).now(), None);
        let (slow, second) = (clock(999, &[1000, 1000]), Duration::from_secs(1));
        tokio::time::sleep(second).await;
        assert_eq!([slow.now(), slow.surely_past()], [Some(RIGHT.plus(second)), Some(RIGHT)]);
        tokio::time::sleep(IN_TOUCH_FOR).await;
        assert_eq!([slow.now(), slow.surely_past()], [None; 2]);
    }
}
