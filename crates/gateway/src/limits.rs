//! How much memory, disk and time a gateway has for its users' queries.

use std::time::Duration;

use skyweave_store::budget;

/// What a gateway has for queries. One user gets at most half of each, and one query a third.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// How many run at once.
    pub queries: usize,
    /// Memory for rows that are on their way to their readers.
    pub answer_memory_bytes: usize,
    /// Memory for uploads, and for the sorts, groups and joins of SQL.
    pub working_memory_bytes: usize,
    /// Disk for uploads that do not fit in that.
    pub upload_disk_bytes: usize,
    /// Memory for the records of batches that are not in files yet, and for the parts of unfinished loads.
    pub record_bytes: usize,
    /// Memory for the columns of recent log segments that batches are matched with.
    pub tail_bytes: usize,
    /// A call is ended once its client has neither sent nor read anything for this long.
    pub idle: Duration,
    /// Rows are handed to a reader in replies of about this size at most.
    pub reply_bytes: usize,
    /// Cells share a request until they are this much work, in rows swept, to dwarf its own cost.
    pub least_request_cost: u64,
    /// A smaller piece of a saved result costs less to send, and gather with others, than to store.
    pub least_stored_bytes: usize,
    /// A batch of no more rows than this shares a file with others. A larger one gets its own segments.
    pub most_grouped_rows: u64,
}

/// These suit a machine of 4 GiB.
impl Default for Limits {
    fn default() -> Self {
        Self {
            queries: 96,
            answer_memory_bytes: 384 << 20,
            working_memory_bytes: 1 << 30,
            upload_disk_bytes: 12 << 30,
            record_bytes: 1 << 30,
            tail_bytes: Self::EMBEDDED.tail_bytes,
            idle: Duration::from_secs(600),
            reply_bytes: 1 << 20,
            least_request_cost: Self::EMBEDDED.least_request_cost,
            least_stored_bytes: Self::EMBEDDED.least_stored_bytes,
            most_grouped_rows: 1000,
        }
    }
}

impl Limits {
    /// More than anything can use, and little enough to be added up.
    const PLENTY: usize = usize::MAX / 8;

    /// For callers in the same process, who have nowhere else to go: they queue for cores instead.
    pub const EMBEDDED: Self = Self {
        queries: Self::PLENTY,
        answer_memory_bytes: 3 << 30,
        working_memory_bytes: 3 << 30,
        upload_disk_bytes: Self::PLENTY,
        record_bytes: Self::PLENTY,
        tail_bytes: 64 << 20,
        idle: Duration::MAX,
        reply_bytes: Self::PLENTY,
        least_request_cost: 100_000,
        least_stored_bytes: 64 << 10,
        most_grouped_rows: 1000,
    };

    /// A larger machine has room for more records too.
    pub(crate) fn most_record_bytes(&self) -> usize {
        self.record_bytes + (self.budget_bytes() - budget::USUAL_BYTES) / 4
    }

    /// All that the process may hold. Whoever gives queries more than usual has a larger machine.
    pub(crate) fn budget_bytes(&self) -> usize {
        let for_queries = |of: &Self| of.answer_memory_bytes + of.working_memory_bytes;
        budget::USUAL_BYTES + for_queries(self).saturating_sub(for_queries(&Self::default()))
    }
}
