//! Choosing the blocks of a segment that a run reads, so that a read costs about what it returns.

use std::ops::Range;
use std::sync::Arc;

use arrow::buffer::BooleanBuffer;
use skyweave_error::Result;
use skyweave_sky::join::{blocks_around, blocks_near, blocks_near_outliers};
use skyweave_sky::{Angle, Key, Points, Region, are_in_order};
use skyweave_store::{BLOCK_ROWS, Outline, STRIP_ROWS, Selection};

use crate::reach::Widening;
use crate::sieve::Sifted;
use crate::{Segments, Side, Slice, Task};

/// Finding the blocks near one row costs about as much as checking this many rows of a segment.
const ROWS_PER_PROBE: usize = 64;

/// Which blocks of a slice's segment are wanted.
pub(super) struct Choice {
    keys: Arc<Outline>,
    are_wanted: Vec<bool>,
    /// If a filter looks up ids, the only rows that can pass it.
    rows: Option<Vec<u32>>,
}

impl Choice {
    /// The blocks that may have rows of `slice` which pass the filters of `side`. None if the segment
    /// is to be read whole.
    pub(super) fn of(
        task: &Task,
        side: Side,
        slice: &Slice,
        segments: &dyn Segments,
    ) -> Result<Option<Self>> {
        let layout = task.layout(side);
        if layout.is_saved() || !slice.has_blocks_to_choose() {
            return Ok(None);
        }
        let keys = slice.stored(layout.key(), layout).map(|it| segments.outline(slice.segment, it));
        let Some(keys) = keys.transpose()?.flatten() else { return Ok(None) };
        let Range { start, end } = slice.rows;
        let in_rows = start as usize / BLOCK_ROWS..(end as usize).div_ceil(BLOCK_ROWS);
        let mut are_wanted = Vec::from_iter((0..keys.least.len()).map(|block| {
            let in_keys =
                keys.least[block] < slice.keys.end && keys.greatest[block] >= slice.keys.start;
            in_keys && in_rows.contains(&block)
        }));
        let (mut rows, has_evolved) = (None, slice.places.is_some());
        for filter in task.filters(side) {
            let inputs = filter.columns.iter().map(|&it| slice.stored(it, layout)).collect();
            let (segment, id) = (slice.segment, slice.stored(layout.id, layout));
            let found = filter
                .sieve()
                .narrow(&mut are_wanted, &Sifted { segments, segment, inputs, id, has_evolved })?;
            rows = rows.into_iter().chain(found).min_by_key(Vec::len);
        }
        Ok(Some(Self { keys, are_wanted, rows }))
    }

    /// Only those that may have a row in `region`. A costly one is left for the test of rows, which
    /// can be stopped.
    pub(super) fn within(mut self, region: Option<&Region>) -> Self {
        if let Some(region) = region.filter(|region| !region.is_costly()) {
            let are_touched = region.blocks_touched(&self.keys.least, &self.keys.greatest);
            self.are_wanted.iter_mut().zip(are_touched).for_each(|(wanted, is)| *wanted &= is);
        }
        self
    }

    /// Those of them that may have a row within `radius` of `probing`, unless it has too many rows for
    /// that to be worth working out.
    pub(super) fn near(&self, probing: Points<'_>, radius: Angle) -> Option<Arc<[u32]>> {
        let Outline { rows, least, greatest, .. } = &*self.keys;
        probing.selected_rows().nth(rows / ROWS_PER_PROBE).is_none().then(|| {
            let are_near = blocks_near(probing, radius, least, greatest);
            numbers_of(are_near.iter().zip(&self.are_wanted).map(|(near, wanted)| near & wanted))
        })
    }

