//! Several cameras, an array, whole visits and long loads are as large as they claim, and are checked.

use std::collections::BTreeSet;

use super::super::plan::rows_of;
use super::super::record::ReadBack;
use super::*;

fn thin(sender: Sender) -> Pipeline {
    Pipeline { scale: 0.0001, light_curves_per_second: 0.0, ..Pipeline::new(sender) }
}

#[test]
fn each_camera_has_its_own_user_catalog_fields_and_connections() {
    let cameras = Pipeline { cameras: 3, batches_per_second: 378.0, ..small(Sender::Camera) };
    let (plan, mut played) = play(cameras);
    let connections = plan.connections(Share::default());
    assert_eq!(BTreeSet::from_iter(connections.values()).len(), 3);
    for part in &plan.parts {
        assert_eq!(part.connection / 189, plan.user_of(part.field));
    }
    assert_eq!(BTreeSet::from_iter(plan.parts.iter().map(|part| part.due)).len(), 6);
    assert!(plan.judge(vec![played.clone()]).unwrap().to_string().contains("camera 3: 2,"));

    let ReadBack::Read { by_user, .. } = &mut played.stored else { panic!("it was not read") };
    by_user.swap(1, 2);
    assert!(mistakes_in(&plan, &played).contains("what is stored"));
}

#[test]
fn a_row_that_is_stored_outside_every_field_is_noticed() {
    let (plan, mut played) = play(small(Sender::Visits));
    let ReadBack::Read { counted, .. } = &mut played.stored else { panic!("it was not read") };
    *counted += 1;
    assert!(mistakes_in(&plan, &played).contains("what is stored"));
}

#[test]
fn each_of_an_array_s_5000_cameras_sends_a_batch_a_second_on_its_own_patch() {
    let duration = Duration::from_secs(3);
    let plan = Pipeline { cameras: 5000, duration, ..thin(Sender::Array) }.plan().unwrap();
    let sent = plan.parts.iter().map(|part| (part.field, part.due.as_secs()));
    assert_eq!((BTreeSet::from_iter(sent).len(), plan.parts.len()), (15_000, 15_000));
    assert_eq!((plan.fields.len(), plan.pipeline.users()), (5000, 1));
    assert!((53..58).contains(&(rows_of(&plan.parts) / 15_000)));
}

#[test]
fn an_array_s_objects_are_checked() {
    let array = Pipeline { cameras: 7, detection_scale: 1.0, ..small(Sender::Array) };
    let (plan, mut played) = play(array);
    assert_eq!(plan.parts.len(), 28);
    let objects = played.parts.iter_mut().flat_map(|it| &mut it.objects);
    objects.zip(1..).for_each(|(id, own)| *id = own);
    assert!(mistakes_in(&plan, &played).contains("wrong object"));
}

#[test]
fn whole_visits_come_as_often_as_the_night_s_and_are_as_large() {
    let plan = thin(Sender::Visits).plan().unwrap();
    assert_eq!(plan.parts.len(), 28 * 60);
    assert!((37_000..43_000).contains(&(rows_of(&plan.parts) / (28 * 60))));
}

#[test]
fn an_hour_goes_round_its_fields_again_and_is_reported_by_ten_minutes() {
    let duration = Duration::from_secs(3600);
    let hour =
        Pipeline { duration, most_fields: 30, batches_per_second: 1.0, ..thin(Sender::Visits) };
    let plan = hour.plan().unwrap();
    assert_eq!((plan.fields.len(), plan.parts.len()), (30, 3600));
    let ends = hour.periods().into_iter().map(|period| period.end.as_secs());
    assert_eq!(Vec::from_iter(ends), [600, 1200, 1800, 2400, 3000, 3600]);
}

#[test]
fn the_last_period_is_compared_with_the_second() {
    let period = Some(Duration::from_millis(200));
    let (plan, mut played) =
        play(Pipeline { period, batches_per_second: 10.0, ..small(Sender::Visits) });
    for (place, part) in played.parts.iter_mut().enumerate() {
        part.wait_ms = Some(if place < 8 { 10.0 } else { 30.0 });
    }
    played.memory[1].anonymous_bytes = [100.0, 100.0];
    played.memory[4].anonymous_bytes = [150.0, 50.0];
    let report = plan.judge(vec![played]).unwrap().to_string();
    assert!(
        report.contains("second: p99 3.00, a node's memory 1.50, a gateway's 0.50"),
        "{report}"
    );
}

#[test]
fn the_tenfold_night_has_400_million_detections_in_36_seconds() {
    let survey = crate::Survey {
        seed: 1,
        scale: 1.0,
        patch: None,
        visit_count: 10_000,
        detection_scale: 1.0,
    };
    let visits = survey.night(0).unwrap().visits().unwrap();
    let rows: usize = visits.iter().map(|visit| visit.rows).sum();
    assert!((395..405).contains(&(rows / 1_000_000)), "{rows}");
    assert_eq!(visits[9999].send_offset.as_secs(), 35);
}
