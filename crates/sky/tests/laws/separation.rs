//! The one test that decides every pair.

use proptest::prelude::*;
use skyweave_reference::separation_arcsec;
use skyweave_sky::Angle;

use crate::cases;
use crate::places::{at, degrees, position, radius_arcsec, step, walk};

proptest! {
    #![proptest_config(cases(20_000))]

    #[test]
    fn is_symmetric_and_agrees_with_the_reference_nearby(
        a in position(), arcsec in radius_arcsec(), (share, bearing) in step(),
    ) {
        let b = walk(a, share * arcsec, bearing);
        let found = a.separation(b).arcsec();
        prop_assert_eq!(found.to_bits(), b.separation(a).arcsec().to_bits());
        prop_assert!((found - separation_arcsec(degrees(a), degrees(b))).abs() < 1e-9);
    }

    #[test]
    fn is_symmetric_and_keeps_half_its_digits_as_far_as_the_antipode(
        a in position(), b in position(),
    ) {
        let found = a.separation(b).arcsec();
        prop_assert_eq!(found.to_bits(), b.separation(a).arcsec().to_bits());
        prop_assert!((found - separation_arcsec(degrees(a), degrees(b))).abs() < 0.02);
    }

    #[test]
    fn a_radius_in_degrees_takes_in_just_the_angles_that_read_back_as_no_more(
        degrees in prop_oneof![0.0..180.0_f64, 0.0..1e-3_f64],
    ) {
        let radius = Angle::up_to_degrees(degrees);
        prop_assert!(radius.degrees() <= degrees);
        prop_assert!(Angle::from_arcsec(radius.arcsec().next_up()).degrees() > degrees);
        prop_assert!(Angle::from_degrees(degrees) <= radius);
    }
}

#[test]
fn has_the_same_bits_on_every_machine() {
    let pairs = [
        (at(359.9999, -30.0), at(0.0001, -30.0)),
        (at(266.4, -28.9), at(266.9, -28.3)),
        (at(10.0, 89.9999), at(200.0, 89.9998)),
        (at(12.0, 34.0), at(156.0, -7.0)),
    ];
    let pinned = [0.6235382906464562, 2676.4006594843686, 1.076347685108502, 493957.87708566675];
    assert_eq!(pairs.map(|(a, b)| a.separation(b).arcsec()), pinned);
}

#[test]
fn a_pole_is_one_point_whatever_its_ra() {
    for pole in [-90.0, 90.0] {
        assert_eq!(at(10.0, pole).separation(at(250.0, pole)).arcsec(), 0.0);
        let near = at(10.0, pole * 0.999);
        assert_eq!(near.separation(at(10.0, pole)), near.separation(at(77.0, pole)));
    }
}
