//! Letting the nodes match a direct visit whose rows move or have errors.
//!
//! How far such a match reaches depends on the visit's rows, which no gateway has seen when it gives the
//! orders. So it assumes that they are like the usual rows of their catalog. The vouchers show whether they
//! were, and if not, the pairs are found again after the commit.

use std::sync::Arc;

use skyweave_batch::Noted;
use skyweave_ledger::{Catalog, Layout, Match, Snapshot, State};
use skyweave_protocol::Brief;
use skyweave_query::{Plan, Task};
use skyweave_sky::{Cell, Extremes};

/// Whether this match of a batch of `own` with `right` uses motions or errors.
pub(super) fn is_widened(wanted: &Match, [own, right]: [&Layout; 2]) -> bool {
    wanted.uncertainty.uses_errors()
        || wanted.at_epoch.or_else(|| own.motion.epoch_of_receipt(&right.motion)).is_some()
}

/// What is assumed of the rows of a visit to `own`.
pub(super) fn assumed_of(own: &Catalog) -> Option<Arc<Extremes>> {
    own.shapes.extremes.as_ref().map(|known| {
        let mut usual = Extremes::default();
        (usual.years, usual.usual) = (known.years, known.usual);
        Arc::new(usual)
    })
}

/// Whether the margins of `cells` have all the rows of `right` that such a visit could match.
pub(super) fn is_local(
    task: &Arc<Task>,
    [own, right]: [&Catalog; 2],
    mut cells: impl Iterator<Item = Cell>,
    state: &State,
) -> bool {
    let mut left = Snapshot::default();
    left.shapes.extremes = assumed_of(own);
    let (sources, tiling) =
        (vec![left, state.catalogs.rows_at(right, state.version())], state.tiling.clone());
    let mut plan = Plan { task: task.clone(), tiling, sources };
    cells.all(|cell| {
        plan.tiling.refine_to(cell);
        plan.tiling.cells_in(cell).all(|cell| plan.needs_only_margins(cell))
    })
}

/// Whether the nodes' pairs for such matches can stand, now that the visit's rows have been `seen`.
pub(super) fn holds(brief: &Brief, seen: &Noted, state: &State) -> bool {
    let is_as_assumed = || match (&brief.assumed, &seen.extremes) {
        (Some(assumed), Some(seen)) => assumed.covers(seen),
        (assumed, seen) => assumed.is_none() && seen.is_none(),
    };
    // A new row on the right might reach the visit from anywhere.
    let is_unchanged = |name: &str| {
        state.catalogs.get(name).is_some_and(|right| right.last_changed() <= brief.planned)
    };
    brief.visit.matches.iter().zip(&brief.matched).all(|(wanted, right)| {
        right.as_ref().is_none_or(|right| !is_widened(wanted, [&brief.layout, right]))
            || is_as_assumed() && is_unchanged(&wanted.catalog)
    })
}
