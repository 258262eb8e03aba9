//! What a load showed: its waits, its costs by role, and the verdict of the check.

use std::collections::BTreeMap;
use std::fmt;

use super::calls::Answered;
use super::plan::Plan;
use super::playing::Played;
use super::questions::Subject;
use super::shape::Sender;
use crate::waits::{Waits, or_forever};

/// The night is cut into so many equal periods, to show whether waits or memory grow.
pub(super) const PERIODS: u32 = 4;

const MOST_EXAMPLES: usize = 5;

/// The report on a load. Its last line has the p99 wait.
pub struct Outcome {
    lines: Vec<String>,
    is_success: bool,
}

impl Outcome {
    pub(super) fn new(plan: &Plan, played: &Played, mistakes: Vec<String>) -> Self {
        let pipeline = &plan.pipeline;
        let rows: usize = plan.parts.iter().map(|part| part.spots.len()).sum();
        let mut lines = vec![format!(
            "{} batches of {:.0} rows and {} columns on {} fields in {:.1} s, each answered by {} tables{}{}",
            plan.parts.len(),
            rows as f64 / plan.parts.len() as f64,
            pipeline.columns,
            plan.fields.len(),
            pipeline.duration.as_secs_f64(),
            plan.wanted.len(),
            if pipeline.is_ids_only { " of ids alone" } else { "" },
            if pipeline.has_objects { " and object ids" } else { "" },
        )];

        let visits = slowest_of_each_instant(plan, played);
        let in_period = |period: Option<u32>| {
            Waits::new(visits.iter().filter(|of| period.is_none_or(|it| it == of.0)).map(|of| of.1))
        };
        let waits = in_period(None);
        if pipeline.sender == Sender::Camera {
            lines.push(format!("visits, to their slowest detector: {waits}"));
        }
        lines.push(format!("batches: {}", Waits::new(played.parts.iter().map(|it| it.wait_ms))));
        for (period, memory) in (0..).zip(&played.memory) {
            let [node, gateway] = memory.anonymous_bytes.map(|bytes| bytes as u64 >> 20);
            let waits = in_period(Some(period));
            lines.push(format!(
                "  quarter {}: {waits}; then a node had {node} MiB, a gateway {gateway}",
                period + 1
            ));
        }
        let lateness = Waits::new(played.parts.iter().map(|it| Some(it.late_ms)));
        lines.push(format!("late in leaving: {lateness}"));
        lines.extend(questions(plan, played));
        lines.extend(costs(plan, played));
        lines.extend(errors(played));

        let answers = played.parts.iter().chain(&played.questions).flat_map(|it| &it.claims);
        let rows_checked: u64 = answers.map(|claim| claim.rows_read()).sum();
        lines.push(match mistakes.len() {
            0 => format!("correct: {rows_checked} rows of answers, and every stored column"),
            count => format!("WRONG: {count} mistakes, such as:"),
        });
        lines.extend(mistakes.iter().take(MOST_EXAMPLES).map(|mistake| format!("  {mistake}")));
        lines.push(format!("p99_ms={:.1}", waits.percentile(99)));
        let is_success = mistakes.is_empty() && played.parts.iter().all(|it| it.wait_ms.is_some());
        Self { lines, is_success }
    }

    /// Whether every batch was answered, and nothing was wrong.
    pub fn is_success(&self) -> bool {
        self.is_success
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(&self.lines.join("\n"))
    }
}

/// For each set of batches that were due together, its period and its longest wait.
fn slowest_of_each_instant(plan: &Plan, played: &Played) -> Vec<(u32, Option<f64>)> {
    let both: Vec<_> = plan.parts.iter().zip(&played.parts).collect();
    let slowest = |together: &[(&super::plan::Part, &Answered)]| {
        let period =
            together[0].0.due.div_duration_f64(plan.pipeline.duration) * f64::from(PERIODS);
        let wait_ms = together.iter().map(|(_, of)| or_forever(of.wait_ms)).fold(0.0, f64::max);
        (period as u32, wait_ms.is_finite().then_some(wait_ms))
    };
    both.chunk_by(|a, b| a.0.due == b.0.due).map(slowest).collect()
}

fn questions(plan: &Plan, played: &Played) -> impl Iterator<Item = String> {
    let mut by_kind: BTreeMap<String, Vec<Option<f64>>> = BTreeMap::new();
    for (question, answered) in plan.questions.iter().zip(&played.questions) {
        let kind = match question.subject {
            Subject::LightCurve(_) => "light curves".to_owned(),
            Subject::Astronomer(kind) => format!("queries, {kind:?}").to_lowercase(),
        };
        by_kind.entry(kind).or_default().push(answered.wait_ms);
    }
    by_kind.into_iter().map(|(kind, waits)| format!("{kind}: {}", Waits::new(waits.into_iter())))
}

/// What each role spent, questions included, for each batch that was answered.
fn costs(plan: &Plan, played: &Played) -> Vec<String> {
    let both = plan.parts.iter().zip(&played.parts);
    let ends = both.filter_map(|(part, of)| Some(part.due.as_secs_f64() + of.wait_ms? / 1e3));
    let answered = ends.clone().count() as f64;
    let seconds = ends.fold(plan.pipeline.duration.as_secs_f64(), f64::max);
    let each_ms = |cpu_seconds: f64| cpu_seconds * 1e3 / answered;
    let mut lines =
        vec![format!("answered {:.0} batches a second; each cost:", answered / seconds)];
    let roles = ["nodes", "gateways"].into_iter().zip(&played.costs);
    lines.extend(roles.filter(|(_, costs)| costs.processes > 0).map(|(role, costs)| {
        let kinds = costs.requests().map(|(kind, count)| format!("{kind} {:.2}", count / answered));
        format!(
            "  {role}: {:.2} ms, {:.2} calls, {:.2} syncs, {:.1} kB on the network\n    \
             the busiest took {:.2} ms; calls by kind: {}",
            each_ms(costs.cpu_seconds),
            costs.calls / answered,
            costs.syncs / answered,
            costs.network_bytes / answered / 1e3,
            each_ms(costs.most_cpu_seconds),
            Vec::from_iter(kinds).join(", "),
        )
    }));
    lines.extend(played.ledger_cpu_seconds.map(|it| format!("  ledger: {:.2} ms", each_ms(it))));
    let [nodes, gateways] = &played.costs;
    if gateways.groups > 0.0 {
        let ledger_seconds = played.ledger_cpu_seconds.unwrap_or_default();
        lines.push(format!(
            "  all servers: {:.2} ms, in groups of {:.1}; nodes fetched {:.0} rows",
            each_ms(nodes.cpu_seconds + gateways.cpu_seconds + ledger_seconds),
            answered / gateways.groups,
            nodes.rows_fetched / answered,
        ));
    }
    let own_ms = each_ms(played.sender_cpu_seconds);
    lines.push(format!("  this process, which also makes and checks the rows: {own_ms:.2} ms"));
    lines
}

/// How many calls failed with each kind of error, and one example of each.
fn errors(played: &Played) -> impl Iterator<Item = String> {
    let mut kinds: Vec<(&skyweave_error::Error, usize)> = Vec::new();
    for error in played.parts.iter().chain(&played.questions).filter_map(|it| it.error.as_ref()) {
        let is_alike = |other| std::mem::discriminant(other) == std::mem::discriminant(error);
        match kinds.iter_mut().find(|(example, _)| is_alike(*example)) {
            Some((_, count)) => *count += 1,
            None => kinds.push((error, 1)),
        }
    }
    kinds.into_iter().map(|(example, count)| format!("{count} calls failed like this: {example:?}"))
}
