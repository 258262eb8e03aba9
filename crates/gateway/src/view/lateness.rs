//! Counting the small batches that were answered late, which is the first sign of an overload.
//!
//! A client tries again when a gateway is busy, so its batches are late well before any call fails.

use std::time::Duration;

use skyweave_ledger::{Arrival, State};

use super::View;

/// A small batch usually takes a tenth of this.
const LONG_WAIT: Duration = Duration::from_secs(1);

const LATELY_SECONDS: u64 = 60;

impl View {
    /// How many of the last minute's small batches, at any gateway, kept their senders waiting long.
    pub(crate) fn late_batches(&self, state: &State) -> u64 {
        let is_late = |batch: &&Arrival| {
            batch.rows <= self.settings.limits.most_grouped_rows
                && batch.wait > Some(LONG_WAIT)
                && state.calendar.now.0.saturating_sub(batch.at.0) <= LATELY_SECONDS
        };
        state.tonight.iter().filter(is_late).count() as u64
    }
}
