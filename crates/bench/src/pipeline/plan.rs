//! Every batch of a load, and when it is due. At most its ids and positions are made beforehand.

use std::borrow::Cow;
use std::time::Duration;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use skyweave_client::Call;
use skyweave_error::Result;
use skyweave_synth::{DETECTORS, Field, Spot};

use super::exposures::Exposure;
use super::feeds::{Feed, Stream};
use super::maps_and_hosts::SkyMap;
use super::questions::{Question, questions};
use super::shape::{Pipeline, Reference, Sender, Wanted};

/// The cameras of an array share so many connections, as they would share computers.
const ARRAY_CONNECTIONS: usize = 200;

/// One sending of a batch.
#[derive(Clone)]
pub(super) struct Part {
    pub(super) key: String,
    pub(super) field: usize,
    pub(super) exposure: u32,
    /// Never 0.
    pub(super) rows: usize,
    /// Its rows, unless it is a whole exposure, which is made again whenever it is needed.
    spots: Option<Vec<Spot>>,
    /// The connection that it is sent on. Each detector has its own.
    pub(super) connection: usize,
    pub(super) stream: Stream,
    /// When its sender has it, from the start.
    pub(super) taken: Duration,
    /// When it is due, which is later only after an outage. A camera's visit is due all at once.
    pub(super) due: Duration,
}

pub(super) fn rows_of<'a>(parts: impl IntoIterator<Item = &'a Part>) -> u64 {
    parts.into_iter().map(|part| part.rows as u64).sum()
}

/// All the calls of a load.
pub struct Plan {
    pub(super) pipeline: Pipeline,
    pub(super) references: Vec<Reference>,
    pub(super) wanted: Vec<Wanted>,
    pub(super) fields: Vec<Field>,
    pub(super) maps: Vec<SkyMap>,
    /// The user whose camera visits each field.
    users: Vec<usize>,
    /// What is stored before the start: a deep field's history, or else one visit of each feed.
    pub(super) earlier: Vec<Part>,
    /// In the order in which they are due.
    pub(super) parts: Vec<Part>,
    pub(super) questions: Vec<Question>,
}

impl Pipeline {
    /// Makes the plan of this load. It depends on nothing else.
    pub fn plan(self) -> Result<Plan> {
        self.check()?;
        let draws = &mut ChaCha8Rng::seed_from_u64(self.seed);
        let (feeds, mut users) = (self.feeds(draws), Vec::new());
        let point = |feed| {
            let fields = users.len()..users.len() + self.fields_for_each(feeds.len());
            let exposures = self.exposures(feed, fields, draws);
            let end = exposures.iter().map(|exposure| exposure.field + 1).max();
            users.resize(end.unwrap_or(users.len()), feed.user);
            exposures
        };
        let exposures = Vec::from_iter(feeds.iter().map(point));

        let (references, wanted) = (self.references()?, self.wanted()?);
        let (fields, earlier, parts) = (self.fields(users.len())?, Vec::new(), Vec::new());
        let mut plan = Plan {
            pipeline: self,
            references,
            wanted,
            maps: self.maps_over(&fields),
            fields,
            users,
            earlier,
            parts,
            questions: Vec::new(),
        };
        let mut first_exposure = 0;
        for (feed, exposures) in feeds.iter().enumerate().zip(exposures) {
            plan.add(feed, first_exposure, &exposures);
            first_exposure += exposures.len() as u32;
        }
        plan.parts.sort_by_key(|part| part.due);
        Ok(Plan { questions: questions(&plan, draws), ..plan })
    }
}

impl Plan {
    /// Adds the batches of a feed, whose exposures are numbered from `first`.
    fn add(&mut self, (number, feed): (usize, &Feed), first: u32, exposures: &[Exposure]) {
        let cut = |(at, exposure)| self.batches_of(number, first + at as u32, exposure);
        let visits: Vec<_> = exposures.par_iter().enumerate().map(cut).collect();
        let (is_camera, mut before) = (self.pipeline.sender == Sender::Camera, 0);
        for (visit, exposure) in visits.into_iter().zip(exposures) {
            if exposure.is_earlier {
                self.earlier.extend(visit);
                continue;
            }
            let (together, count) =
                if is_camera { (DETECTORS, DETECTORS) } else { (1, visit.len()) };
            for (place, part) in visit.into_iter().enumerate() {
                let Some((taken, stream)) = feed.taking(before + place / together, together) else {
                    continue;
                };
                let sendings = feed.sendings(taken, stream);
                let copies = std::iter::repeat_n(part, sendings.len()).zip(sendings);
                self.parts.extend(copies.map(|(part, (due, stream))| Part {
                    taken,
                    due,
                    stream,
                    ..part
                }));
            }
            before += count;
        }
    }

    /// The batches of the exposure with this `number`, which have no times yet.
    fn batches_of(&self, feed: usize, number: u32, exposure: &Exposure) -> Vec<Part> {
        let (Self { pipeline, fields, .. }, Exposure { field, rows, .. }) = (self, *exposure);
        let part = |place, rows, spots| Part {
            key: format!("visit-{number}/{place}"),
            field,
            exposure: number,
            rows,
            spots,
            connection: match pipeline.sender {
                Sender::Camera => feed * DETECTORS + place,
                Sender::Array => feed % ARRAY_CONNECTIONS,
                _ => feed,
            },
            stream: Stream::Live,
            taken: Duration::ZERO,
            due: Duration::ZERO,
        };
        if exposure.is_earlier || pipeline.batches_of(rows) == 1 {
            return vec![part(0, rows, None)];
        }
        let cut = pipeline.cut(&fields[field], pipeline.expose(&fields[field], number, rows));
        let filled = cut.into_iter().enumerate().filter(|(_, spots)| !spots.is_empty());
        filled.map(|(place, spots)| part(place, spots.len(), Some(spots))).collect()
    }

    pub(super) fn spots<'a>(&self, part: &'a Part) -> Cow<'a, [Spot]> {
        let whole = || self.pipeline.expose(&self.fields[part.field], part.exposure, part.rows);
        part.spots.as_deref().map_or_else(|| whole().into(), Cow::Borrowed)
    }

    pub(super) fn user_of(&self, field: usize) -> usize {
        self.users[field]
    }

    /// The catalog that has a table's rows in a field.
    pub(super) fn catalog(&self, table: u64, field: usize) -> String {
        self.pipeline.catalog(table, self.user_of(field))
    }

    /// A call that ends even if the cluster has gone.
    pub(super) fn call(&self) -> Call {
        Call::default().within(Some(self.pipeline.timeout))
    }
}
