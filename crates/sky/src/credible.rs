//! A map of probability, as the credible level of each place.
//!
//! The level of a place is the total probability of all the pixels that are at least as dense as its own.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result, invalid};

use crate::{Cell, EVERY_KEY, Key, Overlap};

/// Any flat map of NSIDE 1024 has fewer steps. These take 200 MB.
const MOST_STEPS: usize = 13_000_000;

/// A map whose total is further than this from 1 has another unit, or lacks a part of the sky.
const LARGEST_ERROR_OF_TOTAL: f64 = 0.01;

/// A region that would be empty, or would lack more than this of the probability that was asked for,
/// also gets the next pixels. Those have much between them, as when a map is even inside an error circle.
const LARGEST_SHORTFALL: f64 = 0.2;

/// The pixels of a map, as they are read in order of key. Neighbours of equal density share a step.
pub struct Densities {
    /// The first key of each step, and its density.
    steps: Vec<(Key, f64)>,
    end: Key,
    /// The area of one key, in the unit of area that the densities have.
    key_area: f64,
}

impl Densities {
    /// For densities per steradian.
    pub fn per_steradian() -> Self {
        let key_area = 4.0 * std::f64::consts::PI / EVERY_KEY.end as f64;
        Self { steps: Vec::new(), end: 0, key_area }
    }

    /// For the probabilities of pixels that all have this `order`.
    pub fn per_pixel(order: u8) -> Self {
        let key_area = 1.0 / Cell::containing(0, order).keys().end as f64;
        Self { steps: Vec::new(), end: 0, key_area }
    }

    /// Adds a `pixel` that comes after all so far. The sky between them has no probability.
    pub fn add(&mut self, pixel: Cell, density: f64) -> Result<()> {
        let (keys, order, index) = (pixel.keys(), pixel.order(), pixel.index());
        if !(0.0..f64::INFINITY).contains(&density) {
            return Err(invalid!(
                "the NESTED pixel {index} of order {order} has the value {density:e}; give each a number from 0 up"
            ));
        } else if keys.start < self.end {
            return Err(invalid!(
                "the NESTED pixel {index} of order {order} overlaps another; give each place one pixel"
            ));
        }
        self.extend_to(keys.start, 0.0);
        // Adding zero turns -0 into 0.
        self.extend_to(keys.end, density + 0.0);
        Ok(())
    }

    fn extend_to(&mut self, end: Key, density: f64) {
        if end > self.end && self.steps.last().is_none_or(|&(_, last)| last != density) {
            self.steps.push((self.end, density));
        }
        self.end = end;
    }

    /// The levels of the whole sky.
    pub fn into_levels(mut self) -> Result<CredibleMap> {
        self.extend_to(EVERY_KEY.end, 0.0);
        let Self { steps, key_area, .. } = self;
        let end_of = |step: usize| steps.get(step + 1).map_or(EVERY_KEY.end, |next| next.0);
        let mut densest_first = Vec::from_iter(0..steps.len());
        densest_first.sort_unstable_by(|&a, &b| steps[b].1.total_cmp(&steps[a].1));
        let (mut levels, mut total) = (vec![0.0; steps.len()], 0.0);
        let mut last_leap: &[usize] = &[];
        for tied in densest_first.chunk_by(|&a, &b| steps[a].1 == steps[b].1) {
            let keys: u64 = tied.iter().map(|&step| end_of(step) - steps[step].0).sum();
            let denser = total;
            total += steps[tied[0]].1 * (keys as f64 * key_area);
            if total - denser > LARGEST_SHORTFALL {
                last_leap = tied;
            }
            // Rounding must not leave any place out of the level 1.
            tied.iter().for_each(|&step| levels[step] = total.min(1.0));
        }
        // If those pixels take the total to its end, one bit tells them from the sky that adds nothing.
        if let (Some(&leap), Some(&faintest)) = (last_leap.last(), densest_first.last())
            && leap != faintest
            && levels[leap] == levels[faintest]
        {
            last_leap.iter().for_each(|&step| levels[step] = f64::next_down(levels[step]));
        }
        if (total - 1.0).abs() > LARGEST_ERROR_OF_TOTAL {
            return Err(invalid!(
                "its probabilities add up to {total:.4}; give a map whose total is 1"
            ));
        }
        let map = CredibleMap::of_steps(steps.iter().map(|step| step.0).zip(levels), EVERY_KEY.end);
        if map.levels.len() > MOST_STEPS {
            return Err(invalid!(
                "it has {} pixels that differ from their neighbours, and may have {MOST_STEPS}; \
                 give it as a multi-order map, or with an NSIDE of 1024",
                map.levels.len()
            ));
        }
        Ok(map)
    }
}

