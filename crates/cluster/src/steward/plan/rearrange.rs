//! Which cells should be on other nodes. Repair then takes their segments there.

use std::collections::{BTreeMap, BTreeSet};

use skyweave_ledger::{Decision, NodeId, Nodes, Placement, Status};
use skyweave_sky::Cell;

use super::Scene;

/// Cells begin to move when a node is this far from the mean, and stop when all are a third as far.
const UNEVEN_PERCENT: u64 = 12;

const MOST_MOVES: usize = 2048;

/// How many of the emptiest nodes are tried for the cells of a full one.
const TAKERS_TRIED: usize = 8;

/// The placement as it would be after the moves so far.
struct Board<'a> {
    scene: &'a Scene,
    /// Each cell of the tiling that has nodes, and its bytes.
    cells: BTreeMap<Cell, (Nodes, u64)>,
    bytes_on_node: Vec<u64>,
    moved: BTreeSet<Cell>,
}

/// Empties draining nodes. If it `is_calm`, with no copies to make, also scatters busy cells and
/// evens out bytes.
pub(in crate::steward) fn rearrange(scene: &Scene, is_calm: bool) -> Vec<Decision> {
    let (state, members) = (&scene.state, &scene.state.members);
    let mut board = Board::new(scene);
    board.rehouse();
    // Rows that are on their way, or in cells that have split, are not on the board.
    let is_known = !state.placement.is_loading_since(state.calendar.fence)
        && (state.catalogs.iter().flat_map(|catalog| catalog.segments.iter()))
            .all(|segment| !state.tiling.is_split(segment.cell));
    if is_calm && is_known && !members.serving().any(|node| scene.is_awaited(node)) {
        board.scatter_the_busy();
        board.even_out();
    }

    let empty = members.iter().map(|(node, _)| node).filter(|&node| state.may_release(node));
    let mut decisions: Vec<_> = empty.map(Decision::Release).collect();
    if !board.moved.is_empty() {
        let cells = board.moved.iter().map(|cell| (*cell, board.cells[cell].0.clone())).collect();
        decisions.push(Decision::Assign(cells, board.bytes_on_node));
    }
    decisions
}

impl<'a> Board<'a> {
    fn new(scene: &'a Scene) -> Self {
        let state = &scene.state;
        let placed = |cell| {
            Some((cell, (state.placement.nodes(cell)?.clone(), Placement::BYTES_OF_AN_EMPTY_CELL)))
        };
        let mut cells: BTreeMap<_, _> = state.tiling.cells(|_| true).filter_map(placed).collect();
        for (_, segment) in state.catalogs.segments() {
            // A saved result's segment is filed under a point.
            let cell = segment.cell;
            let cell = if cell.is_point() { state.tiling.home(cell.keys().start) } else { cell };
            cells.entry(cell).and_modify(|(_, bytes)| *bytes += segment.bytes);
        }
        let mut bytes_on_node = vec![0; state.members.iter().len()];
        for (nodes, bytes) in cells.values() {
            nodes.iter().for_each(|node| bytes_on_node[node.0 as usize] += bytes);
        }
        Self { scene, cells, bytes_on_node, moved: BTreeSet::new() }
    }

    /// Finds nodes for the cells of those that drain, and for cells that a change has left unsafe.
    fn rehouse(&mut self) {
        let members = &self.scene.state.members;
        let is_serving = |node: &NodeId| members.status(*node) == Status::Serving;
        let is_unfit = |nodes: &Nodes| !(nodes.iter().all(is_serving) && members.is_safe(nodes));
        let unfit = self.cells.iter().filter(|(_, (nodes, _))| is_unfit(nodes));
        let unfit: Vec<_> = unfit.map(|(cell, (nodes, _))| (*cell, nodes.clone())).collect();
        for (cell, nodes) in unfit.into_iter().take(MOST_MOVES) {
            self.complete(cell, nodes.into_iter().filter(is_serving).collect());
        }
    }

