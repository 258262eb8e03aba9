//! Parting a store from its hard-linked snapshots, so that nothing that one does reaches another.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::Path;

use skyweave_error::{Error, Result};
use skyweave_ledger::EmbeddedLog;
use skyweave_store::{Access, fresh_id};

use super::LEDGER_FILE;

/// The files that are changed in place, or locked. The locks are last, for they guard the others.
const UNSHARED_FILES: [&str; 5] =
    ["segments/highest-position", "ledger.sqlite-journal", LEDGER_FILE, "lock.users", "lock"];

/// Gives the store in `folder` files of its own in place of hard links. Nobody else may have it open,
/// and the caller must then take the locks again.
pub(super) fn part(folder: &Path) -> Result<()> {
    let ledger = folder.join(LEDGER_FILE);
    if is_linked(&ledger) {
        // This undoes any commit that was cut short, while the journal still goes with the ledger.
        drop(EmbeddedLog::open(&ledger)?);
    }
    for path in UNSHARED_FILES.map(|name| folder.join(name)).iter().filter(|of| is_linked(of)) {
        let copied = File::open(path).and_then(|old| replace(path, old, &ledger));
        copied.map_err(|cause| Error::writing(path, &cause))?;
    }
    Ok(())
}

/// Fails if an entry of the store in `folder` would go into a snapshot too.
pub(super) fn check_parted(folder: &Path) -> Result<()> {
    if !is_linked(&folder.join(LEDGER_FILE)) {
        return Ok(());
    }
    Err(Error::Unavailable(format!(
        "{} shares its ledger with a snapshot, and could not copy it; free some space, and open the store again",
        folder.display()
    )))
}

pub(super) fn is_linked(path: &Path) -> bool {
    path.symlink_metadata().is_ok_and(|file| file.is_file() && file.nlink() > 1)
}

/// Puts a new file of these `contents` at `path`, atomically and durably. It is as open as the `ledger`.
pub(super) fn replace(path: &Path, mut contents: impl Read, ledger: &Path) -> io::Result<()> {
    let draft = path.with_extension(format!("draft-{}", fresh_id()));
    let mut write = || {
        let mut file = Access::like(ledger).open(File::options().write(true), &draft)?;
        if let Ok(model) = ledger.metadata() {
            let _ = fchown(&file, None, Some(model.gid()));
            let _ = file.set_permissions(model.permissions());
        }
        io::copy(&mut contents, &mut file)?;
        file.sync_all()?;
        fs::rename(&draft, path)?;
        File::open(path.parent().unwrap_or(path))?.sync_all()
    };
    write().inspect_err(|_| _ = fs::remove_file(&draft))
}
