//! A k-d tree of unit vectors, which has no poles, seams or cells to get wrong.

use std::ops::Range;

use crate::geometry::{Vector, dot, minus};

const LEAF_POINTS: usize = 32;

/// A row's index and its unit vector.
pub(crate) type Point = (usize, Vector);

/// How a slice of points is arranged.
pub(crate) enum Tree {
    Leaf(Range<usize>),
    Split { axis: usize, at: f64, halves: Box<(Tree, Tree)> },
}

impl Tree {
    /// Reorders `points`, which begin at `offset` in the whole slice.
    pub(crate) fn arrange(points: &mut [Point], offset: usize) -> Self {
        if points.len() <= LEAF_POINTS {
            return Self::Leaf(offset..offset + points.len());
        }
        let axis = widest_axis(points);
        let middle = points.len() / 2;
        points.select_nth_unstable_by(middle, |a, b| a.1[axis].total_cmp(&b.1[axis]));
        let at = points[middle].1[axis];
        let (low, high) = points.split_at_mut(middle);
        let halves =
            rayon::join(|| Self::arrange(low, offset), || Self::arrange(high, offset + middle));
        Self::Split { axis, at, halves: Box::new(halves) }
    }

    /// Visits every point within a straight-line distance `reach` of `centre`.
    pub(crate) fn visit(
        &self,
        points: &[Point],
        centre: Vector,
        reach: f64,
        visitor: &mut impl FnMut(&Point),
    ) {
        match self {
            Self::Leaf(range) => {
                for point in &points[range.clone()] {
                    let chord = minus(point.1, centre);
                    if dot(chord, chord) <= reach * reach {
                        visitor(point);
                    }
                }
            }
            Self::Split { axis, at, halves } => {
                if centre[*axis] - reach <= *at {
                    halves.0.visit(points, centre, reach, visitor);
                }
                if centre[*axis] + reach >= *at {
                    halves.1.visit(points, centre, reach, visitor);
                }
            }
        }
    }
}

/// Any axis gives right answers, so a sample is enough to choose a good one.
fn widest_axis(points: &[Point]) -> usize {
    let sample = points.iter().step_by(points.len() / LEAF_POINTS);
    let spread = [0, 1, 2].map(|axis| {
        sample.clone().map(|point| (point.1[axis] - points[0].1[axis]).abs()).sum::<f64>()
    });
    (0..3).max_by(|&a, &b| spread[a].total_cmp(&spread[b])).unwrap_or(0)
}
