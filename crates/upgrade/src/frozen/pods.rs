//! Dividing a large cluster into pods, so that each node shares its cells with few others.
//!
//! A pod is a small copy of the cluster: it has its share of every rack. Nothing is promised of
//! pods. They only say which nodes are tried first.

use serde::{Deserialize, Serialize};

use super::NodeId;

/// Another pod is formed as soon as all can have this many nodes,
const USUAL_NODES: usize = 20;
/// and one is given up when they cannot have this many. Between the two, nothing flaps.
const FEWEST_NODES: usize = 15;

/// Pods may differ by one node of a rack, and then by two in all.
const TOLERATED: (i32, i32) = (1, 2);

/// Which pod each node is in.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Pods {
    of_node: Vec<usize>,
    serving: Vec<Vec<NodeId>>,
}

impl Pods {
    /// The serving nodes of each pod.
    pub(crate) fn iter(&self) -> impl ExactSizeIterator<Item = &[NodeId]> {
        self.serving.iter().map(Vec::as_slice)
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
