//! `skyweave export`: a catalog as a HATS collection, or as one file.

use std::path::PathBuf;

use skyweave_client::Radius;
use skyweave_error::Result;

use crate::arguments::{At, StoreOptions, values};
use crate::{signals, terminal};

const EXAMPLES: &str = "\
Examples:
  skyweave export optical optical_hats --store sky --margin 5
  skyweave export optical optical.parquet --store sky";

/// Write one version of a catalog as a HATS collection for LSDB, or as one file
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Export {
    /// The catalog
    catalog: String,
    /// A new folder for the collection, or a file whose extension names its format
    path: PathBuf,
    /// The width of the collection's margin, in arcseconds or with a unit. LSDB matches no farther [default: 10]
    #[arg(long, value_parser = values::radius, allow_hyphen_values = true)]
    margin: Option<Radius>,
    /// Split a partition that has more rows [default: 1000000]
    #[arg(long, value_name = "ROWS")]
    #[arg(value_parser = clap::value_parser!(u64).range(1..))]
    rows_per_partition: Option<u64>,
    /// Export the catalog as it was at this version, or at a time such as 2027-01-10T06:30, which is UTC unless it has a zone
    #[arg(long, value_name = "VERSION|TIME")]
    at: Option<At>,
    #[command(flatten)]
    store: StoreOptions,
}

impl Export {
    pub(crate) fn run(self) -> Result<()> {
        let Self { catalog, path, margin, rows_per_partition, at, store } = self;
        let (sky, watch) = (store.open()?, store.watch());
        let at = At::if_given(at, &sky, &watch)?;
        let export = skyweave_client::Export { catalog, path, at, margin, rows_per_partition };
        // An interrupted export must live to take away what it had written.
        signals::defer();
        let (version, rows) = sky.export(&export, watch.call_with_bar("exporting"))?;
        let (rows, path) = (terminal::rows(rows), export.path.display());
        watch.summarize(format_args!("wrote {rows} to {path} at version {version}"));
        Ok(())
    }
}
