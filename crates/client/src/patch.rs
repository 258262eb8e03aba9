//! Sending the small batches of one patch of sky to the same gateway.
//!
//! A gateway stores concurrent small batches together. If they are neighbours, few queries have to
//! read their file, and few nodes are asked for their matches.
//! This is only a hint, for any gateway takes any batch.

use arrow::array::AsArray;
use arrow::compute::cast;
use arrow::datatypes::{DataType, Float64Type};
use skyweave_protocol::{GatewayMark, Hints};
use skyweave_sky::{Cell, Position};
use skyweave_store::batch_bytes;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Courier, Input};

/// A cell of this order is nearly a degree wide, and holds up to 17 of a camera's 189 detectors.
const ORDER: u8 = 6;

/// With fewer gateways, patches are twice as wide. Each would otherwise get several that lie apart.
const FEWEST_GATEWAYS_FOR_THAT: u64 = 8;

/// The part of the sky that a small batch begins in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Patch {
    pub(crate) cell: Cell,
    /// The gateway that its own has [passed it to](crate::detours).
    pub(crate) detour: Option<GatewayMark>,
}

/// What senders call the gateway at `address` when they speak of it to another.
pub(crate) fn mark_of(address: &str) -> GatewayMark {
    GatewayMark(xxh3_64_with_seed(address.as_bytes(), 0))
}

/// What a gateway is told of `input` before it reads a row. A part of a load is in no patch.
pub(crate) fn hints_of(input: &Input, is_a_part: bool) -> Hints {
    let batches = input.table.is_in_memory().then(|| input.table.read().ok()).flatten();
    let bytes = batches.into_iter().flatten().flatten().map(|rows| batch_bytes(&rows) as u64).sum();
    let patch = (!is_a_part).then(|| Patch::of(input)).flatten();
    Hints { bytes, patch: patch.map(|patch| patch.cell), ..Hints::default() }
}

impl Patch {
    pub(crate) fn at(cell: Cell) -> Self {
        Self { cell, detour: None }
    }

    /// None unless the table is small and in memory, and its first row has a position.
    fn of(Input { table, names }: &Input) -> Option<Self> {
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
        Some(Self::at(Cell::containing(key, ORDER)))
    }

    /// The gateway to try first, of those at these `addresses`. Senders agree on it without a word.
    ///
    /// Patches are dealt out like the squares of a lattice, so that neighbours never have the same.
    /// A visit waits for its fullest gateway, which a hash would often give several of its patches.
    pub(crate) fn first_of<'a>(self, addresses: impl Iterator<Item = &'a str>) -> &'a str {
        let mut addresses = Vec::from_iter(addresses);
        if let Some(detour) = self.detour
            && let Some(address) = addresses.iter().find(|address| mark_of(address) == detour)
        {
            return address;
        }
        addresses.sort_unstable();
        let count = addresses.len() as u64;
        let order = ORDER - u8::from(count < FEWEST_GATEWAYS_FOR_THAT);
        addresses[Cell::containing(self.cell.keys().start, order).dealt_among(addresses.len())]
    }

    /// The other gateways are tried by rising rank, so that they share the patches of one that is lost.
    pub(crate) fn rank_of(self, address: &str) -> u64 {
        xxh3_64_with_seed(address.as_bytes(), self.cell.keys().start)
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
        let [here, near, far] = [45.0, 45.01, 55.0].map(|ra| patch_of(50, Some(ra), 0.6).unwrap());
        assert_eq!(here, near);
        assert_ne!(here, far);
    }

    #[test]
    fn no_gateway_gets_much_more_than_its_share_of_a_visit() {
        for (gateways, most) in [(5, 85), (10, 40), (35, 20)] {
            let addresses = Vec::from_iter((0..gateways).map(|number| number.to_string()));
            for visit in 0..20 {
                let mut counts = std::collections::BTreeMap::<_, usize>::new();
                for detector in 0..196 {
                    let [across, up] =
                        [detector % 14, detector / 14].map(|of| f64::from(of) * 0.225);
                    let (ra, dec) =
                        (80.0 + f64::from(visit) * 0.7 + across, f64::from(visit) * 0.3 + up);
                    let patch = Patch::at(Cell::point(Position::new(ra, dec).unwrap().key()));
                    *counts
                        .entry(patch.first_of(addresses.iter().map(String::as_str)))
                        .or_default() += 1;
                }
                assert!(counts.values().all(|&count| count <= most), "{counts:?}");
            }
        }
    }

    #[test]
    fn a_batch_that_is_empty_or_large_or_begins_nowhere_has_no_patch() {
        let cases =
            [(0, Some(1.0), 1.0), (1000, Some(1.0), 1.0), (1, None, 1.0), (1, Some(1.0), 99.0)];
        assert_eq!(cases.map(|(rows, ra, dec)| patch_of(rows, ra, dec)), [None; 4]);
    }
}
