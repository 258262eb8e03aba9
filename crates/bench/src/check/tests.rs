//! A real night on an embedded store, checked as it was and after tampering.

use std::thread;
use std::time::Duration;

use skyweave_client::{Batch, Part, Sky, Table};
use skyweave_error::Error;
use skyweave_synth::Cone;
use tempfile::TempDir;

use crate::crowd::optical_with_infrared;
use crate::{
    Bench, Claim, Digest, Haul, Measured, Record, Report, Survey, Trial, Workload, check, unix_time,
};

const ALONE: Part = Part { index: 0, count: 1 };
const WORKLOAD: Workload = Workload {
    night: None,
    duration: Duration::from_millis(500),
    queries_per_second: 40.0,
    sender: ALONE,
};

/// A patch that lies across RA 0 and several blocks of the check.
fn empty() -> (Bench, TempDir) {
    let (folder, patch) = (tempfile::tempdir().unwrap(), Cone::new(0.0, 60.0, 3.0).ok());
    let survey = Survey { seed: 7, scale: 0.01, patch, visit_count: 20, detection_scale: 0.01 };
    let sky = Sky::open(folder.path()).unwrap();
    (Bench { sky, astronomers: Vec::new(), survey, timeout: Duration::from_secs(600) }, folder)
}

fn loaded() -> (Bench, TempDir) {
    let (bench, folder) = empty();
    bench.load(ALONE, u64::MAX, 1, drop).unwrap();
    (bench, folder)
}

fn play(bench: &Bench) -> Record {
    bench.play(&bench.script(WORKLOAD).unwrap(), None, || ()).unwrap()
}

#[track_caller]
fn assert_mistakes(records: &[Record], phrases: &[&str]) {
    let mut records = records.to_vec();
    check(&mut records, &mut []).unwrap();
    let found = records.iter().map(|record| record.checked.clone().unwrap().mistakes);
    let mistakes: Vec<_> = found.flatten().collect();
    assert_eq!(mistakes.len(), phrases.len(), "{mistakes:?}");
    assert!(mistakes.iter().zip(phrases).all(|(one, phrase)| one.contains(phrase)), "{mistakes:?}");
    let reports = Report::of_each_night(records).unwrap();
    assert_eq!(reports.iter().all(Report::is_success), phrases.is_empty());
}

/// Checks a copy of the records after `tamper` has had it.
#[track_caller]
fn assert_caught(records: &[Record], phrases: &[&str], tamper: impl FnOnce(&mut [Record])) {
    let mut records = records.to_vec();
    tamper(&mut records);
    assert_mistakes(&records, phrases);
}

#[test]
fn a_wrong_join_is_caught_and_so_is_a_flood_that_disagrees_with_itself() {
    let (bench, _folder) = loaded();
    let haul = |sizes: &[u64]| {
        Some(Haul { sizes: [(0, sizes.iter().copied().collect())].into(), ..Haul::default() })
    };
    let join = bench.sky.query(optical_with_infrared(1.0).unwrap(), vec![], bench.call());
    let pairs = join.unwrap().count(bench.call()).unwrap();
    let night = Record { join: haul(&[pairs]), flood: haul(&[7]), ..play(&bench) };
    assert_mistakes(std::slice::from_ref(&night), &[]);
    let night = Record { join: haul(&[pairs, pairs + 1]), flood: haul(&[7, 8]), ..night };
    assert_mistakes(&[night], &["the flood", "the join"]);
}

#[test]
fn the_user_who_joins_saves_every_pair_again_and_again() {
    let (bench, _folder) = loaded();
    let version = || bench.sky.health(bench.call()).unwrap().version.0;
    // A save and a drop make a version each, so by the third a whole join has been counted.
    let enough = version() + 3;
    let wait = || {
        let pauses = (0..12_000).take_while(|_| version() < enough);
        pauses.for_each(|_| thread::sleep(Duration::from_millis(10)));
    };
    let haul = bench.keep_joining(wait).unwrap();
    let join = bench.sky.query(optical_with_infrared(1.0).unwrap(), vec![], bench.call());
    let pairs = join.unwrap().count(bench.call()).unwrap();
    assert_eq!(haul.sizes, [(0, [pairs].into())].into());
}

