//! What the astronomers ask during a night, where, and when.

use std::time::Duration;

use arrow::array::RecordBatch;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use skyweave_client::{
    Angle, Condition, Input, Position, Query, Radius, Region, Side, Source, Table,
};
use skyweave_error::Result;
use skyweave_synth::{Catalog, Cone, Night, Visit, ids_of_night};

use crate::bench::{DETECTIONS, Survey, VISIT_RADIUS_ARCSEC, name};
use crate::check::touch;

pub(crate) const FIELD_RADIUS_ARCSEC: f64 = 2.0;
pub(crate) const FIELD_CONE_DEG: f64 = 5.0;
pub(crate) const CONE_DEG: f64 = 0.2;

/// Of every twenty queries, this many are of each kind.
const MIX: [(Kind, usize); 4] =
    [(Kind::Field, 8), (Kind::Tonight, 6), (Kind::Cone, 3), (Kind::Upload, 3)];

pub(crate) const FAMOUS_FIELDS: [(&str, (f64, f64)); 5] = [
    ("COSMOS", (150.1, 2.2)),
    ("the Chandra Deep Field South", (53.1, -28.1)),
    ("Andromeda", (10.7, 41.3)),
    ("the Large Magellanic Cloud", (80.9, -69.8)),
    ("Baade's Window", BAADES_WINDOW_DEG),
];
pub(crate) const BAADES_WINDOW_DEG: (f64, f64) = (270.9, -30.0);

/// The size of an upload, at a detection scale of 1.
pub(crate) const UPLOAD_ROWS: f64 = 10_000.0;

/// A match is small if it has at most this many left rows. Every cone and upload is small.
const MOST_ROWS_OF_A_SMALL_MATCH: u64 = 1_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    /// Optical with infrared, in a field of 5 degrees radius.
    Field,
    /// Tonight's detections with optical, in the field of a visit.
    Tonight,
    /// The optical rows in a cone.
    Cone,
    /// A list of targets with optical.
    Upload,
}

/// One query of a night.
pub(crate) struct Question {
    pub(crate) kind: Kind,
    pub(crate) send_offset: Duration,
    pub(crate) cone: Cone,
    /// Whether it asks for little. This is settled before it is sent.
    pub(crate) is_small: bool,
    /// Stands for the upload: a visit that is never stored.
    targets: Visit,
}

/// All the senders' queries, in order. Three in five are on a famous field or at the telescope.
pub(crate) fn questions(
    survey: &Survey,
    night: &Night,
    visits: &[Visit],
    per_second: f64,
) -> Result<Vec<Question>> {
    let draws = &mut ChaCha8Rng::seed_from_u64(survey.seed ^ u64::from(night.number) << 48);
    let sky = survey.sky()?;
    let rows_in = |cone| sky.patch(Catalog::Optical, cone).candidates();
    let rows_loaded = survey.patch.map_or(u64::MAX, rows_in);
    let count = (per_second * night.duration.as_secs_f64()) as usize;
    let kinds = shuffled_kinds(count, draws);
    let question = |(index, kind)| {
        let send_offset = Duration::from_secs_f64((index as f64 + 0.5) / per_second);
        let sent = &visits[..visits.partition_point(|visit| visit.send_offset <= send_offset)];
        let (latest, any) = (&sent[sent.len() - 1], &sent[draws.random_range(0..sent.len())]);
        let (_, famous) = FAMOUS_FIELDS[draws.random_range(0..FAMOUS_FIELDS.len())];
        let (ra_deg, dec_deg) = match draws.random_range(0..10) {
            // Tonight's data is seldom on a famous field.
            0..3 if kind != Kind::Tonight => survey.patch.map_or(famous, |cone| cone.centre_deg()),
            0..6 => latest.field.centre_deg(),
            _ => any.field.centre_deg(),
        };
        let radius_deg = match kind {
            Kind::Field => FIELD_CONE_DEG,
            Kind::Tonight | Kind::Upload => latest.field.radius_deg(),
            Kind::Cone => CONE_DEG,
        };
        let (cone, mut targets) = (Cone::new(ra_deg, dec_deg, radius_deg)?, any.clone());
        targets.field = cone;
        targets.rows = (UPLOAD_ROWS * night.detection_scale).ceil() as usize;
        let left_rows = match kind {
            Kind::Field => rows_in(cone).min(rows_loaded),
            Kind::Tonight => {
                let near = sent.iter().filter(|visit| touch(&visit.field, &cone));
                near.map(|visit| visit.rows as u64).sum()
            }
            Kind::Cone | Kind::Upload => 0,
        };
        let is_small = left_rows <= MOST_ROWS_OF_A_SMALL_MATCH;
        Ok(Question { kind, send_offset, cone, is_small, targets })
    };
    kinds.into_iter().enumerate().map(question).collect()
}

/// The kinds of so many queries, in their usual shares.
pub(crate) fn shuffled_kinds(count: usize, draws: &mut ChaCha8Rng) -> Vec<Kind> {
    let mix = MIX.iter().flat_map(|&(kind, times)| std::iter::repeat_n(kind, times));
    let mut kinds: Vec<_> = mix.cycle().take(count).collect();
    kinds.shuffle(draws);
    kinds
}

impl Question {
    pub(crate) fn upload(&self) -> Option<RecordBatch> {
        (self.kind == Kind::Upload).then(|| self.targets.detections())
    }

    pub(crate) fn query(&self, night: u16) -> Result<Query> {
        let stored = |catalog| Source::Catalog(name(catalog).into());
        let optical = stored(Catalog::Optical);
        let radius = Radius::from_arcsec(VISIT_RADIUS_ARCSEC)?;
        let query = match self.kind {
            Kind::Field => {
                let radius = Radius::from_arcsec(FIELD_RADIUS_ARCSEC)?;
                Query::all_pairs(optical, stored(Catalog::Infrared), radius)
            }
            Kind::Tonight => {
                let join = Query::all_pairs(Source::Upload(0), optical, radius).join;
                Query { join, ..detections_of(night) }
            }
            Kind::Cone => Query::search(optical),
            Kind::Upload => return Ok(Query::all_pairs(Source::Upload(0), optical, radius)),
        };
        Ok(Query { region: Some(region_of(self.cone)?), ..query })
    }
}

pub(crate) fn region_of(cone: Cone) -> Result<Region> {
    let (ra_deg, dec_deg) = cone.centre_deg();
    Region::cone(Position::new(ra_deg, dec_deg)?, Angle::from_degrees(cone.radius_deg()))
}

pub(crate) fn uploads_of(upload: &Option<RecordBatch>) -> Vec<Input> {
    let table = |rows: &RecordBatch| Table::from_batches(rows.schema(), vec![rows.clone()]);
    upload.iter().map(table).map(Into::into).collect()
}

/// The search for all the detections of one night.
pub(crate) fn detections_of(night: u16) -> Query {
    let ids = ids_of_night(night);
    let sql = format!("id >= {} AND id < {}", ids.start, ids.end);
    let conditions = vec![Condition { sql, side: Some(Side::Left) }];
    Query { conditions, ..Query::search(Source::Catalog(DETECTIONS.into())) }
}
