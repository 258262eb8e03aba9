//! How the processes that use an embedded store know of each other.

use std::fs::{File, Metadata, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use skyweave_error::{Error, Result};
use skyweave_ledger::Version;
use skyweave_store::{Access, fresh_id};
use tokio::time::sleep;

const TRY_AGAIN_AFTER: Duration = Duration::from_millis(10);

/// Says that an embedded store is in use, until the process that opened it drops this.
///
/// The folder of segments is locked, because it cannot be deleted without the rows. So is a file,
/// because a network file system may keep a folder's lock to the machine that took it.
pub struct StoreLock {
    files: [(PathBuf, File); 2],
    /// Every user also shares the lock of this file. A user must let go of a lock to see whether
    /// anyone else has it, and letting go of the others would make the store look unused.
    users: (PathBuf, File),
    process: u32,
}

/// A time throughout which some process has a store open, so that no copy can have taken its place.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Opening {
    pub(crate) name: u128,
    /// The latest version when it began.
    pub(crate) version: Version,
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
        Ok(Self { files, users: open(file.with_extension("users"))?, process: std::process::id() })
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

    /// Whether nobody else shares the store at this moment. Others may open it straight afterwards.
    pub(crate) fn is_only_user(&self) -> bool {
        let (path, users) = &self.users;
        // Two users that asked at once could each miss the other, so they take turns.
        let turn = path.parent().and_then(|folder| File::open(folder).ok());
        let Some(turn) = turn.filter(|folder| folder.try_lock().is_ok()) else { return false };
        let is_only = users.try_lock().is_ok();
        let is_shared_again = users.try_lock_shared().is_ok();
        let _ = turn.unlock();
        is_only && is_shared_again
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
        for (path, file) in [&self.users].into_iter().chain(&self.files) {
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

impl Drop for StoreLock {
    /// If the process has forked, closing the files would leave the locks with the child, which
    /// cannot use them. They are one and the same in both, so the child must not let go of them.
    fn drop(&mut self) {
        if self.process == std::process::id() {
            for (_, file) in self.files.iter().chain([&self.users]) {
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

    #[tokio::test]
    async fn a_user_who_asks_whether_it_is_the_only_one_is_still_known_to_others() {
        let _turn = crate::workers::tests::FORKING.lock().await;
        let folder = tempfile::tempdir().unwrap();
        let segments = tempfile::tempdir_in(&folder).unwrap();
        let open = || {
            StoreLock::open(segments.path(), &folder.path().join("lock"), Access::default())
                .unwrap()
        };
        let (ours, theirs) = (open(), open());
        ours.share().await.unwrap();
        assert!(ours.is_only_user() && !theirs.try_alone());
        theirs.share().await.unwrap();
        assert!(!ours.is_only_user() && !theirs.is_only_user());
        drop(theirs);
        assert!(ours.is_only_user());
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
