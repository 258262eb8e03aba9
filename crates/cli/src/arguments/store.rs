//! Which store or cluster a command uses, and how long it may take.

use std::env;
use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use skyweave_client::{Call, Health, Sky, TilingPolicy, Version};
use skyweave_error::{Result, invalid};

use super::values;
use crate::watch::Watch;

#[derive(clap::Args)]
#[command(next_help_heading = "Store")]
pub(crate) struct StoreOptions {
    /// The folder of an embedded store [env: SKYWEAVE_STORE]
    #[arg(long, value_name = "DIR", conflicts_with = "url")]
    store: Option<PathBuf>,
    /// A cluster's gateways, as grpc://HOST:PORT,HOST:PORT or grpc+tls://... [env: SKYWEAVE_URL]
    #[arg(long)]
    url: Option<String>,
    /// Your token for that cluster
    #[arg(long, env = "SKYWEAVE_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// The certificate that vouches for its gateways, if the system's do not
    #[arg(long, value_name = "PEM", env = "SKYWEAVE_AUTHORITY", hide_env_values = true)]
    authority: Option<PathBuf>,
    /// Give up after this long
    #[arg(long, value_name = "SECONDS", value_parser = values::seconds)]
    timeout: Option<Duration>,
    #[arg(skip = Instant::now())]
    started: Instant,
}

impl StoreOptions {
    pub(crate) fn is_given(&self) -> bool {
        self.store_and_url() != (None, None)
    }

    /// Opens the store for a command that only reads, and so must not make one.
    pub(crate) fn open(&self) -> Result<Sky> {
        self.reach(|folder, call| Sky::open_existing(folder, call))
    }

    pub(crate) fn open_or_create(&self) -> Result<Sky> {
        self.reach(|folder, call| Sky::open_within(folder, TilingPolicy::default(), call))
    }

    /// A restore from or to the wrong place must leave no store behind.
    pub(crate) fn open_to_restore(&self, source: &str, version: Option<Version>) -> Result<Sky> {
        self.reach(|folder, call| {
            Sky::check_restore(source, version, folder, self.watch().call())?;
            let is_new = !folder.exists();
            let sky = Sky::open_within(folder, TilingPolicy::default(), call)?;
            // A store stays open to a group that may write to it, but the umask does not make a team.
            if is_new {
                let _ = fs::set_permissions(folder, Permissions::from_mode(0o700));
            }
            Ok(sky)
        })
    }

    pub(crate) fn health(&self) -> Result<Health> {
        match self.store_and_url() {
            (Some(folder), None) => Sky::examine(&folder, self.watch().call()),
            _ => self.open()?.health(self.watch().call()),
        }
    }

    /// The url of the cluster, if one is named, and what vouches for it.
    pub(crate) fn cluster(&self) -> Option<(String, Option<PathBuf>)> {
        self.store_and_url().1.map(|url| (url, self.authority.clone()))
    }

    pub(crate) fn watch(&self) -> Watch {
        Watch::since(self.started, self.timeout)
    }

    fn reach(&self, open: impl FnOnce(&Path, Call) -> Result<Sky>) -> Result<Sky> {
        match self.store_and_url() {
            (Some(folder), None) => open(&folder, self.watch().call()),
            (None, Some(url)) => {
                Sky::connect(&url, self.token.as_deref(), self.authority.as_deref())
            }
            (None, None) => Err(invalid!(
                "no store is named; give --store DIR or --url URL, or set SKYWEAVE_STORE or SKYWEAVE_URL"
            )),
            (Some(_), Some(_)) => Err(invalid!(
                "both SKYWEAVE_STORE and SKYWEAVE_URL are set; choose with --store or --url"
            )),
        }
    }

    /// Either flag silences both variables.
    fn store_and_url(&self) -> (Option<PathBuf>, Option<String>) {
        if self.store.is_some() || self.url.is_some() {
            return (self.store.clone(), self.url.clone());
        }
        let [store, url] = ["SKYWEAVE_STORE", "SKYWEAVE_URL"]
            .map(|name| env::var_os(name).filter(|value| !value.is_empty()));
        (store.map(PathBuf::from), url.map(|url| url.to_string_lossy().into_owned()))
    }
}
