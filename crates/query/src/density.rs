//! Planning the count of right rows around each left row, from which a prior takes its density.
//!
//! Rows are counted in HEALPix pixels of a fixed order, and never in cells, for a split would then change
//! answers. A pixel may be larger than a cell. If only the number of its rows matters, the ledger counts the
//! segments that lie wholly in it, and the node counts the others.

use std::sync::Arc;

use skyweave_ledger::Segment;
use skyweave_sky::{Cell, Crowding};

use crate::{Plan, Side, Slice, Usage};

impl Plan {
    /// Adds to the `right` slices of `cell` what it takes to count the rows in its pixels, if the match does.
    pub(crate) fn add_counted_slices(&self, right: &mut Vec<Slice>, cell: Cell) {
        let Some(order) = self.task.binding().query.uncertainty.counted_order() else { return };
        let Some(mut widening) = right.first().and_then(Slice::widening).cloned() else { return };
        let area = Cell::containing(cell.keys().start, cell.order().min(order));
        let keys = |of: &Segment| {
            if of.log.is_none() && area.contains(of.cell) { of.cell } else { area }.keys()
        };
        let prior = self.task.binding().query.uncertainty.prior;
        let is_one_count = area.order() == order
            && prior.is_some_and(|prior| !prior.looks_for_holes())
            && self.task.filters(Side::Right).next().is_none();
        let (segments, usage) =
            (&self.sources[Side::Right as usize].segments, Some(Arc::new(Usage::Counted)));
        for segment in segments.overlapping(area).filter(|segment| segment.home_rows > 0) {
            for slice in self.slices(Side::Right, [segment].into_iter(), keys) {
                let is_whole =
                    slice.shown.is_none() && segment.log.is_none() && area.contains(segment.cell);
                if is_one_count && is_whole {
                    widening.rows_counted += u64::from(segment.home_rows);
                } else {
                    right.push(Slice { usage: usage.clone(), ..slice });
                }
            }
        }
        widening.table_rows = self.count_right_rows(Crowding::MOST_ROWS_OF_TINY_FIELDS);
        right[0].usage = Some(Arc::new(Usage::Widened(widening)));
    }

    /// About how many right rows there are, or any number above `most` if they are more.
    fn count_right_rows(&self, most: u64) -> u64 {
        let (right, mut rows) = (&self.sources[Side::Right as usize], 0);
        for segment in right.segments.iter() {
            rows += right.estimate_rows(segment).min(segment.committed_rows().into());
            if rows > most {
                break;
            }
        }
        rows.min(right.most_rows.unwrap_or(rows))
    }
}
