//! Matching a visit or an upload at a radius that is wider than the catalog's margin.
//!
//! No one node then has all the partners of a row near the edge of its cell. The left rows are the
//! fewer, so they are what moves: each is sent to every cell within reach, and matched there with home
//! rows only. So each pair arises once, in the home of its right row. Whatever depends on all of a
//! row's partners is decided where the answers [meet](Task::meet).

use std::collections::BTreeSet;
use std::sync::Arc;

use skyweave_error::Result;
use skyweave_ledger::{Segment, Snapshot};
use skyweave_sky::{Cell, Radius};

use crate::{
    Binding, Carried, Find, Keep, MOST_SPREAD_BYTES, Output, Plan, Pushdown, Query, Side, Source,
    Task,
};

/// With more left rows than this, each fetched segment serves so many that fetching costs little.
const MOST_ROWS: u64 = 1_000_000;

/// A round has at least so many left rows, however large their answers might be.
const LEAST_ROWS_OF_A_ROUND: u64 = 10_000;

impl Task {
    pub(crate) fn is_spread(&self) -> bool {
        self.binding().is_spread && self.binding().query.join.is_some()
    }

    /// What each cell is asked about the left rows that have been spread to it.
    pub fn spread(&self) -> Result<Arc<Self>> {
        let make = || {
            let mut binding = Binding { is_spread: true, ..self.binding().clone() };
            binding.query.region = None;
            if let Some(join) = binding.query.join.as_mut().filter(|join| !join.is_every_pair()) {
                // A row is unmatched only if no cell has a partner for it, so each must tell either way.
                if join.keep == Keep::Unmatched {
                    join.keep = Keep::Left;
                    if join.find != Find::Mutual {
                        join.find = Find::Nearest(std::num::NonZeroU16::MIN);
                    }
                }
                if std::mem::take(&mut binding.is_count) {
                    binding.query.columns.clear();
                }
            }
            self.varied(binding)
        };
        self.spread.get_or_init(make).clone()
    }
}

impl Plan {
    /// The reach of a match whose left rows had better be spread. None if the margin covers it, or
    /// if the left rows are a whole catalog.
    pub fn wide_radius(&self) -> Option<Radius> {
        let join = self.task.binding().query.join.as_ref().filter(|_| self.can_spread())?;
        match self.reach() {
            Some(reach) => Radius::from_arcsec(self.widened_spread(&reach)?.arcsec()).ok(),
            None => {
                Some(join.radius).filter(|radius| *radius > self.task.layout(Side::Right).margin)
            }
        }
    }

    pub(crate) fn can_spread(&self) -> bool {
        let Binding { query, is_of_batches, pushdown, .. } = self.task.binding();
        let Some(join) = &query.join else { return false };
        (*is_of_batches || matches!(query.left, Source::Upload(_)))
            && matches!(join.right, Source::Catalog(_))
            // A probability needs all of a row's candidates in one place.
            && query.uncertainty.prior.is_none()
            && join.keep != Keep::Exchanged
            && !self.task.binding().has_no_radius()
            // A statement works on each piece before any two could meet.
            && (pushdown.is_none() || join.is_every_pair())
    }

    /// `cells` in rounds, the left rows of each of which are to be spread together. None if they are
    /// to be matched where they are.
    pub fn rounds(&self, cells: &[Cell]) -> Option<Vec<Vec<Cell>>> {
        let query = &self.task.binding().query;
        let join = self.wide_radius().and(query.join.as_ref())?;
        let partners = if let Find::Nearest(k) = join.find { k.get().into() } else { 1 };
        let words = self.task.columns_carried().len() as u64 + partners * self.task.words_per_row();
        let most_rows = (MOST_SPREAD_BYTES as u64 / (32 * words)).max(LEAST_ROWS_OF_A_ROUND);
        let left = &self.sources[Side::Left as usize];
        let (mut rounds, mut room, mut all_rows) = (Vec::<Vec<Cell>>::new(), 0, 0);
        for &cell in cells {
            let each = self.left_segments(cell).map(|of| of.share_of(left.estimate_rows(of), cell));
            let rows: u64 = each.sum();
            match rounds.last_mut().filter(|_| rows <= room || join.find == Find::Mutual) {
                Some(round) => round.push(cell),
                None => {
                    rounds.push(vec![cell]);
                    room = most_rows;
                }
            }
            (room, all_rows) = (room.saturating_sub(rows), all_rows + rows);
        }
        // The rivals in a mutual match are the rows that are spread, so those must be all there are.
        let has_rivals = || query.region.is_none() && self.cells() == cells;
        (all_rows <= MOST_ROWS && (join.find != Find::Mutual || has_rivals())).then_some(rounds)
    }

    /// A search for the left rows, with the columns that they need to be [carried](Carried).
    pub fn left_rows(&self) -> Result<Self> {
        let Binding { query, layouts, is_of_batches, .. } = self.task.binding();
        let (batch, region) = (query.batch.clone(), query.region.clone());
        let columns = self.task.columns_carried().into_iter();
        let outputs = columns.map(|column| Output::Column(Side::Left, column)).collect();
        let task = Arc::new(Task::new(Binding {
            query: Query { batch, region, ..Query::search(query.left.clone()) },
            layouts: layouts[..1].to_vec(),
            is_of_batches: *is_of_batches,
            is_for_group: false,
            is_spread: true,
            is_count: false,
            pushdown: Some(Pushdown { outputs, ..Pushdown::default() }),
        })?);
        Ok(Self { task, tiling: self.tiling.clone(), sources: self.sources[..1].to_vec() })
    }

    /// The segments that a [search for the left rows](Self::left_rows) of `cells` would give, in order,
    /// if they are an upload's and it would give all their rows.
    pub fn whole_uploads(&self, cells: &[Cell]) -> Option<Vec<&Segment>> {
        let query = &self.task.binding().query;
        let is_plain = matches!(query.left, Source::Upload(_)) && query.region.is_none();
        (is_plain && cells.is_sorted_by_key(|cell| cell.keys().start)).then_some(())?;
        let whole = |&cell: &Cell| {
            let is_whole = move |it: &&Segment| it.cell == cell && it.home_rows == it.rows();
            let each = self.left_segments(cell).enumerate();
            each.map(move |(before, segment)| {
                Some(segment).filter(|it| before == 0 && is_whole(it))
            })
        };
        cells.iter().flat_map(whole).collect()
    }

    /// The plan for left rows that have been [spread](Carried::spread) from their `homes`.
    pub fn spread(&self, left: &Carried, homes: &[Cell]) -> Result<Self> {
        let mut right = self.sources[Side::Right as usize].clone();
        if let Some(radius) = self.wide_radius().filter(|_| right.segments.tail().len() > 0) {
            // A log segment at the far side of a cell is out of reach, so no survey has looked for it.
            let index = &right.segments;
            let logs = left.cells().into_iter().flat_map(|cell| index.tail_overlapping(cell));
            let near = homes.iter().flat_map(|&home| index.tail_near(home, radius.angle()));
            let [logs, near] =
                [BTreeSet::from_iter(logs.map(Segment::key)), near.map(Segment::key).collect()];
            logs.difference(&near).for_each(|&far| drop(right.segments.remove(far)));
        }
        let shapes = self.sources[Side::Left as usize].shapes.clone();
        let sources = vec![Snapshot { shapes, ..left.snapshot.clone() }, right];
        Ok(Self { task: self.task.spread()?, tiling: self.tiling.clone(), sources })
    }
}
