//! Where log segments lie, and which are flushed together.
//!
//! A field has few cells where the sky is sparse. If its log segments lay with those, a few nodes
//! would take all the writes of a visit. So each lies on a team of three nodes that has nothing to
//! do with the cells, and the patches of a field are dealt out among all the cluster's teams.
//! A patch always has the same team, so one call reads its log segments however many they are.

use skyweave_sky::{Cell, Key};

use crate::{Members, Nodes, Placement, Segment, State};

/// A cell of this order is nearly a degree wide. Clients send its batches to one gateway.
const ORDER_OF_A_PATCH: u8 = 6;

/// Rows that are spread more thinly than over so many patches have no patch to call their own.
const MOST_PATCHES: usize = 5;

/// A cell of this order is nearly two degrees wide, so a field has several.
const ORDER_OF_A_DISTRICT: u8 = 5;

/// Rows in more cells of this order than a field has belong to a wide district, of about 30 degrees.
/// Otherwise each of their cells would get a segment from many districts.
const ORDER_OF_A_FIELD: u8 = 4;
const MOST_CELLS_OF_A_FIELD: u64 = 6;
const ORDER_OF_A_WIDE_DISTRICT: u8 = 1;

const COPIES: usize = 3;

/// The district of the sky that a log segment with this `footprint` is flushed with.
pub fn district_of(footprint: &[Cell]) -> Cell {
    let field =
        |cell: &Cell| Cell::containing(cell.keys().start, cell.order().min(ORDER_OF_A_FIELD));
    let fields = footprint.chunk_by(|a, b| field(a) == field(b));
    let width: u64 = fields.map(|of| 1 << (2 * (ORDER_OF_A_FIELD - field(&of[0]).order()))).sum();
    let order =
        if width > MOST_CELLS_OF_A_FIELD { ORDER_OF_A_WIDE_DISTRICT } else { ORDER_OF_A_DISTRICT };
    let middle = footprint.get(footprint.len() / 2).map_or(0, |cell| cell.keys().start);
    Cell::containing(middle, order)
}

/// The point to file a log segment under, given its `keys` in order and its `footprint`. That is the
/// first of the patch that has most of its rows, or else of its district.
pub fn point_of_log(keys: &[Key], footprint: &[Cell]) -> Cell {
    let patch = |key| Cell::containing(key, ORDER_OF_A_PATCH);
    let fullest = keys.chunk_by(|&a, &b| patch(a) == patch(b)).max_by_key(|rows| rows.len());
    let fullest = fullest.filter(|rows| MOST_PATCHES * rows.len() >= keys.len());
    let place = fullest.map_or_else(|| district_of(footprint), |rows| patch(rows[0]));
    Cell::point(place.keys().start)
}

impl State {
    /// The nodes that `segment` belongs on, if there are any yet.
    pub fn own_nodes(&self, segment: &Segment) -> Option<Nodes> {
        match segment.log {
            Some(_) => team_for(segment.cell, &self.members),
            None => self.placement.nodes(segment.cell).cloned(),
        }
    }
}

/// Nodes of one pod, whose links to each other are open. Teams share no node, if the racks allow that.
fn team_for(point: Cell, members: &Members) -> Option<Nodes> {
    let teams_in = |pod: &[_]| (pod.len() / COPIES).max(1);
    let patch = Cell::containing(point.keys().start, ORDER_OF_A_PATCH);
    let mut number = patch.dealt_among(members.pods().iter().map(teams_in).sum());
    let mut pods = members.pods().iter();
    let pod =
        pods.find(|pod| number.checked_sub(teams_in(pod)).map(|rest| number = rest).is_none())?;
    let mut by_rack = pod.to_vec();
    by_rack.sort_by_key(|&node| &members.get(node).rack);
    let team = Nodes::from_iter(by_rack.into_iter().skip(number).step_by(teams_in(pod)));
    let mut nodes = Nodes::new();
    let cost = |node| Some((!team.contains(&node), Placement::affinity(point, node)));
    members.make_safe(&mut nodes, pod, cost);
    Some(nodes)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use skyweave_sky::Position;

    use super::*;
    use crate::Footprint;

    /// The keys of rows that fill a field of ten square degrees evenly, in order.
    fn field(ra: f64, dec: f64) -> Vec<Key> {
        let steps = || (-40..=40).map(|step| f64::from(step) * 1.78 / 40.0);
        let offsets = steps().flat_map(|x| steps().map(move |y| (x, y)));
        let key = |(x, y): (f64, f64)| {
            Position::new(ra + x / (dec + y).to_radians().cos(), dec + y).unwrap().key()
        };
        let mut keys = Vec::from_iter(offsets.filter(|(x, y)| x.hypot(*y) <= 1.78).map(key));
        keys.sort_unstable();
        keys
    }

    fn point(keys: &[Key]) -> Cell {
        point_of_log(keys, &Footprint::of(keys.iter().copied()).for_log().footprint)
    }

    #[test]
    fn the_busiest_of_ninety_nodes_takes_under_a_twentieth_of_a_typical_visit() {
        let members = Members::in_racks(&[9; 10]);
        let busiest_share = |number: u32| {
            let keys = field(10.0 + 3.3 * f64::from(number), -60.0 + 0.9 * f64::from(number));
            // Each of twelve gateways makes a log segment of the patches that it is sent.
            let (mut logs, mut rows) = (vec![Vec::new(); 12], BTreeMap::<_, usize>::new());
            for &key in &keys {
                logs[Cell::containing(key, ORDER_OF_A_PATCH).dealt_among(12)].push(key);
            }
            for log in logs.iter().filter(|log| !log.is_empty()) {
                for node in team_for(point(log), &members).unwrap() {
                    *rows.entry(node).or_default() += log.len();
                }
            }
            *rows.values().max().unwrap() as f64 / (COPIES * keys.len()) as f64
        };
        let mut shares = Vec::from_iter((0..100).map(busiest_share));
        shares.sort_by(f64::total_cmp);
        assert!(shares[79] < 0.05 && shares[99] < 0.1, "{shares:?}");
    }

    #[test]
    fn teams_are_safe_lie_in_one_pod_and_use_every_node() {
        for racks in [&[1; 3][..], &[2; 5], &[6, 6], &[5, 4, 3, 2, 1], &[9; 10], &[100; 10]] {
            let members = Members::in_racks(racks);
            let mut unused = Vec::from_iter(members.serving());
            for index in 0..12 << 12 {
                let point = Cell::point(Cell::new(ORDER_OF_A_PATCH, index).unwrap().keys().start);
                let team = team_for(point, &members).unwrap();
                assert!(members.is_safe(&team) && members.pods().hold_together(&team));
                unused.retain(|node| !team.contains(node));
            }
            assert_eq!(unused, [], "{racks:?}");
        }
    }

    #[test]
    fn visits_that_each_fill_a_field_share_their_holders() {
        let keys = field(45.0, 20.0);
        let sample = |first: usize| Vec::from_iter(keys.iter().copied().skip(first).step_by(7));
        assert!((0..7).all(|first| point(&sample(first)) == point(&keys)));
    }
}
