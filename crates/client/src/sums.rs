//! Hashing a table that has no key: the key that it gets, and the keys that its parts would have got.
//!
//! Such a key is a sum over [the rows](crate::row_hashes). So it also shows whether a table that has
//! grown includes an earlier batch, and that takes no right to read.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::iter::zip;
use std::num::NonZero;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Float64Array, RecordBatch, StringArray, UInt32Array};
use arrow::compute::{cast, take};
use arrow::datatypes::{DataType, Float64Type, SchemaRef};
use futures::TryStreamExt;
use skyweave_batch::{hash_each_row, hash_in_any_order};
use skyweave_error::{Error, Result};
use skyweave_ledger::{Layout, Sketch};
use skyweave_protocol::KeyOfRows;
use tokio::task::spawn_blocking;

use crate::input::locate;
use crate::row_hashes::{Named, by_value, named_columns, roughly};
use crate::{Call, Input, Sky};

/// The keys of a catalog's latest batches that were made from their rows, and its columns.
#[derive(Clone, Copy, Default)]
pub(crate) struct Earlier<'a> {
    pub(crate) keys: &'a [KeyOfRows],
    pub(crate) layout: Option<&'a Layout>,
    /// A few hashes of some of those batches, by their keys.
    pub(crate) sketches: &'a [(String, Sketch)],
}

/// How rows are hashed. Up to release 0.5 a key depended on their types, and such keys are in stores.
#[derive(Clone)]
enum Hashing {
    ByValue,
    InOwnTypes,
    /// A file had its catalog's types, if it has others only because it has grown.
    InTypesOf(SchemaRef),
}

/// The sums of a table's hashes. They depend only on the values: not on the files that hold them, nor
/// on the order of the columns.
pub(crate) struct Sums {
    /// For each way of hashing, the sum of all the rows before some rows, among which are the first of
    /// each file and the table's end.
    before: Vec<BTreeMap<u64, u64>>,
    pub(crate) rows: u64,
    /// That of the numbers, such as an epoch, that are declared and so are stored with each row.
    declared: u64,
    /// The hashes of a few rows of each file, for a [`Look`](skyweave_ledger::Look).
    pub(crate) samples: Vec<u64>,
    pub(crate) sketch: Sketch,
    /// The hashes in the earlier batches' sketches that none of these rows has.
    absent: HashSet<u64>,
}

/// The hashes of a block's rows in each way, and its samples.
type Hashed = (Vec<Vec<u64>>, Vec<u64>);

impl Sky {
    /// Hashes the rows. It notes the sums wherever one of the `earlier` batches would end if the table
    /// began with it, or begin if the table ended with it. For that, a file may first have to be counted.
    pub(crate) fn sums_of(
        &self,
        input: &Input,
        earlier: Earlier<'_>,
        call: &mut Call,
    ) -> Result<Sums> {
        let rows = match input.table.rows() {
            None if !earlier.keys.is_empty() && !input.table.is_in_several_files() => {
                Some(self.sums_of(input, Earlier::default(), call)?.rows)
            }
            rows => rows,
        };
        let (inputs, schema) = (std::slice::from_ref(input), input.table.schema());
        call.progress.restart(inputs);
        let counts = earlier.keys.iter().map(|key| key.rows);
        let from_end = counts.clone().filter_map(|count| rows?.checked_sub(count));
        let cuts = BTreeSet::from_iter(counts.chain(from_end));
        let ways = earlier.ways_to_hash(&schema);
        let ra = input.names.positions(&schema).first().copied();
        let hash = async |batch: RecordBatch| {
            let ways = ways.clone();
            spawn_blocking(move || hash_block(&batch, &ways, ra)).await.map_err(Error::internal)?
        };
        let declared = input.names.motion.numbers(&schema).into_iter().map(|(column, number)| {
            hash_in_any_order(&[
                Arc::new(StringArray::from(vec![column])),
                Arc::new(Float64Array::from(vec![number])),
            ])
        });
        let none = Sums {
            before: vec![BTreeMap::from([(0, 0)]); ways.len()],
            rows: 0,
            declared: declared.fold(0, u64::wrapping_add),
            samples: Vec::new(),
            sketch: Sketch::default(),
            absent: earlier.sketches.iter().flat_map(|(_, it)| it.hashes()).copied().collect(),
        };
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        let blocks = input.rows(&call.progress).batches.map_ok(hash).try_buffered(cores);
        let add = async |mut sums: Sums, block: Hashed| {
            sums.add(block, &cuts);
            Ok(sums)
        };
        locate(self.0.runtime.wait(call, blocks.try_fold(none, add)), inputs)
    }
}

impl Earlier<'_> {
    /// The first makes the key of a table that has this `schema`, and any second made it in release 0.5.
    fn ways_to_hash(self, schema: &SchemaRef) -> Vec<Hashing> {
        let mut ways = vec![Hashing::ByValue];
        if let Some(Layout { schema: stored, .. }) = self.layout {
            let has_other_types = stored.fields().iter().any(|field| {
                schema
                    .field_with_name(field.name())
                    .is_ok_and(|it| it.data_type() != field.data_type())
            });
            ways.push(Hashing::InOwnTypes);
            let may_have_grown = has_other_types && !self.keys.is_empty();
            ways.extend(may_have_grown.then(|| Hashing::InTypesOf(stored.clone())));
        }
        ways
    }
}

