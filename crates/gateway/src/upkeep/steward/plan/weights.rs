//! How many bytes each cell has, kept up to date from what has changed.
//!
//! So rearranging costs as much as there are cells, however many segments those have gathered.

use std::collections::BTreeMap;

use skyweave_ledger::{Catalogs, Difference, State};
use skyweave_sky::Cell;

use super::Scene;
use crate::Upkeep;
use crate::view::coarse::Matched;
use crate::view::inventory::change;

#[derive(Default)]
pub(in crate::upkeep::steward) struct Weights {
    catalogs: Catalogs,
    matched: Matched,
    /// By the cell that the segments were cut for, or the point that they are filed under.
    pub(super) bytes: BTreeMap<Cell, u64>,
}

impl Weights {
    pub(super) fn catch_up(&mut self, state: &State, upkeep: &Upkeep) {
        state.catalogs.differences_from(
            &self.catalogs,
            |Difference { segment, has_come, .. }| {
                // No cell that has a segment is left out.
                let bytes = segment.bytes.max(1);
                change(&mut self.bytes, segment.cell, |sum| {
                    *sum = if has_come { *sum + bytes } else { *sum - bytes };
                });
            },
        );
        self.catalogs = state.catalogs.clone();
        self.matched.catch_up(state, upkeep);
    }

    /// The cells that have split and still have segments of their own, with their bytes.
    pub(super) fn undivided<'a>(
        &'a self,
        state: &'a State,
    ) -> impl Iterator<Item = (Cell, u64)> + 'a {
        let all = self.bytes.iter().map(|(cell, bytes)| (*cell, *bytes));
        all.filter(|(cell, _)| state.tiling.is_split(*cell))
    }

    /// Whether any segment is about to be divided, and so is not on the board.
    pub(super) fn is_dividing(&self, scene: &Scene) -> bool {
        let state = &scene.state;
        self.undivided(state).any(|(cell, _)| {
            state.catalogs.iter().any(|catalog| {
                catalog.segments.cut_for(cell).any(|segment| scene.can_rewrite(segment))
                    && self.matched.awaits_division(&state.tiling, catalog, cell)
            })
        })
    }
}
