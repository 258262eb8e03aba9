//! Bounding the memory that the columns of all catalogs take, for every gateway keeps them all.
//!
//! Gateways refuse a new catalog before they propose it. The ledger takes whatever it is given, so
//! a cluster that has more than this already still starts, answers, and takes batches.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use skyweave_error::{Result, invalid};
use skyweave_ledger::{Catalogs, Commit, Layout, Target};

use super::Gateway;

/// Enough for 30,000 ordinary catalogs and saved results.
const MOST_BYTES: usize = 256 << 20;

/// A catalog whose columns take more than [`ORDINARY_BYTES`] may only fill this much of it, so that
/// a few hundred of those cannot shut out everybody's saved results.
const MOST_BYTES_WITH_A_WIDE_ONE: usize = 192 << 20;
const ORDINARY_BYTES: usize = 64 << 10;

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

impl Gateway {
    /// Room for the catalog or the load that `commit` would begin, if it would begin one.
    pub(super) fn room_for_heading(&self, commit: &Commit) -> Result<Option<HeadingRoom>> {
        let Commit { catalog: name, key, target: Target::Like(layout), .. } = commit else {
            return Ok(None);
        };
        let bytes = bytes_of(layout);
        let room = HeadingRoom { proposed_bytes: self.proposed_heading_bytes.clone(), bytes };
        // In this order, one that is committed meanwhile may be counted twice, but is never missed.
        let proposed = room.proposed_bytes.fetch_add(bytes, SeqCst) + bytes;
        let catalogs = self.roster.ledger.known().catalogs;
        if catalogs.get(name).is_some() || catalogs.load(name, key).is_some() {
            return Ok(None);
        }
        let most = if bytes > ORDINARY_BYTES { MOST_BYTES_WITH_A_WIDE_ONE } else { MOST_BYTES };
        if proposed + kept_bytes(&catalogs) > most {
            return Err(invalid!(
                "with '{name}', the columns of all catalogs would take over {} MiB on every gateway; \
                 have some catalogs or saved results dropped, and their versions expired",
                most >> 20
            ));
        }
        Ok(Some(room))
    }
}

fn kept_bytes(catalogs: &Catalogs) -> usize {
    let loads = catalogs.loads().filter_map(|(name, key)| Some(&catalogs.load(name, key)?.layout));
    catalogs.kept().map(|catalog| &catalog.layout).chain(loads).map(|of| bytes_of(of)).sum()
}

fn bytes_of(layout: &Layout) -> usize {
    BYTES_PER_CATALOG + layout.schema.fields().size()
}
