//! Where the rows are of the latest log segments, far more finely than their footprints tell.
//!
//! An entry with objects says that anyway. A gateway that remembers it need not fetch or search the
//! log segments of neighbouring detectors, which share no star with its own. No verdict depends on this.

use std::collections::{HashMap, VecDeque};

use skyweave_store::SegmentId;

use crate::{Entry, Spots, Staged};

/// That is 64 MiB, and more rows than ten cameras have in all their visits to the fields that they are on.
const MOST_CELLS: usize = 1 << 23;

/// What each log segment counts for besides its own cells.
const CELLS_PER_LOG: usize = 64;

#[derive(Default)]
pub(crate) struct LatestLogs {
    by_id: HashMap<SegmentId, Spots>,
    oldest_first: VecDeque<SegmentId>,
    cell_count: usize,
}

impl LatestLogs {
    /// Takes note of the log segments of `entry`, if it says where their rows are.
    pub(crate) fn note(&mut self, entry: &Entry) {
        if let Entry::Publish(publish) = entry
            && let (Staged::Log(log), Some(objects)) = (&publish.rows, &publish.objects)
        {
            self.insert(log.id, &objects.spots);
            objects.founded.iter().for_each(|log| self.insert(log.id, &objects.founded_at));
        }
    }

    pub(crate) fn get(&self, log: SegmentId) -> Option<Spots> {
        self.by_id.get(&log).cloned()
    }

    fn insert(&mut self, log: SegmentId, spots: &Spots) {
        // An entry whose copies were renewed comes again.
        if self.by_id.contains_key(&log) {
            return;
        }
        self.by_id.insert(log, spots.clone());
        self.oldest_first.push_back(log);
        self.cell_count += CELLS_PER_LOG + spots.cell_count();
        while self.cell_count > MOST_CELLS
            && let Some(oldest) = self.oldest_first.pop_front()
            && let Some(spots) = self.by_id.remove(&oldest)
        {
            self.cell_count -= CELLS_PER_LOG + spots.cell_count();
        }
    }
}

#[cfg(test)]
mod tests {
    use skyweave_sky::Radius;
    use skyweave_store::StagingId;

    use super::*;

    #[test]
    fn the_oldest_are_forgotten_when_there_are_too_many_cells() {
        let keys = Vec::from_iter((0..8192 - CELLS_PER_LOG as u64).map(|row| row << 40));
        let (spots, staging) = (Spots::of(&keys, Radius::USUAL_MARGIN), StagingId::fresh());
        let mut logs = LatestLogs::default();
        (0..2200).for_each(|number| logs.insert(staging.segment(number / 2), &spots));
        let kept = (0..1100).filter(|&number| logs.get(staging.segment(number)).is_some());
        assert!(kept.eq(1100 - 1024..1100));
    }
}