impl Sums {
    /// Adds the next block's rows, and notes the sums at its end and at the `cuts`.
    fn add(&mut self, (hashes, samples): Hashed, cuts: &BTreeSet<u64>) {
        let (first, end) = (self.rows, self.rows + hashes[0].len() as u64);
        let stored = hashes[0].iter().map(|hash| hash.wrapping_add(self.declared));
        self.sketch.add(stored.clone());
        if !self.absent.is_empty() {
            stored.for_each(|hash| _ = self.absent.remove(&hash));
        }
        for (before, hashes) in zip(&mut self.before, hashes) {
            let (mut row, mut sum) = (first, before[&first]);
            for &cut in cuts.range(first..end).chain([&end]) {
                let piece = &hashes[(row - first) as usize..(cut - first) as usize];
                (row, sum) = (cut, piece.iter().copied().fold(sum, u64::wrapping_add));
                before.insert(cut, sum);
            }
        }
        self.rows = end;
        self.samples.extend(samples);
    }

    /// Adds some `stored` rows to a `sketch`, with the hashes that they would have among these.
    pub(crate) fn add_to_sketch(&self, sketch: &mut Sketch, stored: &RecordBatch) -> Result<()> {
        let hashes = by_value(&named_columns(stored)?, stored.num_rows())?;
        sketch.add(hashes.into_iter().map(|hash| hash.wrapping_add(self.declared)));
        Ok(())
    }

    pub(crate) fn key_of_all(&self) -> KeyOfRows {
        self.key_from(&self.before[0])
    }

    /// The key that release 0.5 gave these rows, if they were hashed for a catalog that may have it.
    pub(crate) fn former_key_of_all(&self) -> Option<KeyOfRows> {
        Some(self.key_from(self.before.get(1)?))
    }

    fn key_from(&self, before: &BTreeMap<u64, u64>) -> KeyOfRows {
        KeyOfRows { rows: self.rows, hash: before[&self.rows].wrapping_add(self.declared) }
    }

    /// Whether `key` was made from all these rows, with or without what is declared.
    pub(crate) fn are_all_of(&self, key: KeyOfRows) -> bool {
        let hashes = [key.hash, key.hash.wrapping_sub(self.declared)];
        key.rows == self.rows && self.before.iter().any(|it| hashes.contains(&it[&self.rows]))
    }

    /// Whether these rows have over seven eighths of the earlier batch that has this `sketch`, however they are mixed with others.
    pub(crate) fn have_most_of(&self, sketch: &Sketch) -> bool {
        let all = sketch.hashes();
        8 * all.iter().filter(|hash| self.absent.contains(hash)).count() < all.len()
    }

    /// Whether `key` was made from one run of these rows, or from all but one run.
    pub(crate) fn include(&self, key: KeyOfRows) -> bool {
        let wanted = key.hash.wrapping_sub(self.declared);
        let has_it = |before: &BTreeMap<u64, u64>| {
            let sum_before = |row: u64| match row.checked_sub(self.rows) {
                Some(again) => Some(before.get(&again)?.wrapping_add(before[&self.rows])),
                None => before.get(&row).copied(),
            };
            before
                .iter()
                .any(|(row, sum)| sum_before(row + key.rows) == Some(sum.wrapping_add(wanted)))
        };
        key.rows <= self.rows && self.before.iter().any(has_it)
    }
}

/// A block's samples are its first row and its last, one of which stays when a file grows, and the one
/// with the least `ra`, which stays when it is put in another order or another format.
fn hash_block(block: &RecordBatch, ways: &[Hashing], ra: Option<usize>) -> Result<Hashed> {
    let (columns, rows) = (named_columns(block)?, block.num_rows());
    let hashes = ways.iter().map(|way| way.hash(&columns, rows)).collect::<Result<Vec<_>>>()?;
    let ra = ra.and_then(|ra| cast(block.column(ra), &DataType::Float64).ok());
    let ra = ra.as_ref().map(|ra| ra.as_primitive::<Float64Type>().values());
    let rank = |&row: &usize| (ra.map(|ra| (ra[row] as f32).to_bits()), hashes[0][row]);
    let Some(least) = (0..rows).min_by_key(rank) else { return Ok((hashes, Vec::new())) };
    let chosen = UInt32Array::from_iter_values([0, least, rows - 1].map(|row| row as u32));
    let sampled = columns
        .iter()
        .map(|(name, values)| Ok((*name, take(values, &chosen, None).map_err(Error::internal)?)));
    Ok((hashes, roughly(&sampled.collect::<Result<Vec<_>>>()?, chosen.len())?))
}

impl Hashing {
    fn hash(&self, columns: &[Named<'_>], rows: usize) -> Result<Vec<u64>> {
        let stored = match self {
            Self::ByValue => return by_value(columns, rows),
            Self::InOwnTypes => None,
            Self::InTypesOf(stored) => Some(stored),
        };
        // A value that its catalog's type cannot hold is changed, but is in no row that had that type.
        let typed = |(name, values): &Named<'_>| -> ArrayRef {
            let field = stored.and_then(|stored| stored.field_with_name(name).ok());
            field.and_then(|it| cast(values, it.data_type()).ok()).unwrap_or_else(|| values.clone())
        };
        let mut hashes = hash_each_row(&Vec::from_iter(columns.iter().map(typed)));
        hashes.resize(rows, 0);
        Ok(hashes)
    }
}
