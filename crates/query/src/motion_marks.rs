//! How an answer says which of its columns are proper motions, so that a later match does not leave its rows standing.

use arrow::datatypes::{Field, Schema};
use skyweave_batch::{
    OTHER_EPOCH, Remarks, Topic, add_marks, column_of_epochs, usual_quantity, with_roles_marked,
    without_side,
};
use skyweave_error::{Result, invalid};
use skyweave_ledger::Layout;
use skyweave_sky::Quantity;

use crate::{Output, Side};

/// The columns that hold the proper motions of `layout`, if their names would not show that.
pub fn unusual_motions(layout: &Layout) -> Vec<usize> {
    let halves = [Quantity::PmEast, Quantity::PmNorth];
    let columns = halves.map(|half| layout.motion.columns.get(&half).copied());
    let found = columns.map(|column| usual_quantity(layout.schema.field(column?).name()));
    columns.into_iter().flatten().filter(|_| found != halves.map(Some)).collect()
}

/// Marks such columns among those that are `chosen` for an answer, from a side that has this `layout`.
/// The rows of a search then move as their catalog's do. Those of a match must be told to.
pub(crate) fn mark_motions(
    chosen: &mut [(Output, Field)],
    (side, layout): (Side, &Layout),
    is_search: bool,
) {
    let motions = unusual_motions(layout);
    if motions.is_empty() {
        return;
    }
    let roles = with_roles_marked(
        &Schema::new(Vec::from_iter(chosen.iter().map(|it| it.1.clone()))),
        layout,
    );
    for ((output, field), marked) in chosen.iter_mut().zip(roles.fields()) {
        let is_it = |column: &usize| *output == Output::Column(side, *column);
        if is_search && layout.motion.columns.values().any(is_it) {
            field.clone_from(marked);
        }
        add_marks(motions.iter().any(is_it).then_some(Topic::Motions), field);
    }
}

/// Whether `layout` has two columns that were the proper motions of its position where they came from.
pub(crate) fn has_unnamed_motions(layout: &Layout) -> bool {
    let Some(ra) = layout.schema.fields().get(layout.ra) else { return false };
    let is_motion = |field: &Field| {
        let (side, name) = without_side(field.name());
        let is_usual = || usual_quantity(name).is_some_and(|it| it != Quantity::Epoch);
        side == without_side(ra.name()).0
            && (!side.is_empty() && is_usual() || Remarks::marked_on(field).has(Topic::Motions))
    };
    layout.schema.fields().iter().filter(|field| is_motion(field)).count() >= 2
}

/// Refuses a catalog's second position, if it is to be dated by the column that was made for the first.
pub(crate) fn check_epoch_is_its_own(layout: &Layout) -> Result<()> {
    let (ra, made) = (layout.schema.field(layout.ra), column_of_epochs());
    let is_made = layout.motion_names().get(&Quantity::Epoch) == Some(&made.name().as_str());
    match ra.metadata().get(OTHER_EPOCH).filter(|_| is_made && !layout.motion.is_declared) {
        Some(year) => Err(invalid!(
            "column '{}' is at the epoch {year:.20}, but '{}' has that of another position; leave that column out, and give {year:.20} as epoch",
            ra.name(),
            made.name()
        )),
        None => Ok(()),
    }
}
