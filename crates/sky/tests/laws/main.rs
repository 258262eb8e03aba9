//! The laws of the geometry, tried where the sphere and its cells are most awkward.
//!
//! `PROPTEST_CASES` and `PROPTEST_RNG_SEED` ask for more cases, or for others.
#![cfg(test)]

mod cells;
mod dense;
mod join;
mod keys;
mod margins;
mod places;
mod regions;
mod rows;
mod separation;

use proptest::test_runner::{Config, RngSeed};

fn cases(cases: u32) -> Config {
    Config { cases, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Config::default() }
}
