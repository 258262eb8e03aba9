//! Closing a store's folder to the machine's other users, before private rows go into it.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;

use skyweave_error::{Error, Result};

/// Leaves `folder` to its owner, and to its group if that may write there, as a back-up's place is.
pub(crate) fn close_to_others(folder: &Path) -> Result<()> {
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
