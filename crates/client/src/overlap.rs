//! Refuses a folder that comes without a key, if its catalog has some of its files already.
//!
//! A key that is made from all the rows cannot show that, for one more file makes it another. So the
//! first rows of each file are looked for in the catalog, whatever batch may have brought them.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, AsArray, Float64Array, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{Field, Float64Type};
use skyweave_batch::{Intake, Purpose, convertible, hash_in_any_order};
use skyweave_error::{Error, Result};
use skyweave_ledger::Layout;
use skyweave_query::{Query, Source};
use skyweave_sky::{Key, Position, Region, keys_of};

use crate::export::Shared;
use crate::{Batch, Call, Input, Sky, on_own_thread};

/// Rows that begin with so many of the catalog's are taken to have been stored.
const LEADING_ROWS: usize = 3;

const SAMPLES_PER_SEARCH: usize = 2000;

const PAUSE: Duration = Duration::from_millis(200);

/// The first rows of a file, or of a further block of a large one.
struct Sample {
    first_row: u64,
    keys: Vec<Key>,
    hashes: Vec<u64>,
}

impl Sky {
    /// Gives what is left of the `call`, unless the `batch` would store a file for a second time.
    pub(crate) fn check_no_file_is_stored(
        &self,
        batch: &Batch,
        key: &str,
        call: Call,
    ) -> Result<Call> {
        let Batch { catalog, input, replaces, .. } = batch;
        if !input.table.is_in_several_files() || !replaces.is_empty() {
            return Ok(call);
        }
        let call = Shared::new(call);
        let look = || {
            let Some(row) = self.first_stored_row(catalog, input, &call)? else { return Ok(None) };
            // If the whole batch is there, the gateway says under which key.
            Ok(self.receipt(catalog, key, call.part()?)?.is_none().then_some(row))
        };
        // A query soon gives up, but these are part of a write, which waits for its timeout.
        let mut found = look();
        while matches!(found, Err(Error::Unavailable(_))) && call.part()?.time_left() > Some(PAUSE)
        {
            std::thread::sleep(PAUSE);
            found = look();
        }
        match found {
            Ok(Some(row)) => Err(Error::Conflict(format!(
                "nothing was added, for catalog '{catalog}' already has the rows that begin at \
                     {}; send only the new files, or name the earlier batch in replaces. To store \
                     those rows a second time, give them a new key",
                input.table.locate(row)
            ))),
            // A token may have the right to ingest and not to read.
            Ok(_) | Err(Error::Denied(_) | Error::NotFound(_)) => Ok(call.rest()),
            Err(error) => Err(error),
        }
    }

    fn first_stored_row(&self, catalog: &str, input: &Input, call: &Shared) -> Result<Option<u64>> {
        let known =
            self.catalogs_for_a_batch(call.part()?)?.into_iter().find(|each| each.name == catalog);
        let (Some(known), input) = (known, input.clone()) else { return Ok(None) };
        let (columns, samples) =
            on_own_thread("samples", call.part()?, move || samples_of(&input, &known.layout))?;
        for samples in samples.chunks(SAMPLES_PER_SEARCH) {
            let keys = samples.iter().flat_map(|sample| &sample.keys).map(|&key| key..key + 1);
            let (region, columns) = (Some(Region::moc(keys)?), columns.clone());
            let search =
                Query { region, columns, ..Query::search(Source::Catalog(catalog.into())) };
            let mut unseen: HashSet<_> = samples.iter().flat_map(|it| it.hashes.clone()).collect();
            for stored in self.query(search, Vec::new(), call.part()?)?.rows(call.part()?) {
                hash_each_row(stored?.columns()).iter().for_each(|hash| _ = unseen.remove(hash));
            }
            let is_stored = |it: &&Sample| !it.hashes.iter().any(|hash| unseen.contains(hash));
            if let Some(sample) = samples.iter().find(is_stored) {
                return Ok(Some(sample.first_row));
            }
        }
        Ok(None)
    }
}

/// The columns that `input` gives to a catalog with this `layout`, and samples of them. A table that
/// the catalog will refuse has none.
fn samples_of(input: &Input, layout: &Arc<Layout>) -> Result<(Vec<String>, Vec<Sample>)> {
    let given = input.table.schema();
    let Ok(intake) = Intake::new(&given, &input.names, Purpose::Preview(layout)) else {
        return Ok(Default::default());
    };
    let constant = |column| intake.constants().find(|&(at, _)| at == column).map(|(_, it)| it);
    let name = |column: usize| layout.schema.field(column).name();
    let is_given = |&at: &usize| given.index_of(name(at)).is_ok() || constant(at).is_some();
    let shared = Vec::from_iter((0..layout.schema.fields().len()).filter(is_given));
    let sample = |rows: RecordBatch, first_row| {
        let mut columns = given.fields().iter().zip(rows.columns());
        let is_new = |field: &Field| layout.schema.index_of(field.name()).is_err();
        if columns
            .any(|(field, values)| is_new(field) && values.logical_null_count() < values.len())
        {
            return None;
        }
        let as_stored = |&column: &usize| -> Option<ArrayRef> {
            if let Some(value) = constant(column) {
                return Some(Arc::new(Float64Array::from_value(value, rows.num_rows())));
            }
            let values = convertible(rows.column_by_name(name(column))?).ok()?;
            cast(&values, layout.schema.field(column).data_type()).ok()
        };
        let [ra, dec] = [as_stored(&layout.ra)?, as_stored(&layout.dec)?];
        let key = |row| {
            let [ra, dec] = [&ra, &dec].map(|half| half.as_primitive::<Float64Type>().value(row));
            let position = Position::of_row(ra, dec).ok()?;
            keys_of(&[position.ra_deg()], &[position.dec_deg()]).pop()
        };
        let keys = (0..rows.num_rows()).map(key).collect::<Option<_>>()?;
        let columns = shared.iter().map(as_stored).collect::<Option<Vec<_>>>()?;
        Some(Sample { first_row, keys, hashes: hash_each_row(&columns) })
    };
    // No batch that is read has rows of two files.
    let (mut samples, mut first_row) = (Vec::new(), 0);
    for rows in input.table.read()? {
        let rows = rows?;
        samples.extend(sample(rows.slice(0, rows.num_rows().min(LEADING_ROWS)), first_row));
        first_row += rows.num_rows() as u64;
    }
    Ok((shared.iter().map(|&column| name(column).clone()).collect(), samples))
}

fn hash_each_row(columns: &[ArrayRef]) -> Vec<u64> {
    let row = |row| Vec::from_iter(columns.iter().map(|column| column.slice(row, 1)));
    (0..columns[0].len()).map(|at| hash_in_any_order(&row(at))).collect()
}
