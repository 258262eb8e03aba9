//! Two other kernels for all pairs, kept only long enough to be measured against the windows.

use std::cmp::Ordering;

use super::Pairs;
use super::tree::Tree;
use crate::trigonometry::cosine;
use crate::{Angle, Points};

/// Rows in bands of declination one radius high or more, and by RA within a band.
pub struct Zones {
    height_deg: f64,
    rows: Vec<(i64, f64, f64, u32)>,
}

impl Zones {
    /// Sorts `points` into zones. They must not straddle RA 0 or come near a pole.
    pub fn new(points: Points<'_>, height: Angle) -> Self {
        let height_deg = height.degrees();
        let entry = |row: usize| {
            let (ra, dec) = (points.ra_deg[row], points.dec_deg[row]);
            ((dec / height_deg).floor() as i64, ra, dec, row as u32)
        };
        let mut rows: Vec<_> = points.selected_rows().map(entry).collect();
        rows.sort_unstable_by_key(|&(zone, ra, ..)| (zone, ra.to_bits()));
        Self { height_deg, rows }
    }

    /// Sweeps each zone of `self` along the three zones of `other` that it can reach.
    pub fn pairs(&self, other: &Self, radius: Angle) -> Pairs {
        let mut pairs = Pairs::default();
        for zone in self.rows.chunk_by(|a, b| a.0 == b.0) {
            let farthest_deg = (zone[0].0.abs() + 2) as f64 * self.height_deg;
            let across_deg = radius.degrees() / cosine(farthest_deg) * 1.001;
            for number in zone[0].0 - 1..=zone[0].0 + 1 {
                let start = (number, zone[0].1 - across_deg);
                let mut rest =
                    &other.rows[other.rows.partition_point(|row| (row.0, row.1) < start)..];
                for &(_, ra_deg, dec_deg, row) in zone {
                    while rest
                        .first()
                        .is_some_and(|next| next.0 == number && next.1 < ra_deg - across_deg)
                    {
                        rest = &rest[1..];
                    }
                    let near = rest
                        .iter()
                        .take_while(|next| next.0 == number && next.1 <= ra_deg + across_deg);
                    for next in
                        near.filter(|next| (next.2 - dec_deg).abs() <= radius.degrees() * 1.001)
                    {
                        let partner = crate::Position { ra_deg: next.1, dec_deg: next.2 };
                        let separation = crate::Position { ra_deg, dec_deg }.separation(partner);
                        if separation <= radius {
                            pairs.probing.push(row);
                            pairs.searched.push(next.3);
                            pairs.separation_arcsec.push(separation.arcsec());
                        }
                    }
                }
            }
        }
        pairs
    }
}

/// Builds a k-d tree over `searched`, and gives a function that searches it.
pub fn tree_over(searched: Points<'_>) -> impl Fn(Points<'_>, Angle) -> Pairs {
    let tree = Tree::new(searched, |_, _| Ordering::Equal);
    move |probing, radius| {
        let mut pairs = Pairs::default();
        for row in probing.selected_rows() {
            tree.search(probing.position(row), radius, |separation, pile| {
                for &partner in pile {
                    pairs.probing.push(row as u32);
                    pairs.searched.push(partner);
                    pairs.separation_arcsec.push(separation.arcsec());
                }
                radius
            });
        }
        pairs
    }
}
