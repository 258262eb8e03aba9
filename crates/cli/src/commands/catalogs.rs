//! `skyweave catalogs`: what a store holds.

use indicatif::HumanCount;
use serde_json::{Value, json};
use skyweave_client::CatalogSummary;
use skyweave_error::Result;

use crate::arguments::StoreOptions;
use crate::terminal;

const EXAMPLES: &str = "\
MARGINS is how many rows are copied into the margins of cells, as a share of the rows.
A saved result has none, and says so there.

Example:
  skyweave catalogs --store sky";

/// List the catalogs of a store
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Catalogs {
    /// Print a JSON array instead of a table
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    store: StoreOptions,
}

impl Catalogs {
    pub(crate) fn run(self) -> Result<()> {
        let catalogs = self.store.open()?.catalogs(self.store.watch().call())?;
        if self.json {
            return terminal::print(catalogs.iter().map(to_json).collect::<Value>());
        }
        let heading = ["NAME", "ROWS", "BATCHES", "CELLS", "MARGINS", "COLUMNS"].map(String::from);
        let lines: Vec<_> = [heading].into_iter().chain(catalogs.iter().map(to_line)).collect();
        let [a, b, c, d, e] = std::array::from_fn(|column| {
            lines.iter().map(|line| line[column].chars().count()).max().unwrap_or(0)
        });
        lines.iter().try_for_each(|[name, rows, batches, cells, margins, columns]| {
            terminal::print(format_args!(
                "{name:a$}  {rows:>b$}  {batches:>c$}  {cells:>d$}  {margins:>e$}  {columns}"
            ))
        })
    }
}

fn margin_percent(catalog: &CatalogSummary) -> f64 {
    100.0 * catalog.margin_rows as f64 / catalog.rows.max(1) as f64
}

fn to_line(catalog: &CatalogSummary) -> [String; 6] {
    let [rows, batches, cells] =
        [catalog.rows, catalog.batches, catalog.cells].map(|count| HumanCount(count).to_string());
    let margins = if catalog.layout.is_saved() {
        "saved".into()
    } else {
        format!("{:.2}%", margin_percent(catalog))
    };
    [
        catalog.name.clone(),
        rows,
        batches,
        cells,
        margins,
        terminal::inert(&catalog.layout.column_names()),
    ]
}

fn to_json(catalog: &CatalogSummary) -> Value {
    let [id, ra, dec] = catalog.layout.role_names().map_or([None; 3], |names| names.map(Some));
    let columns = (catalog.layout.schema.fields().iter())
        .map(|field| json!({"name": field.name(), "type": field.data_type().to_string()}));
    let grants = catalog.ownership.grants.iter().map(|(user, grant)| (user, grant.name()));
    json!({
        "name": catalog.name,
        "saved": catalog.layout.is_saved(),
        "version": catalog.version.0,
        "rows": catalog.rows,
        "batches": catalog.batches,
        "cells": catalog.cells,
        "bytes": catalog.bytes,
        "owner": catalog.ownership.owner,
        "shared_with": grants.collect::<Value>(),
        "retention_days": catalog.retention_days,
        "margin_arcsec": catalog.layout.margin.angle().arcsec(),
        "margin_rows": catalog.margin_rows,
        "margin_percent": margin_percent(catalog),
        "id": id,
        "ra": ra,
        "dec": dec,
        "columns": columns.collect::<Value>(),
    })
}
