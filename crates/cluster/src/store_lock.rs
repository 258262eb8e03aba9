//! How the processes that use an embedded store know of each other.

use std::fs::File;
use std::path::{Path, PathBuf};

use skyweave_error::{Error, Result};

/// Says that an embedded store is in use, until this process and its forks have dropped it.
///
/// The folder of segments is locked, because it cannot be deleted without the rows. So is a file,
/// because a network file system may keep a folder's lock to the machine that took it.
pub struct StoreLock([(PathBuf, File); 2]);

impl StoreLock {
    /// Locks nothing yet.
    pub(crate) fn open(segments: &Path, file: &Path) -> Result<Self> {
        // NFS shares a lock only on what may be read, and gives it alone only on what may be written.
        let opened = File::options().read(true).append(true).create(true).open(file);
        let opened = opened.map_err(|cause| Error::writing(file, &cause))?;
        let folder = File::open(segments).map_err(|cause| Error::writing(segments, &cause))?;
        Ok(Self([(segments.to_owned(), folder), (file.to_owned(), opened)]))
    }

    /// Whether nobody else uses the store. Either way, others may wait until it is shared.
    pub(crate) fn try_alone(&self) -> bool {
        self.0.iter().all(|(_, file)| file.try_lock().is_ok())
    }

    /// Lets others in, and waits for anyone who has the store alone.
    pub(crate) fn share(&self) -> Result<()> {
        self.0.iter().try_for_each(|(path, file)| {
            file.lock_shared().map_err(|cause| Error::writing(path, &cause))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_user_on_another_machine_is_known_by_the_file() {
        let [here, there] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let file = here.path().join("lock");
        let [ours, theirs] = [&here, &there].map(|of| StoreLock::open(of.path(), &file).unwrap());
        theirs.share().unwrap();
        assert!(!ours.try_alone());
    }
}
