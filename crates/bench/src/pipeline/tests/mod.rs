//! The loads have the sizes that they claim, and their check catches each kind of wrong answer.

mod several;
mod troubles;

use std::sync::Arc;
use std::time::Duration;

use arrow::array::{Float32Array, RecordBatch};
use skyweave_client::Sky;

use super::tables::{table_of, wrong_column};
use super::*;
use crate::digest::{Claim, Digest};

fn small(sender: Sender) -> Pipeline {
    Pipeline {
        seed: 5,
        scale: 0.01,
        detection_scale: 0.004,
        duration: Duration::from_secs(1),
        batches_per_second: if sender == Sender::Camera { 1000.0 } else { 4.0 },
        columns: 24,
        light_curves_per_second: 10.0,
        queries_per_second: 20.0,
        timeout: Duration::from_secs(600),
        ..Pipeline::new(sender)
    }
}

fn connect(plan: &Plan, sky: &Sky) -> Connections {
    let senders = plan.connections(Share::default()).into_keys().map(|it| (it, sky.clone()));
    Connections { senders: senders.collect(), readers: vec![sky.clone()] }
}

fn mistakes_in(plan: &Plan, played: &Played) -> String {
    plan.check(played).unwrap().mistakes.join("\n")
}

fn play(pipeline: Pipeline) -> (Plan, Played) {
    let folder = tempfile::tempdir().unwrap();
    let (sky, plan) = (Sky::open(folder.path()).unwrap(), pipeline.plan().unwrap());
    plan.load(&sky, Share::default(), drop).unwrap();
    let mut played = plan.play(&connect(&plan, &sky), Share::default(), || {}, || None).unwrap();
    plan.read_back(&sky, &mut played).unwrap();
    let again = plan.load(&sky, Share::default(), drop);
    assert!(again.unwrap_err().to_string().contains("another seed"));
    assert_eq!(played.parts.iter().chain(&played.questions).find_map(|it| it.error.clone()), None);
    let outcome = plan.judge(vec![played.clone()]).unwrap();
    assert!(outcome.is_success(), "{outcome}");
    (plan, played)
}

#[test]
fn a_camera_sends_1200_uneven_batches_a_second_and_visits_a_field_ten_times_at_most() {
    let plan = Pipeline { scale: 0.001, ..Pipeline::new(Sender::Camera) }.plan().unwrap();
    assert!((71_900..72_200).contains(&plan.parts.len()), "{}", plan.parts.len());
    let sizes = plan.parts.iter().map(|part| part.rows);
    let mean = sizes.clone().sum::<usize>() / plan.parts.len();
    assert!((50..60).contains(&mean) && sizes.max() > Some(200), "{mean}");
    for field in 0..plan.fields.len() {
        let of_one_detector = |part: &&plan::Part| part.field == field && part.connection == 0;
        assert!(plan.parts.iter().filter(of_one_detector).count() <= 10);
    }
}

#[test]
fn a_broker_s_batches_are_matched_with_22_catalogs() {
    let (plan, played) = play(small(Sender::Broker));
    assert_eq!((plan.parts.len(), played.parts[0].claims.len()), (4, 22));
}

#[test]
fn a_deep_field_s_light_curves_leave_out_what_is_older_than_a_year() {
    let deep = Pipeline { detection_scale: 0.001, columns: 11, ..small(Sender::DeepField) };
    let (mut plan, played) = play(deep);
    assert!(played.parts.iter().any(|part| part.claims[0].rows_read() > 500));
    plan.wanted[0].last_days = None;
    assert_ne!(mistakes_in(&plan, &played), "");
}

