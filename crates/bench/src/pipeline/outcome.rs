//! What a load showed: its waits, its costs by role, and the verdict of the check.

use std::collections::BTreeMap;
use std::fmt;

use super::checking::Verdict;
use super::feeds::Stream;
use super::periods::{Visit, by_period, slowest_of_each_visit};
use super::plan::{Plan, rows_of};
use super::questions::Subject;
use super::record::Played;
use super::recovery::Recovery;
use super::shape::Sender;
use crate::waits::Waits;

const MOST_EXAMPLES: usize = 5;

/// The report on a load. Its last line has the p99 wait.
pub struct Outcome {
    lines: Vec<String>,
    is_success: bool,
}

impl Outcome {
    pub(super) fn new(plan: &Plan, played: &Played, Verdict { mistakes, gaps }: Verdict) -> Self {
        let (mut lines, visits) = (vec![heading(plan)], slowest_of_each_visit(plan, played));
        let live = Vec::from_iter(visits.iter().filter(|visit| visit.stream.is_live()).copied());
        let waits = Waits::new(live.iter().map(|visit| visit.wait_ms));
        if plan.pipeline.sender == Sender::Camera {
            lines.push(format!("visits, to their slowest detector: {waits}"));
        }
        lines.push(format!("batches: {}", Waits::new(played.parts.iter().map(|it| it.wait_ms))));
        lines.extend(by_period(&plan.pipeline, &live, &played.memory));
        for user in (0..plan.pipeline.users()).filter(|_| plan.pipeline.users() > 1) {
            let own = live.iter().filter(|visit| visit.user == user).map(|visit| visit.wait_ms);
            lines.push(format!("  camera {}: {}", user + 1, Waits::new(own)));
        }
        let lateness = Waits::new(played.parts.iter().map(|it| Some(it.late_ms)));
        lines.push(format!("late in leaving: {lateness}"));
        lines.extend(questions(plan, played));
        lines.extend(costs(plan, played));
        lines.extend(played.failures());
        let recovery = plan.pipeline.trouble.map(|it| Recovery::new(it, plan, played, &visits));
        lines.extend(recovery.iter().flat_map(Recovery::lines));

        let answers = played.parts.iter().chain(&played.questions).flat_map(|it| &it.claims);
        let rows_checked: u64 = answers.map(|claim| claim.rows_read()).sum();
        lines.extend(gaps.iter().map(|gap| format!("NOT CHECKED: {gap}")));
        lines.push(match mistakes.len() {
            0 if !gaps.is_empty() => "nothing was wrong in what could be checked".into(),
            0 => format!("correct: {rows_checked} rows of answers, and every stored column"),
            count => format!("WRONG: {count} mistakes, such as:"),
        });
        lines.extend(mistakes.iter().take(MOST_EXAMPLES).map(|mistake| format!("  {mistake}")));
        lines.extend(recovery.iter().map(Recovery::figures));
        lines.push(format!("p99_ms={:.1}", waits.percentile(99)));
        let is_served = |visit: &Visit| visit.wait_ms.is_some() || visit.stream == Stream::Excess;
        let is_success = mistakes.is_empty() && gaps.is_empty() && visits.iter().all(is_served);
        Self { lines, is_success }
    }

    /// Whether everything was checked and found right, and every batch was answered. Those of a
    /// surge or a flood are meant to be too many, and need not have been.
    pub fn is_success(&self) -> bool {
        self.is_success
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(&self.lines.join("\n"))
    }
}

fn heading(Plan { pipeline, parts, fields, wanted, .. }: &Plan) -> String {
    format!(
        "{} batches of {:.0} rows and {} columns on {} fields in {:.1} s, each answered by {} tables{}{}",
        parts.len(),
        rows_of(parts) as f64 / parts.len() as f64,
        pipeline.columns,
        fields.len(),
        pipeline.duration.as_secs_f64(),
        wanted.len() + pipeline.matches_with_maps_and_hosts().len(),
        if pipeline.is_ids_only { " of ids alone" } else { "" },
        if pipeline.has_objects { " and object ids" } else { "" },
    )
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
    let ends = played.answer_times();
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
