//! One batch or one question: making its calls, timing them, and only then looking at the answer.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Instant;

use arrow::array::RecordBatch;
use skyweave_client::{
    Batch, Call, Condition, Find, Join, Keep, Match, Query, Radius, Receipt, Side, Sky, Source,
};
use skyweave_error::{Error, Result};
use skyweave_synth::Measurement;

use super::plan::{Part, Plan};
use super::questions::{OPTICAL, Question, Subject};
use super::shape::{DETECTIONS, Wanted};
use super::tables::{measurements, wrong_column};
use crate::astronomers::Kind;
use crate::digest::{Claim, Digest};
use crate::sender::{MOST_ROWS_DOWNLOADED, since_ms};
use crate::threads::{several_at_once, sleep_until};

/// What became of a batch or a question.
#[derive(Clone, Debug, Default)]
pub(super) struct Answered {
    /// How long after it was due it was handed to the client. This is part of its wait.
    pub(super) late_ms: f64,
    /// From when it was due until its last column was held; none if it failed.
    pub(super) wait_ms: Option<f64>,
    /// The version of a batch that was stored, or of a question's answer.
    pub(super) version: Option<u64>,
    /// For a batch, one for each table that was wanted. For a question, its count or rows or both.
    pub(super) claims: Vec<Claim>,
    /// What was seen to be wrong without the reference.
    pub(super) mistake: Option<String>,
    pub(super) error: Option<Error>,
}

pub(super) struct Caller<'a> {
    plan: &'a Plan,
    /// The newest version that a receipt has had.
    newest: AtomicU64,
}

impl Wanted {
    /// The earliest time of a right row that counts for `part`.
    pub(super) fn first_mjd(&self, part: &Part) -> Option<f64> {
        // Half a minute keeps this clear of every exposure, however its digits are rounded.
        Some(Measurement::mjd_of_exposure(part.exposure()) - self.last_days? - 0.0003)
    }
}

impl<'a> Caller<'a> {
    pub(super) fn new(plan: &'a Plan) -> Self {
        Self { plan, newest: 0.into() }
    }

    /// Makes the batch, waits until it is due, and sends it.
    pub(super) fn send(&self, sky: &Sky, due: Instant, part: &Part) -> Answered {
        let mut answered = Answered::default();
        let sent = self.plan.batch_of(part).and_then(|batch| {
            sleep_until(due);
            answered.late_ms = since_ms(due);
            self.ingest(sky, due, part, batch, &mut answered)
        });
        Answered { error: sent.err(), ..answered }
    }

    /// A receipt has the tables of plain pairs. Each of the others is a match of the stored batch.
    fn ingest(
        &self,
        sky: &Sky,
        due: Instant,
        part: &Part,
        batch: Batch,
        answered: &mut Answered,
    ) -> Result<()> {
        let Plan { pipeline, wanted, .. } = self.plan;
        let named = |of: &Wanted| {
            Ok(Match::all_pairs(pipeline.catalog(of.table), Radius::from_arcsec(of.radius_arcsec)?))
        };
        let matches = wanted.iter().filter(|of| of.is_plain()).map(named).collect::<Result<_>>()?;
        let receipt = sky.ingest(Batch { matches, ..batch }, self.call(due)?)?;
        answered.version = Some(receipt.version.0);
        self.newest.fetch_max(receipt.version.0, SeqCst);

        let read = |(number, wanted): (usize, &Wanted)| {
            if let Some(pairs) = pairs_in(&receipt, &pipeline.catalog(wanted.table), wanted) {
                return Ok((number, pairs));
            }
            let query = Query { at: Some(receipt.version), ..self.match_of(part, wanted)? };
            Ok((number, sky.query(query, Vec::new(), self.call(due)?)?.collect(self.call(due)?)?))
        };
        let calls = wanted.iter().filter(|wanted| !wanted.is_plain()).count();
        let mut tables: Vec<_> = match calls {
            0 | 1 => wanted.iter().enumerate().map(read).collect::<Result<_>>()?,
            _ => several_at_once(calls, wanted.iter().enumerate(), read)?,
        };
        let wait_ms = since_ms(due);

        tables.sort_by_key(|(number, _)| *number);
        for (wanted, (_, table)) in wanted.iter().zip(&tables) {
            answered.claims.push(Claim::Rows(Digest::of_pairs(table)?));
            answered.note(wrong_column(table, "right_", wanted.table, wanted.measurements)?);
        }
        answered.wait_ms = Some(wait_ms);
        Ok(())
    }

    fn match_of(&self, part: &Part, wanted: &Wanted) -> Result<Query> {
        let stored = |table| Source::Catalog(self.plan.pipeline.catalog(table));
        let join = Join {
            right: stored(wanted.table),
            radius: Radius::from_arcsec(wanted.radius_arcsec)?,
            find: wanted.nearest.map_or(Find::All, Find::Nearest),
            keep: Keep::Matched,
        };
        let columns = measurements(wanted.table, wanted.measurements);
        let recent = |mjd| Condition { sql: format!("mjd >= {mjd:?}"), side: Some(Side::Right) };
        Ok(Query {
            batch: Some(part.key.clone()),
            join: Some(join),
            columns: columns.map(|column| format!("right_{}", column.name())).collect(),
            conditions: wanted.first_mjd(part).map(recent).into_iter().collect(),
            ..Query::search(stored(DETECTIONS))
        })
    }

    /// Makes the question, waits until it is due, and asks it.
    pub(super) fn ask(&self, sky: &Sky, due: Instant, question: &Question) -> Answered {
        let mut answered = Answered::default();
        let asked = self.answer(sky, due, question, &mut answered);
        Answered { error: asked.err(), ..answered }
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
        let may_be_large =
            matches!(question.subject, Subject::Astronomer(Kind::Field | Kind::Tonight));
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
    fn call(&self, due: Instant) -> Result<Call> {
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

/// The table that is `wanted` of `catalog`, if the receipt has it.
fn pairs_in(receipt: &Receipt, catalog: &str, wanted: &Wanted) -> Option<Vec<RecordBatch>> {
    let matches = receipt.matches.iter().find(|matches| matches.wanted.name == catalog);
    matches.filter(|_| wanted.is_plain())?.batches.clone()
}