#[test]
fn every_question_of_the_flood_is_answered_and_they_find_pairs() {
    let (bench, _folder) = loaded();
    let ask = |question| bench.ask_heavy(question, || bench.call()).unwrap();
    assert!(bench.flood().unwrap().iter().map(ask).sum::<u64>() > 0);
}

#[test]
fn a_tampered_answer_is_caught_in_any_of_several_nights() {
    let (bench, _folder) = loaded();
    let nights = [play(&bench), play(&bench)];
    assert!(!Report::new(vec![nights[0].clone()]).unwrap().is_success(), "it is not checked");
    assert_mistakes(&nights, &[]);

    let pair = Digest::of_pair(1, 2, 0.5);
    for (night, out, into) in [
        (0, pair, Digest::default()),
        (1, Digest::default(), pair),
        (0, pair, Digest::of_pair(1, 3, 0.5)),
        (1, pair, Digest::of_pair(1, 2, 0.500_01)),
    ] {
        assert_caught(&nights, &["visit 3 with optical"], |nights| {
            let digest = &mut nights[night].visits[3].matches[0];
            *digest = digest.with_swapped(out, into);
        });
    }
    assert_caught(&nights, &["visit 3 with infrared: its answer was not recorded"], |nights| {
        nights[1].visits[3].matches.pop();
    });
    for kind in ["field", "tonight", "cone", "upload"] {
        let at = nights[1].queries.iter().position(|query| query.kind == kind).unwrap();
        assert_caught(&nights, &[&format!("{kind} query {at} ")], |nights| {
            let query = &mut nights[1].queries[at];
            query.claims = vec![Claim::Count(query.rows + 1)];
        });
    }
}

#[test]
fn a_stale_query_and_a_row_without_a_receipt_are_caught() {
    let (bench, _folder) = loaded();
    let script = bench.script(Workload { queries_per_second: 0.0, ..WORKLOAD }).unwrap();
    let row = script.visits[0].1.slice(0, 1);
    let twice = Batch::new("detections", Table::from_batches(row.schema(), vec![row]));
    bench.sky.ingest(twice, bench.call()).unwrap();
    assert_mistakes(&[bench.play(&script, None, || ()).unwrap()], &["detections have receipts"]);
    // Its keys are all used now, so that its visits would be timed though nothing was stored.
    assert_mistakes(&[bench.play(&script, None, || ()).unwrap()], &["not of this night"]);

    assert_caught(&[play(&bench)], &["query 5 saw version", "have receipts"], |night| {
        let query = &mut night[0].queries[5];
        query.version_acknowledged = query.version.unwrap() + 1;
        night[0].catalog_before.rows -= 1;
    });
}

#[test]
fn two_senders_check_queries_of_each_others_visits() {
    let (bench, _folder) = loaded();
    let script = |index| bench.script(Workload { sender: Part { index, count: 2 }, ..WORKLOAD });
    let scripts = [0, 1].map(|index| script(index).unwrap());
    let (start, bench) = (Some(unix_time() + Duration::from_secs(2)), &bench);
    let senders = thread::scope(|scope| {
        let play = |script| scope.spawn(move || bench.play(script, start, || ()).unwrap());
        scripts.each_ref().map(play).map(|sender| sender.join().unwrap())
    });
    assert_mistakes(&senders, &[]);
    assert_mistakes(&senders[1..], &["a sender's record is missing"]);
    assert!(check(&mut [senders[0].clone(), senders[0].clone()], &mut []).is_err());

    // Had the second sender's visits never been committed, no query of the first could hold them.
    let mut disowned = senders;
    disowned[1].visits.iter_mut().for_each(|visit| visit.version = None);
    check(&mut disowned, &mut []).unwrap();
    let mistakes = disowned[0].checked.take().unwrap().mistakes;
    assert!(mistakes.iter().any(|mistake| mistake.starts_with("tonight query")), "{mistakes:?}");
}

