//! The nodes of a cluster, and the rule for where enough copies stand.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result, invalid};
use skyweave_store::{DiskId, Epoch};
use smallvec::SmallVec;
use uuid::Uuid;
use xxhash_rust::xxh3::xxh3_128;

use crate::Pods;

/// A node's number, given in the order of joining.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u32);

/// A few nodes, usually three.
pub type Nodes = SmallVec<[NodeId; 4]>;

/// A disk that confirmed a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename = "packed")]
pub struct Holder {
    /// The node that had the disk.
    pub node: NodeId,
    /// How many other disks that node had had before it first had this one.
    pub generation: u32,
}

/// The disks that confirmed a segment.
pub type Holders = SmallVec<[Holder; 3]>;

/// A node, as it describes itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// Its name, which it keeps when its address or its disk changes.
    pub name: String,
    /// The nodes of a rack may all fail at once.
    pub rack: String,
    /// Where gateways and other nodes reach it.
    pub address: String,
    /// The disk that it has now.
    pub disk: DiskId,
}

impl Member {
    /// How a call that is meant for this node names its disk.
    pub fn disk_in_calls(&self) -> DiskId {
        disk_in_calls(&self.name, self.disk)
    }
}

/// How calls name a `disk` while it is in the node called `name`. Earlier builds gave one id to all
/// the disks that were made from one image, so the id alone does not say which node is meant.
pub fn disk_in_calls(name: &str, disk: DiskId) -> DiskId {
    DiskId(Uuid::from_u128(disk.0.as_u128() ^ xxh3_128(name.as_bytes())))
}

/// What a node is there for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Status {
    /// It takes its share of the cells.
    Serving,
    /// Its copies count, but it gets no more.
    Draining,
    /// It holds nothing, and may be taken away.
    Left,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Node {
    member: Member,
    status: Status,
    /// Every disk that it has had. One that was only unmounted comes back with all its copies.
    disks: Vec<DiskId>,
    generation: u32,
    rack: usize,
    /// If it is draining, a batch that began after this sends it nothing.
    last_open: Epoch,
}

/// Every node that has joined.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Members {
    nodes: Vec<Node>,
    /// How many nodes have not left: in all, and in each rack.
    size: usize,
    nodes_in_rack: Vec<usize>,
    pods: Pods,
}

