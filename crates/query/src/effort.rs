//! How much processor time each node has spent on a saved result, so that the rest of the work can
//! go to those that have spent least.
//!
//! No plan can foresee that. The same work takes one machine half as long again as the next, and
//! a minute later it is another that is slow. Like costs, this never decides what the answer is.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use skyweave_ledger::NodeId;

/// Effort is counted in hundredths of what a piece costs in all. Its maker, who also sends it on,
/// bears about this much.
const MAKING: u64 = 56;

/// And each of the two nodes that copy it, this much.
const COPYING: u64 = 22;

/// What the nodes have told of their clocks, and what they have been given since.
#[derive(Default)]
pub struct Efforts {
    nodes: BTreeMap<NodeId, Effort>,
    /// The time on all their clocks, and the effort that it bought.
    measured: (Duration, u64),
}

#[derive(Default)]
struct Effort {
    clock: Option<Range<Duration>>,
    under_way: u64,
    /// Done since `clock` was last read.
    unmeasured: u64,
}

impl Effort {
    fn time(&self) -> Duration {
        self.clock.as_ref().map_or(Duration::ZERO, |clock| clock.end.saturating_sub(clock.start))
    }

    fn finish(&mut self, effort: u64) {
        self.under_way = self.under_way.saturating_sub(effort);
        self.unmeasured += effort;
    }
}

impl Efforts {
    /// What `node` will have spent once it has done all that it was given.
    pub fn of(&self, node: NodeId) -> u64 {
        let (Some(effort), (time, bought)) = (self.nodes.get(&node), self.measured) else {
            return 0;
        };
        let measured = (effort.time().as_nanos() * u128::from(bought)).checked_div(time.as_nanos());
        measured.unwrap_or(0) as u64 + effort.unmeasured + effort.under_way
    }

    pub(crate) fn begin_making(&mut self, node: NodeId) {
        self.nodes.entry(node).or_default().under_way += MAKING;
    }

    /// Notes a piece, with the readings of its maker's `clock` before and after, if it has one.
    pub fn end_making(&mut self, node: NodeId, clock: Option<Range<Duration>>) {
        let effort = self.nodes.entry(node).or_default();
        effort.finish(MAKING);
        let Some(clock) = clock else { return };
        let (before, known) = (effort.time(), effort.clock.take().unwrap_or(clock.clone()));
        effort.clock = Some(known.start.min(clock.start)..known.end.max(clock.end));
        self.measured.0 += effort.time().saturating_sub(before);
        self.measured.1 += std::mem::take(&mut effort.unmeasured);
    }

    /// The one of `choices` whose `takers` can best afford a copy, which they are then taken to make.
    pub fn begin_copying<Choice: Copy, Takers: Iterator<Item = NodeId>>(
        &mut self,
        choices: impl Iterator<Item = Choice>,
        takers: impl Fn(Choice) -> Takers,
    ) -> Option<Choice> {
        // So high a power that the busier taker counts for far more than the other.
        let burden = |of| takers(of).map(|node| u128::from(self.of(node)).pow(4)).sum::<u128>();
        let choice = choices.min_by_key(|&of| burden(of))?;
        takers(choice).for_each(|node| self.nodes.entry(node).or_default().under_way += COPYING);
        Some(choice)
    }

    /// Notes a copy.
    pub fn end_copying(&mut self, node: NodeId) {
        self.nodes.entry(node).or_default().finish(COPYING);
    }
}

#[cfg(test)]
mod tests {
    use std::iter::once;

    use super::*;

    const NODES: [NodeId; 2] = [NodeId(0), NodeId(1)];

    fn make(efforts: &mut Efforts, node: NodeId, from_ms: u64, to_ms: u64) {
        efforts.begin_making(node);
        let [from, to] = [from_ms, to_ms].map(Duration::from_millis);
        efforts.end_making(node, Some(from..to));
    }

    #[test]
    fn copies_go_to_the_node_that_has_spent_less_time_until_it_will_have_caught_up() {
        let mut efforts = Efforts::default();
        make(&mut efforts, NODES[0], 9000, 9030);
        make(&mut efforts, NODES[1], 100, 110);
        assert_eq!(NODES.map(|node| efforts.of(node)), [84, 28]);
        let takers = [(); 4].map(|()| efforts.begin_copying(NODES.into_iter(), once).unwrap().0);
        assert_eq!(takers, [1, 1, 1, 0]);
    }

    #[test]
    fn a_clock_says_nothing_of_copies_that_are_still_to_be_made() {
        let mut efforts = Efforts::default();
        efforts.begin_copying(once(NODES[0]), once);
        NODES.into_iter().for_each(|node| make(&mut efforts, node, 0, 10));
        assert_eq!(NODES.map(|node| efforts.of(node)), [MAKING + COPYING, MAKING]);
        efforts.end_copying(NODES[0]);
        NODES.into_iter().for_each(|node| make(&mut efforts, node, 10, 20));
        assert_eq!(efforts.of(NODES[0]), efforts.of(NODES[1]));
    }
}
