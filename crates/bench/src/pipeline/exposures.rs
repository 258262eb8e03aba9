//! Where each kind of sender points, how much it sees there, and how it cuts that into batches.

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use skyweave_error::Result;
use skyweave_synth::{DETECTORS, Field, Spot};

use super::feeds::Feed;
use super::shape::{DEEP_FIELD_VISITS, Pipeline, Sender};

/// A telescope goes round this many fields, and visits each 5 to 10 times before it leaves it.
const FIELDS_AT_A_TIME: usize = 4;

/// Every tenth field is in the galactic plane. With these, a detector has 55 rows on average, and
/// so has each camera of an array. A visit that is sent whole has 40,000.
const DETECTOR_ROWS: [f64; 2] = [39.0, 200.0];
const WHOLE_VISIT_ROWS: [f64; 2] = [22_000.0, 200_000.0];

const ALERTS_PER_BATCH: f64 = 400.0;

/// Two in five of a deep field's detections are of these variables, each of which then has about a
/// thousand detections in a year.
const DEEP_FIELD_ROWS: f64 = 5000.0;
const DEEP_FIELD_VARIABLES: f64 = 4200.0;

/// The patch of an array's camera. The sky has room for over 5,000 of these.
const PATCH_RADIUS_DEG: f64 = 0.7;

/// A visit whose detections have not been made yet.
#[derive(Clone, Copy)]
pub(super) struct Exposure {
    pub(super) field: usize,
    pub(super) rows: usize,
    /// Whether it is stored before the start.
    pub(super) is_earlier: bool,
}

impl Pipeline {
    /// The earlier exposures of a feed, and then enough for all its batches, on these `fields`.
    pub(super) fn exposures(
        &self,
        feed: &Feed,
        fields: std::ops::Range<usize>,
        draws: &mut ChaCha8Rng,
    ) -> Vec<Exposure> {
        let earlier_count = if self.sender == Sender::DeepField { DEEP_FIELD_VISITS } else { 1 };
        let mut current = Vec::from_iter((0..FIELDS_AT_A_TIME).map(|field| (field, 0)));
        current.iter_mut().for_each(|(_, visits_left)| *visits_left = draws.random_range(5..=10));
        let (mut exposures, mut next_field) = (Vec::new(), FIELDS_AT_A_TIME);
        let mut batches_left = feed.batches();
        while exposures.len() < earlier_count as usize || batches_left > 0.0 {
            let (field, rows) = if self.sender == Sender::DeepField {
                (fields.start, DEEP_FIELD_ROWS)
            } else {
                let (field, visits_left) = &mut current[exposures.len() % FIELDS_AT_A_TIME];
                if *visits_left == 0 {
                    (*field, *visits_left) = (next_field, draws.random_range(5..=10));
                    next_field += 1;
                }
                *visits_left -= 1;
                let (field, weather) =
                    (fields.start + *field % fields.len(), draws.random_range(0.7..1.3));
                (field, self.usual_rows(field) * weather)
            };
            let (rows, is_earlier) = (self.scaled(rows), exposures.len() < earlier_count as usize);
            if !is_earlier {
                batches_left -= self.batches_of(rows) as f64;
            }
            exposures.push(Exposure { field, rows, is_earlier });
        }
        exposures
    }

    /// The most fields that one of so many `feeds` goes to.
    pub(super) fn fields_for_each(&self, feeds: usize) -> usize {
        if self.sender == Sender::Array { 1 } else { (self.most_fields / feeds).max(1) }
    }

    /// Places so many fields, and chooses the sources in each that are seen again and again.
    pub(super) fn fields(&self, count: usize) -> Result<Vec<Field>> {
        let (sky, in_plane) = (self.sky()?, (0..count).map(is_in_plane));
        let fields = match self.sender {
            Sender::Array => Field::scatter_with_radius(sky, PATCH_RADIUS_DEG, in_plane)?,
            _ => Field::scatter(sky, in_plane)?,
        };
        let with_variables = |(number, field): (usize, Field)| {
            let is_deep = self.sender == Sender::DeepField;
            let count = if is_deep { DEEP_FIELD_VARIABLES } else { 1.5 * self.usual_rows(number) };
            field.with_variables(sky, self.scaled(count))
        };
        Ok(fields.into_par_iter().enumerate().map(with_variables).collect())
    }

    /// The detections of the exposure with this `number`.
    pub(super) fn expose(&self, field: &Field, number: u32, rows: usize) -> Vec<Spot> {
        field.exposure(number, rows, if self.sender == Sender::DeepField { 0.4 } else { 0.9 })
    }

    pub(super) fn batches_of(&self, rows: usize) -> usize {
        match self.sender {
            Sender::Camera => DETECTORS,
            Sender::Broker => (rows / self.scaled(ALERTS_PER_BATCH)).max(1),
            Sender::DeepField | Sender::Array | Sender::Visits => 1,
        }
    }

    /// Cuts a visit into its batches, some of which may be empty.
    pub(super) fn cut(&self, field: &Field, spots: Vec<Spot>) -> Vec<Vec<Spot>> {
        let count = self.batches_of(spots.len());
        let mut batches = vec![Vec::new(); count];
        for (place, spot) in spots.into_iter().enumerate() {
            // A broker gets the detectors' alerts mixed, so each of its batches spans the field.
            let is_camera = self.sender == Sender::Camera;
            batches[if is_camera { field.detector(&spot) } else { place % count }].push(spot);
        }
        batches.iter_mut().for_each(Vec::shrink_to_fit);
        batches
    }

    pub(super) fn scaled(&self, rows: f64) -> usize {
        (rows * self.detection_scale).ceil() as usize
    }

    fn usual_rows(&self, field: usize) -> f64 {
        let kind = usize::from(is_in_plane(field));
        match self.sender {
            Sender::Array => DETECTOR_ROWS[kind],
            Sender::Visits => WHOLE_VISIT_ROWS[kind],
            _ => DETECTOR_ROWS[kind] * DETECTORS as f64,
        }
    }
}

fn is_in_plane(field: usize) -> bool {
    field % 10 == 4
}
