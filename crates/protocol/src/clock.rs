//! This machine's clock. It may be wrong, so a gateway compares it with the nodes' before it believes it.

use std::time::SystemTime;

use skyweave_ledger::Time;

/// What this machine's clock says.
#[expect(clippy::disallowed_methods, reason = "times are labels, on which no verdict depends")]
pub fn machine_time() -> Time {
    Time::default()
        .plus(SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default())
}
