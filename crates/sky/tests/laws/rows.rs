//! Positions in order of key, as the join and the regions take them.

use skyweave_sky::{Key, Points, Position};

use crate::places::{degrees, walk};

#[derive(Debug)]
pub(crate) struct Rows {
    pub(crate) positions: Vec<Position>,
    pub(crate) keys: Vec<Key>,
    ra_deg: Vec<f64>,
    dec_deg: Vec<f64>,
}

impl Rows {
    pub(crate) fn new(positions: impl IntoIterator<Item = Position>) -> Self {
        let mut positions: Vec<_> = positions.into_iter().collect();
        positions.sort_by_cached_key(|position| position.key());
        let keys = positions.iter().map(|position| position.key()).collect();
        let (ra_deg, dec_deg) = positions.iter().copied().map(degrees).unzip();
        Self { positions, keys, ra_deg, dec_deg }
    }

    pub(crate) fn around(centre: Position, arcsec: f64, steps: &[(f64, f64)]) -> Self {
        Self::new(steps.iter().map(|&(share, bearing)| walk(centre, share * arcsec, bearing)))
    }

    pub(crate) fn points(&self) -> Points<'_> {
        Points { keys: &self.keys, ra_deg: &self.ra_deg, dec_deg: &self.dec_deg, selected: None }
    }
}
