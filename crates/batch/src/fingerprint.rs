//! Hashing a batch by its values and their order, however it was chunked.
//!
//! Each row is hashed with its place as the seed, and the hashes are added up. Fingerprints are
//! kept in the ledger, so this must never change.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, UInt64Array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::take_arrays;
use arrow::datatypes::{ArrowPrimitiveType, DataType, Int64Type, UInt64Type};
use skyweave_error::{Error, Result};
use skyweave_ledger::{Fingerprint, Ids, Layout, Segment, Version};
use skyweave_sky::{Cell, rows_in, with_vectors};
use skyweave_store::fixed_values;
use xxhash_rust::xxh3::xxh3_64_with_seed as hash;

/// The fingerprint of rows that have stored types, of which the first is at `first_place`.
pub(crate) fn of(columns: &[ArrayRef], id: usize, first_place: u64) -> Fingerprint {
    at_places(columns, id, (first_place..).take(columns[id].len()).collect())
}

/// The same for rows that are at these `places`.
pub(crate) fn at_places(columns: &[ArrayRef], id: usize, places: Vec<u64>) -> Fingerprint {
    let (rows, hash) = (places.len() as u64, hash_from(columns, places, 0));
    let ids = range::<Int64Type>(&columns[id]).or_else(|| range::<UInt64Type>(&columns[id]));
    Fingerprint { rows, hash, ids: ids.unwrap_or(Ids::ANY) }
}

/// The fingerprint of the home rows of a segment of `cell` that are at these `places` of their batch.
/// If the segment has rows of several versions, only those of `version` count.
pub fn stored_fingerprint(
    rows: &RecordBatch,
    cell: Cell,
    layout: &Layout,
    version: Version,
    places: Range<u64>,
) -> Result<Fingerprint> {
    let words = |column: usize| rows.column(column).as_primitive::<UInt64Type>().values();
    let versions = (layout.version() < rows.num_columns()).then(|| words(layout.version()));
    let place_of = words(layout.place());
    let counts = |&row: &usize| {
        places.contains(&place_of[row]) && versions.is_none_or(|all| all[row] == version.0)
    };
    let chosen = Vec::from_iter(rows_in(words(layout.key()), cell.keys()).filter(counts));
    let indices = UInt64Array::from_iter_values(chosen.iter().map(|&row| row as u64));
    let columns = take_arrays(&rows.columns()[..layout.key()], &indices, None);
    let places = chosen.iter().map(|&row| place_of[row]).collect();
    Ok(at_places(&columns.map_err(Error::internal)?, layout.id, places))
}

/// What the home `rows` of `segment` add to the fingerprint of each of their batches, but for the ids.
pub fn stored_fingerprints(
    rows: &RecordBatch,
    segment: &Segment,
    layout: &Layout,
) -> BTreeMap<Version, Fingerprint> {
    let words = |column: usize| rows.column(column).as_primitive::<UInt64Type>().values();
    let versions = segment.has_version_column().then(|| words(layout.version()));
    let hashes = each_from(&rows.columns()[..layout.key()], words(layout.place()).to_vec(), 0);
    let mut sums = BTreeMap::<Version, Fingerprint>::new();
    for row in rows_in(words(layout.key()), segment.cell.keys()) {
        let version = versions.map_or(segment.versions.oldest, |all| Version(all[row]));
        let sum = sums.entry(version).or_default();
        (sum.rows, sum.hash) = (sum.rows + 1, sum.hash.wrapping_add(hashes[row]));
    }
    sums
}

fn range<T: ArrowPrimitiveType<Native: TryInto<i64>>>(ids: &ArrayRef) -> Option<Ids> {
    let ids = ids.as_primitive_opt::<T>()?.values().iter();
    Some(ids.map(|&id| Ids::only(id)).fold(Ids::NONE, Ids::spanning))
}

/// A hash of rows that is blind to their order. Those of a table's chunks add up to the table's.
pub fn hash_in_any_order(columns: &[ArrayRef]) -> u64 {
    hash_from(columns, vec![0; columns.first().map_or(0, |column| column.len())], 0)
}

/// The hashes of which that is the sum.
pub fn hash_each_row(columns: &[ArrayRef]) -> Vec<u64> {
    each_from(columns, vec![0; columns.first().map_or(0, |column| column.len())], 0)
}