    /// Splits each cell that has too much traffic, and sends three of its quarters elsewhere.
    fn scatter_the_busy(&mut self) {
        let scene = self.scene;
        let mut traffic: BTreeMap<Cell, u64> = BTreeMap::new();
        for (node, _) in scene.state.members.iter() {
            for (cell, rows) in &scene.census.of(node).traffic {
                *traffic.entry(*cell).or_default() += rows;
            }
        }
        traffic.retain(|cell, rows| {
            *rows > scene.upkeep.traffic_per_cell && cell.order() < scene.tiling.deepest_order()
        });
        for cell in traffic.into_keys() {
            let Some((nodes, bytes)) = self.cells.remove(&cell) else { continue };
            self.moved.remove(&cell);
            self.cells.extend(cell.children().map(|child| (child, (nodes.clone(), bytes / 4))));
            self.moved.extend(cell.children());
            let mut used = nodes;
            for child in cell.children().skip(1) {
                let mut nodes = Nodes::new();
                let cost = |node| Some((used.contains(&node), self.cost(child, node)?));
                if scene.state.members.make_safe(&mut nodes, cost) {
                    used.extend(nodes.iter().copied());
                    self.put(child, nodes);
                }
            }
        }
    }

    /// Moves cells from the fullest nodes to the emptiest.
    fn even_out(&mut self) {
        let scene = self.scene;
        let mut nodes: Vec<_> =
            scene.state.members.serving().filter(|&of| scene.answers(of)).collect();
        let mean =
            nodes.iter().map(|&node| self.bytes(node)).sum::<u64>() / nodes.len().max(1) as u64;
        let mut cells_on_node = vec![Vec::new(); self.bytes_on_node.len()];
        for (cell, (nodes, _)) in &self.cells {
            nodes.iter().for_each(|node| cells_on_node[node.0 as usize].push(*cell));
        }
        let mut slack = mean * UNEVEN_PERCENT / 100;
        while self.moved.len() < MOST_MOVES
            && nodes.iter().any(|&node| self.bytes(node).abs_diff(mean) > slack)
        {
            slack = mean * UNEVEN_PERCENT / 300;
            nodes.sort_by_key(|&node| self.bytes(node));
            let Some(&giver) = nodes.last() else { break };
            let mut takers = nodes.iter().filter(|&&node| scene.is_open(node)).take(TAKERS_TRIED);
            let cells = &cells_on_node[giver.0 as usize];
            match takers.find_map(|&taker| self.best_move(cells, giver, taker, mean / 100)) {
                Some((cell, nodes)) => self.put(cell, nodes),
                None => drop(nodes.pop()),
            }
        }
    }

    /// The largest of `cells` that can safely pass from `giver` to `taker` and leave them closer.
    fn best_move(
        &self,
        cells: &[Cell],
        giver: NodeId,
        taker: NodeId,
        least_gap_bytes: u64,
    ) -> Option<(Cell, Nodes)> {
        let gap = self.bytes(giver).checked_sub(self.bytes(taker) + least_gap_bytes)?;
        let moved = |cell: &Cell| {
            let (nodes, bytes) = &self.cells[cell];
            if *bytes > gap / 2 || nodes.contains(&taker) || self.moved.contains(cell) {
                return None;
            }
            let nodes: Nodes =
                nodes.iter().map(|&of| if of == giver { taker } else { of }).collect();
            self.scene.state.members.is_safe(&nodes).then_some((*bytes, *cell, nodes))
        };
        cells.iter().filter_map(moved).max().map(|(_, cell, nodes)| (cell, nodes))
    }

    /// Puts `cell` on `nodes` and the emptiest others that make it safe, if there are any.
    fn complete(&mut self, cell: Cell, mut nodes: Nodes) {
        if self.scene.state.members.make_safe(&mut nodes, |node| self.cost(cell, node)) {
            self.put(cell, nodes);
        }
    }

    fn put(&mut self, cell: Cell, nodes: Nodes) {
        let Some((own, bytes)) = self.cells.get_mut(&cell) else { return };
        own.iter().for_each(|node| self.bytes_on_node[node.0 as usize] -= *bytes);
        nodes.iter().for_each(|node| self.bytes_on_node[node.0 as usize] += *bytes);
        *own = nodes;
        self.moved.insert(cell);
    }

    fn cost(&self, cell: Cell, node: NodeId) -> Option<(u64, u64)> {
        self.scene.is_open(node).then(|| (self.bytes(node), Placement::affinity(cell, node)))
    }

    fn bytes(&self, node: NodeId) -> u64 {
        self.bytes_on_node[node.0 as usize]
    }
}
