//! The two users who crowd a night: one joins the whole sky again and again, and one floods.

use std::collections::{BTreeMap, BTreeSet};
use std::f64::consts::TAU;
use std::fmt;
use std::ops::ControlFlow::{Break, Continue};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;

use arrow::array::RecordBatch;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use skyweave_client::{Call, Query, Radius, Source};
use skyweave_error::Result;
use skyweave_synth::{Catalog, Cone};

use crate::astronomers::{BAADES_WINDOW_DEG, region_of, uploads_of};
use crate::bench::{Bench, name};

pub(crate) const JOIN_RADIUS_ARCSEC: f64 = 1.0;

/// The flood falls on this many fields, in a ring, so that it reaches many nodes.
const FLOODED_FIELDS: u32 = 8;
const WIDEST_RING_DEG: f64 = 2.0;

/// For each field, the radius of a cone in degrees, of a match in arcseconds, and what becomes
/// of it. In the bulge these have 4 to 40 million pairs. The last is wider than the margin.
const FLOODED_MATCHES: [(f64, f64, Fate); 3] =
    [(0.1, 8.0, Fate::Read), (0.3, 8.0, Fate::Counted), (0.03, 30.0, Fate::Counted)];

/// The size of each field's upload, at a detection scale of 1.
const FLOODED_UPLOAD_ROWS: f64 = 200_000.0;

/// What one of those users got done.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Haul {
    /// How many answers came whole.
    pub answers: u64,
    /// How many pairs those had.
    pub pairs: u64,
    /// How many calls failed, nearly always by being refused for as long as the client kept trying.
    pub failures: u64,
    /// For each question, every size that its answer had. There should be one.
    pub sizes: BTreeMap<usize, BTreeSet<u64>>,
}

impl fmt::Display for Haul {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{} answers, {} pairs, {} given up", self.answers, self.pairs, self.failures)
    }
}

pub(crate) struct Heavy {
    query: Query,
    upload: Option<RecordBatch>,
    fate: Fate,
}

enum Fate {
    Counted,
    Read,
    /// And then dropped.
    Saved,
}

impl Bench {
    /// Saves the join of optical with infrared, again and again, for as long as `wait` takes.
    pub fn keep_joining(&self, wait: impl FnOnce()) -> Result<Haul> {
        let query = optical_with_infrared(JOIN_RADIUS_ARCSEC)?;
        Ok(self.keep_asking(&[Heavy { query, upload: None, fate: Fate::Saved }], 1, wait))
    }

    /// Keeps `at_once` heavy queries going for as long as `wait` takes. One that fails is followed at once.
    pub fn keep_flooding(&self, at_once: usize, wait: impl FnOnce()) -> Result<Haul> {
        Ok(self.keep_asking(&self.flood()?, at_once, wait))
    }

    pub(crate) fn flood(&self) -> Result<Vec<Heavy>> {
        let patch = self.survey.patch;
        let (ra_deg, dec_deg) = patch.map_or(BAADES_WINDOW_DEG, |patch| patch.centre_deg());
        let ring_deg = WIDEST_RING_DEG.min(patch.map_or(f64::MAX, |it| it.radius_deg() / 2.0));
        let mut targets = self.survey.night(0)?.visits()?.swap_remove(0);
        targets.rows = (FLOODED_UPLOAD_ROWS * self.survey.detection_scale).ceil() as usize;
        let mut questions = Vec::new();
        for field in 0..FLOODED_FIELDS {
            let (north, east) = (TAU * f64::from(field) / f64::from(FLOODED_FIELDS)).sin_cos();
            let around = |radius_deg| {
                let dec_deg = (dec_deg + ring_deg * north).clamp(-90.0, 90.0);
                Cone::new(ra_deg + ring_deg * east, dec_deg, radius_deg)
            };
            for (cone_deg, radius_arcsec, fate) in FLOODED_MATCHES {
                let region = Some(region_of(around(cone_deg)?)?);
                let query = Query { region, ..optical_with_infrared(radius_arcsec)? };
                questions.push(Heavy { query, upload: None, fate });
            }
            targets.field = around(ring_deg)?;
            let radius = Radius::from_arcsec(JOIN_RADIUS_ARCSEC)?;
            let query = Query::all_pairs(Source::Upload(0), stored(Catalog::Optical), radius);
            questions.push(Heavy { query, upload: Some(targets.detections()), fate: Fate::Read });
        }
        Ok(questions)
    }

    fn keep_asking(&self, questions: &[Heavy], at_once: usize, wait: impl FnOnce()) -> Haul {
        let (haul, is_over) = (Mutex::new(Haul::default()), Arc::new(AtomicBool::new(false)));
        let call = || {
            let is_over = is_over.clone();
            let watch = move |_| if is_over.load(Relaxed) { Break(()) } else { Continue(()) };
            Call::default().watched_by(watch)
        };
        let keep_asking = |first: usize| {
            for (number, question) in questions.iter().enumerate().cycle().skip(first) {
                let (answered, mut haul) = (self.ask_heavy(question, call), haul.lock());
                match answered {
                    _ if is_over.load(Relaxed) => break,
                    Ok(pairs) => {
                        (haul.answers, haul.pairs) = (haul.answers + 1, haul.pairs + pairs);
                        haul.sizes.entry(number).or_default().insert(pairs);
                    }
                    Err(_) => haul.failures += 1,
                }
            }
        };
        thread::scope(|scope| {
            (0..at_once).for_each(|first| drop(scope.spawn(move || keep_asking(first))));
            wait();
            is_over.store(true, Relaxed);
        });
        haul.into_inner()
    }

    pub(crate) fn ask_heavy(&self, heavy: &Heavy, call: impl Fn() -> Call) -> Result<u64> {
        let answer = self.sky.query(heavy.query.clone(), uploads_of(&heavy.upload), call())?;
        match heavy.fate {
            Fate::Counted => answer.count(call()),
            Fate::Read => answer.rows(call()).map(|batch| Ok(batch?.num_rows() as u64)).sum(),
            Fate::Saved => {
                let name = format!("joined-{}", answer.version().0);
                answer.save(&name, call())?;
                let rows = self.rows_in(&name)?.unwrap_or(0);
                self.sky.drop(&name, self.call()).map(|_| rows)
            }
        }
    }
}

fn stored(catalog: Catalog) -> Source {
    Source::Catalog(name(catalog).into())
}

pub(crate) fn optical_with_infrared(radius_arcsec: f64) -> Result<Query> {
    let radius = Radius::from_arcsec(radius_arcsec)?;
    Ok(Query::all_pairs(stored(Catalog::Optical), stored(Catalog::Infrared), radius))
}
