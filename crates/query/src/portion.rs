//! What each cell of a plan will cost and who can answer it, with the dense ones divided.
//!
//! These are guesses. They decide who does what, and never what the answer is.

use std::time::Duration;

use skyweave_ledger::{Members, NodeId, Nodes, Segment};
use skyweave_sky::{Cell, Radius};

use crate::unit::ROWS_READ_PER_PROBE;
use crate::{Find, Plan, Side, Task};

/// Costs are in rows swept by the join, each of which takes about this long.
const NANOSECONDS_PER_SWEPT: u64 = 12;

/// Checksums pass this many rows in that time.
const ROWS_CHECKED_PER_SWEPT: u64 = 6;

/// Looking one row up in a much larger run costs as much as sweeping this many.
const SWEPT_PER_PROBE: u64 = 20;

/// Finding and measuring the candidates for one pair costs as much as sweeping this many.
const SWEPT_PER_PAIR: u64 = 4;

/// Opening a segment costs as much as sweeping this many.
const SWEPT_PER_SEGMENT: u64 = 50;

/// A look-up by id reads only indexes. They pass this many rows in the time that one is swept.
const ROWS_SKIPPED_PER_SWEPT: u64 = 100;

/// Asking one segment for one id costs as much as sweeping this many.
const SWEPT_PER_ID: u64 = 5;

/// A row of the answer costs one for each word in it. A column of text or lists counts as this many.
const WORDS_OF_A_VARYING_VALUE: usize = 4;

/// Each part of a cell checks its whole segments again, so that must stay a small share of its cost.
const LEAST_COST_PER_CHECKING: u64 = 8;

/// Less than this many of the least requests is done in a dozen milliseconds.
const LEAST_REQUESTS_DIVIDED: u64 = 12;

/// A node keeps in memory what it has fetched of a segment up to this size.
const MOST_BYTES_SHARED: u64 = 1 << 20;

/// Weighing this many cells takes a few milliseconds.
const MOST_CELLS_WEIGHED: usize = 4096;

/// With fewer requests than this for each that is under way at once, the last would finish alone.
const ROUNDS: u64 = 4;

/// A request costs a small gateway most of a millisecond, so more would make it the slowest part.
const MOST_REQUESTS: u64 = 384;

/// The left rows that are at home in one cell, which may be smaller than the tiling's.
#[derive(Clone, Debug)]
pub struct Portion {
    /// The cell.
    pub cell: Cell,
    /// About how much work it is, in rows swept.
    pub cost: u64,
    /// About how many words travel for it: of uploads, and of an answer that is sent or stored.
    pub words: u64,
    /// The nodes that have most of what it reads. None has anything of an upload.
    pub nodes: Nodes,
    /// How much of its cost each of its parts would bear in full.
    pub(crate) checking: u64,
}

impl Plan {
    /// The portion of the left rows in `cell`.
    fn portion(&self, cell: Cell, members: &Members) -> Portion {
        let join = self.task.binding().query.join.as_ref();
        // How many rows each node has in cut segments, and then in log segments.
        let mut rows_held: [Vec<(NodeId, u64)>; 2] = Default::default();
        let (mut checking, mut carried) = (0, 0_u64);
        let sought = self.task.ids_sought(Side::Left).map(|ids| ids as u64);
        let mut rows_in_cell = |side: Side, segment: &Segment, most_read: u64| {
            let rows = u64::from(segment.rows());
            checking += SWEPT_PER_SEGMENT
                + match sought.filter(|_| side == Side::Left) {
                    Some(ids) => rows / ROWS_SKIPPED_PER_SWEPT + rows.min(ids * SWEPT_PER_ID),
                    None => rows.min(most_read) / ROWS_CHECKED_PER_SWEPT,
                };
            if segment.holders.is_empty() {
                carried += segment.bytes / 8;
            }
            let rows_held = &mut rows_held[usize::from(segment.log.is_some())];
            // A node fetches a small segment once for all the cells that it serves.
            let is_shared = segment.log.is_none() && segment.bytes <= MOST_BYTES_SHARED;
            let rows = if is_shared { segment.share_of(rows, cell).max(1) } else { rows };
            for node in members.having(&segment.holders) {
                match rows_held.iter_mut().find(|(of, _)| *of == node) {
                    Some((_, held)) => *held += rows,
                    None => rows_held.push((node, rows)),
                }
            }
            let shown = self.sources[side as usize].estimate_rows(segment);
            segment.share_of(shown, cell)
        };
        let left: u64 =
            self.left_segments(cell).map(|of| rows_in_cell(Side::Left, of, u64::MAX)).sum();
        let share = |part: &Cell| left >> (2 * (part.order() - cell.order()));
        let left =
            if join.is_some() { left } else { self.task.focus(cell).iter().map(share).sum() };
        let left = sought.map_or(left, |ids| left.min(ids));
        let (mut swept, mut answered) = (0, left);
        if let Some(join) = join {
            let source = &self.sources[Side::Right as usize];
            let logs = source.segments.tail_overlapping(cell);
            let shown =
                source.segments.containing(cell).chain(logs).filter(|of| source.may_show(of));
            let right: u64 = shown
                .map(|of| rows_in_cell(Side::Right, of, left.max(1) * ROWS_READ_PER_PROBE as u64))
                .sum();
            let fewer = left.min(right);
            swept = (left + right).min(SWEPT_PER_PROBE * fewer);
            // Each row of the sparser side is taken to have a counterpart, besides those of chance.
            let by_chance = left as f64
                * right as f64
                * share_of_cell(self.task.binding().typical_radius(), cell);
            let pairs = fewer.saturating_add(by_chance as u64);
            answered = match join.find {
                Find::All => pairs,
                Find::Nearest(count) => pairs.min(left * u64::from(count.get())),
                Find::Mutual | Find::Best => pairs.min(left),
            };
            swept = swept.saturating_add(answered.saturating_mul(SWEPT_PER_PAIR));
        }
        // A log segment spans many cells, so its size says little about what must be fetched of it.
        let rows_held = rows_held.into_iter().find(|held| !held.is_empty()).unwrap_or_default();
        let most = rows_held.iter().map(|(_, held)| *held).max();
        let nodes = rows_held.iter().filter(|(_, held)| Some(*held) == most).map(|(node, _)| *node);
        let built = answered.saturating_mul(self.task.words_per_row());
        let cost = checking.saturating_add(swept).saturating_add(built);
        let words = carried.saturating_add(if self.task.binding().is_count { 0 } else { built });
        Portion { cell, cost, words, nodes: nodes.collect(), checking }
    }