impl Members {
    /// Every node, even those that have left.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (NodeId, &Member)> {
        self.nodes.iter().enumerate().map(|(index, node)| (NodeId(index as u32), &node.member))
    }

    /// The node with this number.
    pub fn get(&self, node: NodeId) -> &Member {
        &self.nodes[node.0 as usize].member
    }

    /// Whether a node with this number has ever joined.
    pub fn contains(&self, node: NodeId) -> bool {
        (node.0 as usize) < self.nodes.len()
    }

    /// The disk that `node` has now.
    pub fn holder(&self, node: NodeId) -> Holder {
        Holder { node, generation: self.nodes[node.0 as usize].generation }
    }

    /// Whether `node` once had `disk`, and has another now.
    pub fn has_replaced(&self, node: NodeId, disk: DiskId) -> bool {
        self.get(node).disk != disk && self.nodes[node.0 as usize].disks.contains(&disk)
    }

    /// Whether `node` first had `disk` before it first had the one that it has now.
    pub fn had_earlier(&self, node: NodeId, disk: DiskId) -> bool {
        let Node { disks, generation, .. } = &self.nodes[node.0 as usize];
        disks.iter().take(*generation as usize).any(|&earlier| earlier == disk)
    }

    /// Whether `node` has a disk that it had before its newest one.
    pub fn has_gone_back(&self, node: NodeId) -> bool {
        let Node { disks, generation, .. } = &self.nodes[node.0 as usize];
        (*generation as usize) + 1 < disks.len()
    }

    /// What `node` is there for.
    pub fn status(&self, node: NodeId) -> Status {
        self.nodes[node.0 as usize].status
    }

    /// The nodes that take cells.
    pub fn serving(&self) -> impl Iterator<Item = NodeId> {
        self.iter().map(|(node, _)| node).filter(|&node| self.status(node) == Status::Serving)
    }

    /// The groups of nodes within which cells are shared.
    pub fn pods(&self) -> &Pods {
        &self.pods
    }

    /// How many racks have nodes that take cells.
    pub fn racks(&self) -> usize {
        self.serving().map(|node| self.rack(node)).collect::<BTreeSet<_>>().len()
    }

    /// Succeeds if at least the `needed` number of racks have nodes that take cells.
    pub fn check_racks(&self, needed: usize) -> Result<()> {
        let racks = self.racks();
        if racks < needed {
            return Err(invalid!(
                "{racks} racks cannot be sure to survive the loss of one rack and one node; \
                 use {needed}, or start the gateway with --accept-weaker-promise"
            ));
        }
        Ok(())
    }

    /// The nodes that still have the disks of `holders`.
    pub fn having(&self, holders: &[Holder]) -> Nodes {
        let is_there = |holder: &&Holder| {
            self.holder(holder.node) == **holder && self.status(holder.node) != Status::Left
        };
        holders.iter().filter(is_there).map(|holder| holder.node).collect()
    }

    /// Whether those of `holders` that are still there are safe.
    pub fn keep_safe(&self, holders: &[Holder]) -> bool {
        self.is_safe(&self.having(holders))
    }

    /// Whether losing any one rack and any one more node leaves one of these distinct `copies`.
    ///
    /// A cluster too small for that is held to the most that it can do.
    pub fn is_safe(&self, copies: &[NodeId]) -> bool {
        let survives_without = |rack: usize| {
            let elsewhere = copies.len() - self.copies_in(rack, copies);
            elsewhere >= 2.min(self.size - self.nodes_in_rack[rack])
        };
        copies.len() >= self.size.clamp(1, 3)
            && copies.iter().all(|&node| survives_without(self.rack(node)))
    }

    /// Adds nodes to `copies` until they are safe, and says whether that was possible. Of the least
    /// used racks it takes the cheapest serving node, a `preferred` one if there is any, and never
    /// one that has no `cost`.
    pub fn make_safe<'a, Cost: Ord>(
        &self,
        copies: &mut Nodes,
        preferred: impl IntoIterator<Item = &'a NodeId> + Clone,
        cost: impl Fn(NodeId) -> Option<Cost>,
    ) -> bool {
        while !self.is_safe(copies) {
            let offer = |node: NodeId, is_other: bool| {
                let in_rack = self.copies_in(self.rack(node), copies);
                // A third copy in a rack adds nothing, unless that rack is nearly the whole cluster.
                let is_useful = (copies.len() < 3 || in_rack < 2) && !copies.contains(&node);
                let cost = (is_useful && self.status(node) == Status::Serving).then(|| cost(node));
                Some((in_rack, is_other, cost??, node))
            };
            let mut best = preferred.clone().into_iter().filter_map(|&of| offer(of, false)).min();
            // Nothing beats a preferred node in an unused rack, so the rest are seldom looked at.
            if !matches!(best, Some((0, ..))) {
                best = self.serving().filter_map(|node| offer(node, true)).chain(best).min();
            }
            let Some((.., node)) = best else { return false };
            copies.push(node);
        }
        true
    }

    fn rack(&self, node: NodeId) -> usize {
        self.nodes[node.0 as usize].rack
    }

    fn copies_in(&self, rack: usize, copies: &[NodeId]) -> usize {
        copies.iter().filter(|&&node| self.rack(node) == rack).count()
    }

    pub(crate) fn join(&mut self, members: Vec<Member>) {
        for member in members {
            let Ok(node) = self.called(&member.name) else {
                let (status, disks, last_open) = (Status::Serving, vec![member.disk], Epoch(0));
                self.nodes.push(Node { member, status, disks, generation: 0, rack: 0, last_open });
                continue;
            };
            if !node.disks.contains(&member.disk) {
                node.disks.push(member.disk);
            }
            node.generation = node.disks.iter().take_while(|&&of| of != member.disk).count() as u32;
            node.member = member;
        }
        self.count();
    }

    pub(crate) fn join_unless_overtaken(&mut self, mut news: Vec<(Option<Member>, Member)>) {
        news.retain(|(before, found)| self.named(&found.name) == before.as_ref());
        self.join(news.into_iter().map(|(_, found)| found).collect());
    }

    pub(crate) fn drain(&mut self, name: &str, racks_needed: usize, now: Epoch) -> Result<()> {
        let mut after = self.clone();
        let node = after.called(name)?;
        if node.status != Status::Serving {
            return Ok(());
        }
        (node.status, node.last_open) = (Status::Draining, now);
        let loses_a_needed_rack = after.racks() < self.racks().min(3);
        if loses_a_needed_rack || !after.make_safe(&mut Nodes::new(), &[], |_| Some(())) {
            return Err(invalid!(
                "the other nodes could not keep every row safe without '{name}'; join another first"
            ));
        }
        after.check_racks(racks_needed)?;
        *self = after;
        self.count();
        Ok(())
    }

    /// The node that has this name, whether or not it has left.
    pub fn named(&self, name: &str) -> Option<&Member> {
        self.nodes.iter().map(|node| &node.member).find(|member| member.name == name)
    }

    pub(crate) fn last_open(&self, node: NodeId) -> Epoch {
        self.nodes[node.0 as usize].last_open
    }

    pub(crate) fn note_open<'a>(&mut self, nodes: impl Iterator<Item = &'a NodeId>, now: Epoch) {
        nodes.for_each(|node| self.nodes[node.0 as usize].last_open = now);
    }

    pub(crate) fn serve(&mut self, name: &str) -> Result<()> {
        self.called(name)?.status = Status::Serving;
        self.count();
        Ok(())
    }

    pub(crate) fn release(&mut self, node: NodeId) {
        if self.status(node) == Status::Draining {
            self.nodes[node.0 as usize].status = Status::Left;
            self.count();
        }
    }

    fn called(&mut self, name: &str) -> Result<&mut Node> {
        let node = self.nodes.iter_mut().find(|node| node.member.name == name);
        node.ok_or_else(|| Error::NotFound(format!("there is no node '{name}'; check its name")))
    }

    fn count(&mut self) {
        let racks: BTreeSet<_> = self.nodes.iter().map(|node| node.member.rack.clone()).collect();
        self.nodes_in_rack = vec![0; racks.len()];
        for node in &mut self.nodes {
            node.rack = racks.iter().take_while(|rack| **rack < node.member.rack).count();
            self.nodes_in_rack[node.rack] += usize::from(node.status != Status::Left);
        }
        self.size = self.nodes_in_rack.iter().sum();
        let rack = |node: &Node| (node.status == Status::Serving).then_some(node.rack);
        self.pods.arrange(&Vec::from_iter(self.nodes.iter().map(rack)));
    }
}

