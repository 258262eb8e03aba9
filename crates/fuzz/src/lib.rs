//! Hostile input for the file readers, a gateway's ports and a node's.
//!
//! Whatever the bytes, the outcome must be an answer or a plain refusal: no panic, abort, hang or
//! internal error, and nothing stored that cannot be read back. `make test` gives each target some
//! seeded mutations, and `make fuzz` hands the same targets to libFuzzer.

#![expect(clippy::unwrap_used, clippy::panic, reason = "a panic is how a target reports a finding")]

mod allocator;
mod columns;
mod deliveries;
mod files;
mod flight_sql;
mod http;
pub mod parcels;
pub mod racks;
mod requests;
pub mod site;
mod statements;
mod xmatch;

use std::panic;
use std::sync::Once;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// Something that takes input from strangers.
pub struct Target {
    /// Makes good inputs, from which to make bad ones.
    pub seeds: fn() -> Vec<Vec<u8>>,
    feed: fn(&[u8]) -> bool,
}

/// A panic on a server's thread would otherwise show only as a broken link.
static PANICS: AtomicUsize = AtomicUsize::new(0);

/// This must come before the first use of `contain`, or the panics that it catches count too.
fn count_panics() {
    static COUNTING: Once = Once::new();
    COUNTING.call_once(|| {
        let report = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            PANICS.fetch_add(1, Relaxed);
            report(panic);
        }));
    });
}

impl Target {
    /// One of `parquet`, `csv`, `fits`, `votable`, `parcels`, `requests`, `deliveries`,
    /// `statements`, `flight-sql`, `http` and `xmatch`.
    pub fn named(name: &str) -> Self {
        count_panics();
        match name {
            "parquet" => Self { seeds: files::parquet_seeds, feed: files::read_parquet },
            "csv" => Self { seeds: files::csv_seeds, feed: files::read_csv },
            "fits" => Self { seeds: files::fits_seeds, feed: files::read_fits },
            "votable" => Self { seeds: files::votable_seeds, feed: files::read_votable },
            "parcels" => Self { seeds: parcels::seeds, feed: parcels::feed },
            "requests" => Self { seeds: requests::seeds, feed: requests::feed },
            "deliveries" => Self { seeds: requests::seeds, feed: deliveries::feed },
            "statements" => Self { seeds: requests::seeds, feed: statements::feed },
            "flight-sql" => Self { seeds: flight_sql::seeds, feed: flight_sql::feed },
            "http" => Self { seeds: http::seeds, feed: http::feed },
            "xmatch" => Self { seeds: xmatch::seeds, feed: xmatch::feed },
            _ => panic!("there is no target '{name}'"),
        }
    }

    /// Whether `input` is accepted. This panics unless it is accepted or refused cleanly.
    pub fn accepts(&self, input: &[u8]) -> bool {
        let panics = PANICS.load(Relaxed);
        let is_accepted = (self.feed)(input);
        assert_eq!(PANICS.load(Relaxed), panics, "another thread panicked");
        is_accepted
    }
}

/// Whether `outcome` is a success. A failure must not be one that no input should cause.
fn succeeded<T>(outcome: skyweave_error::Result<T>) -> bool {
    outcome
        .inspect_err(|error| assert!(!error.to_string().contains("please report"), "{error}"))
        .is_ok()
}

/// The parts of `bytes` between the places where it has `mark`.
fn split<'a>(mut bytes: &'a [u8], mark: &[u8]) -> Vec<&'a [u8]> {
    let mut parts = Vec::new();
    while let Some(end) = bytes.windows(mark.len()).position(|window| window == mark) {
        parts.push(&bytes[..end]);
        bytes = &bytes[end + mark.len()..];
    }
    parts.push(bytes);
    parts
}
