//! What the ledger needs before it counts on a copy, and before it lets rows go.
//!
//! An entry may land long after the copies that it names were confirmed. Their nodes may have died
//! meanwhile, or come back on old disks, and the cluster may even have been called healthy since,
//! for health looks only at what is committed. So the ledger is told of every node that starts or
//! falls silent, and a copy counts only if its node has not been *doubted* since it was confirmed.
//!
//! Behind that stands a second rule: the segments that a merge has replaced are kept until the new
//! ones have been seen on a disk, just before the old ones would be deleted.

use std::collections::BTreeSet;

use imbl::{OrdMap, Vector};
use serde::{Deserialize, Serialize};
use skyweave_store::{Epoch, SegmentId};

use super::old_rules::Rules;
use super::{Holders, NodeId, OwnerId, Position, Segment, SegmentKey, State};

/// A node that may have lost what it confirmed earlier, and why.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Doubt {
    /// It greets with this incarnation. That is news only if the ledger knows it by another.
    Started(NodeId, u64),
    /// It does not say what its disk holds.
    Silent(NodeId),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Proofs {
    incarnations: OrdMap<NodeId, u64>,
    last_doubted: OrdMap<NodeId, Position>,
    /// Oldest first.
    replaced: Vector<Replaced>,
}

/// Segments that have given way to others, which nobody has looked for yet.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Replaced {
    at: Epoch,
    owner: OwnerId,
    old: Vec<(SegmentId, Holders)>,
    new: Vec<SegmentKey>,
}

impl Proofs {
    pub(crate) fn doubt(&mut self, doubt: Doubt, position: Position) {
        let node = match doubt {
            Doubt::Started(node, new) if self.incarnations.insert(node, new) == Some(new) => return,
            Doubt::Started(node, _) | Doubt::Silent(node) => node,
        };
        self.last_doubted.insert(node, position);
    }

    pub(crate) fn replace(
        &mut self,
        at: Epoch,
        owner: OwnerId,
        old: Vec<Segment>,
        new: &[Segment],
    ) {
        let old = old.into_iter().map(|segment| (segment.id, segment.holders)).collect();
        let new = new.iter().map(Segment::key).collect();
        self.replaced.push_back(Replaced { at, owner, old, new });
    }

    /// The copies that are kept because they were replaced.
    pub(crate) fn kept(&self) -> impl Iterator<Item = (SegmentId, &Holders)> {
        self.replaced.iter().flat_map(|of| &of.old).map(|(id, holders)| (*id, holders))
    }

    /// Lets go of what was replaced before `fence`, unless its rows went into a `missing` segment,
    /// by one merge or by several.
    pub(crate) fn see(&mut self, fence: Epoch, missing: &[SegmentId]) {
        let mut missing: BTreeSet<_> = missing.iter().copied().collect();
        for replaced in std::mem::take(&mut self.replaced).into_iter().rev() {
            let is_needed = replaced.new.iter().any(|(_, id)| missing.contains(id));
            if is_needed {
                missing.extend(replaced.old.iter().map(|(id, _)| *id));
            }
            if is_needed || replaced.at >= fence {
                self.replaced.push_front(replaced);
            }
        }
    }
}

impl State {
    pub(crate) fn doubt(&mut self, doubt: Doubt) {
        // Older checkpoints have no starts, so older entries must leave none either.
        if let Doubt::Started(node, incarnation) = doubt
            && !self.knows_start(node, incarnation)
            && matches!(self.catalogs.rules, Rules::Current)
        {
            self.starts.note(self.position, incarnation);
        }
        self.proofs.doubt(doubt, self.position);
    }

    /// Whether the ledger knows that `node` has this incarnation.
    pub(crate) fn knows_start(&self, node: NodeId, incarnation: u64) -> bool {
        self.proofs.incarnations.get(&node) == Some(&incarnation)
    }

    /// Those of `holders` that still count, if they confirmed their copies after position `since`.
    pub(crate) fn undoubted(&self, holders: &Holders, since: Position) -> Holders {
        let is_doubted = |node| self.proofs.last_doubted.get(&node).is_some_and(|at| *at > since);
        holders.iter().copied().filter(|holder| !is_doubted(holder.node)).collect()
    }

    /// Whether copies that were confirmed after position `since` are still safe, and are all on
    /// nodes of this cluster.
    pub(crate) fn are_safe(&self, holders: &Holders, since: Position) -> bool {
        holders.iter().all(|holder| self.members.contains(holder.node))
            && self.members.keep_safe(&self.undoubted(holders, since))
    }
}
