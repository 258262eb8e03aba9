//! Replacing a member's data with a copy, and keeping the old data until the copy has served.
//!
//! | folder | what it holds |
//! |---|---|
//! | `etcd` | the data that etcd runs on |
//! | `etcd.incoming` | a copy that is not yet in place |
//! | `etcd.previous` | the data from before the copy, of which there is never more than one |
//! | `etcd.outgoing` | whatever is being deleted |
//!
//! A copy has *served* once etcd has started on it and has stored an entry from a leader. Until then
//! the member has acknowledged no new write, so going back to the previous data loses none.
//!
//! Every step is one rename, which is made durable before the next. So after a kill or a loss of
//! power, each folder but the incoming and the outgoing one is either whole or absent.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use skyweave_error::{Error, Result};

use super::{Contents, Disk, LOG, PeerUrls, is_damage, log, unless_absent};

impl Disk {
    /// Puts the completed copy in place of the member's data, and keeps that.
    pub(in crate::ledger_member) fn adopt(&self) -> Result<()> {
        let adopt = || {
            let _alone = self.lock()?;
            if self.previous().try_exists()? {
                // The data in place is an earlier copy that never served, and the new one is as good.
                self.delete(&self.data())?;
            } else {
                unless_absent(self.rename(&self.data(), &self.previous()))?;
                unless_absent(remove_spare_logs(&self.previous()))?;
            }
            self.rename(&self.incoming(), &self.data())
        };
        adopt().map_err(|cause| Error::writing(&self.folder, &cause))
    }

    /// Deletes data that has been found to hold no ledger.
    pub(in crate::ledger_member) fn wipe(&self) -> Result<()> {
        let wiped = self.lock().and_then(|_alone| self.delete(&self.data()));
        wiped.map_err(|cause| Error::writing(&self.folder, &cause))
    }

    /// Deletes the previous data if the copy has served. etcd may be running.
    pub(in crate::ledger_member) fn release_previous(&self) -> io::Result<()> {
        if !self.previous().try_exists()? {
            return Ok(());
        }
        let _alone = self.lock()?;
        let mut log = log::Summary::default();
        match log.read(&self.data().join(LOG)) {
            _ if log.has_entries() => self.delete(&self.previous()),
            Err(cause) if !is_damage(&cause) => Err(cause),
            _ => Ok(()),
        }
    }

    /// Clears up after an interrupted replacement, and goes back if the copy is absent or unusable.
    pub(super) fn recover(&self) -> io::Result<()> {
        self.release_previous()?;
        let _alone = self.lock()?;
        for leftover in [self.incoming(), self.outgoing()] {
            unless_absent(fs::remove_dir_all(leftover))?;
        }
        if self.previous().try_exists()? && self.is_copy_useless()? {
            self.delete(&self.data())?;
            self.rename(&self.previous(), &self.data())?;
        }
        Ok(())
    }

    /// A copy whose log is damaged may have served. The previous data would then be an old disk that
    /// passes for a good one, and it is safer to tell the others of the damage.
    fn is_copy_useless(&self) -> io::Result<bool> {
        if !self.data().try_exists()? {
            return Ok(true);
        }
        let mut log = log::Summary::default();
        let is_unused = match log.read(&self.data().join(LOG)) {
            Err(cause) if is_damage(&cause) => false,
            read => read.map(|()| !log.has_entries())?,
        };
        Ok(is_unused && !matches!(self.contents(&PeerUrls::default())?.1, Contents::Intact(..)))
    }

    fn previous(&self) -> PathBuf {
        self.folder.join("etcd.previous")
    }

    fn outgoing(&self) -> PathBuf {
        self.folder.join("etcd.outgoing")
    }

    /// Keeps the member and its guard out of each other's way, until the result is dropped.
    fn lock(&self) -> io::Result<File> {
        let folder = File::open(&self.folder)?;
        folder.lock().map(|()| folder)
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        fs::rename(from, to)?;
        File::open(&self.folder)?.sync_all()
    }

    fn delete(&self, data: &Path) -> io::Result<()> {
        unless_absent(fs::remove_dir_all(self.outgoing()))?;
        unless_absent(self.rename(data, &self.outgoing()))?;
        unless_absent(fs::remove_dir_all(self.outgoing()))
    }
}

/// etcd keeps 64 MB of zeros ready for its next log file. The copy will need that room for its own.
fn remove_spare_logs(data: &Path) -> io::Result<()> {
    for file in fs::read_dir(data.join(LOG))? {
        let path = file?.path();
        if path.extension().is_some_and(|extension| extension == "tmp") {
            fs::remove_file(path)?;
        }
    }
    Ok(())
}
