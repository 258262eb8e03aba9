//! Evening out bytes, between pods and within each, so that every cell stays in one pod if it can.

use std::cmp::Reverse;

use skyweave_ledger::{NodeId, Nodes};
use skyweave_sky::Cell;

use super::board::Board;

/// Cells begin to move when a node is this far from its pod's mean, or a pod half as far from the
/// cluster's. They stop when all are a third as far as that.
const UNEVEN_PERCENT: u64 = 12;

/// A node that its own pod cannot bring within this of the mean gives to other pods.
const OVERFULL_PERCENT: u64 = 20;

/// How many of the emptiest nodes are tried for the cells of a full one.
const TAKERS_TRIED: usize = 8;

struct Evening<'a, 'b> {
    board: &'b mut Board<'a>,
    /// The cells on each node with their bytes, the largest first.
    cells_on_node: Vec<Vec<(Cell, u64)>>,
    mean_bytes: u64,
}

pub(super) fn even_out(board: &mut Board) {
    let moves = board.moved.len();
    let mut cells = Vec::from_iter(board.cells.iter().map(|(&cell, &(_, bytes))| (cell, bytes)));
    cells.sort_by_key(|&(_, bytes)| Reverse(bytes));
    let mut evening = Evening::new(board, &cells);
    evening.gather(&cells);
    evening.level_pods();
    for pod in evening.board.scene.state.members.pods().iter() {
        evening.level_nodes(evening.answering(pod.iter().copied()));
    }
    if evening.board.moved.len() == moves {
        evening.relieve_the_overfull();
    }
}

impl<'a, 'b> Evening<'a, 'b> {
    fn new(board: &'b mut Board<'a>, cells: &[(Cell, u64)]) -> Self {
        let members = &board.scene.state.members;
        let mut cells_on_node = vec![Vec::new(); members.iter().len()];
        for &(cell, bytes) in cells {
            let (nodes, _) = &board.cells[&cell];
            nodes.iter().for_each(|node| cells_on_node[node.0 as usize].push((cell, bytes)));
        }
        let mut evening = Self { board, cells_on_node, mean_bytes: 0 };
        evening.mean_bytes = evening.mean(&evening.answering(members.serving()));
        evening
    }

    /// Brings each of `cells` that lies across pods into the one that has most of it.
    fn gather(&mut self, cells: &[(Cell, u64)]) {
        let pods = self.board.scene.state.members.pods();
        for &(cell, bytes) in cells {
            let (own, _) = &self.board.cells[&cell];
            if !pods.hold_together(own) && self.is_free(cell) && self.board.has_room() {
                let pod = pods.around(own);
                let staying = own.iter().copied().filter(|of| pod.contains(of)).collect();
                if let Some(nodes) = self.fit(cell, bytes, staying, pod) {
                    self.board.put(cell, nodes);
                }
            }
        }
    }

    /// Moves all the copies of cells from the fullest pods to the emptiest.
    fn level_pods(&mut self) {
        let mut slack = self.mean_bytes * UNEVEN_PERCENT / 200;
        loop {
            let pods = self.board.fill.pods().map(|(_, pod)| self.answering(pod.iter().copied()));
            let mut pods: Vec<_> =
                pods.filter(|pod| !pod.is_empty()).map(|pod| (self.mean(&pod), pod)).collect();
            pods.sort_unstable();
            let [(least, takers), .., (most, givers)] = &mut pods[..] else { return };
            if least.abs_diff(self.mean_bytes).max(most.abs_diff(self.mean_bytes)) <= slack {
                return;
            }
            slack = self.mean_bytes * UNEVEN_PERCENT / 600;
            givers.sort_by_key(|&node| Reverse(self.bytes(node)));
            let found =
                givers.iter().flat_map(|&giver| self.cells_on(giver)).find_map(|(cell, bytes)| {
                    let fits = bytes <= (*most - *least) / 2;
                    Some((cell, fits.then(|| self.fit(cell, bytes, Nodes::new(), takers))??))
                });
            let Some((cell, nodes)) = found.filter(|_| self.board.has_room()) else { return };
            self.board.put(cell, nodes);
        }
    }

