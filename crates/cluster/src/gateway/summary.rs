//! What a catalog comes to at the latest version.

use skyweave_ledger::{Batch, Catalog};
use skyweave_protocol::CatalogSummary;

pub(super) fn summarise(catalog: &Catalog) -> CatalogSummary {
    let mut cells: Vec<_> = catalog.segments.cut().map(|segment| segment.cell).collect();
    cells.dedup();
    CatalogSummary {
        name: catalog.name.clone(),
        layout: catalog.layout.clone(),
        created: catalog.created,
        version: shown_batches(catalog).map(|batch| batch.version).max().unwrap_or(catalog.created),
        batches: shown_batches(catalog).count() as u64,
        rows: shown_rows(catalog),
        margin_rows: catalog.segments.iter().map(|segment| u64::from(segment.margin_rows)).sum(),
        cells: cells.len() as u64,
    }
}

pub(super) fn shown_rows(catalog: &Catalog) -> u64 {
    shown_batches(catalog).map(|batch| batch.fingerprint.rows).sum()
}

fn shown_batches(catalog: &Catalog) -> impl Iterator<Item = &Batch> {
    catalog.batches.values().filter(|batch| !catalog.retracted.contains_key(&batch.version))
}
