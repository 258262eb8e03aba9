//! The kinds of load: their reference catalogs, and what each batch's receipt must have.

use std::num::NonZeroU16;
use std::time::Duration;

use skyweave_error::{Result, invalid};
use skyweave_synth::{Catalog, Cone, Selection, Sky};

use super::trouble::Trouble;

/// A deep field has had this many visits before the night.
pub(super) const DEEP_FIELD_VISITS: u32 = 2300;

/// A broker's catalogs take these numbers of columns in turn.
const BROKER_COLUMNS: [usize; 7] = [8, 5, 20, 12, 50, 30, 99];
const BROKER_CATALOGS: usize = 22;

/// The columns of a counterpart, or of a point of a light curve.
const USUAL_COLUMNS: usize = 8;

/// The sky has room for a few more fields than this, which a camera uses up in half an hour.
const MOST_FIELDS: usize = 1500;

/// Who sends the batches.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sender {
    /// 189 detectors, which send their parts of each visit at the same instant.
    Camera,
    /// A broker, which has batches of about 400 alerts matched with 22 catalogs.
    Broker,
    /// A telescope that stays on one field, and wants the light curve of all that it has seen before.
    DeepField,
    /// One user's many small cameras, each of which stays on its own patch and sends narrow batches.
    Array,
    /// A telescope that sends each visit as one narrow batch, of 40,000 rows on average.
    Visits,
}

/// A load. Start from [`Pipeline::new`], which has its full size, and change what differs.
#[derive(Clone, Copy, Debug)]
pub struct Pipeline {
    /// Who sends.
    pub sender: Sender,
    /// Which sky, and which fields in it.
    pub seed: u64,
    /// The density of the reference catalogs under the fields, where 1 is the whole sky's.
    pub scale: f64,
    /// The size of a visit, where 1 is the real one's.
    pub detection_scale: f64,
    /// The batches are due evenly over this time.
    pub duration: Duration,
    /// How many cameras send at once, each on its own fields. Outside an array each is a user,
    /// with a catalog of its own.
    pub cameras: usize,
    /// How many batches of each camera are usually due in a second.
    pub batches_per_second: f64,
    /// Once the cameras have been to so many fields between them, they go round those again.
    pub most_fields: usize,
    /// What goes wrong in the midst of it.
    pub trouble: Option<Trouble>,
    /// The length of the periods that are reported apart, if not the usual one.
    pub period: Option<Duration>,
    /// How many columns a detection has, with its id and position.
    pub columns: usize,
    /// Whether to ask only for the ids of every pair: no columns, nearest rows or filter.
    pub is_ids_only: bool,
    /// Whether each detection gets the id of a lasting object.
    pub has_objects: bool,
    /// Whether those objects move to the mean of their detections, and count them.
    pub has_mean_objects: bool,
    /// Whether a broker also asks about 100 maps of probability, and about galaxies with radii of their own.
    pub has_maps_and_hosts: bool,
    /// How often somebody reads the light curve of a detection.
    pub light_curves_per_second: f64,
    /// How often the astronomers ask.
    pub queries_per_second: f64,
    /// A call that is not answered this long after it was due has failed.
    pub timeout: Duration,
}

/// A catalog that detections are matched with.
#[derive(Clone, Copy, Debug)]
pub(super) struct Reference {
    /// Its number among the load's tables. The detections are table 0.
    pub(super) table: u64,
    sky: Sky,
    catalog: Catalog,
    /// How many columns it has besides its id and position.
    pub(super) measurements: usize,
}

impl Reference {
    pub(super) fn rows_in(&self, cone: Cone) -> Selection {
        self.sky.patch(self.catalog, cone)
    }
}

/// The detections' number among a load's tables.
pub(super) const DETECTIONS: u64 = 0;

/// One table of a batch's answer.
#[derive(Clone, Copy, Debug)]
pub(super) struct Wanted {
    /// The table on the right.
    pub(super) table: u64,
    pub(super) radius_arcsec: f64,
    /// How many of the right row's measurements come with a pair.
    pub(super) measurements: usize,
    /// If set, only so many of the nearest count.
    pub(super) nearest: Option<NonZeroU16>,
    /// If set, only right rows of so many days before the batch count.
    pub(super) last_days: Option<f64>,
}

impl Wanted {
    pub(super) fn ids(table: u64, radius_arcsec: f64) -> Self {
        Self { table, radius_arcsec, measurements: 0, nearest: None, last_days: None }
    }
}

impl Pipeline {
    /// The load of `sender` at its full size, for a minute.
    pub fn new(sender: Sender) -> Self {
        let (batches_per_second, light_curves_per_second, queries_per_second) = match sender {
            Sender::Camera => (1200.0, 100.0, 10.0),
            Sender::Broker => (20.0, 0.0, 0.0),
            Sender::DeepField => (0.5, 0.0, 0.0),
            Sender::Array => (1.0, 100.0, 0.0),
            Sender::Visits => (28.0, 0.0, 10.0),
        };
        Self {
            sender,
            seed: 0,
            scale: 1.0,
            detection_scale: 1.0,
            duration: Duration::from_secs(60),
            cameras: if sender == Sender::Array { 1200 } else { 1 },
            batches_per_second,
            most_fields: MOST_FIELDS,
            trouble: None,
            period: None,
            columns: if matches!(sender, Sender::Array | Sender::Visits) { 8 } else { 110 },
            is_ids_only: false,
            has_objects: matches!(sender, Sender::Camera | Sender::Array),
            has_mean_objects: false,
            has_maps_and_hosts: false,
            light_curves_per_second,
            queries_per_second,
            timeout: Duration::from_secs(60),
        }
    }

