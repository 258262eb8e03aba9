//! Finds out whether a catalog has some of the files that come without a key.
//!
//! A key that is made from the rows cannot show that if they came under another key, or have been
//! edited. So a few rows of each file are looked for in the catalog, whatever batch brought them.

use std::collections::HashMap;
use std::f64::consts::GOLDEN_RATIO;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, AsArray, Float64Array, RecordBatch, UInt32Array, new_null_array};
use arrow::compute::{cast, take_record_batch};
use arrow::datatypes::{Field, Float64Type};
use futures::future::ready;
use futures::{TryStreamExt, stream};
use skyweave_batch::{Intake, Purpose, as_type, convertible};
use skyweave_error::{Error, Result};
use skyweave_formats::fk5_in_icrs;
use skyweave_ledger::Layout;
use skyweave_protocol::{Recipient, Reply, Run, Want};
use skyweave_query::{Query, Source};
use skyweave_sky::{Angle, Cell, Key, Position, Region};

use crate::call::time_left;
use crate::export::Shared;
use crate::row_hashes::as_printed;
use crate::sums::Sums;
use crate::{Batch, Call, Input, Sky, on_own_thread};

/// Rows that begin with so many of the catalog's are taken to have been stored.
const LEADING_ROWS: usize = 3;

/// So are those of which half of so many others are the catalog's, for new rows may be among the first.
const SPREAD_ROWS: usize = 16;

/// So many more rows of a table are looked for if the catalog has batches with no sketch. Any that is
/// found leads to its batch.
const PROBING_ROWS: usize = 256;

const SAMPLES_PER_SEARCH: usize = 500;

/// The batch that has the rows is named if it is among so many of the latest.
const MOST_BATCHES_SEARCHED: usize = 32;

/// A stored row may be so far from the same row in a file. FK5 J2000 is turned from ICRS by up to 0.04
/// arcseconds, and 32 bits round a position by up to 0.06.
const MOST_SHIFT: Angle = Angle::from_arcsec(0.1);

const PAUSE: Duration = Duration::from_millis(200);

/// The first rows of a file, or of a further block of a large one, and some that are spread over it.
struct Sample {
    first_row: u64,
    keys: Vec<Key>,
    /// A row that the catalog could not hold has none.
    hashes: Vec<Option<u64>>,
    /// Those of [further rows](PROBING_ROWS), which count only where a single row is enough.
    probes: Vec<Option<u64>>,
}

impl Sample {
    fn places_among(rows: usize) -> UInt32Array {
        let (leading, others) = (rows.min(LEADING_ROWS), rows.saturating_sub(LEADING_ROWS));
        let count = others.min(SPREAD_ROWS);
        let spread = (1..=count).map(|step| leading + step * others / count - 1);
        UInt32Array::from_iter_values((0..leading).chain(spread).map(|row| row as u32))
    }

    /// More places among so many `rows`. No stride brings them in step with a pattern of the file's.
    fn probing_places(rows: usize, count: usize) -> UInt32Array {
        let place = |step: usize| (step as f64 * GOLDEN_RATIO).fract() * rows as f64;
        UInt32Array::from_iter_values((0..count.min(rows)).map(|step| place(step) as u32))
    }

    /// Whether the usual share of its rows have `copies`, or so many as are `enough`.
    fn is_among(&self, copies: &HashMap<u64, i64>, enough: Option<usize>) -> bool {
        let is_stored = |hash: &&Option<u64>| hash.is_some_and(|hash| copies[&hash] > 0);
        if enough == Some(1) && self.probes.iter().any(|hash| is_stored(&hash)) {
            return true;
        }
        let (leading, spread) = self.hashes.split_at(self.hashes.len().min(LEADING_ROWS));
        let found = spread.iter().filter(is_stored).count();
        leading.iter().all(|hash| is_stored(&hash))
            || found >= spread.len().div_ceil(2).max(LEADING_ROWS)
            || enough.is_some_and(|enough| self.hashes.iter().filter(is_stored).count() >= enough)
    }
}

impl Sky {
    /// Names some rows that `batch` would store for a second time. That takes the right to read.
    pub(crate) fn stored_rows_of(
        &self,
        batch: (&Batch, &Sums),
        known: &Recipient,
        call: &Shared,
    ) -> Result<Option<String>> {
        as_part_of_a_write(call, || self.look_for(batch, known, call))
    }

