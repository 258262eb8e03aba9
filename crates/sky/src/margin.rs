//! Which cells get a copy of a row, so that every match within the margin is local.

use std::ops::ControlFlow;

use crate::reach::Reach;
use crate::window::Window;
use crate::{Cell, Key, Radius, Tiling};

/// Every `(cell, row)` such that a row of `sorted` may be within `margin` of a cell of the tiling
/// other than its home, in order and each once. A cell with no rows of its own gets its margin too.
pub fn margin_copies(sorted: &[Key], tiling: &Tiling, margin: Radius) -> Vec<(Cell, usize)> {
    let reach = Reach::new(margin.angle());
    let mut copies = Vec::new();
    let mut home = Cell::containing(0, Cell::DEEPEST_ORDER);
    for (row, &key) in sorted.iter().enumerate() {
        if row == 0 || key >= home.keys().end {
            home = tiling.home(key);
        }
        let _ = reach.windows(key, |window| {
            if window.low < home.keys().start || window.high >= home.keys().end {
                cells_under(window, tiling, &mut |cell| {
                    if cell != home {
                        copies.push((cell, row));
                    }
                });
            }
            ControlFlow::Continue(())
        });
    }
    copies.sort_unstable();
    copies.dedup();
    copies
}

fn cells_under(window: Window, tiling: &Tiling, visit: &mut impl FnMut(Cell)) {
    let cell = tiling.home(window.low);
    if window.high < cell.keys().end {
        visit(cell);
    } else {
        window.halves().into_iter().for_each(|half| cells_under(half, tiling, visit));
    }
}
