//! Keys, and the bounds on how far a cell reaches.

use proptest::prelude::*;
use serde::Deserialize;
use serde::de::value::{self, SeqDeserializer};
use skyweave_reference::separation_arcsec;
use skyweave_sky::{Angle, Cell, EVERY_KEY};

use crate::cases;
use crate::places::{at, degrees, position, radius_arcsec, step, walk};

#[test]
fn keys_are_right_at_the_poles_and_the_seam() {
    let face = |ra, dec| Cell::containing(at(ra, dec).key(), 0);
    for (quarter, ra) in (0..).zip([45.0, 135.0, 225.0, 315.0]) {
        assert_eq!(at(ra, 90.0).key(), Cell::new(0, quarter).unwrap().keys().end - 1);
        assert_eq!(at(ra, -90.0).key(), Cell::new(0, 8 + quarter).unwrap().keys().start);
    }
    let last_ra = 359.999_999_999_999_94;
    assert_eq!([60.0, 0.0, -60.0].map(|dec| face(last_ra, dec).index()), [3, 4, 11]);
    assert_eq!([60.0, 0.0, -60.0].map(|dec| face(1e-300, dec).index()), [0, 4, 8]);
    for ra in [360.0, -0.0, -1e-300, -720.0] {
        assert_eq!(at(ra, 60.0).ra_deg().to_bits(), 0);
    }
}

proptest! {
    #![proptest_config(cases(20_000))]

    #[test]
    fn a_point_is_within_the_radius_of_its_cell_at_every_order(point in position()) {
        prop_assert!(EVERY_KEY.contains(&point.key()));
        for order in 0..=Cell::DEEPEST_ORDER {
            let cell = Cell::containing(point.key(), order);
            let apart = separation_arcsec(degrees(cell.centre()), degrees(point));
            prop_assert!(apart <= cell.radius().arcsec(), "{cell:?} is {apart} away");
        }
    }

    #[test]
    fn the_surroundings_of_a_cell_hold_each_partner_once(
        row in position(), arcsec in radius_arcsec(), (share, bearing) in step(),
        order in 0..=29_u8, other_order in 0..=29_u8,
    ) {
        let partner = walk(row, share * arcsec, bearing);
        let (cell, distance) = (Cell::containing(row.key(), order), row.separation(partner));
        for distance in [distance, distance + Angle::from_arcsec(arcsec)] {
            let around = cell.surroundings(distance);
            prop_assert_eq!(around.filter(|cell| cell.keys().contains(&partner.key())).count(), 1);
            prop_assert!(cell.may_be_within(distance, Cell::containing(partner.key(), other_order)));
        }
    }
}

#[test]
fn a_cell_is_checked_when_it_is_deserialized() {
    let read = |key: u64, order: u64| {
        Cell::deserialize(SeqDeserializer::<_, value::Error>::new([key, order].into_iter())).ok()
    };
    assert_eq!(read(5 << 56, 1), Cell::new(1, 5).ok());
    assert_eq!([read(0, 200), read(1, 0), read(12 << 58, 0)], [None; 3]);
}