/// The credible levels of a range of keys.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "Unchecked")]
pub struct CredibleMap {
    /// Each level holds from its own edge until the next. The edges rise.
    edges: Vec<Key>,
    /// Infinity stands for a level that is not wanted.
    levels: Vec<f64>,
}

#[derive(Deserialize)]
struct Unchecked {
    edges: Vec<Key>,
    levels: Vec<f64>,
}

impl TryFrom<Unchecked> for CredibleMap {
    type Error = Error;

    fn try_from(Unchecked { edges, levels }: Unchecked) -> Result<Self> {
        let is_sound = edges.len() == levels.len() + 1
            && edges.is_sorted_by(|a, b| a < b)
            && edges[levels.len()] <= EVERY_KEY.end
            && levels.iter().all(|level| (0.0..=1.0).contains(level));
        is_sound.then_some(Self { edges, levels }).ok_or_else(|| invalid!("the map is damaged"))
    }
}

impl CredibleMap {
    fn of_steps(steps: impl Iterator<Item = (Key, f64)>, end: Key) -> Self {
        let (mut edges, mut levels) = (Vec::new(), Vec::new());
        for (start, level) in steps {
            if levels.last() != Some(&level) {
                edges.push(start);
                levels.push(level);
            }
        }
        edges.push(end);
        edges.shrink_to_fit();
        levels.shrink_to_fit();
        Self { edges, levels }
    }

    /// Only the places whose levels are no more than `most` and, if those have [too little](LARGEST_SHORTFALL)
    /// of the probability, the next ones. That never makes it the whole sky.
    pub(crate) fn up_to(&self, most: f64) -> Self {
        let (all, end) = (self.levels.iter().copied(), self.edges[self.levels.len()]);
        let highest = all.clone().fold(0.0, f64::max);
        let held = all.clone().filter(|&it| it <= most).fold(0.0, f64::max);
        let next = all.clone().filter(|&it| it > most).fold(highest, f64::min);
        // One piece of a large map does not know the levels of the others.
        let is_short =
            (self.edges[0]..end) == EVERY_KEY && (held == 0.0 || most - held > LARGEST_SHORTFALL);
        let most = if is_short && next < highest { next } else { most };
        let levels = all.map(|level| match level {
            _ if level > most => f64::INFINITY,
            _ if level.next_up() == highest => highest,
            _ => level,
        });
        Self::of_steps(self.edges.iter().copied().zip(levels), end)
    }

    /// The same places, in maps that have no more than so many `steps`.
    pub(crate) fn in_pieces(&self, steps: usize) -> impl Iterator<Item = Self> {
        self.levels.chunks(steps).enumerate().map(move |(number, levels)| Self {
            edges: self.edges[number * steps..][..=levels.len()].to_vec(),
            levels: levels.to_vec(),
        })
    }

    /// The steps that have any of `keys`.
    fn steps_of(&self, keys: Range<Key>) -> &[f64] {
        let first = self.edges[1..].partition_point(|&end| end <= keys.start);
        let starts = &self.edges[first..self.levels.len()];
        &self.levels[first..][..starts.partition_point(|&start| start < keys.end)]
    }

    pub(crate) fn level_at(&self, key: Key) -> Option<f64> {
        let step = self.edges.partition_point(|&edge| edge <= key).checked_sub(1)?;
        self.levels.get(step).copied().filter(|level| level.is_finite())
    }

    pub(crate) fn overlap(&self, cell: Cell) -> Overlap {
        let has_any = self.steps_of(cell.keys()).iter().any(|level| level.is_finite());
        if has_any { Overlap::Unsure } else { Overlap::None }
    }

    /// A key that has the lowest level.
    pub(crate) fn peak(&self) -> Option<Key> {
        let steps = self.levels.iter().zip(&self.edges);
        steps.min_by(|a, b| a.0.total_cmp(b.0)).map(|(_, &start)| start)
    }

    pub(crate) fn bytes(&self) -> usize {
        size_of_val(&*self.edges) + size_of_val(&*self.levels)
    }
}
