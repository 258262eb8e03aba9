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
pub(crate) struct Patch(pub(crate) Cell);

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

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{ArrayRef, Float32Array, RecordBatch};
    use skyweave_formats::Table;

    use super::*;

    fn patch_of(rows: usize, ra: Option<f32>, dec: f32) -> Option<Patch> {
        let column = |value| Arc::new(Float32Array::from(vec![value; rows])) as ArrayRef;
        let columns = [("DEC", column(Some(dec))), ("RA", column(ra))];
        let batch = RecordBatch::try_from_iter(columns).unwrap();
        Patch::of(&Table::from_batches(batch.schema(), vec![batch]).into())
    }

    #[test]
    fn neighbouring_batches_share_a_patch_and_distant_ones_do_not() {
        let [here, near, far] = [45.0, 45.1, 55.0].map(|ra| patch_of(50, Some(ra), 1.2).unwrap());
        assert_eq!(here, near);
        assert_ne!(here, far);
    }

    #[test]
    fn a_batch_that_is_empty_or_large_or_begins_nowhere_has_no_patch() {
        let cases =
            [(0, Some(1.0), 1.0), (1000, Some(1.0), 1.0), (1, None, 1.0), (1, Some(1.0), 99.0)];
        assert_eq!(cases.map(|(rows, ra, dec)| patch_of(rows, ra, dec)), [None; 4]);
    }
}
