//! The tables that a query may read, described once for both TAP_SCHEMA and VOSI.

use std::sync::Arc;

use arrow::datatypes::Field;
use skyweave_error::Result;
use skyweave_formats::spelt_schema;
use skyweave_formats::votable::Declaration;
use skyweave_ledger::Layout;
use skyweave_protocol::CatalogSummary;

use super::identifiers::written;
use super::tap_schema;
use crate::Caller;

/// The names of the schemas, and what they hold. `default` is VODataService's word for none.
pub(super) const SCHEMAS: [(&str, &str); 2] = [
    ("default", "The catalogs and saved results."),
    (tap_schema::NAME, "The descriptions of this service's tables."),
];

/// Names are as a query must write them.
#[derive(Clone)]
pub(super) struct Table {
    pub(super) schema: &'static str,
    pub(super) name: String,
    pub(super) description: String,
    pub(super) rows: Option<u64>,
    pub(super) layout: Arc<Layout>,
}

pub(super) struct Column {
    pub(super) name: String,
    pub(super) declaration: Declaration,
    pub(super) description: Option<String>,
    pub(super) unit: Option<String>,
    pub(super) ucd: Option<String>,
    pub(super) utype: Option<String>,
    pub(super) is_indexed: bool,
}

pub(super) async fn all(caller: &Caller) -> Result<Vec<Table>> {
    let catalogs = caller.gateway().catalogs().await?;
    Ok(catalogs.iter().map(Table::of_catalog).chain(tap_schema::tables()).collect())
}

impl Table {
    fn of_catalog(CatalogSummary { name, layout, rows, .. }: &CatalogSummary) -> Self {
        let kind = if layout.is_saved() { "saved result" } else { "catalog" };
        let description = format!("A {kind} of {rows} rows.");
        let (rows, layout) = (Some(*rows), layout.clone());
        Self { schema: SCHEMAS[0].0, name: written(name), description, rows, layout }
    }

    /// Its columns, each described only when it is wanted, for a service may have millions.
    pub(super) fn columns(&self) -> impl Iterator<Item = Column> + use<> {
        let layout = self.layout.clone();
        let schema = spelt_schema(&layout.schema);
        (0..schema.fields().len()).map(move |place| {
            let mut column = Column::new(schema.field(place));
            // These UCDs are how TOPCAT finds the positions for its own examples.
            if place == layout.id {
                column.ucd.get_or_insert_with(|| "meta.id;meta.main".into());
            }
            for (role, ucd) in [(layout.ra, "pos.eq.ra"), (layout.dec, "pos.eq.dec")] {
                if place == role {
                    column.ucd = Some(format!("{ucd};meta.main"));
                    (column.unit, column.is_indexed) = (Some("deg".into()), true);
                }
            }
            column
        })
    }

    pub(super) fn is_standard(&self) -> bool {
        self.schema == tap_schema::NAME
    }
}

impl Column {
    fn new(field: &Field) -> Self {
        let [description, unit, ucd, utype] =
            ["description", "unit", "ucd", "utype"].map(|key| field.metadata().get(key).cloned());
        let (name, declaration) = (written(field.name()), Declaration::of(field));
        Self { name, declaration, description, unit, ucd, utype, is_indexed: false }
    }
}
