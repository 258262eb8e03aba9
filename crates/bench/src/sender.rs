//! One visit or one query: sending it, timing it, and only then digesting its answer.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use skyweave_client::{Answer, Batch, Match, Radius, Sky};
use skyweave_error::{Error, Result};

use crate::astronomers::{Kind, Question, uploads_of};
use crate::bench::{Bench, CATALOGS, VISIT_RADIUS_ARCSEC, name};
use crate::digest::{Claim, Digest};
use crate::load::batch_of;
use crate::record::{QueryRecord, VisitRecord};
use crate::script::Script;

/// An astronomer only counts an answer that is larger than this.
pub(crate) const MOST_ROWS_DOWNLOADED: u64 = 2_000_000;

pub(crate) struct Sender<'a> {
    bench: &'a Bench,
    script: &'a Script,
    start_unix: Duration,
    /// The newest version that a receipt has had.
    newest: AtomicU64,
}

impl<'a> Sender<'a> {
    pub(crate) fn new(bench: &'a Bench, script: &'a Script, start_unix: Duration) -> Self {
        Self { bench, script, start_unix, newest: 0.into() }
    }

    pub(crate) fn send(&self, due: Instant, own: &(usize, RecordBatch)) -> VisitRecord {
        let visit = &self.script.schedule[own.0];
        let mut record = VisitRecord {
            index: own.0,
            scheduled_unix_seconds: (self.start_unix + visit.send_offset).as_secs_f64(),
            rows: visit.rows,
            pointing: format!("{:?}", visit.pointing),
            late_ms: since_ms(due),
            ..VisitRecord::default()
        };
        let sent = self.ingest(batch_of(visit, own.1.clone()), due, &mut record);
        VisitRecord { error: sent.err().map(|error| error.to_string()), ..record }
    }

    fn ingest(&self, batch: Batch, due: Instant, record: &mut VisitRecord) -> Result<()> {
        let radius = Radius::from_arcsec(VISIT_RADIUS_ARCSEC)?;
        let matches = CATALOGS.map(|catalog| Match::all_pairs(name(catalog), radius)).into();
        let receipt = self.bench.sky.ingest(Batch { matches, ..batch }, self.bench.call())?;
        if receipt.matches.iter().any(|matches| matches.batches.is_none()) {
            return Err(Error::OutcomeUnknown(
                "the visit is stored, but its pairs did not come".into(),
            ));
        }
        let wait_ms = since_ms(due);
        self.newest.fetch_max(receipt.version.0, SeqCst);
        let digest = |catalog| {
            let with = receipt.matches.iter().find(|matches| matches.wanted.name == name(catalog));
            Digest::of_pairs(
                with.and_then(|matches| matches.batches.as_deref()).unwrap_or_default(),
            )
        };
        record.matches = CATALOGS.into_iter().map(digest).collect::<Result<_>>()?;
        let phases = receipt.timings.0.into_iter();
        record.phases_ms = phases.map(|(phase, took)| (phase, milliseconds(took))).collect();
        (record.wait_ms, record.version) = (Some(wait_ms), Some(receipt.version.0));
        Ok(())
    }

    pub(crate) fn ask(
        &self,
        sky: &Sky,
        due: Instant,
        own: &(Question, Option<RecordBatch>),
    ) -> QueryRecord {
        let mut record = QueryRecord {
            kind: format!("{:?}", own.0.kind).to_lowercase(),
            is_small: own.0.is_small,
            scheduled_unix_seconds: (self.start_unix + own.0.send_offset).as_secs_f64(),
            version_acknowledged: self.newest.load(SeqCst),
            ..QueryRecord::default()
        };
        let answered = self.answer(sky, own, due, &mut record);
        QueryRecord { error: answered.err().map(|error| error.to_string()), ..record }
    }

    fn answer(
        &self,
        sky: &Sky,
        (question, upload): &(Question, Option<RecordBatch>),
        due: Instant,
        record: &mut QueryRecord,
    ) -> Result<()> {
        let Self { bench, script, .. } = self;
        let answer =
            sky.query(question.query(script.night())?, uploads_of(upload), bench.call())?;
        let may_be_large = matches!(question.kind, Kind::Field | Kind::Tonight);
        let count = may_be_large.then(|| answer.count(bench.call())).transpose()?;
        record.count_ms = count.map(|_| since_ms(due));
        let is_wanted = count.is_none_or(|rows| rows <= MOST_ROWS_DOWNLOADED);
        let batches = is_wanted.then(|| self.download(&answer, due, record)).transpose()?;
        let wait_ms = since_ms(due);
        let digest = if question.kind == Kind::Cone { Digest::of_rows } else { Digest::of_pairs };
        let digest = batches.as_deref().map(digest).transpose()?;
        record.rows = count.or(digest.map(|digest| digest.rows)).unwrap_or(0);
        (record.wait_ms, record.version) = (Some(wait_ms), Some(answer.version().0));
        record.claims =
            count.map(Claim::Count).into_iter().chain(digest.map(Claim::Rows)).collect();
        Ok(())
    }

    fn download(
        &self,
        answer: &Answer,
        due: Instant,
        record: &mut QueryRecord,
    ) -> Result<Vec<RecordBatch>> {
        let (began, mut rows) = (Instant::now(), answer.rows(self.bench.call()));
        let first = rows.next().transpose()?;
        record.first_rows_ms = Some(since_ms(due));
        // A stream does not outlive its gateway, so the astronomer begins again, in the time left.
        first.map(Ok).into_iter().chain(rows).collect::<Result<_>>().or_else(|error| {
            record.restarted_after = Some(error.to_string());
            let time_left = self.bench.timeout.saturating_sub(began.elapsed());
            answer.collect(self.bench.call().within(Some(time_left)))
        })
    }
}

pub(crate) fn since_ms(instant: Instant) -> f64 {
    milliseconds(instant.elapsed())
}

/// To the microsecond, which keeps records short.
fn milliseconds(duration: Duration) -> f64 {
    duration.as_micros() as f64 / 1e3
}
