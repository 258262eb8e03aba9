//! A handle's own latest appends, which its follower can then read without asking etcd.

use std::collections::BTreeMap;

use crate::Position;

const MOST_ENTRIES: usize = 256;

/// Entries by position, each with the position of the entry before it in the log.
#[derive(Default)]
pub(super) struct Recent(BTreeMap<Position, (Position, Vec<u8>)>);

impl Recent {
    pub(super) fn remember(&mut self, previous: Position, position: Position, entry: Vec<u8>) {
        self.0.insert(position, (previous, entry));
        if self.0.len() > MOST_ENTRIES {
            self.0.pop_first();
        }
    }

    /// The entries between two positions, if an unbroken chain of them is here.
    pub(super) fn between(
        &self,
        after: Position,
        through: Position,
    ) -> Option<Vec<(Position, Vec<u8>)>> {
        let (mut chain, mut position) = (Vec::new(), through);
        while position > after {
            let (previous, entry) = self.0.get(&position).filter(|link| link.0 < position)?;
            chain.push((position, entry));
            position = *previous;
        }
        Some(chain.into_iter().rev().map(|(position, entry)| (position, entry.clone())).collect())
    }
}
