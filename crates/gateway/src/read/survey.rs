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
use skyweave_query::{Plan, Unit, slices_of};
use skyweave_sky::{Cell, Key};
use skyweave_store::SegmentId;

use super::Reader;
use super::dispatch::Job;

/// The nodes are asked about this many copies in one round, which takes a few megabytes.
const COPIES_IN_A_ROUND: usize = 30_000;

/// Other work gets a turn, and a caller's going is noticed, once cells have named so many segments.
/// Every cell may name every right segment, so one round can take seconds.
const NAMES_IN_A_TURN: usize = 10_000;

/// For each node, the segments that it should have, with the columns that the query reads.
type Asks = BTreeMap<NodeId, BTreeMap<SegmentId, Option<Vec<usize>>>>;

impl Reader {
    /// The keys of those of `cells` that need a segment which no answering node has, in order.
    pub(super) async fn survey(&self, job: &Job, cells: Vec<Cell>) -> Result<Vec<Range<Key>>> {
        let (mut missing, mut cells) = (Vec::<Range<Key>>::new(), &cells[..]);
        // Left rows that are to be spread are all read first, even those that no right row is near.
        let search = job.plan.wide_radius().map(|_| job.plan.left_rows()).transpose()?;
        let plans = Vec::from_iter([&job.plan].into_iter().chain(&search));
        while !cells.is_empty() {
            let (asks, asked) = first_asks(&plans, cells).await;
            let (round, later) = cells.split_at(asked);
            let unseen = self.unseen(job, asks).await?;
            let mut turn = Turn::default();
            for &cell in round.iter().filter(|_| !unseen.is_empty()) {
                let units = Vec::from_iter(plans.iter().flat_map(|plan| plan.units(cell)));
                if slices_of(&units).any(|(_, slice)| unseen.contains(&slice.segment)) {
                    let before = missing.pop_if(|last| last.end == cell.keys().start);
                    missing.push(before.unwrap_or(cell.keys()).start..cell.keys().end);
                }
                turn.count(&units).await;
            }
            cells = later;
        }
        Ok(missing)
    }

    /// Those of the segments in `asks` that no answering node has.
    async fn unseen(&self, job: &Job, asks: Asks) -> Result<HashSet<SegmentId>> {
        let ask = |(node, wanted): (NodeId, BTreeMap<_, _>)| async move {
            let wanted: Vec<Wanted> = wanted.into_iter().collect();
            let peer = self.view.roster.peer(&job.members, node)?;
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
        Ok(unseen)
    }
}

/// One round's asks, and how many of the first `cells` they are for, which is one at least.
async fn first_asks(plans: &[&Plan], cells: &[Cell]) -> (Asks, usize) {
    let (mut asks, mut copies, mut turn) = (Asks::new(), 0, Turn::default());
    for (before, &cell) in cells.iter().enumerate() {
        if copies >= COPIES_IN_A_ROUND {
            return (asks, before);
        }
        for plan in plans {
            let units = plan.units(cell);
            turn.count(&units).await;
            for (side, slice) in slices_of(&units) {
                for holder in &slice.holders {
                    asks.entry(holder.node).or_default().entry(slice.segment).or_insert_with(
                        || {
                            copies += 1;
                            Some(plan.task.columns_of(side, slice))
                        },
                    );
                }
            }
        }
    }
    (asks, cells.len())
}

/// How many segments have been named since other work last had a turn.
#[derive(Default)]
struct Turn(usize);

impl Turn {
    async fn count(&mut self, units: &[Unit]) {
        self.0 += slices_of(units).count();
        if self.0 >= NAMES_IN_A_TURN {
            self.0 = 0;
            tokio::task::yield_now().await;
        }
    }
}
