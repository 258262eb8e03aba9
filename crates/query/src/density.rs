//! Planning the count of right rows around each left row, from which a prior takes its density.
//!
//! Rows are counted in HEALPix pixels of a fixed order, and never in cells, for a split would then change
//! answers. A pixel may be larger than a cell. If only the number of its rows matters, the ledger counts the
//! segments that lie wholly in it, and the node counts the others. The same goes for the larger pixels
//! in which a sparse catalog is counted.

use std::sync::Arc;

use skyweave_ledger::Segment;
use skyweave_sky::{Cell, Prior};

use crate::{Plan, Side, Slice, Usage};

impl Plan {
    /// If the match counts rows, the area that holds the pixels of the left rows of `cell`, and the one
    /// that holds all the larger pixels that they may need.
    pub(crate) fn counted_areas(&self, cell: Cell) -> Option<[Cell; 2]> {
        let uncertainty = &self.task.binding().query.uncertainty;
        let (order, prior) = uncertainty.counted_order().zip(uncertainty.prior)?;
        let own = Cell::containing(cell.keys().start, cell.order().min(order));
        let (are_tested, mut widest) = (self.tests_right_rows(), own);
        for larger in own.ancestors().rev() {
            let is_last = || match (are_tested, Prior::LAST_TESTED) {
                (true, (order, rows)) => widest.order() <= order && self.surely_has(rows, widest),
                (false, _) => self.surely_has(Prior::ENOUGH_ROWS, widest),
            };
            if larger.order() < prior.coarsest_order() || is_last() {
                break;
            }
            widest = larger;
        }
        Some([own, widest])
    }

    fn tests_right_rows(&self) -> bool {
        self.task.filters(Side::Right).next().is_some()
    }

    fn surely_has(&self, least_rows: u64, area: Cell) -> bool {
        let (segments, mut rows) = (&self.sources[Side::Right as usize].segments, 0);
        segments.cut_overlapping(area).filter(|of| area.contains(of.cell)).any(|segment| {
            let slices = self.slices(Side::Right, [segment].into_iter(), |of| of.cell.keys());
            if slices.iter().any(|slice| slice.shown.is_none()) {
                rows += u64::from(segment.home_rows);
            }
            rows >= least_rows
        })
    }

    /// Adds to the `right` slices of `cell` what it takes to count the rows in its pixels, if the match does.
    pub(crate) fn add_counted_slices(&self, right: &mut Vec<Slice>, cell: Cell) {
        let Some(mut widening) = right.first().and_then(Slice::widening).cloned() else { return };
        let prior = self.task.binding().query.uncertainty.prior;
        let Some(([own, widest], prior)) = self.counted_areas(cell).zip(prior) else { return };
        let is_inside = |of: &Segment| of.log.is_none() && widest.contains(of.cell);
        let keys = |of: &Segment| if is_inside(of) { of.cell } else { widest }.keys();
        // The order of the smallest pixel whose count has a segment, if only its number of rows matters.
        let counted_from = |of: Cell| match own.contains(of) {
            true => Some(own.order()).filter(|&it| it == prior.order && !prior.looks_for_holes()),
            false if of.contains(own) => None,
            false => own.ancestors().rev().find(|larger| larger.contains(of)).map(Cell::order),
        };
        let (segments, usage) =
            (&self.sources[Side::Right as usize].segments, Some(Arc::new(Usage::Counted)));
        for segment in segments.overlapping(widest).filter(|segment| segment.home_rows > 0) {
            for slice in self.slices(Side::Right, [segment].into_iter(), keys) {
                let is_whole =
                    slice.shown.is_none() && is_inside(segment) && !self.tests_right_rows();
                match counted_from(segment.cell).filter(|_| is_whole) {
                    Some(order) => {
                        widening.rows_counted.resize(usize::from(own.order()) + 1, 0);
                        widening.rows_counted[usize::from(order)] += u64::from(segment.home_rows);
                    }
                    None => right.push(Slice { usage: usage.clone(), ..slice }),
                }
            }
        }
        widening.table_rows = self.count_right_rows();
        widening.counts_far_with_a_condition = true;
        right[0].usage = Some(Arc::new(Usage::Widened(widening)));
    }

    /// How many rows the right table has. This decides whether a match is refused, so it must not
    /// depend on how the rows have been merged into segments since. Only an upload's are added up.
    pub(crate) fn count_right_rows(&self) -> u64 {
        let right = &self.sources[Side::Right as usize];
        let each = right.segments.iter().filter(|segment| right.may_show(segment));
        right.most_rows.unwrap_or_else(|| each.map(|of| u64::from(of.committed_rows())).sum())
    }
}
