//! The two catalogs: how many rows each tile has, and what each row is.

use skyweave_error::{Result, invalid};

use crate::draws::{Draws, Purpose};
use crate::galaxy::{self, CLUSTERS};
use crate::row::Row;
use crate::selection::Selection;
use crate::sphere::{Cone, FARTHEST_SIGMAS, Position};
use crate::tiles::{TILES, Tile};

const INFRARED_PER_OPTICAL: f64 = 0.35;
const COUNTERPART_SHARE: f64 = 0.7;
const COUNTERPART_SIGMA_ARCSEC: f64 = 0.3;

/// One of the sky's catalogs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Catalog {
    /// 2 billion rows at scale 1.
    Optical,
    /// 700 million rows at scale 1. 70% are optical sources, scattered by 0.3" along each axis.
    Infrared,
}

/// A sky. At a smaller scale it has some of the same rows, with the same ids.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Sky {
    pub(crate) seed: u64,
    pub(crate) scale: f64,
}

impl Sky {
    /// The sky of this seed, with `scale` times the full density.
    pub fn new(seed: u64, scale: f64) -> Result<Self> {
        if scale > 0.0 && scale <= 1.0 {
            return Ok(Self { seed, scale });
        }
        Err(invalid!("a sky cannot have a scale of {scale}; give one above 0 and at most 1"))
    }

    /// The expected rows per square degree at a position.
    ///
    /// The rows follow this in steps, since they are spread evenly over each small tile.
    pub fn rows_per_deg2(self, catalog: Catalog, ra_deg: f64, dec_deg: f64) -> f64 {
        self.share(catalog) * galaxy::rows_per_deg2(Position::new(ra_deg, dec_deg), &CLUSTERS)
    }

    /// All of a catalog.
    pub fn whole(self, catalog: Catalog) -> Selection {
        Selection::new(self, catalog, None, TILES.iter())
    }

    /// Exactly the rows of the whole catalog that lie in `cone`, in the same order.
    pub fn patch(self, catalog: Catalog, cone: Cone) -> Selection {
        // A counterpart can be scattered out of the tile that makes it.
        let reach = cone.widened(FARTHEST_SIGMAS * COUNTERPART_SIGMA_ARCSEC / 3600.0);
        let tiles = TILES.iter().filter(|tile| tile.square.touches(&reach));
        Selection::new(self, catalog, Some(cone), tiles)
    }

    fn share(self, catalog: Catalog) -> f64 {
        match catalog {
            Catalog::Optical => self.scale,
            Catalog::Infrared => self.scale * INFRARED_PER_OPTICAL,
        }
    }

    /// Rounds at random, so that a thin sky keeps its total. Both catalogs round with one draw,
    /// so that every infrared row has an optical row of the same index to be a counterpart of.
    pub(crate) fn rows_in(self, catalog: Catalog, tile: &Tile) -> u64 {
        let rounding = Draws::at(self.seed, Purpose::Rounding, [tile.number, 0]).unit();
        (tile.rows * self.share(catalog) + rounding) as u64
    }

    pub(crate) fn row(self, catalog: Catalog, tile: &Tile, index: u64) -> Row {
        let id = tile.first_id(catalog) + index as i64;
        let purpose = match catalog {
            Catalog::Optical => Purpose::Optical,
            Catalog::Infrared => Purpose::Infrared,
        };
        let draws = &mut Draws::at(self.seed, purpose, [tile.number, index]);
        if catalog == Catalog::Infrared && draws.unit() < COUNTERPART_SHARE {
            self.row(Catalog::Optical, tile, index).seen_again(id, COUNTERPART_SIGMA_ARCSEC, draws)
        } else {
            Row::draw(id, tile.draw(draws), draws)
        }
    }
}
