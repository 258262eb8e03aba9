//! A polygon with great-circle edges.

use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result, invalid};

use super::Overlap;
use crate::position::{Vector, cross, dot};
use crate::{Angle, Position};

/// A point this many radians (2e-10") from an edge is on it: rounding could put it on either side.
const ON_THE_EDGE: f64 = 1e-15;

/// Parts of the outline touch if they are within this many radians (2e-8") of each other. Two ways of
/// writing one vertex, such as with RA -0.1 and 359.9, differ by a hundredth of that.
const TOUCHING: f64 = 1e-13;

/// Every node that gets the polygon compares each edge with each other, and each row with them all.
const MOST_VERTICES: usize = 4096;

/// Every vertex is at least this far above the plane that bounds the polygon's hemisphere.
const LEAST_HEIGHT: f64 = 1e-3;

/// Seen from the centre of the sphere, the polygon is a flat one on the plane that touches the
/// sphere at `middle`, for great circles project to straight lines.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "Outline", into = "Outline")]
pub(super) struct Polygon {
    corners: Vec<Position>,
    vertices: Vec<Vector>,
    middle: Vector,
    axes: [Vector; 2],
}

/// A polygon as it is sent: its corners and its middle.
///
/// Messages are read on the threads that serve connections, so reading one must be quick. To find a
/// middle can take seconds, but one that is given is soon checked. The edges are checked later.
type Outline = (Vec<Position>, Vector);

impl TryFrom<Outline> for Polygon {
    type Error = Error;

    fn try_from((corners, middle): Outline) -> Result<Self> {
        let is_middle = |vertices: &[Vector]| {
            (dot(middle, middle) - 1.0).abs() < 1e-9
                && vertices.iter().all(|vertex| dot(*vertex, middle) > LEAST_HEIGHT / 2.0)
        };
        Self::around(&corners, |vertices| is_middle(vertices).then_some(middle))
    }
}

impl From<Polygon> for Outline {
    fn from(polygon: Polygon) -> Self {
        (polygon.corners, polygon.middle)
    }
}

impl Polygon {
    pub(super) fn new(corners: &[Position]) -> Result<Self> {
        let polygon = Self::around(corners, hemisphere_around)?;
        polygon.check_edges().map(|()| polygon)
    }

    fn around(corners: &[Position], middle: impl Fn(&[Vector]) -> Option<Vector>) -> Result<Self> {
        let touch = |a: Position, b: Position| chord(a.unit_vector(), b.unit_vector()) <= TOUCHING;
        let mut corners = corners.to_vec();
        corners.dedup_by(|next, kept| touch(*next, *kept));
        while let [first, .., last] = corners[..]
            && touch(first, last)
        {
            corners.pop();
        }
        if !(3..=MOST_VERTICES).contains(&corners.len()) {
            return Err(invalid!(
                "the polygon has {} distinct vertices; give 3 to {MOST_VERTICES}, or a MOC",
                corners.len()
            ));
        }
        corners.shrink_to_fit();
        let vertices: Vec<Vector> = corners.iter().map(|corner| corner.unit_vector()).collect();
        let middle = middle(&vertices).ok_or_else(|| {
            invalid!("the polygon does not fit in a hemisphere; divide it, or give a MOC")
        })?;
        let aside = if middle[2].abs() < 0.5 { [0.0, 0.0, 1.0] } else { [1.0, 0.0, 0.0] };
        let first_axis = unit(cross(aside, middle));
        Ok(Self { corners, vertices, middle, axes: [first_axis, cross(middle, first_axis)] })
    }

    pub(super) fn check_edges(&self) -> Result<()> {
        if !self.is_simple() {
            return Err(invalid!(
                "the polygon crosses or touches itself; give its vertices in order, once around it, or give a MOC"
            ));
        }
        Ok(())
    }

    pub(super) fn edges(&self) -> usize {
        self.vertices.len()
    }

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

    fn ends(&self) -> impl Iterator<Item = (Vector, Vector)> {
        self.vertices.iter().copied().zip(self.vertices.iter().copied().cycle().skip(1))
    }

    /// Whether edges meet only where one ends and the next begins.
    ///
    /// Within a hemisphere, two edges cross if each has an end on either side of the other's circle.
    /// In any other way of meeting, such as overlapping or turning back, a vertex lies on an edge
    /// that is not one of its own two.
    fn is_simple(&self) -> bool {
        let edges: Vec<Edge> = self.ends().map(Edge::new).collect();
        edges.iter().enumerate().all(|(place, edge)| {
            let mut beyond_its_ends = edges[place..].iter().chain(&edges[..place]).skip(2);
            !beyond_its_ends.any(|other| {
                edge.is_within(other.from, TOUCHING) || (edge.divides(other) && other.divides(edge))
            })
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
        self.ends().filter(crosses).count() % 2 == 1
    }

    fn has_edge_within(&self, point: Vector, radians: f64) -> bool {
        self.ends().any(|ends| Edge::new(ends).is_within(point, radians))
    }
}

/// An arc of the great circle that lies at right angles to `normal`.
struct Edge {
    from: Vector,
    to: Vector,
    normal: Vector,
}

impl Edge {
    fn new((from, to): (Vector, Vector)) -> Self {
        // Subtracting first keeps the digits of a very short edge.
        Self { from, to, normal: unit(cross(from, minus(to, from))) }
    }

    /// How far `point` is from the edge's circle. The sign tells the two sides apart.
    fn height_of(&self, point: Vector) -> f64 {
        dot(minus(point, self.from), self.normal)
    }

    /// Whether the ends of `other` lie clearly on opposite sides of this edge's circle.
    fn divides(&self, other: &Self) -> bool {
        let (from, to) = (self.height_of(other.from), self.height_of(other.to));
        from.min(to) < -TOUCHING && from.max(to) > TOUCHING
    }

    /// Whether `point` is near the edge or its start. Its end is left to the next edge. Sines and
    /// chords are shorter than their arcs, so this errs towards true.
    fn is_within(&self, point: Vector, radians: f64) -> bool {
        let along = |end| dot(minus(point, end), cross(self.normal, end));
        let is_beside = || along(self.from) >= 0.0 && along(self.to) <= 0.0;
        chord(point, self.from) <= radians
            || (self.height_of(point).abs() <= radians && is_beside())
    }
}

/// A direction less than a right angle from every vertex, by leaning towards whichever is farthest.
fn hemisphere_around(vertices: &[Vector]) -> Option<Vector> {
    let mut sum = vertices.iter().copied().fold([0.0; 3], plus);
    for _ in 0..100_000 {
        let farthest = *vertices.iter().min_by(|a, b| dot(**a, sum).total_cmp(&dot(**b, sum)))?;
        if dot(farthest, unit(sum)) > LEAST_HEIGHT {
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

fn chord(a: Vector, b: Vector) -> f64 {
    let offset = minus(a, b);
    dot(offset, offset).sqrt()
}

fn unit(vector: Vector) -> Vector {
    let length = dot(vector, vector).sqrt();
    vector.map(|part| part / length)
}
