//! Sending the small batches of one patch of sky to the same gateway.
//!
//! A gateway stores concurrent small batches together. If they are neighbours, their file lies on
//! the nodes of their cell, few queries have to read it, and few nodes are asked for their matches.
//! This is only a hint, for any gateway takes any batch.

use arrow::array::AsArray;
use arrow::compute::cast;
use arrow::datatypes::{DataType, Float64Type};
use skyweave_sky::{Cell, Position};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Courier, Input};

/// A cell of this order is nearly two degrees wide, so a camera's visit is shared among a few gateways.
const ORDER: u8 = 5;

/// The part of the sky that a small batch begins in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Patch(Cell);

impl Patch {
    /// None unless the table is small and in memory, and its first row has a position.
    pub(crate) fn of(Input { table, names }: &Input) -> Option<Self> {
        if table.rows()? >= Courier::LEAST_ROWS || !table.is_repeatable() || table.is_in_files() {
            return None;
        }
        let first = table.read().ok()?.next()?.ok()?;
        let degrees = |column: usize| {
            let value = cast(&first.column(column).slice(0, 1), &DataType::Float64).ok()?;
            value.as_primitive::<Float64Type>().iter().next()?
        };
        let [ra, dec] = names.positions(&table.schema())[..] else { return None };
        let key = Position::new(degrees(ra)?, degrees(dec)?).ok()?.key();
        Some(Self(Cell::containing(key, ORDER)))
    }

    /// Senders try the gateway of the lowest rank first. They agree on that without a word, and the
    /// loss of a gateway moves only its own patches.
    pub(crate) fn rank_of(self, address: &str) -> u64 {
        xxh3_64_with_seed(address.as_bytes(), self.0.keys().start)
    }
}