    /// The same for rows that move or have errors. Those cost more to read, so this is worth working out
    /// for any number of probing rows, though more roughly.
    pub(super) fn in_reach(&self, probing: Points<'_>, widening: &Widening) -> Option<Arc<[u32]>> {
        let (Outline { least, greatest, .. }, usual) = (&*self.keys, widening.usual);
        let roughly = || {
            // The effort goes by the number of blocks, so those that are not wanted are left out.
            let start = self.are_wanted.iter().position(|&is| is)?;
            let span = start..self.are_wanted.iter().rposition(|&is| is)? + 1;
            let around = || {
                let some =
                    blocks_around(probing.keys, usual, &least[span.clone()], &greatest[span]);
                numbers_of(std::iter::repeat_n(false, start).chain(some))
            };
            (!self.is_mostly_among(probing.keys) && are_in_order(probing.keys)).then(around)
        };
        let near = (usual <= Angle::WIDEST_WINDOW)
            .then(|| self.near(probing, usual).or_else(roughly))??;
        let mut are_near = blocks_near_outliers(probing.keys, &widening.outliers, least, greatest);
        near.iter().for_each(|&block| are_near[block as usize] = true);
        Some(numbers_of(are_near.iter().zip(&self.are_wanted).map(|(near, wanted)| near & wanted)))
    }

    /// The parts of them whose keys may be within `radius` of `probing`, or be wanted for `outliers`.
    pub(super) fn keys_near(
        &self,
        probing: Points<'_>,
        radius: Angle,
        outliers: &[(Key, Angle, Angle)],
    ) -> Selection {
        let near = |first: &[Key], last: &[Key], parts_per_block: usize| {
            let mut are_near = blocks_near(probing, radius, first, last);
            if !outliers.is_empty() {
                let more = blocks_near_outliers(probing.keys, outliers, first, last);
                are_near.iter_mut().zip(more).for_each(|(near, is)| *near |= is);
            }
            let blocks = are_near.chunks_mut(parts_per_block).zip(&self.are_wanted);
            blocks.filter(|(_, is_wanted)| !**is_wanted).for_each(|(parts, _)| parts.fill(false));
            let bits = BooleanBuffer::collect_bool(are_near.len(), |part| are_near[part]);
            let mut numbers = bits.set_indices_u32();
            (0..bits.count_set_bits()).map(|_| numbers.next().unwrap_or_default()).collect()
        };
        match &self.keys.strip_edges {
            Some(edges) => Selection::Strips(near(
                &edges[..edges.len() - 1],
                &edges[1..],
                BLOCK_ROWS / STRIP_ROWS,
            )),
            None => Selection::Blocks(near(&self.keys.least, &self.keys.greatest, 1)),
        }
    }

    /// Whether most of the wanted blocks lie between the first and the last of some `keys`.
    fn is_mostly_among(&self, keys: &[Key]) -> bool {
        let Outline { least, greatest, .. } = &*self.keys;
        let wanted = (0..least.len()).filter(|&block| self.are_wanted[block]);
        let is_among =
            |&block: &usize| keys.first() <= least.get(block) && greatest.get(block) <= keys.last();
        2 * wanted.clone().filter(is_among).count() > wanted.count()
    }

    /// Whether reading so many blocks costs less than reading the whole, which copies no plain numbers.
    pub(super) fn are_few(&self, blocks: usize) -> bool {
        2 * blocks <= self.are_wanted.len()
    }

    /// The wanted rows if a look-up has found that they are few, or else the [blocks](Self::blocks).
    pub(super) fn part(&self) -> Option<Selection> {
        let few = self.rows.as_ref().filter(|rows| ROWS_PER_PROBE * rows.len() <= self.keys.rows);
        let is_wanted = |row: &u32| self.are_wanted[*row as usize / BLOCK_ROWS];
        let rows =
            few.map(|rows| Selection::Rows(rows.iter().copied().filter(is_wanted).collect()));
        rows.or_else(|| self.blocks())
    }

    /// The wanted blocks, if they are few.
    pub(super) fn blocks(&self) -> Option<Selection> {
        let blocks = numbers_of(self.are_wanted.iter().copied());
        self.are_few(blocks.len()).then_some(Selection::Blocks(blocks))
    }
}

fn numbers_of(are_wanted: impl Iterator<Item = bool>) -> Arc<[u32]> {
    (0..).zip(are_wanted).filter_map(|(block, is)| is.then_some(block)).collect()
}
