//! One batch or one question: making its calls, timing them, and only then looking at the answer.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Instant;

use parking_lot::Mutex;
use skyweave_client::{Batch, Call, Condition, Find, Match, Radius, Receipt, Side, Sky};
use skyweave_error::{Error, Result};
use skyweave_synth::Measurement;

use super::maps_and_hosts::claims_of;
use super::objects::{objects_in, objects_of};
use super::plan::{Part, Plan};
use super::questions::{OPTICAL, Question, Subject};
use super::record::Answered;
use super::shape::{DETECTIONS, Wanted};
use super::tables::{measurements, wrong_column};
use crate::astronomers::Kind;
use crate::digest::{Claim, Digest};
use crate::sender::{MOST_ROWS_DOWNLOADED, since_ms};
use crate::threads::sleep_until;

pub(super) struct Caller<'a> {
    pub(super) plan: &'a Plan,
    /// The newest version that a receipt has had.
    newest: AtomicU64,
    /// The names of the phases that receipts have had.
    pub(super) phases: Mutex<Vec<String>>,
}

impl Wanted {
    /// The earliest time of a right row that counts for `part`.
    pub(super) fn first_mjd(&self, part: &Part) -> Option<f64> {
        // Half a minute keeps this clear of every exposure, however its digits are rounded.
        Some(Measurement::mjd_of_exposure(part.exposure) - self.last_days? - 0.0003)
    }
}

impl<'a> Caller<'a> {
    pub(super) fn new(plan: &'a Plan) -> Self {
        Self { plan, newest: 0.into(), phases: Mutex::default() }
    }

    /// A part with all its columns, which asks for every table that is wanted.
    pub(super) fn batch_of(&self, part: &Part) -> Result<Batch> {
        let wanted = self.plan.wanted.iter().enumerate();
        let more = self.plan.pipeline.matches_with_maps_and_hosts().into_iter().map(Ok);
        let matches =
            wanted.map(|of| self.match_of(part, of)).chain(more).collect::<Result<_>>()?;
        Ok(Batch { matches, ..self.plan.batch_of(part)? })
    }

    /// Looks at the outcome of a `part`, which left `late_ms` and ended `wait_ms` after it was due.
    pub(super) fn look_at(
        &self,
        (sky, part): (&Sky, &Part),
        outcome: Result<Receipt>,
        late_ms: f64,
        mut wait_ms: f64,
    ) -> Answered {
        let mut answered = Answered { late_ms, ..Answered::due_at(part.due) };
        let read = |receipt: Receipt| {
            self.read(&receipt, &mut answered)?;
            wait_ms += self.read_objects((sky, part), &receipt, &mut answered)?;
            Ok(())
        };
        let error = outcome.and_then(read).err();
        let is_unknown = matches!(error, Some(Error::OutcomeUnknown(_)));
        Answered {
            wait_ms: error.is_none().then_some(wait_ms),
            ended_ms: wait_ms,
            is_in_doubt: is_unknown && answered.version.is_none(),
            error,
            ..answered
        }
    }

    /// A batch that was sent twice may have to ask for its objects. Says how long that took.
    fn read_objects(
        &self,
        (sky, part): (&Sky, &Part),
        receipt: &Receipt,
        answered: &mut Answered,
    ) -> Result<f64> {
        let pipeline = &self.plan.pipeline;
        if !pipeline.has_objects {
            return Ok(0.0);
        }
        let spots = self.plan.spots(part);
        if let Some(objects) = objects_in(receipt, &spots)? {
            answered.objects = objects;
            return Ok(0.0);
        }
        let (began, catalog) = (Instant::now(), self.plan.catalog(DETECTIONS, part.field));
        let objects = sky.objects_of(&catalog, receipt, self.call(began)?)?;
        let tables = objects.collect(self.call(began)?)?;
        answered.objects = objects_of(&tables, &spots)?;
        Ok(since_ms(began))
    }

