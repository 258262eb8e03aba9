//! What the astronomers cost the visits: quiet nights beside crowded ones.

use std::collections::BTreeSet;
use std::fmt;

use crate::Report;
use crate::waits::Waits;

/// Nights without queries and nights with them, played in turn on one cluster.
#[derive(Default)]
pub struct Comparison {
    /// The nights of visits alone.
    pub quiet: Vec<Report>,
    /// The others.
    pub crowded: Vec<Report>,
}

impl Comparison {
    /// Whether every visit was acknowledged and nothing was wrong.
    pub fn is_success(&self) -> bool {
        self.quiet.iter().chain(&self.crowded).all(Report::is_success)
    }
}

impl fmt::Display for Comparison {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut p99_of = |kind: &str, nights: &[Report]| {
            let waits = |nights: &[Report]| {
                Waits::new(nights.iter().flat_map(Report::visits).map(|visit| visit.wait_ms))
            };
            let each = nights.chunks(1).map(|one| format!("{:.1}", waits(one).percentile(99)));
            let (each, all) = (each.collect::<Vec<_>>().join(", "), waits(nights));
            writeln!(out, "{kind} nights' visits: {all}; each night's p99 {each}")?;
            Ok(all.percentile(99))
        };
        let (quiet_ms, crowded_ms) =
            (p99_of("quiet", &self.quiet)?, p99_of("crowded", &self.crowded)?);
        let small = self.crowded.iter().flat_map(Report::queries).filter(|query| query.is_small);
        for kind in BTreeSet::from_iter(small.clone().map(|query| &query.kind)) {
            let waits = small.clone().filter(|query| query.kind == *kind);
            writeln!(
                out,
                "small {kind} queries: {}",
                Waits::new(waits.map(|query| query.wait_ms))
            )?;
        }
        let small = Waits::new(small.map(|query| query.wait_ms));
        writeln!(out, "all small queries: {small}")?;
        write!(
            out,
            "all_right={} quiet_p99_ms={quiet_ms:.1} crowded_p99_ms={crowded_ms:.1} ratio={:.2} \
             small_p99_ms={:.0} small_max_ms={:.0}",
            self.is_success(),
            crowded_ms / quiet_ms,
            small.percentile(99),
            small.percentile(100),
        )
    }
}
