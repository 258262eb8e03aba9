//! Refusing rows that a catalog has already, for a sender who gave them no key of its own.
//!
//! Such a sender makes the key from the rows, whatever their order. So the ledger stores only one
//! of any number of such runs, even if they race, and the checks here only have to say so. They
//! also find rows that came in the same order under some other key.

use std::collections::hash_map::{Entry, HashMap};
use std::sync::Arc;

use skyweave_batch::Run;
use skyweave_error::{Error, Result};
use skyweave_ledger::{Batch, Catalog, Fingerprint, Layout, Record, State};
use skyweave_protocol::Ingest;

use super::Writer;

/// Refuses a run whose key was used before it began, which takes no look at its rows.
pub(super) fn check_key(state: &State, ingest: &Ingest) -> Result<()> {
    let Some(catalog) = state.catalogs.get(&ingest.catalog).filter(|_| ingest.must_be_new) else {
        return Ok(());
    };
    // A later version may be the work of this very run, in an attempt whose answer was lost.
    let earlier = catalog.batch(&ingest.key)?.filter(|batch| batch.version <= ingest.as_of);
    earlier.map_or(Ok(()), |batch| check_retracted(catalog, &ingest.key, batch))
}

impl Writer {
    /// Refuses a run whose rows are those of a batch with another key. They were `sent` with `layout`.
    ///
    /// A fingerprint depends on the columns that it was taken with. So for a batch that was stored
    /// with other columns, the rows are hashed again as those, if their `runs` have been kept.
    pub(super) async fn check_rows_are_new(
        &self,
        ingest: &Ingest,
        (sent, layout): (Fingerprint, &Arc<Layout>),
        runs: &[Run],
    ) -> Result<()> {
        if !ingest.must_be_new {
            return Ok(());
        }
        let (state, Ingest { catalog, key, replaces, .. }) =
            (self.view.latest().await?, ingest.clone());
        let Some(catalog) = state.catalogs.get(&catalog).cloned() else { return Ok(()) };
        let (layout, runs) = (layout.clone(), runs.to_vec());
        let sent_as = move |theirs: &Arc<Layout>| -> Result<Option<Fingerprint>> {
            match &runs[..] {
                _ if *theirs == layout => Ok(Some(sent)),
                [] => Ok(None),
                runs => runs.iter().map(|run| run.fingerprint_as(theirs)).sum(),
            }
        };
        let mut filed = Vec::new();
        if catalog.filed.files().next().is_some() {
            let _lease = self.view.roster.lease(&state);
            let layouts = Vec::from_iter(catalog.shapes.layouts(&catalog.layout).cloned());
            let sent_as = sent_as.clone();
            let hash = move || layouts.iter().filter_map(|of| sent_as(of).transpose()).collect();
            let fingerprints: Vec<_> = self.view.workers.blocking(hash).await?;
            filed = self.view.keys.shown_with(&state, &catalog, &fingerprints).await?;
        }
        let search = move || {
            let mut by_shape = HashMap::<_, Option<Fingerprint>>::new();
            for Record { key: other, batch, .. } in filed.iter().chain(catalog.unfiled_records()) {
                let is_replaced = || replaces.iter().any(|replaced| **other == **replaced);
                if batch.fingerprint.rows != sent.rows || **other == *key || is_replaced() {
                    continue;
                }
                let shape = batch.shapes.first().copied().unwrap_or_default();
                let comparable = match by_shape.entry(shape) {
                    Entry::Occupied(known) => *known.get(),
                    Entry::Vacant(new) => *new.insert(sent_as(catalog.layout_of(shape))?),
                };
                if comparable == Some(batch.fingerprint) {
                    check_retracted(&catalog, other, batch)?;
                }
            }
            Ok(())
        };
        self.view.workers.blocking(search).await
    }
}

/// Succeeds if `batch`, which has the rows that are being sent, is no longer in `catalog`.
fn check_retracted(catalog: &Catalog, key: &str, batch: &Batch) -> Result<()> {
    if catalog.is_retracted(batch.version) {
        return Ok(());
    }
    Err(Error::conflict(format!(
        "nothing was added, for catalog '{}' has had these rows since version {}, with the key '{key}'; \
         to store them a second time, give them a new key",
        catalog.name, batch.version
    )))
}
