//! `skyweave backup` and `restore`: a version's way out to files, and back in.

use indicatif::HumanBytes;
use serde_json::json;
use skyweave_client::{BackupSummary, Sky};
use skyweave_error::Result;

use crate::arguments::{At, StoreOptions};
use crate::{signals, terminal};

const BACKUP_EXAMPLES: &str = "\
An object store is reached as AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY, AWS_REGION and
AWS_ENDPOINT_URL say.

Examples:
  skyweave backup /mnt/vault/sky --store sky
  skyweave backup s3://vault/sky --url grpc+tls://gateway:7100";

/// Back up the latest version while work goes on, copying only what is not there yet
#[derive(clap::Args)]
#[command(after_help = BACKUP_EXAMPLES)]
pub(crate) struct Backup {
    /// A folder on this machine, or s3://BUCKET/PREFIX
    destination: String,
    /// Print the version, and how much was copied, as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    store: StoreOptions,
}

/// Restore a back-up, all or nothing, into a new store or a new cluster of any size
#[derive(clap::Args)]
#[command(after_help = "Example:\n  skyweave restore s3://vault/sky --store sky")]
pub(crate) struct Restore {
    /// A folder on this machine, or s3://BUCKET/PREFIX
    source: String,
    /// The back-up that was taken at this version, or the last that has nothing after this time, and not the newest
    #[arg(long, value_name = "VERSION|TIME")]
    at: Option<At>,
    /// Print the version as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    store: StoreOptions,
}

impl Backup {
    pub(crate) fn run(self) -> Result<()> {
        let (Self { destination, json, store }, watch) = (&self, self.store.watch());
        let BackupSummary { version, segments, copied_segments, copied_bytes } =
            store.open()?.back_up(destination, watch.call_with_bar("copying"))?;
        if *json {
            terminal::print_done(json!({
                "version": version.0,
                "segments": segments,
                "copied_segments": copied_segments,
                "copied_bytes": copied_bytes,
            }))?;
        }
        watch.summarize(format_args!(
            "backed up version {version} to {destination}, copying {copied_segments} of {segments} segments ({}),",
            HumanBytes(copied_bytes)
        ));
        Ok(())
    }
}

impl Restore {
    pub(crate) fn run(self) -> Result<()> {
        let (Self { source, at, json, store }, watch) = (&self, self.store.watch());
        let at = match *at {
            Some(At::Time(time)) => Some(Sky::backed_up_by(source, time, watch.call())?),
            Some(At::Version(version)) => Some(version),
            None => None,
        };
        let sky = store.open_to_restore(source, at)?;
        // An interrupted restore must live to say whether it is in doubt.
        signals::defer();
        let warn = |problem: &str| terminal::note(problem);
        let version = sky.restore(source, at, warn, watch.call_with_bar("restoring"))?;
        if *json {
            terminal::print_done(json!({"version": version.0}))?;
        }
        watch.summarize(format_args!("restored version {version} from {source}"));
        Ok(())
    }
}
