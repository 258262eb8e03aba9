//! Separations and regions, against cases with known answers.

use skyweave_reference::{Region, separation_arcsec};

#[test]
fn separations_are_accurate_from_tiny_to_antipodal() {
    for (a, b, expected_deg) in [
        ((10.0, 20.0), (10.0, 20.0 + 1e-9), 1e-9),
        ((-0.25, 0.0), (720.25, 0.0), 0.5),
        ((30.0, 89.75), (210.0, 89.75), 0.5),
        ((0.0, 45.0), (90.0, 45.0), 60.0),
        ((0.0, 0.0), (180.0, 1e-9), 180.0 - 1e-9),
    ] {
        assert!((separation_arcsec(a, b) - expected_deg * 3600.0).abs() < 3e-10, "{a:?} {b:?}");
    }
}

#[test]
fn a_cone_reaches_over_the_pole() {
    let cone = Region::Cone { centre_deg: (0.0, 89.0), radius_deg: 2.0 };
    assert!(cone.contains(180.0, 89.01) && !cone.contains(180.0, 88.99));
}

#[test]
fn a_box_runs_eastwards_and_may_cross_zero() {
    let holds = |ra_deg, ra| Region::Box { ra_deg, dec_deg: (-1.0, 1.0) }.contains(ra, 1.0);
    assert!(
        holds((350.0, 10.0), 10.0) && holds((350.0, 10.0), -5.0) && holds((-10.0, 10.0), 355.0)
    );
    assert!(!holds((350.0, 10.0), 180.0) && !holds((10.0, 350.0), 0.0));
    assert!(holds((0.0, 360.0), 180.0) && holds((350.0, 360.0), 355.0));
    assert!(!Region::Box { ra_deg: (0.0, 360.0), dec_deg: (-1.0, 1.0) }.contains(0.0, 1.1));
}

#[test]
fn a_polygon_has_great_circle_edges() {
    let cap =
        Region::Polygon { vertices_deg: [0.0, 90.0, 180.0, 270.0].map(|ra| (ra, 45.0)).into() };
    // Midway along an edge, tan(dec) is the square root of two: 54.74 degrees.
    assert!(cap.contains(45.0, 54.8) && !cap.contains(45.0, 54.7));
    assert!(cap.contains(0.0, 90.0) && !cap.contains(0.0, -90.0));
}

#[test]
fn a_concave_polygon_is_its_smaller_side_at_any_size_and_in_either_direction() {
    let arrow = [(-2.0, -2.0), (0.0, 0.0), (2.0, -2.0), (0.0, 2.0)];
    for (size, mirror) in [(1e-7, 1.0), (1e-7, -1.0), (20.0, 1.0), (20.0, -1.0)] {
        let vertices_deg = arrow.map(|(ra, dec)| (ra * size * mirror, dec * size)).into();
        let polygon = Region::Polygon { vertices_deg };
        assert!(polygon.contains(0.0, size));
        assert!(!polygon.contains(0.0, -size) && !polygon.contains(180.0, -size));
    }
}
