//! Sharing a plan's portions among their replicas, so that no node grinds while others idle.
//!
//! Each portion is first given to the replica with least to do, dearest first. Costs are guesses and
//! machines differ, so requests then go to whichever node has fewest under way, and one that has run
//! out takes from the node that is furthest behind.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use skyweave_ledger::{NodeId, Placement};
use skyweave_sky::Cell;

use crate::Efforts;
use crate::portion::{Portion, fair_cost, time_of, total_cost};

/// A request of this many times the least cost takes about half a second, in many turns.
const MOST_COST_PER_LEAST: u64 = 400;

/// This many words for each of the least cost fit in one piece, and no more of an upload goes at once.
const MOST_WORDS_PER_LEAST: u64 = 15;

/// A node with this many requests is slow for some other reason than its processor.
const MOST_UNDER_WAY: usize = 4;

/// The portions that have not been handed out yet.
pub struct Backlog {
    /// The portions that no node has anything of are in the queue of none.
    queues: BTreeMap<Option<NodeId>, Queue>,
    budget: Budget,
    total: u64,
    taken: u64,
}

/// How much one request may have.
#[derive(Clone, Copy)]
struct Budget {
    cost: u64,
    words: u64,
}

#[derive(Default)]
struct Queue {
    /// The dearest first.
    portions: VecDeque<Portion>,
    cost: u64,
    /// How many requests the node had from other work when this began.
    others: usize,
    /// Each request that is under way has a clone.
    under_way: Arc<()>,
    /// No portion that is left anywhere is one that this node has.
    is_exhausted: bool,
}

/// Some cells for one request. Its node counts as that much busier until this is dropped.
pub struct Assignment {
    /// The node that should answer, if any has rows of them.
    pub node: Option<NodeId>,
    /// The cells.
    pub cells: Vec<Cell>,
    _under_way: Arc<()>,
}

impl Backlog {
    /// Shares out `portions`, for `width` requests at once. `load` gives a node's requests from
    /// other work, or none if it is silent.
    pub fn new(
        mut portions: Vec<Portion>,
        width: usize,
        least_request_cost: u64,
        load: impl Fn(NodeId) -> Option<usize>,
    ) -> Self {
        let total = total_cost(&portions);
        let [most_cost, words] =
            [MOST_COST_PER_LEAST, MOST_WORDS_PER_LEAST].map(|times| times * least_request_cost);
        let budget = Budget {
            cost: fair_cost(&portions, width).clamp(least_request_cost, most_cost),
            words,
        };
        let mut loads = BTreeMap::new();
        let mut queues: BTreeMap<_, Queue> = BTreeMap::new();
        portions.sort_by_key(|portion| Reverse(portion.cost));
        for portion in portions {
            let burden = |node: &&NodeId| {
                let load = *loads.entry(**node).or_insert_with(|| load(**node));
                let queue = queues.entry(Some(**node)).or_default();
                (queue.others, queue.is_exhausted) = (load.unwrap_or(0), load.is_none());
                let cost = queue.cost.saturating_add(queue.others as u64 * budget.cost);
                (load.is_none(), cost, Placement::affinity(portion.cell, **node))
            };
            let node = portion.nodes.iter().min_by_key(burden).copied();
            let queue = queues.entry(node).or_default();
            queue.cost = queue.cost.saturating_add(portion.cost);
            queue.portions.push_back(portion);
        }
        Self { queues, budget, total, taken: 0 }
    }

    /// About how long one core would take over all of it.
    pub fn expected_time(&self) -> Duration {
        time_of(self.total)
    }

    /// About how much has been handed out, from 0 to 1.
    pub fn progress(&self) -> f64 {
        if self.taken < self.total { self.taken as f64 / self.total as f64 } else { 1.0 }
    }

