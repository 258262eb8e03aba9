//! Which positions lie in a cone, a box or a polygon.

use std::f64::consts::TAU;

use crate::geometry::{cross, dot, minus, separation_arcsec, unit_vector};
use crate::source::Source;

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
                (between || end - start >= 360.0) && (*lowest..=*highest).contains(&dec_deg)
            }
            Self::Polygon { vertices_deg } => far_side_sr(vertices_deg, (ra_deg, dec_deg)) > TAU,
        }
    }

    /// For each row, whether it lies in this region.
    pub fn select(&self, rows: &[Source]) -> Vec<bool> {
        rows.iter().map(|row| self.contains(row.ra_deg, row.dec_deg)).collect()
    }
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
