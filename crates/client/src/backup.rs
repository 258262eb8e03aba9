//! Backing up and restoring. The files are this process's to read and write, and never a gateway's.

use std::path::{Path, absolute};
use std::sync::OnceLock;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use skyweave_backup::{Backup, Place, Summary};
use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::{Time, Version};
use skyweave_protocol::{Patience, Shipment};

use crate::doubt::Doubt;
use crate::gateways::{GatewayPeer, Persistence};
use crate::runtime::Runtime;
use crate::{Call, Sky};

/// An attempt that fails is followed by others for this long, which outlasts a gateway's restart.
const PERSISTENCE: Persistence = Persistence::of(Duration::from_secs(10));

impl Sky {
    /// Backs up the latest version to a folder or to `s3://bucket/prefix`.
    ///
    /// Only segments that are not there already are copied, and earlier back-ups there stay whole.
    pub fn back_up(&self, destination: &str, mut call: Call) -> Result<Summary> {
        if !destination.contains("://") && is_a_stores_own(Path::new(destination)) {
            return Err(invalid!("{destination} is a store's own folder; back up to another"));
        }
        let (place, progress) = (&Place::new(destination)?, &call.progress.clone());
        let horizon = &OnceLock::new();
        let attempt = |gateway: GatewayPeer| {
            progress.restart(&[]);
            skyweave_backup::back_up(gateway.far.clone(), place, horizon, |rows, all| {
                progress.copied(rows, all)
            })
        };
        self.0
            .runtime
            .wait(&mut call, self.0.session.gateways.call(Patience::LONG, PERSISTENCE, attempt))
    }

    /// The version of the newest back-up at `source` that has nothing which was committed after `time`.
    pub fn backed_up_by(source: &str, time: Time, mut call: Call) -> Result<Version> {
        Runtime::new()?.wait(&mut call, Backup::version_by(Place::new(source)?, time))
    }

    /// Succeeds if it is worth making a store in `folder` in order to [restore](Sky::restore) there.
    pub fn check_restore(
        source: &str,
        version: Option<Version>,
        folder: &Path,
        mut call: Call,
    ) -> Result<()> {
        let (source, target) = (Place::new(source)?, folder.to_string_lossy());
        Runtime::new()?.wait(&mut call, async {
            Backup::require(source, version).await?;
            match Backup::require(Place::new(&target)?, None).await {
                Ok(()) => Err(invalid!("{target} holds back-ups; restore into a new folder")),
                Err(_) => Ok(()),
            }
        })
    }

    /// Restores the back-up that was taken at `version`, or else the newest, all or nothing.
    ///
    /// There must be no version here yet, unless it came from that very back-up: then nothing
    /// changes, and so to call this again settles a doubt.
    pub fn restore(
        &self,
        source: &str,
        version: Option<Version>,
        warn: impl Fn(&str) + Sync,
        mut call: Call,
    ) -> Result<Version> {
        let opened = Backup::open(Place::new(source)?, version, &warn);
        let backup = &self.0.runtime.wait(&mut call, opened)?;
        let (doubt, progress) = (Doubt::default(), call.progress.clone());
        let all_rows = backup.contents().rows();
        let attempt = |gateway: GatewayPeer| {
            progress.restart(&[]);
            let (progress, contents) = (progress.clone(), backup.contents().clone());
            let segments = (backup.segments())
                .inspect_ok(move |(_, rows)| progress.copied(rows.num_rows() as u64, all_rows));
            doubt.attempt_with(segments.boxed(), move |segments| {
                let leaps = backup.leaps().clone();
                gateway.far.clone().restore(Shipment { contents, leaps, mark: None, segments })
            })
        };
        let sent = self.0.session.gateways.call(Patience::LONG, PERSISTENCE, attempt);
        let restored = self.0.runtime.wait(&mut call, sent);
        let in_doubt = |cause: &Error| {
            Error::OutcomeUnknown(format!("it may have been restored ({cause}); restore it again"))
        };
        restored.map_err(|error| doubt.conclude_with(error, in_doubt))
    }
}

/// Whether `folder` is a store, or lies among a store's segments. It need not exist yet.
fn is_a_stores_own(folder: &Path) -> bool {
    let is_store = |path: &Path| path.is_dir() && skyweave_embedded::require_embedded(path).is_ok();
    let is_segments =
        |path: &Path| path.ends_with("segments") && path.parent().is_some_and(is_store);
    let Ok(folder) = absolute(folder) else { return false };
    let existing = folder.ancestors().find_map(|path| path.canonicalize().ok());
    is_store(&folder) || existing.is_some_and(|path| path.ancestors().any(is_segments))
}