#[cfg(test)]
impl Members {
    /// A cluster with this many nodes in each rack.
    pub(crate) fn in_racks(sizes: &[usize]) -> Self {
        let racks = sizes.iter().enumerate().flat_map(|(rack, &size)| vec![rack; size]);
        let member = |(node, rack): (usize, usize)| Member {
            name: node.to_string(),
            rack: rack.to_string(),
            address: String::new(),
            disk: DiskId(Default::default()),
        };
        let mut members = Self::default();
        members.join(racks.enumerate().map(member).collect());
        members
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every cluster of up to four racks and seven nodes.
    fn clusters() -> impl Iterator<Item = Members> {
        let sizes = (1..625).map(|digits: usize| [1, 5, 25, 125].map(|place| digits / place % 5));
        let distinct = sizes.filter(|sizes| sizes.is_sorted() && sizes.iter().sum::<usize>() <= 7);
        distinct.map(|sizes| Members::in_racks(&sizes))
    }

    fn subsets(members: &Members) -> impl Iterator<Item = Nodes> {
        let nodes = || members.iter().map(|(node, _)| node);
        (0..1 << nodes().count())
            .map(move |bits| nodes().filter(|node| bits >> node.0 & 1 == 1).collect())
    }

    /// Loses each rack together with each node. A copy must be left if any node is.
    fn survives(members: &Members, copies: &[NodeId]) -> bool {
        let mut losses = members
            .iter()
            .flat_map(|(_, of_rack)| members.iter().map(move |(node, _)| (&of_rack.rack, node)));
        let survives = |(rack, lost): (&String, NodeId)| {
            let is_left = |node: NodeId| node != lost && members.get(node).rack != *rack;
            copies.iter().copied().any(is_left) || !members.iter().any(|(node, _)| is_left(node))
        };
        copies.len() >= members.iter().len().min(3) && losses.all(survives)
    }

    #[test]
    fn safe_copies_are_those_that_survive_a_rack_and_a_node() {
        for members in clusters() {
            for copies in subsets(&members) {
                let expected = survives(&members, &copies);
                assert_eq!(members.is_safe(&copies), expected, "{copies:?} of {members:?}");
            }
        }
    }

    #[test]
    fn copies_are_made_safe_whenever_the_open_nodes_allow_it() {
        for members in clusters() {
            for (start, open) in subsets(&members)
                .flat_map(|start| subsets(&members).map(move |open| (start.clone(), open)))
            {
                let usable = |node: &NodeId| start.contains(node) || open.contains(node);
                let all: Nodes = members.iter().map(|(node, _)| node).filter(usable).collect();
                let mut copies = start.clone();
                let near = [NodeId(members.iter().len() as u32 / 2)];
                let cost = |node| open.contains(&node).then_some(0);
                let is_made = members.make_safe(&mut copies, &near, cost);
                assert_eq!(is_made, survives(&members, &all), "{start:?}, {open:?} of {members:?}");
                assert_eq!(is_made, survives(&members, &copies));
                assert!(copies.starts_with(&start) && copies.iter().all(usable));
            }
        }
    }

    #[test]
    fn three_racks_need_three_copies_and_two_need_four() {
        for (racks, expected) in [(&[3, 3, 3][..], &[8, 5, 2][..]), (&[3, 3], &[5, 2, 4, 1])] {
            let mut copies = Nodes::new();
            Members::in_racks(racks).make_safe(&mut copies, &[], |node| Some(9 - node.0));
            assert_eq!(copies.iter().map(|node| node.0).collect::<Vec<_>>(), expected);
        }
    }
}
