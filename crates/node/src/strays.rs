//! Fetching only what a request needs of the large segments that are on other nodes.
//!
//! When a load splits a cell, its parts may get other nodes, and its segments stay where they are
//! until the steward has divided them. Each of these strays has hundreds of thousands of rows, of
//! which a detector's batch needs a few dozen. See journal/0400.

use std::collections::{BTreeMap, BTreeSet};

use skyweave_batch::Circles;
use skyweave_error::Result;
use skyweave_protocol::Work;
use skyweave_query::{Side, Slice, Unit, slices_of};
use skyweave_runtime::shelf::{Fetched, Shelf};
use skyweave_sky::Key;
use skyweave_store::SegmentId;

use super::StorageNode;

/// With fewer rows than this for each left row, the left rows' keys would be much of what they save.
const LEAST_ROWS_PER_CIRCLE: usize = 16;

/// The first slice that a request has of each stray, with its side.
pub(super) type Strays<'a> = BTreeMap<SegmentId, (Side, &'a Slice)>;

impl StorageNode {
    /// The segments of cells that `work` names, and that are surely not on this node's disk.
    pub(super) fn strays_of<'a>(&self, work: &'a Work) -> Strays<'a> {
        let mut strays = Strays::new();
        for (side, slice) in slices_of(&work.units) {
            let is_of_a_cell = !slice.is_excerpted() && !slice.holders.is_empty();
            if is_of_a_cell && !self.store.may_have(slice.segment) {
                strays.entry(slice.segment).or_insert((side, slice));
            }
        }
        strays
    }

    /// For each of some right `segments`, circles around the left rows that `units` match with it.
    pub(super) async fn circles_for(
        &self,
        work: &Work,
        units: Vec<Unit>,
        segments: BTreeSet<SegmentId>,
        fetched: Fetched,
    ) -> Result<BTreeMap<SegmentId, Circles>> {
        let Some(radius) = work.task.plain_radius() else { return Ok(BTreeMap::new()) };
        let shelf = Shelf::new(Some(self.store.clone()), work.carried.clone(), fetched);
        let task = work.task.clone();
        let find = move || {
            let mut centres = BTreeMap::from_iter(segments.iter().map(|&id| (id, Vec::new())));
            for alike in units.chunk_by(Unit::searches_like) {
                let right = BTreeSet::from_iter(alike[0].right.iter().map(|slice| slice.segment));
                for unit in alike.iter().filter(|_| !right.is_disjoint(&segments)) {
                    let keys = task.left_keys(&unit.left, &shelf)?;
                    for segment in right.intersection(&segments) {
                        centres.entry(*segment).or_default().extend(&keys);
                    }
                }
            }
            let circles = |(segment, mut centres): (SegmentId, Vec<Key>)| {
                centres.sort_unstable();
                centres.dedup();
                let slice = slices_of(&units).find(|(_, slice)| slice.segment == segment);
                let nearest = slice.and_then(|(_, slice)| task.nearest_wanted(slice));
                (segment, Circles { centres, radius, nearest })
            };
            Ok(centres.into_iter().map(circles).collect())
        };
        self.workers.blocking(find).await
    }
}

/// The segments that are only searched for the partners of a few left rows.
pub(super) fn searched_for_few(work: &Work) -> BTreeSet<SegmentId> {
    let mut room = BTreeMap::<SegmentId, Option<usize>>::new();
    for alike in work.units.chunk_by(Unit::searches_like) {
        let circles: usize = alike.iter().map(|unit| unit.left.rows.len()).sum();
        for slice in alike[0].right.iter().filter(|_| work.task.plain_radius().is_some()) {
            let room = room.entry(slice.segment).or_insert(Some(slice.rows.end as usize));
            *room = room.and_then(|rows| rows.checked_sub(circles * LEAST_ROWS_PER_CIRCLE));
        }
        let others = alike.iter().map(|unit| &unit.left).chain(&*alike[0].rivals);
        room.extend(others.map(|slice| (slice.segment, None)));
    }
    room.into_iter().filter_map(|(segment, room)| room.map(|_| segment)).collect()
}
