//! How the astronomers fared: by kind of query, and by the size of a field's answer.

use std::fmt::{self, Formatter};

use super::Report;
use crate::record::QueryRecord;
use crate::waits::Waits;

/// An answer of up to this many pairs is judged by its wait, and a larger one by its rate.
pub(crate) const MOST_PAIRS_JUDGED_BY_WAIT: u64 = 1_000_000;

impl Report {
    pub(super) fn write_queries(&self, out: &mut Formatter<'_>) -> fmt::Result {
        for kind in ["field", "tonight", "cone", "upload"] {
            let asked = self.queries().filter(|query| query.kind == kind);
            write_waits(out, &format!("{kind} queries"), asked.clone().map(|it| it.wait_ms))?;
            // A query that failed before a step never finished it.
            let step = |ms: fn(&QueryRecord) -> Option<f64>| {
                asked.clone().filter(move |it| ms(it).is_some() || it.wait_ms.is_none()).map(ms)
            };
            if asked.clone().any(|query| query.count_ms.is_some()) {
                write_waits(out, "  the count alone", step(|query| query.count_ms))?;
            }
            write_waits(out, "  first rows, after any count", step(|query| query.first_rows_ms))?;
            if kind == "field" {
                write_sizes(out, &asked.collect::<Vec<_>>())?;
            }
        }
        let small = self.queries().filter(|query| query.is_small);
        write_waits(out, "small queries", small.map(|query| query.wait_ms))?;
        match self.queries().filter(|query| query.restarted_after.is_some()).count() {
            0 => Ok(()),
            count => writeln!(out, "downloads that broke off and were begun again: {count}"),
        }
    }
}

fn write_sizes(out: &mut Formatter<'_>, fields: &[&QueryRecord]) -> fmt::Result {
    let is_large = |query: &&&QueryRecord| query.rows > MOST_PAIRS_JUDGED_BY_WAIT;
    let rest = fields.iter().filter(|query| !is_large(query));
    write_waits(out, "  up to 1M pairs, counted and read", rest.map(|query| query.wait_ms))?;
    let read = fields.iter().filter(is_large).filter(|query| query.first_rows_ms.is_some());
    let rates = Waits::new(read.map(|query| Some(query.rows as f64 / query.wait_ms? / 1e3)));
    if rates.is_empty() {
        return Ok(());
    }
    let [least, median] = [0, 50].map(|percent| rates.percentile(percent));
    writeln!(out, "  larger, counted and read: p50 {median:.2}M pairs/s, least {least:.2}M")
}

fn write_waits(
    out: &mut Formatter<'_>,
    title: &str,
    waits_ms: impl Iterator<Item = Option<f64>>,
) -> fmt::Result {
    let waits = Waits::new(waits_ms);
    if waits.is_empty() { Ok(()) } else { writeln!(out, "{title}: {waits}") }
}
