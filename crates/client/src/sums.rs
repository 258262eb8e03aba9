//! Hashing a table that has no key: the key that it gets, and the keys that its parts would have got.
//!
//! Such a key is a sum over the rows. So it also shows whether a table that has grown includes an
//! earlier batch, and that takes no right to read.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZero;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Float64Array, RecordBatch, StringArray, UInt32Array};
use arrow::compute::{cast, is_not_null, nullif, take};
use arrow::datatypes::{DataType, Float64Type};
use arrow::error::ArrowError;
use futures::TryStreamExt;
use skyweave_batch::{convertible, hash_each_row, hash_in_any_order, stored_type};
use skyweave_error::{Error, Result};
use skyweave_protocol::KeyOfRows;
use tokio::task::spawn_blocking;

use crate::input::locate;
use crate::{Call, Input, Sky};

/// The sums of a table's hashes. They depend only on the values: not on the files that hold them, nor
/// on the order of the columns.
pub(crate) struct Sums {
    /// The sum of all the rows before some rows, among which is the first of each file.
    before: BTreeMap<u64, u64>,
    pub(crate) rows: u64,
    sum: u64,
    /// That of the numbers, such as an epoch, that are declared and so are stored with each row.
    declared: u64,
    /// The hashes of a few rows of each file, for a [`Look`](skyweave_ledger::Look).
    pub(crate) samples: Vec<u64>,
}

impl Sky {
    /// Hashes the rows. It notes the sums wherever one of the `earlier` batches would end if the table
    /// began with it, or begin if the table ended with it. For that, a file may first have to be counted.
    pub(crate) fn sums_of(
        &self,
        input: &Input,
        earlier: &[KeyOfRows],
        call: &mut Call,
    ) -> Result<Sums> {
        let rows = match input.table.rows() {
            None if !earlier.is_empty() && !input.table.is_in_several_files() => {
                Some(self.sums_of(input, &[], call)?.rows)
            }
            rows => rows,
        };
        let inputs = std::slice::from_ref(input);
        call.progress.restart(inputs);
        let from_end = earlier.iter().filter_map(|key| rows?.checked_sub(key.rows));
        let cuts = BTreeSet::from_iter(earlier.iter().map(|key| key.rows).chain(from_end));
        let hash = async |batch: RecordBatch| {
            spawn_blocking(move || hash_block(&batch)).await.map_err(Error::internal)?
        };
        let numbers = input.names.motion.numbers(&input.table.schema());
        let declared = numbers.into_iter().map(|(column, number)| {
            hash_in_any_order(&[
                Arc::new(StringArray::from(vec![column])),
                Arc::new(Float64Array::from(vec![number])),
            ])
        });
        let (before, declared) = (BTreeMap::from([(0, 0)]), declared.fold(0, u64::wrapping_add));
        let none = Sums { before, rows: 0, sum: 0, declared, samples: Vec::new() };
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        let blocks = input.rows(&call.progress).batches.map_ok(hash).try_buffered(cores);
        let add = async |mut sums: Sums, (hashes, samples): (Vec<u64>, Vec<u64>)| {
            sums.add(&hashes, &cuts);
            sums.samples.extend(samples);
            Ok(sums)
        };
        locate(self.0.runtime.wait(call, blocks.try_fold(none, add)), inputs)
    }
}

impl Sums {
    /// Adds the `hashes` of the next block's rows, and notes the sums at its end and at the `cuts`.
    fn add(&mut self, hashes: &[u64], cuts: &BTreeSet<u64>) {
        let (first, end) = (self.rows, self.rows + hashes.len() as u64);
        for &cut in cuts.range(first..end).chain([&end]) {
            let piece = &hashes[(self.rows - first) as usize..(cut - first) as usize];
            (self.rows, self.sum) = (cut, piece.iter().copied().fold(self.sum, u64::wrapping_add));
            self.before.insert(cut, self.sum);
        }
    }

    pub(crate) fn key_of_all(&self) -> KeyOfRows {
        KeyOfRows { rows: self.rows, hash: self.sum.wrapping_add(self.declared) }
    }

