//! How the processes that use an embedded store know of each other.

use std::fs::{File, Metadata, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use skyweave_error::{Error, Result};
use skyweave_gateway::Opening;
use skyweave_ledger::Version;
use skyweave_store::{Access, Epoch, byte_locks, fresh_id};
use tokio::time::sleep;

use crate::presence::Presence;

const TRY_AGAIN_AFTER: Duration = Duration::from_millis(10);

/// The byte of `lock.users` that a collector locks. It is beyond every epoch.
const COLLECTING_BYTE: u64 = 1 << 62;

/// The byte that users share while they commit.
const COMMITTING_BYTE: u64 = COLLECTING_BYTE + 1;

/// Says that an embedded store is in use, until the process that opened it drops this.
///
/// The folder of segments is locked, because it cannot be deleted without the rows. So is a file,
/// because a network file system may keep a folder's lock to the machine that took it.
pub struct StoreLock {
    files: [(PathBuf, File); 2],
    /// Each user locks the byte of this file for every epoch in which some work of its own began.
    users: (PathBuf, File),
    presence: OnceLock<Presence>,
    process: u32,
}

impl StoreLock {
    /// Locks nothing yet.
    pub(crate) fn open(segments: &Path, file: &Path, access: Access) -> Result<Self> {
        // NFS shares a lock only on what may be read, and gives it alone only on what may be written.
        let open = |path: PathBuf| {
            let opened = access.open(File::options().read(true).append(true), &path);
            opened.map_err(|cause| Error::writing(&path, &cause)).map(|opened| (path, opened))
        };
        let folder = File::open(segments).map_err(|cause| Error::writing(segments, &cause))?;
        let files = [(segments.to_owned(), folder), open(file.to_owned())?];
        let users = open(file.with_extension("users"))?;
        Ok(Self { files, users, presence: OnceLock::new(), process: std::process::id() })
    }

    /// As [`Presence::announce`], for as long as this lives.
    pub(crate) fn announce(&self, folder: &Path, access: Access, is_alone: bool) -> Result<()> {
        Presence::announce(folder, access, is_alone).map(|ours| _ = self.presence.set(ours))
    }

    /// Whether nobody else uses the store. Either way, others may wait until it is shared.
    pub(crate) fn try_alone(&self) -> bool {
        self.files.iter().all(|(_, file)| file.try_lock().is_ok())
    }

    /// Whether its files are still those that their paths lead to.
    pub(crate) fn is_in_place(&self) -> bool {
        let inode = |file: io::Result<Metadata>| file.ok().map(|file| file.ino());
        let mut all = self.files.iter().chain([&self.users]);
        all.all(|(path, file)| inode(path.metadata()) == inode(file.metadata()))
    }

    /// Tells the other users whether this one has work that began in `epoch`. If that fails, the
    /// work may lose its lease, and would then say so.
    pub(crate) fn show_lease(&self, epoch: Epoch, is_held: bool) {
        self.show(epoch.0, is_held);
    }

    /// Tells them whether this one has any commit under way.
    pub(crate) fn show_commits(&self, has_any: bool) {
        self.show(COMMITTING_BYTE, has_any);
    }

    /// Whether another user has.
    pub(crate) fn is_another_committing(&self) -> bool {
        self.showing_leases()
            .any(|(_, file)| byte_locks::is_locked(file, COMMITTING_BYTE).unwrap_or(false))
    }

    fn show(&self, byte: u64, is_held: bool) {
        for (_, file) in self.showing_leases() {
            if is_held {
                let _ = byte_locks::try_lock(file, byte, false);
            } else if self.process == std::process::id() {
                let _ = byte_locks::unlock(file, byte, 1);
            }
        }
    }

    /// The file may be deleted, so the folder of segments has the same bytes locked. Only Linux keeps
    /// those apart from the lock on the whole folder.
    fn showing_leases(&self) -> impl Iterator<Item = &(PathBuf, File)> {
        [&self.users].into_iter().chain(self.files.first().filter(|_| cfg!(target_os = "linux")))
    }

    /// When the oldest work of any other user began, or `latest` if that is earlier.
    pub(crate) fn oldest_other_lease(&self, latest: Epoch) -> Result<Epoch> {
        self.showing_leases().try_fold(latest, |oldest, (path, file)| {
            let first = byte_locks::first_locked(file, oldest.0);
            first.map(Epoch).map_err(|cause| Error::writing(path, &cause))
        })
    }

    /// The turn to collect garbage, unless another user has it. That one may be paused, so nobody waits.
    pub(crate) fn try_collecting(self: &Arc<Self>) -> Option<Collecting> {
        let is_ours = byte_locks::try_lock(&self.users.1, COLLECTING_BYTE, true);
        is_ours.is_ok_and(|is_ours| is_ours).then(|| Collecting(self.clone()))
    }

    /// Tells those who open the store later that garbage is being collected, by the time of a file.
    pub(crate) fn note_collection(&self) {
        let _ = self.users.1.set_len(0);
    }

    /// How long ago any user last did that. A clock that has been put back must not stop collection.
    pub(crate) fn time_since_collection(&self) -> Duration {
        let noted = self.users.1.metadata().and_then(|file| file.modified());
        noted.map_or(Duration::ZERO, |at| at.elapsed().unwrap_or_else(|ahead| ahead.duration()))
    }

    /// Forgets the last opening. Whoever finds the store unused must do this before all else.
    pub(crate) fn end_opening(&self) -> Result<()> {
        let [_, (path, file)] = &self.files;
        file.set_len(0).map_err(|cause| Error::writing(path, &cause))
    }

    /// The opening that the file names, or else one that begins at `version`. A process that
    /// `is_alone` names it there, for those that will share the store.
    ///
    /// If that fails, as on a full disk, each of them has an opening of its own. They then refuse
    /// some of the attempts of each other's senders, which is safe.
    pub(crate) fn opening(&self, version: Version, is_alone: bool) -> Opening {
        let [_, (path, file)] = &self.files;
        let fresh = Opening { name: fresh_id().as_u128(), version };
        if is_alone {
            let _ = (&*file).write_all(format!("{:x} {version}\n", fresh.name).as_bytes());
            return fresh;
        }
        let named = || {
            let line = std::fs::read_to_string(path).ok()?;
            let (name, version) = line.strip_suffix('\n')?.split_once(' ')?;
            let name = u128::from_str_radix(name, 16).ok()?;
            Some(Opening { name, version: Version(version.parse().ok()?) })
        };
        named().unwrap_or(fresh)
    }

    /// Lets others in, and waits for anyone who has the store alone. That process may have been
    /// paused, so this does not block, and its caller can give up.
    pub(crate) async fn share(&self) -> Result<()> {
        for (path, file) in &self.files {
            while let Err(refusal) = file.try_lock_shared() {
                match refusal {
                    TryLockError::WouldBlock => sleep(TRY_AGAIN_AFTER).await,
                    TryLockError::Error(cause) => return Err(Error::writing(path, &cause)),
                }
            }
        }
        Ok(())
    }
}

/// Keeps the store in use, and other users from collecting.
pub(crate) struct Collecting(Arc<StoreLock>);

impl Drop for Collecting {
    fn drop(&mut self) {
        let _ = byte_locks::unlock(&self.0.users.1, COLLECTING_BYTE, 1);
    }
}

impl Drop for StoreLock {
    /// If the process has forked, closing the files would leave the locks with the child, which
    /// cannot use them. They are one and the same in both, so the child must not let go of them.
    fn drop(&mut self) {
        if self.process == std::process::id() {
            for (_, file) in self.showing_leases() {
                let _ = byte_locks::unlock(file, 0, i64::MAX as u64);
            }
            for (_, file) in &self.files {
                let _ = file.unlock();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_user_on_another_machine_is_known_by_the_file() {
        let [here, there] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let file = here.path().join("lock");
        let [ours, theirs] =
            [&here, &there].map(|of| StoreLock::open(of.path(), &file, Access::default()).unwrap());
        theirs.share().await.unwrap();
        assert!(!ours.try_alone());
    }

    #[test]
    fn a_user_finds_the_oldest_lease_of_all_the_others() {
        let folder = tempfile::tempdir().unwrap();
        let [ours, second, third] = [1, 5, 3].map(|epoch| {
            let lock =
                StoreLock::open(folder.path(), &folder.path().join("lock"), Access::default())
                    .unwrap();
            lock.show_lease(Epoch(epoch), true);
            lock
        });
        let oldest = || ours.oldest_other_lease(Epoch(9)).unwrap().0;
        assert_eq!(oldest(), 3);
        third.show_lease(Epoch(3), false);
        assert_eq!(oldest(), 5);
        let _in_child = second.users.1.try_clone().unwrap();
        drop(second);
        assert_eq!(oldest(), 9);
    }

    #[test]
    fn those_who_share_a_store_share_its_opening_and_the_next_to_find_it_unused_begins_another() {
        let folder = tempfile::tempdir().unwrap();
        let open = || {
            StoreLock::open(folder.path(), &folder.path().join("lock"), Access::default()).unwrap()
        };
        let first = open().opening(Version(1), true);
        assert_eq!(open().opening(Version(2), false), first);
        open().end_opening().unwrap();
        assert_ne!(open().opening(Version(1), false), first);
    }

    #[test]
    fn an_opening_that_is_given_up_leaves_no_lock_with_a_forked_child() {
        let folder = tempfile::tempdir().unwrap();
        let open = || {
            StoreLock::open(folder.path(), &folder.path().join("lock"), Access::default()).unwrap()
        };
        let given_up = open();
        assert!(given_up.try_alone());
        let _in_child = given_up.files.each_ref().map(|(_, file)| file.try_clone().unwrap());
        drop(given_up);
        assert!(open().try_alone());
    }
}