    fn look_for(
        &self,
        (batch, sums): (&Batch, &Sums),
        known: &Recipient,
        call: &Shared,
    ) -> Result<Option<String>> {
        let Batch { catalog, input, key_of_rows, replaces, .. } = batch;
        let (sampled, layout) = (input.clone(), known.layout.clone());
        let latest = known.latest_keys.iter().take(MOST_BATCHES_SEARCHED);
        let lacks_sketch = |key: &&String| known.sketches.iter().all(|(own, _)| own != *key);
        let unsketched = Vec::from_iter(latest.clone().filter(lacks_sketch));
        let probes = if unsketched.is_empty() { 0 } else { PROBING_ROWS };
        let (columns, samples) =
            on_own_thread("samples", call.part()?, move || samples_of(&sampled, &layout, probes))?;
        // A batch has the columns of its own time, which may lack some of these.
        let search = |batch: Option<String>| Query {
            columns: if batch.is_some() { Vec::new() } else { columns.clone() },
            batch,
            ..Query::search(Source::Catalog(catalog.clone()))
        };
        let shape = (&*known.layout, &columns[..]);
        // A batch is meant to have the rows of those that it replaces.
        let replaced = replaces.iter().map(|key| (search(Some(key.clone())), -1));
        let searches = Vec::from_iter([(search(None), 1)].into_iter().chain(replaced));
        // Such a table has been stored before, so a few more of its rows are no chance overlap.
        let enough = (!replaces.is_empty()).then_some(LEADING_ROWS);
        let Some(touched) = self.first_found(&samples, &searches, shape, Some(1), call)? else {
            return Ok(None);
        };
        let has_some = |key: &String, sample| {
            let search = [(search(Some(key.clone())), 1)];
            let found =
                self.first_found(std::slice::from_ref(sample), &search, shape, Some(1), call);
            matches!(found, Ok(Some(_)))
        };
        let Some(sample) = self.first_found(&samples, &searches, shape, enough, call)? else {
            let keys =
                unsketched.into_iter().filter(|key| has_some(key, touched)).cloned().collect();
            let key = self.first_batch_within((batch, sums), keys, call)?;
            return Ok(key.map(|key| format!("some of these rows, with the key '{key}'")));
        };
        // If the whole batch is there, the gateway says so.
        if let Some((key, _)) = key_of_rows
            && self.receipt(catalog, key, call.part()?)?.is_some()
        {
            return Ok(None);
        }
        let rows = format!("the rows that begin at {}", input.table.locate(sample.first_row));
        let keys = latest.filter(|key| has_some(key, sample));
        let keys = Vec::from_iter(keys.map(|key| format!("the key '{key}'")));
        Ok(Some(if keys.is_empty() {
            rows
        } else {
            format!("{rows}, with {}", keys.join(" and "))
        }))
    }

    /// The first of `samples` that is among the rows of the `searches`, each of which adds or takes away.
    fn first_found<'a>(
        &self,
        samples: &'a [Sample],
        searches: &[(Query, i64)],
        (layout, columns): (&Layout, &[String]),
        enough: Option<usize>,
        call: &Shared,
    ) -> Result<Option<&'a Sample>> {
        for samples in samples.chunks(SAMPLES_PER_SEARCH) {
            let keys = samples.iter().flat_map(|sample| &sample.keys);
            let keys =
                keys.flat_map(|&key| Cell::point(key).surroundings(MOST_SHIFT)).map(Cell::keys);
            let region = Some(Region::moc(keys)?);
            let hashes = samples.iter().flat_map(|it| it.hashes.iter().chain(&it.probes).flatten());
            let mut copies = HashMap::from_iter(hashes.map(|&hash| (hash, 0)));
            for (search, sign) in searches {
                let search = Query { region: region.clone(), ..search.clone() };
                let found = self.count_copies(search, &copies, (layout, columns), call.part()?)?;
                for (hash, count) in found {
                    copies.entry(hash).and_modify(|all| *all += sign * count);
                }
            }
            if let Some(sample) = samples.iter().find(|sample| sample.is_among(&copies, enough)) {
                return Ok(Some(sample));
            }
        }
        Ok(None)
    }

    /// How many of the rows that a `search` finds have each of the `wanted` hashes.
    fn count_copies(
        &self,
        search: Query,
        wanted: &HashMap<u64, i64>,
        (layout, columns): (&Layout, &[String]),
        mut call: Call,
    ) -> Result<HashMap<u64, i64>> {
        let add = |mut copies: HashMap<u64, i64>, reply: Reply| {
            for stored in &reply.batches {
                let stored = in_todays_columns(stored, layout, columns)?;
                for columns in [stored.columns(), &turned_from_fk5(&stored, layout)?] {
                    let found =
                        as_printed(columns)?.into_iter().filter(|it| wanted.contains_key(it));
                    found.for_each(|hash| *copies.entry(hash).or_default() += 1);
                }
            }
            Ok(copies)
        };
        let (run, deadline) = (Run::new(search, Want::Rows), call.deadline);
        self.ask(&mut call, |gateway| {
            let run = Run { is_for_a_batch: true, time_left: time_left(deadline), ..run.clone() };
            let replies = stream::once(gateway.far.clone().run(run, Vec::new())).try_flatten();
            replies.try_fold(HashMap::new(), move |copies, reply| ready(add(copies, reply)))
        })
    }
}