    /// The same as earlier releases made it, which left out what is declared.
    pub(crate) fn key_of_values(&self) -> KeyOfRows {
        KeyOfRows { rows: self.rows, hash: self.sum }
    }

    /// Each run of rows that may be all that a batch of so many `rows` lacks.
    pub(crate) fn runs_beyond(&self, rows: u64) -> impl Iterator<Item = std::ops::Range<u64>> {
        let more = self.rows.saturating_sub(rows);
        let runs = self.before.keys().map(move |&row| row..row + more);
        runs.filter(|run| !run.is_empty() && self.before.contains_key(&run.end))
    }

    /// Whether `key` was made from one run of these rows, or from all but one run.
    pub(crate) fn include(&self, key: KeyOfRows) -> bool {
        let sum_before = |row: u64| match row.checked_sub(self.rows) {
            Some(again) => Some(self.before.get(&again)?.wrapping_add(self.sum)),
            None => self.before.get(&row).copied(),
        };
        let wanted = key.hash.wrapping_sub(self.declared);
        let begins_it =
            |(row, sum): (&u64, &u64)| sum_before(row + key.rows) == Some(sum.wrapping_add(wanted));
        key.rows <= self.rows && self.before.iter().any(begins_it)
    }
}

/// The hash of each row of a block, and its samples. Those are its first row and its last, one of which
/// stays when a file grows, and the one with the least hash, which stays when it is put in another order.
fn hash_block(block: &RecordBatch) -> Result<(Vec<u64>, Vec<u64>)> {
    let (names, columns) = as_hashed(block)?;
    let mut hashes = hash_each_row(&columns);
    hashes.resize(block.num_rows(), 0);
    let Some(least) = (0..hashes.len()).min_by_key(|&row| hashes[row]) else {
        return Ok(Default::default());
    };
    let chosen = UInt32Array::from_iter_values([0, least, hashes.len() - 1].map(|row| row as u32));
    let mut samples = vec![0_u64; chosen.len()];
    // A table that has grown may have more columns or wider types, so nulls and types do not count.
    for (name, column) in names.into_iter().zip(columns) {
        let values = take(&column, &chosen, None).map_err(Error::internal)?;
        let name: ArrayRef = Arc::new(StringArray::from(vec![name; chosen.len()]));
        for values in whatever_their_type(values).map_err(Error::internal)? {
            let nulls = values.logical_nulls();
            for (row, hash) in hash_each_row(&[name.clone(), values]).into_iter().enumerate() {
                if nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row)) {
                    samples[row] = samples[row].wrapping_add(hash);
                }
            }
        }
    }
    Ok((hashes, samples))
}

/// The numbers among some `values` as doubles, even if they are text, and then the words.
fn whatever_their_type(values: ArrayRef) -> Result<Vec<ArrayRef>, ArrowError> {
    if !values.data_type().is_numeric() && !values.data_type().is_string() {
        return Ok(vec![values]);
    }
    let parsed = cast(&values, &DataType::Float64)?;
    let numbers = parsed.as_primitive::<Float64Type>();
    let numbers = numbers.unary_opt::<_, Float64Type>(|x| (!x.is_nan()).then_some(x));
    Ok(vec![Arc::new(numbers), nullif(&values, &is_not_null(&parsed)?)?])
}

pub(crate) fn hash_values(batch: &RecordBatch) -> Result<u64> {
    Ok(hash_in_any_order(&as_hashed(batch)?.1))
}

/// The names and the values of the columns. Keys that were made from these are in stores, so this must
/// never change.
fn as_hashed(batch: &RecordBatch) -> Result<(Vec<&str>, Vec<ArrayRef>)> {
    let mut named = Vec::from_iter(batch.schema_ref().fields().iter().zip(batch.columns()));
    named.sort_by_key(|(field, _)| field.name());
    // The gateway refuses a column that cannot be stored, and names it.
    let storable =
        named.into_iter().filter_map(|(field, of)| Some((field, of, stored_type(of.data_type())?)));
    let columns = storable.map(|(field, column, kind)| {
        Ok((field.name().as_str(), cast(&convertible(column)?, &kind).map_err(Error::internal)?))
    });
    columns.collect()
}
