//! Where the visits' waits went: by size, by pointing, by phase, and around a fault.

use std::collections::BTreeSet;
use std::fmt::{self, Formatter};

use super::Report;
use crate::record::VisitRecord;
use crate::waits::{Waits, or_forever};

const SLOWEST_SHOWN: usize = 5;

/// The classes of size begin at these shares of the visits, which suits nights of any scale.
const SIZE_PERCENTILES: [usize; 5] = [0, 50, 80, 95, 99];

/// A visit is taken to meet a fault if it is under way then, or is due this soon after.
const AFTERMATH_SECONDS: f64 = 3.0;

impl Report {
    pub(super) fn write_visits(&self, out: &mut Formatter<'_>) -> fmt::Result {
        writeln!(out, "visits: {}", self.waits(|_| true))?;
        let mut visits: Vec<_> = self.visits().collect();
        visits.sort_by_key(|visit| visit.rows);
        let edges = SIZE_PERCENTILES.map(|percent| visits.len() * percent / 100);
        for (&from, &to) in edges.iter().zip(edges[1..].iter().chain([&visits.len()])) {
            if let class @ ([first, .., last] | [first @ last]) = &visits[from..to] {
                let waits = Waits::new(class.iter().map(|visit| visit.wait_ms));
                writeln!(out, "  {} to {} rows: {waits}", first.rows, last.rows)?;
            }
        }
        for pointing in BTreeSet::from_iter(visits.iter().map(|visit| &visit.pointing)) {
            writeln!(out, "  {pointing}: {}", self.waits(|visit| visit.pointing == *pointing))?;
        }
        let routes = BTreeSet::from_iter(visits.iter().filter_map(|visit| route(visit)));
        for one in routes.iter().filter(|_| routes.len() > 1) {
            writeln!(
                out,
                "  by {one}: {}",
                self.waits(|visit| route(visit).as_ref() == Some(one))
            )?;
        }
        self.write_fault(out)?;
        self.write_phases(out)?;
        visits.sort_by(|a, b| or_forever(b.wait_ms).total_cmp(&or_forever(a.wait_ms)));
        for visit in visits.iter().take(SLOWEST_SHOWN) {
            let VisitRecord { index, rows, pointing, .. } = visit;
            write!(
                out,
                "  #{index} {:.0} ms, {rows} rows, {pointing}:",
                or_forever(visit.wait_ms)
            )?;
            phases_ms(visit).try_for_each(|(phase, ms)| write!(out, " {phase} {ms:.0}"))?;
            writeln!(out)?;
        }
        Ok(())
    }

    pub(super) fn waits(&self, is_wanted: impl Fn(&VisitRecord) -> bool) -> Waits {
        Waits::new(self.visits().filter(|visit| is_wanted(visit)).map(|visit| visit.wait_ms))
    }

    fn write_fault(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let Some(fault) = self.0.iter().find_map(|record| record.fault) else { return Ok(()) };
        let (fault, night) = (fault.as_secs_f64(), &self.0[0]);
        let (into, length) = (fault - night.start.as_secs_f64(), night.duration.as_secs_f64());
        let place = if (0.0..length).contains(&into) { "inside" } else { "OUTSIDE" };
        writeln!(out, "fault at {fault:.3}: second {into:.2}, {place} the night of {length} s")?;
        let mut visits: Vec<_> = self.visits().collect();
        visits.sort_by_key(|visit| visit.index);
        if let Some(last) = visits.iter().rfind(|visit| visit.scheduled_unix_seconds <= fault) {
            writeln!(out, "  the last visit due before it was #{}, {}", last.index, last.pointing)?;
        }
        let is_before = |visit: &VisitRecord| {
            let took_seconds = visit.wait_ms.map_or(f64::INFINITY, |ms| ms / 1e3);
            visit.scheduled_unix_seconds + took_seconds < fault
        };
        let is_later = |it: &VisitRecord| it.scheduled_unix_seconds >= fault + AFTERMATH_SECONDS;
        writeln!(out, "  done before it: {}", self.waits(is_before))?;
        let met = self.waits(|visit| !is_before(visit) && !is_later(visit));
        writeln!(out, "  under way, or due within {AFTERMATH_SECONDS} s: {met}")?;
        writeln!(out, "  due later: {}", self.waits(is_later))
    }

    fn write_phases(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let mut done: Vec<_> = self.visits().filter(|visit| visit.wait_ms.is_some()).collect();
        done.sort_by(|a, b| or_forever(a.wait_ms).total_cmp(&or_forever(b.wait_ms)));
        let middle = &done[done.len() * 45 / 100..(done.len() * 55).div_ceil(100)];
        let slowest = &done[done.len() * 99 / 100..];
        let mut names = Vec::new();
        for (name, _) in done.iter().flat_map(|visit| phases_ms(visit)) {
            if !names.contains(&name) {
                names.push(name);
            }
        }
        write!(out, "mean ms of the middle 10% / slowest 1% (rest = client, link, retries):")?;
        for name in names {
            let [middle_ms, slowest_ms] = [middle, slowest].map(|visits| {
                let all = visits.iter().flat_map(|visit| phases_ms(visit));
                let named = all.filter(|(phase, _)| *phase == name);
                named.fold(0.0, |sum, (_, ms)| sum + ms) / visits.len() as f64
            });
            write!(out, " {name} {middle_ms:.1}/{slowest_ms:.1}")?;
        }
        writeln!(out)
    }
}

/// The names of its phases, which tell how a visit went, unless it failed.
fn route(visit: &VisitRecord) -> Option<String> {
    let names: Vec<_> = visit.phases_ms.iter().map(|(phase, _)| phase.as_str()).collect();
    visit.wait_ms.map(|_| names.join("-"))
}

/// The phases in a receipt, and then the rest of the wait.
fn phases_ms(visit: &VisitRecord) -> impl Iterator<Item = (&str, f64)> {
    let inside = visit.phases_ms.iter().map(|(phase, ms)| (phase.as_str(), *ms));
    let inside_ms: f64 = inside.clone().map(|(_, ms)| ms).sum();
    inside.chain(visit.wait_ms.map(|ms| ("rest", ms - inside_ms)))
}
