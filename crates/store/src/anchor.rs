//! Holding on to a folder, whatever becomes of its path.

use std::fs::{File, Metadata};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use skyweave_error::{Error, Result};

/// The folder that was at a path when it was opened. A person may move it away at any moment, and put
/// another store's there. Nothing that was meant for the first may then be done to the second.
pub struct Anchor {
    path: PathBuf,
    way_in: PathBuf,
    /// No other folder can take its number while it is open.
    folder: File,
}

impl Anchor {
    /// Holds on to the folder at `path`.
    pub fn open(path: &Path) -> Result<Self> {
        let folder = File::open(path).map_err(|cause| Error::writing(path, &cause))?;
        // Linux gives each open file a path of its own. Elsewhere, `check_in_place` is the only guard.
        let own = PathBuf::from(format!("/proc/self/fd/{}", folder.as_raw_fd()));
        let way_in = if leads_to(&own, &folder) { own } else { path.to_owned() };
        Ok(Self { path: path.to_owned(), way_in, folder })
    }

    /// The path that it was opened by.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// A path that leads to this folder even after it has been moved. It is of no use in a message.
    pub fn way_in(&self) -> &Path {
        &self.way_in
    }

    /// Fails unless the path that this was opened by still leads to it.
    pub fn check_in_place(&self) -> Result<()> {
        if leads_to(&self.path, &self.folder) {
            return Ok(());
        }
        Err(Error::unavailable(format!(
            "{} has been moved, deleted or replaced since it was opened; open the store again",
            self.path.display()
        )))
    }
}

fn leads_to(path: &Path, open: &File) -> bool {
    let identity = |file: Metadata| (file.dev(), file.ino());
    path.metadata()
        .map(identity)
        .is_ok_and(|found| open.metadata().map(identity).ok() == Some(found))
}
