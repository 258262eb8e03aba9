//! Which store a command uses, and how long it may take.

use std::path::{Path, PathBuf};
use std::time::Duration;

use skyweave_client::Sky;
use skyweave_error::{Result, invalid};

use super::values;
use crate::watch::Watch;

#[derive(clap::Args)]
#[command(next_help_heading = "Store")]
pub(crate) struct StoreOptions {
    /// The folder of an embedded store
    #[arg(long, value_name = "DIR", env = "SKYWEAVE_STORE")]
    store: Option<PathBuf>,
    /// Give up after this long
    #[arg(long, value_name = "SECONDS", value_parser = values::seconds)]
    timeout: Option<Duration>,
}

impl StoreOptions {
    pub(crate) fn is_given(&self) -> bool {
        self.store.is_some()
    }

    /// Opens the store for a command that only reads, and so must not make one.
    pub(crate) fn open(&self) -> Result<Sky> {
        Sky::open_existing(self.folder()?)
    }

    pub(crate) fn open_or_create(&self) -> Result<Sky> {
        Sky::open(self.folder()?)
    }

    pub(crate) fn watch(&self) -> Watch {
        Watch::start(self.timeout)
    }

    fn folder(&self) -> Result<&Path> {
        let folder = self.store.as_deref();
        folder.ok_or_else(|| invalid!("no store is named; give --store DIR or set SKYWEAVE_STORE"))
    }
}
