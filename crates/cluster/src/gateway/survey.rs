//! Finding the cells that a query cannot answer, for a caller who allows a partial answer.
//!
//! They are found before any row is sent. A cell that failed half-way through an answer could not
//! be marked as missing, because some of its pairs would already have gone.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::Range;

use futures::future::join_all;
use skyweave_error::Result;
use skyweave_ledger::NodeId;
use skyweave_query::Unit;
use skyweave_sky::{Cell, Key};
use skyweave_store::SegmentId;

use super::Gateway;
use super::dispatch::Job;

impl Gateway {
    /// The keys of those of `cells` that need a segment which no answering node has, in order.
    pub(super) async fn survey(&self, job: &Job, cells: Vec<Cell>) -> Result<Vec<Range<Key>>> {
        let mut asks: BTreeMap<NodeId, HashMap<SegmentId, Vec<usize>>> = BTreeMap::new();
        for &cell in &cells {
            for (side, slice) in job.plan.units(cell).iter().flat_map(Unit::slices) {
                for holder in &slice.holders {
                    let of_node = asks.entry(holder.node).or_default();
                    of_node
                        .entry(slice.segment)
                        .or_insert_with(|| job.plan.task.columns_read(side));
                }
            }
        }
        let ask = |(node, wanted): (NodeId, HashMap<SegmentId, Vec<usize>>)| async move {
            let wanted: Vec<_> = wanted.into_iter().collect();
            let peer = self.peers.get(&job.members.get(node).address)?;
            let held = peer.watch(peer.far.holds(wanted.clone())).await?;
            Result::Ok(
                wanted
                    .into_iter()
                    .zip(held)
                    .filter_map(|((segment, _), is_held)| is_held.then_some(segment)),
            )
        };
        let replies = join_all(asks.into_iter().map(ask)).await;
        let mut reachable: HashSet<SegmentId> = job.uploads.keys().copied().collect();
        replies
            .into_iter()
            .for_each(|held: Result<_>| reachable.extend(held.into_iter().flatten()));

        let mut missing: Vec<Range<Key>> = Vec::new();
        for cell in cells {
            if job
                .plan
                .units(cell)
                .iter()
                .flat_map(Unit::slices)
                .any(|(_, slice)| !reachable.contains(&slice.segment))
            {
                let before = missing.pop_if(|last| last.end == cell.keys().start);
                missing.push(before.unwrap_or(cell.keys()).start..cell.keys().end);
            }
        }
        Ok(missing)
    }
}
