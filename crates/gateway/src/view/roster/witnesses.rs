//! Hearing from enough nodes before anything is added to the ledger.
//!
//! The ledger may have been put back to an older copy while this process was down or cut off. Only
//! the nodes can tell, by the positions that they remember, and only until new entries pass those.

use std::collections::{BTreeMap, BTreeSet};
use std::future::poll_fn;
use std::sync::atomic::Ordering::SeqCst;
use std::task::Poll;

use skyweave_error::{Error, Result};
use skyweave_ledger::{Members, NodeId, Run, Status};

use super::{Roster, is_long_ago};

impl Roster {
    /// Takes note of the answers to a roll that began in `run`. What was heard before a long silence,
    /// or in another run, no longer counts.
    pub(super) fn count_witnesses(&self, run: Run) {
        let mut witnessed = self.witnessed_run.lock();
        if self.is_out_of_touch() || !witnessed.is(run) {
            self.has_heard_enough.store(false, SeqCst);
        }
        *witnessed = run;
        drop(witnessed);
        let _ = self.check_witnesses();
    }

    /// The run in which the nodes were last asked. If the ledger has begun another, they are asked now.
    pub(super) async fn witnessed_run(&self) -> Run {
        let is_due = || !self.witnessed_run.lock().is(self.ledger.run());
        if is_due() {
            let _alone = self.last_return.lock().await;
            let state = self.ledger.known();
            match state.cluster {
                // No node can have heard of a cluster that is yet to be founded.
                None => self.count_witnesses(self.ledger.run()),
                Some(cluster) if is_due() => drop(self.greet_all(cluster, &state, None).await),
                Some(_) => {}
            }
        }
        *self.witnessed_run.lock()
    }

    /// Succeeds once enough nodes have said how far the ledger had come, even if they then fail.
    pub(crate) fn check_witnesses(&self) -> Result<()> {
        if self.has_heard_enough.load(SeqCst) {
            return Ok(());
        }
        if !self.are_answering(are_enough) {
            return Err(Error::Unavailable(
                "nothing was applied, for too few nodes have answered to show that the ledger is \
                 not an old copy; start the others, on empty folders if their disks are gone"
                    .into(),
            ));
        }
        self.has_heard_enough.store(true, SeqCst);
        Ok(())
    }

    /// Ends once what the witnesses have said is too old, as after a pause. It wakes nobody, so it is
    /// to be polled before each step of a proposal. It is for members that were put back with their
    /// memory, which keep their run. A store's own log has other witnesses.
    pub(super) fn silence(&self) -> impl Future<Output = Error> + use<> {
        let (last_answered, ledger) = (self.last_answered.clone(), self.ledger.clone());
        // A cluster that is being founded has had no answers yet.
        let has_had_answers = last_answered.lock().is_some();
        poll_fn(move |_| {
            if has_had_answers && is_long_ago(&last_answered) && !ledger.members().is_empty() {
                Poll::Ready(Error::unavailable("the gateway lost touch with the nodes meanwhile"))
            } else {
                Poll::Pending
            }
        })
    }

    /// Whether enough nodes to be witnesses answered their last greeting, and half of all the nodes too.
    /// A machine that has been replaced is not its node, though a stale host name may still lead to it.
    pub(super) fn reaches_most_nodes(&self) -> bool {
        let sightings = self.sightings();
        self.are_answering(|members, names| {
            let mut names = names.clone();
            for (node, member) in members.iter() {
                let last =
                    sightings.get(&member.address).and_then(|last| last.answer.as_ref().ok());
                if last.is_some_and(|greeting| members.had_earlier(node, greeting.disk)) {
                    names.remove(&*member.name);
                }
            }
            are_enough(members, &names) && are_half(members, &names)
        })
    }

    /// Remembers that only these silent `nodes` have some segments, until one of them answers or leaves.
    pub(crate) fn note_out_of_reach(&self, nodes: BTreeSet<NodeId>) {
        *self.out_of_reach.lock() = nodes;
    }

    /// Whether this process reaches enough nodes to make a good steward, as far as it knows.
    pub(crate) fn is_well_placed(&self) -> bool {
        let awaited = self.out_of_reach.lock().clone();
        let is_any_back = |members: &Members, answering: &BTreeSet<&str>| {
            awaited.iter().any(|&node| {
                members.status(node) == Status::Left || answering.contains(&*members.get(node).name)
            })
        };
        if !awaited.is_empty() && !self.are_answering(is_any_back) {
            return false;
        }
        self.out_of_reach.lock().clear();
        self.reaches_most_nodes()
    }

    fn are_answering(&self, rule: impl Fn(&Members, &BTreeSet<&str>) -> bool) -> bool {
        let (members, sightings) = (self.ledger.known().members, self.sightings());
        let greetings = sightings.values().filter_map(|sighting| sighting.answer.as_ref().ok());
        rule(&members, &greetings.map(|greeting| &*greeting.name).collect())
    }
}

/// Whether half the nodes are `answering` in each of half the racks. With five racks, that holds
/// whichever rack and node are down.
fn are_enough(members: &Members, answering: &BTreeSet<&str>) -> bool {
    let mut majorities = BTreeMap::<&str, i64>::new();
    for (_, member) in members.iter().filter(|(node, _)| members.status(*node) != Status::Left) {
        let vote = if answering.contains(&*member.name) { 1 } else { -1 };
        *majorities.entry(&member.rack).or_default() += vote;
    }
    2 * majorities.values().filter(|majority| **majority >= 0).count() >= majorities.len()
}

fn are_half(members: &Members, answering: &BTreeSet<&str>) -> bool {
    let present = members.iter().filter(|(node, _)| members.status(*node) != Status::Left);
    present.map(|(_, member)| if answering.contains(&*member.name) { 1 } else { -1 }).sum::<i64>()
        >= 0
}
