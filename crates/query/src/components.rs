//! Connected components of rows, by union and find.

use datafusion::common::HashMap;
use skyweave_ledger::Part;

/// A row of one of several catalogs. These are in order of age.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Member {
    pub(crate) version: u64,
    pub(crate) catalog: u8,
    pub(crate) place: u64,
}

impl Member {
    /// The first row of its batch or, if that was loaded in parts, of its part.
    pub(crate) fn first_of_part(self) -> Self {
        Self { place: self.place - self.place % Part::PLACES, ..self }
    }
}

/// Each row that has been met is a node, and the nodes of a component form a tree.
#[derive(Default)]
pub(crate) struct Components {
    numbers: HashMap<Member, u32>,
    nodes: Vec<Node>,
}

struct Node {
    member: Member,
    parent: u32,
    is_marked: bool,
    /// These three mean something only at a root. No path to it is longer than its rank.
    rank: u8,
    earliest: u32,
    size: u64,
}

impl Components {
    /// The node of `member`. A new one is a component by itself, of size 0.
    pub(crate) fn node(&mut self, member: Member) -> u32 {
        *self.numbers.entry(member).or_insert_with(|| {
            let new = self.nodes.len() as u32;
            self.nodes.push(Node {
                member,
                parent: new,
                is_marked: false,
                rank: 0,
                earliest: new,
                size: 0,
            });
            new
        })
    }

    pub(crate) fn find(&self, member: Member) -> Option<u32> {
        self.numbers.get(&member).copied()
    }

    pub(crate) fn member(&self, node: u32) -> Member {
        self.nodes[node as usize].member
    }

    /// True only the first time for each node.
    pub(crate) fn mark(&mut self, node: u32) -> bool {
        !std::mem::replace(&mut self.nodes[node as usize].is_marked, true)
    }

    /// Adds to the size of the component of `node`.
    pub(crate) fn grow(&mut self, node: u32, rows: u64) {
        let root = self.root(node);
        self.nodes[root].size += rows;
    }

    pub(crate) fn join(&mut self, one: u32, other: u32) {
        let mut roots = [one, other].map(|node| self.root(node));
        if roots[0] == roots[1] {
            return;
        }
        roots.sort_unstable_by_key(|&root| self.nodes[root].rank);
        let [lower, higher] = roots.map(|root| &self.nodes[root]);
        let earliest =
            std::cmp::min_by_key(lower.earliest, higher.earliest, |&node| self.member(node));
        let (rank, size) = (higher.rank.max(lower.rank + 1), lower.size + higher.size);
        self.nodes[roots[1]] = Node { rank, earliest, size, ..*higher };
        self.nodes[roots[0]].parent = roots[1] as u32;
    }

    /// The earliest member and the size of the component of `node`.
    pub(crate) fn group_of(&self, node: u32) -> (Member, u64) {
        let root = &self.nodes[self.root(node)];
        (self.member(root.earliest), root.size)
    }

    pub(crate) fn bytes(&self) -> usize {
        self.nodes.capacity() * size_of::<Node>()
            + self.numbers.capacity() * size_of::<(Member, u32)>()
    }

    fn root(&self, mut node: u32) -> usize {
        while self.nodes[node as usize].parent != node {
            node = self.nodes[node as usize].parent;
        }
        node as usize
    }
}
