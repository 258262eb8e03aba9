//! Two more tables for a broker: the maps of probability that hold each alert, and its likeliest hosts.

use std::collections::BTreeMap;
use std::f64::consts::PI;
use std::num::NonZeroU16;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Float64Array, RecordBatch};
use arrow::datatypes::{Float64Type, Int64Type};
use rayon::prelude::*;
use skyweave_client::{
    Call, Cell, Densities, Find, Key, Match, NewRegion, OwnRadii, Position, Radius, Sky, Within,
};
use skyweave_error::{Error, Result};
use skyweave_reference::{TOLERANCE_ARCSEC, separation_arcsec};
use skyweave_synth::{Field, Spot};
use xxhash_rust::xxh3::xxh3_64;

use super::checking::pairs;
use super::plan::Plan;
use super::shape::{Pipeline, Wanted};
use super::tables::table_of;
use crate::check::Truth;
use crate::digest::{Claim, Digest, column};

const MAPS: usize = 100;
const LEVEL: f64 = 0.9;

/// As in LIGO's maps, the densest quarter of each order's pixels is divided, which gives 19,200.
const ORDERS: std::ops::RangeInclusive<u8> = 4..=11;

/// The galaxies are where this reference has its rows, about 1,900 to the square degree.
pub(super) const GALAXIES: u64 = 9;
const WIDEST_ARCSEC: f64 = 300.0;
const HOSTS: NonZeroU16 = NonZeroU16::new(3).unwrap();

/// A number from 0 to 1 that depends only on `seed`.
fn share(seed: i64) -> f64 {
    xxh3_64(&seed.to_le_bytes()) as f64 / u64::MAX as f64
}

/// Half the galaxies reach under 4", and one in fifteen reaches over 2'.
fn reach_arcsec(id: i64) -> f64 {
    2.0 * (WIDEST_ARCSEC / 2.0).powf(share(id).powi(3))
}

/// The galaxies at these spots, with their radii.
pub(super) fn galaxies_at(spots: &[Spot]) -> Result<RecordBatch> {
    let plain = table_of(spots, GALAXIES, 0)?;
    let reach = Float64Array::from_iter_values(spots.iter().map(|spot| reach_arcsec(spot.id)));
    let columns = [plain.columns(), &[Arc::new(reach) as ArrayRef]].concat();
    RecordBatch::try_from_iter(["id", "ra", "dec", "reach"].into_iter().zip(columns))
        .map_err(Error::internal)
}

/// The pixels of one map in order of key, each with its density and its credible level.
pub(super) struct SkyMap(Vec<(Cell, f64, f64)>);

impl SkyMap {
    /// A round peak near the centre of `field`, whose 90% region has 4 to 900 square degrees.
    fn new(number: usize, field: &Field) -> Self {
        let (ra_deg, dec_deg) = field.cone().centre_deg();
        let peak_deg = (ra_deg + share(-1 - number as i64), 0.99 * dec_deg);
        let width_arcsec = 1800.0 * 16_f64.powf(share(number as i64));
        let weigh = |cell: Cell| {
            let centre = (cell.centre().ra_deg(), cell.centre().dec_deg());
            (cell, (-0.5 * (separation_arcsec(peak_deg, centre) / width_arcsec).powi(2)).exp())
        };
        let (mut pixels, mut next) = (Vec::new(), Vec::from_iter(Cell::faces()));
        for order in 1..=*ORDERS.end() {
            let mut finer = Vec::from_iter(next.into_iter().flat_map(Cell::children).map(weigh));
            finer.sort_by(|a, b| b.1.total_cmp(&a.1));
            let divided = match order {
                _ if order < *ORDERS.start() => finer.len(),
                _ if order < *ORDERS.end() => finer.len() / 4,
                _ => 0,
            };
            pixels.extend(finer.drain(divided..));
            next = finer.into_iter().map(|(cell, _)| cell).collect();
        }
        let mass =
            |(cell, weight): &(Cell, f64)| weight * PI / 3.0 / 4_f64.powi(cell.order().into());
        pixels.sort_by(|a, b| b.1.total_cmp(&a.1));
        let (total, mut level, mut all) = (pixels.iter().map(mass).sum::<f64>(), 0.0, Vec::new());
        for tied in pixels.chunk_by(|a, b| a.1 == b.1) {
            level += tied.iter().map(mass).sum::<f64>() / total;
            all.extend(tied.iter().map(|&(cell, weight)| (cell, weight / total, level)));
        }
        all.sort_by_key(|(cell, ..)| cell.keys().start);
        Self(all)
    }

    fn level_at(&self, key: Key) -> f64 {
        self.0[self.0.partition_point(|(cell, ..)| cell.keys().end <= key)].2
    }

