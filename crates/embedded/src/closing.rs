//! Closing a store's folder to the machine's other users, before private rows go into it.

use std::fs::{self, File, Permissions};
use std::io::Write;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;

use skyweave_error::{Error, Result};
use skyweave_store::Access;

use crate::{LEDGER_FILE, SEGMENTS_FOLDER};

/// Has the inode of the folder that was closed, so that it does not speak for a copy.
const NOTE: &str = "closed";

/// Closes `folder` once. If it is open after that, its owner has chosen so.
pub(crate) fn close_to_others(folder: &Path) -> Result<()> {
    let found = folder.metadata().map_err(|cause| Error::writing(folder, &cause))?;
    let (note, inode) = (folder.join(NOTE), found.ino().to_string());
    if fs::read_to_string(&note).is_ok_and(|noted| noted == inode) {
        return Ok(());
    }
    close(folder)?;
    // The rows may be on another disk, which others can reach without passing through this folder.
    if folder.join(SEGMENTS_FOLDER).is_symlink() {
        close(&folder.join(SEGMENTS_FOLDER))?;
    }
    // Without the note, it is only closed again.
    let _ = fs::remove_file(&note);
    let made = Access::like(&folder.join(LEDGER_FILE)).open(File::options().write(true), &note);
    let _ = made.and_then(|mut file| file.write_all(inode.as_bytes()));
    Ok(())
}

/// Leaves `folder` to its owner, and to its group if that may write there, as a back-up's place is.
fn close(folder: &Path) -> Result<()> {
    let found = folder.metadata().map_err(|cause| Error::writing(folder, &cause))?;
    let closed = found.mode() & if found.mode() & 0o020 == 0 { 0o7700 } else { 0o7770 };
    if closed == found.mode() & 0o7777 {
        return Ok(());
    }
    match fs::set_permissions(folder, Permissions::from_mode(closed)) {
        Err(cause) if found.uid() != rustix::process::geteuid().as_raw() => {
            Err(Error::Denied(format!(
                "the machine's other users could read private tables in {}, which cannot be closed ({cause}); ask its owner to run `chmod go-rx` on it",
                folder.display()
            )))
        }
        // Some file systems have no permissions at all.
        _ => Ok(()),
    }
}
