//! Dividing a count's probing rows into patches of sky, and choosing those that are worth a grid.
//!
//! A grid costs a few nanoseconds for each searched row, and then makes a search several times
//! cheaper than a sweep's. So it pays where the pairs are many beside the searched rows.
//! Listing pairs gains nothing from it: see journal/0233-counting-dense-fields.md.

use std::ops::ControlFlow;

use super::grid::{Grid, MOST_DEC_DEG, MOST_RADIANS};
use crate::reach::Reach;
use crate::window::{Window, seek};
use crate::{Angle, Cell, Key, Points, rows_in, with_vectors};

/// A patch is a cell of at least this order, and so under three degrees across.
const COARSEST_ORDER: u8 = 5;

/// A grid of about this many rows stays in the second-level cache.
const MOST_SEARCHED: usize = 16_384;

/// A count does not stop inside a patch. With this many rows on one spot, that takes under a second.
const MOST_PROBING: usize = 16_384;

/// Fewer probing rows than this do not pay for finding their patch.
const FEWEST_PROBING: usize = 64;

/// With this many searched rows for each pair that is expected, a grid and a sweep cost the same.
const MOST_SEARCHED_PER_PAIR: f64 = 16.0;

/// The patch that a join has come to.
pub(super) struct Patches<'a> {
    probing: Points<'a>,
    searched: Points<'a>,
    radius: Angle,
    /// The first probing row after this patch.
    end: usize,
    grid: Grid,
    has_grid: bool,
    rows: Vec<u32>,
}

impl<'a> Patches<'a> {
    pub(super) fn new(probing: Points<'a>, searched: Points<'a>, radius: Angle) -> Option<Self> {
        let may_pay = probing.keys.len() >= FEWEST_PROBING && radius.radians() <= MOST_RADIANS;
        let (end, grid, has_grid, rows) = Default::default();
        may_pay.then_some(Self { probing, searched, radius, end, grid, has_grid, rows })
    }

    /// Moves on to the patch of the probing `row`, and gives its end, with its grid if it has one.
    pub(super) fn move_to(&mut self, row: usize) -> (usize, Option<&Grid>) {
        if row >= self.end {
            self.has_grid = self.choose(row).is_some_and(|window| self.gather(window));
            if self.has_grid {
                let origin = self.probing.position(row);
                with_vectors(
                    #[inline(always)]
                    || self.grid.fill(self.searched, &self.rows, origin, self.radius),
                );
            }
        }
        (self.end, self.has_grid.then_some(&self.grid))
    }

    /// Ends the patch that begins at `row`. Gives the window of its partners, if a grid would pay.
    fn choose(&mut self, row: usize) -> Option<Window> {
        let (keys, reach) = (self.probing.keys, Reach::new(self.radius));
        self.end = keys.len().min(row + FEWEST_PROBING);
        // A cell that is twice as wide as the reach has three times its own rows in its margin.
        let orders = COARSEST_ORDER..=reach.deepest_wider_order().saturating_sub(1);
        let mut within = self.searched.keys;
        let cell = orders.map(|order| Cell::containing(keys[row], order)).find(|cell| {
            within = &within[rows_in(within, cell.keys())];
            within.len() <= MOST_SEARCHED
        })?;
        // Nothing here relies on the order of the probing rows.
        let count = keys[row..]
            .iter()
            .take(MOST_PROBING)
            .take_while(|key| cell.keys().contains(key))
            .count();
        if count < FEWEST_PROBING {
            return None;
        }
        self.end = row + count;
        let selected = self.probing.selected.map(|selected| &selected[row..self.end]);
        let count = selected.map_or(count, |selected| selected.iter().filter(|&&is| is).count());
        let is_flat =
            || self.probing.dec_deg[row..self.end].iter().all(|of| of.abs() < MOST_DEC_DEG);
        // A key's area is a third of π, divided by four for each order.
        let steps = self.radius.radians() * f64::from(1_u32 << Cell::DEEPEST_ORDER);
        let share_in_radius = 3.0 * steps * steps / keys_covered(within)?;
        let pays = count as f64 * share_in_radius * MOST_SEARCHED_PER_PAIR >= 1.0;
        reach.around(cell.into()).filter(|_| pays && is_flat())
    }

    /// Lists the selected rows in `window`, unless a crowd in its margin makes them too many.
    fn gather(&mut self, window: Window) -> bool {
        let Self { searched, rows, .. } = self;
        rows.clear();
        let first = seek(searched.keys, 0, window.low);
        let scanned = window.scan(searched.keys, first, &mut |row| {
            rows.push(row as u32);
            if rows.len() > 4 * MOST_SEARCHED {
                ControlFlow::Break(())
            } else {
                ControlFlow::Continue(())
            }
        });
        if let Some(selected) = searched.selected {
            rows.retain(|&row| selected[row as usize]);
        }
        scanned.is_continue()
    }
}

/// About how many keys the area has that sorted `keys` cover. At the edge of a field, that may be
/// far less than their cell, so it is judged by a middling eighth of them.
fn keys_covered(keys: &[Key]) -> Option<f64> {
    let last = keys.len().checked_sub(1)?;
    let mut spans: [Key; 8] = std::array::from_fn(|eighth| {
        keys[last * (eighth + 1) / 8].abs_diff(keys[last * eighth / 8])
    });
    spans.sort_unstable();
    Some(8.0 * (spans[4] as f64 + 1.0))
}
