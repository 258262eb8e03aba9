//! The keys of many positions at once.
//!
//! [`Position::key`] defines a key, but it branches and calls the platform's sine, so it works on one
//! row at a time. This projects rows with plain arithmetic, which the compiler can vectorise. The two
//! differ in their last bits, so a row that lands near the edge of a cell is left to the definition.

use crate::reach::spread;
use crate::trigonometry::sine_of_any;
use crate::{Cell, Key, Position, with_vectors};

const STEPS_IN_A_FACE: u64 = 1 << Cell::DEEPEST_ORDER;

/// A coordinate is in doubt when it is this near a whole number of steps. Each projection rounds
/// numbers of up to 5 faces about ten times, so the two differ by less than 3e-6 steps.
const DOUBT_STEPS: f64 = 1e-3;

const IN_DOUBT: Key = Key::MAX;

/// The [key](Position::key) of each row. The coordinates must be those of checked positions.
pub fn keys_of(ra_deg: &[f64], dec_deg: &[f64]) -> Vec<Key> {
    let mut keys = vec![0; ra_deg.len()];
    with_vectors(
        #[inline(always)]
        || {
            for ((key, &ra_deg), &dec_deg) in keys.iter_mut().zip(ra_deg).zip(dec_deg) {
                *key = key_unless_in_doubt(ra_deg, dec_deg);
            }
        },
    );
    for (row, key) in keys.iter_mut().enumerate().filter(|(_, key)| **key == IN_DOUBT) {
        *key = Position::new(ra_deg[row], dec_deg[row]).map_or(0, Position::key);
    }
    keys
}

#[inline(always)]
fn key_unless_in_doubt(ra_deg: f64, dec_deg: f64) -> Key {
    let (across, up) = project(ra_deg, dec_deg);
    // The edges of cells run along the two diagonals of the projection.
    let (falling, is_falling_sure) = whole_steps(0.5 + across - up);
    let (rising, is_rising_sure) = whole_steps(0.5 + across + up);
    let (falling_face, rising_face) = (falling / STEPS_IN_A_FACE, rising / STEPS_IN_A_FACE);
    let polar_face = if falling_face < rising_face { falling_face } else { rising_face + 8 };
    let face = if falling_face == rising_face { falling_face | 4 } else { polar_face };
    let (x, y) = (rising % STEPS_IN_A_FACE, !falling % STEPS_IN_A_FACE);
    let key = face << (2 * Cell::DEEPEST_ORDER) | spread(x as u32) | spread(y as u32) << 1;
    if is_falling_sure & is_rising_sure { key } else { IN_DOUBT }
}

/// The HEALPix projection, in which the equator is 4 long and the poles are 1 above and below it.
///
/// It is continuous at the edge of the belt, so a row there may take either formula.
#[inline(always)]
fn project(ra_deg: f64, dec_deg: f64) -> (f64, f64) {
    const BELT_EDGE_DEG: f64 = 41.810_314_895_778_596;
    const ROOT_OF_6: f64 = 2.449_489_742_783_178;
    let (quarters, is_in_belt) = (ra_deg * (1.0 / 90.0), dec_deg.abs() <= BELT_EDGE_DEG);
    let sine = sine_of_any(if is_in_belt { dec_deg } else { 45.0 - dec_deg.abs() / 2.0 });
    let (middle, width) = (quarters.floor() + 0.5, ROOT_OF_6 * sine);
    let in_cap = (middle + (quarters - middle) * width, (1.0 - width / 2.0).copysign(dec_deg));
    if is_in_belt { (quarters, 0.75 * sine) } else { in_cap }
}

/// A number of `faces` in whole steps, and whether rounding errors could not have changed that.
#[inline(always)]
fn whole_steps(faces: f64) -> (u64, bool) {
    // Adding this leaves a whole number in the low bits. A cast would check its range row by row.
    const SHIFT: f64 = (1_u64 << 52) as f64;
    let steps = faces * STEPS_IN_A_FACE as f64;
    let whole = steps.floor();
    ((whole + SHIFT).to_bits() ^ SHIFT.to_bits(), (steps - whole - 0.5).abs() < 0.5 - DOUBT_STEPS)
}
