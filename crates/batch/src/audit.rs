//! Checking that a sender has cut its visit honestly, though nobody else sees the visit whole.
//!
//! Each node adds a hash for every margin copy that its home rows call for, and subtracts one for
//! every margin row that it was given. It also adds a hash of each home row's place in the batch.
//! Over the whole visit the margins cancel and leave the sum for places 0, 1, 2 and so on, unless a
//! row was left out, invented, altered or misnumbered. The hashes take a key that the sender
//! does not know, so it cannot make two lies cancel.

use arrow::array::{ArrayRef, AsArray, RecordBatch, UInt64Array};
use arrow::compute::take_arrays;
use arrow::datatypes::UInt64Type;
use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result};
use skyweave_ledger::{Fingerprint, Layout};
use skyweave_sky::{Cell, Tiling, margin_copies, rows_in};
use xxhash_rust::xxh3::xxh3_64_with_seed as hash;

use crate::{Noted, fingerprint};

/// A voucher travels to the sender and back, so a segment lists few of its rows as outliers.
const OUTLIERS_PER_SEGMENT: usize = 32;

/// What some segments add to the check of their visit.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Audit {
    /// The fingerprint of their home rows.
    pub fingerprint: Fingerprint,
    /// Their part of the sum that must come to [`Audit::balance_of`] the visit.
    pub balance: u64,
    /// What values their home rows have.
    pub seen: Noted,
}

impl Audit {
    /// The audit of a segment of `cell`, in a visit that was cut by `tiling`.
    pub fn of(
        rows: &RecordBatch,
        cell: Cell,
        layout: &Layout,
        tiling: &Tiling,
        key: u64,
    ) -> Result<Self> {
        let words = |column: usize| rows.column(column).as_primitive::<UInt64Type>().values();
        let (keys, places) = (words(layout.key()), words(layout.place()));
        let (columns, home) = (&rows.columns()[..layout.key()], rows_in(keys, cell.keys()));
        let hash_copies = |copies: Vec<(Cell, usize)>| {
            let chosen = UInt64Array::from_iter_values(copies.iter().map(|&(_, row)| row as u64));
            let seed = |&(to, row): &(Cell, usize)| {
                hash([to.keys().start, places[row]].map(u64::to_le_bytes).as_flattened(), !key)
            };
            let copied = take_arrays(columns, &chosen, None).map_err(Error::internal)?;
            // The items of lists take the key too, or a sender could find two lists with one hash.
            let seeds = copies.iter().map(seed).collect();
            Ok::<_, Error>(fingerprint::hash_from(&copied, seeds, key >> 1))
        };
        let owed = margin_copies(&keys[home.clone()], tiling, layout.margin);
        let owed = hash_copies(owed.into_iter().map(|(to, row)| (to, home.start + row)).collect())?;
        let given = hash_copies(
            (0..home.start).chain(home.end..keys.len()).map(|row| (cell, row)).collect(),
        )?;

        let at_home: Vec<ArrayRef> =
            columns.iter().map(|of| of.slice(home.start, home.len())).collect();
        let places = &places[home.clone()];
        Ok(Self {
            fingerprint: fingerprint::at_places(&at_home, layout.id, places.to_vec()),
            balance: hash_places(places.iter().copied(), key)
                .wrapping_add(owed)
                .wrapping_sub(given),
            seen: Noted::of(layout, &at_home, &keys[home], OUTLIERS_PER_SEGMENT)?,
        })
    }

    /// What the balances of an honest visit of so many `rows` add up to.
    pub fn balance_of(rows: u64, key: u64) -> u64 {
        hash_places(0..rows, key)
    }

    /// The audit of all these segments together.
    pub fn total(parts: &[Self]) -> Self {
        let width = parts.iter().map(|part| part.seen.columns.len()).max().unwrap_or(0);
        Self {
            fingerprint: parts.iter().map(|part| part.fingerprint).sum(),
            balance: parts.iter().map(|part| part.balance).fold(0, u64::wrapping_add),
            seen: Noted::of_all(width, parts.iter().map(|part| &part.seen)),
        }
    }
}

fn hash_places(places: impl Iterator<Item = u64>, key: u64) -> u64 {
    let scramble = |place: u64| hash(&hash(&place.to_le_bytes(), key).to_le_bytes(), key);
    places.map(scramble).fold(0, u64::wrapping_add)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{Float64Array, Int64Array, ListArray, NullArray};
    use arrow::buffer::OffsetBuffer;
    use arrow::datatypes::{DataType, Field};
    use skyweave_sky::Radius;

    use super::*;

    /// The balance of one margin row, which has a list of so many `nulls`.
    fn balance(nulls: usize, key: u64) -> u64 {
        let item = Field::new_list_field(DataType::Null, true).into();
        let (offsets, items) = (OffsetBuffer::from_lengths([nulls]), NullArray::new(nulls));
        let columns: [(_, ArrayRef); 6] = [
            ("id", Arc::new(Int64Array::from(vec![1]))),
            ("ra", Arc::new(Float64Array::from(vec![45.0]))),
            ("dec", Arc::new(Float64Array::from(vec![0.0]))),
            ("list", Arc::new(ListArray::new(item, offsets, Arc::new(items), None))),
            ("key", Arc::new(UInt64Array::from(vec![0]))),
            ("place", Arc::new(UInt64Array::from(vec![0]))),
        ];
        let rows = RecordBatch::try_from_iter(columns).unwrap();
        let schema = Arc::new(rows.schema().project(&[0, 1, 2, 3]).unwrap());
        let layout = Layout {
            schema,
            id: 0,
            ra: 1,
            dec: 2,
            margin: Radius::USUAL_MARGIN,
            motion: Default::default(),
        };
        Audit::of(&rows, Cell::new(0, 4).unwrap(), &layout, &Tiling::default(), key)
            .unwrap()
            .balance
    }

    #[test]
    fn lists_that_are_hashed_alike_without_the_key_cannot_stand_for_each_other_in_a_margin() {
        assert_eq!(balance(0, 0), balance(1, 0));
        assert_ne!(balance(0, 4711), balance(1, 4711));
    }
}
