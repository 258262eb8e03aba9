//! `skyweave withdraw`: taking rows out of a catalog by their ids.

use std::path::{Path, PathBuf};

use skyweave_batch::names_an_id;
use skyweave_client::{Call, Condition, Opening, Query, RowIds, Sky, Source, Table, open_table};
use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::Layout;

use super::change::Options;
use crate::signals;
use crate::watch::Watch;

const EXAMPLES: &str = "\
If any of the ids has no row, nothing is withdrawn, and the command fails with exit code 3.

Examples:
  skyweave withdraw sources 17 912 --key ticket-88 --store sky
  skyweave withdraw sources --ids-from artefacts.parquet --key ticket-89 --store sky";

/// Take the rows that have some ids out of a catalog. Older versions keep them
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Withdraw {
    /// The catalog
    catalog: String,
    /// The ids
    #[arg(allow_negative_numbers = true, required_unless_present = "ids_from")]
    ids: Vec<String>,
    /// Take the ids from a table: from its only column, or else from the one named like the catalog's ids
    #[arg(long, value_name = "FILE", conflicts_with = "ids")]
    ids_from: Option<PathBuf>,
    /// A name for the withdrawal. Sending the same ids with the same key again changes nothing
    #[arg(long)]
    key: Option<String>,
    #[command(flatten)]
    options: Options,
}

impl Withdraw {
    pub(crate) fn run(self) -> Result<()> {
        let Self { catalog, ids, ids_from, key, options } = self;
        let (sky, watch) = (options.store.open()?, options.store.watch());
        let ids = match ids_from {
            Some(path) => {
                let layout = sky.layout_to_join(&catalog, watch.call())?;
                let id = layout.as_ref().and_then(|layout| layout.role_names()).map(|[id, ..]| id);
                let table = ids_in(&path, id, watch.call())?;
                if let Some(layout) = &layout
                    && let Some(first) = doubtful_header(&table, layout)
                    && may_be_an_id(&first, &sky, (&catalog, layout), &watch)?
                {
                    return Err(invalid!(
                        "{} must begin with the name of its column, but '{first}' may be an id; put a line with '{}' above it",
                        path.display(),
                        id.unwrap_or_default()
                    ));
                }
                table
            }
            None => RowIds::Text(ids).into_table()?,
        };
        // An interrupted withdrawal must live to say which key would settle it.
        signals::defer();
        let version = sky.withdraw(&catalog, ids, key, watch.call())?;
        options.report(&format!("those rows are out of '{catalog}' from version"), version)
    }
}

/// The ids in the table at `path`, for a catalog that has its own in the column `id`.
fn ids_in(path: &Path, id: Option<&str>, call: Call) -> Result<Table> {
    let table = open_table(path, Opening { is_list: true, ..Opening::default() }, call)?;
    let schema = table.schema();
    match id.filter(|id| schema.index_of(id).is_ok()) {
        Some(id) => table.select(&[id]),
        None if schema.fields().len() == 1 || id.is_none() => Ok(table),
        None => Err(invalid!(
            "{} has no column '{}'; give a table that has that, or only one column",
            path.display(),
            id.unwrap_or_default()
        )),
    }
}

/// The first line of a text `table` of ids, unless that is the name that the catalog has for them.
fn doubtful_header(table: &Table, layout: &Layout) -> Option<String> {
    let (schema, [id, ..]) = (table.schema(), layout.role_names()?);
    let header = schema.fields().first()?.name();
    (table.has_guessed_types() && header != id).then(|| header.clone())
}

/// Whether a row of `catalog` has `word` for its id, as far as this caller can see.
fn may_be_an_id(
    word: &str,
    sky: &Sky,
    (catalog, layout): (&str, &Layout),
    watch: &Watch,
) -> Result<bool> {
    let id = layout.schema.field(layout.id);
    if !id.data_type().is_string() {
        return Ok(word.parse::<i128>().is_ok());
    }
    let sql = format!("\"{}\" = '{}'", id.name().replace('"', "\"\""), word.replace('\'', "''"));
    let search = Query {
        conditions: vec![Condition { sql, side: None }],
        ..Query::search(Source::Catalog(catalog.into()))
    };
    match sky.query(search, Vec::new(), watch.call()).and_then(|rows| rows.count(watch.call())) {
        Err(Error::Denied(_) | Error::NotFound(_)) => Ok(!names_an_id(word)),
        rows => Ok(rows? > 0),
    }
}
