//! The figures of a night, from the records of all its senders, in one screen of text.

use std::fmt;

use skyweave_error::{Result, invalid};

use crate::record::{Checked, QueryRecord, Record, VisitRecord};

const SLOWEST_SHOWN: usize = 5;
const PROBLEM_CHARACTERS: usize = 120;

/// One night, as one or more of its senders saw it.
pub struct Report(Vec<Record>);

impl Report {
    /// Merges records, which must be of one night and of different senders.
    pub fn new(mut records: Vec<Record>) -> Result<Self> {
        records.sort_by_key(|record| record.sender.index);
        let belong = |[one, next]: &[Record; 2]| {
            (&one.sky, one.night, one.sender.count) == (&next.sky, next.night, next.sender.count)
                && one.sender.index != next.sender.index
        };
        if records.is_empty() || !records.array_windows().all(belong) {
            return Err(invalid!("the records are not of one night; give one from each sender"));
        }
        Ok(Self(records))
    }

    /// Whether every visit was acknowledged and nothing was wrong.
    pub fn is_success(&self) -> bool {
        self.mistakes().next().is_none() && self.visits().all(|visit| visit.wait_ms.is_some())
    }

    pub(crate) fn visits(&self) -> impl Iterator<Item = &VisitRecord> {
        self.0.iter().flat_map(|record| &record.visits)
    }

    pub(crate) fn queries(&self) -> impl Iterator<Item = &QueryRecord> + Clone {
        self.0.iter().flat_map(|record| &record.queries)
    }

    fn mistakes(&self) -> impl Iterator<Item = &String> {
        self.0.iter().flat_map(|record| &record.checked.mistakes)
    }

    fn write_phases(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut phases: Vec<(&str, Vec<f64>)> = Vec::new();
        for (phase, took_ms) in self.visits().flat_map(phases_ms) {
            match phases.iter_mut().find(|(known, _)| *known == phase) {
                Some((_, all)) => all.push(took_ms),
                None => phases.push((phase, vec![took_ms])),
            }
        }
        write!(out, "phases p50/p99 ms (rest = client, link, retries):")?;
        for (phase, all) in phases {
            let waits = Waits::new(all.into_iter().map(Some));
            write!(out, " {phase} {:.1}/{:.1}", waits.percentile(50), waits.percentile(99))?;
        }
        let mut slowest: Vec<_> = self.visits().collect();
        slowest.sort_by(|a, b| or_forever(b.wait_ms).total_cmp(&or_forever(a.wait_ms)));
        for visit in slowest.iter().take(SLOWEST_SHOWN) {
            let (VisitRecord { index, rows, pointing, .. }, ms) =
                (visit, or_forever(visit.wait_ms));
            write!(out, "\n  #{index} {ms:.0} ms, {rows} rows, {pointing}:")?;
            phases_ms(visit).try_for_each(|(phase, ms)| write!(out, " {phase} {ms:.0}"))?;
        }
        writeln!(out)
    }

    fn write_checks(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let sum = |of: fn(&Checked) -> u64| self.0.iter().map(|one| of(&one.checked)).sum::<u64>();
        writeln!(
            out,
            "checked by digest against the reference: {} visits ({} pairs), {} queries ({} rows; \
             {} only counted), {} borderline; also stored rows and query versions: {} wrong",
            self.visits().filter(|visit| visit.error.is_none()).count(),
            sum(|checked| checked.visit_pairs),
            self.queries().filter(|query| query.error.is_none()).count(),
            sum(|checked| checked.query_rows),
            sum(|checked| checked.counts),
            sum(|checked| checked.borderline),
            self.mistakes().count(),
        )?;
        let firsts = [
            ("first mistake", self.mistakes().next()),
            ("first failed visit", self.visits().find_map(|visit| visit.error.as_ref())),
            ("first failed query", self.queries().find_map(|query| query.error.as_ref())),
        ];
        let worst = firsts.into_iter().find_map(|(kind, first)| Some((kind, first?)));
        worst.map_or(Ok(()), |(kind, first)| writeln!(out, "{kind}: {first:.PROBLEM_CHARACTERS$}"))
    }

