//! How a cluster fared in a trouble: what it got done, what that cost, whom it hurt, and for how long.

use std::ops::Range;

use super::feeds::Stream;
use super::periods::{Visit, figure};
use super::plan::Plan;
use super::record::Played;
use super::trouble::{Trouble, TroubleKind};
use crate::waits::{Waits, or_forever};

/// This share of the time before a trouble is the cluster's warming up. The rest shows what is usual.
const WARMING_SHARE: f64 = 0.25;

/// A wait is usual if it is at most so many times the p99 before the trouble.
const USUAL_WAIT_FACTOR: f64 = 1.5;

/// The usual waits are back with the first visit that has one, if nine in ten of the visits in the
/// next so many seconds have one too.
const STEADY_SECONDS: f64 = 10.0;

/// The cost of a batch is listed for stretches of so many seconds.
const COST_SECONDS: usize = 5;

/// A reading of the processor time comes a little after its second.
const READING_SLACK_SECONDS: f64 = 0.5;

/// When a visit or a query was due, and its wait in milliseconds unless it failed.
type Timed = (f64, Option<f64>);

/// All times are in seconds from the start of the load.
pub(super) struct Recovery<'a> {
    plan: &'a Plan,
    played: &'a Played,
    visits: &'a [Visit],
    trouble: Range<f64>,
    /// The time that shows what is usual.
    before: Range<f64>,
    /// From when the cluster felt the trouble, until all that was due by its end had ended.
    during: Range<f64>,
    /// The time in which the cluster was offered more than it could do.
    pressed: Range<f64>,
    /// When each batch was answered, in order.
    answer_times: Vec<f64>,
}

impl<'a> Recovery<'a> {
    pub(super) fn new(
        trouble: Trouble,
        plan: &'a Plan,
        played: &'a Played,
        visits: &'a [Visit],
    ) -> Self {
        let [start, end] = [trouble.at, trouble.span().end].map(|time| time.as_secs_f64());
        let backlog = played.parts.iter().filter(|it| it.due_seconds <= end);
        let gone = backlog.map(|it| it.end_seconds()).fold(end, f64::max);
        let (during, pressed) = match trouble.kind {
            TroubleKind::Surge(_) | TroubleKind::Flood(_) => (start..gone, start..end),
            TroubleKind::Outage => (end..gone, end..gone),
            TroubleKind::Fault => (start..gone, end..gone),
        };
        let mut answer_times = Vec::from_iter(played.answer_times());
        answer_times.sort_by(f64::total_cmp);
        let before = start * WARMING_SHARE..start;
        Self { plan, played, visits, trouble: start..end, before, during, pressed, answer_times }
    }

    pub(super) fn lines(&self) -> Vec<String> {
        let (Range { start, end }, gone) = (self.trouble.clone(), self.during.end);
        let mut lines = vec![format!(
            "the trouble lasted from second {start} to {end}, and its backlog had gone at {gone:.1}"
        )];
        for (name, calls) in self.streams().into_iter().filter(|(_, calls)| !calls.is_empty()) {
            lines.push(format!("  {name}"));
            let spans = [self.before.clone(), self.during.clone(), gone..f64::INFINITY];
            for (when, span) in ["before", "during", "after"].into_iter().zip(spans) {
                let waits = waits_in(&calls, &span);
                lines.extend((!waits.is_empty()).then(|| format!("    {when}: {waits}")));
            }
        }
        let seconds = 0..self.answer_times.last().map_or(0, |last| *last as usize + 1);
        let span = |from: usize, length: usize| from as f64..(from + length) as f64;
        let answered = seconds.clone().map(|at| self.answered_in(&span(at, 1)).to_string());
        lines.push(format!(
            "  batches answered in each second: {}",
            Vec::from_iter(answered).join(" ")
        ));
        let costs = seconds.step_by(COST_SECONDS).map(|at| self.cost_ms(&span(at, COST_SECONDS)));
        let costs = Vec::from_iter(costs.map(|cost_ms| figure(cost_ms, 1))).join(" ");
        lines.push(format!(
            "  ms of the servers' time for a batch, in each {COST_SECONDS} s: {costs}"
        ));
        lines.push(match self.back_at() {
            Some(back) => format!(
                "  the usual waits were back {:.1} s after its end, and {:.1} s after the backlog had gone",
                back - end,
                (back - gone).max(0.0),
            ),
            None => "  the usual waits did not come back in time to be seen to stay".into(),
        });
        lines
    }

    /// The main figures, as `name=value`, for programs to read.
    pub(super) fn figures(&self) -> String {
        let Self { trouble, before, during, pressed, .. } = self;
        let [own, others, _, _, _, small_queries] = self.streams().map(|(_, calls)| calls);
        let p99 = |calls, span| Some(waits_in(calls, span).percentile(99));
        let goodput = self.answered_in(pressed) as f64 / (pressed.end - pressed.start);
        let figures = [
            ("goodput_per_second", Some(goodput)),
            ("cost_ms", self.cost_ms(pressed)),
            ("usual_cost_ms", self.cost_ms(before)),
            ("cleared_after_s", Some(during.end - trouble.end)),
            ("back_after_s", Some(self.back_at().unwrap_or(f64::INFINITY) - trouble.end)),
            ("own_p99_ms", p99(&own, during)),
            ("others_p99_ms", p99(&others, during)),
            ("others_usual_p99_ms", p99(&others, before)),
            ("small_queries_p99_ms", p99(&small_queries, during)),
        ];
        figures.map(|(name, value)| format!("{name}={}", figure(value, 2))).join(" ")
    }

