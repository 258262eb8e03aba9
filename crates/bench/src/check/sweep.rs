//! Finding every true answer in one pass over the sky.
//!
//! A pair belongs to the block that owns its left row. So each block is made and indexed once,
//! however many visits and queries fall on it, and memory does not grow with their fields.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use arrow::array::RecordBatch;
use parking_lot::Mutex;
use skyweave_error::{Error, Result};
use skyweave_reference::{Id, Question, Region, Source, TOLERANCE_ARCSEC};
use skyweave_synth::{Catalog, Cone};

use super::block::{Block, touch};
use super::truth::Truth;
use crate::bench::{CATALOGS, Survey};
use crate::digest::{Digest, rows};
use crate::threads::several_at_once;

/// A block of this many rows takes about 500 MB to check, and each core checks one.
const MOST_BLOCK_ROWS: u64 = 3_000_000;

/// The generator makes whole tiles, so below this size a block gets no cheaper.
const SMALLEST_SIDE_DEG: f64 = 0.05;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Left {
    Optical,
    /// One of the sweep's tables.
    Table(usize),
}

/// Where each side's rows are among all the left rows of a block.
type Ranges = BTreeMap<Left, Range<usize>>;

/// An answer to be found.
pub(super) struct Wanted {
    pub(super) left: Vec<Left>,
    /// All the left rows that count are in or just around this.
    pub(super) field: Cone,
    /// Whether left rows outside the field are left out.
    pub(super) is_cut_to_field: bool,
    /// The right catalog and the radius in arcseconds; none for a search.
    pub(super) join: Option<(Catalog, f64)>,
}

pub(super) struct Sweep<'a> {
    pub(super) survey: &'a Survey,
    pub(super) tables: Vec<RecordBatch>,
    pub(super) wanted: Vec<Wanted>,
}

