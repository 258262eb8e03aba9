//! Which blocks of sorted rows a join could find anything in, given only their first and last keys.

use std::ops::ControlFlow;

use crate::reach::Reach;
use crate::window::Window;
use crate::{Angle, Key, Points};

/// For each block, whether it may have a row within `radius` of a selected row of `probing`.
///
/// The keys of block `n` lie between `first_keys[n]` and `last_keys[n]`, and both lists are in order.
pub fn blocks_near(
    probing: Points<'_>,
    radius: Angle,
    first_keys: &[Key],
    last_keys: &[Key],
) -> Vec<bool> {
    let (reach, mut are_near) = (Reach::new(radius), vec![false; first_keys.len()]);
    for row in probing.selected_rows() {
        let _ = reach.windows(probing.keys[row], |window| {
            mark(window, first_keys, last_keys, &mut are_near);
            ControlFlow::Continue(())
        });
    }
    are_near
}

fn mark(window: Window, first_keys: &[Key], last_keys: &[Key], are_near: &mut [bool]) {
    let start = last_keys.partition_point(|&key| key < window.low);
    let end = start + first_keys[start..].partition_point(|&key| key <= window.high);
    if !are_near[start..end].contains(&false) {
        return;
    }
    if end - start <= 2 || window.low == window.high {
        return are_near[start..end].fill(true);
    }
    // A window across the edge of a large cell has far more keys between its corners than inside it.
    for half in window.halves() {
        mark(half, &first_keys[start..end], &last_keys[start..end], &mut are_near[start..end]);
    }
}
