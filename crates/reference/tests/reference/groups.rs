//! Claimed groups are judged rightly where a pair lies at the very radius and ids repeat.

use skyweave_reference::{GroupReport, Grouping, Membership, Source};

/// Two rows are close together, and two more with the same ids are just the radius apart.
fn is_correct(group_ids: [i32; 4]) -> bool {
    let places = [(1, 10.0, 0.0), (2, 10.0, 1e-5), (1, 20.0, 0.0), (2, 20.0, 1.0 / 3600.0)];
    let rows = places.map(|(id, ra_deg, dec_deg)| Source::new(id, ra_deg, dec_deg));
    let claim = |(row, group_id): (&Source, i32)| Membership {
        catalog: "stars".into(),
        id: row.id.clone(),
        group_id: group_id.into(),
        group_size: None,
    };
    let claims = Vec::from_iter(rows.iter().zip(group_ids).map(claim));
    let grouping =
        Grouping { rows: &rows, catalogs: &["stars"; 4], radius_arcsec: 1.0, motion: None };
    grouping.check(&claims).is_correct()
}

#[test]
fn a_pair_at_the_radius_may_be_left_out_though_another_group_has_its_ids() {
    assert!(is_correct([0, 0, 1, 1]) && is_correct([0, 0, 1, 2]));
    for wrong in [[0, 1, 2, 3], [0, 0, 0, 0], [0, 0, 0, 1], [0, 1, 0, 1]] {
        assert!(!is_correct(wrong), "{wrong:?}");
    }
}

const LEFT_OUT: i32 = -1;

/// The report on a line of rows that are each just the radius from the next.
fn judge_line(ids: impl Fn(i32) -> i32, group_ids: impl Fn(i32) -> i32) -> GroupReport {
    let rows =
        Vec::from_iter((0..40).map(|row| Source::new(ids(row), 10.0, f64::from(row) / 3600.0)));
    let claim = |(row, number): (&Source, i32)| Membership {
        catalog: "stars".into(),
        id: row.id.clone(),
        group_id: group_ids(number).into(),
        group_size: None,
    };
    let mut claims = Vec::from_iter(rows.iter().zip(0..).map(claim));
    claims.retain(|claim| claim.group_id != LEFT_OUT.into());
    Grouping { rows: &rows, catalogs: &["stars"; 40], radius_arcsec: 1.0, motion: None }
        .check(&claims)
}

#[test]
fn groups_are_called_wrong_only_if_no_choice_of_borderline_pairs_gives_them() {
    let twos = judge_line(|row| row % 2, |row| row / 2);
    assert!(twos.is_undecided && !twos.is_correct());
    assert!(judge_line(|row| row, |row| row / 2).is_correct());
    assert!(judge_line(|row| row % 2, |_| 0).is_correct());
    let short = judge_line(|row| row % 2, |row| if row == 39 { LEFT_OUT } else { row / 2 });
    assert!(!short.is_undecided && !short.is_correct());
    let with_a_stranger = judge_line(|row| row, |row| i32::from(row >= 30 && row != 39));
    assert!(!with_a_stranger.is_undecided && !with_a_stranger.is_correct());
}
