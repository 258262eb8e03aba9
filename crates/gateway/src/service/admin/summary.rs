//! What a catalog comes to at the latest version.

use skyweave_ledger::{Catalog, Catalogs, State};
use skyweave_protocol::{CatalogSummary, Recipient};

pub(crate) fn summarise(catalog: &Catalog, all: &Catalogs) -> CatalogSummary {
    let mut cells: Vec<_> = catalog.segments.cut().map(|segment| segment.cell).collect();
    cells.dedup();
    CatalogSummary {
        name: catalog.name.clone(),
        layout: catalog.layout.clone(),
        created: catalog.created,
        version: catalog.newest_shown(),
        batches: catalog
            .totals()
            .batches
            .saturating_sub(catalog.retracted.len() as u64 + catalog.retention.lapsed().batches),
        rows: shown_rows(catalog),
        margin_rows: catalog.segments.iter().map(|segment| u64::from(segment.margin_rows)).sum(),
        cells: cells.len() as u64,
        bytes: catalog.as_owner().counted_bytes().0,
        ownership: all.ownership(&catalog.name).unwrap_or_default(),
        retention_days: catalog.retention.days(),
    }
}

pub(crate) fn shown_rows(catalog: &Catalog) -> u64 {
    catalog.rows_shown(catalog.totals(), catalog.last_changed())
}

pub(crate) fn as_recipient(state: &State, catalog: &Catalog, most_keys: u16) -> Recipient {
    let latest = catalog.unfiled_records().rev();
    let shown = latest.filter(|record| !catalog.is_retracted(record.batch.version));
    let (mut latest_keys, mut sketches) = (Vec::new(), Vec::new());
    for record in shown.take(most_keys.into()) {
        latest_keys.push(record.key.to_string());
        let sketch = state.sketch_of(catalog, record.batch.version);
        sketches.extend(sketch.map(|sketch| (record.key.to_string(), sketch)));
    }
    let (version, layout) = (state.version(), catalog.layout.clone());
    Recipient { version, created: catalog.created, layout, latest_keys, sketches }
}
