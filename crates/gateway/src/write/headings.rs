//! Bounding the memory that the columns of all catalogs take, for every gateway keeps them all.
//!
//! Gateways refuse a new catalog before they propose it. The ledger takes whatever it is given, so
//! a cluster that has more than this already still starts, answers, and takes batches.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::{Commit, Layout, Publish, Shapes, Target};

use super::Writer;

/// Enough for 30,000 ordinary catalogs and saved results.
const MOST_BYTES: usize = 256 << 20;

/// A catalog whose columns take more than [`ORDINARY_BYTES`] may only fill this much of it, so that
/// a few hundred of those cannot shut out everybody's saved results.
const MOST_BYTES_WITH_A_WIDE_ONE: usize = 192 << 20;
const ORDINARY_BYTES: usize = 64 << 10;

/// Unfinished loads have a limit of their own, so that a full cluster can still add to its catalogs.
const MOST_BYTES_OF_LOADS: usize = 128 << 20;

/// What a catalog takes besides its columns.
const BYTES_PER_CATALOG: usize = 4 << 10;

/// Room for the columns of a catalog that is being proposed, until this is dropped.
pub(super) struct HeadingRoom {
    proposed_bytes: Arc<AtomicUsize>,
    bytes: usize,
}

impl Drop for HeadingRoom {
    fn drop(&mut self) {
        self.proposed_bytes.fetch_sub(self.bytes, SeqCst);
    }
}

impl Writer {
    /// Room for the catalog or the load that `commit` would begin, or the columns that it would change.
    pub(super) fn room_for_heading(
        &self,
        entry: &Publish,
        commit: &Commit,
    ) -> Result<Option<HeadingRoom>> {
        let (Publish { catalog: name, target, .. }, Commit { key, part, fit, .. }) =
            (entry, commit);
        let amendments = fit.iter().flat_map(|fit| fit.load.iter().chain(&fit.catalog));
        let amended: usize = amendments.flat_map(|of| of.layout.as_deref()).map(bytes_of).sum();
        let bytes = match (target, part) {
            (Target::Like(layout), _) => bytes_of(layout),
            (Target::Existing(..), None) if amended == 0 => return Ok(None),
            // In a checkpoint, and in every gateway that reads one, a load has its own copy.
            (Target::Existing(..), _) => self
                .view
                .roster
                .ledger
                .known()
                .catalogs
                .get(name)
                .map_or(0, |of| bytes_of(&of.layout)),
        }
        .max(amended);
        let room = HeadingRoom { proposed_bytes: self.proposed_heading_bytes.clone(), bytes };
        // In this order, one that is committed meanwhile may be counted twice, but is never missed.
        let proposed = room.proposed_bytes.fetch_add(bytes, SeqCst) + bytes;
        let catalogs = self.view.roster.ledger.known().catalogs;
        let is_new = amended > 0 || catalogs.get(name).is_none();
        let is_load = part.is_some_and(|of| of.count > 1);
        if (amended == 0 && catalogs.load(name, key).is_some()) || !(is_new || is_load) {
            return Ok(None);
        }
        // What is still being proposed may come to nothing, or be the very same catalog.
        let check = |kept: usize, most: usize, what: &str, remedy: &str| {
            let problem = || {
                format!(
                    "with '{name}', the columns of all {what} would take over {} MiB on every gateway",
                    most >> 20
                )
            };
            if kept + bytes > most {
                return Err(invalid!("{}; {remedy}", problem()));
            }
            if kept + proposed > most {
                return Err(Error::overloaded(format!("{}; try again", problem())));
            }
            Ok(())
        };
        let loads = catalogs.loads().filter_map(|(name, key)| catalogs.load(name, key));
        let of_loads = loads.map(|load| bytes_of_all(&load.shapes, &load.layout)).sum();
        if is_load {
            let remedy = "finish some of those loads, or have them retracted";
            check(of_loads, MOST_BYTES_OF_LOADS, "unfinished loads", remedy)?;
        }
        if is_new {
            let of_catalogs: usize =
                catalogs.kept().map(|of| bytes_of_all(&of.shapes, &of.layout)).sum();
            let most = if bytes > ORDINARY_BYTES { MOST_BYTES_WITH_A_WIDE_ONE } else { MOST_BYTES };
            let remedy = "have some catalogs or saved results dropped, and their versions expired";
            check(of_catalogs + of_loads, most, "catalogs", remedy)?;
        }
        Ok(Some(room))
    }
}

fn bytes_of(layout: &Layout) -> usize {
    BYTES_PER_CATALOG + layout.schema.fields().size()
}

fn bytes_of_all(shapes: &Shapes, latest: &Arc<Layout>) -> usize {
    shapes.layouts(latest).map(|layout| bytes_of(layout)).sum()
}
