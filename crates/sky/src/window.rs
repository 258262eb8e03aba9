//! Rectangles of keys, and how to find the rows inside one with no index but their sort order.
//!
//! Below its four bits of face, a key interleaves the bits of two coordinates, x and y. Masking
//! one of them out keeps the order of the other, so a rectangle is compared, moved and cut without
//! ever taking a key apart.

use std::ops::ControlFlow;

use crate::{Cell, Key, with_vectors};

/// The bits of a key that hold x.
pub(crate) const X: Key = 0x0155_5555_5555_5555;
/// The bits of a key that hold y.
pub(crate) const Y: Key = X << 1;

/// A window with no more rows than this between its corners is scanned a row at a time.
const FEW_ROWS: usize = 2;

/// Any other is scanned so many rows at a time, with vector instructions and no branch for a row.
const ROWS_AT_ONCE: usize = 32;

/// A scan that ends on this many rows outside its window cuts the window in two instead.
const MISSES_BEFORE_CUTTING: u32 = 16;

/// A rectangle inside one face, given by the keys of two corners, both included.
///
/// Every key of the rectangle lies between the corners' keys, but so do some others.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Window {
    pub(crate) low: Key,
    pub(crate) high: Key,
}

impl From<Cell> for Window {
    fn from(cell: Cell) -> Self {
        Self { low: cell.keys().start, high: cell.keys().end - 1 }
    }
}

impl Window {
    /// Whether a key between the corners' keys is in the rectangle.
    #[inline]
    fn holds(self, key: Key) -> bool {
        let within =
            |axis| ((self.low & axis) <= (key & axis)) & ((key & axis) <= (self.high & axis));
        within(X) & within(Y)
    }

    /// Whether two rectangles share a key.
    pub(crate) fn overlaps(self, other: Self) -> bool {
        let meet =
            |axis| self.low & axis <= other.high & axis && other.low & axis <= self.high & axis;
        meet(X) && meet(Y) && meet(!(X | Y))
    }

    /// Cuts a window of more than one key along the edge of the largest cell that it crosses.
    pub(crate) fn halves(self) -> [Self; 2] {
        let edge: Key = 1 << (self.low ^ self.high).ilog2();
        let below = (edge - 1) & if edge & X == 0 { Y } else { X };
        [
            Self { low: self.low, high: (self.high & !edge) | below },
            Self { low: (self.low | edge) & !below, high: self.high },
        ]
    }

    /// Visits the rows of sorted `keys` that are in the window, from `row` onwards.
    #[inline]
    pub(crate) fn scan(
        self,
        keys: &[Key],
        mut row: usize,
        visit: &mut impl FnMut(usize) -> ControlFlow<()>,
    ) -> ControlFlow<()> {
        if keys.get(row + FEW_ROWS).is_some_and(|&key| key <= self.high) {
            return self.scan_many(keys, row, visit);
        }
        while let Some(&key) = keys.get(row).filter(|&&key| key <= self.high) {
            if self.holds(key) {
                visit(row)?;
            }
            row += 1;
        }
        ControlFlow::Continue(())
    }

    #[inline(never)]
    fn scan_many(
        self,
        keys: &[Key],
        mut row: usize,
        visit: &mut impl FnMut(usize) -> ControlFlow<()>,
    ) -> ControlFlow<()> {
        loop {
            let some = &keys[row..keys.len().min(row + ROWS_AT_ONCE)];
            let mut held = match <&[Key; ROWS_AT_ONCE]>::try_from(some) {
                Ok(all) => with_vectors(
                    #[inline(always)]
                    || self.held_among(all),
                ),
                Err(_) => self.held_among(some),
            };
            let last_misses = held.leading_zeros();
            while held != 0 {
                visit(row + held.trailing_zeros() as usize)?;
                held &= held - 1;
            }
            row += some.len();
            if keys.get(row).is_none_or(|&key| key > self.high) {
                return ControlFlow::Continue(());
            }
            if last_misses >= MISSES_BEFORE_CUTTING {
                let scan = |half: Self| half.scan(keys, seek_forwards(keys, row, half.low), visit);
                return self.halves().into_iter().try_for_each(scan);
            }
        }
    }

    /// A bit for each of `keys` that is in the window. None of them is below its low corner.
    #[inline(always)]
    fn held_among(self, keys: &[Key]) -> u32 {
        let mut held = 0;
        for (bit, &key) in keys.iter().enumerate() {
            held |= u32::from((key <= self.high) & self.holds(key)) << bit;
        }
        held
    }
}

/// The first row of sorted `keys` that is not below `target`. It is quick when `hint` is near.
#[inline]
pub(crate) fn seek(keys: &[Key], hint: usize, target: Key) -> usize {
    if hint == 0 || keys[hint - 1] < target {
        return seek_forwards(keys, hint, target);
    }
    let (mut end, mut stride) = (hint - 1, 1);
    while stride <= end && keys[end - stride] >= target {
        end -= stride;
        stride *= 2;
    }
    let start = end.saturating_sub(stride);
    start + keys[start..end].partition_point(|&key| key < target)
}

#[inline]
fn seek_forwards(keys: &[Key], mut start: usize, target: Key) -> usize {
    // Most steps of a sweep are short, and counting has no branch to mispredict.
    if let Some(next) = keys[start..].first_chunk::<8>()
        && next[7] >= target
    {
        return start + next.iter().filter(|&&key| key < target).count();
    }
    let mut stride = 8;
    while keys.get(start + stride).is_some_and(|&key| key < target) {
        start += stride;
        stride *= 2;
    }
    let end = keys.len().min(start + stride);
    start + keys[start..end].partition_point(|&key| key < target)
}
