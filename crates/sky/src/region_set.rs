//! Many named regions, and an index that finds those which hold a position.
//!
//! Each region is covered by a few cells of about its own size. So a position is tested only against the
//! regions that are near it, however many there are elsewhere.

use std::collections::BTreeMap;
use std::iter::once;

use serde::{Deserialize, Serialize};

use crate::{Cell, CredibleMap, EVERY_KEY, Key, Overlap, Position, Region};

/// So many ranges of a coverage map, or steps of a map of probability, take under 5 MB when stored.
const STEPS_OF_A_PIECE: usize = 1 << 18;

/// A cover stops growing at this many cells. A map may be a long, thin arc, and so gets more.
const CELLS_OF_A_SHAPE: usize = 16;
const CELLS_OF_A_MAP: usize = 256;

/// These cells are under an arcminute wide. Each order that is in use costs every position one search.
const DEEPEST_ORDER: u8 = 12;

/// One region of a set, or a piece of one. Sets store these, so this may change only as an entry may.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Area {
    /// A position is in it or not.
    Plain(Region),
    /// A position has a credible level.
    Map(CredibleMap),
}

impl Area {
    /// The same places, in areas that do not overlap and that each fit in a row.
    pub fn in_pieces(&self) -> Vec<Self> {
        match self {
            Self::Plain(region) => {
                region.in_pieces(STEPS_OF_A_PIECE).into_iter().map(Self::Plain).collect()
            }
            Self::Map(map) => map.in_pieces(STEPS_OF_A_PIECE).map(Self::Map).collect(),
        }
    }

    /// A position in it or near it.
    pub fn landmark(&self) -> Position {
        let cell = match self {
            Self::Plain(_) => self.cover().first().copied(),
            Self::Map(map) => map.peak().map(Cell::point),
        };
        cell.unwrap_or(Cell::point(0)).centre()
    }

    fn overlap(&self, cell: Cell) -> Overlap {
        match self {
            Self::Plain(region) => region.overlap(cell),
            Self::Map(map) => map.overlap(cell),
        }
    }

    /// Cells that do not overlap, and that hold all of it.
    fn cover(&self) -> Vec<Cell> {
        let most = match self {
            Self::Plain(region) if region.bytes_in(once(EVERY_KEY)) == 0 => CELLS_OF_A_SHAPE,
            _ => CELLS_OF_A_MAP,
        };
        let touched = |cell| Some((cell, self.overlap(cell))).filter(|it| it.1 != Overlap::None);
        let mut cover = Vec::from_iter(Cell::faces().filter_map(touched));
        for _ in 0..DEEPEST_ORDER {
            let mut finer = Vec::new();
            for &(cell, overlap) in &cover {
                match overlap {
                    Overlap::Whole => finer.push((cell, overlap)),
                    _ => finer.extend(cell.children().filter_map(touched)),
                }
            }
            if finer.len() > most {
                break;
            }
            cover = finer;
        }
        cover.into_iter().map(|(cell, _)| cell).collect()
    }
}

/// The regions of a set so far, with only so much of each map as one credible level takes in.
pub struct RegionSetBuilder {
    set: RegionSet,
    level: f64,
}

impl RegionSetBuilder {
    /// For the places whose credible levels are no more than `level`.
    pub fn up_to(level: f64) -> Self {
        Self { set: RegionSet::default(), level }
    }

    /// Adds the region called `name`, or one piece of it.
    pub fn add(&mut self, name: &str, area: Area) {
        let (area, bytes) = match area {
            Area::Plain(region) => {
                let bytes = region.bytes();
                (Area::Plain(region), bytes)
            }
            Area::Map(map) => {
                let map = map.up_to(self.level);
                let bytes = map.bytes();
                (Area::Map(map), bytes)
            }
        };
        let (cover, set) = (area.cover(), &mut self.set);
        for cell in &cover {
            set.covers.entry(cell.order()).or_default().push((cell.index(), set.areas.len()));
        }
        set.bytes += bytes + name.len() + size_of::<(String, Area)>();
        set.bytes += cover.len() * size_of::<(u64, usize)>();
        set.areas.push((name.into(), area));
    }

    /// About how much memory the set takes so far.
    pub fn bytes(&self) -> usize {
        self.set.bytes
    }

    /// The set, ready to be asked.
    pub fn finish(mut self) -> RegionSet {
        self.set.covers.values_mut().for_each(|cells| cells.sort_unstable());
        self.set
    }
}

/// Named regions that can be asked about many positions.
#[derive(Default)]
pub struct RegionSet {
    areas: Vec<(String, Area)>,
    /// For each order, the index of each cell of a cover, with the number of its area. They are sorted.
    covers: BTreeMap<u8, Vec<(u64, usize)>>,
    bytes: usize,
}

impl RegionSet {
    /// Calls `found` with the number of each area that holds `position` and, if that is a map, with the
    /// credible level there. It says how many areas it has tested.
    pub fn holding(&self, position: Position, mut found: impl FnMut(usize, Option<f64>)) -> usize {
        let (key, mut tested): (Key, _) = (position.key(), 0);
        for (&order, cells) in &self.covers {
            let index = Cell::containing(key, order).index();
            let later = &cells[cells.partition_point(|cell| cell.0 < index)..];
            for &(_, number) in later.iter().take_while(|cell| cell.0 == index) {
                tested += 1;
                match &self.areas[number].1 {
                    Area::Plain(region) if region.contains(key, position) => found(number, None),
                    Area::Plain(_) => {}
                    Area::Map(map) => {
                        map.level_at(key).into_iter().for_each(|level| found(number, Some(level)));
                    }
                }
            }
        }
        tested
    }

    /// The name of the region whose area has this `number`.
    pub fn name(&self, number: usize) -> &str {
        &self.areas[number].0
    }

    /// A region that holds all of these, unless that would be too intricate.
    pub fn surroundings(&self) -> Option<Region> {
        let each = self.covers.iter().flat_map(|(&order, cells)| {
            cells.iter().filter_map(move |&(index, _)| Cell::new(order, index).ok())
        });
        Region::moc(each.map(Cell::keys)).ok()
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        self.bytes
    }
}
