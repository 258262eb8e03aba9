//! Loading the sky and the earlier nights straight from the generator.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use rayon::prelude::*;
use skyweave_client::{Batch, Call, Part, Table};
use skyweave_error::{Error, Result};
use skyweave_synth::{BATCH_ROWS, Catalog, Selection, Visit, schema};

use crate::bench::{Bench, CATALOGS, DETECTIONS, name};
use crate::threads::{CALLS_AT_ONCE, several_at_once};

/// This many batches of a catalog are made in parallel, and no more are held.
const BATCHES_AT_ONCE: u32 = 8;

/// What one machine has loaded into one catalog.
#[derive(Clone, Debug)]
pub struct Loaded {
    /// The catalog.
    pub catalog: String,
    /// How many rows this machine sent.
    pub rows: u64,
    /// How long that took.
    pub took: Duration,
    /// How many pieces must still come from other machines before the catalog is visible.
    pub parts_awaited: u32,
}

impl fmt::Display for Loaded {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { catalog, rows, took, parts_awaited } = self;
        let seconds = took.as_secs_f64();
        write!(out, "{catalog}: {rows} rows in {seconds:.1} s, {parts_awaited} pieces awaited")
    }
}

impl Bench {
    /// Loads one part of each catalog, and then that share of the first so many nights' visits.
    /// Whatever an earlier run has stored is not stored again.
    ///
    /// A part goes in equal pieces of at most `most_rows`, which all the machines must agree on.
    pub fn load(
        &self,
        part: Part,
        most_rows: u64,
        nights: u16,
        tell: impl Fn(Loaded),
    ) -> Result<()> {
        self.has_sky()?;
        // The denser catalog goes first, so that the cells are placed once they are small.
        for catalog in CATALOGS {
            tell(self.load_catalog(catalog, part, most_rows)?);
        }
        self.load_nights(part, nights).map(tell)
    }

    /// Whether both catalogs are visible. It is an error if either is of another sky.
    pub fn has_sky(&self) -> Result<bool> {
        Ok(self.has(Catalog::Optical)? & self.has(Catalog::Infrared)?)
    }

    fn has(&self, catalog: Catalog) -> Result<bool> {
        let (name, key) = (name(catalog), self.survey.key());
        let Some(rows) = self.rows_in(name)? else { return Ok(false) };
        if self.receipt(name, &key)?.is_some_and(|receipt| receipt.rows == rows) {
            return Ok(true);
        }
        Err(Error::conflict(format!(
            "catalog '{name}' is not the sky {key}; \
             give the seed, scale and cone that it was loaded with, or use an empty store"
        )))
    }

    fn load_catalog(&self, catalog: Catalog, part: Part, most_rows: u64) -> Result<Loaded> {
        let began = Instant::now();
        let (mut rows, mut parts_awaited) = (0, 0);
        if !self.has(catalog)? {
            let selection = Arc::new(self.survey.selection(catalog)?);
            let own_rows = selection.candidates().div_ceil(part.count.into());
            let pieces = own_rows.div_ceil(most_rows).max(1) as u32;
            for index in part.index * pieces..(part.index + 1) * pieces {
                let piece = Part { index, count: part.count * pieces };
                let (sent, awaited) = self.load_piece(catalog, selection.clone(), piece)?;
                (rows, parts_awaited) = (rows + sent, awaited);
            }
        }
        Ok(Loaded { catalog: name(catalog).into(), rows, took: began.elapsed(), parts_awaited })
    }

    /// Gives its rows, and how many pieces are still awaited.
    fn load_piece(&self, catalog: Catalog, all: Arc<Selection>, piece: Part) -> Result<(u64, u32)> {
        // The last piece's receipt counts them all, so the furthest attempt is counted here.
        let made = Arc::new(AtomicU64::new(0));
        let counter = made.clone();
        let table = Table::generated(schema(), None, move || {
            let (counter, mut so_far) = (counter.clone(), 0);
            Box::new(batches(all.clone(), piece).inspect(move |batch| {
                so_far += batch.as_ref().map_or(0, |batch| batch.num_rows() as u64);
                counter.fetch_max(so_far, Relaxed);
            }))
        });
        let key = Some(self.survey.key());
        let batch = Batch { key, part: Some(piece), ..Batch::new(name(catalog), table) };
        let receipt = self.sky.ingest(batch, Call::default())?;
        Ok((made.load(Relaxed), receipt.parts_awaited))
    }

    fn load_nights(&self, part: Part, nights: u16) -> Result<Loaded> {
        let (began, mut visits) = (Instant::now(), Vec::new());
        for number in 0..nights {
            visits.extend(share(self.survey.night(number)?.visits()?, part));
        }
        let rows = several_at_once(CALLS_AT_ONCE, visits, |visit| {
            if self.receipt(DETECTIONS, &visit.key)?.is_some() {
                return Ok(0);
            }
            Ok(self.sky.ingest(batch_of(&visit, visit.detections()), self.call())?.rows)
        })?;
        let rows = rows.iter().sum();
        Ok(Loaded { catalog: DETECTIONS.into(), rows, took: began.elapsed(), parts_awaited: 0 })
    }
}

/// Every so many of `items`, so that the shares of all the machines are spread alike in time.
pub(crate) fn share<Item>(
    items: impl IntoIterator<Item = Item>,
    part: Part,
) -> impl Iterator<Item = Item> {
    items.into_iter().skip(part.index as usize).step_by(part.count as usize)
}

pub(crate) fn batch_of(visit: &Visit, detections: RecordBatch) -> Batch {
    let table = Table::from_batches(schema(), vec![detections]);
    Batch { key: Some(visit.key.clone()), ..Batch::new(DETECTIONS, table) }
}

/// The rows of a part in order, cut into finer parts so that several threads can make them.
fn batches(selection: Arc<Selection>, part: Part) -> impl Iterator<Item = Result<RecordBatch>> {
    let rows = selection.candidates().div_ceil(part.count.into());
    let rounds = rows.div_ceil(BATCH_ROWS as u64 * u64::from(BATCHES_AT_ONCE)) as u32;
    (part.index * rounds..(part.index + 1) * rounds).flat_map(move |round| {
        let slices = (round * BATCHES_AT_ONCE..(round + 1) * BATCHES_AT_ONCE).into_par_iter();
        let made = slices.flat_map_iter(|slice| {
            match selection.part(slice, part.count * rounds * BATCHES_AT_ONCE) {
                Ok(batches) => batches.map(Ok).collect(),
                Err(error) => vec![Err(error)],
            }
        });
        made.collect::<Vec<_>>()
    })
}
