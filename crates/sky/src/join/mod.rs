//! The join of two sets of rows that are sorted by key.
//!
//! It builds no index. Each row's key gives a small window of keys, a sweep finds the other side's
//! rows in it, and only those are measured. Where a crowd fills windows with rows that turn out
//! not to count, the join notices the waste and builds a tree, once the waste has paid for it.

mod blocks;
mod classes;
mod comparison;
mod grid;
mod nearest;
mod pairs;
mod patches;
mod sweep;
mod tree;
mod widened;

pub use blocks::{
    blocks_around, blocks_near, blocks_near_outliers, rows_near, with_rows_near_outliers,
};
pub use classes::{Classed, Classes};
pub use comparison::{Comparison, Leeway, Limit, When};
pub use nearest::{Nearest, Neighbour, RunRow, scaled};
pub use pairs::{Pairs, count_within, pairs_within};

/// A call gives up its core after measuring this many separations, which takes about a second. Rows
/// just outside the radius must all be measured, so a call may get that far without finding anything.
pub const MOST_MEASURED: usize = 1 << 26;
