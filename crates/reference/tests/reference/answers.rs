//! The true answer in every mode, on cases small enough to work by hand and on random crowds.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use skyweave_reference::{Claim, Find, Keep, Method, Question, Source};

/// Rows on the equator, as (id, arcseconds east).
fn line(rows: &[(i64, f64)]) -> Vec<Source> {
    rows.iter().map(|&(id, east_arcsec)| Source::new(id, east_arcsec / 3600.0, 0.0)).collect()
}

fn indices(question: Question) -> Vec<(usize, Option<usize>)> {
    question.answer().iter().map(|row| (row.left, row.right)).collect()
}

#[test]
fn keep_chooses_pairs_lone_rows_or_both() {
    let (left, right) = (line(&[(1, 0.0), (2, 9.0)]), line(&[(1, 0.7), (2, -0.2), (3, 1.1)]));
    let keeping = |keep| indices(Question { keep, ..Question::between(&left, &right, 1.0) });
    assert_eq!(keeping(Keep::Matched), [(0, Some(1)), (0, Some(0))]);
    assert_eq!(keeping(Keep::Left), [(0, Some(1)), (0, Some(0)), (1, None)]);
    assert_eq!(keeping(Keep::Unmatched), [(1, None)]);
}

#[test]
fn a_tie_goes_to_the_smaller_id_and_then_the_earlier_row() {
    let (left, right) = (line(&[(1, 0.0)]), line(&[(7, 0.5), (5, 0.5), (5, 0.5), (9, 0.1)]));
    let question = Question { find: Find::Nearest(3), ..Question::between(&left, &right, 1.0) };
    assert_eq!(indices(question), [(0, Some(3)), (0, Some(1)), (0, Some(2))]);
}

#[test]
fn a_mutual_match_sees_rivals_that_are_not_selected() {
    let (left, right) = (line(&[(1, 0.0), (2, 1.2)]), line(&[(1, 0.8)]));
    let question = Question { find: Find::Mutual, ..Question::between(&left, &right, 1.0) };
    assert_eq!(indices(question), [(1, Some(0))]);
    let first = Question { selected: Some(&[true, false]), keep: Keep::Left, ..question };
    assert_eq!(indices(first), [(0, None)]);
}

#[test]
fn a_self_match_lists_a_pair_once_unless_it_keeps_every_left_row() {
    let rows = line(&[(4, 0.0), (3, 0.5), (8, 20.0), (8, 20.0), (1, 40.0)]);
    let all = Question::within(&rows, 1.0);
    assert_eq!(indices(all), [(1, Some(0)), (2, Some(3))]);
    assert_eq!(indices(Question { keep: Keep::Unmatched, ..all }), [(4, None)]);
    for find in [Find::All, Find::Nearest(1), Find::Mutual] {
        let each_way = [(0, Some(1)), (1, Some(0)), (2, Some(3)), (3, Some(2)), (4, None)];
        assert_eq!(indices(Question { find, keep: Keep::Left, ..all }), each_way);
    }
}

/// Crowds at the poles, the seam and elsewhere, on a grid so that ties and piles are common.
fn crowds(random: &mut ChaCha8Rng, rows: usize) -> Vec<Source> {
    let mut step_deg = |steps: i32| f64::from(random.random_range(0..steps)) / 3600.0;
    let source = |row: usize| {
        let id = (step_deg(300) * 3600.0) as i64;
        match row % 4 {
            0 => Source::new(id, step_deg(36) * 36_000.0, 90.0 - step_deg(8)),
            1 => Source::new(id, step_deg(36) * 36_000.0, step_deg(8) - 90.0),
            2 => Source::new(id, step_deg(20) - 10.0 / 3600.0, step_deg(20)),
            _ => Source::new(id, 123.0 + step_deg(40), 60.0 + step_deg(20)),
        }
    };
    (0..rows).map(source).collect()
}

fn in_every_mode(test: impl Fn(Question)) {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let (left, right) = (crowds(&mut random, 400), crowds(&mut random, 400));
    let selected: Vec<bool> = left.iter().map(|_| random.random_bool(0.8)).collect();
    for find in [Find::All, Find::Nearest(1), Find::Nearest(3), Find::Mutual] {
        for keep in [Keep::Matched, Keep::Left, Keep::Unmatched] {
            for radius_arcsec in [0.0, 1.0, 2.5, 3600.0] {
                for right in [Some(&right[..]), None] {
                    let question = Question::within(&left, radius_arcsec);
                    test(Question { right, find, keep, selected: Some(&selected), ..question });
                }
            }
        }
    }
}

fn claims(question: Question) -> Vec<Claim> {
    let right_rows = question.right.unwrap_or(question.left);
    let rows = question.answer().into_iter().rev();
    rows.map(|row| Claim {
        left_id: question.left[row.left].id.clone(),
        right_id: row.right.map(|right| right_rows[right].id.clone()),
        sep_arcsec: row.sep_arcsec,
    })
    .collect()
}

#[test]
fn the_tree_agrees_with_brute_force() {
    in_every_mode(|question| {
        assert_eq!(question.answer(), Question { method: Method::BruteForce, ..question }.answer());
    });
}

#[test]
fn the_true_answer_passes_however_it_was_rounded() {
    in_every_mode(|question| {
        // Turning the sky changes the rounding, and with it which ties and edge pairs win.
        let turn = |rows: &[Source]| -> Vec<Source> {
            let turned = |row: &Source| Source { ra_deg: row.ra_deg + 77.7, ..row.clone() };
            rows.iter().map(turned).collect()
        };
        let (left, right) = (turn(question.left), question.right.map(turn));
        for answered in [question, Question { left: &left, right: right.as_deref(), ..question }] {
            let report = question.check(&claims(answered));
            assert!(report.is_correct(), "{:?} {:?}: {report}", question.find, question.keep);
        }
    });
}
