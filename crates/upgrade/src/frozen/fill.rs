//! How full each node and each pod is, while cells are being given nodes.

use super::{Members, NodeId};

/// The bytes on each node, and on the serving nodes of each pod.
pub(crate) struct Fill<'a> {
    members: &'a Members,
    on_node: Vec<u64>,
    in_pod: Vec<u64>,
    /// The pod of each node that serves.
    counted_in: Vec<Option<usize>>,
}

impl<'a> Fill<'a> {
    /// Begins with these bytes on the first nodes, and none on the rest.
    pub(crate) fn new(members: &'a Members, bytes_on_node: impl IntoIterator<Item = u64>) -> Self {
        let mut on_node = Vec::from_iter(bytes_on_node);
        on_node.resize(members.iter().len(), 0);
        let (mut in_pod, mut counted_in) = (Vec::new(), vec![None; on_node.len()]);
        for (pod, nodes) in members.pods().iter().enumerate() {
            nodes.iter().for_each(|node| counted_in[node.0 as usize] = Some(pod));
            in_pod.push(nodes.iter().map(|node| on_node[node.0 as usize]).sum());
        }
        Self { members, on_node, in_pod, counted_in }
    }

    /// The bytes on `node`.
    pub(crate) fn of(&self, node: NodeId) -> u64 {
        self.on_node[node.0 as usize]
    }

    /// Each pod's mean bytes, and its nodes.
    pub(crate) fn pods(&self) -> impl Iterator<Item = (u64, &'a [NodeId])> {
        let pods = self.in_pod.iter().zip(self.members.pods().iter());
        pods.map(|(bytes, nodes)| (bytes / nodes.len().max(1) as u64, nodes))
    }

    /// The nodes of the emptiest pod that `will_do`, if any does.
    pub(crate) fn emptiest_pod(&self, will_do: impl Fn(&[NodeId]) -> bool) -> &'a [NodeId] {
        let pods = self.pods().filter(|(_, nodes)| will_do(nodes));
        pods.min_by_key(|(mean, _)| *mean).map_or(&[], |(_, nodes)| nodes)
    }

    /// Puts `bytes` on each of `nodes`.
    pub(crate) fn add(&mut self, nodes: &[NodeId], bytes: u64) {
        self.change(nodes, |sum| *sum += bytes);
    }

    /// The bytes on every node, in order.
    pub(crate) fn into_bytes(self) -> Vec<u64> {
        self.on_node
    }

    fn change(&mut self, nodes: &[NodeId], change: impl Fn(&mut u64)) {
        for node in nodes.iter().map(|node| node.0 as usize) {
            change(&mut self.on_node[node]);
            self.counted_in[node].into_iter().for_each(|pod| change(&mut self.in_pod[pod]));
        }
    }
}