    /// Moves single copies from the fullest of `nodes` to the emptiest.
    fn level_nodes(&mut self, mut nodes: Vec<NodeId>) {
        let mean = self.mean(&nodes);
        let mut slack = mean * UNEVEN_PERCENT / 100;
        while self.board.has_room() && nodes.iter().any(|&of| self.bytes(of).abs_diff(mean) > slack)
        {
            slack = mean * UNEVEN_PERCENT / 300;
            nodes.sort_by_key(|&node| self.bytes(node));
            if !self.pass_on(nodes[nodes.len() - 1], &nodes, TAKERS_TRIED) {
                nodes.pop();
            }
        }
    }

    /// A pod may have too few nodes of some rack. Even bytes then matter more than pods do.
    fn relieve_the_overfull(&mut self) {
        let members = &self.board.scene.state.members;
        let mut nodes = self.answering(members.serving());
        let limit = self.mean_bytes * (100 + OVERFULL_PERCENT) / 100;
        for giver in nodes.clone() {
            let mut goes_on = members.pods().iter().len() > 1 && self.bytes(giver) > limit;
            while goes_on && self.board.has_room() {
                nodes.sort_by_key(|&node| self.bytes(node));
                goes_on =
                    self.pass_on(giver, &nodes, usize::MAX) && self.bytes(giver) > self.ceiling();
            }
        }
    }

    /// Passes the largest cell that safely can from `giver` to one of the first so many `takers`,
    /// and that leaves the two closer. Says whether there was one.
    fn pass_on(&mut self, giver: NodeId, takers: &[NodeId], tried: usize) -> bool {
        let scene = self.board.scene;
        let mut takers = takers.iter().filter(|&&node| scene.is_open(node)).take(tried);
        let found = takers.find_map(|&taker| {
            let gap = self.bytes(giver).checked_sub(self.bytes(taker) + self.mean_bytes / 100)?;
            self.cells_on(giver).filter(|&(_, bytes)| bytes <= gap / 2).find_map(|(cell, _)| {
                let (own, _) = &self.board.cells[&cell];
                let nodes: Nodes =
                    own.iter().map(|&of| if of == giver { taker } else { of }).collect();
                (!own.contains(&taker) && scene.state.members.is_safe(&nodes))
                    .then_some((cell, nodes))
            })
        });
        found.map(|(cell, nodes)| self.board.put(cell, nodes)).is_some()
    }

    /// Nodes of `pod` for `cell`, beside those `staying`, if it has some that are not too full.
    fn fit(&self, cell: Cell, bytes: u64, staying: Nodes, pod: &[NodeId]) -> Option<Nodes> {
        let count = staying.len();
        let nodes = self.board.complete(cell, staying, pod)?;
        let has_room = |&of: &_| pod.contains(&of) && self.bytes(of) + bytes <= self.ceiling();
        nodes[count..].iter().all(has_room).then_some(nodes)
    }

    /// No move for the sake of pods fills a node beyond this, so none undoes a relief.
    fn ceiling(&self) -> u64 {
        self.mean_bytes * (100 + UNEVEN_PERCENT) / 100
    }

    fn cells_on(&self, node: NodeId) -> impl Iterator<Item = (Cell, u64)> {
        self.cells_on_node[node.0 as usize].iter().copied().filter(|&(cell, _)| self.is_free(cell))
    }

    /// A cell moves only once in a round.
    fn is_free(&self, cell: Cell) -> bool {
        !self.board.moved.contains(&cell)
    }

    fn answering(&self, nodes: impl Iterator<Item = NodeId>) -> Vec<NodeId> {
        nodes.filter(|&node| self.board.scene.answers(node)).collect()
    }

    fn mean(&self, nodes: &[NodeId]) -> u64 {
        nodes.iter().map(|&node| self.bytes(node)).sum::<u64>() / nodes.len().max(1) as u64
    }

    fn bytes(&self, node: NodeId) -> u64 {
        self.board.fill.of(node)
    }
}
