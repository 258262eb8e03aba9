//! etcd's keys and revisions, with no faults.

use std::sync::Arc;

use imbl::OrdMap;
use skyweave_ledger::etcd_protocol::{Answer, Operation, Page, Pair, Range, Transaction};

/// The keys at one revision. Cloning is cheap.
#[derive(Clone, Default)]
pub(crate) struct Keys {
    pub(crate) revision: u64,
    /// Each key's value, and the revision that wrote it.
    pub(crate) values: OrdMap<String, (Arc<[u8]>, u64)>,
}

impl Keys {
    pub(super) fn pages(&self, ranges: &[Range]) -> Answer {
        let pages = ranges.iter().map(|range| self.page(range)).collect();
        Answer { revision: self.revision, passed: true, pages }
    }

    pub(super) fn apply(&mut self, transaction: &Transaction) -> Answer {
        let passed = transaction.tests.iter().all(|test| {
            let written = self.values.get(&test.key).map_or(0, |(_, revision)| *revision as i64);
            written.cmp(&test.revision) == test.order
        });
        let (next, mut pages) = (self.revision + 1, Vec::new());
        for operation in if passed { &transaction.then } else { &transaction.otherwise } {
            match operation {
                Operation::Get(range) => pages.push(self.page(range)),
                Operation::Put { key, value } => {
                    self.values.insert(key.clone(), (value[..].into(), next));
                    self.revision = next;
                }
                Operation::Delete { start, end } => {
                    for (key, _) in self.values.clone().range(start.clone()..end.clone()) {
                        self.values.remove(key);
                        self.revision = next;
                    }
                }
            }
        }
        Answer { revision: self.revision, passed, pages }
    }

    fn page(&self, range: &Range) -> Page {
        let within = self.values.range(range.start.clone()..range.end.clone());
        let most = if range.most_revision == 0 { u64::MAX } else { range.most_revision };
        let recent =
            within.filter(|(_, (_, revision))| (range.least_revision..=most).contains(revision));
        let mut pairs = recent.map(|(key, (value, revision))| {
            let value = if range.keys_only { Vec::new() } else { value.to_vec() };
            Pair { key: key.clone(), value, revision: *revision }
        });
        let limit = range.limit.map_or(usize::MAX, |limit| limit as usize);
        Page { pairs: pairs.by_ref().take(limit).collect(), more: pairs.next().is_some() }
    }
}
