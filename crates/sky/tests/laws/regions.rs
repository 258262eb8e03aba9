//! What a region says of a cell never contradicts what it says of a row.

use std::f64::consts::TAU;

use proptest::collection::vec;
use proptest::prelude::*;
use skyweave_reference::Region as Reference;
use skyweave_sky::{Angle, Cell, Overlap, Position, Region};

use crate::cases;
use crate::places::{TRAPS, at, degrees, position, step, walk};
use crate::rows::Rows;

fn assert_consistent(region: &Region, rows: &Rows) {
    let mut inside = Vec::new();
    for (row, (&key, &position)) in rows.keys.iter().zip(&rows.positions).enumerate() {
        let is_inside = region.contains(key, position);
        inside.extend(is_inside.then_some(row));
        let contradiction = if is_inside { Overlap::None } else { Overlap::Whole };
        for cell in (0..=29).map(|order| Cell::containing(key, order)) {
            assert_ne!(region.overlap(cell), contradiction, "{position:?} in {cell:?}");
        }
        let cell = Cell::containing(key, (row % 30) as u8);
        assert!(!is_inside || region.may_touch(cell), "{position:?} in {cell:?}");
    }
    assert_eq!(region.select(rows.points()).into_iter().flatten().collect::<Vec<_>>(), inside);
}

/// Rounding may put a row that is on the boundary on either side, so those are not compared.
fn assert_agrees(region: &Region, reference: &Reference, rows: &Rows) {
    assert_consistent(region, rows);
    for &row in &rows.positions {
        let verdicts = [0.0, 1.0, 2.0, 3.0, 4.0, 5.0].map(|bearing| {
            let (ra, dec) = degrees(walk(row, 1e-5, bearing));
            reference.contains(ra, dec)
        });
        assert!(verdicts.contains(&region.contains(row.key(), row)), "{row:?}");
    }
}

/// From a milliarcsecond to `most_deg`, in arcseconds.
fn size(most_deg: f64) -> impl Strategy<Value = f64> {
    let share = prop_oneof![(-8.0..0.0_f64).prop_map(|power| 10_f64.powf(power)), 0.01..1.0];
    share.prop_map(move |share| share * most_deg * 3600.0)
}

proptest! {
    #![proptest_config(cases(400))]

    #[test]
    fn a_cone_holds_the_right_rows(
        centre in position(), arcsec in size(179.0), steps in vec(step(), 1..150),
    ) {
        let reference = Reference::Cone { centre_deg: degrees(centre), radius_deg: arcsec / 3600.0 };
        let cone = Region::cone(centre, Angle::from_arcsec(arcsec))?;
        assert_agrees(&cone, &reference, &Rows::around(centre, arcsec, &steps));
    }

    #[test]
    fn a_box_holds_the_right_rows(
        corner in position(), width in size(370.0), height in size(180.0), steps in vec(step(), 1..150),
    ) {
        let (west, south) = degrees(corner);
        let (east, north) = (west + width / 3600.0, (south + height / 3600.0).min(90.0));
        let reference = Reference::Box { ra_deg: (west, east), dec_deg: (south, north) };
        let rectangle = Region::rectangle([west, east], [south, north])?;
        let rows = Rows::new(steps.iter().zip(steps.iter().rev()).map(|((across, _), (up, _))| {
            at(west + across * (east - west), south + up * (north - south))
        }));
        assert_consistent(&rectangle, &rows);
        for row in rows.positions.into_iter().filter(|row| row.dec_deg().abs() < 90.0) {
            let expected = reference.contains(row.ra_deg(), row.dec_deg());
            prop_assert_eq!(rectangle.contains(row.key(), row), expected);
        }
    }

    #[test]
    fn a_polygon_holds_the_right_rows(
        centre in position(), arcsec in size(85.0), spokes in vec(0.2..1.0, 3..9),
        steps in vec(step(), 1..100),
    ) {
        let turn = TAU / spokes.len() as f64;
        let vertices: Vec<Position> = (0..).zip(&spokes)
            .map(|(index, share)| walk(centre, share * arcsec, f64::from(index) * turn))
            .collect();
        let polygon = Region::polygon(&vertices)?;
        let reference = Reference::Polygon { vertices_deg: vertices.iter().copied().map(degrees).collect() };
        assert_agrees(&polygon, &reference, &Rows::around(centre, arcsec / 2.0, &steps));
        prop_assert!(vertices.iter().all(|&vertex| polygon.contains(vertex.key(), vertex)));
        assert_consistent(&polygon, &Rows::new(vertices));
    }

    #[test]
    fn a_moc_holds_the_right_rows(
        centre in position(), arcsec in size(30.0), steps in vec(step(), 1..150),
        orders in vec(0..=29_u8, 0..6),
    ) {
        let rows = Rows::around(centre, arcsec, &steps);
        let cells = || rows.keys.iter().step_by(7).zip(&orders).map(|(&key, &order)| Cell::containing(key, order));
        let moc = Region::moc_from_text(&cells().map(|cell| format!("{cell:?} ")).collect::<String>())?;
        assert_consistent(&moc, &rows);
        for (&key, &row) in rows.keys.iter().zip(&rows.positions) {
            prop_assert_eq!(moc.contains(key, row), cells().any(|cell| cell.keys().contains(&key)));
        }
    }
}

