//! The embedded store: a gateway, a node and a ledger in one process, over one folder.
//!
//! Several processes may have the folder open at once. They are then simply several gateways.
//! Nothing runs in the background: the steward's work is done by whichever opens the store alone.

use std::fs::File;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use skyweave_error::{Error, Result};
use skyweave_ledger::{EmbeddedLog, Ledger};
use skyweave_protocol::Connect;
use skyweave_sky::TilingPolicy;
use skyweave_store::{Epoch, Scratch, Store, create_folder};
use tokio::sync::Semaphore;

use crate::{Gateway, Limits, Settings, StorageNode, Upkeep, Workers};

const NODE: &str = "embedded";
const LEDGER_FILE: &str = "ledger.sqlite";

/// Whether `folder` certainly holds no store.
pub fn lacks_embedded(folder: &Path) -> bool {
    matches!(folder.join(LEDGER_FILE).try_exists(), Ok(false))
}

/// Opens the store in `folder`, which is made if need be. It is in use until the file is dropped.
pub async fn open_embedded(folder: &Path, tiling: TilingPolicy) -> Result<(Arc<Gateway>, File)> {
    let folder = std::path::absolute(folder).map_err(|cause| Error::writing(folder, &cause))?;
    create_folder(&folder)?;
    let path = folder.join("lock");
    let cannot_lock = |cause| Error::writing(&path, &cause);
    let lock = File::options().append(true).create(true).open(&path).map_err(cannot_lock)?;
    let is_alone = lock.try_lock().is_ok();
    if !is_alone {
        lock.lock_shared().map_err(cannot_lock)?;
    }

    let (segments, workers) = (folder.join("segments"), Workers::default());
    let store = Arc::new(Store::open(&segments, true)?);
    let no_other: Connect =
        Arc::new(|_| Err(Error::Unavailable("an embedded store has no other copy".into())));
    let spill = Scratch::new(&segments, 0);
    let node = StorageNode::new(NODE, NODE, store.clone(), spill, workers.clone(), no_other);
    let ledger = Ledger::new(Arc::new(EmbeddedLog::open(&folder.join(LEDGER_FILE))?));
    let highest_position = store.highest_position();
    let state = ledger.latest().await?;
    if state.position.0 < highest_position {
        return Err(Error::Unavailable(format!(
            "the ledger in {} ends at position {}, but the store has seen {highest_position}; restore its newest copy",
            folder.display(),
            state.position
        )));
    }

    let settings = Settings {
        name: NODE.to_owned(),
        nodes: vec![NODE.to_owned()],
        tiling,
        // A store does not know how long it has been closed, so versions stay until told to go.
        upkeep: Upkeep { keep_versions: Duration::MAX, ..Upkeep::default() },
        // Its callers are this process's own threads, which have nowhere else to go.
        most_batches: Semaphore::MAX_PERMITS,
        limits: Limits::EMBEDDED,
        accepts_weaker_promise: true,
    };
    let scratch = Scratch::new(&folder, Gateway::SCRATCH_MEMORY_BYTES);
    let gateway =
        Gateway::new(ledger, Arc::new(move |_| Ok(node.clone())), scratch, workers, settings);
    if is_alone {
        if state.cluster.is_some()
            && let Err(error) = tidy(&gateway, &store).await
        {
            tracing::warn!(%error, "cannot tidy the store");
        }
        lock.lock_shared().map_err(cannot_lock)?;
    }
    Ok((gateway, lock))
}

/// With no other process here, whatever is staged and not committed never will be.
async fn tidy(gateway: &Gateway, store: &Store) -> Result<()> {
    let state = gateway.steward().tidy_alone().await?;
    store.sweep(Epoch(u64::MAX), &state.kept().map(|(_, segment)| segment).collect()).map(drop)
}
