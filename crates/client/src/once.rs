//! Storing rows only if their catalog does not have them yet, by making their key from their values.
//!
//! Such a key is a sum over the rows. So it also shows whether a table that has grown includes an
//! earlier batch, and that takes no right to read.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZero;
use std::sync::Arc;

use arrow::array::{Float64Array, RecordBatch, StringArray};
use arrow::compute::cast;
use futures::{TryStreamExt, stream};
use skyweave_batch::{convertible, hash_in_any_order, stored_type};
use skyweave_error::{Error, Result};
use skyweave_protocol::{KeyOfRows, Receipt};
use tokio::task::spawn_blocking;

use crate::export::Shared;
use crate::input::locate;
use crate::{Batch, Call, Input, Sky};

/// A table is compared with the keys of so many of its catalog's latest batches.
const MOST_KEYS: u16 = 1000;

impl Sky {
    /// As [`Sky::ingest`], but a batch that has no key is a `Conflict` if its catalog has its
    /// rows already, or a part of them that can be recognised. This is for a job that may be run twice by mistake, and reads the table twice.
    ///
    /// Of several such calls at once, one stores the rows. The others get its receipt or a `Conflict`.
    pub fn ingest_once(&self, batch: Batch, call: Call) -> Result<Receipt> {
        let (batch, call) = self.keyed_by_rows(batch, call)?;
        self.ingest(batch, call)
    }

    /// The first half of that, which stores nothing. It gives back what is left of the `call`.
    pub fn keyed_by_rows(&self, mut batch: Batch, mut call: Call) -> Result<(Batch, Call)> {
        if batch.key.is_some() || batch.part.is_some() {
            return Ok((batch, call));
        }
        let table = batch.input.table.clone();
        batch.input.table = self.wait_for_copy(|| table.repeatable(), &mut call)?;
        let asked = self.0.session.recipient(&batch.catalog, MOST_KEYS, call.time_left());
        let mut known = self.0.runtime.wait(&mut call, asked)?;
        let version = known.as_ref().map(|known| known.version).unwrap_or_default();
        // A batch that replaces others is meant to have their rows.
        known.iter_mut().for_each(|it| it.latest_keys.retain(|key| !batch.replaces.contains(key)));
        let keys = known.iter().flat_map(|known| &known.latest_keys);
        let earlier = Vec::from_iter(keys.filter_map(|key| KeyOfRows::parse(key)));
        let sums = self.sums_of(&batch.input, &earlier, &mut call)?;
        // A table with no rows gets no such key, for it cannot be stored twice.
        let whole = sums.key_of_all();
        if whole.rows == 0 {
            return Ok((batch, call));
        }
        let replaced = StringArray::from_iter_values(BTreeSet::from_iter(&batch.replaces));
        let key = match batch.replaces.is_empty() {
            true => whole.to_string(),
            false => whole.instead_of(hash_in_any_order(&[Arc::new(replaced)])),
        };
        // If the whole batch is there, the gateway says so.
        let known = known.filter(|known| !known.latest_keys.contains(&key));
        batch.key_of_rows = Some((key, version));
        let Some(known) = known else { return Ok((batch, call)) };
        let call = Shared::new(call);
        let is_included =
            |key: &&String| KeyOfRows::parse(key).is_some_and(|key| sums.include(key));
        let included = known.latest_keys.iter().find(is_included);
        let included = included.map(|key| format!("some of these rows, with the key '{key}'"));
        let stored = self.stored_rows_of(&batch, &known, &call)?;
        if stored.is_some() && included.is_none() {
            self.check_is_no_rerun(&batch, call.part()?)?;
        }
        match stored.or(included) {
            None => Ok((batch, call.rest())),
            Some(rows) => Err(Error::Conflict(format!(
                "nothing was added, for catalog '{}' already has {rows}; send only the new files or \
                 rows, or name each earlier batch in replaces. To store those rows a second time, \
                 give them a new key",
                batch.catalog
            ))),
        }
    }

    /// Hashes the rows. It notes the sums wherever one of the `earlier` batches would end if the table
    /// began with it, or begin if the table ended with it. For that, a file may first have to be counted.
    fn sums_of(&self, input: &Input, earlier: &[KeyOfRows], call: &mut Call) -> Result<Sums> {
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
        let mut next_row = 0;
        let cut = |batch: RecordBatch| {
            let first = next_row;
            next_row += batch.num_rows() as u64;
            let inner = cuts.range(first..next_row).map(|row| (row - first) as usize);
            let edges = Vec::from_iter([0].into_iter().chain(inner).chain([batch.num_rows()]));
            let pieces = edges.array_windows().map(|&[from, to]| Ok(batch.slice(from, to - from)));
            stream::iter(Vec::from_iter(pieces))
        };
        let hash = async |batch: RecordBatch| {
            let hash = move || Ok((batch.num_rows() as u64, hash_values(&batch)?));
            spawn_blocking(hash).await.map_err(Error::internal)?
        };
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        let pieces = input.rows(&call.progress).batches.map_ok(cut).try_flatten();
        let hashes = pieces.map_ok(hash).try_buffered(cores).try_collect::<Vec<(u64, u64)>>();
        let (mut before, mut rows, mut sum) = (BTreeMap::from([(0, 0)]), 0, 0_u64);
        for (more, hash) in locate(self.0.runtime.wait(call, hashes), inputs)? {
            (rows, sum) = (rows + more, sum.wrapping_add(hash));
            before.insert(rows, sum);
        }
        let declared = input.names.motion.numbers(&input.table.schema()).into_iter().map(
            |(column, number)| {
                hash_in_any_order(&[
                    Arc::new(StringArray::from(vec![column])),
                    Arc::new(Float64Array::from(vec![number])),
                ])
            },
        );
        Ok(Sums { before, rows, sum, declared: declared.fold(0, u64::wrapping_add) })
    }
}

/// The sums of a table's hashes. They depend only on the values: not on the files that hold them, nor
/// on the order of the columns.
struct Sums {
    /// The sum of all the rows before some rows, among which is the first of each file.
    before: BTreeMap<u64, u64>,
    rows: u64,
    sum: u64,
    /// That of the numbers, such as an epoch, that are declared and so are stored with each row.
    declared: u64,
}

impl Sums {
    fn key_of_all(&self) -> KeyOfRows {
        KeyOfRows { rows: self.rows, hash: self.sum.wrapping_add(self.declared) }
    }

    /// Whether `key` was made from one run of these rows, or from all but one run.
    fn include(&self, key: KeyOfRows) -> bool {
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

/// Keys that were made from this are in stores, so it must never change.
pub(crate) fn hash_values(batch: &RecordBatch) -> Result<u64> {
    let mut named = Vec::from_iter(batch.schema_ref().fields().iter().zip(batch.columns()));
    named.sort_by_key(|(field, _)| field.name());
    // The gateway refuses a column that cannot be stored, and names it.
    let storable = named.into_iter().filter_map(|(_, of)| Some((of, stored_type(of.data_type())?)));
    let columns =
        storable.map(|(column, kind)| cast(&convertible(column)?, &kind).map_err(Error::internal));
    Ok(hash_in_any_order(&columns.collect::<Result<Vec<_>>>()?))
}