#[test]
fn the_check_of_a_camera_catches_a_wrong_pair_a_lost_batch_and_a_wrong_order() {
    let (plan, mut played) = play(small(Sender::Camera));
    let mut mistakes = |falsify: &dyn Fn(&mut Played)| {
        let kept = (played.parts.clone(), played.questions.clone(), played.stored.clone());
        falsify(&mut played);
        let mistakes = mistakes_in(&plan, &played);
        (played.parts, played.questions, played.stored) = kept;
        mistakes
    };
    let stranger = Claim::Rows(Digest::of_pair(1, 2, 0.5));
    for table in 0..4 {
        let found = mistakes(&|played| played.parts[7].claims[table] = stranger);
        assert!(found.contains(&format!("{}: table {}", plan.parts[7].key, table + 1)), "{found}");
    }
    let found =
        mistakes(&|played| played.questions.iter_mut().for_each(|it| it.claims[0] = stranger));
    assert_eq!(found.lines().count(), plan.questions.len());
    assert!(mistakes(&|played| played.parts[7].version = None).contains("what is stored"));
    let one_each = |played: &mut Played| {
        played
            .parts
            .iter_mut()
            .flat_map(|it| &mut it.objects)
            .zip(1..)
            .for_each(|(id, own)| *id = own);
    };
    assert!(mistakes(&one_each).contains("wrong object"));
    let all_one = |played: &mut Played| played.parts.iter_mut().for_each(|it| it.objects.fill(1));
    assert!(mistakes(&all_one).contains("do not rise"));
    let reverse = |played: &mut Played| {
        played.parts.iter_mut().for_each(|it| it.version = it.version.map(|old| u64::MAX - old));
    };
    assert!(mistakes(&reverse).contains("table 4"));
}

#[test]
fn a_column_with_one_wrong_value_or_of_another_table_is_named() {
    let spots = [1, 2].map(|id| skyweave_synth::Spot { id, ra_deg: 1.0, dec_deg: 2.0 });
    let whole = table_of(&spots, 3, 4).unwrap();
    let wrong = |batch: &RecordBatch, table, count| {
        wrong_column(std::slice::from_ref(batch), "", table, count).unwrap()
    };
    assert_eq!(wrong(&whole, 3, 4), None);
    assert_eq!(wrong(&whole, 2, 4).as_deref(), Some("flux_2"));
    assert_eq!(wrong(&whole, 3, 5).as_deref(), Some("flux_4"));
    let mut columns = whole.columns().to_vec();
    columns[6] = Arc::new(Float32Array::from(vec![None, None]));
    let blanked = RecordBatch::try_new(whole.schema(), columns).unwrap();
    assert_eq!(wrong(&blanked, 3, 4).as_deref(), Some("flux_3"));
}

#[test]
fn the_records_of_several_senders_are_checked_together_and_only_if_all_are_there() {
    let folder = tempfile::tempdir().unwrap();
    let (sky, plan) = (Sky::open(folder.path()).unwrap(), small(Sender::Camera).plan().unwrap());
    let share =
        |index| Share { sender: skyweave_client::Part { index, count: 3 }, ..Share::default() };
    (0..3).for_each(|index| plan.load(&sky, share(index), drop).unwrap());
    let connections = &connect(&plan, &sky);
    // The meter is read once a sender has seen that the store is unplayed, and again at the end.
    let (plan, all_there) = (&plan, &std::sync::Barrier::new(3));
    let meet = || {
        all_there.wait();
        None
    };
    let play = |index| {
        let mut played = plan.play(connections, share(index), || {}, meet)?;
        plan.read_back(&sky, &mut played).map(|()| played)
    };
    let shares = std::thread::scope(|scope| {
        let play = |index| scope.spawn(move || play(index));
        Vec::from([2, 0, 1].map(play).map(|sender| sender.join().unwrap().unwrap()))
    });
    assert!(plan.judge(shares[1..].to_vec()).is_err());
    let outcome = plan.judge(shares).unwrap();
    assert!(outcome.is_success(), "{outcome}");
}

#[test]
fn a_broker_s_maps_and_hosts_are_checked() {
    let broker =
        Pipeline { has_maps_and_hosts: true, detection_scale: 0.1, ..small(Sender::Broker) };
    let (plan, played) =
        play(Pipeline { light_curves_per_second: 0.0, queries_per_second: 0.0, ..broker });
    for table in plan.wanted.len()..plan.wanted.len() + 2 {
        let mut wrong = played.clone();
        let mut claims = wrong.parts.iter_mut().map(|part| &mut part.claims[table]);
        *claims.find(|claim| claim.rows_read() > 0).unwrap() = Claim::Rows(Digest::default());
        assert!(mistakes_in(&plan, &wrong).contains(&format!("table {}", table + 1)));
    }
}
