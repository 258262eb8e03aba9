//! Which blocks, or which rows, a join could find anything in, judged by their keys alone.

use std::ops::ControlFlow;

use super::sweep::Sweep;
use crate::reach::Reach;
use crate::window::{Window, seek};
use crate::{Angle, Cell, Key, Points, are_in_order};

/// For each block, whether it may have a row within `radius` of a selected row of `probing`.
///
/// The keys of block `n` lie between `first_keys[n]` and `last_keys[n]`, and both lists are in order.
pub fn blocks_near(
    probing: Points<'_>,
    radius: Angle,
    first_keys: &[Key],
    last_keys: &[Key],
) -> Vec<bool> {
    if radius > Angle::WIDEST_WINDOW {
        return vec![true; first_keys.len()];
    }
    let reach = Reach::new(radius);
    let each = probing.selected_rows().map(|row| (probing.keys[row], reach));
    blocks_within_reach(each, first_keys, last_keys)
}

/// The same for `outliers`, each of which has a key and two distances of any size. If any of the
/// `probing` keys is within the first, the rows within the second count.
pub fn blocks_near_outliers(
    probing: &[Key],
    outliers: &[(Key, Angle, Angle)],
    first_keys: &[Key],
    last_keys: &[Key],
) -> Vec<bool> {
    match circles_of(outliers, probing) {
        Some(circles) => blocks_within_reach(circles.into_iter(), first_keys, last_keys),
        None => vec![true; first_keys.len()],
    }
}

/// Where rows are needed because of `outliers`. None if any of them reaches too far for windows of keys.
fn circles_of(outliers: &[(Key, Angle, Angle)], probing: &[Key]) -> Option<Vec<(Key, Reach)>> {
    let (mut sweep, is_sorted) =
        (Sweep::new(probing), outliers.is_empty() || are_in_order(probing));
    let is_of_concern = |&&(key, distance, _): &&(Key, Angle, Angle)| {
        !is_sorted
            || distance > Angle::WIDEST_WINDOW
            || sweep.candidates(key, Reach::new(distance), |_| ControlFlow::Break(())).is_break()
    };
    let circle = |&(key, _, radius): &(Key, Angle, Angle)| {
        (radius <= Angle::WIDEST_WINDOW).then(|| (key, Reach::new(radius)))
    };
    outliers.iter().filter(is_of_concern).map(circle).collect()
}

fn blocks_within_reach(
    circles: impl Iterator<Item = (Key, Reach)>,
    first_keys: &[Key],
    last_keys: &[Key],
) -> Vec<bool> {
    let (mut are_near, mut block) = (vec![false; first_keys.len()], 0);
    for (key, reach) in circles {
        let _ = reach.windows(key, |window| {
            block = seek(last_keys, block, window.low);
            mark(window, &first_keys[block..], &last_keys[block..], &mut are_near[block..]);
            ControlFlow::Continue(())
        });
    }
    are_near
}

/// The same, more roughly, for `sorted` keys that are too many to be tried one by one.
pub fn blocks_around(
    sorted: &[Key],
    radius: Angle,
    first_keys: &[Key],
    last_keys: &[Key],
) -> Vec<bool> {
    /// Marking the surroundings of so many cells costs far less than reading one block.
    const CELLS_PER_BLOCK: usize = 2;
    let cells_of = |order: u8| {
        let mut rest = sorted;
        std::iter::from_fn(move || {
            let cell = Cell::containing(*rest.first()?, order);
            rest = &rest[rest.partition_point(|&key| key < cell.keys().end)..];
            Some(cell)
        })
    };
    let are_few =
        |&order: &u8| cells_of(order).nth(4 + CELLS_PER_BLOCK * first_keys.len()).is_none();
    let order = (0..=Reach::new(radius).deepest_wider_order()).take_while(are_few).last();
    let mut are_near = vec![false; first_keys.len()];
    for cell in cells_of(order.unwrap_or(0)).flat_map(|cell| cell.surroundings(radius)) {
        mark(cell.into(), first_keys, last_keys, &mut are_near);
    }
    are_near
}

/// The rows of sorted `keys` that may be within `radius` of a selected row of `probing`, in order.
/// None if there are, or soon look like being, more than `most`.
pub fn rows_near(
    probing: Points<'_>,
    radius: Angle,
    keys: &[Key],
    most: usize,
) -> Option<Vec<u32>> {
    let (reach, mut sweep) = (Reach::new(radius), Sweep::new(keys));
    let mut rows = Vec::with_capacity(most.min(4 * probing.keys.len()));
    let (mut allowed, share) = (most / 4, most.div_ceil(probing.selected_rows().count().max(1)));
    for row in probing.selected_rows() {
        allowed = most.min(allowed + share);
        let add = |near: usize| {
            rows.push(near as u32);
            if rows.len() > allowed { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        };
        sweep.candidates(probing.keys[row], reach, add).continue_value()?;
    }
    // They come in long runs that are in order already, which this sort makes use of.
    rows.sort();
    rows.dedup();
    Some(rows)
}

/// Adds to some `rows` of sorted `keys` those that [outliers](blocks_near_outliers) call for, unless that
/// makes more than `most`.
pub fn with_rows_near_outliers(
    mut rows: Vec<u32>,
    probing: &[Key],
    outliers: &[(Key, Angle, Angle)],
    keys: &[Key],
    most: usize,
) -> Option<Vec<u32>> {
    let mut sweep = Sweep::new(keys);
    for (key, reach) in circles_of(outliers, probing)? {
        let add = |near: usize| {
            rows.push(near as u32);
            if rows.len() > most { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        };
        sweep.candidates(key, reach, add).continue_value()?;
    }
    rows.sort();
    rows.dedup();
    Some(rows)
}

fn mark(window: Window, first_keys: &[Key], last_keys: &[Key], are_near: &mut [bool]) {
    let start = seek(last_keys, 0, window.low);
    let end = start + seek(&first_keys[start..], 0, window.high + 1);
    if (1..=2).contains(&(end - start)) {
        return (are_near[start], are_near[end - 1]) = (true, true);
    }
    if !are_near[start..end].contains(&false) {
        return;
    }
    if window.low == window.high {
        return are_near[start..end].fill(true);
    }
    // A window across the edge of a large cell has far more keys between its corners than inside it.
    for half in window.halves() {
        mark(half, &first_keys[start..end], &last_keys[start..end], &mut are_near[start..end]);
    }
}