pub(crate) fn hash_rows(columns: &[ArrayRef], first_place: u64) -> u64 {
    let rows = columns.first().map_or(0, |column| column.len());
    hash_from(columns, (first_place..).take(rows).collect(), 0)
}

/// The sum of the rows' hashes, each of which begins as one of `hashes`. The items of a list are
/// numbered from `first_item`, which is 0 in a fingerprint.
pub(crate) fn hash_from(columns: &[ArrayRef], hashes: Vec<u64>, first_item: u64) -> u64 {
    each_from(columns, hashes, first_item).into_iter().fold(0, u64::wrapping_add)
}

fn each_from(columns: &[ArrayRef], mut hashes: Vec<u64>, first_item: u64) -> Vec<u64> {
    let mut structures = 0;
    columns.iter().for_each(|column| mix(column, &mut hashes, &mut structures, first_item));
    hashes
}

/// Mixes each row's value into its hash. Whatever bytes lie under a null count for nothing.
///
/// `structures` counts the columns of structures so far, nested ones too. A null structure is hashed
/// as its column's number, which tells it from a null among its members or in any other column.
fn mix(column: &dyn Array, hashes: &mut [u64], structures: &mut u64, first_item: u64) {
    let mut null_bytes = Vec::new();
    let nulls = column.nulls().filter(|nulls| nulls.null_count() > 0);
    let before = nulls.map(|nulls| (nulls, hashes.to_vec()));
    match column.data_type() {
        DataType::Boolean => mix_flags(hashes, column.as_boolean().values()),
        DataType::Utf8 => {
            let texts = column.as_string::<i32>();
            mix_bytes(hashes, |row| texts.value(row))
        }
        DataType::Binary => mix_bytes(hashes, |row| column.as_binary::<i32>().value(row)),
        DataType::FixedSizeBinary(_) => {
            mix_bytes(hashes, |row| column.as_fixed_size_binary().value(row))
        }
        DataType::List(_) => {
            mix_lists(hashes, first_item, |row| column.as_list::<i32>().value(row))
        }
        DataType::FixedSizeList(..) => {
            mix_lists(hashes, first_item, |row| column.as_fixed_size_list().value(row))
        }
        DataType::Map(..) => {
            mix_lists(hashes, first_item, |row| Arc::new(column.as_map().value(row)))
        }
        DataType::Struct(_) => {
            *structures += 1;
            null_bytes.extend(structures.to_le_bytes());
            column
                .as_struct()
                .columns()
                .iter()
                .for_each(|field| mix(field, hashes, structures, first_item))
        }
        other => {
            // What is left is of fixed width, or has only nulls.
            let Some((width, values)) = other.primitive_width().zip(fixed_values(column)) else {
                return;
            };
            match width {
                1 => mix_words::<1>(hashes, values),
                2 => mix_words::<2>(hashes, values),
                4 => mix_words::<4>(hashes, values),
                8 => mix_words::<8>(hashes, values),
                _ => mix_bytes(hashes, |row| &values[row * width..][..width]),
            }
        }
    }
    if let Some((nulls, before)) = before {
        for row in (0..hashes.len()).filter(|&row| nulls.is_null(row)) {
            hashes[row] = hash(&null_bytes, !before[row]);
        }
    }
}

#[inline]
fn mix_bytes<Bytes: AsRef<[u8]>>(hashes: &mut [u64], value: impl Fn(usize) -> Bytes) {
    for (row, so_far) in hashes.iter_mut().enumerate() {
        *so_far = mixed(*so_far, value(row).as_ref());
    }
}

/// The same for values of one short width, of which the compiler can hash several at once.
fn mix_words<const WIDTH: usize>(hashes: &mut [u64], values: &[u8]) {
    with_vectors(
        #[inline(always)]
        || {
            for (so_far, value) in hashes.iter_mut().zip(values.as_chunks::<WIDTH>().0) {
                *so_far = mixed(*so_far, value);
            }
        },
    );
}

/// A flag is hashed as a byte.
fn mix_flags(hashes: &mut [u64], flags: &BooleanBuffer) {
    for (hashes, bits) in hashes.chunks_mut(64).zip(flags.bit_chunks().iter_padded()) {
        let mut bytes = [0; 64];
        (0..).zip(&mut bytes).for_each(|(bit, byte)| *byte = (bits >> bit) as u8 & 1);
        mix_words::<1>(hashes, &bytes);
    }
}

