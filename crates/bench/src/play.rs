//! The night itself: an open loop, in which every wait runs from the time that was scheduled.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use arrow::array::RecordBatch;
use skyweave_client::{Batch, Radius, Sky};
use skyweave_error::{Result, invalid};

use crate::astronomers::{Kind, Question, uploads_of};
use crate::bench::{Bench, CATALOGS, DETECTIONS, VISIT_RADIUS_ARCSEC, name};
use crate::costs::{Costs, own_cpu_seconds};
use crate::crowd::Haul;
use crate::digest::Digest;
use crate::load::batch_of;
use crate::record::{Checked, QueryRecord, Record, VisitRecord};
use crate::script::Script;
use crate::threads::{each_on_time, join, sleep_until};

/// An astronomer only counts an answer that is larger than this.
const MOST_ROWS_DOWNLOADED: u64 = 2_000_000;

/// The counters are read this long before a set start, so that they leave out the wait for it.
const LEAD: Duration = Duration::from_secs(2);

/// A night that has been played, and not yet checked.
pub struct Played {
    pub(crate) script: Script,
    pub(crate) record: Record,
    /// For each visit, its matches with each catalog, unless it failed.
    pub(crate) matches: Vec<Vec<Claim>>,
    /// For each query, its count or its rows or both, unless it failed.
    pub(crate) answers: Vec<Vec<Claim>>,
    pub(crate) detections_before: u64,
}

impl Played {
    /// The same night, with what the users who crowded it got done.
    #[must_use]
    pub fn crowded_by(self, join: Option<Haul>, flood: Option<Haul>) -> Self {
        Self { record: Record { join, flood, ..self.record }, ..self }
    }
}

/// What the engine said of an answer.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Claim {
    Count(u64),
    Rows(Digest),
}

/// The time on the wall, by which senders agree on a start and faults are placed in a night.
#[expect(clippy::disallowed_methods, reason = "it times the answers, and changes none")]
pub fn unix_time() -> Duration {
    SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default()
}

impl Bench {
    /// Plays a night, at once or at a Unix time. `meanwhile` runs on a thread from its start.
    pub fn play(
        &self,
        script: Script,
        start_at: Option<Duration>,
        meanwhile: impl FnOnce() + Send,
    ) -> Result<Played> {
        let detections_before = self.rows_in(DETECTIONS)?.unwrap_or(0);
        self.warm_connections()?;
        if let Some(start_at) = start_at {
            let late = || invalid!("the start has passed; give a later one");
            thread::sleep(start_at.checked_sub(unix_time()).ok_or_else(late)?.saturating_sub(LEAD));
        }
        let metrics_before = self.sky.metrics(self.call())?;
        let (now, now_unix) = (Instant::now(), unix_time());
        let start_unix = start_at.unwrap_or(now_unix);
        let start = now + start_unix.saturating_sub(now_unix) - now_unix.saturating_sub(start_unix);
        sleep_until(start);

        let cpu_before = own_cpu_seconds();
        let sender = Sender { bench: self, script: &script, start_unix, newest: 0.into() };
        let visits =
            script.visits.iter().map(|own| (start + script.schedule[own.0].send_offset, own));
        let askers = self.astronomers.iter().cycle().chain(std::iter::repeat(&self.sky));
        let queries = script.queries.iter().zip(askers);
        let queries = queries.map(|(own, sky)| (start + own.0.send_offset, (own, sky)));
        let (visits, queries) = thread::scope(|scope| {
            scope.spawn(meanwhile);
            let asked =
                scope.spawn(|| each_on_time(queries, |due, (own, sky)| sender.ask(sky, due, own)));
            (each_on_time(visits, |due, own| sender.send(due, own)), join(asked))
        });
        let sender_cpu_seconds = own_cpu_seconds() - cpu_before;

        // A cluster that has not survived the night has no costs, but its waits are still wanted.
        let costs =
            Costs::between(&metrics_before, &self.sky.metrics(self.call()).unwrap_or_default());
        let (visits, matches) = visits.into_iter().unzip();
        let (queries, answers) = queries.into_iter().unzip();
        let record = Record {
            sky: self.survey.key(),
            night: script.night(),
            sender: script.sender,
            visits,
            queries,
            join: None,
            flood: None,
            costs,
            sender_cpu_seconds,
            checked: Checked::default(),
        };
        Ok(Played { script, record, matches, answers, detections_before })
    }

