//! Finding the cells that a query cannot answer, for a caller who allows a partial answer.
//!
//! They are found before any row is sent. A cell that failed half-way through an answer could not
//! be marked as missing, because some of its pairs would already have gone.

use std::collections::{BTreeMap, HashSet};
use std::ops::Range;

use futures::stream::{FuturesUnordered, StreamExt};
use skyweave_error::{Error, Result};
use skyweave_ledger::NodeId;
use skyweave_protocol::Wanted;
use skyweave_query::slices_of;
use skyweave_sky::{Cell, Key};
use skyweave_store::SegmentId;

use super::Gateway;
use super::dispatch::Job;

impl Gateway {
    /// The keys of those of `cells` that need a segment which no answering node has, in order.
    pub(super) async fn survey(&self, job: &Job, cells: Vec<Cell>) -> Result<Vec<Range<Key>>> {
        let mut asks: BTreeMap<NodeId, BTreeMap<SegmentId, Option<Vec<usize>>>> = BTreeMap::new();
        for &cell in &cells {
            for (side, slice) in slices_of(&job.plan.units(cell)) {
                for holder in &slice.holders {
                    let of_node = asks.entry(holder.node).or_default();
                    of_node
                        .entry(slice.segment)
                        .or_insert_with(|| Some(job.plan.task.columns_of(side, slice)));
                }
            }
        }
        let ask = |(node, wanted): (NodeId, BTreeMap<_, _>)| async move {
            let wanted: Vec<Wanted> = wanted.into_iter().collect();
            let peer = self.roster.peer(&job.members, node)?;
            let held = peer.watch(peer.far.holds(wanted.clone())).await?;
            let held = wanted.into_iter().zip(held).filter(|(_, is_held)| *is_held);
            Ok::<_, Error>(held.map(|((segment, _), _)| segment))
        };
        let mut unseen: HashSet<SegmentId> =
            asks.values().flat_map(BTreeMap::keys).copied().collect();
        let mut replies: FuturesUnordered<_> = asks.into_iter().map(ask).collect();
        // A silent node is waited for only while it might hold the last copy of something.
        while !unseen.is_empty()
            && let Some(held) = replies.next().await
        {
            for segment in held.into_iter().flatten() {
                unseen.remove(&segment);
            }
        }
        if !unseen.is_empty() && job.plan.task.binding().layouts.iter().any(|of| of.is_saved()) {
            return Err(Error::Unavailable(
                "part of the saved result is unreachable, and no part of the sky stands for it; try again".into(),
            ));
        }

        let mut missing: Vec<Range<Key>> = Vec::new();
        for cell in cells {
            if slices_of(&job.plan.units(cell)).any(|(_, slice)| unseen.contains(&slice.segment)) {
                let before = missing.pop_if(|last| last.end == cell.keys().start);
                missing.push(before.unwrap_or(cell.keys()).start..cell.keys().end);
            }
        }
        Ok(missing)
    }
}
