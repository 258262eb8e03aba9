//! Finds out whether a catalog has some of the files that come without a key.
//!
//! A key that is made from the rows cannot show that if they came under another key, or have been
//! edited. So the first rows of each file are looked for in the catalog, whatever batch brought them.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, AsArray, Float64Array, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{Field, Float64Type};
use skyweave_batch::{Intake, Purpose, convertible, hash_in_any_order};
use skyweave_error::{Error, Result};
use skyweave_formats::fk5_in_icrs;
use skyweave_ledger::Layout;
use skyweave_protocol::Recipient;
use skyweave_query::{Query, Source};
use skyweave_sky::{Angle, Cell, Key, Position, Region, keys_of};

use crate::export::Shared;
use crate::{Batch, Input, Sky, on_own_thread};

/// Rows that begin with so many of the catalog's are taken to have been stored.
const LEADING_ROWS: usize = 3;

const SAMPLES_PER_SEARCH: usize = 2000;

/// The batch that has the rows is named if it is among so many of the latest.
const MOST_BATCHES_SEARCHED: usize = 32;

/// No position in FK5 J2000 is further than this from the same numbers in ICRS.
const TURN_OF_FK5: Angle = Angle::from_arcsec(0.04);

const PAUSE: Duration = Duration::from_millis(200);

/// The first rows of a file, or of a further block of a large one.
struct Sample {
    first_row: u64,
    keys: Vec<Key>,
    hashes: Vec<u64>,
}

impl Sky {
    /// Names some rows that `batch` would store for a second time, if the caller may see that.
    pub(crate) fn stored_rows_of(
        &self,
        batch: &Batch,
        known: &Recipient,
        call: &Shared,
    ) -> Result<Option<String>> {
        // A query soon gives up, but these are part of a write, which waits for its timeout.
        loop {
            match self.look_for(batch, known, call) {
                Err(Error::Unavailable(_)) if call.part()?.time_left() > Some(PAUSE) => {
                    std::thread::sleep(PAUSE)
                }
                // A token may have the right to ingest and not to read.
                Err(Error::Denied(_) | Error::NotFound(_)) => return Ok(None),
                found => return found,
            }
        }
    }

    fn look_for(&self, batch: &Batch, known: &Recipient, call: &Shared) -> Result<Option<String>> {
        let Batch { catalog, input, key_of_rows, .. } = batch;
        let (sampled, layout) = (input.clone(), known.layout.clone());
        let (columns, samples) =
            on_own_thread("samples", call.part()?, move || samples_of(&sampled, &layout))?;
        let search = |batch| Query {
            batch,
            columns: columns.clone(),
            ..Query::search(Source::Catalog(catalog.clone()))
        };
        let Some(sample) = self.first_found(&samples, &search(None), &known.layout, call)? else {
            return Ok(None);
        };
        // If the whole batch is there, the gateway says so.
        if let Some((key, _)) = key_of_rows
            && self.receipt(catalog, key, call.part()?)?.is_some()
        {
            return Ok(None);
        }
        let rows = format!("the rows that begin at {}", input.table.locate(sample.first_row));
        let has_them = |key: &&String| {
            let search = search(Some(String::clone(key)));
            matches!(
                self.first_found(std::slice::from_ref(sample), &search, &known.layout, call),
                Ok(Some(_))
            )
        };
        Ok(Some(match known.latest_keys.iter().take(MOST_BATCHES_SEARCHED).find(has_them) {
            Some(key) => format!("{rows}, with the key '{key}'"),
            None => rows,
        }))
    }

    /// The first of `samples` that has all its rows among those of `search`.
    fn first_found<'a>(
        &self,
        samples: &'a [Sample],
        search: &Query,
        layout: &Layout,
        call: &Shared,
    ) -> Result<Option<&'a Sample>> {
        for samples in samples.chunks(SAMPLES_PER_SEARCH) {
            let keys = samples.iter().flat_map(|sample| &sample.keys);
            let keys =
                keys.flat_map(|&key| Cell::point(key).surroundings(TURN_OF_FK5)).map(Cell::keys);
            let search = Query { region: Some(Region::moc(keys)?), ..search.clone() };
            let mut unseen: HashSet<_> = samples.iter().flat_map(|it| it.hashes.clone()).collect();
            for stored in self.query(search, Vec::new(), call.part()?)?.rows(call.part()?) {
                let stored = stored?;
                for columns in [stored.columns(), &turned_from_fk5(&stored, layout)?] {
                    hash_each_row(columns).iter().for_each(|hash| _ = unseen.remove(hash));
                }
            }
            let is_stored = |it: &&Sample| !it.hashes.iter().any(|hash| unseen.contains(hash));
            if let Some(sample) = samples.iter().find(is_stored) {
                return Ok(Some(sample));
            }
        }
        Ok(None)
    }
}

/// The columns that `input` gives to a catalog with this `layout`, and samples of them. A table that
/// the catalog will refuse has none.
fn samples_of(input: &Input, layout: &Arc<Layout>) -> Result<(Vec<String>, Vec<Sample>)> {
    let given = input.table.schema();
    if layout.is_saved() {
        return Ok(Default::default());
    }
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
        let position = |row| {
            let [ra, dec] = [&ra, &dec].map(|half| half.as_primitive::<Float64Type>().value(row));
            Position::of_row(ra, dec).ok().map(|checked| (checked.ra_deg(), checked.dec_deg()))
        };
        let (ra, dec): (Vec<_>, Vec<_>) =
            (0..rows.num_rows()).map(position).collect::<Option<_>>()?;
        let keys = keys_of(&ra, &dec);
        let [ra, dec] = [ra, dec].map(|half| Arc::new(Float64Array::from(half)) as ArrayRef);
        let values = |column: &usize| match *column {
            at if at == layout.ra => Some(ra.clone()),
            at if at == layout.dec => Some(dec.clone()),
            _ => as_stored(column),
        };
        let columns = shared.iter().map(values).collect::<Option<Vec<_>>>()?;
        Some(Sample { first_row, keys, hashes: hash_each_row(&columns) })
    };
    // No batch that is read has rows of two files.
    let (mut samples, mut first_row) = (Vec::new(), 0);
    for rows in input.table.read()? {
        let rows = rows?;
        if rows.num_rows() == 0 {
            continue;
        }
        samples.extend(sample(rows.slice(0, rows.num_rows().min(LEADING_ROWS)), first_row));
        first_row += rows.num_rows() as u64;
        if !input.table.is_in_several_files() {
            break;
        }
    }
    Ok((shared.iter().map(|&column| name(column).clone()).collect(), samples))
}

/// Earlier releases stored a file's `SkyCoord` in FK5 as it stood. This gives such rows as they are read now.
fn turned_from_fk5(stored: &RecordBatch, layout: &Layout) -> Result<Vec<ArrayRef>> {
    let mut columns = stored.columns().to_vec();
    let place = |column| stored.schema_ref().index_of(layout.schema.field(column).name());
    if let (Ok(ra), Ok(dec)) = (place(layout.ra), place(layout.dec)) {
        let position = [columns[ra].clone(), columns[dec].clone()];
        for (axis, at) in [ra, dec].into_iter().enumerate() {
            columns[at] = fk5_in_icrs(axis, &position).map_err(Error::internal)?;
        }
    }
    Ok(columns)
}

fn hash_each_row(columns: &[ArrayRef]) -> Vec<u64> {
    let row = |row| Vec::from_iter(columns.iter().map(|column| column.slice(row, 1)));
    (0..columns[0].len()).map(|at| hash_in_any_order(&row(at))).collect()
}
