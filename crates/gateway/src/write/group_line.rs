//! The one line that the gateway's log has for a group of batches.
//!
//! Its writer waits until a line is in the log, so one for each small batch would cost more than
//! checking its rows does.

use std::collections::BTreeSet;

use skyweave_ledger::Outcome;

use super::group::Member;

/// Names the `members` that the ledger has, and says where the time of the first of them has gone.
pub(super) fn write_line(catalog: &str, members: &[Member], outcome: &Outcome) {
    if !tracing::enabled!(tracing::Level::INFO) {
        return;
    }
    let is_stored = |(number, _): &(u64, _)| outcome.verdict(*number).version().is_ok();
    let stored = Vec::from_iter((0..).zip(members).filter(is_stored).map(|(_, member)| member));
    let Some(first) = stored.first() else { return };
    let commits = || stored.iter().map(|member| &member.commit);
    let users = BTreeSet::from_iter(commits().filter_map(|of| Some(&*of.author.as_ref()?.user)));
    let mut stopwatch = first.stopwatch.clone();
    stopwatch.lap("commit");
    tracing::info!(
        users = Vec::from_iter(users).join(" "),
        catalog,
        keys = Vec::from_iter(commits().map(|commit| commit.key.as_str())).join(" "),
        batches = stored.len(),
        rows = commits().map(|commit| commit.fingerprint.rows).sum::<u64>(),
        version = outcome.version.0,
        timings = %stopwatch.stop(),
        "ingested a group"
    );
}
