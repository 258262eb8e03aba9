//! Keeping the rows of a statement that has several right answers, so that it gives only one.
//!
//! The order in which the nodes answer decides which rows a bare `LIMIT` takes, how ties are broken,
//! and the last bits of a sum. journal/0600-a-result-reads-the-same-twice.md has the other options.

use std::sync::{Arc, OnceLock};

use arrow::array::RecordBatch;
use skyweave_store::batch_bytes;

/// A larger answer is computed for each reading, so that streaming it takes little memory.
const MOST_HELD_BYTES: usize = 64 << 20;

/// The rows of an answer's first whole reading. An answer that cannot vary never has any.
#[derive(Clone, Default)]
pub(super) struct Held(Option<Arc<OnceLock<Vec<RecordBatch>>>>);

impl Held {
    pub(super) fn new(may_vary: bool) -> Self {
        Self(may_vary.then(Arc::default))
    }

    pub(super) fn rows(&self) -> Option<&Vec<RecordBatch>> {
        self.0.as_ref()?.get()
    }

    pub(super) fn record(&self) -> Recording {
        Recording { held: self.clone(), ..Recording::default() }
    }
}

/// A reading whose rows will be held, if it comes to its end and they are few enough.
#[derive(Default)]
pub(super) struct Recording {
    held: Held,
    batches: Vec<RecordBatch>,
    bytes: usize,
}

impl Recording {
    pub(super) fn add(&mut self, batches: &[RecordBatch]) {
        if self.held.0.is_some() {
            self.bytes += batches.iter().map(batch_bytes).sum::<usize>();
            self.batches.extend_from_slice(batches);
        }
        if self.bytes > MOST_HELD_BYTES {
            *self = Self::default();
        }
    }

    pub(super) fn finish(self) {
        if let Some(first) = self.held.0 {
            first.get_or_init(|| self.batches);
        }
    }
}
