//! The keys of many rows at once, against the definition of one.

use proptest::collection::vec;
use proptest::prelude::*;
use skyweave_sky::keys_of;

use crate::cases;
use crate::places::{at, degrees, position, step, walk};

proptest! {
    #![proptest_config(cases(2000))]

    /// A step of the deepest order is 4e-4", so these walks end on both sides of the doubtful strip.
    #[test]
    fn many_keys_at_once_are_those_of_each_row_alone(
        walks in vec((position(), -11.0..-3.0_f64, step()), 0..100),
    ) {
        let both = |(start, power, (_, bearing))| [start, walk(start, 10_f64.powf(power), bearing)];
        let positions: Vec<_> = walks.into_iter().flat_map(both).collect();
        let (ra, dec): (Vec<_>, Vec<_>) = positions.iter().copied().map(degrees).unzip();
        prop_assert_eq!(keys_of(&ra, &dec), Vec::from_iter(positions.iter().map(|at| at.key())));
    }
}

#[test]
fn they_agree_all_over_the_sky() {
    let spiral = |row: u32| {
        let row = f64::from(row);
        (row * 137.507_764_050_037_85 % 360.0, (row / 1e6 - 1.0).asin().to_degrees())
    };
    let (ra, dec): (Vec<_>, Vec<_>) = (0..2_000_000).map(spiral).unzip();
    for (row, key) in keys_of(&ra, &dec).into_iter().enumerate() {
        assert_eq!(key, at(ra[row], dec[row]).key(), "at {}, {}", ra[row], dec[row]);
    }
}