    pub(super) fn check(&self) -> Result<()> {
        let seconds = self.duration.as_secs_f64();
        if !(1..=10_000).contains(&self.cameras) || self.most_fields == 0 {
            return Err(invalid!("give 1 to 10000 cameras, and at least one field"));
        }
        if self.period.is_some_and(|period| period * 1000 < self.duration || period.is_zero()) {
            return Err(invalid!("a report has at most 1000 periods; give a longer one"));
        }
        if self.has_maps_and_hosts && self.sender != Sender::Broker {
            return Err(invalid!("only a broker asks about maps and hosts; leave them out"));
        }
        self.trouble.iter().try_for_each(|trouble| trouble.check(self))?;
        let all_cameras = self.batches_per_second * self.cameras as f64;
        let rates = [all_cameras, self.light_curves_per_second, self.queries_per_second];
        if !rates.iter().all(|rate| (0.0..=1e7).contains(&(rate * seconds))) {
            return Err(invalid!("a load has 0 to 10 million calls of each kind; give such rates"));
        }
        if !(self.detection_scale > 0.0 && self.detection_scale <= 10.0) {
            return Err(invalid!("give the detections a scale above 0 and at most 10"));
        }
        let asked = self.wanted()?.into_iter().filter(|wanted| wanted.table == DETECTIONS);
        let least = 3 + asked.map(|wanted| wanted.measurements).max().unwrap_or(0);
        if !(least..=1000).contains(&self.columns) {
            return Err(invalid!("give these detections {least} to 1000 columns"));
        }
        Ok(())
    }

    pub(super) fn sky(&self) -> Result<Sky> {
        Sky::new(self.seed, self.scale)
    }

    /// How many columns a detection has besides its id and position.
    pub(super) fn measurements(&self) -> usize {
        self.columns - 3
    }

    /// How many users send batches.
    pub(super) fn users(&self) -> usize {
        if self.sender == Sender::Array { 1 } else { self.cameras }
    }

    /// The catalog that holds a table. Each user has their own detections, and all have the same
    /// references. Loads and seeds share none, so one store can hold them all.
    pub(super) fn catalog(&self, table: u64, user: usize) -> String {
        let load = match self.sender {
            Sender::Camera => "camera",
            Sender::Broker => "broker",
            Sender::DeepField => "deep",
            Sender::Array => "array",
            Sender::Visits => "visits",
        };
        match table {
            DETECTIONS if user == 0 => format!("{load}_{}_detections", self.seed),
            DETECTIONS => format!("{load}_{}_detections_{}", self.seed, user + 1),
            _ => format!("{load}_{}_reference_{table}", self.seed),
        }
    }

    /// The reference catalogs, densest first. The first is optical, and the second infrared.
    pub(super) fn references(&self) -> Result<Vec<Reference>> {
        let is_broker = self.sender == Sender::Broker;
        let reference = |number: usize| {
            // A thinner sky has some of the same rows, so each catalog has true counterparts.
            let sky = Sky::new(self.seed, self.scale / (number / 2 + 1).pow(2) as f64)?;
            let catalog = [Catalog::Optical, Catalog::Infrared][number % 2];
            let in_turn = BROKER_COLUMNS[number % BROKER_COLUMNS.len()];
            let measurements = if is_broker { in_turn } else { USUAL_COLUMNS };
            Ok(Reference { table: number as u64 + 1, sky, catalog, measurements })
        };
        (0..if is_broker { BROKER_CATALOGS } else { 2 }).map(reference).collect()
    }

    /// The tables that answer each batch.
    pub(super) fn wanted(&self) -> Result<Vec<Wanted>> {
        let with_columns = |reference: &Reference, radius_arcsec| Wanted {
            measurements: reference.measurements,
            ..Wanted::ids(reference.table, radius_arcsec)
        };
        let references = self.references()?;
        let earlier = Wanted::ids(DETECTIONS, 1.0);
        let all = match self.sender {
            Sender::Camera => vec![
                with_columns(&references[0], 1.0),
                with_columns(&references[1], 1.0),
                Wanted { nearest: NonZeroU16::new(3), ..Wanted::ids(references[0].table, 30.0) },
                earlier,
            ],
            // The thinnest catalogs stand for galaxies, whose transients may lie far from them.
            Sender::Broker => {
                let radii_arcsec = [2.0; BROKER_CATALOGS - 4].into_iter();
                let radii_arcsec = radii_arcsec.chain([30.0, 30.0, 300.0, 300.0]);
                references.iter().zip(radii_arcsec).map(|(of, far)| with_columns(of, far)).collect()
            }
            Sender::DeepField => {
                vec![Wanted { measurements: USUAL_COLUMNS, last_days: Some(365.0), ..earlier }]
            }
            Sender::Array | Sender::Visits => {
                references.iter().map(|reference| Wanted::ids(reference.table, 1.0)).collect()
            }
        };
        if !self.is_ids_only {
            return Ok(all);
        }
        let every_pair = all.into_iter().filter(|wanted| wanted.nearest.is_none());
        Ok(every_pair.map(|wanted| Wanted::ids(wanted.table, wanted.radius_arcsec)).collect())
    }
}
