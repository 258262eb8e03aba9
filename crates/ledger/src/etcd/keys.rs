//! How the log is laid out in etcd's keys, so that a read need not scan it.
//!
//! An entry cannot be named by its position, which is not known until it commits. It is filed on a
//! *shelf* instead: the position of the newest entry that its appender had heard of. Every append
//! rewrites the key `head`, and commits only if
//!
//! ```text
//! shelf <= position of head < shelf + SLACK
//! ```
//!
//! So an entry's shelf is below its own position, and less than [`SLACK`] below the position of any
//! earlier entry. Appends that race all pass this test, as they would not pass a test for equality.
//!
//! No old revision is ever read, so compaction takes nothing that the log needs.

/// How many revisions an appender may be behind before it has to try again. A read passes over at
/// most this many entries that it does not want.
pub(super) const SLACK: u64 = 128;

/// The names of one log's keys.
pub(super) struct Keys {
    prefix: String,
}

impl Keys {
    pub(super) fn under(prefix: &str) -> Self {
        Self { prefix: prefix.trim_end_matches('/').to_owned() }
    }

    pub(super) fn head(&self) -> String {
        format!("{}/head", self.prefix)
    }

    pub(super) fn pin(&self) -> String {
        format!("{}/pin", self.prefix)
    }

    pub(super) fn manifest(&self) -> String {
        format!("{}/manifest", self.prefix)
    }

    /// Sorts after the entries of all lower shelves, and before those of this one.
    pub(super) fn shelf(&self, shelf: u64) -> String {
        format!("{}/entries/{shelf:016x}/", self.prefix)
    }

    pub(super) fn entry(&self, shelf: u64, name: &str) -> String {
        self.shelf(shelf) + name
    }

    pub(super) fn claims(&self) -> String {
        format!("{}/claims/", self.prefix)
    }

    /// Where a revoked claim is kept until its blob's chunks have been deleted.
    pub(super) fn revoked(&self) -> String {
        format!("{}/revoked/", self.prefix)
    }

    pub(super) fn chunks(&self, blob: &str) -> String {
        format!("{}/chunks/{blob}/", self.prefix)
    }

    pub(super) fn chunk(&self, blob: &str, number: usize) -> String {
        format!("{}{number:08x}", self.chunks(blob))
    }
}
