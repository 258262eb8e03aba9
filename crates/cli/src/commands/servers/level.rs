//! Keeping a node out of a cluster whose upgrade has been finished without it.
//!
//! A node does not read the ledger, and would pass over any new field of a request. So it notes the
//! ledger's level in its folder, and stops if that is higher than its own.

use std::fs;
use std::path::Path;

use skyweave_error::Result;
use skyweave_ledger::Level;
use skyweave_node::StorageNode;

const FILE: &str = "level";

/// The level that `folder` has noted, unless this build is too old for that.
pub(super) fn check_noted(folder: &Path) -> Result<Option<Level>> {
    let text = fs::read_to_string(folder.join(FILE)).unwrap_or_default();
    text.trim().parse().ok().map(|number| check(Level(number))).transpose()
}

/// Notes each higher level that `node` is told of. It ends only if this build is too old for one.
pub(super) async fn keep_noting(
    node: &StorageNode,
    folder: &Path,
    mut noted: Option<Level>,
) -> Result<()> {
    loop {
        let (level, path) = (node.level_above(noted).await, folder.join(FILE));
        // Without the note, the first greeting still tells it. So a full or stuck disk holds up nothing.
        let writing = tokio::task::spawn_blocking(move || fs::write(path, format!("{level}\n")));
        let _ = tokio::time::timeout(std::time::Duration::from_millis(200), writing).await;
        noted = Some(check(level)?);
    }
}

fn check(level: Level) -> Result<Level> {
    if level > Level::own() { level.check_known().map(|()| level) } else { Ok(level) }
}
