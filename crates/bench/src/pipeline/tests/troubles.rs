//! Each trouble sends what it claims to, and its report has the figures that its record implies.

use skyweave_error::Error;

use super::super::feeds::Stream;
use super::super::record::ReadBack;
use super::*;

/// Two users send ten small visits a second for 2 s. The trouble is from 0.5 to 1 s.
fn troubled(kind: TroubleKind) -> Pipeline {
    let [at, length] = [Duration::from_millis(500); 2];
    Pipeline {
        cameras: 2,
        batches_per_second: 10.0,
        duration: Duration::from_secs(2),
        has_objects: true,
        trouble: Some(Trouble { kind, at, length }),
        ..small(Sender::Visits)
    }
}

fn count(plan: &Plan, user: usize, stream: Stream) -> usize {
    plan.parts.iter().filter(|it| (plan.user_of(it.field), it.stream) == (user, stream)).count()
}

#[test]
fn a_surge_replaces_the_usual_rate_and_its_goodput_and_cost_are_reported() {
    let (plan, mut played) = play(troubled(TroubleKind::Surge(80.0)));
    for user in 0..2 {
        assert_eq!([Stream::Live, Stream::Excess].map(|it| count(&plan, user, it)), [15, 40]);
    }
    // Half of the surge is answered at once, and the rest fails after a quarter of a second.
    for (part, answered) in plan.parts.iter().zip(&mut played.parts) {
        let fails = part.stream == Stream::Excess && plan.user_of(part.field) == 1;
        answered.ended_ms = if fails { 250.0 } else { 0.001 };
        answered.wait_ms = (!fails).then_some(answered.ended_ms);
    }
    played.cpu_seconds_by_time = vec![(0.5, 1.0), (1.0, 1.2), (2.0, 9.0)];
    let outcome = plan.judge(vec![played]).unwrap();
    assert!(outcome.to_string().contains("goodput_per_second=80.00 cost_ms=5.00"), "{outcome}");
    assert!(outcome.to_string().contains("cleared_after_s=0.2"), "{outcome}");
    assert!(outcome.is_success(), "{outcome}");
}

#[test]
fn a_flood_comes_beside_its_user_s_live_visits_and_is_reported_apart() {
    let (plan, mut played) = play(troubled(TroubleKind::Flood(80.0)));
    assert_eq!([0, 1].map(|user| count(&plan, user, Stream::Live)), [20, 20]);
    assert_eq!([0, 1].map(|user| count(&plan, user, Stream::Excess)), [40, 0]);
    for (part, answered) in plan.parts.iter().zip(&mut played.parts) {
        let live_ms = 10.0 * (plan.user_of(part.field) + 1) as f64;
        answered.wait_ms = Some(if part.stream == Stream::Excess { 9000.0 } else { live_ms });
    }
    played.questions.iter_mut().for_each(|it| it.wait_ms = Some(7.0));
    let report = plan.judge(vec![played.clone()]).unwrap().to_string();
    let apart =
        "own_p99_ms=10.00 others_p99_ms=20.00 others_usual_p99_ms=20.00 small_queries_p99_ms=7.00";
    assert!(report.ends_with(&format!("{apart}\np99_ms=20.0")), "{report}");

    played.parts[0].wait_ms = None;
    assert!(!plan.judge(vec![played]).unwrap().is_success());
}

#[test]
fn after_an_outage_the_backlog_and_the_doubtful_batches_are_due_at_once_and_are_checked() {
    let (plan, played) = play(troubled(TroubleKind::Outage));
    let streams = [Stream::Live, Stream::Backlog, Stream::Again];
    assert_eq!(streams.map(|it| count(&plan, 0, it)), [15, 5, 5]);
    assert_eq!(streams.map(|it| count(&plan, 1, it)), [20, 0, 0]);
    let mut held = plan.parts.iter().filter(|part| part.stream.is_held());
    assert!(held.all(|part| part.due == Duration::from_secs(1)));

    let again = plan.parts.iter().position(|part| part.stream == Stream::Again).unwrap();
    let falsified = |falsify: fn(&mut record::Answered)| {
        let mut played = played.clone();
        falsify(&mut played.parts[again]);
        mistakes_in(&plan, &played)
    };
    assert!(falsified(|it| it.version = Some(9999)).contains("and 9999"));
    assert!(falsified(|it| it.claims[0] = Claim::Count(9999)).contains("table 1"));
    assert!(falsified(|it| it.objects[0] += 1).contains("wrong object"));
}

#[test]
fn what_could_not_be_checked_is_named_and_is_neither_wrong_nor_a_success() {
    let (plan, mut played) = play(small(Sender::Camera));
    let error = Some(Error::OutcomeUnknown("the gateway went away".into()));
    played.parts[0] = record::Answered { is_in_doubt: true, error, ..Default::default() };
    played.stored = ReadBack::Failed("no gateway answers".into());
    let outcome = plan.judge(vec![played]).unwrap();
    let report = outcome.to_string();
    for line in
        ["1 batches that were due", "NOT CHECKED: the answers on 1 fields", "no gateway answers"]
    {
        assert!(report.contains(line), "{report}");
    }
    assert!(!report.contains("WRONG") && !report.contains("correct") && !outcome.is_success());
}

#[test]
fn a_visit_that_a_stall_catches_on_its_way_is_no_part_of_what_is_usual() {
    let (plan, mut played) = play(Pipeline { cameras: 1, ..troubled(TroubleKind::Fault) });
    // The visit of second 0.4 is caught, and those that follow are slow until second 1.25.
    for answered in &mut played.parts {
        let is_slow = (0.35..1.25).contains(&answered.due_seconds);
        answered.ended_ms = if is_slow { 600.0 } else { 10.0 };
        answered.wait_ms = Some(answered.ended_ms);
    }
    let report = plan.judge(vec![played]).unwrap().to_string();
    assert!(report.contains("before: 2, p50 10.0 ms, p99 10.0,"), "{report}");
    assert!(report.contains("back_after_s=0.30 "), "{report}");
}
