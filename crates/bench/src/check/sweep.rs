//! Finding every true answer in one pass over the sky.
//!
//! A pair belongs to the block that owns its left row. So each block is made and indexed once,
//! however many visits and queries fall on it, and memory does not grow with their fields.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use arrow::array::RecordBatch;
use parking_lot::Mutex;
use skyweave_error::{Error, Result};
use skyweave_reference::{Id, Question, Region, Source, TOLERANCE_ARCSEC};
use skyweave_synth::{Catalog, Cone, IDS_PER_TILE};

use super::block::{Block, touch};
use super::truth::Truth;
use crate::bench::{CATALOGS, Survey};
use crate::crowd::JOIN_RADIUS_ARCSEC;
use crate::digest::{Digest, rows};
use crate::threads::several_at_once;

/// A block of this many rows takes about 500 MB to check, and each core checks one.
const MOST_BLOCK_ROWS: u64 = 3_000_000;

/// The generator makes whole tiles, so below this size a block gets no cheaper.
const SMALLEST_SIDE_DEG: f64 = 0.05;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Left {
    Optical,
    /// The optical rows of the tile with this first id.
    Tile(i64),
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

impl Wanted {
    /// All of optical with infrared.
    pub(super) fn whole_join() -> Result<Self> {
        let (field, join) = (Cone::new(0.0, 90.0, 180.0)?, (Catalog::Infrared, JOIN_RADIUS_ARCSEC));
        Ok(Self { left: vec![Left::Optical], field, is_cut_to_field: false, join: Some(join) })
    }
}

/// A row of an answer: its left row's place in the block, its separation and its digest.
type Found = (usize, f64, Digest);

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

    /// Gives `tell` the block's share of each answer.
    fn search(&self, block: &Block, tell: impl Fn(usize, &Truth)) -> Result<()> {
        let optical = self.generate(Catalog::Optical, block)?;
        for right in CATALOGS.map(Some).into_iter().chain([None]) {
            let is_against = |wanted: &Wanted| wanted.join.map(|(catalog, _)| catalog) == right;
            let here: Vec<_> = self.wanted_in(block).filter(|(_, one)| is_against(one)).collect();
            let (left, ranges) = self.left_rows(&here, block, &optical)?;
            if left.is_empty() {
                continue;
            }
            let radii = here.iter().filter_map(|(_, wanted)| Some(wanted.join?.1));
            let reach_arcsec = radii.fold(0.0, f64::max) + TOLERANCE_ARCSEC;
            let found = match right {
                None => each_row(&left)?,
                Some(Catalog::Optical) => pairs(&left, &optical, reach_arcsec)?,
                Some(catalog) => pairs(&left, &self.generate(catalog, block)?, reach_arcsec)?,
            };
            let vectors = LazyCell::new(|| {
                left.iter().map(|row| vector((row.ra_deg, row.dec_deg))).collect::<Vec<_>>()
            });
            // Many queries hold the whole block, or share a famous field, and so share a truth.
            let mut known = BTreeMap::new();
            for (at, wanted) in here {
                let radius_arcsec = wanted.join.map_or(f64::INFINITY, |(_, radius)| radius);
                let edge = Some(wanted.field);
                let edge = edge.filter(|field| wanted.is_cut_to_field && !block.is_inside(field));
                let edge_bits = edge.map(|cone| {
                    [cone.centre_deg().0, cone.centre_deg().1, cone.radius_deg()].map(f64::to_bits)
                });
                for side in &wanted.left {
                    let find = || {
                        let place = |row| found.partition_point(|found| found.0 < row);
                        let rows = &found[place(ranges[side].start)..place(ranges[side].end)];
                        let (holds, mut truth) = (edge.map(holder), Truth::default());
                        for &(row, sep_arcsec, digest) in rows {
                            if holds.as_ref().is_none_or(|holds| holds(&left[row], vectors[row])) {
                                truth.add_pair(digest, sep_arcsec - radius_arcsec);
                            }
                        }
                        truth
                    };
                    let question = (side, radius_arcsec.to_bits(), edge_bits);
                    tell(at, known.entry(question).or_insert_with(find));
                }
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
        let is_owned = |row: &&Source| block.owns(row.ra_deg, row.dec_deg);
        for &side in sides {
            let start = left.len();
            match side {
                Left::Optical => left.extend(optical.iter().filter(is_owned).cloned()),
                Left::Tile(first_id) => {
                    // The generator gives rows in the order of their ids.
                    let place = |id: i64| optical.partition_point(|row| row.id < id.into());
                    let rows = &optical[place(first_id)..place(first_id + IDS_PER_TILE)];
                    left.extend(rows.iter().filter(is_owned).cloned());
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
        let (is_near, patch) = (block.vicinity(), self.survey.patch);
        let is_loaded = |ra, dec| is_near(ra, dec) && patch.is_none_or(|it| it.holds(ra, dec));
        let mut made = Vec::new();
        for batch in self.survey.sky()?.patch(catalog, block.surroundings).batches() {
            made.extend(sources(&batch, is_loaded)?);
        }
        Ok(made)
    }
}

/// Every pair within reach, in the order of the left rows.
fn pairs(left: &[Source], right: &[Source], reach_arcsec: f64) -> Result<Vec<Found>> {
    let rows = Question::between(left, right, reach_arcsec).answer().into_iter();
    let pairs = rows.filter_map(|row| Some((row.left, row.right?, row.sep_arcsec?)));
    let found = |(at, partner, sep_arcsec): (usize, usize, f64)| {
        Ok((at, sep_arcsec, Digest::of_pair(id(&left[at])?, id(&right[partner])?, sep_arcsec)))
    };
    pairs.map(found).collect()
}

fn each_row(rows: &[Source]) -> Result<Vec<Found>> {
    let found = |(at, row): (usize, &Source)| {
        Ok((at, 0.0, Digest::of_row(id(row)?, row.ra_deg, row.dec_deg)))
    };
    rows.iter().enumerate().map(found).collect()
}

/// Says whether a row is in a field. Its vector settles that, unless it is on the very edge.
fn holder(field: Cone) -> impl Fn(&Source, [f64; 3]) -> bool {
    let region = Region::Cone { centre_deg: field.centre_deg(), radius_deg: field.radius_deg() };
    let ([x, y, z], edge) = (vector(field.centre_deg()), field.radius_deg().to_radians().cos());
    move |row, at| match x * at[0] + y * at[1] + z * at[2] - edge {
        inwards if inwards.abs() > 1e-12 => inwards > 0.0,
        _ => region.contains(row.ra_deg, row.dec_deg),
    }
}

fn vector((ra_deg, dec_deg): (f64, f64)) -> [f64; 3] {
    let ((sin_ra, cos_ra), (sin_dec, cos_dec)) =
        (ra_deg.to_radians().sin_cos(), dec_deg.to_radians().sin_cos());
    [cos_dec * cos_ra, cos_dec * sin_ra, sin_dec]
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
