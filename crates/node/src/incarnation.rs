//! A number that changes whenever a node may have lost rows that it has confirmed.
//!
//! That is so when its process starts, for it may have been given an old disk. It is also so when
//! files vanish under it. The census notices that for committed segments, but it knows nothing of
//! those that are only staged, so the node looks for them itself.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use parking_lot::Mutex;
use skyweave_store::{Epoch, SegmentId, StagingId, Store, Usage, fresh_id};

pub(super) struct Incarnation {
    number: AtomicU64,
    /// What this process has written or checked for an entry that may yet land, and that entry's epoch.
    confirmed: Mutex<BTreeMap<SegmentId, Epoch>>,
}

impl Incarnation {
    pub(super) fn new() -> Self {
        Self { number: fresh_id().as_u64_pair().1.into(), confirmed: Mutex::default() }
    }

    pub(super) fn number(&self) -> u64 {
        self.number.load(SeqCst)
    }

    pub(super) fn note_confirmed(&self, epoch: Epoch, segments: impl Iterator<Item = SegmentId>) {
        let mut confirmed = self.confirmed.lock();
        for segment in segments {
            let latest = confirmed.entry(segment).or_default();
            *latest = epoch.max(*latest);
        }
    }

    /// Forgets a staging whose commit has become impossible.
    pub(super) fn forget(&self, staging: StagingId) {
        let all = staging.segment(0)..=staging.segment(u32::MAX);
        self.confirmed.lock().extract_if(all, |_, _| true).for_each(drop);
    }

    /// Forgets what can no longer be committed, and so may be swept.
    pub(super) fn forget_before(&self, fence: Epoch) {
        self.confirmed.lock().retain(|_, epoch| *epoch >= fence);
    }

    /// Takes stock of the `expected` segments and of those that are staged. If any of the latter is
    /// lacking, the number changes.
    pub(super) fn take_stock(
        &self,
        store: &Store,
        expected: &[SegmentId],
    ) -> (Vec<SegmentId>, Usage) {
        let all: Vec<_> = self.confirmed.lock().keys().chain(expected).copied().collect();
        let (lacking, usage) = store.take_stock(&all);
        let mut confirmed = self.confirmed.lock();
        if lacking.iter().filter_map(|segment| confirmed.remove(segment)).count() > 0 {
            self.number.fetch_add(1, SeqCst);
        }
        (lacking, usage)
    }
}