    /// The left rows of `cells`, in portions none of which is much of the work for `width` at once.
    pub fn portions(
        &self,
        cells: &[Cell],
        width: usize,
        least_request_cost: u64,
        members: &Members,
    ) -> Vec<Portion> {
        let mut pending: Vec<_> = cells.iter().map(|&cell| self.portion(cell, members)).collect();
        let limit = (LEAST_REQUESTS_DIVIDED * least_request_cost).max(fair_cost(&pending, width));
        let region = self.task.binding().query.region.as_ref();
        let mut divided = Vec::new();
        while let Some(portion) = pending.pop() {
            let Portion { cell, cost, checking, .. } = portion;
            // Each left segment is a unit of its own already. A pile has many, and the children
            // of its cell would only be asked about all of them in vain.
            if cost <= limit.max(LEAST_COST_PER_CHECKING * checking)
                || cost / self.left_segments(cell).count().max(1) as u64 <= limit
                || cell.is_point()
                || self.task.layout(Side::Left).is_saved()
            {
                divided.push(portion);
                continue;
            }
            let children = cell.children().filter(|&of| region.is_none_or(|at| at.may_touch(of)));
            pending.extend(children.map(|child| self.portion(child, members)));
        }
        divided
    }

    /// What is left of `allowed` once one core has done all of it, unless that is too little or the
    /// cells are too many, or the region too costly, to tell quickly.
    pub fn time_left_of(&self, allowed: Duration, members: &Members) -> Option<Duration> {
        let binding = self.task.binding();
        if binding.query.has_costly_region() || binding.keeps_both() || binding.has_no_radius() {
            return None;
        }
        let mut cells = self.each_cell(|_| false);
        let spend =
            |left: Duration, cell| left.checked_sub(time_of(self.portion(cell, members).cost));
        let left = cells.by_ref().take(MOST_CELLS_WEIGHED).try_fold(allowed, spend)?;
        cells.next().is_none().then_some(left)
    }
}

impl Task {
    /// About how many words a row of the answer has.
    pub(crate) fn words_per_row(&self) -> u64 {
        let widths = self.schema().fields().iter().map(|of| of.data_type().primitive_width());
        let words = widths.map(|bytes| bytes.map_or(WORDS_OF_A_VARYING_VALUE, |of| of.div_ceil(8)));
        if self.binding().is_count { 1 } else { words.sum::<usize>().max(1) as u64 }
    }
}

/// The area of a circle of `radius`, as a share of that of `cell`.
pub(crate) fn share_of_cell(radius: Radius, cell: Cell) -> f64 {
    radius.angle().radians().powi(2) * 3.0 * 4_f64.powi(cell.order().into())
}

pub(crate) fn time_of(cost: u64) -> Duration {
    Duration::from_nanos(cost.saturating_mul(NANOSECONDS_PER_SWEPT))
}

/// What each request should cost, for `width` of them to be under way at once.
pub(crate) fn fair_cost(portions: &[Portion], width: usize) -> u64 {
    total_cost(portions) / (ROUNDS * width as u64).min(MOST_REQUESTS)
}

pub(crate) fn total_cost(portions: &[Portion]) -> u64 {
    portions.iter().fold(0, |total, portion| total.saturating_add(portion.cost))
}