#[inline(always)]
fn mixed(so_far: u64, value: &[u8]) -> u64 {
    // Scrambling the seed first keeps a place and a value from cancelling, as in ids 0, 1, 2.
    hash(value, hash(&so_far.to_le_bytes(), 0))
}

fn mix_lists(hashes: &mut [u64], first_item: u64, items: impl Fn(usize) -> ArrayRef) {
    mix_bytes(hashes, |row| {
        let items = items(row);
        let numbers = (first_item..).take(items.len()).collect();
        hash_from(&[items], numbers, first_item).to_le_bytes()
    });
}

#[cfg(test)]
mod tests {
    use arrow::array::{
        BooleanArray, Float32Array, Int64Array, ListArray, StringArray, StructArray, UInt8Array,
        UInt32Array,
    };
    use arrow::compute::take;
    use arrow::datatypes::{Field, Int32Type};

    use super::*;

    fn columns() -> Vec<ArrayRef> {
        let lists = [Some(vec![Some(1), None]), Some(vec![None, Some(1)]), Some(Vec::new()), None];
        vec![
            Arc::new(Int64Array::from(vec![0, 1, 2, 3])),
            Arc::new(Float32Array::from(vec![Some(0.0), None, Some(1.5), Some(-0.0)])),
            Arc::new(StringArray::from(vec![Some("Vega"), Some(""), None, Some("Mira")])),
            Arc::new(BooleanArray::from(vec![Some(true), None, Some(false), None])),
            Arc::new(ListArray::from_iter_primitive::<Int32Type, _, _>(lists)),
        ]
    }

    #[test]
    fn a_fingerprint_never_changes() {
        let Fingerprint { rows, hash, .. } = of(&columns(), 0, 0);
        assert_eq!((rows, hash), (4, 1_246_305_866_951_932_527));
    }

    #[test]
    fn a_structure_that_is_never_null_has_the_fingerprint_of_its_members() {
        let field = |member: &ArrayRef| Field::new("member", member.data_type().clone(), true);
        let structure = StructArray::new(columns().iter().map(field).collect(), columns(), None);
        assert_eq!(of(&[Arc::new(structure)], 0, 0).hash, of(&columns(), 0, 0).hash);
    }

    #[test]
    fn flags_are_hashed_as_bytes_wherever_they_begin() {
        let flags = || (0..200_u32).map(|row| row.count_ones() % 3 == 1);
        let bytes = Arc::new(UInt8Array::from_iter_values(flags().map(u8::from))) as ArrayRef;
        let flags = Arc::new(BooleanArray::from(Vec::from_iter(flags()))) as ArrayRef;
        for (start, rows) in [(0, 200), (3, 64), (70, 129), (9, 0)] {
            let [flags, bytes] =
                [&flags, &bytes].map(|all| hash_rows(&[all.slice(start, rows)], 5));
            assert_eq!(flags, bytes);
        }
    }

    #[test]
    fn chunking_makes_no_difference() {
        let chunk = |start: usize, end: usize| {
            let slices: Vec<_> =
                columns().iter().map(|all| all.slice(start, end - start)).collect();
            of(&slices, 0, start as u64)
        };
        for cut in 0..=4 {
            let sum: Fingerprint = [chunk(0, cut), chunk(cut, 4)].into_iter().sum();
            assert_eq!((sum, sum.ids), (chunk(0, 4), Ids { least: 0, most: 3 }));
        }
    }

    #[test]
    fn exchanging_two_values_of_any_column_makes_a_difference() {
        for column in columns() {
            for order in [[1, 0, 2, 3], [0, 2, 1, 3], [0, 1, 3, 2], [3, 1, 2, 0]] {
                let exchanged = take(&column, &UInt32Array::from(order.to_vec()), None).unwrap();
                assert_ne!(
                    of(&[exchanged], 0, 0),
                    of(std::slice::from_ref(&column), 0, 0),
                    "{column:?}"
                );
            }
        }
    }

    #[test]
    fn what_lies_under_a_null_makes_no_difference() {
        let hiding = |value| -> ArrayRef {
            Arc::new(Int64Array::new(vec![1, value].into(), Some(vec![true, false].into())))
        };
        assert_eq!(of(&[hiding(5)], 0, 0), of(&[hiding(6)], 0, 0));
    }
}
