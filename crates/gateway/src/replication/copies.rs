//! Asking nodes for copies of segments, stand-ins too if need be, until every one is safe.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::{Either, FutureExt, select};
use futures::stream::{self, BoxStream, StreamExt};
use skyweave_error::{Error, Result};
use skyweave_ledger::{Members, NodeId, Nodes, Segment, State};
use skyweave_protocol::{Patience, Repeat};
use skyweave_runtime::peers::NodePeer;
use tokio::task::JoinHandle;

use super::Stager;
use super::staging::Staging;
use super::stand_ins::Chooser;

/// Where the copies of one segment stand.
struct Copies {
    confirmed: Nodes,
    /// Asked, and neither failed nor overdue.
    expected: Nodes,
    asked: Nodes,
}

impl Copies {
    fn on(confirmed: Nodes) -> Self {
        Self { asked: confirmed.clone(), confirmed, expected: Nodes::new() }
    }

    /// Whom else to ask, so that the copies will be safe.
    fn next(&self, chooser: &Chooser<'_, impl Fn(NodeId) -> bool>) -> Nodes {
        let counted = self.confirmed.iter().chain(&self.expected).copied().collect();
        chooser.to_complete(counted, &self.asked)
    }
}

/// News of a request to one node for some of a group's segments.
struct News {
    node: NodeId,
    segments: Vec<usize>,
    outcome: Outcome,
}

enum Outcome {
    /// It is late, and another node may be asked. That has been paid for, unless this one is silent.
    Overdue(Option<Repeat>),
    Ended(Result<()>),
}

impl Stager {
    pub(crate) fn is_suspect(&self, members: &Members, node: NodeId, patience: Patience) -> bool {
        self.roster.peer(members, node).map_or(true, |peer| peer.is_suspect(patience))
    }

    /// The same segments, with holders that are safe. `request` has a node store some of them.
    /// The `unsteady` nodes are asked last, like those that are silent.
    pub(crate) async fn secure<Stored: Future<Output = Result<()>> + Send + 'static>(
        &self,
        staging: &Arc<Staging>,
        group: Vec<Segment>,
        state: &State,
        patience: Patience,
        unsteady: &[NodeId],
        request: impl Fn(NodeId, NodePeer, &[usize]) -> Stored,
    ) -> Result<Vec<Segment>> {
        let members = &state.members;
        let is_suspect =
            |node| unsteady.contains(&node) || self.is_suspect(members, node, patience);

        let mut copies: Vec<_> =
            group.iter().map(|of| Copies::on(members.having(&of.holders))).collect();
        let mut requests = stream::SelectAll::new();
        let mut changed: Vec<usize> = (0..group.len()).collect();
        changed.retain(|&segment| !members.is_safe(&copies[segment].confirmed));
        let mut unsettled: BTreeSet<usize> = changed.iter().copied().collect();
        let (mut failure, mut overdue) = (None, BTreeMap::<NodeId, Vec<Repeat>>::new());
        while !unsettled.is_empty() {
            let mut asks: BTreeMap<NodeId, Vec<usize>> = BTreeMap::new();
            for segment in changed {
                let cell = group[segment].cell;
                let own = &match state.own_nodes(&group[segment]) {
                    Some(own) => own,
                    // A coarse segment may lie anywhere. A restored one waits on stand-ins until the
                    // steward has divided it, and a saved one until its point is in a cell that has nodes.
                    None if state.tiling.is_split(cell) || cell.is_point() => Nodes::new(),
                    None => return Err(Error::internal("a cell was not placed")),
                };
                for node in copies[segment].next(&Chooser { cell, own, members, is_suspect }) {
                    metrics::counter!("skyweave_stand_ins_total")
                        .increment((!own.contains(&node)).into());
                    copies[segment].asked.push(node);
                    copies[segment].expected.push(node);
                    asks.entry(node).or_default().push(segment);
                }
            }
            for (node, segments) in asks {
                let peer = self.roster.peer(members, node)?;
                let patience = patience.storing(segments.iter().map(|&of| group[of].bytes).sum());
                let stored = request(node, peer.clone(), &segments);
                let (roster, members) = (self.roster.clone(), members.clone());
                let has_better = move || {
                    let is_well = |peer: NodePeer| !peer.is_suspect(patience);
                    let mut pod = members.pods().around(&[node]).iter();
                    pod.any(|&other| roster.peer(&members, other).is_ok_and(is_well))
                };
                staging.involve(node, &peer);
                let (budget, request) =
                    (self.budget.clone(), staging.request(peer.clone(), stored));
                let overdue = async move {
                    peer.overdue(patience).await;
                    budget.draw_against(&peer, patience, has_better).await
                };
                requests.push(news_of(node, segments, request, overdue));
            }
            let Some(News { node, segments, outcome }) = requests.next().await else {
                let failure = failure
                    .unwrap_or_else(|| Error::Unavailable("too few nodes have joined".into()));
                return Err(
                    failure.within("nothing was applied, for the rows could not be stored safely")
                );
            };
            let is_stored = matches!(outcome, Outcome::Ended(Ok(())));
            match outcome {
                Outcome::Overdue(repeat) => overdue.entry(node).or_default().extend(repeat),
                Outcome::Ended(Err(error)) => failure = failure.or(Some(error)),
                Outcome::Ended(Ok(())) => {
                    self.roster.peer(members, node)?.note_in_time();
                    if overdue.remove(&node).is_none() {
                        self.budget.earn();
                    }
                }
            }
            for &segment in &segments {
                copies[segment].expected.retain(|expected| *expected != node);
                if is_stored {
                    copies[segment].confirmed.push(node);
                    if members.is_safe(&copies[segment].confirmed) {
                        unsettled.remove(&segment);
                    }
                }
            }
            changed = segments;
        }
        for (node, repeats) in overdue {
            self.roster.peer(members, node)?.note_overtaken();
            repeats.into_iter().for_each(Repeat::overtook);
        }
        let held = |(segment, copies): (Segment, Copies)| {
            let holders = copies.confirmed.iter().map(|&node| members.holder(node)).collect();
            Segment { holders, ..segment }
        };
        Ok(group.into_iter().zip(copies).map(held).collect())
    }
}

