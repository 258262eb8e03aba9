//! Which segments to rewrite for the sake of their hidden rows, and what any rewrite does about those.

use std::collections::{BTreeMap, BTreeSet};

use skyweave_batch::Sifting;
use skyweave_ledger::{Catalog, Owner, OwnerId, Segment, State, Tombstones, Version};
use skyweave_store::SegmentId;

use super::ToPurge;

/// Each read of a segment goes through its tombstones. It is sifted once there is one for so many
/// rows, unless they are so few that this takes only microseconds.
const ROWS_PER_TOMBSTONE: u64 = 4;
const FEWEST_TOMBSTONES: u64 = 1024;

/// The segments that may have hidden rows which have expired, or that have many tombstones over them.
/// If a batch of one catalog is `waiting` for this, they are only that catalog's, and only the latter.
pub(in crate::upkeep::steward) fn to_sift(state: &State, waiting: Option<OwnerId>) -> ToPurge {
    let mut due = ToPurge::new();
    let horizon = if waiting.is_some() { Version(0) } else { state.calendar.horizon };
    for catalog in state.catalogs.iter().filter(|of| waiting.is_none_or(|id| id == of.id())) {
        let Some(all) = state.catalogs.tombstones_at(catalog, state.version()) else { continue };
        let cells = BTreeSet::from_iter(all.segments.cut().map(|segment| segment.cell));
        let near = cells.into_iter().flat_map(|cell| catalog.segments.cut_overlapping(cell));
        for segment in near.filter(|of| of.sifted.gone_by.is_none() && is_due(of, &all, horizon)) {
            due.insert(segment.id, (catalog.id(), segment.cell));
        }
    }
    due
}

fn is_due(segment: &Segment, all: &Tombstones, horizon: Version) -> bool {
    let flushed = all.flushed_in(segment.cell);
    let over = flushed.over(segment, None);
    let count: u64 = over.iter().map(|of| u64::from(of.rows())).sum();
    let expired = segment.hiding_versions(flushed.through.min(horizon));
    count >= FEWEST_TOMBSTONES.max(u64::from(segment.rows()) / ROWS_PER_TOMBSTONE)
        || over.iter().any(|of| expired.is_some_and(|it| it.shared_with(of.versions).is_some()))
}

/// What a rewrite of the `old` segments of one cell does about hidden rows, if their catalog has any.
/// It takes a name from `names` for each segment that it makes.
pub(super) fn sifting(
    state: &State,
    owner: Owner<'_>,
    old: &[&Segment],
    names: impl Iterator<Item = SegmentId>,
) -> Option<Sifting> {
    let flushed =
        state.catalogs.tombstones_at(owner.catalog?, state.version())?.flushed_in(old[0].cell);
    let over = old.iter().flat_map(|segment| flushed.over(segment, None));
    let tombstones =
        BTreeMap::from_iter(over.map(|of| (of.id, of))).into_values().cloned().collect();
    let (through, horizon) = (flushed.through, state.calendar.horizon);
    Some(Sifting { tombstones, through, horizon, apart: names.collect() })
}

/// Whether only old versions read `segment`, so that it is best merged with others of that kind. If it
/// has tombstones, they are those of the catalog that is `hidden` by them.
pub(super) fn is_of_the_past(segment: &Segment, hidden: Option<&Catalog>) -> bool {
    let is_spent = |catalog: &Catalog| {
        let mut near = catalog.segments.cut_overlapping(segment.cell);
        !near.any(|of| of.sifted.gone_by.is_none() && of.may_be_hidden_by(segment))
    };
    segment.sifted.gone_by.is_some() || hidden.is_some_and(is_spent)
}
