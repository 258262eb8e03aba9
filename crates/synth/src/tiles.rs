//! Fixed squares of RA and Dec, small enough that the density is taken as even within each.
//!
//! An even density is what lets a row be made from its tile and its index alone.

use std::ops::Range;
use std::sync::LazyLock;

use libm::{asin, sin};

use crate::draws::Draws;
use crate::galaxy::{CLUSTERS, Cluster, rows_per_deg2};
use crate::sky::Catalog;
use crate::sphere::{Cone, Position};

const LARGEST_SIDE_DEG: f64 = 2.5;
/// Bounds the rows that a small patch makes only to throw away.
const MOST_ROWS: f64 = 200_000.0;
/// The greatest ratio between the densities of a tile's quarters.
const MOST_CONTRAST: f64 = 1.2;
const TILES_PER_CLUSTER_RADIUS: f64 = 4.0;

/// Every tile. They are the same for every seed and scale.
pub(crate) static TILES: LazyLock<Vec<Tile>> = LazyLock::new(|| {
    let steps = |span_deg: f64| {
        (0..(span_deg / LARGEST_SIDE_DEG) as u32).map(|at| (f64::from(at) + 0.5) * LARGEST_SIDE_DEG)
    };
    let mut tiles = Vec::new();
    for north_deg in steps(180.0) {
        for ra_deg in steps(360.0) {
            let centre = Position::new(ra_deg, north_deg - 90.0);
            Square { centre, side_deg: LARGEST_SIDE_DEG }.divide(&CLUSTERS, &mut tiles);
        }
    }
    tiles
});

/// The rows of a catalog in one tile have ids from a multiple of this, and have fewer than it.
pub const IDS_PER_TILE: i64 = 1 << 20;

/// Where a tile is. It holds all its optical rows, though a counterpart may be scattered out of it.
#[derive(Clone, Debug)]
pub struct Outline {
    /// The id of its first row.
    pub first_id: i64,
    /// From its western edge to its eastern.
    pub ra_deg: Range<f64>,
    /// From its southern edge to its northern.
    pub dec_deg: Range<f64>,
    /// A circle that holds it.
    pub surroundings: Cone,
    /// Its density of optical rows at scale 1.
    pub rows_per_deg2: f64,
}

pub(crate) struct Tile {
    pub(crate) number: u64,
    pub(crate) square: Square,
    /// The expected optical rows at scale 1.
    pub(crate) rows: f64,
    sin_dec: (f64, f64),
}

impl Tile {
    pub(crate) fn first_id(&self, catalog: Catalog) -> i64 {
        ((catalog as i64) << 40) + self.number as i64 * IDS_PER_TILE
    }

    pub(crate) fn outline(&self, catalog: Catalog) -> Outline {
        let Square { centre, side_deg } = self.square;
        let around = |middle_deg: f64| middle_deg - side_deg / 2.0..middle_deg + side_deg / 2.0;
        Outline {
            first_id: self.first_id(catalog),
            ra_deg: around(centre.ra_deg),
            dec_deg: around(centre.dec_deg),
            surroundings: Cone::around(centre, 0.71 * side_deg),
            rows_per_deg2: self.rows / (side_deg * (self.sin_dec.1 - self.sin_dec.0).to_degrees()),
        }
    }

    /// A position drawn evenly from inside.
    pub(crate) fn draw(&self, draws: &mut Draws) -> Position {
        let ra_deg = self.square.centre.ra_deg + self.square.side_deg * (draws.unit() - 0.5);
        Position::new(ra_deg, asin(draws.between(self.sin_dec.0, self.sin_dec.1)).to_degrees())
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Square {
    centre: Position,
    side_deg: f64,
}

impl Square {
    /// Errs towards yes: a corner is at most 0.71 sides from the centre, as on the equator.
    pub(crate) fn touches(self, cone: &Cone) -> bool {
        let north_deg = cone.centre_deg().1 - self.centre.dec_deg;
        north_deg.abs() <= cone.radius_deg() + self.side_deg / 2.0
            && cone.touches(self.centre, 0.71 * self.side_deg)
    }

    fn divide(self, clusters: &[Cluster], tiles: &mut Vec<Tile>) {
        let Self { centre, side_deg } = self;
        let near: Vec<_> = clusters.iter().filter(|one| self.touches(&one.cone)).copied().collect();
        let quarters =
            [(-0.25, -0.25), (0.25, -0.25), (-0.25, 0.25), (0.25, 0.25)].map(|(x, y)| {
                let centre =
                    Position::new(centre.ra_deg + x * side_deg, centre.dec_deg + y * side_deg);
                Self { centre, side_deg: side_deg / 2.0 }
            });
        let densities = quarters.map(|quarter| rows_per_deg2(quarter.centre, &near));
        let [low, high] = [-0.5, 0.5].map(|y| sin((centre.dec_deg + y * side_deg).to_radians()));
        let rows = densities.iter().sum::<f64>() / 4.0 * side_deg * (high - low).to_degrees();

        // Samples can miss a cluster, and never agree on its flanks, so there its size decides.
        let too_coarse = if near.is_empty() {
            densities.iter().any(|a| densities.iter().any(|b| a / b > MOST_CONTRAST))
        } else {
            near.iter().any(|one| side_deg * TILES_PER_CLUSTER_RADIUS > one.cone.radius_deg())
        };
        if too_coarse || rows > MOST_ROWS {
            quarters.iter().for_each(|quarter| quarter.divide(&near, tiles));
        } else {
            let number = tiles.len() as u64;
            tiles.push(Tile { number, square: self, rows, sin_dec: (low, high) });
        }
    }
}
