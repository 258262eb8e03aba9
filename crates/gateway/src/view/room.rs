//! Bounding the records and retractions that every gateway keeps in memory.

use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::{Catalog, Load, State};

use super::View;

/// A retraction is packed into about a quarter of this. The rest is for writing a checkpoint.
pub(crate) const BYTES_PER_RETRACTION: usize = 64;

pub(crate) fn retractions(state: &State) -> usize {
    state.catalogs.kept().map(|catalog| catalog.retracted.len()).sum()
}

pub(crate) fn unfiled_bytes(state: &State) -> usize {
    state.catalogs.kept().map(Catalog::unfiled_bytes).sum()
}

impl View {
    /// Succeeds if there is room for the record of another batch or part.
    pub(crate) fn check_room_for_record(&self) -> Result<()> {
        let (most, state) = (self.settings.limits.most_record_bytes(), self.roster.ledger.known());
        let loads = state.catalogs.loads().filter_map(|(name, key)| state.catalogs.load(name, key));
        let of_parts: usize = loads.map(Load::bytes_of_parts).sum();
        if of_parts + unfiled_bytes(&state) < most {
            return Ok(());
        }
        if of_parts >= most / 2 {
            return Err(invalid!(
                "the parts of unfinished loads take over {} MiB on every gateway; finish or retract \
                 some of those loads, or give the gateways more --working-memory",
                of_parts >> 20
            ));
        }
        metrics::counter!("skyweave_overloads_total").increment(1);
        Err(Error::overloaded(
            "too many records of batches are waiting to be moved to the nodes; try again",
        ))
    }

    /// Succeeds if there is room for `count` more retractions. Unlike records, they are never filed.
    pub(crate) fn check_room_for_retractions(&self, state: &State, count: usize) -> Result<()> {
        let most = self.settings.limits.most_record_bytes() / BYTES_PER_RETRACTION;
        if count == 0 || retractions(state) + count <= most {
            return Ok(());
        }
        Err(invalid!(
            "all catalogs together may have {most} retracted or replaced batches; give the gateways \
             more --working-memory, or have a catalog that has many dropped, and its versions expired"
        ))
    }
}
