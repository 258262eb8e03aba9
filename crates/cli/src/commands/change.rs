//! `skyweave retract`, `retain`, `drop` and `expire`: taking data away.

use serde_json::json;
use skyweave_client::Version;
use skyweave_error::Result;

use crate::arguments::{At, StoreOptions};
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

/// Have each batch of a catalog retracted once it is so many days old. Its objects stay
#[derive(clap::Args)]
#[command(after_help = "Example:\n  skyweave retain detections --days 400 --store sky")]
pub(crate) struct Retain {
    /// The catalog
    catalog: String,
    /// For how long to keep each batch, which may be a fraction
    #[arg(long, required_unless_present = "forever")]
    days: Option<f64>,
    /// Retract no more batches for their age
    #[arg(long, conflicts_with = "days")]
    forever: bool,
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
    /// The oldest version to keep, or a time such as 2027-01-10T06:30, whose version that is
    #[arg(long, value_name = "VERSION|TIME")]
    before: At,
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

impl Retain {
    pub(crate) fn run(self) -> Result<()> {
        let (Self { catalog, days, options, .. }, store) = (&self, &self.options.store);
        let version = store.open()?.retain(catalog, *days, store.watch().call())?;
        let span = days.map_or("ever".into(), |days| format!("{days} days"));
        options.report(&format!("'{catalog}' keeps its batches for {span}, from version"), version)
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
        let (sky, watch) = (self.options.store.open()?, self.options.store.watch());
        let version = sky.expire(self.before.version(&sky, &watch)?, watch.call())?;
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
