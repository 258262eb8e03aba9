//! The same mutations of each target's seeds, every time.

use std::fs;
use std::path::Path;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use skyweave_fuzz::Target;

/// Huge and negative lengths, both fixed and variable in width, and a NaN.
const EXTREMES: [&[u8]; 6] = [
    &[0; 4],
    &[0xff; 8],
    &[0xff, 0xff, 0xff, 0x7f],
    &[0xfe, 0xff, 0xff, 0xff, 0x0f],
    &[0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x7f],
    &f64::NAN.to_le_bytes(),
];

fn mutate(input: &mut Vec<u8>, random: &mut ChaCha8Rng) {
    let place = random.random_range(0..input.len());
    let (extreme, rest) = (*EXTREMES.choose(random).unwrap(), input.len() - place);
    match random.random_range(0..8) {
        0..3 => input[place] = random.random(),
        3..5 => input[place] ^= 1 << random.random_range(0..8),
        5..7 => drop(input.splice(place..place + extreme.len().min(rest), extreme.to_vec())),
        _ => drop(input.splice(place..=place, extreme.to_vec())),
    }
}

fn withstands(name: &str, inputs: usize) {
    let (target, mut random) = (Target::named(name), ChaCha8Rng::seed_from_u64(1));
    // An abort says nothing, so each input is saved before it is tried.
    let last = Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("last-{name}-input"));
    let mut accepted = 0;
    for mut input in (target.seeds)().into_iter().cycle().take(inputs) {
        (0..random.random_range(1..=2)).for_each(|_| mutate(&mut input, &mut random));
        fs::write(&last, &input).unwrap();
        accepted += usize::from(target.accepts(&input));
    }
    assert!((1..inputs).contains(&accepted), "{accepted} of {inputs} were accepted");
}

#[test]
fn a_damaged_parquet_file_is_read_or_refused() {
    withstands("parquet", 5000);
}

#[test]
fn a_damaged_csv_file_is_read_or_refused() {
    withstands("csv", 3000);
}

#[test]
fn a_damaged_fits_file_is_read_or_refused() {
    withstands("fits", 3000);
}

#[test]
fn a_damaged_votable_is_read_or_refused() {
    withstands("votable", 3000);
}

#[test]
fn damaged_parcels_do_a_gateway_no_harm() {
    withstands("parcels", 1500);
}

#[test]
fn senseless_requests_do_a_gateway_no_harm() {
    withstands("requests", 600);
}

#[test]
fn dishonest_deliveries_do_a_cluster_no_harm() {
    withstands("deliveries", 200);
}

#[test]
fn senseless_statements_do_a_gateway_no_harm() {
    withstands("statements", 1500);
}

#[test]
fn damaged_flight_sql_does_a_gateway_no_harm() {
    withstands("flight-sql", 2000);
}

#[test]
fn no_damaged_http_request_is_served_without_a_token() {
    withstands("http", 2000);
}

#[test]
fn a_damaged_upload_is_matched_or_refused() {
    withstands("xmatch", 1500);
}