    fn write_costs(&self, out: &mut fmt::Formatter<'_>, detections: usize) -> fmt::Result {
        let (costs, millions) = (&self.0[0].costs, detections as f64 / 1e6);
        let senders = self.0.iter().map(|one| one.sender_cpu_seconds).sum::<f64>() / millions;
        if costs.processes == 0 {
            return writeln!(out, "per million detections: {senders:.2} CPU s, sender and store");
        }
        // Each sender reads the whole cluster's counters, which absent senders have driven too.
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
        )
    }
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Record { sky, night, sender, .. } = &self.0[0];
        let (detections, heard) = (self.visits().map(|visit| visit.rows).sum(), self.0.len());
        let senders = sender.count;
        writeln!(
            out,
            "night {night} on {sky}: {detections} detections, {heard} of {senders} senders"
        )?;
        let waits = Waits::new(self.visits().map(|visit| visit.wait_ms));
        writeln!(out, "visits: {waits}")?;
        self.write_phases(out)?;
        for kind in ["field", "tonight", "cone", "upload", "small"] {
            let is_of =
                |query: &&QueryRecord| query.kind == kind || kind == "small" && query.is_small;
            let asked = self.queries().filter(is_of);
            let waits = Waits::new(asked.map(|query| query.wait_ms));
            if !waits.0.is_empty() {
                writeln!(out, "{kind} queries: {waits}")?;
            }
        }
        for Record { join, flood, .. } in &self.0 {
            join.iter().try_for_each(|haul| writeln!(out, "the whole-sky join: {haul}"))?;
            flood.iter().try_for_each(|haul| writeln!(out, "the flood: {haul}"))?;
        }
        self.write_checks(out)?;
        self.write_costs(out, detections)?;
        write!(out, "p99_ms={:.1}", waits.percentile(99))
    }
}

/// The gateway's phases, and then the rest of the wait.
fn phases_ms(visit: &VisitRecord) -> impl Iterator<Item = (&str, f64)> {
    let inside = visit.phases_ms.iter().map(|(phase, ms)| (phase.as_str(), *ms));
    let inside_ms: f64 = inside.clone().map(|(_, ms)| ms).sum();
    inside.chain(visit.wait_ms.map(|ms| ("rest", ms - inside_ms)))
}

fn or_forever(wait_ms: Option<f64>) -> f64 {
    wait_ms.unwrap_or(f64::INFINITY)
}

/// Milliseconds in order, in which a failure is infinite.
pub(crate) struct Waits(Vec<f64>);

impl Waits {
    pub(crate) fn new(waits_ms: impl Iterator<Item = Option<f64>>) -> Self {
        let mut waits: Vec<_> = waits_ms.map(or_forever).collect();
        waits.sort_by(f64::total_cmp);
        Self(waits)
    }

    /// The least wait that this share of them do not exceed.
    pub(crate) fn percentile(&self, percent: usize) -> f64 {
        let rank = (self.0.len() * percent).div_ceil(100);
        self.0.get(rank.saturating_sub(1)).copied().unwrap_or(f64::NAN)
    }
}

impl fmt::Display for Waits {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [p50, p99, max] = [50, 99, 100].map(|percent| self.percentile(percent));
        let (count, failed) = (self.0.len(), self.0.iter().filter(|ms| ms.is_infinite()).count());
        write!(out, "{count}, p50 {p50:.1} ms, p99 {p99:.1}, max {max:.1}, failed {failed}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failure_is_an_infinite_wait() {
        let waits = |failed| Waits::new((1..=200).map(|ms| (ms > failed).then_some(f64::from(ms))));
        assert_eq!(waits(0).to_string(), "200, p50 100.0 ms, p99 198.0, max 200.0, failed 0");
        assert_eq!(waits(3).to_string(), "200, p50 103.0 ms, p99 inf, max inf, failed 3");
    }
}
