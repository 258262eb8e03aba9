//! Margins hold every partner, and little else.

use std::f64::consts::TAU;

use proptest::collection::vec;
use proptest::prelude::*;
use skyweave_sky::{
    Cell, Position, Radius, Tiling, TilingPolicy, margin_copies, rows_in, rows_near,
};

use crate::cases;
use crate::places::{at, position, radius_arcsec, step, walk};
use crate::rows::Rows;

/// Whether a margin that just reaches `partner` brings it to the home of `row`.
fn is_brought_home(row: Position, partner: Position, tiling: &Tiling) -> bool {
    let margin = Radius::from_arcsec(row.separation(partner).arcsec().min(3600.0)).unwrap();
    let home = tiling.home(row.key());
    let copies = margin_copies(&[partner.key()], tiling, margin);
    copies.contains(&(home, 0)) != (tiling.home(partner.key()) == home)
}

proptest! {
    #![proptest_config(cases(10_000))]

    #[test]
    fn a_partner_is_either_at_home_in_a_rows_cell_or_copied_to_it(
        row in position(), arcsec in radius_arcsec(), (share, bearing) in step(),
        row_order in 0..=29_u8, partner_order in 0..=29_u8,
    ) {
        let partner = walk(row, share.min(1.0) * arcsec, bearing);
        let mut tiling = Tiling::default();
        tiling.refine_to(Cell::containing(row.key(), row_order));
        tiling.refine_to(Cell::containing(partner.key(), partner_order));
        prop_assert!(is_brought_home(row, partner, &tiling));
        prop_assert!(is_brought_home(partner, row, &tiling));
    }

    #[test]
    fn the_rows_near_one_cell_are_just_those_of_its_margin(
        centre in position(), margin in radius_arcsec(), order in 0..=29_u8,
        steps in vec(step(), 1..20),
    ) {
        let (cell, mut tiling) = (Cell::containing(centre.key(), order), Tiling::default());
        tiling.refine_to(cell);
        let mut keys = Rows::around(centre, 2.0 * margin, &steps).keys.repeat(2);
        keys.sort_unstable();
        let margin = Radius::from_arcsec(margin)?;
        let copies = margin_copies(&keys, &tiling, margin).into_iter().filter(|(to, _)| *to == cell);
        prop_assert_eq!(rows_near(&keys, cell, margin), Vec::from_iter(copies.map(|(_, row)| row)));
    }
}

#[test]
fn margins_reach_far_enough_where_coordinates_are_steepest() {
    let belt = [(45.0, 41.8), (45.0, -41.8), (0.0, 41.79), (45.0, 41.82), (1.0, 41.9)];
    let caps = [(0.2, 89.5), (89.8, 89.5), (180.2, -89.5), (269.8, -89.5)];
    for (ra, dec) in belt.into_iter().chain(caps) {
        for turn in 0..360 {
            let partner = at(ra, dec);
            let row = walk(partner, 2.0, f64::from(turn) * TAU / 360.0);
            let mut tiling = Tiling::default();
            tiling.refine_to(Cell::containing(row.key(), Cell::DEEPEST_ORDER));
            assert!(is_brought_home(row, partner, &tiling), "{partner:?} from {row:?}");
        }
    }
}

proptest! {
    #![proptest_config(cases(1_000))]

    #[test]
    fn no_row_of_a_crowd_has_more_than_three_copies(
        centre in position(), margin in radius_arcsec(), spread in radius_arcsec(),
        steps in vec(step(), 1..100),
    ) {
        let (rows, margin) = (Rows::around(centre, spread, &steps), Radius::from_arcsec(margin)?);
        let policy = TilingPolicy { rows_per_cell: 0, shallowest_order: 0, margin };
        let count = |cell: Cell| rows_in(&rows.keys, cell.keys()).len() as u64;
        let tiling = policy.refine(&Tiling::default(), count, |_| 0);
        for key in rows.keys {
            let copies = margin_copies(&[key], &tiling, margin);
            prop_assert!(copies.len() <= 3, "{copies:?}");
        }
    }
}