    /// The next request, until none is left. A node that `is_silent` takes nothing from others.
    ///
    /// Saving is mostly waiting for copies, so a slow processor shows in `efforts` and not in a queue.
    pub fn take(
        &mut self,
        is_silent: impl Fn(NodeId) -> bool,
        efforts: Option<&mut Efforts>,
    ) -> Option<Assignment> {
        loop {
            let has_work = |queue: &Queue| !(queue.portions.is_empty() && queue.is_exhausted);
            let open = self.queues.iter_mut().filter(|(_, queue)| has_work(queue));
            let (&node, queue) = open.min_by_key(|(node, of)| {
                let under_way = Arc::strong_count(&of.under_way) - 1;
                let effort = efforts.as_ref().map(|efforts| {
                    (under_way >= MOST_UNDER_WAY, node.map(|node| efforts.of(node)))
                });
                (effort, of.others + under_way, Reverse(of.cost))
            })?;
            let _under_way = queue.under_way.clone();
            let mut portions = queue.take(self.budget, |_| true);
            if let Some(node) = node.filter(|&node| portions.is_empty() && !is_silent(node)) {
                portions = self.take_over(node);
            }
            if portions.is_empty() {
                self.queues.entry(node).or_default().is_exhausted = true;
                continue;
            }
            self.taken = self.taken.saturating_add(total_cost(&portions));
            if let Some((efforts, node)) = efforts.zip(node) {
                efforts.begin_making(node);
            }
            let cells = portions.into_iter().map(|portion| portion.cell).collect();
            return Some(Assignment { node, cells, _under_way });
        }
    }

    /// Portions that `node` has too, from whichever other has most left to do.
    fn take_over(&mut self, node: NodeId) -> Vec<Portion> {
        let mut behind: Vec<_> = self.queues.values_mut().filter(|queue| queue.cost > 0).collect();
        behind.sort_by_key(|queue| Reverse(queue.cost));
        let taken = |queue: &mut Queue| queue.take(self.budget, |of| of.nodes.contains(&node));
        behind.into_iter().map(taken).find(|taken| !taken.is_empty()).unwrap_or_default()
    }
}

