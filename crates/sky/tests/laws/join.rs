//! The join's kernels against measuring every pair.

use std::cmp::Ordering;

use proptest::collection::vec;
use proptest::prelude::*;
use skyweave_sky::join::{MOST_MEASURED, Nearest, RunRow, count_within, pairs_within, rows_near};
use skyweave_sky::{Angle, Points, Position};

use crate::cases;
use crate::places::{position, radius_arcsec, step, walk};
use crate::rows::Rows;

/// Two sides and a radius. Half the time they are clumps about a radius apart, whose windows are
/// so full of near misses that the tree takes over.
fn sides() -> impl Strategy<Value = (Rows, Rows, Angle)> {
    let steps = || vec(step(), 0..300);
    let clump = prop_oneof![2 => Just(None), 1 => Just(Some(0.0)), 1 => (0.0..0.01).prop_map(Some)];
    (position(), radius_arcsec(), steps(), steps(), clump, 0.99..1.02, step()).prop_map(
        |(centre, arcsec, left, right, clump, apart, (_, bearing))| {
            let other = clump.map_or(centre, |_| walk(centre, apart * arcsec, bearing));
            let spread = clump.unwrap_or(1.0) * arcsec;
            let radius = Angle::from_arcsec(arcsec);
            (Rows::around(centre, spread, &left), Rows::around(other, spread, &right), radius)
        },
    )
}

fn all_but_every(nth: usize, rows: &Rows) -> Vec<bool> {
    (1..=rows.keys.len()).map(|row| row % nth != 0).collect()
}

fn partners(left: Points<'_>, row: usize, right: Points<'_>, radius: Angle) -> Vec<(f64, usize)> {
    let measure = |other| (left.position(row).separation(right.position(other)).arcsec(), other);
    let others = right.selected_rows().filter(|&other| left.is_selected(row) && other != row);
    others.map(measure).filter(|(arcsec, _)| *arcsec <= radius.arcsec()).collect()
}

proptest! {
    #![proptest_config(cases(500))]

    #[test]
    fn all_pairs_are_those_of_brute_force(
        (left, right, radius) in sides(), nth in 2..20_usize,
        enough in prop_oneof![1 => 1..2000_usize, 3 => Just(usize::MAX)],
    ) {
        let selected = [&left, &right].map(|rows| all_but_every(nth, rows));
        let left = Points { selected: Some(&selected[0]), ..left.points() };
        let right = Points { selected: Some(&selected[1]), ..right.points() };
        let pairs = pairs_within(left, right, radius, enough, |row, other| row != other);
        prop_assert!(pairs.rows_done == left.keys.len() || pairs.probing.len() >= enough);

        let mut found = vec![Vec::new(); pairs.rows_done];
        for (pair, &row) in pairs.probing.iter().enumerate() {
            found[row as usize].push((pairs.separation_arcsec[pair], pairs.searched[pair] as usize));
        }
        for (row, mut found) in found.into_iter().enumerate() {
            found.sort_by_key(|&(_, other)| other);
            prop_assert_eq!(found, partners(left, row, right, radius));
        }
    }

    #[test]
    fn a_count_and_the_near_rows_agree_with_the_pairs((left, right, radius) in sides(), nth in 2..20_usize) {
        let selected = [&left, &right].map(|rows| all_but_every(nth, rows));
        let left = Points { selected: Some(&selected[0]), ..left.points() };
        let right = Points { selected: Some(&selected[1]), ..right.points() };
        let pairs = pairs_within(left, right, radius, usize::MAX, |_, _| true);
        let near = rows_near(left, radius, right.keys, 1 << 30).unwrap();
        prop_assert!(pairs.searched.iter().all(|row| near.binary_search(row).is_ok()));
        // The separation of a pair, and the next number below it, put that pair on the very edge.
        let edges = pairs.separation_arcsec.iter().take(2).flat_map(|&edge| [edge, edge.next_down()]);
        for arcsec in edges.filter(|&edge| edge >= 0.0).chain([radius.arcsec()]) {
            let counted = count_within(left, right, Angle::from_arcsec(arcsec), usize::MAX);
            let expected = pairs.separation_arcsec.iter().filter(|&&it| it <= arcsec).count();
            prop_assert_eq!(counted.unlisted + counted.probing.len(), expected);
        }
    }

    #[test]
    fn the_nearest_over_two_runs_are_those_of_brute_force(
        (left, right, radius) in sides(), nth in 2..20_usize,
        k in prop_oneof![1..4_usize, 1..400_usize],
    ) {
        let first = all_but_every(nth, &right);
        let second: Vec<_> = first.iter().map(|is_first| !is_first).collect();
        let later_first = |a: RunRow, b: RunRow| b.row.cmp(&a.row);
        let mut nearest = Nearest::new(left.points(), radius, k, later_first);
        for (run, selected) in (0..).zip([&first, &second]) {
            let searched = Points { selected: Some(selected), ..right.points() };
            nearest.search(run, searched, |row, other| row == other);
        }
        nearest.finish();
        for row in 0..left.keys.len() {
            let mut expected = partners(left.points(), row, right.points(), radius);
            expected.sort_by(|a, b| a.0.total_cmp(&b.0).then(b.1.cmp(&a.1)));
            expected.truncate(k);
            let found = nearest.of(row).iter().map(|one| (one.separation.arcsec(), one.at.row as usize));
            prop_assert_eq!(found.collect::<Vec<_>>(), expected);
        }
    }
}

#[test]
fn a_crowd_inside_a_ring_of_near_misses_is_not_measured_in_one_call() {
    let (centre, radius) = (Position::new(10.0, 5.0).unwrap(), Angle::from_arcsec(1.0));
    let circle = |arcsec| {
        let steps = Vec::from_iter((0..20_000).map(|step| (1.0, f64::from(step))));
        Rows::around(centre, arcsec, &steps)
    };
    let crowd = circle(1e-7);
    // The rows of the nearer ring are measured one by one. Of the other, only the tree's bounds are.
    for ring in [1.000_001, 1.002].map(circle) {
        let pairs = pairs_within(crowd.points(), ring.points(), radius, usize::MAX, |_, _| true);
        assert!(pairs.probing.is_empty() && (1..crowd.keys.len()).contains(&pairs.rows_done));
        let mut nearest = Nearest::new(crowd.points(), radius, 1, |_, _| Ordering::Equal);
        nearest.search(0, ring.points(), |_, _| false);
        assert!(nearest.has_given_up());
        assert!(pairs.measured.max(nearest.measured()) < 2 * MOST_MEASURED);
    }
}
