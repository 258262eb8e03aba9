//! The tables that a query may read, described once for both TAP_SCHEMA and VOSI.

use arrow::datatypes::{Field, Schema};
use skyweave_error::Result;
use skyweave_formats::votable::Declaration;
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
pub(super) struct Table {
    pub(super) schema: &'static str,
    pub(super) name: String,
    pub(super) description: String,
    pub(super) rows: Option<u64>,
    pub(super) columns: Vec<Column>,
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
        let mut columns = Column::all(&layout.schema);
        if !layout.is_saved() {
            // These UCDs are how TOPCAT finds the positions for its own examples.
            columns[layout.id].ucd.get_or_insert_with(|| "meta.id;meta.main".into());
            for (role, ucd) in [(layout.ra, "pos.eq.ra"), (layout.dec, "pos.eq.dec")] {
                columns[role].ucd = Some(format!("{ucd};meta.main"));
                (columns[role].unit, columns[role].is_indexed) = (Some("deg".into()), true);
            }
        }
        let kind = if layout.is_saved() { "saved result" } else { "catalog" };
        let description = format!("A {kind} of {rows} rows.");
        Self { schema: SCHEMAS[0].0, name: written(name), description, rows: Some(*rows), columns }
    }

    pub(super) fn is_standard(&self) -> bool {
        self.schema == tap_schema::NAME
    }
}

impl Column {
    pub(super) fn all(schema: &Schema) -> Vec<Self> {
        schema.fields().iter().map(|field| Self::new(field)).collect()
    }

    fn new(field: &Field) -> Self {
        let [description, unit, ucd, utype] =
            ["description", "unit", "ucd", "utype"].map(|key| field.metadata().get(key).cloned());
        let (name, declaration) = (written(field.name()), Declaration::of(field));
        Self { name, declaration, description, unit, ucd, utype, is_indexed: false }
    }
}
