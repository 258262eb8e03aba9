//! Charging each batch of a log segment to its private space.

use crate::quota::{charge, share};
use crate::{Catalogs, Commit, Segment, Space};

/// What a batch whose rows are in a log segment takes.
pub(crate) struct InLog {
    /// The space that it must fit in, as the earlier batches of its group have left it.
    pub(crate) space: Option<Space>,
    /// What it is charged for its share of the log segment.
    pub(crate) bytes: u64,
    /// What the objects that its group founds count for.
    pub(crate) object_bytes: u64,
}

/// The room that the batches of one log segment take in a private space. That segment joins its
/// catalog only after the last of them, and to add up a space for each would be slow.
#[derive(Default)]
pub(crate) struct Room {
    log_bytes: u64,
    log_rows: u64,
    object_bytes: u64,
    /// The space before the group, once a batch has needed it.
    space: Option<Space>,
    /// How much its catalog could then take without counting for more.
    prepaid_bytes: u64,
    taken_bytes: u64,
}

impl Room {
    pub(crate) fn new(log: &Segment, object_bytes: u64) -> Self {
        let (log_bytes, log_rows) = (log.bytes, log.home_rows.into());
        Self { log_bytes, log_rows, object_bytes, ..Self::default() }
    }

    /// What the next batch of the catalog called `name` would take.
    pub(crate) fn for_next(&mut self, catalogs: &Catalogs, name: &str, commit: &Commit) -> InLog {
        let is_limited = commit.author.as_ref().is_some_and(|author| !author.is_operator);
        if is_limited && self.space.is_none() {
            self.space = catalogs.limiting_space(commit.author.as_ref(), name);
            let catalog = self.space.as_ref().and_then(|_| catalogs.get(name));
            self.prepaid_bytes = catalog.map_or(0, |catalog| catalog.prepaid_bytes());
        }
        let added = self.taken_bytes.saturating_sub(self.prepaid_bytes);
        let so_far = |of: Space| {
            // The batches of one group may have different authors.
            let is_for_a_guest =
                commit.author.as_ref().is_some_and(|author| *author.user != of.user);
            Space { used_bytes: of.used_bytes + added, is_for_a_guest, ..of }
        };
        let space = self.space.clone().filter(|_| is_limited).map(so_far);
        InLog { space, bytes: self.share(commit.fingerprint.rows), object_bytes: self.object_bytes }
    }

    /// Notes that a batch of so many `rows` has been stored.
    pub(crate) fn take(&mut self, rows: u64) {
        self.taken_bytes += self.share(rows);
    }

    fn share(&self, rows: u64) -> u64 {
        charge(share(self.log_bytes, rows, self.log_rows))
    }
}
