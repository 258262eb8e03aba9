//! The whole engine, from tables to answers, pair for pair against brute force.
//!
//! `PROPTEST_CASES` and `PROPTEST_RNG_SEED` ask for more cases, or for others.
#![cfg(test)]

mod ask;
mod columns;
mod crowds;
mod exactness;
mod pieces;
#[path = "../../../sky/tests/laws/places.rs"]
mod places;
mod stars;
mod store;