/// The news of one `request`: its outcome and, before that, perhaps that it is `overdue`.
fn news_of(
    node: NodeId,
    segments: Vec<usize>,
    request: JoinHandle<Result<()>>,
    overdue: impl Future<Output = Option<Repeat>> + Send + 'static,
) -> BoxStream<'static, News> {
    let ended = request.map(|joined| Outcome::Ended(joined.map_err(Error::internal).flatten()));
    let outcomes = select(ended, overdue.boxed()).map(|first| match first {
        Either::Left((ended, _)) => stream::iter([ended]).left_stream(),
        Either::Right((repeat, ended)) => {
            stream::iter([Outcome::Overdue(repeat)]).chain(ended.into_stream()).right_stream()
        }
    });
    let news = move |outcome| News { node, segments: segments.clone(), outcome };
    outcomes.flatten_stream().map(news).boxed()
}

#[cfg(test)]
mod tests {
    use skyweave_protocol::{Connect, Node, Peer};
    use skyweave_store::memory::Memory;
    use skyweave_store::{Epoch, Scratch, Store};

    use super::*;
    use crate::view::leases::Leases;
    use skyweave_node::StorageNode;
    use skyweave_runtime::Workers;

    /// A node whose disk is stuck still answers pings, so such a request may never end.
    #[tokio::test]
    async fn a_request_that_outlives_its_batch_does_not_keep_the_lease() {
        let store = Arc::new(Store::on(Arc::new(Memory::default())).unwrap());
        let (spill, nobody): (_, Connect) = (Scratch::in_memory(), Arc::new(|_| unreachable!()));
        let node = StorageNode::new("a", "1", store, spill, Workers::inline(), nobody, None);
        let (peer, leases) = (Peer::<dyn Node>::new("a", node), Leases::default());
        let staging = Staging::new(leases.take(Epoch(1)), Default::default());
        drop(staging.request(peer, std::future::pending::<Result<()>>()));
        drop(staging);
        assert_eq!(leases.oldest(), None);
    }
}
