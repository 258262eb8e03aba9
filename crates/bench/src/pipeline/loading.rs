//! Storing what a load needs before it starts: the sky under its fields, and the earlier visits.

use std::cmp::Ordering;
use std::sync::Arc;
use std::time::Instant;

use arrow::array::RecordBatch;
use skyweave_client::{
    Association, Batch, Call, ObjectOptions, ObjectRules, Placing, Radius, Sky, Table,
};
use skyweave_error::{Error, Result, invalid};
use skyweave_synth::Spot;

use super::maps_and_hosts::{GALAXIES, galaxies_at};
use super::plan::{Part, Plan, rows_of};
use super::shape::{DETECTIONS, Reference, Sender};
use super::shares::Share;
use super::tables::{input_of, spots_of, table_of};
use crate::bench::VISIT_RADIUS_ARCSEC;
use crate::load::{Loaded, share};
use crate::threads::several_at_once;

/// A dense field is stored in pieces of about this many values, which a gateway holds in memory.
const VALUES_PER_PIECE: u64 = 30_000_000;
const PIECES_AT_ONCE: usize = 6;

/// An array has thousands of patches, nearly all of which are small.
const PATCHES_AT_ONCE: usize = 32;

impl Plan {
    /// Loads a share of the reference catalogs and the earlier visits, and tells of each catalog.
    pub fn load(
        &self,
        sky: &Sky,
        Share { sender, .. }: Share,
        tell: impl Fn(Loaded),
    ) -> Result<()> {
        if self.detections_in(sky)? > rows_of(&self.earlier) {
            return self.check_is_unplayed(sky);
        }
        let timed = |catalog: String, load: &dyn Fn(&str) -> Result<Vec<u64>>| {
            let began = Instant::now();
            let rows = load(&catalog)?.iter().sum();
            tell(Loaded { catalog, rows, took: began.elapsed(), parts_awaited: 0 });
            Ok(())
        };
        for reference in &self.references {
            let widen = |spots: &[Spot]| table_of(spots, reference.table, reference.measurements);
            let load = |name: &str| self.load_reference((sky, name), reference, sender, widen);
            timed(self.pipeline.catalog(reference.table, 0), &load)?;
        }
        if self.pipeline.has_maps_and_hosts {
            let places = &self.references[GALAXIES as usize - 1];
            let load = |name: &str| self.load_reference((sky, name), places, sender, galaxies_at);
            timed(self.pipeline.catalog_of_galaxies(), &load)?;
            if sender.index == 0 {
                timed(self.pipeline.set_of_maps(), &|_| Ok(vec![self.load_maps(sky)?]))?;
            }
        }
        let store = |part| Ok(sky.ingest(self.batch_of(part)?, Call::default())?.rows);
        timed(self.pipeline.catalog(DETECTIONS, 0), &|_| {
            several_at_once(self.pieces_at_once(), share(&self.earlier, sender), store)
        })
    }

    /// A key that is sent again stores nothing, and so would be timed as a very quick batch.
    pub(super) fn check_is_unplayed(&self, sky: &Sky) -> Result<()> {
        let detections = self.pipeline.catalog(DETECTIONS, 0);
        match self.detections_in(sky)?.cmp(&rows_of(&self.earlier)) {
            Ordering::Equal => Ok(()),
            Ordering::Less => Err(invalid!("'{detections}' has not been loaded; use --load first")),
            Ordering::Greater => Err(Error::conflict(format!(
                "this store has '{detections}' already; give another seed, or use an empty store"
            ))),
        }
    }

    /// How many detections are stored, in all the users' catalogs.
    pub(super) fn detections_in(&self, sky: &Sky) -> Result<u64> {
        let names = (0..self.pipeline.users()).map(|user| self.pipeline.catalog(DETECTIONS, user));
        let (names, all) = (Vec::from_iter(names), sky.catalogs(self.call())?);
        let own = all.iter().filter(|catalog| names.contains(&catalog.name));
        Ok(own.map(|catalog| catalog.rows).sum())
    }

    fn pieces_at_once(&self) -> usize {
        if self.pipeline.sender == Sender::Array { PATCHES_AT_ONCE } else { PIECES_AT_ONCE }
    }

    /// Stores the rows of `reference` in `catalog`, with the columns that `widen` gives them.
    fn load_reference(
        &self,
        (sky, catalog): (&Sky, &str),
        reference: &Reference,
        sender: skyweave_client::Part,
        widen: impl Fn(&[Spot]) -> Result<RecordBatch> + Sync,
    ) -> Result<Vec<u64>> {
        let pieces = self.fields.iter().enumerate().flat_map(|(number, field)| {
            let rows = Arc::new(reference.rows_in(field.surroundings()));
            let values = rows.candidates() * (3 + reference.measurements as u64);
            let count = values.div_ceil(VALUES_PER_PIECE).max(1) as u32;
            (0..count)
                .map(move |index| (format!("field-{number}/{index}"), rows.clone(), index, count))
        });
        several_at_once(
            self.pieces_at_once(),
            share(pieces, sender),
            |(key, rows, index, count)| {
                let batches = rows.part(index, count)?.map(|narrow| widen(&spots_of(&narrow)?));
                let rows =
                    Table::from_batches(widen(&[])?.schema(), batches.collect::<Result<_>>()?);
                let batch = Batch { key: Some(key), ..Batch::new(catalog, rows) };
                Ok(sky.ingest(batch, Call::default())?.rows)
            },
        )
    }

    /// A part with all its columns, which asks for no matches.
    pub(super) fn batch_of(&self, part: &Part) -> Result<Batch> {
        let rows = input_of(table_of(&self.spots(part), DETECTIONS, self.pipeline.measurements())?);
        let catalog = self.catalog(DETECTIONS, part.field);
        let rules = ObjectRules { position: Placing::Mean, ..ObjectRules::default() }.into();
        let options = self
            .pipeline
            .has_mean_objects
            .then(|| ObjectOptions { rules, found_where: None }.into());
        let radius = Radius::from_arcsec(VISIT_RADIUS_ARCSEC)?;
        let associate = self.pipeline.has_objects.then_some(Association { radius, options });
        Ok(Batch { key: Some(part.key.clone()), associate, ..Batch::new(&catalog, rows) })
    }
}
