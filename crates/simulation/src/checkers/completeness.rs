//! A query refuses, or marks the sky that it cannot reach. It is never silently incomplete.

use std::ops::Range;

use skyweave_reference::{Report, Source};
use skyweave_sky::Key;

use super::Promise;
use crate::stars::position;
use crate::world::World;

/// Whether an answer owes its caller the pairs of this left row.
pub(crate) fn is_owed(row: &Source, missing: &[Range<Key>]) -> bool {
    !missing.iter().any(|keys| keys.contains(&position(row).key()))
}

pub(crate) fn on_report(world: &World, what: &str, report: &Report) {
    if report.missing.count > 0 {
        world.trace.violate(Promise::Completeness, format_args!("{what} is {report}"));
    }
}

pub(crate) fn on_count(world: &World, what: &str, counted: u64, expected: u64) {
    if counted != expected {
        let promise = if counted < expected { Promise::Completeness } else { Promise::Exactness };
        world.trace.violate(promise, format_args!("{what} counts {counted}, not {expected}"));
    }
}
