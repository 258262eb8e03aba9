//! A k-d tree over distinct positions, for crowds that windows of keys cannot tell apart.

use std::cmp::Ordering;
use std::ops::Range;

use crate::trigonometry::sine;
use crate::{Angle, Points, Position};

/// Building a tree takes about as long as measuring this many candidates for each of its rows.
pub(super) const BUILD_COST_PER_ROW: usize = 16;

const SPOTS_PER_LEAF: usize = 8;

/// Each coordinate of a unit vector is good to about 1e-15.
const CHORD_SLACK: f64 = 1e-14;

/// All the rows at one position. A pile of a million is one spot, measured once.
struct Spot {
    vector: [f64; 3],
    rows: Range<u32>,
}

#[derive(Clone, Copy, Default)]
struct Bounds {
    low: [f64; 3],
    high: [f64; 3],
}

impl Bounds {
    fn around(spots: &[Spot]) -> Self {
        let mut bounds = Self { low: [f64::INFINITY; 3], high: [f64::NEG_INFINITY; 3] };
        for spot in spots {
            for axis in 0..3 {
                bounds.low[axis] = bounds.low[axis].min(spot.vector[axis]);
                bounds.high[axis] = bounds.high[axis].max(spot.vector[axis]);
            }
        }
        bounds
    }

    fn widest_axis(&self) -> usize {
        let width = |axis: usize| self.high[axis] - self.low[axis];
        (1..3).fold(0, |widest, axis| if width(axis) > width(widest) { axis } else { widest })
    }

    fn squared_distance(&self, to: [f64; 3]) -> f64 {
        let gap =
            |axis: usize| (self.low[axis] - to[axis]).max(to[axis] - self.high[axis]).max(0.0);
        (0..3).map(|axis| gap(axis) * gap(axis)).sum()
    }
}

/// Node `n` has the children `2n` and `2n + 1`, which hold the two halves of its spots.
pub(super) struct Tree<'a> {
    points: Points<'a>,
    rows: Vec<u32>,
    spots: Vec<Spot>,
    nodes: Vec<Bounds>,
}

impl<'a> Tree<'a> {
    /// Indexes the selected rows of `points`. The rows of each spot are put in `order`.
    pub(super) fn new(points: Points<'a>, order: impl Fn(usize, usize) -> Ordering) -> Self {
        let place = |row: u32| {
            let Position { ra_deg, dec_deg } = points.position(row as usize);
            (dec_deg.to_bits(), if dec_deg.abs() == 90.0 { 0 } else { ra_deg.to_bits() })
        };
        let mut rows: Vec<u32> = points.selected_rows().map(|row| row as u32).collect();
        rows.sort_unstable_by(|&a, &b| {
            place(a).cmp(&place(b)).then_with(|| order(a as usize, b as usize))
        });
        let mut end = 0;
        let spots: Vec<Spot> = rows
            .chunk_by(|&a, &b| place(a) == place(b))
            .map(|pile| {
                let start = end;
                end += pile.len() as u32;
                Spot { vector: points.position(pile[0] as usize).unit_vector(), rows: start..end }
            })
            .collect();
        let nodes =
            vec![Bounds::default(); 2 * spots.len().div_ceil(SPOTS_PER_LEAF).next_power_of_two()];
        let mut tree = Self { points, rows, spots, nodes };
        tree.divide(1, 0..tree.spots.len());
        tree
    }

    fn divide(&mut self, node: usize, spots: Range<usize>) {
        self.nodes[node] = Bounds::around(&self.spots[spots.clone()]);
        if let Some(children) = children(node, &spots) {
            let axis = self.nodes[node].widest_axis();
            self.spots[spots].select_nth_unstable_by(children[0].1.len(), |a, b| {
                a.vector[axis].total_cmp(&b.vector[axis])
            });
            children.into_iter().for_each(|(child, spots)| self.divide(child, spots));
        }
    }

    /// Visits the spots within `limit` of `centre`, nearer ones mostly first, with their separation
    /// and rows. Each visit returns the limit for the rest of the search. It gives how many
    /// distances it measured, to spots and to their bounds.
    pub(super) fn search(
        &self,
        centre: Position,
        mut limit: Angle,
        mut visit: impl FnMut(Angle, &[u32]) -> Angle,
    ) -> usize {
        let squared_chord = |arc: Angle| (2.0 * sine(arc.degrees() / 2.0) + CHORD_SLACK).powi(2);
        let vector = centre.unit_vector();
        let distance = |node: usize| self.nodes[node].squared_distance(vector);
        let mut farthest = squared_chord(limit);
        let (mut pending, mut measured) = (vec![(1, 0..self.spots.len())], 0);
        while let Some((node, spots)) = pending.pop() {
            measured += 1;
            if distance(node) > farthest {
                continue;
            }
            if let Some(mut children) = children(node, &spots) {
                if distance(children[0].0) < distance(children[1].0) {
                    children.reverse();
                }
                pending.extend(children);
                continue;
            }
            measured += spots.len();
            for spot in &self.spots[spots] {
                let rows = &self.rows[spot.rows.start as usize..spot.rows.end as usize];
                let separation = centre.separation(self.points.position(rows[0] as usize));
                if separation <= limit {
                    limit = visit(separation, rows);
                    farthest = squared_chord(limit);
                }
            }
        }
        measured
    }
}

fn children(node: usize, spots: &Range<usize>) -> Option<[(usize, Range<usize>); 2]> {
    let middle = spots.start + spots.len() / 2;
    (spots.len() > SPOTS_PER_LEAF)
        .then_some([(2 * node, spots.start..middle), (2 * node + 1, middle..spots.end)])
}
