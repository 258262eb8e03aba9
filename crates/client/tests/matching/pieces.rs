//! Answers too large for one piece, whose units are divided and left over.

use std::sync::Arc;

use arrow::array::StringArray;
use skyweave_client::{Angle, Find, Keep, Region, Table, TilingPolicy};

use crate::ask::{Ask, nearest};
use crate::places::at;
use crate::stars::{Star, columns, disc, numbered, sliced};
use crate::store::{Store, read, rows};

/// Wide rows fill a piece with a few thousand pairs, so that brute force can still keep up.
const BALLAST_BYTES: usize = 4096;

/// Checks that the answer with ballast comes in pieces, and is the answer without.
fn check_in_pieces(ask: &Ask, sizes: [u32; 2], batches: [usize; 2]) {
    let centre = at(33.0, 21.0);
    let [left, right] = sizes.map(|size| numbered(disc(centre, 10.0, size)));
    let store = Store::new(TilingPolicy::default());
    for (name, stars, batches) in [("left", &left, batches[0]), ("right", &right, batches[1])] {
        stars.chunks(stars.len() / batches).for_each(|stars| drop(store.ingest(name, wide(stars))));
    }
    let pieces = read(&ask.answer(&store.sky, [&left, &right], "*"));
    assert!(pieces.len() > 1, "{ask:?} fits in one piece");
    assert!(rows(&pieces) == ask.check(&store.sky, [&left, &right]), "{ask:?}");
}

fn wide(stars: &[Star]) -> Table {
    let ballast = StringArray::from_iter_values(stars.iter().map(|_| "x".repeat(BALLAST_BYTES)));
    sliced([columns(stars), vec![("ballast", Arc::new(ballast))]].concat())
}

#[test]
fn all_pairs_survive_division_whichever_side_probes() {
    for (sizes, batches) in [([100, 300], 1), ([300, 100], 1), ([100, 600], 3), ([300, 300], 6)] {
        check_in_pieces(&Ask::new(7.0, Find::All, Keep::Left), sizes, [1, batches]);
    }
}

#[test]
fn the_units_of_a_bundle_that_did_not_fit_are_answered_later() {
    for left_batches in [2, 10] {
        check_in_pieces(&Ask::new(7.0, Find::All, Keep::Left), [200, 300], [left_batches, 1]);
    }
}

#[test]
fn a_self_match_survives_division() {
    let ask = Ask { is_self: true, ..Ask::new(7.0, Find::All, Keep::Matched) };
    check_in_pieces(&ask, [300, 1], [1, 1]);
    check_in_pieces(&Ask { mag_below: [Some(6), Some(4)], ..ask }, [300, 1], [1, 1]);
}

#[test]
fn a_region_and_conditions_survive_division() {
    let region = Region::cone(at(33.0, 21.001), Angle::from_arcsec(8.0)).ok();
    for (find, sizes) in
        [(Find::All, [300, 600]), (Find::All, [900, 100]), (nearest(50), [400, 400])]
    {
        let ask = Ask::new(7.0, find, Keep::Left);
        check_in_pieces(
            &Ask { region: region.clone(), mag_below: [Some(5); 2], ..ask },
            sizes,
            [1, 1],
        );
    }
}

#[test]
fn many_nearest_survive_division() {
    for k in [100, u16::MAX] {
        check_in_pieces(&Ask::new(7.0, nearest(k), Keep::Left), [150, 300], [1, 2]);
    }
}

#[test]
fn mutual_and_unmatched_rows_survive_division() {
    check_in_pieces(&Ask::new(0.3, Find::Mutual, Keep::Left), [5000, 1000], [1, 2]);
    check_in_pieces(&Ask::new(0.1, Find::All, Keep::Unmatched), [5000, 1000], [1, 2]);
}
