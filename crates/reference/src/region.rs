//! Which positions lie in a cone, a box or a polygon.

use std::f64::consts::TAU;

use crate::allowance::TOLERANCE_ARCSEC;
use crate::geometry::{Vector, angle_arcsec, cross, dot, minus, separation_arcsec, unit_vector};

/// A part of the sky.
#[derive(Clone, Debug, PartialEq)]
pub enum Region {
    /// Everything within a radius of a centre, edge included.
    Cone {
        /// The centre, as (RA, Dec).
        centre_deg: (f64, f64),
        /// The radius.
        radius_deg: f64,
    },
    /// A range of RA and a range of Dec, edges included.
    Box {
        /// Eastwards from the first to the second, so (350, 10) crosses zero and (0, 360) is all.
        ra_deg: (f64, f64),
        /// The lowest and the highest.
        dec_deg: (f64, f64),
    },
    /// The smaller side of a loop of great-circle arcs that does not cross itself.
    Polygon {
        /// The corners as (RA, Dec), in either direction.
        vertices_deg: Vec<(f64, f64)>,
    },
}

impl Region {
    /// Whether the position lies in this region.
    pub fn contains(&self, ra_deg: f64, dec_deg: f64) -> bool {
        match self {
            Self::Cone { centre_deg, radius_deg } => {
                separation_arcsec(*centre_deg, (ra_deg, dec_deg)) <= radius_deg * 3600.0
            }
            Self::Box { ra_deg: (start, end), dec_deg: (lowest, highest) } => {
                let [from, to, ra] = [*start, *end, ra_deg].map(|ra| ra.rem_euclid(360.0));
                let between =
                    if from <= to { from <= ra && ra <= to } else { from <= ra || ra <= to };
                // A pole lies on every meridian.
                (between || end - start >= 360.0 || dec_deg.abs() == 90.0)
                    && (*lowest..=*highest).contains(&dec_deg)
            }
            Self::Polygon { vertices_deg } => far_side_sr(vertices_deg, (ra_deg, dec_deg)) > TAU,
        }
    }

    /// Whether the position is so near the boundary that rounding could put it on either side. A box
    /// is judged by comparing degrees, which involves no rounding.
    pub fn is_borderline(&self, ra_deg: f64, dec_deg: f64) -> bool {
        match self {
            Self::Cone { centre_deg, radius_deg } => {
                let beyond =
                    separation_arcsec(*centre_deg, (ra_deg, dec_deg)) - radius_deg * 3600.0;
                beyond.abs() <= TOLERANCE_ARCSEC
            }
            Self::Box { .. } => false,
            Self::Polygon { vertices_deg } => {
                let point = unit_vector((ra_deg, dec_deg));
                let corners = vertices_deg.iter().map(|&vertex| unit_vector(vertex));
                let mut edges = corners.clone().zip(corners.cycle().skip(1));
                edges.any(|(from, to)| is_on_arc(point, from, to))
            }
        }
    }
}

/// Whether `point` is within the tolerance of the shorter arc between two others.
fn is_on_arc(point: Vector, from: Vector, to: Vector) -> bool {
    // Differences keep the direction of a short arc accurate.
    let (normal, offset) = (cross(from, minus(to, from)), minus(point, from));
    let is_beside =
        dot(cross(from, offset), normal) > 0.0 && dot(cross(point, minus(to, point)), normal) > 0.0;
    let across_arcsec = (dot(offset, normal) / dot(normal, normal).sqrt()).to_degrees() * 3600.0;
    angle_arcsec(point, from) <= TOLERANCE_ARCSEC
        || (is_beside && across_arcsec.abs() <= TOLERANCE_ARCSEC)
}

/// The area of the side of the loop that `point_deg` is not on.
///
/// It is the sum of the signed triangles that join each edge to the point's antipode, since none of
/// them covers the point. Their areas are Van Oosterom and Strackee's, written in differences from
/// the point so that small polygons stay accurate.
fn far_side_sr(vertices_deg: &[(f64, f64)], point_deg: (f64, f64)) -> f64 {
    let point = unit_vector(point_deg);
    let corners = vertices_deg.iter().map(|&vertex| minus(unit_vector(vertex), point));
    let edges = corners.clone().zip(corners.cycle().skip(1));
    edges.map(|(a, b)| 2.0 * dot(point, cross(a, b)).atan2(dot(a, b))).sum::<f64>().abs()
}
