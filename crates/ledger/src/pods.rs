//! Dividing a large cluster into pods, so that each node shares its cells with few others.
//!
//! A pod is a small copy of the cluster: it has its share of every rack. Nothing is promised of
//! pods. They only say which nodes are tried first.

use serde::{Deserialize, Serialize};

use crate::NodeId;

/// Another pod is formed as soon as all can have this many nodes,
const USUAL_NODES: usize = 20;
/// and one is given up when they cannot have this many. Between the two, nothing flaps.
const FEWEST_NODES: usize = 15;

/// Pods may differ by one node of a rack, and then by two in all.
const TOLERATED: (i32, i32) = (1, 2);

/// Which pod each node is in.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Pods {
    of_node: Vec<usize>,
    serving: Vec<Vec<NodeId>>,
}

impl Pods {
    /// The serving nodes of each pod.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &[NodeId]> {
        self.serving.iter().map(Vec::as_slice)
    }

    /// The number of the pod that `node` is in, or was in when it last served.
    pub fn of(&self, node: NodeId) -> usize {
        self.of_node[node.0 as usize]
    }

    /// The serving nodes of the pod that has most of `nodes`, and none if there are no `nodes`.
    pub fn around(&self, nodes: &[NodeId]) -> &[NodeId] {
        let pods = || nodes.iter().map(|&node| self.of(node));
        let most = pods().rev().max_by_key(|&pod| pods().filter(|&other| other == pod).count());
        most.and_then(|pod| self.serving.get(pod)).map_or(&[], Vec::as_slice)
    }

    /// Whether all of `nodes` are in one pod.
    pub fn hold_together(&self, nodes: &[NodeId]) -> bool {
        nodes.iter().all(|&node| self.of(node) == self.of(nodes[0]))
    }

    /// Deals out new nodes, and moves others until the pods are alike, given each node's rack if it
    /// serves. The newest move first, for they hold least.
    pub(crate) fn arrange(&mut self, racks: &[Option<usize>]) {
        let serving = racks.iter().enumerate().filter_map(|(node, rack)| Some((node, (*rack)?)));
        let serving: Vec<(usize, usize)> = serving.collect();
        let [fewest, most] = [USUAL_NODES, FEWEST_NODES].map(|size| (serving.len() / size).max(1));
        let count = self.serving.len().clamp(fewest, most);
        self.of_node.resize(racks.len(), usize::MAX);

        let mut tally = Tally::new(count, racks.iter().flatten().max().map_or(0, |last| last + 1));
        let (settled, homeless): (Vec<_>, Vec<_>) =
            serving.iter().partition(|(node, _)| self.of_node[*node] < count);
        settled.into_iter().for_each(|(node, rack)| tally.add(self.of_node[node], rack, 1));
        for (node, rack) in homeless {
            self.of_node[node] = tally.neediest(rack);
            tally.add(self.of_node[node], rack, 1);
        }
        loop {
            let surplus = |&(node, rack): &(usize, usize)| {
                (tally.surplus(self.of_node[node], rack), node, rack)
            };
            let greatest = serving.iter().map(surplus).max();
            let Some((_, node, rack)) = greatest.filter(|of| of.0 > TOLERATED) else { break };
            let pod = tally.neediest(rack);
            tally.add(std::mem::replace(&mut self.of_node[node], pod), rack, -1);
            tally.add(pod, rack, 1);
        }
        self.serving = vec![Vec::new(); count];
        for (node, _) in serving {
            self.serving[self.of_node[node]].push(NodeId(node as u32));
        }
    }
}

/// How many nodes each pod has: of each rack, and in all.
struct Tally {
    of_rack: Vec<Vec<i32>>,
    sizes: Vec<i32>,
}

impl Tally {
    fn new(pods: usize, racks: usize) -> Self {
        Self { of_rack: vec![vec![0; pods]; racks], sizes: vec![0; pods] }
    }

    fn add(&mut self, pod: usize, rack: usize, nodes: i32) {
        self.of_rack[rack][pod] += nodes;
        self.sizes[pod] += nodes;
    }

    fn neediest(&self, rack: usize) -> usize {
        let pods = 0..self.sizes.len();
        pods.min_by_key(|&pod| (self.of_rack[rack][pod], self.sizes[pod])).unwrap_or(0)
    }

    /// How many more nodes `pod` has than the one that most needs a node of `rack`: of it, and in all.
    fn surplus(&self, pod: usize, rack: usize) -> (i32, i32) {
        let (counts, other) = (&self.of_rack[rack], self.neediest(rack));
        (counts[pod] - counts[other], self.sizes[pod] - self.sizes[other])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn assert_alike(pods: &Pods, racks: &[Option<usize>]) {
        for rack in racks.iter().flatten() {
            let is_of_rack = |node: &&NodeId| racks[node.0 as usize] == Some(*rack);
            let counts = || pods.iter().map(|pod| pod.iter().filter(is_of_rack).count());
            assert!(counts().max().unwrap() <= counts().min().unwrap() + 1, "{pods:?}");
        }
        assert!(pods.iter().len() == 1 || pods.iter().all(|pod| (13..=31).contains(&pod.len())));
    }

    /// How many of the nodes that were there before are now in another pod.
    fn rearrange(pods: &mut Pods, racks: &[Option<usize>]) -> usize {
        let before = pods.of_node.clone();
        pods.arrange(racks);
        assert_alike(pods, racks);
        before.iter().zip(&pods.of_node).filter(|(before, after)| before != after).count()
    }

    #[test]
    fn pods_stay_alike_and_few_nodes_move_as_a_cluster_grows_and_shrinks() {
        let orders: [fn(usize) -> usize; 4] =
            [|node| node % 10, |node| node / 37, |node| node, |node| (node % 15).isqrt()];
        for rack_of in orders {
            let (mut pods, mut racks) = (Pods::default(), Vec::new());
            for node in 0..130 {
                let count = pods.iter().len();
                racks.push(Some(rack_of(node)));
                let moved = rearrange(&mut pods, &racks);
                assert_eq!(pods.iter().len(), (racks.len() / 20).max(1));
                assert!(moved <= if pods.iter().len() == count { 1 } else { 22 }, "{moved}");
            }
            for node in (0..125).map(|step| step * 7 % 130) {
                let count = pods.iter().len();
                racks[node] = None;
                let moved = rearrange(&mut pods, &racks);
                assert!(moved <= if pods.iter().len() == count { 2 } else { 18 }, "{moved}");
            }
            assert_eq!(pods.iter().len(), 1);
        }
    }

    #[test]
    fn twenty_nodes_that_join_at_once_make_a_pod_of_their_own() {
        let racks: Vec<_> = (0..420).map(|node| Some(node % 10)).collect();
        let mut pods = Pods::default();
        pods.arrange(&racks[..400]);
        assert_eq!(rearrange(&mut pods, &racks), 0);
        assert_eq!(pods.around(&[0, 400, 419].map(NodeId)), Vec::from_iter((400..420).map(NodeId)));
    }
}