    fn read(&self, receipt: &Receipt, answered: &mut Answered) -> Result<()> {
        answered.version = Some(receipt.version.0);
        self.newest.fetch_max(receipt.version.0, SeqCst);
        let phases = receipt.timings.0.iter();
        let phases = phases.map(|(name, took)| (self.number_of(name), took.as_secs_f32() * 1e3));
        answered.phases_ms = phases.collect();
        let table_at = |number: usize| {
            let table = receipt.matches.get(number).and_then(|matches| matches.batches.as_ref());
            table.ok_or_else(|| Error::OutcomeUnknown("a receipt came without its pairs".into()))
        };
        for (number, wanted) in self.plan.wanted.iter().enumerate() {
            let table = table_at(number)?;
            answered.claims.push(Claim::Rows(Digest::of_pairs(table)?));
            answered.note(wrong_column(table, "right_", wanted.table, wanted.measurements)?);
        }
        if self.plan.pipeline.has_maps_and_hosts {
            let first = self.plan.wanted.len();
            answered.claims.extend(claims_of(table_at(first)?, table_at(first + 1)?)?);
        }
        Ok(())
    }

    fn number_of(&self, phase: &str) -> u8 {
        let mut phases = self.phases.lock();
        let number = phases.iter().position(|known| known == phase).unwrap_or(phases.len());
        if number == phases.len() {
            phases.push(phase.to_owned());
        }
        number as u8
    }

    fn match_of(&self, part: &Part, (number, wanted): (usize, &Wanted)) -> Result<Match> {
        let columns = measurements(wanted.table, wanted.measurements);
        let recent = |mjd| Condition { sql: format!("mjd >= {mjd:?}"), side: Some(Side::Right) };
        Ok(Match {
            name: number.to_string(),
            find: wanted.nearest.map_or(Find::All, Find::Nearest),
            columns: columns.map(|column| format!("right_{}", column.name())).collect(),
            conditions: wanted.first_mjd(part).map(recent).into_iter().collect(),
            ..Match::all_pairs(
                self.plan.catalog(wanted.table, part.field),
                Radius::from_arcsec(wanted.radius_arcsec)?,
            )
        })
    }

    /// Makes the question, waits until it is due, and asks it.
    pub(super) fn ask(&self, sky: &Sky, due: Instant, question: &Question) -> Answered {
        let mut answered = Answered::due_at(question.due);
        let asked = self.answer(sky, due, question, &mut answered);
        let ended_ms = answered.wait_ms.unwrap_or_else(|| since_ms(due));
        Answered { error: asked.err(), ended_ms, ..answered }
    }

    fn answer(
        &self,
        sky: &Sky,
        due: Instant,
        question: &Question,
        answered: &mut Answered,
    ) -> Result<()> {
        let (query, uploads) = self.plan.query(question)?;
        sleep_until(due);
        answered.late_ms = since_ms(due);
        let acknowledged = self.newest.load(SeqCst);
        let answer = sky.query(query, uploads, self.call(due)?)?;
        let may_be_large = !question.subject.is_small();
        let count = may_be_large.then(|| answer.count(self.call(due)?)).transpose()?;
        let is_wanted = count.is_none_or(|rows| rows <= MOST_ROWS_DOWNLOADED);
        let rows = is_wanted.then(|| answer.collect(self.call(due)?)).transpose()?;
        let wait_ms = since_ms(due);

        answered.claims.extend(count.map(Claim::Count));
        let searched = match question.subject {
            Subject::LightCurve(_) => Some((DETECTIONS, self.plan.pipeline.measurements())),
            Subject::Astronomer(Kind::Cone) => {
                Some((OPTICAL, self.plan.references[0].measurements))
            }
            Subject::Astronomer(_) => None,
        };
        if let Some(rows) = rows {
            let digest = if searched.is_some() { Digest::of_rows } else { Digest::of_pairs };
            answered.claims.push(Claim::Rows(digest(&rows)?));
            if let Some((table, count)) = searched {
                answered.note(wrong_column(&rows, "", table, count)?);
            }
        }
        let version = answer.version().0;
        if version < acknowledged {
            answered.mistake =
                Some(format!("version {version}, after a receipt of {acknowledged}"));
        }
        (answered.wait_ms, answered.version) = (Some(wait_ms), Some(version));
        Ok(())
    }

    /// A call that ends when the time of what was `due` is up.
    pub(super) fn call(&self, due: Instant) -> Result<Call> {
        let left = self.plan.pipeline.timeout.checked_sub(due.elapsed());
        let left =
            left.ok_or_else(|| Error::Unavailable("its time was up before a call".into()))?;
        Ok(Call::default().within(Some(left)))
    }
}

impl Answered {
    fn note(&mut self, wrong_column: Option<String>) {
        if let Some(name) = wrong_column {
            self.mistake = Some(format!("the column {name} is wrong or missing"));
        }
    }
}
