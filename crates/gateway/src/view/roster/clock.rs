//! What time it is, in the opinion of most of the cluster's racks.
//!
//! Any one machine's clock may be wrong, this process's included, and a machine may run many nodes. So each
//! rack has one vote, which is the median of what its nodes last said when they were greeted. This process
//! has none, for its machine is in one of those racks. Without word from half of them, the time is unknown.

use std::collections::BTreeMap;
use std::sync::OnceLock;
use std::time::Duration;

use parking_lot::Mutex;
use skyweave_ledger::{Members, Status, Time};
use skyweave_protocol::machine_time;
use tokio::time::Instant;

/// Fewer racks cannot outvote one of them, so each node then has a vote.
const FEWEST_RACKS: usize = 3;

/// Every node is greeted more often than this, however large the cluster is.
const ANSWERS_LAST_FOR: Duration = Duration::from_secs(60);

/// A process's sense of how long ago an answer came may leap. Past this, it counts only as far as its clock agrees.
const LONGEST_TRUSTED: Duration = Duration::from_secs(2);

/// Two clocks that are further apart than this are not merely inexact.
const MOST_APART: Duration = Duration::from_secs(60);

/// What a node's clock said, at some moment between the question and the answer.
struct Answer {
    time: Time,
    asked: Instant,
    answered: Instant,
    /// What this process's clock said when the answer came.
    own: Time,
}

/// This process's clock, and the nodes' word on it.
#[derive(Default)]
pub(crate) struct Clock {
    /// What stands in for the machine's clock in a simulation.
    simulated: OnceLock<Box<dyn Fn() -> Time + Send + Sync>>,
    /// The latest from each address.
    answers: Mutex<BTreeMap<String, Answer>>,
}

/// What the time can be, by one clock or by most of several.
#[derive(Clone, Copy)]
struct Opinion {
    /// A time that has really been shown. It rests on no sense of how long ago that was.
    shown: Time,
    earliest: Time,
    /// A slow greeting leaves this far ahead.
    latest: Time,
}

/// The time, as far as it is known.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Reading {
    /// Just what this process's own clock says, if most agree.
    pub(crate) now: Time,
    /// The latest that it can be.
    pub(crate) at_latest: Time,
}

impl Clock {
    pub(crate) fn simulate(&self, clock: impl Fn() -> Time + Send + Sync + 'static) {
        self.simulated.get_or_init(|| Box::new(clock));
    }

    /// What its own clock says, right or wrong.
    pub(crate) fn own(&self) -> Time {
        self.simulated.get().map_or_else(machine_time, |clock| clock())
    }

    /// The node at `address`, which was `asked` then, has just said that it is `time`.
    pub(crate) fn hear(&self, address: &str, time: Time, asked: Instant) {
        let answer = Answer { time, asked, answered: Instant::now(), own: self.own() };
        self.answers.lock().insert(address.to_owned(), answer);
    }

    /// The time, if half of the racks of `members` have lately said it.
    pub(crate) fn read(&self, members: &Members) -> Option<Reading> {
        // An answer that cannot be moved on to the present would pass for a slow clock.
        let (own, mut votes) = [true, false].into_iter().find_map(|only_exact| {
            let (own, mut votes, voters) = self.votes(members, only_exact);
            // Two votes outvote a fast clock, but it takes three to outvote a slow one.
            let needed = voters.div_ceil(2).max(voters.min(2 + usize::from(only_exact)));
            let is_undecided = votes.len() < voters && is_tied(&mut votes);
            (votes.len() >= needed && !is_undecided).then_some((own, votes))
        })?;
        let Opinion { earliest, latest, .. } = median(&mut votes)?;
        let now = if (earliest..=latest).contains(&own) { own } else { earliest };
        Some(Reading { now, at_latest: latest })
    }

    /// A time that more than half of all the racks of `members` have themselves shown, the silent ones included.
    pub(crate) fn surely_past(&self, members: &Members) -> Option<Time> {
        let (_, mut votes, voters) = self.votes(members, false);
        votes.sort_unstable_by_key(|vote| vote.shown);
        votes.iter().nth_back(voters / 2).map(|vote| vote.shown)
    }

    /// This process's own time, the votes as of that moment, and how many there are if nobody is silent.
    fn votes(&self, members: &Members, only_exact: bool) -> (Time, Vec<Opinion>, usize) {
        let answers = self.answers.lock();
        // In this order, a clock that is right is never outside the bounds, however long each step takes.
        let (before, own, after) = (Instant::now(), self.own(), Instant::now());
        let opinion = |answer: &Answer| {
            let (least, most) = (before - answer.answered, after - answer.asked);
            let agreed = own.since(answer.own);
            let is_exact = least.abs_diff(agreed) <= LONGEST_TRUSTED;
            (most <= ANSWERS_LAST_FOR && (is_exact || !only_exact)).then(|| Opinion {
                shown: answer.time,
                earliest: answer.time.plus(least.min(agreed.max(LONGEST_TRUSTED))),
                latest: answer.time.plus(most),
            })
        };
        let (mut racks, mut nodes) = (BTreeMap::<&str, Vec<Opinion>>::new(), 0);
        for (_, member) in members.iter().filter(|(node, _)| members.status(*node) != Status::Left)
        {
            let heard = answers.get(&member.address).and_then(opinion);
            racks.entry(&member.rack).or_default().extend(heard);
            nodes += 1;
        }
        if racks.len() < FEWEST_RACKS {
            return (own, racks.into_values().flatten().collect(), nodes);
        }
        (own, racks.values_mut().filter_map(|rack| median(rack)).collect(), racks.len())
    }
}