    /// Those who are reported apart, with their visits or queries.
    fn streams(&self) -> [(&'static str, Vec<Timed>); 6] {
        let visits = |is_wanted: &dyn Fn(&Visit) -> bool| {
            let wanted = self.visits.iter().filter(|visit| is_wanted(visit));
            wanted.map(|visit| self.placed((visit.due_seconds, visit.wait_ms))).collect()
        };
        let asked = self.plan.questions.iter().zip(&self.played.questions);
        let small = asked.filter(|(question, _)| question.subject.is_small());
        [
            ("the first user's live visits", visits(&|it| it.stream.is_live() && it.user == 0)),
            ("other users' live visits", visits(&|it| it.stream.is_live() && it.user > 0)),
            ("the visits of the surge or flood", visits(&|it| it.stream == Stream::Excess)),
            ("the visits of the backlog", visits(&|it| it.stream == Stream::Backlog)),
            ("the visits that were sent again", visits(&|it| it.stream == Stream::Again)),
            (
                "small queries",
                small.map(|(_, it)| self.placed((it.due_seconds, it.wait_ms))).collect(),
            ),
        ]
    }

    /// A call that the trouble caught on its way counts as due when that began. Otherwise one
    /// such call would be the usual p99, and any wait afterwards would pass for usual.
    fn placed(&self, (due, wait_ms): Timed) -> Timed {
        let is_unanswered = due + or_forever(wait_ms) / 1e3 > self.during.start;
        (if is_unanswered { due.max(self.during.start) } else { due }, wait_ms)
    }

    fn answered_in(&self, span: &Range<f64>) -> usize {
        let until = |time| self.answer_times.partition_point(|answered| *answered <= time);
        until(span.end) - until(span.start)
    }

    /// The servers' processor time for each batch answered, between the outermost readings in `span`.
    fn cost_ms(&self, span: &Range<f64>) -> Option<f64> {
        let inside = span.start..span.end + READING_SLACK_SECONDS;
        let readings = self.played.cpu_seconds_by_time.iter();
        let mut readings = readings.filter(|(time, _)| inside.contains(time));
        let (first, last) = (readings.next()?, readings.next_back()?);
        Some((last.1 - first.1) * 1e3 / self.answered_in(&(first.0..last.0)) as f64)
    }

    fn back_at(&self) -> Option<f64> {
        let live = self.visits.iter().filter(|visit| visit.stream.is_live());
        let live = Vec::from_iter(live.map(|visit| (visit.due_seconds, visit.wait_ms)));
        let placed = Vec::from_iter(live.iter().map(|visit| self.placed(*visit)));
        back_at(&live, waits_in(&placed, &self.before).percentile(99), self.trouble.end)
    }
}

fn waits_in(calls: &[Timed], span: &Range<f64>) -> Waits {
    Waits::new(calls.iter().filter(|(due, _)| span.contains(due)).map(|(_, wait_ms)| *wait_ms))
}

/// When the first of the `visits` after the trouble's `end` was due from which their waits were usual.
fn back_at(visits: &[Timed], usual_p99_ms: f64, end: f64) -> Option<f64> {
    let most_ms = USUAL_WAIT_FACTOR * usual_p99_ms;
    let is_usual = |visit: &Timed| visit.1.is_some_and(|wait_ms| wait_ms <= most_ms);
    let later = &visits[visits.partition_point(|(due, _)| *due < end)..];
    let last_due = later.last()?.0;
    // The last visits of a load have the cluster to themselves, and so prove nothing.
    let steady_seconds = STEADY_SECONDS.min((last_due - end) / 2.0);
    let is_steady = |&(place, first): &(usize, &Timed)| {
        let until = first.0 + steady_seconds;
        let next = &later[place..later.partition_point(|(due, _)| *due <= until)];
        let usual = || next.iter().filter(|visit| is_usual(visit)).count();
        is_usual(first) && until <= last_due && usual() * 10 >= next.len() * 9
    };
    later.iter().enumerate().find(is_steady).map(|(_, first)| first.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Ten visits a second for 100 s, with trouble from second 20 to 35.
    fn back_with(wait_ms: fn(f64) -> Option<f64>) -> Option<f64> {
        let dues = (0..1000).map(|number| f64::from(number) / 10.0);
        back_at(&Vec::from_iter(dues.map(|due| (due, wait_ms(due)))), 100.0, 35.0)
    }

    #[test]
    fn the_usual_waits_are_back_only_once_they_stay() {
        assert_eq!(back_with(|_| Some(100.0)), Some(35.0));
        let slow = |due| Some(if (20.0..50.0).contains(&due) { 151.0 } else { 100.0 });
        assert_eq!(back_with(slow), Some(50.0));
        let relapse =
            |due| (!(20.0..40.0).contains(&due) && !(43.0..60.0).contains(&due)).then_some(100.0);
        assert_eq!(back_with(relapse), Some(60.0));
        let one_straggler = |due| Some(if due == 37.0 { 9000.0 } else { 100.0 });
        assert_eq!(back_with(one_straggler), Some(35.0));
        let only_at_the_end = |due| Some(if (20.0..97.0).contains(&due) { 900.0 } else { 100.0 });
        assert_eq!(back_with(only_at_the_end), None);
    }
}