impl Queue {
    /// The first portions that will do, for as long as they fit in `budget`, and one at least.
    fn take(&mut self, budget: Budget, will_do: impl Fn(&Portion) -> bool) -> Vec<Portion> {
        let (mut taken, mut cost, mut words, mut place) = (Vec::new(), 0_u64, 0_u64, 0);
        while let Some(portion) = self.portions.get(place) {
            if !will_do(portion) {
                place += 1;
            } else if taken.is_empty()
                || cost.saturating_add(portion.cost) <= budget.cost
                    && words.saturating_add(portion.words) <= budget.words
            {
                (cost, words) = (cost + portion.cost, words + portion.words);
                taken.extend(self.portions.remove(place));
            } else {
                break;
            }
        }
        self.cost = self.cost.saturating_sub(cost);
        taken
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NODES: u32 = 20;

    /// Cells whose costs range over three powers of ten, each on three nodes.
    fn uneven_sky() -> Vec<Portion> {
        let portion = |index: u64| {
            let cell = Cell::new(4, index).unwrap();
            let mut nodes: Vec<_> = (0..NODES).map(NodeId).collect();
            nodes.sort_by_key(|&node| Placement::affinity(cell, node));
            let cost = if index.is_multiple_of(40) { 1_000_000 } else { 1000 * (1 + index % 50) };
            Portion { cell, cost, words: cost / 2, nodes: nodes[..3].into(), checking: 0 }
        };
        (0..3072).map(portion).collect()
    }

    /// Plays the backlog out on one-core nodes, and gives how long each worked.
    fn busy_times(mut backlog: Backlog, slowness: impl Fn(NodeId) -> u64) -> Vec<u64> {
        let sky = uneven_sky();
        let (mut now, mut running, mut done) = (0, Vec::<(u64, Assignment)>::new(), Vec::new());
        let (mut free_at, mut busy) = (vec![0; NODES as usize], vec![0; NODES as usize]);
        loop {
            while running.len() < 2 * NODES as usize
                && let Some(assignment) = backlog.take(|_| false, None)
            {
                let node = assignment.node.unwrap();
                let portions = || assignment.cells.iter().map(|cell| &sky[cell.index() as usize]);
                assert!(portions().all(|portion| portion.nodes.contains(&node)));
                let time = slowness(node) * portions().map(|portion| portion.cost).sum::<u64>();
                let at = node.0 as usize;
                (free_at[at], busy[at]) = (free_at[at].max(now) + time, busy[at] + time);
                running.push((free_at[at], assignment));
            }
            running.sort_by_key(|(end, _)| Reverse(*end));
            let Some((end, assignment)) = running.pop() else { break };
            done.extend(assignment.cells);
            now = end;
        }
        done.sort();
        assert!(done.into_iter().eq(sky.iter().map(|portion| portion.cell)));
        assert_eq!(backlog.progress(), 1.0);
        busy
    }

    fn backlog(load: impl Fn(NodeId) -> Option<usize>) -> Backlog {
        Backlog::new(uneven_sky(), 8 * NODES as usize, 100_000, load)
    }

    fn busiest_over_mean(times: &[u64]) -> f64 {
        (times.iter().max().unwrap() * times.len() as u64) as f64 / times.iter().sum::<u64>() as f64
    }

    #[test]
    fn equal_nodes_work_equally_long_on_an_uneven_sky() {
        assert!(busiest_over_mean(&busy_times(backlog(|_| Some(0)), |_| 1)) < 1.1);
    }

    #[test]
    fn the_work_of_a_slow_node_is_taken_over() {
        let times = busy_times(backlog(|_| Some(0)), |node| if node.0 < 3 { 2 } else { 1 });
        assert!(busiest_over_mean(&times) < 1.25, "{times:?}");
    }

    #[test]
    fn slow_processors_get_less_of_a_saved_result_though_they_never_have_a_queue() {
        let (sky, mut backlog, mut efforts) =
            (uneven_sky(), backlog(|_| Some(0)), Efforts::default());
        let mut clocks = vec![0; NODES as usize];
        while let Some(Assignment { node, cells, .. }) = backlog.take(|_| false, Some(&mut efforts))
        {
            let (node, cost) = (node.unwrap(), |cell: &Cell| sky[cell.index() as usize].cost);
            let (clock, slowness) = (&mut clocks[node.0 as usize], if node.0 < 3 { 2 } else { 1 });
            let began = time_of(*clock);
            *clock += slowness * cells.iter().map(cost).sum::<u64>();
            efforts.end_making(node, Some(began..time_of(*clock)));
        }
        assert!(busiest_over_mean(&clocks) < 1.1, "{clocks:?}");
    }

    #[test]
    fn a_huge_count_takes_few_requests_and_huge_rows_take_as_many_as_they_need_pieces() {
        let requests = |words| {
            let portion = |of| Portion { cost: 1_000_000, words, ..of };
            let portions = uneven_sky().into_iter().map(portion).collect();
            let mut backlog = Backlog::new(portions, 750, 100_000, |_| Some(0));
            std::iter::from_fn(|| backlog.take(|_| false, None)).count()
        };
        assert!(requests(0) < 400, "{}", requests(0));
        assert!((3072 / 2..3072 / 2 + 20).contains(&requests(700_000)));
    }

    #[test]
    fn a_silent_node_is_given_nothing() {
        let times = busy_times(backlog(|node| (node.0 != 7).then_some(0)), |_| 1);
        assert_eq!(times[7], 0);
    }

    #[test]
    fn a_node_that_falls_silent_takes_nothing_over() {
        let cells_taken = |is_silent: bool| {
            let (mut backlog, mut stuck) = (backlog(|_| Some(0)), Vec::new());
            let mut cells = 0;
            while let Some(assignment) = backlog.take(|_| is_silent, None) {
                match assignment.node {
                    Some(NodeId(7)) => cells += assignment.cells.len(),
                    _ => stuck.push(assignment),
                }
            }
            cells
        };
        assert!(cells_taken(true) < cells_taken(false));
    }

    #[test]
    fn a_node_that_has_other_work_is_given_less() {
        let times = busy_times(backlog(|node| Some(if node.0 == 7 { 8 } else { 0 })), |_| 1);
        assert!(2 * times[7] < times[8], "{times:?}");
    }
}
