//! A match that keeps the rows of both sides.
//!
//! It is answered as two matches. The first keeps every left row. The second has the sides exchanged,
//! and finds the right rows that have no partner. Its columns and conditions keep the names that the
//! caller gave them, so the two answers have the same columns.

use std::mem::swap;
use std::sync::Arc;

use skyweave_error::{Result, invalid};

use crate::{AtEpoch, Binding, Find, Keep, Plan, Side, Task};

impl Binding {
    /// Whether this is such a match.
    pub fn keeps_both(&self) -> bool {
        self.query.join.as_ref().is_some_and(|join| join.keep == Keep::Both)
    }

    /// The side that holds the rows which the caller has on `side`.
    pub(crate) fn holding(&self, side: Side) -> Side {
        match (self.query.join.as_ref().map(|join| join.keep), side) {
            (Some(Keep::Exchanged), Side::Left) => Side::Right,
            (Some(Keep::Exchanged), Side::Right) => Side::Left,
            _ => side,
        }
    }

    pub(crate) fn check_outer(&self) -> Result<()> {
        let Some(join) = &self.query.join else { return Ok(()) };
        let problem = if !matches!(join.keep, Keep::Both | Keep::Exchanged) {
            return Ok(());
        } else if self.is_of_batches {
            "a batch's match cannot keep both sides; keep 'left', or match its rows as a table"
        } else if join.right == self.query.left {
            "a self-match has every row on the left already; keep 'left' instead of 'both'"
        } else if self.query.uncertainty.prior.is_some() {
            "a probability is of a left row's counterpart; keep 'left' instead of 'both'"
        } else if matches!(join.find, Find::Nearest(_)) {
            "keeping both sides needs a pairing that treats them alike; find 'mutual' or 'all' instead of 'nearest'"
        } else {
            return Ok(());
        };
        Err(invalid!("{problem}"))
    }
}

impl Plan {
    /// The two plans that together answer a match that [keeps both sides](Binding::keeps_both).
    /// This compiles its conditions again.
    pub fn halves(&self) -> Result<[Self; 2]> {
        let half = |keep| {
            let (mut binding, mut sources) = (self.task.binding().clone(), self.sources.clone());
            if let Some(join) = &mut binding.query.join {
                join.keep = keep;
                if keep == Keep::Exchanged {
                    swap(&mut binding.query.left, &mut join.right);
                    binding.query.at_epoch = binding.query.at_epoch.map(|epoch| match epoch {
                        AtEpoch::Left => AtEpoch::Right,
                        AtEpoch::Right => AtEpoch::Left,
                        year => year,
                    });
                    binding.layouts.reverse();
                    sources.reverse();
                }
            }
            let task = Task::new(binding).map(Arc::new);
            task.map(|task| Self { task, tiling: self.tiling.clone(), sources })
        };
        Ok([half(Keep::Left)?, half(Keep::Exchanged)?])
    }
}
