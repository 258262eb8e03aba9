//! A polygon with great-circle edges.

use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result, invalid};

use super::Overlap;
use crate::{Angle, Position};

type Vector = [f64; 3];

/// A point this many radians (2e-10") from an edge is on it: rounding could put it on either side.
const ON_THE_EDGE: f64 = 1e-15;

/// Edges cross only if each reaches this many radians (2e-8") to both sides of the other. Edges that
/// merely touch, or lie on one great circle, differ by rounding alone.
const ACROSS_THE_EDGE: f64 = 1e-13;

/// Every node that gets the polygon compares each edge with each other, and each row with them all.
const MOST_VERTICES: usize = 4096;

/// Seen from the centre of the sphere, the polygon is a flat one on the plane that touches the
/// sphere at `middle`, for great circles project to straight lines.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "Vec<Position>", into = "Vec<Position>")]
pub(super) struct Polygon {
    corners: Vec<Position>,
    vertices: Vec<Vector>,
    middle: Vector,
    axes: [Vector; 2],
}

impl TryFrom<Vec<Position>> for Polygon {
    type Error = Error;

    fn try_from(corners: Vec<Position>) -> Result<Self> {
        let mut vertices: Vec<Vector> = corners.iter().map(|corner| corner.unit_vector()).collect();
        vertices.dedup();
        if vertices.len() > 1 && vertices.first() == vertices.last() {
            vertices.pop();
        }
        if !(3..=MOST_VERTICES).contains(&vertices.len()) {
            return Err(invalid!(
                "the polygon has {} distinct vertices; give 3 to {MOST_VERTICES}, or a MOC",
                vertices.len()
            ));
        }
        let middle = hemisphere_around(&vertices).ok_or_else(|| {
            invalid!("the polygon does not fit in a hemisphere; divide it, or give a MOC")
        })?;
        let aside = if middle[2].abs() < 0.5 { [0.0, 0.0, 1.0] } else { [1.0, 0.0, 0.0] };
        let first_axis = unit(cross(aside, middle));
        let polygon =
            Self { corners, vertices, middle, axes: [first_axis, cross(middle, first_axis)] };
        if polygon.crosses_itself() {
            return Err(invalid!(
                "the polygon crosses itself; give its vertices in order around it"
            ));
        }
        Ok(polygon)
    }
}

impl From<Polygon> for Vec<Position> {
    fn from(polygon: Polygon) -> Self {
        polygon.corners
    }
}

impl Polygon {
    pub(super) fn contains(&self, position: Position) -> bool {
        let point = position.unit_vector();
        self.encloses(point) || self.has_edge_within(point, ON_THE_EDGE)
    }

    /// How much the polygon holds of the disc of `radius` around `centre`.
    pub(super) fn overlap(&self, centre: Position, radius: Angle) -> Overlap {
        let point = centre.unit_vector();
        if self.has_edge_within(point, radius.radians()) {
            return Overlap::Unsure;
        }
        if self.encloses(point) { Overlap::Whole } else { Overlap::None }
    }

    fn edges(&self) -> impl Iterator<Item = (Vector, Vector)> {
        self.vertices.iter().copied().zip(self.vertices.iter().copied().cycle().skip(1))
    }

    /// Within a hemisphere, two edges cross if each has an end on either side of the other's circle.
    fn crosses_itself(&self) -> bool {
        let with_normal = |(from, to)| [from, to, unit(cross(from, minus(to, from)))];
        let edges: Vec<_> = self.edges().map(with_normal).collect();
        let divides = |&[origin, _, normal]: &[Vector; 3], &[from, to, _]: &[Vector; 3]| {
            let (from, to) = (dot(minus(from, origin), normal), dot(minus(to, origin), normal));
            from.min(to) < -ACROSS_THE_EDGE && from.max(to) > ACROSS_THE_EDGE
        };
        edges.iter().enumerate().any(|(place, edge)| {
            edges[..place].iter().any(|other| divides(edge, other) && divides(other, edge))
        })
    }

    /// A ray from an enclosed point crosses an odd number of edges.
    fn encloses(&self, point: Vector) -> bool {
        if dot(point, self.middle) <= 0.0 {
            return false;
        }
        let project = |vector| self.axes.map(|axis| dot(vector, axis) / dot(vector, self.middle));
        let [x, y] = project(point);
        let crosses = |&(from, to): &(Vector, Vector)| {
            let ([from_x, from_y], [to_x, to_y]) = (project(from), project(to));
            (from_y > y) != (to_y > y)
                && x < from_x + (y - from_y) / (to_y - from_y) * (to_x - from_x)
        };
        self.edges().filter(crosses).count() % 2 == 1
    }

    /// Sines and chords are shorter than their arcs, so this errs towards true.
    fn has_edge_within(&self, point: Vector, radians: f64) -> bool {
        self.edges().any(|(from, to)| {
            // Subtracting first keeps the digits of a very short edge.
            let (normal, offset) = (unit(cross(from, minus(to, from))), minus(point, from));
            let is_beside = dot(offset, cross(normal, from)) >= 0.0
                && dot(minus(point, to), cross(normal, to)) <= 0.0;
            dot(offset, offset).sqrt() <= radians
                || (is_beside && dot(offset, normal).abs() <= radians)
        })
    }
}

/// A direction less than a right angle from every vertex, by leaning towards whichever is farthest.
fn hemisphere_around(vertices: &[Vector]) -> Option<Vector> {
    let mut sum = vertices.iter().copied().fold([0.0; 3], plus);
    for _ in 0..100_000 {
        let farthest = *vertices.iter().min_by(|a, b| dot(**a, sum).total_cmp(&dot(**b, sum)))?;
        if dot(farthest, unit(sum)) > 1e-3 {
            return Some(unit(sum));
        }
        sum = plus(sum, farthest);
    }
    None
}

fn plus(a: Vector, b: Vector) -> Vector {
    [a[0] + b[0], a[1] + b[1], a[2] + b[2]]
}

fn minus(a: Vector, b: Vector) -> Vector {
    [a[0] - b[0], a[1] - b[1], a[2] - b[2]]
}

fn dot(a: Vector, b: Vector) -> f64 {
    a[0] * b[0] + a[1] * b[1] + a[2] * b[2]
}

fn cross(a: Vector, b: Vector) -> Vector {
    [a[1] * b[2] - a[2] * b[1], a[2] * b[0] - a[0] * b[2], a[0] * b[1] - a[1] * b[0]]
}

fn unit(vector: Vector) -> Vector {
    let length = dot(vector, vector).sqrt();
    vector.map(|part| part / length)
}
