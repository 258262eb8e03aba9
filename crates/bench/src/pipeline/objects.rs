//! Checking object ids against a replay of the batches in the order of their versions.

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use arrow::array::RecordBatch;
use arrow::datatypes::Int64Type;
use skyweave_client::Receipt;
use skyweave_error::{Error, Result};
use skyweave_synth::Spot;

use crate::digest::column;

/// The object of each of a batch's `spots`, as its receipt has it.
pub(super) fn objects_in(receipt: &Receipt, spots: &[Spot]) -> Result<Option<Vec<i64>>> {
    let rows = receipt.objects.as_ref().and_then(|objects| objects.rows.as_ref());
    rows.map(|rows| objects_of(std::slice::from_ref(rows), spots)).transpose()
}

/// The same, from `tables` of ids and objects.
pub(super) fn objects_of(tables: &[RecordBatch], spots: &[Spot]) -> Result<Vec<i64>> {
    let mut by_id = HashMap::new();
    for table in tables {
        let [ids, objects] = ["id", "object_id"].map(|name| column::<Int64Type>(table, name));
        by_id.extend(ids?.iter().copied().zip(objects?.iter().copied()));
    }
    let objects = spots.iter().map(|spot| by_id.get(&spot.id).copied());
    objects.collect::<Option<_>>().ok_or_else(|| Error::internal("a row came without its object"))
}

/// The objects of one field so far.
pub(super) struct Replay {
    /// Every pair of its detections within the radius, with their separation, by the first.
    pairs: Vec<(usize, usize, f64)>,
    /// Each detection that founded an object, with its id once a receipt has given that.
    founders: HashMap<usize, Option<i64>>,
}

impl Replay {
    pub(super) fn new(pairs: impl Iterator<Item = (usize, usize, f64)>) -> Self {
        let mut pairs = Vec::from_iter(pairs);
        pairs.sort_unstable_by_key(|pair| pair.0);
        Self { pairs, founders: HashMap::new() }
    }

    /// Takes the next batch, which has these `rows` of the field and may have been `given` objects.
    /// Says which ids it founded, unless a row has another object than it should.
    pub(super) fn take(&mut self, rows: Range<usize>, given: &[i64]) -> Option<Vec<i64>> {
        let [first, end] =
            [rows.start, rows.end].map(|row| self.pairs.partition_point(|of| of.0 < row));
        let mut open = self.pairs[first..end].to_vec();
        open.retain(|(_, other, _)| self.founders.contains_key(other));
        open.sort_by(|a, b| a.2.total_cmp(&b.2));
        let (mut paired, mut is_right) = (HashSet::new(), true);
        for (row, founder, _) in open {
            if !paired.contains(&row) && paired.insert(founder) {
                paired.insert(row);
                if let Some(&id) = given.get(row - rows.start) {
                    is_right &= *self.founders.entry(founder).or_default().get_or_insert(id) == id;
                }
            }
        }
        let new = rows.clone().filter(|row| !paired.contains(row));
        let new = Vec::from_iter(new.map(|row| (row, given.get(row - rows.start).copied())));
        self.founders.extend(new.iter().copied());
        is_right.then(|| new.into_iter().filter_map(|(_, id)| id).collect())
    }
}
