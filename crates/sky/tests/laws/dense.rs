//! Counts whose sides are dense enough for a grid, against measuring every pair.

use proptest::collection::vec;
use proptest::prelude::*;
use skyweave_sky::join::{count_within, pairs_within};
use skyweave_sky::{Angle, Points, Position};

use crate::cases;
use crate::places::{position, step, walk};
use crate::rows::Rows;

fn centre() -> impl Strategy<Value = Position> {
    let at = |(ra, dec)| Position::new(ra, dec).unwrap();
    let barely_flat = (0.0..360.0, prop_oneof![79.0..80.1, -80.1..-79.0]).prop_map(at);
    prop_oneof![position(), barely_flat, (Just(0.0), -30.0..30.0).prop_map(at)]
}

/// Each left row has a right one at very nearly the radius, where a flat distance could be wrong.
fn sides() -> impl Strategy<Value = (Rows, Rows, Angle)> {
    let rows = vec((step(), step(), -12.0..-1.0_f64, any::<bool>()), 200..600);
    (centre(), -4.0..2.3_f64, 0.0..2.0_f64, rows).prop_map(|(centre, radius, spread, rows)| {
        let arcsec = 10_f64.powf(radius);
        let spread = (arcsec * 10_f64.powf(spread)).min(3600.0);
        let pair =
            |((share, bearing), (_, away), miss, is_inside): ((f64, f64), (f64, f64), _, _)| {
                let left = walk(centre, share * spread, bearing);
                let miss = 10_f64.powf(miss) * if is_inside { -1.0 } else { 1.0 };
                (left, walk(left, arcsec * (1.0 + miss), away))
            };
        let (left, right): (Vec<_>, Vec<_>) = rows.into_iter().map(pair).unzip();
        (Rows::new(left), Rows::new(right), Angle::from_arcsec(arcsec))
    })
}

fn by_brute_force(left: Points<'_>, right: Points<'_>, radius: Angle) -> usize {
    let all = left.selected_rows().flat_map(|row| right.selected_rows().map(move |of| (row, of)));
    all.filter(|&(row, of)| left.position(row).separation(right.position(of)) <= radius).count()
}

proptest! {
    #![proptest_config(cases(400))]

    #[test]
    fn counts_at_the_edge_of_the_radius_are_those_of_brute_force(
        (left, right, radius) in sides(), nth in 2..20_usize,
    ) {
        let selected = Vec::from_iter((0..left.keys.len()).map(|row| row % nth != 0));
        let [left, right] = [&left, &right].map(|of| Points { selected: Some(&selected), ..of.points() });
        let expected = by_brute_force(left, right, radius);

        let counted = count_within(left, right, radius, usize::MAX);
        prop_assert_eq!(counted.unlisted + counted.probing.len(), expected);
    }
}

#[test]
fn a_count_of_many_patches_is_exact_and_measures_few_pairs() {
    let field = |rows: u32, turn: f64| {
        let spiral = |row| ((f64::from(row) / f64::from(rows)).sqrt(), f64::from(row) * turn);
        Rows::around(
            Position::new(266.4, -29.0).unwrap(),
            200.0,
            &Vec::from_iter((0..rows).map(spiral)),
        )
    };
    let (left, right, radius) = (field(5_000, 2.4), field(40_000, 1.3), Angle::from_arcsec(2.0));
    let counted = count_within(left.points(), right.points(), radius, usize::MAX);
    // One row at a time is too few for a grid.
    let alone =
        |&of| pairs_within(Rows::new([of]).points(), right.points(), radius, 1, |_, _| true);
    let expected: usize = left.positions.iter().map(|of| alone(of).probing.len()).sum();
    assert_eq!(counted.unlisted + counted.probing.len(), expected);
    assert!(counted.probing.len() < expected / 100, "{} were measured", counted.probing.len());
}
