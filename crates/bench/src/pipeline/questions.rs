//! What readers ask beside a pipeline: light curves, and the astronomers' queries of the night.

use std::time::Duration;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use skyweave_client::{Input, Query, Radius, Source};
use skyweave_error::Result;
use skyweave_synth::{Cone, Spot};

use super::plan::Plan;
use super::shape::DETECTIONS;
use super::tables::{input_of, table_of};
use crate::astronomers::{
    CONE_DEG, FIELD_RADIUS_ARCSEC, Kind, UPLOAD_ROWS, region_of, shuffled_kinds,
};
use crate::bench::VISIT_RADIUS_ARCSEC;

/// The tables that the astronomers ask about.
pub(super) const OPTICAL: u64 = 1;
pub(super) const INFRARED: u64 = 2;

/// An upload is an exposure with this number, which no visit has.
const UPLOAD_EXPOSURE: u32 = u32::MAX;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Subject {
    /// Every column of every detection within 1" of this one.
    LightCurve(Spot),
    /// One of the astronomers' queries, over the whole of its field.
    Astronomer(Kind),
}

pub(super) struct Question {
    pub(super) due: Duration,
    pub(super) field: usize,
    pub(super) subject: Subject,
}

/// All the questions, in the order in which they are due. Three in five are about the latest visit.
pub(super) fn questions(plan: &Plan, draws: &mut ChaCha8Rng) -> Vec<Question> {
    let Plan { pipeline, earlier, parts, .. } = plan;
    let times = |per_second: f64| {
        let count = (per_second * pipeline.duration.as_secs_f64()) as usize;
        (0..count).map(move |place| Duration::from_secs_f64((place as f64 + 0.5) / per_second))
    };
    let kinds = shuffled_kinds(times(pipeline.queries_per_second).len(), draws);
    let queries = times(pipeline.queries_per_second).zip(kinds.into_iter().map(Some));
    let light_curves = times(pipeline.light_curves_per_second).map(|due| (due, None));
    let question = |(due, kind): (Duration, Option<Kind>)| {
        let sent = &parts[..parts.partition_point(|part| part.due <= due)];
        let sent = if sent.is_empty() { earlier } else { sent };
        let latest = sent.partition_point(|part| part.due < sent[sent.len() - 1].due);
        let first = if draws.random_bool(0.6) { latest } else { 0 };
        let part = &sent[draws.random_range(first..sent.len())];
        let row = draws.random_range(0..part.rows);
        let light_curve = || Subject::LightCurve(plan.spots(part)[row]);
        let subject = kind.map_or_else(light_curve, Subject::Astronomer);
        Question { due, field: part.field, subject }
    };
    let mut all: Vec<_> = queries.chain(light_curves).map(question).collect();
    all.sort_by_key(|question| question.due);
    all
}

impl Subject {
    /// Whether the answer is small on any field.
    pub(super) fn is_small(self) -> bool {
        !matches!(self, Self::Astronomer(Kind::Field | Kind::Tonight))
    }
}

impl Plan {
    pub(super) fn targets_in(&self, field: usize) -> Vec<Spot> {
        self.fields[field].exposure(UPLOAD_EXPOSURE, self.pipeline.scaled(UPLOAD_ROWS), 0.9)
    }

    pub(super) fn middle_of(&self, field: usize) -> Result<Cone> {
        let (ra_deg, dec_deg) = self.fields[field].cone().centre_deg();
        Cone::new(ra_deg, dec_deg, CONE_DEG)
    }

    /// The query that asks a question, and its upload if it has one.
    pub(super) fn query(&self, question: &Question) -> Result<(Query, Vec<Input>)> {
        let stored = |table| Source::Catalog(self.catalog(table, question.field));
        let radius = Radius::from_arcsec(VISIT_RADIUS_ARCSEC)?;
        let with_optical = |left| Query::all_pairs(left, stored(OPTICAL), radius);
        let whole_field = self.fields[question.field].surroundings();
        let (query, cone) = match question.subject {
            Subject::LightCurve(Spot { ra_deg, dec_deg, .. }) => {
                let near = Cone::new(ra_deg, dec_deg, VISIT_RADIUS_ARCSEC / 3600.0)?;
                (Query::search(stored(DETECTIONS)), near)
            }
            Subject::Astronomer(Kind::Field) => {
                let radius = Radius::from_arcsec(FIELD_RADIUS_ARCSEC)?;
                (Query::all_pairs(stored(OPTICAL), stored(INFRARED), radius), whole_field)
            }
            Subject::Astronomer(Kind::Tonight) => (with_optical(stored(DETECTIONS)), whole_field),
            Subject::Astronomer(Kind::Cone) => {
                (Query::search(stored(OPTICAL)), self.middle_of(question.field)?)
            }
            Subject::Astronomer(Kind::Upload) => {
                let targets = table_of(&self.targets_in(question.field), DETECTIONS, 0)?;
                return Ok((with_optical(Source::Upload(0)), vec![input_of(targets)]));
            }
        };
        Ok((Query { region: Some(region_of(cone)?), ..query }, Vec::new()))
    }
}
