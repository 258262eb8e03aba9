//! A real night on an embedded store, checked as it was and after tampering.

use std::time::Duration;

use skyweave_client::{Batch, Part, Sky, Table};
use skyweave_error::Error;
use skyweave_synth::Cone;
use tempfile::TempDir;

use crate::crowd::optical_with_infrared;
use crate::digest::Digest;
use crate::play::Claim;
use crate::{Bench, Haul, Played, Report, Survey, Workload};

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
    bench.load(ALONE, 1, drop).unwrap();
    (bench, folder)
}

fn play(bench: &Bench) -> Played {
    bench.play(bench.script(WORKLOAD).unwrap(), None, || ()).unwrap()
}

#[track_caller]
fn assert_mistakes(bench: &Bench, played: &Played, phrases: &[&str]) {
    let record = bench.check(played);
    let mistakes = &record.checked.mistakes;
    assert_eq!(mistakes.len(), phrases.len(), "{mistakes:?}");
    assert!(mistakes.iter().zip(phrases).all(|(one, phrase)| one.contains(phrase)), "{mistakes:?}");
    assert_eq!(Report::new(vec![record]).unwrap().is_success(), phrases.is_empty());
}

/// The same answer, with one pair taken out and another put in.
fn swap(claim: Claim, out: Digest, into: Digest) -> Claim {
    let Claim::Rows(digest) = claim else { panic!("only rows can be swapped") };
    Claim::Rows(digest.with_swapped(out, into))
}

#[test]
fn a_wrong_join_is_caught_and_so_is_a_flood_that_disagrees_with_itself() {
    let (bench, _folder) = loaded();
    let haul = |sizes: &[u64]| {
        Some(Haul { sizes: [(0, sizes.iter().copied().collect())].into(), ..Haul::default() })
    };
    let join = bench.sky.query(optical_with_infrared(1.0).unwrap(), vec![], bench.call());
    let pairs = join.unwrap().count(bench.call()).unwrap();
    let played = play(&bench).crowded_by(haul(&[pairs]), haul(&[7]));
    assert_mistakes(&bench, &played, &[]);
    let played = played.crowded_by(haul(&[pairs, pairs + 1]), haul(&[7, 8]));
    assert_mistakes(&bench, &played, &["the flood", "the join"]);
}

#[test]
fn a_tampered_answer_is_caught() {
    let (bench, _folder) = loaded();
    let mut played = play(&bench);
    assert_mistakes(&bench, &played, &[]);

    let (honest, pair) = (played.matches[3][0], Digest::of_pair(1, 2, 0.5));
    for (out, into) in [
        (pair, Digest::default()),
        (Digest::default(), pair),
        (pair, Digest::of_pair(1, 3, 0.5)),
        (pair, Digest::of_pair(1, 2, 0.500_01)),
    ] {
        played.matches[3][0] = swap(honest, out, into);
        assert_mistakes(&bench, &played, &["visit 3 with optical"]);
    }
    played.matches[3][0] = honest;

    for kind in ["field", "tonight", "cone", "upload"] {
        let at = played.record.queries.iter().position(|query| query.kind == kind).unwrap();
        let honest = played.answers[at].clone();
        played.answers[at] = vec![Claim::Count(played.record.queries[at].rows + 1)];
        assert_mistakes(&bench, &played, &[&format!("{kind} query {at} ")]);
        played.answers[at] = honest;
    }
}

#[test]
fn a_stale_query_and_a_row_without_a_receipt_are_caught() {
    let (bench, _folder) = loaded();
    let mut played = play(&bench);
    let query = &mut played.record.queries[5];
    query.version_acknowledged = query.version.unwrap() + 1;
    let row = played.script.visits[0].1.slice(0, 1);
    let twice = Batch::new("detections", Table::from_batches(row.schema(), vec![row]));
    bench.sky.ingest(twice, bench.call()).unwrap();
    assert_mistakes(&bench, &played, &["query 5 saw version", "detections have receipts"]);
}

#[test]
fn two_senders_check_queries_of_each_others_visits() {
    let (bench, _folder) = loaded();
    let script = |index| bench.script(Workload { sender: Part { index, count: 2 }, ..WORKLOAD });
    let scripts = [0, 1].map(|index| script(index).unwrap());
    let mut played = scripts.map(|script| bench.play(script, None, || ()).unwrap());
    played[1].detections_before = played[0].detections_before;
    let records = played.each_ref().map(|played| bench.check(played));
    assert!(Report::new(vec![records[0].clone(); 2]).is_err());
    let report = Report::new(records.into()).unwrap();
    assert!(report.is_success() && report.to_string().contains("visits: 20,"), "{report}");
}

#[test]
fn a_load_in_parts_is_resumed_and_appears_whole() {
    let ((parts, _folder), (whole, _other)) = (empty(), loaded());
    for (index, is_visible) in [(2, false), (0, false), (2, false), (1, true), (1, true)] {
        parts.load(Part { index, count: 3 }, 1, drop).unwrap();
        assert_eq!(parts.has_sky(), Ok(is_visible));
    }
    for catalog in ["optical", "infrared", "detections"] {
        assert_eq!(parts.rows_in(catalog), whole.rows_in(catalog));
    }
}

#[test]
fn another_sky_and_a_night_that_was_played_are_refused() {
    let (mut bench, _folder) = loaded();
    assert_eq!([play(&bench).record.night, play(&bench).record.night], [1, 2]);
    let again = bench.script(Workload { night: Some(1), ..WORKLOAD });
    assert!(matches!(again, Err(Error::Conflict(_))));
    bench.survey.scale = 0.02;
    assert!(matches!(bench.has_sky(), Err(Error::Conflict(_))));
}