    fn as_region(&self) -> Result<NewRegion> {
        let mut densities = Densities::per_steradian();
        self.0.iter().try_for_each(|&(cell, density, _)| densities.add(cell, density))?;
        densities.into_levels().map(NewRegion::Map)
    }
}

impl Pipeline {
    /// The maps, which are dealt out among the `fields`. There are none unless they are wanted.
    pub(super) fn maps_over(&self, fields: &[Field]) -> Vec<SkyMap> {
        let numbers = 0..if self.has_maps_and_hosts { MAPS } else { 0 };
        let map = |number| SkyMap::new(number, &fields[number % fields.len()]);
        numbers.into_par_iter().map(map).collect()
    }

    pub(super) fn set_of_maps(&self) -> String {
        format!("broker_{}_maps", self.seed)
    }

    pub(super) fn catalog_of_galaxies(&self) -> String {
        format!("broker_{}_galaxies", self.seed)
    }

    /// What a batch asks of the maps and the galaxies, after all its other tables.
    pub(super) fn matches_with_maps_and_hosts(&self) -> Vec<Match> {
        if !self.has_maps_and_hosts {
            return Vec::new();
        }
        let [maps, galaxies] = [self.set_of_maps(), self.catalog_of_galaxies()]
            .map(|catalog| Match::all_pairs(catalog, Radius::UNLIMITED));
        let own_radii = Some(OwnRadii { column: "reach".into(), is_scaled: true });
        vec![
            Match { within: Some(Within { level: LEVEL }), ..maps },
            Match { own_radii, find: Find::Nearest(HOSTS), ..galaxies },
        ]
    }
}

/// What the two tables say. A map's name is its number, and its level stands for a separation.
pub(super) fn claims_of(maps: &[RecordBatch], hosts: &[RecordBatch]) -> Result<[Claim; 2]> {
    let mut digest = Digest::default();
    for batch in maps {
        let ids = column::<Int64Type>(batch, "left_id")?;
        let levels = column::<Float64Type>(batch, "credible_level")?;
        let names = batch.column(1).as_string_opt::<i32>().into_iter().flatten();
        for ((&id, name), &level) in ids.iter().zip(names).zip(levels) {
            let number = name.and_then(|name| name.parse().ok()).unwrap_or(-1);
            digest += Digest::of_pair(id, number, level);
        }
    }
    Ok([digest, Digest::of_pairs(hosts)?].map(Claim::Rows))
}

impl Plan {
    /// Stores the maps, and says how many they are.
    pub(super) fn load_maps(&self, sky: &Sky) -> Result<u64> {
        let named = |(number, map): (usize, &SkyMap)| Ok((number.to_string(), map.as_region()?));
        let regions =
            self.maps.iter().enumerate().map(named).collect::<Result<BTreeMap<_, _>>>()?;
        sky.put_regions(
            &self.pipeline.set_of_maps(),
            regions,
            Some("maps".into()),
            Call::default(),
        )?;
        Ok(self.maps.len() as u64)
    }

    /// What so many `batches` are owed of the two tables. `owners` has the batch of each of the `alerts`.
    pub(super) fn truths_of_maps_and_hosts(
        &self,
        (alerts, owners, batches): (&[Spot], &[usize], usize),
        galaxies: &[Spot],
    ) -> [Vec<Truth>; 2] {
        let [mut of_maps, mut of_hosts] = [(); 2].map(|()| vec![Truth::default(); batches]);
        for (alert, &batch) in alerts.iter().zip(owners) {
            let key = Position::new(alert.ra_deg, alert.dec_deg).map_or(0, Position::key);
            for (number, level) in (0..).zip(self.maps.iter().map(|map| map.level_at(key))) {
                of_maps[batch].add_pair(Digest::of_pair(alert.id, number, level), level - LEVEL);
            }
        }
        let mut candidates = vec![Vec::new(); alerts.len()];
        for (alert, galaxy, sep_arcsec) in
            pairs(alerts, galaxies, &Wanted::ids(GALAXIES, WIDEST_ARCSEC))
        {
            let (id, reach_arcsec) = (galaxies[galaxy].id, reach_arcsec(galaxies[galaxy].id));
            if sep_arcsec <= reach_arcsec + TOLERANCE_ARCSEC {
                candidates[alert].push((id, sep_arcsec, reach_arcsec));
            }
        }
        for ((alert, &batch), mut hosts) in alerts.iter().zip(owners).zip(candidates) {
            hosts.sort_by(|a, b| (a.1 / a.2).total_cmp(&(b.1 / b.2)).then(a.0.cmp(&b.0)));
            for (id, sep_arcsec, reach_arcsec) in hosts.into_iter().take(HOSTS.get().into()) {
                let pair = Digest::of_pair(alert.id, id, sep_arcsec);
                of_hosts[batch].add_pair(pair, sep_arcsec - reach_arcsec);
            }
        }
        [of_maps, of_hosts]
    }
}
