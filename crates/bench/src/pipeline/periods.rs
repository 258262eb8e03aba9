//! The waits of whole visits, and whether they or the servers' memory grow from period to period.

use std::ops::Range;
use std::time::Duration;

use super::feeds::Stream;
use super::plan::{Part, Plan};
use super::record::{Answered, Played};
use super::shape::Pipeline;
use crate::costs::Memory;
use crate::waits::{Waits, or_forever};

/// A load is reported in quarters, unless those would be longer than this.
const LONGEST_PERIOD: Duration = Duration::from_secs(600);

/// The batches of one exposure that were due together.
#[derive(Clone, Copy)]
pub(super) struct Visit {
    pub(super) user: usize,
    pub(super) stream: Stream,
    pub(super) due_seconds: f64,
    /// The longest of their waits; none if any failed.
    pub(super) wait_ms: Option<f64>,
}

/// The visits, in the order in which they were due.
pub(super) fn slowest_of_each_visit(plan: &Plan, played: &Played) -> Vec<Visit> {
    let both: Vec<_> = plan.parts.iter().zip(&played.parts).collect();
    let slowest = |together: &[(&Part, &Answered)]| {
        let Part { field, stream, due, .. } = *together[0].0;
        let wait_ms = together.iter().map(|(_, of)| or_forever(of.wait_ms)).fold(0.0, f64::max);
        let wait_ms = wait_ms.is_finite().then_some(wait_ms);
        Visit { user: plan.user_of(field), stream, due_seconds: due.as_secs_f64(), wait_ms }
    };
    let are_together = |a: &Part, b: &Part| (a.exposure, a.due) == (b.exposure, b.due);
    both.chunk_by(|a, b| are_together(a.0, b.0)).map(slowest).collect()
}

impl Pipeline {
    /// The periods, from the start. The last may be shorter than the others.
    pub(super) fn periods(&self) -> Vec<Range<Duration>> {
        let quarter = Duration::from_nanos_u128(self.duration.as_nanos().div_ceil(4));
        let length = self.period.unwrap_or(quarter.min(LONGEST_PERIOD));
        let starts = (0..).map(|number| length * number).take_while(|start| *start < self.duration);
        starts.map(|start| start..self.duration.min(start + length)).collect()
    }
}

/// A line for each period, and then one that compares the last with the second.
pub(super) fn by_period(pipeline: &Pipeline, visits: &[Visit], memory: &[Memory]) -> Vec<String> {
    let (mut lines, mut figures) = (Vec::new(), Vec::new());
    for (period, memory) in pipeline.periods().into_iter().zip(memory) {
        let [start, end] = [period.start, period.end].map(|time| time.as_secs_f64());
        let due = visits.iter().filter(|visit| (start..end).contains(&visit.due_seconds));
        let waits = Waits::new(due.map(|visit| visit.wait_ms));
        let [node, gateway] = memory.anonymous_bytes;
        figures.push([waits.percentile(99), node, gateway]);
        let [node, gateway] = [node, gateway].map(|bytes| bytes as u64 >> 20);
        lines.push(format!(
            "  seconds {start:.0} to {end:.0}: {waits}; then a node had {node} MiB, a gateway {gateway}"
        ));
    }
    if let [_, second, .., last] = &figures[..] {
        let [p99, node, gateway] = [0, 1, 2].map(|at| figure(Some(last[at] / second[at]), 2));
        lines.push(format!(
            "  the last period over the second: p99 {p99}, a node's memory {node}, a gateway's {gateway}"
        ));
    }
    lines
}

/// A figure with so many decimal `places`, or a word if it could not be measured.
pub(super) fn figure(value: Option<f64>, places: usize) -> String {
    let value = value.filter(|value| !value.is_nan());
    value.map_or_else(|| "unknown".into(), |value| format!("{value:.places$}"))
}
