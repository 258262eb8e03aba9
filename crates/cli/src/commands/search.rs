//! `skyweave search`: the rows of one catalog.

use std::path::PathBuf;

use skyweave_client::{Condition, Query};
use skyweave_error::Result;

use crate::arguments::{At, OutputOptions, RegionOptions, Searched, StoreOptions};

const EXAMPLES: &str = "\
Example:
  skyweave search optical --store sky --cone 266.4,-28.9,0.1 --where 'mag < 20' -o bright.csv";

/// Get the rows of a catalog, or of a region of it
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Search {
    /// The name of a stored catalog, or the folder or address of a HATS catalog
    catalog: PathBuf,
    /// Only these columns
    #[arg(long, value_name = "A,B,...", value_delimiter = ',')]
    columns: Vec<String>,
    /// Only the rows that meet this condition, such as 'mag < 20'
    #[arg(long = "where", value_name = "SQL", allow_hyphen_values = true)]
    conditions: Vec<String>,
    /// Only the rows of the batch that has this key, even if it has been retracted since
    #[arg(long, value_name = "KEY")]
    batch: Option<String>,
    /// Ask the store as it was at this version, or at a time such as 2027-01-10T06:30, which is UTC unless it has a zone
    #[arg(long, value_name = "VERSION|TIME")]
    at: Option<At>,
    #[command(flatten)]
    region: RegionOptions,
    #[command(flatten)]
    store: StoreOptions,
    #[command(flatten)]
    output: OutputOptions,
}

impl Search {
    pub(crate) fn run(self) -> Result<()> {
        let watch = self.store.watch();
        let region = self.region.for_engine()?;
        let searched = Searched::open(&self.catalog, (&self.store, &self.output), &watch)?;
        let conditions = self.conditions.into_iter().map(|sql| Condition { sql, side: None });
        let query = Query {
            region,
            columns: self.columns,
            conditions: conditions.collect(),
            batch: self.batch,
            ..Query::search(searched.source.clone())
        };
        let sky = &searched.sky;
        let query = Query { at: At::if_given(self.at, sky, &watch)?, ..query };
        let answer = sky.query(query, searched.uploads.clone(), watch.call())?;
        let version = answer.version();
        let done = self.output.deliver(answer, "searching", &watch)?;
        match searched.uploads.is_empty() {
            true => watch.summarize(format_args!("{done} at version {version}")),
            false => watch.summarize(format_args!("{done}")),
        }
        Ok(())
    }
}