    /// Calls take turns among the gateways, and one that is asked for health calls every node.
    fn warm_connections(&self) -> Result<()> {
        let processes = self.sky.metrics(self.call())?;
        let mut gateways = processes.iter().filter(|metrics| metrics.node.is_none());
        gateways.try_for_each(|_| self.sky.health(self.call()).map(drop))
    }
}

struct Sender<'a> {
    bench: &'a Bench,
    script: &'a Script,
    start_unix: Duration,
    /// The newest version that a receipt has had.
    newest: AtomicU64,
}

impl Sender<'_> {
    fn send(&self, due: Instant, own: &(usize, RecordBatch)) -> (VisitRecord, Vec<Claim>) {
        let visit = &self.script.schedule[own.0];
        let mut record = VisitRecord {
            index: own.0,
            scheduled_unix_seconds: (self.start_unix + visit.send_offset).as_secs_f64(),
            rows: visit.rows,
            pointing: format!("{:?}", visit.pointing),
            wait_ms: None,
            version: None,
            phases_ms: Vec::new(),
            error: None,
        };
        let claims = self.ingest(batch_of(visit, own.1.clone()), due, &mut record);
        record.error = claims.as_ref().err().map(ToString::to_string);
        (record, claims.unwrap_or_default())
    }

    fn ingest(&self, batch: Batch, due: Instant, record: &mut VisitRecord) -> Result<Vec<Claim>> {
        let radius = Radius::from_arcsec(VISIT_RADIUS_ARCSEC)?;
        let matches = CATALOGS.map(|catalog| (name(catalog).to_owned(), radius)).into();
        let receipt = self.bench.sky.ingest(Batch { matches, ..batch }, self.bench.call())?;
        let wait = due.elapsed();
        self.newest.fetch_max(receipt.version.0, SeqCst);
        let claim = |catalog| {
            let with = receipt.matches.iter().find(|matches| matches.catalog == name(catalog));
            Digest::of_pairs(with.map_or(&[], |matches| &matches.batches)).map(Claim::Rows)
        };
        let claims = CATALOGS.into_iter().map(claim).collect::<Result<_>>()?;
        let phases = receipt.timings.0.into_iter();
        record.phases_ms = phases.map(|(phase, took)| (phase, milliseconds(took))).collect();
        (record.wait_ms, record.version) = (Some(milliseconds(wait)), Some(receipt.version.0));
        Ok(claims)
    }

    fn ask(
        &self,
        sky: &Sky,
        due: Instant,
        own: &(Question, Option<RecordBatch>),
    ) -> (QueryRecord, Vec<Claim>) {
        let mut record = QueryRecord {
            kind: format!("{:?}", own.0.kind).to_lowercase(),
            is_small: own.0.is_small,
            scheduled_unix_seconds: (self.start_unix + own.0.send_offset).as_secs_f64(),
            wait_ms: None,
            rows: 0,
            version: None,
            version_acknowledged: self.newest.load(SeqCst),
            error: None,
        };
        let claims = self.answer(sky, own, due, &mut record);
        record.error = claims.as_ref().err().map(ToString::to_string);
        (record, claims.unwrap_or_default())
    }

    fn answer(
        &self,
        sky: &Sky,
        (question, upload): &(Question, Option<RecordBatch>),
        due: Instant,
        record: &mut QueryRecord,
    ) -> Result<Vec<Claim>> {
        let Self { bench, script, .. } = self;
        let answer =
            sky.query(question.query(script.night())?, uploads_of(upload), bench.call())?;
        let may_be_large = matches!(question.kind, Kind::Field | Kind::Tonight);
        let count = may_be_large.then(|| answer.count(bench.call())).transpose()?;
        let is_wanted = count.is_none_or(|rows| rows <= MOST_ROWS_DOWNLOADED);
        let batches = is_wanted.then(|| answer.collect(bench.call())).transpose()?;
        let wait = due.elapsed();
        let digest = if question.kind == Kind::Cone { Digest::of_rows } else { Digest::of_pairs };
        let digest = batches.as_deref().map(digest).transpose()?;
        record.rows = count.or(digest.map(|digest| digest.rows)).unwrap_or(0);
        (record.wait_ms, record.version) = (Some(milliseconds(wait)), Some(answer.version().0));
        Ok(count.map(Claim::Count).into_iter().chain(digest.map(Claim::Rows)).collect())
    }
}

fn milliseconds(duration: Duration) -> f64 {
    duration.as_secs_f64() * 1e3
}
