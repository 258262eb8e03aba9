//! The batches that a retention has retracted. The ledger does not list them, so their records are read.

use skyweave_error::Result;
use skyweave_ledger::{Aged, Catalog, Record, State, Version};

use super::Keys;
use super::reading::lacking;

impl Keys {
    /// The next `count` records after `version`, filed or not, or all if there are fewer.
    pub(crate) async fn next_records(
        &self,
        state: &State,
        catalog: &Catalog,
        version: Version,
        count: usize,
    ) -> Result<Vec<Record>> {
        let mut records = self.records_after(state, catalog, version, count).await?;
        let unfiled = catalog.unfiled_records().skip_while(|of| of.batch.version <= version);
        records.extend(unfiled.take(count - records.len()).cloned());
        Ok(records)
    }

    /// The batches `after` some version that had been retracted for their age `by` another, each with the
    /// version that did it. This stops at the end of the first such version that brings them to over `most`.
    pub(crate) async fn lapsed(
        &self,
        state: &State,
        catalog: &Catalog,
        (mut after, by): (Version, Version),
        most: usize,
    ) -> Result<Vec<(Version, Record)>> {
        let (last, mut found) = (catalog.retention.last_retracted_by(by), Vec::new());
        while after < last {
            let records = self.next_records(state, catalog, after, Aged::MOST_BATCHES).await?;
            after = records.last().ok_or_else(lacking)?.batch.version;
            for record in records.into_iter().take_while(|of| of.batch.version <= last) {
                let at =
                    catalog.retention.retraction_of(record.batch.version).ok_or_else(lacking)?;
                if found.len() > most && found.last().is_some_and(|(earlier, _)| *earlier < at) {
                    return Ok(found);
                }
                if !catalog.retracted.contains_key(&record.batch.version) {
                    found.push((at, record));
                }
            }
        }
        Ok(found)
    }
}
