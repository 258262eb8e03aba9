//! Finding the log segments whose footprints overlap a cell.
//!
//! Every gateway adds each log segment here, and takes it out again. So its cells are filed by the
//! *block* of sixteen that they lie in, with one bit for each, and a group needs only one or two items.

use std::collections::BTreeMap;

use imbl::OrdMap;
use skyweave_sky::Cell;

use crate::{Footprint, SegmentKey};

const ORDER_OF_A_BLOCK: u8 = Footprint::ORDER - 2;

/// Some of the cells of a block, with one bit for each, or else the whole of a larger cell.
#[derive(Clone, Copy)]
pub(crate) struct Block {
    cell: Cell,
    bits: u16,
}

impl Block {
    /// The least that holds `cell`.
    fn of(cell: Cell) -> Self {
        if cell.order() <= ORDER_OF_A_BLOCK {
            return Self { cell, bits: u16::MAX };
        }
        let first = Cell::containing(cell.keys().start, Footprint::ORDER).index() % 16;
        let bits = if cell.order() < Footprint::ORDER { 0b1111 } else { 1 };
        Self { cell: Cell::containing(cell.keys().start, ORDER_OF_A_BLOCK), bits: bits << first }
    }

    /// The least that hold all the `cells`.
    fn of_all(cells: impl Iterator<Item = Cell>) -> impl Iterator<Item = Self> {
        let mut blocks = BTreeMap::<_, u16>::new();
        cells.map(Self::of).for_each(|block| *blocks.entry(block.cell).or_default() |= block.bits);
        blocks.into_iter().map(|(cell, bits)| Self { cell, bits })
    }

    /// The cells that it stands for.
    pub(crate) fn cells(self) -> impl Iterator<Item = Cell> {
        let is_whole = self.cell.order() < ORDER_OF_A_BLOCK;
        let parts = self.cell.children().flat_map(Cell::children).zip(0..16);
        let parts = parts.filter(move |(_, bit)| !is_whole && self.bits >> bit & 1 == 1);
        parts.map(|(cell, _)| cell).chain(is_whole.then_some(self.cell))
    }
}

/// The footprints of a catalog's log segments. Cloning is cheap.
#[derive(Clone, Debug, Default)]
pub(crate) struct Footprints {
    bits: OrdMap<(Cell, Option<SegmentKey>), u16>,
    /// One bit for each order that its blocks have had since it was last empty.
    orders: u8,
}

impl Footprints {
    pub(crate) fn insert(&mut self, log: SegmentKey, homes: &[Cell]) {
        for Block { cell, bits } in Block::of_all(homes.iter().copied()) {
            self.bits.insert((cell, Some(log)), bits);
            self.orders |= 1 << cell.order();
        }
    }

    pub(crate) fn remove(&mut self, log: SegmentKey, homes: &[Cell]) {
        for Block { cell, .. } in Block::of_all(homes.iter().copied()) {
            self.bits.remove(&(cell, Some(log)));
        }
        if self.bits.is_empty() {
            self.orders = 0;
        }
    }

    /// The log segments that may have rows in `cell`, each with the parts of its footprint that may.
    pub(crate) fn over(&self, cell: Cell) -> impl Iterator<Item = (Block, SegmentKey)> {
        self.over_block(Block::of(cell))
    }

    /// The same for any of the `cells`.
    pub(crate) fn over_any(
        &self,
        cells: impl Iterator<Item = Cell>,
    ) -> impl Iterator<Item = (Block, SegmentKey)> {
        Block::of_all(cells).flat_map(|block| self.over_block(block))
    }

    fn over_block(&self, wanted: Block) -> impl Iterator<Item = (Block, SegmentKey)> {
        let from = |cell| self.bits.range((cell, None)..);
        let ancestors = wanted.cell.ancestors().filter(|of| self.orders >> of.order() & 1 == 1);
        let around = ancestors.flat_map(move |of| from(of).take_while(move |(at, _)| at.0 == of));
        let inside = from(wanted.cell).take_while(move |(at, _)| wanted.cell.contains(at.0));
        around.chain(inside).filter_map(move |(&(cell, log), bits)| {
            let bits = bits & wanted.bits;
            Some((Block { cell, bits }, log.filter(|_| bits != 0)?))
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use skyweave_store::StagingId;

    use super::*;

    #[test]
    fn it_finds_just_the_logs_that_overlap_a_cell_whatever_their_orders() {
        let cell = |number: u64, orders: u64| {
            let hash = xxhash_rust::xxh3::xxh3_64(&number.to_le_bytes());
            Cell::containing(hash >> 10, 3 + (hash % orders) as u8)
        };
        let (mut index, staging) = (Footprints::default(), StagingId::fresh());
        let log = |number: u64| {
            let homes = [cell(2 * number, 5), cell(2 * number + 1, 5)];
            ((Cell::point(0), staging.segment(number as u32)), homes)
        };
        let mut logs = Vec::from_iter((0..100).map(log));
        logs.iter().for_each(|(key, homes)| index.insert(*key, homes));
        logs.drain(..50).for_each(|(key, homes)| index.remove(key, &homes));
        for wanted in (1000..3000).map(|number| cell(number, 8)) {
            let overlaps = |home: &Cell| home.contains(wanted) || wanted.contains(*home);
            let expected = logs.iter().filter(|(_, homes)| homes.iter().any(overlaps));
            let found = BTreeSet::from_iter(index.over(wanted).map(|(_, key)| key));
            assert_eq!(found, expected.map(|(key, _)| *key).collect());
            assert!(index.over(wanted).all(|(block, _)| block.cells().all(|of| overlaps(&of))));
        }
    }
}