#[test]
fn a_range_of_a_moc_that_runs_backwards_is_refused_and_not_taken_for_nothing() {
    assert_eq!(Region::moc_from_text("3/11-11"), Region::moc_from_text("3/11"));
    for text in ["3/11-10", "3/12-10"] {
        assert!(Region::moc_from_text(text).unwrap_err().to_string().contains(text));
    }
}

#[test]
fn the_cones_that_trap_other_libraries_lose_no_cell() {
    let rim: Vec<_> = (0..3600).map(|turn| (1.0 - 1e-7, f64::from(turn) * TAU / 3600.0)).collect();
    for (ra, dec, arcsec) in TRAPS {
        let cone = Region::cone(at(ra, dec), Angle::from_arcsec(arcsec)).unwrap();
        let rows = Rows::around(at(ra, dec), arcsec, &rim);
        assert_consistent(&cone, &rows);
        assert_eq!(cone.select(rows.points()).into_iter().flatten().count(), rim.len());
    }
    let (ra, dec, arcsec) = TRAPS[0];
    let cone = Region::cone(at(ra, dec), Angle::from_arcsec(arcsec)).unwrap();
    assert_ne!(cone.overlap(Cell::new(8, 196_575).unwrap()), Overlap::None);
}

/// The polygon from each of its vertices in turn, in both directions and at several sizes. Its
/// edges along the equator and along meridians are exactly straight.
fn every_way(corners: &[(u8, u8)]) -> Vec<Vec<Position>> {
    let mut ways = Vec::new();
    for size_deg in [1e-6, 1.0, 15.0] {
        let place =
            |&(x, y): &(u8, u8)| at(359.0 + f64::from(x) * size_deg, f64::from(y) * size_deg);
        let mut vertices = Vec::from_iter(corners.iter().map(place));
        for _ in corners {
            vertices.rotate_left(1);
            ways.extend([vertices.clone(), vertices.iter().rev().copied().collect()]);
        }
    }
    ways
}

#[test]
fn a_polygon_that_crosses_or_touches_itself_is_refused() {
    let shapes: [(&str, &[(u8, u8)]); 9] = [
        ("a bow tie", &[(0, 0), (1, 1), (1, 0), (0, 1)]),
        ("a bow tie with a vertex at its knot", &[(0, 0), (1, 1), (2, 2), (2, 0), (1, 1), (0, 2)]),
        ("a vertex that passes through an edge", &[(1, 0), (1, 4), (2, 4), (1, 2), (0, 0)]),
        ("a vertex that rests on an edge", &[(0, 0), (4, 0), (4, 2), (2, 0), (0, 2)]),
        ("twice round", &[(0, 0), (2, 0), (1, 2), (0, 0), (2, 0), (1, 2)]),
        ("a keyhole", &[(0, 0), (4, 0), (4, 4), (0, 0), (2, 1), (3, 2), (3, 1), (2, 1)]),
        ("a spike", &[(0, 0), (4, 0), (2, 0), (1, 2)]),
        ("overlapping edges", &[(0, 0), (4, 0), (4, 2), (3, 0), (1, 0), (0, 2)]),
        ("a line", &[(0, 0), (0, 1), (0, 3)]),
    ];
    for (name, corners) in shapes {
        for vertices in every_way(corners) {
            let refusal = Region::polygon(&vertices).expect_err(name).to_string();
            assert!(refusal.contains("crosses or touches itself"), "{name}: {refusal}");
        }
    }
}

#[test]
fn a_polygon_may_have_vertices_in_line_and_may_repeat_one_at_once() {
    let shapes: [&[(u8, u8)]; 3] = [
        &[(0, 0), (0, 1), (0, 2), (0, 3), (0, 4), (3, 4), (3, 0), (2, 0), (1, 0)],
        &[(0, 0), (1, 0), (1, 1), (2, 1), (2, 0), (3, 0), (3, 2), (0, 2)],
        &[(0, 0), (2, 0), (2, 0), (1, 2), (0, 0)],
    ];
    for vertices in shapes.into_iter().flat_map(every_way) {
        Region::polygon(&vertices).unwrap();
    }
    // One place can be written in two ways.
    Region::polygon(&[at(-0.1, 0.0), at(5.0, 0.0), at(2.0, 3.0), at(719.9, 0.0)]).unwrap();
    Region::polygon(&[at(0.0, 80.0), at(40.0, 80.0), at(40.0, 90.0), at(0.0, 90.0)]).unwrap();
}
