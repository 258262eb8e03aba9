//! The embedded store: a gateway, a node and a ledger in one process, over one folder.
//!
//! Several processes may have the folder open at once. They are then simply several gateways.

use std::fs::File;
use std::path::Path;
use std::sync::Arc;

use skyweave_error::{Error, Result};
use skyweave_ledger::{EmbeddedLog, Ledger};
use skyweave_sky::TilingPolicy;
use skyweave_store::create_folder;

use crate::{Gateway, Settings, StorageNode, Workers};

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

    let workers = Workers::default();
    let node =
        Arc::new(StorageNode::open(NODE, NODE, &folder.join("segments"), workers.clone(), None)?);
    let ledger = Ledger::new(Arc::new(EmbeddedLog::open(&folder.join(LEDGER_FILE))?));
    let highest_version = node.store().highest_version();
    let state = ledger.latest().await?;
    if state.version.0 < highest_version {
        return Err(Error::Unavailable(format!(
            "the ledger in {} ends at version {}, but the store has seen {highest_version}; restore its newest copy",
            folder.display(),
            state.version
        )));
    }
    if is_alone {
        // With no other process here, whatever is staged and not committed never will be.
        node.store()
            .stagings()
            .difference(&state.live_stagings())
            .for_each(|&dead| node.store().discard(dead));
        lock.lock_shared().map_err(cannot_lock)?;
    }

    let settings = Settings {
        nodes: vec![NODE.to_owned()],
        scratch: folder,
        tiling,
        accepts_weaker_promise: true,
    };
    Ok((Gateway::new(ledger, Arc::new(move |_| Ok(node.clone())), workers, settings), lock))
}
