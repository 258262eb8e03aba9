//! Withdrawals and upserts act one at a time, in order of version, and their space comes back.
//!
//! That no answer has a hidden row follows from exactness, for the model leaves those out.

use skyweave_ledger::{Catalog, Segment, State, Version};
use skyweave_protocol::Withdraws;

use super::Promise;
use crate::history::{History, Parcel, Step};
use crate::stars::id;
use crate::world::World;

pub(crate) fn on_step(world: &World, step @ Step { before, after, .. }: &Step) {
    let count = |state: &State, of: fn(&Catalog) -> usize| state.catalogs.iter().map(of).sum();
    let apart = |of: &Catalog| of.segments.cut().filter(|it| it.sifted.gone_by.is_some()).count();
    let tombstones = |of: &Catalog| if of.is_tombstones() { of.segments.count() } else { 0 };
    if !after.catalogs.iter().any(Catalog::has_tombstones) {
        return;
    }
    let [had, has]: [[usize; 2]; 2] =
        [before, after].map(|of| [count(of, apart), count(of, tombstones)]);
    world.trace.count("hidden rows put apart", has[0].saturating_sub(had[0]));
    world.trace.count("segments of tombstones let go", had[1].saturating_sub(has[1]));
    if after.version() == before.version() {
        return;
    }
    let (mut history, version) = (world.history.lock(), after.version());
    for catalog in after.catalogs.listed().filter(|of| of.has_tombstones()) {
        let shown = catalog.rows_shown(catalog.totals(), version);
        let expected = history.rows(&catalog.name, version).len() as u64;
        if shown != expected {
            let how = format!("{} counts {shown} rows at {version}, not {expected}", catalog.name);
            world.trace.violate(Promise::Exactness, how);
        }
    }
    let Some((_, commit)) = step.batch().filter(|(_, of)| of.withdrawal.is_some()) else { return };
    let parcel = history.sending_of(commit).parcel.clone();
    let what = if parcel.withdraws == Withdraws::Listed { "withdrawals" } else { "upserts" };
    world.trace.count(what, 1);
    if lacks_an_id(&history, &parcel, before.version()) {
        let how = format!("{} withdrew an id that no row had", parcel.key);
        world.trace.violate(Promise::Atomicity, how);
    }
}

/// Whether `version` has no row for one of the ids that `parcel` lists.
pub(crate) fn lacks_an_id(history: &History, parcel: &Parcel, version: Version) -> bool {
    let rows = history.rows(&parcel.catalog, version);
    parcel.listed.iter().any(|&listed| rows.iter().all(|row| id(row) != listed))
}

/// A segment of tombstones that no version needs any more, but that is still kept.
pub(crate) fn left_over(state: &State) -> Option<&Segment> {
    state.catalogs.iter().find_map(|catalog| {
        // Rows that have been put apart go together, once the last of them has expired.
        let is_awaited = |tombstones: &Segment| {
            let mut near = catalog.segments.overlapping(tombstones.cell);
            near.any(|segment| segment.sifted.gone_by.is_some())
        };
        let mut all = state.catalogs.tombstones_of(catalog)?.segments.iter();
        all.find(|of| of.versions.newest <= state.calendar.horizon && !is_awaited(of))
    })
}