/// Whether half of the `votes` are far behind the others. Only a silent voter could say which half is wrong.
fn is_tied(votes: &mut [Opinion]) -> bool {
    votes.sort_unstable_by_key(|vote| vote.earliest);
    let (earlier, later) = votes.split_at(votes.len() / 2);
    let is_apart =
        |(one, other): (&Opinion, &Opinion)| other.earliest.since(one.latest) > MOST_APART;
    earlier.len() == later.len() && earlier.last().zip(later.first()).is_some_and(is_apart)
}

/// A tie goes to the earlier time, for a ledger's time never goes back.
fn median(opinions: &mut [Opinion]) -> Option<Opinion> {
    let middle = opinions.len().checked_sub(1)? / 2;
    let mut of =
        |time: fn(&Opinion) -> Time| time(opinions.select_nth_unstable_by_key(middle, time).1);
    Some(Opinion {
        shown: of(|opinion| opinion.shown),
        earliest: of(|opinion| opinion.earliest),
        latest: of(|opinion| opinion.latest),
    })
}

#[cfg(test)]
mod tests {
    use skyweave_ledger::{Entry, Member, Position, State};
    use skyweave_store::{DiskId, fresh_id};

    use super::*;

    const HOUR: u64 = 3_600_000_000;

    /// A clock that says `own` hours, in a cluster of so many `racks` with so many nodes `each`.
    struct Cluster {
        clock: Clock,
        state: State,
        began: Instant,
    }

    impl Cluster {
        fn new(own: u64, racks: usize, each: usize) -> Self {
            let (clock, mut state, began) = (Clock::default(), State::default(), Instant::now());
            clock.simulate(move || Time(own * HOUR).plus(began.elapsed()));
            let member = |number: usize| {
                let name = format!("{}-{}", number / each, number % each);
                let rack = (number / each).to_string();
                Member { name: name.clone(), rack, address: name, disk: DiskId(fresh_id()) }
            };
            state.apply(Position(1), Entry::join((0..racks * each).map(member).collect())).unwrap();
            Self { clock, state, began }
        }

        fn time(&self, hours: u64) -> Time {
            Time(hours * HOUR).plus(self.began.elapsed())
        }

        /// All the nodes of the first racks say these `hours`.
        fn hear(&self, hours: &[u64]) {
            for (_, member) in self.state.members.iter() {
                if let Some(&hours) = hours.get(member.rack.parse::<usize>().unwrap()) {
                    self.clock.hear(&member.address, self.time(hours), Instant::now());
                }
            }
        }

        fn now(&self) -> Option<Time> {
            self.clock.read(&self.state.members).map(|reading| reading.now)
        }

        fn surely_past(&self) -> Option<Time> {
            self.clock.surely_past(&self.state.members)
        }
    }

    #[tokio::test(start_paused = true)]
    async fn one_wrong_machine_is_outvoted_however_many_nodes_it_runs() {
        for wrong in [0, 999, 1001, 100_000] {
            for (own, each) in [(wrong, 1), (wrong, 12), (1000, 12)] {
                let cluster = Cluster::new(own, 5, each);
                cluster.hear(&[1000, 1000, 1000, 1000, wrong]);
                assert_eq!([cluster.now(), cluster.surely_past()], [Some(cluster.time(1000)); 2]);
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_machine_that_is_cut_off_goes_by_what_the_others_said_and_then_knows_no_time() {
        let cluster = Cluster::new(5000, 5, 6);
        cluster.hear(&[5000, 1000, 1000, 1000, 1000]);
        tokio::time::sleep(ANSWERS_LAST_FOR / 2).await;
        cluster.hear(&[5000]);
        let expected = [cluster.time(1000), Time(1000 * HOUR)];
        assert_eq!([cluster.now(), cluster.surely_past()], expected.map(Some));
        tokio::time::sleep(ANSWERS_LAST_FOR).await;
        cluster.hear(&[5000, 5000]);
        assert_eq!([cluster.now(), cluster.surely_past()], [None; 2]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_machine_is_outvoted_while_two_racks_are_silent() {
        let cluster = Cluster::new(999, 5, 1);
        cluster.hear(&[999, 1000, 1000, 1000, 1000]);
        for seconds in [8, 100] {
            tokio::time::sleep(Duration::from_secs(seconds)).await;
            cluster.hear(&[999, 1000, 1000]);
            assert_eq!(cluster.now(), Some(cluster.time(1000)));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn two_racks_that_disagree_wait_for_the_third() {
        let cluster = Cluster::new(999, 3, 1);
        cluster.hear(&[999, 1000]);
        assert_eq!(cluster.now(), None);
        for hours in [&[1000, 1000][..], &[999, 1000, 1000]] {
            cluster.hear(hours);
            assert_eq!(cluster.now(), Some(cluster.time(1000)));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn in_a_single_rack_each_node_has_a_vote() {
        let cluster = Cluster::new(5000, 1, 5);
        cluster.clock.hear("0-0", cluster.time(5000), Instant::now());
        assert_eq!(cluster.now(), None);
        for node in ["0-1", "0-2"] {
            cluster.clock.hear(node, cluster.time(1000), Instant::now());
        }
        assert_eq!([cluster.now(), cluster.surely_past()], [Some(cluster.time(1000)); 2]);
    }
}
