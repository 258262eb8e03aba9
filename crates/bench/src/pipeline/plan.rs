//! Every batch of a load, and when it is due. Only ids and positions are made beforehand.

use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use skyweave_error::Result;
use skyweave_synth::{DETECTORS, Field, Spot};

use super::questions::{Question, questions};
use super::shape::{DEEP_FIELD_VISITS, Pipeline, Reference, Sender, Wanted};

/// The telescope goes round this many fields, and visits each 5 to 10 times before it leaves it.
const FIELDS_AT_A_TIME: usize = 4;

/// Every tenth field is in the galactic plane. With these, a detector has 55 rows on average.
const ROWS_IN_THE_PLANE: f64 = 200.0 * DETECTORS as f64;
const ROWS_ELSEWHERE: f64 = 39.0 * DETECTORS as f64;

const ALERTS_PER_BATCH: f64 = 400.0;

/// Two in five of a deep field's detections are of these variables, each of which then has about a
/// thousand detections in a year.
const DEEP_FIELD_ROWS: f64 = 5000.0;
const DEEP_FIELD_VARIABLES: f64 = 4200.0;

/// One batch.
pub(super) struct Part {
    pub(super) key: String,
    pub(super) field: usize,
    /// The detector that sends it, or 0.
    pub(super) connection: usize,
    /// When it is due, from the start. The parts of a camera's visit are due together.
    pub(super) due: Duration,
    /// Never empty.
    pub(super) spots: Vec<Spot>,
}

impl Part {
    pub(super) fn exposure(&self) -> u32 {
        Spot::exposure_of(self.spots[0].id)
    }
}

/// All the calls of a load.
pub struct Plan {
    pub(super) pipeline: Pipeline,
    pub(super) references: Vec<Reference>,
    pub(super) wanted: Vec<Wanted>,
    pub(super) fields: Vec<Field>,
    /// What is stored before the start: a deep field's history, or else one visit.
    pub(super) earlier: Vec<Part>,
    /// In the order in which they are due.
    pub(super) parts: Vec<Part>,
    pub(super) questions: Vec<Question>,
}

/// A visit whose detections have not been made yet.
struct Exposure {
    field: usize,
    rows: usize,
}

impl Pipeline {
    /// Makes the plan of this load. It depends on nothing else.
    pub fn plan(self) -> Result<Plan> {
        self.check()?;
        let (sky, draws) = (self.sky()?, &mut ChaCha8Rng::seed_from_u64(self.seed));
        let is_deep = self.sender == Sender::DeepField;
        let earlier_count = if is_deep { DEEP_FIELD_VISITS as usize } else { 1 };
        let exposures = self.exposures(earlier_count, draws);

        let field_count = exposures.iter().map(|exposure| exposure.field + 1).max().unwrap_or(0);
        let fields = Field::scatter(sky, (0..field_count).map(is_in_plane))?;
        let with_variables = |(number, field): (usize, Field)| {
            let count = if is_deep { DEEP_FIELD_VARIABLES } else { 1.5 * usual_rows(number) };
            field.with_variables(sky, self.scaled(count))
        };
        let fields: Vec<_> = fields.into_par_iter().enumerate().map(with_variables).collect();

        let expose = |(number, exposure): (usize, &Exposure)| {
            let (field, variable_share) =
                (&fields[exposure.field], if is_deep { 0.4 } else { 0.9 });
            let spots = field.exposure(number as u32, exposure.rows, variable_share);
            let cut = if number < earlier_count { vec![spots] } else { self.cut(field, spots) };
            let part = move |(place, spots)| Part {
                key: format!("visit-{number}/{place}"),
                field: exposure.field,
                connection: if self.sender == Sender::Camera { place } else { 0 },
                due: Duration::ZERO,
                spots,
            };
            cut.into_iter().enumerate().map(part).filter(|part| !part.spots.is_empty()).collect()
        };
        let mut visits: Vec<Vec<Part>> = exposures.par_iter().enumerate().map(expose).collect();
        let mut parts: Vec<_> = visits.drain(earlier_count..).flatten().collect();
        for (place, part) in parts.iter_mut().enumerate() {
            let visits_before = part.exposure() as usize - earlier_count;
            let before =
                if self.sender == Sender::Camera { visits_before * DETECTORS } else { place };
            part.due = Duration::from_secs_f64(before as f64 / self.batches_per_second);
        }
        parts.retain(|part| part.due < self.duration);

        let earlier: Vec<_> = visits.into_iter().flatten().collect();
        let questions = questions(&self, &earlier, &parts, draws);
        let (references, wanted) = (self.references()?, self.wanted()?);
        Ok(Plan { pipeline: self, references, wanted, fields, earlier, parts, questions })
    }

    /// The earlier exposures, and then enough to fill the night.
    fn exposures(&self, earlier_count: usize, draws: &mut ChaCha8Rng) -> Vec<Exposure> {
        let mut batches_left = self.batches_per_second * self.duration.as_secs_f64();
        let mut current = Vec::from_iter((0..FIELDS_AT_A_TIME).map(|field| (field, 0)));
        current.iter_mut().for_each(|(_, visits_left)| *visits_left = draws.random_range(5..=10));
        let (mut exposures, mut next_field) = (Vec::new(), FIELDS_AT_A_TIME);
        while exposures.len() < earlier_count || batches_left > 0.0 {
            let exposure = if self.sender == Sender::DeepField {
                Exposure { field: 0, rows: self.scaled(DEEP_FIELD_ROWS) }
            } else {
                let (field, visits_left) = &mut current[exposures.len() % FIELDS_AT_A_TIME];
                if *visits_left == 0 {
                    (*field, *visits_left) = (next_field, draws.random_range(5..=10));
                    next_field += 1;
                }
                *visits_left -= 1;
                let weather = draws.random_range(0.7..1.3);
                Exposure { field: *field, rows: self.scaled(usual_rows(*field) * weather) }
            };
            if exposures.len() >= earlier_count {
                batches_left -= self.batches_of(exposure.rows) as f64;
            }
            exposures.push(exposure);
        }
        exposures
    }

    fn batches_of(&self, rows: usize) -> usize {
        match self.sender {
            Sender::Camera => DETECTORS,
            Sender::Broker => (rows / self.scaled(ALERTS_PER_BATCH)).max(1),
            Sender::DeepField => 1,
        }
    }

    /// Cuts a visit into its batches, some of which may be empty.
    fn cut(&self, field: &Field, spots: Vec<Spot>) -> Vec<Vec<Spot>> {
        let count = self.batches_of(spots.len());
        let mut batches = vec![Vec::new(); count];
        for (place, spot) in spots.into_iter().enumerate() {
            // A broker gets the detectors' alerts mixed, so each of its batches spans the field.
            let is_camera = self.sender == Sender::Camera;
            batches[if is_camera { field.detector(&spot) } else { place % count }].push(spot);
        }
        batches
    }

    pub(super) fn scaled(&self, rows: f64) -> usize {
        (rows * self.detection_scale).ceil() as usize
    }
}

fn is_in_plane(field: usize) -> bool {
    field % 10 == 4
}

fn usual_rows(field: usize) -> f64 {
    if is_in_plane(field) { ROWS_IN_THE_PLANE } else { ROWS_ELSEWHERE }
}

impl Plan {
    /// How many connections the batches come on.
    pub fn connections(&self) -> usize {
        if self.pipeline.sender == Sender::Camera { DETECTORS } else { 1 }
    }
}