#[test]
fn a_night_that_falls_between_the_readings_of_another_is_no_mistake() {
    let (bench, _folder) = loaded();
    let (first, second) = (play(&bench), play(&bench));
    let second = Record { catalog_before: first.catalog_before, ..second };
    assert_mistakes(std::slice::from_ref(&second), &["have receipts"]);
    assert_mistakes(&[first, second], &[]);
}

fn mistakes_after(trial: &Trial, tamper: impl FnOnce(&mut Measured)) -> Vec<String> {
    let mut trials = [trial.clone()];
    tamper(&mut trials[0].measured);
    check(&mut [], &mut trials).unwrap();
    trials[0].checked.take().unwrap().mistakes
}

fn thin_whole_sky() -> (Bench, TempDir) {
    let (mut bench, folder) = empty();
    bench.survey = Survey { scale: 2e-4, patch: None, ..bench.survey };
    bench.load(ALONE, u64::MAX, 0, drop).unwrap();
    (bench, folder)
}

#[test]
fn a_saved_join_is_caught_by_its_count_and_by_a_pair_in_each_kind_of_tile() {
    let (bench, _folder) = thin_whole_sky();
    let trial = bench.time_join(drop).unwrap();
    assert!(!trial.is_success(), "it is not checked");
    assert_eq!(mistakes_after(&trial, |_| ()), [""; 0]);

    let reasons = ["at the north pole", "at the south pole", "along RA 0", "densest", "at random"];
    let mistakes = mistakes_after(&trial, |measured| {
        let Measured::Join(join) = measured else { panic!("it is a join") };
        join.pairs += 1;
        let samples = &mut join.read_back.as_mut().unwrap().samples;
        for reason in reasons {
            let (_, digest) = samples.values_mut().find(|sample| sample.0 == reason).unwrap();
            *digest = digest.with_swapped(Digest::of_pair(1, 2, 0.5), Digest::of_pair(1, 3, 0.5));
        }
    });
    let is_caught = |phrase: &&str| mistakes.iter().any(|mistake| mistake.contains(phrase));
    assert!(reasons.iter().chain(&["the whole table"]).all(is_caught), "{mistakes:?}");
    assert_eq!(mistakes.len(), 6);
}

#[test]
fn a_field_is_caught_by_its_pairs_or_if_they_were_broken_off_by_its_count() {
    let (bench, _folder) = thin_whole_sky();
    let trial = bench.time_fields(3, 1000).unwrap();
    let mistakes = mistakes_after(&trial, |measured| {
        let Measured::Fields(fields) = measured else { panic!("they are fields") };
        let digest = fields.0[0].digest.as_mut().unwrap();
        *digest = digest.with_swapped(Digest::of_pair(1, 2, 0.5), Digest::of_pair(1, 3, 0.5));
        assert!(fields.0[4].digest.is_none());
        fields.0[4].pairs -= 1;
    });
    let are_caught = |[one, other]: &[String; 2]| one.contains("COSMOS") && other.contains("Baade");
    assert!(mistakes.as_array().is_some_and(are_caught), "{mistakes:?}");
}

#[test]
fn a_load_in_parts_is_resumed_and_appears_whole() {
    let ((parts, _folder), (whole, _other)) = (empty(), loaded());
    for (index, is_visible) in [(2, false), (0, false), (2, false), (1, true), (1, true)] {
        parts.load(Part { index, count: 3 }, 1000, 1, drop).unwrap();
        assert_eq!(parts.has_sky(), Ok(is_visible));
    }
    for catalog in ["optical", "infrared", "detections"] {
        assert_eq!(parts.rows_in(catalog), whole.rows_in(catalog));
    }
}

#[test]
fn another_sky_and_a_night_that_was_played_are_refused() {
    let (mut bench, _folder) = loaded();
    assert_eq!([play(&bench).night, play(&bench).night], [1, 2]);
    let again = bench.script(Workload { night: Some(1), ..WORKLOAD });
    assert!(matches!(again, Err(Error::Conflict(_))));
    bench.survey.scale = 0.02;
    assert!(matches!(bench.has_sky(), Err(Error::Conflict(_))));
}
