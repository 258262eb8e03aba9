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

/// The rows of `sorted` that [`margin_copies`] would give to `cell`.
/// No other cell is listed, of which a wide margin in a crowd has dozens for each row.
pub fn rows_near(sorted: &[Key], cell: Cell, margin: Radius) -> Vec<usize> {
    let reach = Reach::new(margin.angle());
    let look = |window| match touches(window, cell) {
        true => ControlFlow::Break(()),
        false => ControlFlow::Continue(()),
    };
    let (mut rows, mut first) = (Vec::new(), 0);
    for pile in sorted.chunk_by(|a, b| a == b) {
        if !cell.keys().contains(&pile[0]) && reach.windows(pile[0], look).is_break() {
            rows.extend(first..first + pile.len());
        }
        first += pile.len();
    }
    rows
}

fn touches(window: Window, cell: Cell) -> bool {
    let keys = cell.keys();
    if window.high < keys.start || window.low >= keys.end {
        return false;
    }
    keys.contains(&window.low)
        || keys.contains(&window.high)
        || window.halves().into_iter().any(|half| touches(half, cell))
}

fn cells_under(window: Window, tiling: &Tiling, visit: &mut impl FnMut(Cell)) {
    let cell = tiling.home(window.low);
    if window.high < cell.keys().end {
        visit(cell);
    } else {
        window.halves().into_iter().for_each(|half| cells_under(half, tiling, visit));
    }
}
