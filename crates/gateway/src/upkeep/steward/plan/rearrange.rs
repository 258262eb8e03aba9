//! Which cells should be on other nodes. Repair then takes their segments there.

use std::collections::{BTreeMap, BTreeSet};

use skyweave_ledger::{Decision, NodeId, Nodes, Status};
use skyweave_sky::Cell;

use super::board::Board;
use super::evening::even_out;
use super::{Scene, Weights};

/// Visits pile up in a cell without splitting it, and it moves as one piece. So it is split once it takes
/// this part of one of its disks, and at least so many bytes.
const PARTS_OF_A_DISK: u64 = 16;
const LEAST_BYTES_OF_A_BULKY_CELL: u64 = 256 << 20;

/// What else the steward has to do.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::upkeep::steward) enum Mood {
    /// No copies to make.
    Calm,
    /// Some, which go before any moves.
    Repairing,
    /// Some nodes cannot keep up with their merges. There will be no calm until others take their cells.
    Behind,
}

/// Empties draining nodes. If the `mood` allows, also scatters busy or bulky cells and evens out bytes.
pub(in crate::upkeep::steward) fn rearrange(
    scene: &Scene,
    weights: &mut Weights,
    mood: Mood,
) -> Vec<Decision> {
    let (state, members) = (&scene.state, &scene.state.members);
    weights.catch_up(state, &scene.upkeep);
    let mut board = Board::new(scene, weights);
    rehouse(&mut board);
    // Rows that are on their way are not on the board.
    let is_known = !state.placement.is_loading_since(state.calendar.fence);
    if is_known && !members.serving().any(|node| scene.is_awaited(node)) {
        if mood == Mood::Behind {
            // No cell is scattered, for its parent's undivided rows would count as its traffic.
            board.share_out_the_undivided(weights);
            even_out(&mut board);
        } else if mood == Mood::Calm && !weights.is_dividing(scene) {
            let cells = BTreeSet::from_iter(busy(scene).chain(bulky(&board)));
            scatter(&mut board, cells);
            even_out(&mut board);
        }
    }
    let empty = members.iter().map(|(node, _)| node).filter(|&node| state.may_release(node));
    empty.map(Decision::Release).chain(board.into_decision()).collect()
}

/// Finds nodes for the cells of those that drain, and for cells that a change has left unsafe.
fn rehouse(board: &mut Board) {
    let members = &board.scene.state.members;
    let is_serving = |node: &NodeId| members.status(*node) == Status::Serving;
    let is_unfit = |nodes: &Nodes| !(nodes.iter().all(is_serving) && members.is_safe(nodes));
    let unfit = board.cells.iter().filter(|(_, (nodes, _))| is_unfit(nodes));
    let unfit: Vec<_> = unfit.map(|(cell, (nodes, _))| (*cell, nodes.clone())).collect();
    for (cell, mut nodes) in unfit {
        nodes.retain(|node| is_serving(node));
        let pod = match nodes[..] {
            [] => board.fill.emptiest_pod(|_| true),
            _ => members.pods().around(&nodes),
        };
        if board.has_room()
            && let Some(nodes) = board.complete(cell, nodes, pod)
        {
            board.put(cell, nodes);
        }
    }
}

/// The cells that have too much traffic.
fn busy(scene: &Scene) -> impl Iterator<Item = Cell> {
    let mut traffic: BTreeMap<Cell, u64> = BTreeMap::new();
    for (node, _) in scene.state.members.iter() {
        for (cell, rows) in &scene.census.of(node).traffic {
            *traffic.entry(*cell).or_default() += rows;
        }
    }
    traffic.retain(|_, rows| *rows > scene.upkeep.traffic_per_cell);
    traffic.into_keys()
}

/// The cells that take too much of one disk.
fn bulky(board: &Board) -> impl Iterator<Item = Cell> {
    let is_too_much_for = |&node: &NodeId, bytes| {
        let usage = board.scene.census.of(node).usage;
        board.scene.answers(node)
            && bytes > usage.stored_bytes.saturating_add(usage.free_bytes) / PARTS_OF_A_DISK
    };
    board.cells.iter().filter_map(move |(cell, (nodes, bytes))| {
        let is_large = *bytes >= LEAST_BYTES_OF_A_BULKY_CELL;
        (is_large && nodes.iter().any(|node| is_too_much_for(node, *bytes))).then_some(*cell)
    })
}

/// Splits each of `cells`, and sends three of its quarters elsewhere.
fn scatter(board: &mut Board, cells: BTreeSet<Cell>) {
    let scene = board.scene;
    let deepest_order = scene.tiling.beside(scene.state.catalogs.margins()).deepest_order();
    for cell in cells.into_iter().filter(|cell| cell.order() < deepest_order) {
        let Some((nodes, bytes)) = board.cells.remove(&cell) else { continue };
        board.moved.remove(&cell);
        board.cells.extend(cell.children().map(|child| (child, (nodes.clone(), bytes / 4))));
        board.moved.extend(cell.children());
        let mut used = nodes;
        for child in cell.children().skip(1) {
            let mut pod = board.fill.emptiest_pod(|pod| !used.iter().any(|of| pod.contains(of)));
            if pod.is_empty() {
                pod = board.fill.emptiest_pod(|_| true);
            }
            let mut nodes = Nodes::new();
            let cost = |node| Some((used.contains(&node), board.cost(child, node)?));
            if scene.state.members.make_safe(&mut nodes, pod, cost) {
                used.extend(nodes.iter().copied());
                board.put(child, nodes);
            }
        }
    }
}