impl Sweep<'_> {
    /// The truth about each answer that is wanted.
    pub(super) fn run(&self) -> Result<Vec<Truth>> {
        let truths = Mutex::new(vec![Truth::default(); self.wanted.len()]);
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        several_at_once(cores, self.blocks()?, |block| {
            self.search(&block, |at, truth| truths.lock()[at].merge(truth))
        })?;
        Ok(truths.into_inner())
    }

    fn wanted_in(&self, block: &Block) -> impl Iterator<Item = (usize, &Wanted)> {
        let all = self.wanted.iter().enumerate();
        all.filter(|(_, wanted)| touch(&wanted.field, &block.surroundings))
    }

    fn blocks(&self) -> Result<Vec<Block>> {
        let (sky, mut waiting, mut blocks) = (self.survey.sky()?, Block::whole_sky()?, Vec::new());
        while let Some(block) = waiting.pop() {
            let is_on_sky =
                self.survey.patch.is_none_or(|patch| touch(&patch, &block.surroundings));
            if !is_on_sky || self.wanted_in(&block).next().is_none() {
                continue;
            }
            let rows = sky.patch(Catalog::Optical, block.surroundings).candidates();
            if rows > MOST_BLOCK_ROWS && block.side_deg > SMALLEST_SIDE_DEG {
                waiting.extend(block.quarters()?);
            } else {
                blocks.push(block);
            }
        }
        Ok(blocks)
    }

    /// Tells `found` the block's share of each answer.
    fn search(&self, block: &Block, found: impl Fn(usize, Truth)) -> Result<()> {
        let optical = self.generate(Catalog::Optical, block)?;
        for right in CATALOGS.map(Some).into_iter().chain([None]) {
            let is_against = |wanted: &Wanted| wanted.join.map(|(catalog, _)| catalog) == right;
            let here: Vec<_> = self.wanted_in(block).filter(|(_, one)| is_against(one)).collect();
            let (left, ranges) = self.left_rows(&here, block, &optical)?;
            if left.is_empty() {
                continue;
            }
            let infrared;
            let right = match right {
                None => &[][..],
                Some(Catalog::Optical) => &optical,
                Some(Catalog::Infrared) => {
                    infrared = self.generate(Catalog::Infrared, block)?;
                    &infrared
                }
            };
            let radii = here.iter().filter_map(|(_, wanted)| Some(wanted.join?.1));
            let reach_arcsec = radii.fold(0.0, f64::max) + TOLERANCE_ARCSEC;
            let pairs = Question::between(&left, right, reach_arcsec).answer();
            for (at, wanted) in here {
                let (is_selected, mut truth) = (selector(wanted, block), Truth::default());
                for range in wanted.left.iter().map(|side| ranges[side].clone()) {
                    let Some((_, radius_arcsec)) = wanted.join else {
                        for row in left[range].iter().filter(|row| is_selected(row)) {
                            truth.certain += Digest::of_row(id(row)?, row.ra_deg, row.dec_deg);
                        }
                        continue;
                    };
                    let from = pairs.partition_point(|pair| pair.left < range.start);
                    for pair in pairs[from..].iter().take_while(|pair| pair.left < range.end) {
                        if let (Some(partner), Some(sep_arcsec)) = (pair.right, pair.sep_arcsec)
                            && is_selected(&left[pair.left])
                        {
                            let ids = (id(&left[pair.left])?, id(&right[partner])?);
                            let digest = Digest::of_pair(ids.0, ids.1, sep_arcsec);
                            truth.add_pair(digest, sep_arcsec - radius_arcsec);
                        }
                    }
                }
                found(at, truth);
            }
        }
        Ok(())
    }

    /// The left rows that the block owns, each side's once.
    fn left_rows(
        &self,
        wanted: &[(usize, &Wanted)],
        block: &Block,
        optical: &[Source],
    ) -> Result<(Vec<Source>, Ranges)> {
        let sides: BTreeSet<_> = wanted.iter().flat_map(|(_, wanted)| &wanted.left).collect();
        let (mut left, mut ranges) = (Vec::new(), BTreeMap::new());
        for &side in sides {
            let start = left.len();
            match side {
                Left::Optical => {
                    left.extend(
                        optical.iter().filter(|row| block.owns(row.ra_deg, row.dec_deg)).cloned(),
                    );
                }
                Left::Table(at) => {
                    left.extend(sources(&self.tables[at], |ra, dec| block.owns(ra, dec))?)
                }
            }
            ranges.insert(side, start..left.len());
        }
        Ok((left, ranges))
    }

    /// The rows that were loaded in and around a block.
    fn generate(&self, catalog: Catalog, block: &Block) -> Result<Vec<Source>> {
        let is_loaded = |ra, dec| self.survey.patch.is_none_or(|patch| patch.holds(ra, dec));
        let mut made = Vec::new();
        for batch in self.survey.sky()?.patch(catalog, block.surroundings).batches() {
            made.extend(sources(&batch, is_loaded)?);
        }
        Ok(made)
    }
}

/// Says whether a left row of the block counts, with no geometry if they all do.
fn selector(wanted: &Wanted, block: &Block) -> impl Fn(&Source) -> bool + use<> {
    let Wanted { field, is_cut_to_field, .. } = *wanted;
    let region = Region::Cone { centre_deg: field.centre_deg(), radius_deg: field.radius_deg() };
    let takes_all = !is_cut_to_field || block.is_inside(&field);
    move |row| takes_all || region.contains(row.ra_deg, row.dec_deg)
}

fn sources(
    batch: &RecordBatch,
    keep: impl Fn(f64, f64) -> bool,
) -> Result<impl Iterator<Item = Source>> {
    let kept = rows(batch)?.filter(move |&(_, ra_deg, dec_deg)| keep(ra_deg, dec_deg));
    Ok(kept.map(|(id, ra_deg, dec_deg)| Source::new(id, ra_deg, dec_deg)))
}

fn id(source: &Source) -> Result<i64> {
    match source.id {
        Id::Integer(id) => Ok(id as i64),
        Id::Text(_) => Err(Error::internal("a synthetic row has a text id")),
    }
}
