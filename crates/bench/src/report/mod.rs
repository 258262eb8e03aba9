//! The figures of a night, from the records of all its senders, in one screen of text.

mod queries;
mod visits;

use std::fmt;

use skyweave_error::{Result, invalid};

pub(crate) use self::queries::MOST_PAIRS_JUDGED_BY_WAIT;
use crate::digest::Claim;
use crate::record::{QueryRecord, Record, VisitRecord};
use crate::waits::Waits;

const PROBLEM_CHARACTERS: usize = 160;

/// One night, as one or more of its senders saw it.
pub struct Report(Vec<Record>);

impl Report {
    /// Merges records, which must be of one night and of different senders.
    pub fn new(mut records: Vec<Record>) -> Result<Self> {
        records.sort_by_key(|record| record.sender.index);
        let belong =
            |[one, next]: &[Record; 2]| one.is_of_same_night(next) && one.sender != next.sender;
        if records.is_empty() || !records.array_windows().all(belong) {
            return Err(invalid!("the records are not of one night; give one from each sender"));
        }
        Ok(Self(records))
    }

    /// A report for each night among the records, in the order in which they were played.
    pub fn of_each_night(mut records: Vec<Record>) -> Result<Vec<Self>> {
        records.sort_by_key(|record| (record.start, record.night));
        records.chunk_by(Record::is_of_same_night).map(|night| Self::new(night.to_vec())).collect()
    }

    /// Whether every visit was acknowledged, and everything was checked and found right.
    pub fn is_success(&self) -> bool {
        self.is_checked() && self.mistakes().next().is_none() && self.has_every_receipt()
    }

    /// Whether every visit was acknowledged, which says nothing of its matches.
    pub fn has_every_receipt(&self) -> bool {
        self.visits().all(|visit| visit.wait_ms.is_some())
    }

    fn is_checked(&self) -> bool {
        self.0.iter().all(|record| record.checked.is_some())
    }

    pub(crate) fn visits(&self) -> impl Iterator<Item = &VisitRecord> {
        self.0.iter().flat_map(|record| &record.visits)
    }

    pub(crate) fn queries(&self) -> impl Iterator<Item = &QueryRecord> + Clone {
        self.0.iter().flat_map(|record| &record.queries)
    }

    fn mistakes(&self) -> impl Iterator<Item = &String> {
        self.0.iter().flat_map(|record| &record.checked).flat_map(|checked| &checked.mistakes)
    }

    fn write_checks(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.is_checked() {
            let claims = || self.queries().map(|query| &query.claims[..]);
            let checks = self.0.iter().flat_map(|record| &record.checked);
            writeln!(
                out,
                "checked by digest against the reference: {} visits ({} pairs), {} queries \
                 ({} rows; {} only counted), {} borderline; also stored rows and query versions: \
                 {} wrong",
                self.visits().filter(|visit| visit.wait_ms.is_some()).count(),
                self.visits().flat_map(|visit| &visit.matches).map(|it| it.rows).sum::<u64>(),
                self.queries().filter(|query| query.wait_ms.is_some()).count(),
                claims().flatten().map(Claim::rows_read).sum::<u64>(),
                claims().filter(|claims| matches!(claims, [Claim::Count(_)])).count(),
                checks.map(|checked| checked.borderline).sum::<u64>(),
                self.mistakes().count(),
            )?;
        } else {
            writeln!(out, "NOT CHECKED: give every sender's record to bench check")?;
        }
        let firsts = [
            ("first mistake", self.mistakes().next()),
            ("first failed visit", self.visits().find_map(|visit| visit.error.as_ref())),
            ("first failed query", self.queries().find_map(|query| query.error.as_ref())),
        ];
        let mut firsts = firsts.into_iter().filter_map(|(kind, first)| Some((kind, first?)));
        firsts.try_for_each(|(kind, first)| writeln!(out, "{kind}: {first:.PROBLEM_CHARACTERS$}"))
    }

    fn write_senders(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let cores = |one: &Record| one.sender_cpu_seconds / one.duration.as_secs_f64();
        let cores: Vec<_> = self.0.iter().map(|one| format!("{:.2}", cores(one))).collect();
        let late = Waits::new(self.visits().map(|visit| Some(visit.late_ms)));
        let [p99, max] = [99, 100].map(|percent| late.percentile(percent));
        let cores = cores.join(", ");
        writeln!(
            out,
            "senders' busy cores: {cores}; visits left late by p99 {p99:.1} ms, max {max:.1}"
        )
    }

    fn write_costs(&self, out: &mut fmt::Formatter<'_>, detections: usize) -> fmt::Result {
        let (costs, millions) = (&self.0[0].costs, detections as f64 / 1e6);
        let senders = self.0.iter().map(|one| one.sender_cpu_seconds).sum::<f64>() / millions;
        if self.0[0].sender.index > 0 {
            return writeln!(out, "per million detections: senders {senders:.2} CPU s");
        }
        if costs.processes == 0 {
            return writeln!(out, "per million detections: {senders:.2} CPU s, sender and store");
        }
        // The first sender reads the whole cluster's counters, which absent senders have driven too.
        let millions = millions * f64::from(self.0[0].sender.count) / self.0.len() as f64;
        let ledger = costs.ledger_cpu_seconds.map(|cpu| format!("{:.2} CPU s", cpu / millions));
        writeln!(
            out,
            "per million detections: {:.2} CPU s and {:.1} MB of network in {} of {} nodes and \
             gateways; ledger {}; senders {senders:.2} CPU s\n\
             rows fetched between nodes {}, stand-ins {}, failovers {}, overloads {}; \
             {:.1} CPU s computing for queries",
            costs.cpu_seconds / millions,
            costs.network_bytes / 1e6 / millions,
            costs.processes_counted,
            costs.processes,
            ledger.as_deref().unwrap_or("not included"),
            costs.rows_fetched,
            costs.stand_ins,
            costs.failovers,
            costs.overloads,
            costs.query_cpu_seconds,
        )?;
        writeln!(out, "{}", costs.memory)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Record { survey, night, sender, start, .. } = &self.0[0];
        let (detections, heard) = (self.visits().map(|visit| visit.rows).sum(), self.0.len());
        writeln!(
            out,
            "night {night} on {} from {:.3}: {detections} detections, {heard} of {} senders",
            survey.key(),
            start.as_secs_f64(),
            sender.count
        )?;
        self.write_visits(out)?;
        self.write_queries(out)?;
        for Record { join, flood, .. } in &self.0 {
            join.iter().try_for_each(|haul| writeln!(out, "the whole-sky join: {haul}"))?;
            flood.iter().try_for_each(|haul| writeln!(out, "the flood: {haul}"))?;
        }
        self.write_checks(out)?;
        self.write_costs(out, detections)?;
        self.write_senders(out)?;
        let caveat = if self.is_checked() { "" } else { " unchecked" };
        write!(out, "p99_ms={:.1}{caveat}", self.waits(|_| true).percentile(99))
    }
}
