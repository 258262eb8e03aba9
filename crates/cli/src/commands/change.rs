//! `skyweave retract`, `drop` and `expire`: taking data away.

use serde_json::json;
use skyweave_client::Version;
use skyweave_error::Result;

use crate::arguments::StoreOptions;
use crate::terminal;

/// Take a batch out of a catalog. Older versions keep it, and its key stays used
#[derive(clap::Args)]
#[command(after_help = "Example:\n  skyweave retract detections visit-42 --store sky")]
pub(crate) struct Retract {
    /// The catalog
    catalog: String,
    /// The batch's key, or that of an unfinished bulk load
    key: String,
    #[command(flatten)]
    options: Options,
}

/// Drop a catalog. Older versions keep it, so its space is freed when they expire
#[derive(clap::Args)]
#[command(after_help = "Example:\n  skyweave drop detections --store sky")]
pub(crate) struct Drop {
    /// The catalog
    catalog: String,
    #[command(flatten)]
    options: Options,
}

/// Forget old versions now and for good, and free what only they need
#[derive(clap::Args)]
#[command(after_help = "Example:\n  skyweave expire --before 1200 --store sky")]
pub(crate) struct Expire {
    /// The oldest version to keep
    #[arg(long, value_name = "VERSION")]
    before: u64,
    #[command(flatten)]
    options: Options,
}

#[derive(clap::Args)]
pub(super) struct Options {
    /// Print the version as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    pub(super) store: StoreOptions,
}

impl Retract {
    pub(crate) fn run(self) -> Result<()> {
        let (Self { catalog, key, options }, store) = (&self, &self.options.store);
        let version = store.open()?.retract(catalog, key, store.watch().call())?;
        options.report(&format!("'{key}' is out of '{catalog}' from version"), version)
    }
}

impl Drop {
    pub(crate) fn run(self) -> Result<()> {
        let (Self { catalog, options }, store) = (&self, &self.options.store);
        let version = store.open()?.drop(catalog, store.watch().call())?;
        options.report(&format!("'{catalog}' is gone from version"), version)
    }
}

impl Expire {
    pub(crate) fn run(self) -> Result<()> {
        let store = &self.options.store;
        let version = store.open()?.expire(Version(self.before), store.watch().call())?;
        self.options.report("the oldest version is", version)
    }
}

impl Options {
    pub(super) fn report(&self, what: &str, version: Version) -> Result<()> {
        if self.json {
            return terminal::print_done(json!({"version": version.0}));
        }
        terminal::print_done(format_args!("{what} {version}"))
    }
}
