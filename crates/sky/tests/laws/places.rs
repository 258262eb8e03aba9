//! Awkward positions and distances.

use std::f64::consts::TAU;

use proptest::prelude::*;
use proptest::sample::select;
use skyweave_sky::{Angle, Cell, Position};

/// Where the equatorial belt meets the polar caps: `asin(2/3)`.
const BELT_EDGE_DEG: f64 = 41.810_314_895_778_596;

/// Cones for which other libraries have lost cells: RA, declination and radius in arcseconds.
pub(crate) const TRAPS: [(f64, f64, f64); 4] = [
    (314.292_026, 89.551_094, 1965.74),
    (45.0, -84.0, 35_640.0),
    (82.815_758, -69.825_513, 1.0),
    (90.0, 78.284_147_605_107_6, 5.0),
];

pub(crate) fn at(ra_deg: f64, dec_deg: f64) -> Position {
    Position::new(ra_deg, dec_deg.clamp(-90.0, 90.0)).unwrap()
}

pub(crate) fn degrees(position: Position) -> (f64, f64) {
    (position.ra_deg(), position.dec_deg())
}

/// Where one gets by walking from `start`, `bearing` radians east of north.
pub(crate) fn walk(start: Position, arcsec: f64, bearing: f64) -> Position {
    let (sin_dec, cos_dec) = start.dec_deg().to_radians().sin_cos();
    let (away, stay) = Angle::from_arcsec(arcsec).radians().sin_cos();
    let (east, north) = (away * bearing.sin(), away * bearing.cos());
    let (out, up) = (stay * cos_dec - north * sin_dec, stay * sin_dec + north * cos_dec);
    at(start.ra_deg() + east.atan2(out).to_degrees(), up.atan2(out.hypot(east)).to_degrees())
}

/// The poles, the seam, and the corners and edges of faces, to the last bit and a bit either way.
fn landmark() -> impl Strategy<Value = Position> {
    let nudged = |(value, by): (f64, usize)| [value, value.next_down(), value.next_up()][by];
    let ra = ((0..=8).prop_map(|eighth| 45.0 * f64::from(eighth)), 0..3_usize).prop_map(nudged);
    let dec = select(&[-90.0, -BELT_EDGE_DEG, 0.0, BELT_EDGE_DEG, 90.0][..]);
    let dec = (dec, 0..3_usize).prop_map(nudged);
    (prop_oneof![3 => ra, 1 => 0.0..360.0], prop_oneof![3 => dec, 1 => -90.0..90.0])
        .prop_map(|(ra, dec)| at(ra, dec))
}

/// Anywhere, but mostly on or near a landmark, or a corner of a cell of any order.
pub(crate) fn position() -> impl Strategy<Value = Position> {
    let near = || {
        (landmark(), -6.0..5.5_f64, 0.0..TAU)
            .prop_map(|(start, power, bearing)| walk(start, 10_f64.powf(power), bearing))
    };
    let corner = (near(), 0..=29_u8, 0..4_usize).prop_map(|(inside, order, corner)| {
        let index = Cell::containing(inside.key(), order).index();
        let (ra, dec) = cdshealpix::nested::vertices(order, index)[corner];
        at(ra.to_degrees(), dec.to_degrees())
    });
    let trap = select(&TRAPS[..]).prop_map(|(ra, dec, _)| at(ra, dec));
    prop_oneof![4 => landmark(), 6 => near(), 6 => corner, 1 => trap]
}

/// From 0 to 3,600, every order of magnitude alike.
pub(crate) fn radius_arcsec() -> impl Strategy<Value = f64> {
    let between = (-8.0..0.0_f64).prop_map(|power| 3600.0 * 10_f64.powf(power));
    prop_oneof![1 => Just(0.0), 1 => Just(3600.0), 8 => between]
}

/// A distance as a share of a radius, often a hair from all of it, and a bearing.
pub(crate) fn step() -> impl Strategy<Value = (f64, f64)> {
    let edge = select(&[0.0, 1.0 - 1e-9, 1.0, 1.0 + 1e-9][..]);
    let compass = (0..8).prop_map(|eighth| f64::from(eighth) * TAU / 8.0);
    (prop_oneof![edge, 0.0..2.0], prop_oneof![compass, 0.0..TAU])
}