/// A query soon gives up, but this one is part of a write, which waits for its timeout.
pub(crate) fn as_part_of_a_write<T>(call: &Shared, read: impl Fn() -> Result<T>) -> Result<T> {
    loop {
        match read() {
            Err(Error::Unavailable(_)) if call.part()?.time_left() > Some(PAUSE) => {
                std::thread::sleep(PAUSE)
            }
            found => return found,
        }
    }
}

/// The columns that `input` gives to a catalog with this `layout`, and samples of them. A table that
/// the catalog will refuse has none. The samples have about so many `probes` between them.
fn samples_of(
    input: &Input,
    layout: &Arc<Layout>,
    probes: usize,
) -> Result<(Vec<String>, Vec<Sample>)> {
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
    // The key and the hash of one row, as they would be stored.
    let look_at = |rows: RecordBatch| {
        let mut columns = given.fields().iter().zip(rows.columns());
        let is_new = |field: &Field| layout.schema.index_of(field.name()).is_err();
        if columns
            .any(|(field, values)| is_new(field) && values.logical_null_count() < values.len())
        {
            return None;
        }
        let as_stored = |&column: &usize| -> Option<ArrayRef> {
            if let Some(value) = constant(column) {
                return Some(Arc::new(Float64Array::from(vec![value])));
            }
            let values = convertible(rows.column_by_name(name(column))?).ok()?;
            let kind = layout.schema.field(column).data_type();
            match values.logical_null_count() {
                1 => Some(new_null_array(kind, 1)),
                _ if kind.is_nested() => as_type(&values, kind).ok(),
                _ => cast(&values, kind).ok().filter(|values| values.is_valid(0)),
            }
        };
        let [ra, dec] = [as_stored(&layout.ra)?, as_stored(&layout.dec)?];
        let [ra, dec] = [&ra, &dec].map(|half| half.as_primitive::<Float64Type>().value(0));
        let position = Position::of_row(ra, dec).ok()?;
        let [ra, dec] = [position.ra_deg(), position.dec_deg()]
            .map(|half| Arc::new(Float64Array::from(vec![half])) as ArrayRef);
        let values = |column: &usize| match *column {
            at if at == layout.ra => Some(ra.clone()),
            at if at == layout.dec => Some(dec.clone()),
            _ => as_stored(column),
        };
        let columns = shared.iter().map(values).collect::<Option<Vec<_>>>()?;
        Some((position.key(), *as_printed(&columns).ok()?.first()?))
    };
    // A CSV's column is sent as text if the catalog has text, and an earlier one may not have been.
    let mut texts = input.table.padded_columns();
    texts.retain(|name| {
        layout.schema.field_with_name(name).is_ok_and(|it| it.data_type().is_string())
    });
    let as_text = (!texts.is_empty()).then(|| input.table.with_text_in(&texts)).transpose()?;
    let mut samples = Vec::new();
    for table in [&input.table].into_iter().chain(&as_text) {
        let mut first_row = 0;
        // No batch that is read has rows of two files.
        for rows in table.read()? {
            let rows = rows?;
            let look_at_each = |places| {
                let some = take_record_batch(&rows, &places).map_err(Error::internal)?;
                Ok(Vec::from_iter((0..some.num_rows()).map(|row| look_at(some.slice(row, 1)))))
            };
            let all_rows = table.rows().unwrap_or(first_row + rows.num_rows() as u64).max(1);
            let share = (probes as u64 * rows.num_rows() as u64 / all_rows) as usize;
            let places = [
                Sample::places_among(rows.num_rows()),
                Sample::probing_places(rows.num_rows(), share),
            ];
            let [usual, further]: [Result<_>; 2] = places.map(look_at_each);
            let seen = [usual?, further?];
            let keys = Vec::from_iter(seen.iter().flatten().flatten().map(|(key, _)| *key));
            if !keys.is_empty() {
                let [hashes, probes] =
                    seen.map(|rows| rows.iter().map(|row| row.map(|(_, hash)| hash)).collect());
                samples.push(Sample { first_row, keys, hashes, probes });
            }
            first_row += rows.num_rows() as u64;
        }
    }
    Ok((shared.iter().map(|&column| name(column).clone()).collect(), samples))
}

/// The columns of `stored` that have these `names`, as `layout` has them.
fn in_todays_columns(
    stored: &RecordBatch,
    layout: &Layout,
    names: &[String],
) -> Result<RecordBatch> {
    let column = |name: &String| {
        let kind = layout.schema.field_with_name(name).map_err(Error::internal)?.data_type();
        let absent = || Ok(new_null_array(kind, stored.num_rows()));
        Ok((name.clone(), stored.column_by_name(name).map_or_else(absent, |it| as_type(it, kind))?))
    };
    let columns = names.iter().map(column).collect::<Result<Vec<_>>>()?;
    RecordBatch::try_from_iter(columns).map_err(Error::internal)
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
