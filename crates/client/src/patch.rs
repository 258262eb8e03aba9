//! Sending the small batches of one patch of sky to the same gateway.
//!
//! A gateway stores concurrent small batches together. If they are neighbours, few queries have to
//! read their file, and few nodes are asked for their matches.
//! This is only a hint, for any gateway takes any batch.

use std::iter::once;

use arrow::array::{AsArray, Float64Array, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Float64Type};
use skyweave_protocol::Hints;
use skyweave_sky::{Cell, Position};
use skyweave_store::batch_bytes;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Courier, Input};

/// A cell of this order is nearly a degree wide, and holds up to 17 of a camera's 189 detectors.
const ORDER: u8 = 6;
const WIDTH_DEG: f64 = 0.92;

/// With fewer gateways, patches are twice as wide. Each would otherwise get several that lie apart.
const FEWEST_GATEWAYS_FOR_THAT: u64 = 8;

/// So many gateways may turn a patch away, and the next must take it.
const MOST_AVOIDED: usize = 2;

/// The part of the sky that a small batch is in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Patch {
    pub(crate) cell: Cell,
    /// The marks of the gateways that have [turned it away](crate::detours).
    avoided: [Option<u64>; MOST_AVOIDED],
}

/// A number that stands for the gateway at `address`.
pub(crate) fn mark_of(address: &str) -> u64 {
    xxh3_64_with_seed(address.as_bytes(), 0)
}

/// What a gateway is told of `input` before it reads a row. It has a patch only if it is small, is no
/// part of a load and is not in files, and its first row has a position.
pub(crate) fn hints_of(input: &Input, is_a_part: bool) -> Hints {
    let Input { table, names } = input;
    let is_small = !is_a_part && table.rows().is_some_and(|rows| rows < Courier::LEAST_ROWS);
    let may_have_patch = is_small && table.is_repeatable() && !table.is_in_files();
    let batches = (table.is_in_memory() || may_have_patch).then(|| table.read().ok()).flatten();
    let (mut batches, mut hints) = (batches.into_iter().flatten().flatten(), Hints::default());
    let Some(first) = batches.next() else { return hints };
    if may_have_patch {
        let middle = middle_of(&first, &names.positions(&table.schema()));
        hints.patch = middle.map(|middle| Cell::containing(middle.key(), ORDER));
    }
    if table.is_in_memory() {
        hints.bytes = once(first).chain(batches).map(|rows| batch_bytes(&rows) as u64).sum();
    }
    hints
}

/// The middle of `rows`, whose RA and declination are in these `columns`. It hardly moves from one visit
/// to the next, so a detector at a patch's edge keeps its gateway.
///
/// Rows that are wider than a patch are placed by the first. A broker's batches each span a field, and
/// would otherwise all go to one gateway.
fn middle_of(rows: &RecordBatch, columns: &[usize]) -> Option<Position> {
    let degrees = |&column: &usize| cast(rows.column(column), &DataType::Float64).ok();
    let [ra, dec] = <&[usize; 2]>::try_from(columns).ok()?.each_ref().map(degrees);
    let (ra, dec) = (ra?, dec?);
    let [ra, dec] = [&ra, &dec].map(|values| values.as_primitive::<Float64Type>());
    let (first_ra, first_dec) = (ra.iter().next()??, dec.iter().next()??);
    let first = Position::new(first_ra, first_dec).ok()?;
    let span = |values: &Float64Array, from: f64| {
        let offsets = values.iter().flatten().map(|value| value - from);
        let offsets = offsets.map(|offset| offset - 360.0 * (offset / 360.0).round());
        offsets
            .fold((0.0_f64, 0.0_f64), |(least, most), offset| (least.min(offset), most.max(offset)))
    };
    let ((west, east), (south, north)) = (span(ra, first_ra), span(dec, first_dec));
    let width = f64::max((east - west) * first_dec.to_radians().cos(), north - south);
    let middle = Position::new(first_ra + (west + east) / 2.0, first_dec + (south + north) / 2.0);
    Some(middle.ok().filter(|_| width <= WIDTH_DEG).unwrap_or(first))
}

impl Patch {
    pub(crate) fn at(cell: Cell) -> Self {
        Self { cell, avoided: [None; MOST_AVOIDED] }
    }

    /// Whether the gateway at `address` has turned it away.
    pub(crate) fn avoids(self, address: &str) -> bool {
        self.avoided.iter().flatten().any(|&mark| mark == mark_of(address))
    }

    /// The same once that gateway has turned it away, unless it has already, or too many have.
    pub(crate) fn without(mut self, address: &str) -> Option<Self> {
        let free = self.avoided.iter().position(Option::is_none);
        self.avoided[free.filter(|_| !self.avoids(address))?] = Some(mark_of(address));
        Some(self)
    }

    /// The gateway to try first, of those at these `addresses`. Senders agree on it without a word.
    ///
    /// Patches are dealt out like the squares of a lattice, so that neighbours never have the same.
    /// A visit waits for its fullest gateway, which a hash would often give several of its patches.
    pub(crate) fn first_of<'a>(self, addresses: impl Iterator<Item = &'a str>) -> &'a str {
        let mut addresses = Vec::from_iter(addresses);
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

    use arrow::array::{ArrayRef, Float32Array};
    use skyweave_formats::Table;

    use super::*;

    fn patch_at(ra: Vec<Option<f32>>, dec: f32) -> Option<Cell> {
        let column = |values| Arc::new(Float32Array::from(values)) as ArrayRef;
        let columns = [("DEC", column(vec![Some(dec); ra.len()])), ("RA", column(ra))];
        let batch = RecordBatch::try_from_iter(columns).unwrap();
        hints_of(&Table::from_batches(batch.schema(), vec![batch]).into(), false).patch
    }

    fn patch_of(rows: usize, ra: Option<f32>, dec: f32) -> Option<Cell> {
        patch_at(vec![ra; rows], dec)
    }

    #[test]
    fn a_detector_has_one_patch_whichever_row_is_first_and_a_wider_batch_that_of_its_first() {
        let of = |ra: &[f32]| patch_at(ra.iter().copied().map(Some).collect(), 0.6).unwrap();
        // At this declination, one patch reaches from RA 359.3 to 0.7.
        assert_ne!(of(&[359.25]), of(&[0.05]));
        assert_eq!([of(&[359.25, 0.05]), of(&[0.05, 359.25])], [of(&[0.05]); 2]);
        assert_eq!([of(&[10.0, 13.0]), of(&[13.0, 10.0])], [of(&[10.0]), of(&[13.0])]);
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
