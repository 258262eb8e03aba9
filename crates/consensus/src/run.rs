//! Telling one run of a ledger from the next.
//!
//! Disks can be put back to older copies only while their members are down, so a ledger that has gone
//! back has always begun a new epoch. A client may tie an entry to the run that it has checked.

use serde::{Deserialize, Serialize};

use crate::log::Log;

/// A ledger's life from one cold start to the next. The default is that of a log that has no members.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Run {
    epoch: u32,
    /// The index of the slot that began the epoch.
    began: u64,
    /// That slot's checksum, until it is cut away. Two starts from copies of one disk differ only in this.
    checksum: Option<u64>,
}

impl Run {
    pub(crate) fn of(log: &Log) -> Self {
        let (epoch, began) = (log.view.roster.epoch, log.view.roster.began);
        Self { epoch, began, checksum: log.mark_at(began).map(|mark| mark.checksum) }
    }

    /// Whether the two are one. Once the first slot has been cut away, later entries tell copies apart.
    pub fn is(self, other: Self) -> bool {
        (self.epoch, self.began) == (other.epoch, other.began)
            && self.checksum.zip(other.checksum).is_none_or(|(ours, theirs)| ours == theirs)
    }
}
