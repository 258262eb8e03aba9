//! Each kind of mistake is caught, and only rounding is forgiven.

use skyweave_reference::{Claim, Find, Keep, Question, Source};

/// Rows on the equator, as (id, arcseconds east).
fn line(rows: &[(i64, f64)]) -> Vec<Source> {
    rows.iter().map(|&(id, east_arcsec)| Source::new(id, east_arcsec / 3600.0, 0.0)).collect()
}

/// The counts of missing, extra, repeated and wrongly measured rows.
fn mistakes(question: Question, claims: &[&Claim]) -> [usize; 4] {
    let report = question.check(&claims.iter().copied().cloned().collect::<Vec<_>>());
    let kinds = [&report.missing, &report.extra, &report.repeated, &report.wrong_separations];
    let counts = kinds.map(|kind| kind.count);
    assert_eq!(report.is_correct(), counts == [0; 4]);
    counts
}

#[test]
fn each_kind_of_mistake_is_counted_as_itself() {
    let (left, right) = (line(&[(1, 0.0), (2, 9.0)]), line(&[(5, 0.5), (6, 1.5)]));
    let question = Question { keep: Keep::Left, ..Question::between(&left, &right, 1.0) };
    let (pair, lone) = (&Claim::pair(1, 5, 0.5), &Claim::unmatched(2));
    assert_eq!(mistakes(question, &[lone, pair]), [0; 4]);
    assert_eq!(mistakes(question, &[lone, &Claim { sep_arcsec: None, ..pair.clone() }]), [0; 4]);
    assert_eq!(mistakes(question, &[lone]), [1, 0, 0, 0]);
    assert_eq!(mistakes(question, &[pair]), [1, 0, 0, 0]);
    for extra in [Claim::pair(1, 6, 1.5), Claim::pair(3, 5, 0.5), Claim::unmatched(1)] {
        assert_eq!(mistakes(question, &[lone, pair, &extra]), [0, 1, 0, 0]);
    }
    assert_eq!(mistakes(question, &[lone, pair, pair, lone]), [0, 0, 2, 0]);
    for sep_arcsec in [0.5 + 3e-9, 0.5 - 3e-9, f64::NAN] {
        assert_eq!(mistakes(question, &[lone, &Claim::pair(1, 5, sep_arcsec)]), [0, 0, 0, 1]);
    }
    let first_only = Question { selected: Some(&[true, false]), ..question };
    assert_eq!(mistakes(first_only, &[lone, pair]), [0, 1, 0, 0]);
}

#[test]
fn repeated_ids_are_compared_as_a_multiset() {
    let (left, right) = (line(&[(1, 0.0), (1, 0.0), (1, 0.3)]), line(&[(5, 0.5)]));
    let question = Question::between(&left, &right, 1.0);
    let (far, near) = (&Claim::pair(1, 5, 0.5), &Claim::pair(1, 5, 0.2));
    assert_eq!(mistakes(question, &[far, near, far]), [0; 4]);
    assert_eq!(mistakes(question, &[far, near]), [1, 0, 0, 0]);
    assert_eq!(mistakes(question, &[far, near, near]), [0, 0, 0, 1]);
}

#[test]
fn a_pair_on_the_radius_may_go_either_way_but_not_both_or_neither() {
    let (left, right) = (line(&[(1, 0.0)]), line(&[(5, 1.0 + 5e-10), (6, -1.0)]));
    let question = Question { keep: Keep::Left, ..Question::between(&left, &right, 1.0) };
    let (pair, lone) = (&Claim::pair(1, 5, 1.0), &Claim::unmatched(1));
    assert_eq!(mistakes(question, &[pair]), [0; 4]);
    assert_eq!(mistakes(question, &[lone]), [0; 4]);
    assert_eq!(mistakes(question, &[pair, lone]), [0, 1, 0, 0]);
    assert_eq!(mistakes(question, &[]), [1, 0, 0, 0]);
    assert_eq!(Question { keep: Keep::Matched, ..question }.check(&[]).borderline, 2);
}

#[test]
fn a_pair_just_clear_of_the_radius_is_judged_strictly() {
    let (left, right) = (line(&[(1, 0.0)]), line(&[(5, 1.0 - 2e-9), (6, 1.0 + 2e-9)]));
    let outside = &Claim::pair(1, 6, 1.0 + 2e-9);
    assert_eq!(mistakes(Question::between(&left, &right, 1.0), &[outside]), [1, 1, 0, 0]);
    assert_eq!(mistakes(Question::between(&left, &left, 0.0), &[]), [1, 0, 0, 0]);
}

#[test]
fn a_near_tie_allows_exactly_one_of_its_rows() {
    let (one, two) = (line(&[(1, 0.0)]), line(&[(5, 0.5), (6, -0.5 - 5e-10), (7, 0.6)]));
    let [east, west, far] = &[(5, 0.5), (6, 0.5), (7, 0.6)].map(|(id, at)| Claim::pair(1, id, at));
    for find in [Find::Nearest(1), Find::Mutual] {
        let question = Question { find, ..Question::between(&one, &two, 1.0) };
        assert_eq!(mistakes(question, &[east]), [0; 4]);
        assert_eq!(mistakes(question, &[west]), [0; 4]);
        assert_eq!(mistakes(question, &[east, west]), [0, 1, 0, 0]);
        assert_eq!(mistakes(question, &[far]), [1, 1, 0, 0]);
    }
}

#[test]
fn a_tie_at_one_position_must_go_to_the_smaller_id() {
    let (one, pile) = (line(&[(1, 0.0)]), line(&[(6, 0.5), (5, 0.5)]));
    let nearest = Question { find: Find::Nearest(1), ..Question::between(&one, &pile, 1.0) };
    assert_eq!(mistakes(nearest, &[&Claim::pair(1, 6, 0.5)]), [1, 1, 0, 0]);
    let mutual = Question { find: Find::Mutual, ..Question::between(&pile, &one, 1.0) };
    assert_eq!(mistakes(mutual, &[&Claim::pair(6, 1, 0.5)]), [1, 1, 0, 0]);
}

#[test]
fn a_self_pair_the_wrong_way_round_is_caught() {
    let rows = line(&[(2, 0.0), (1, 0.5)]);
    assert_eq!(mistakes(Question::within(&rows, 1.0), &[&Claim::pair(2, 1, 0.5)]), [1, 1, 0, 0]);
}

#[test]
fn a_report_counts_every_mistake_and_shows_the_first_few() {
    let left = line(&(0..9).map(|id| (id, 0.0)).collect::<Vec<_>>());
    let report = Question { keep: Keep::Left, ..Question::between(&left, &[], 1.0) }.check(&[]);
    let examples: String = (0..5).map(|id| format!("\n  {id} unmatched")).collect();
    let expected = format!("wrong: 0 rows checked, 0 borderline\n9 missing, such as:{examples}");
    assert_eq!(report.to_string(), expected);
}
