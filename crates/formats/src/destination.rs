//! Where output goes, and who may read it there.
//!
//! Output is drafted under a hidden name and then renamed, so that it appears only whole. To its
//! readers that must look as if the old file had been filled again. So a symbolic link leads to the
//! new rows, and the draft gets the old file's owner, group and permissions before it has any row.

use std::fs::{self, File, Metadata, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use rustix::fs::{XattrFlags, fremovexattr, fsetxattr, getxattr};
use skyweave_error::{Error, Result, invalid};
use tempfile::{Builder, NamedTempFile, TempDir};

/// Linux follows no more in one path.
const MOST_LINKS: usize = 40;

/// The access control list of a file, and the one that a folder gives to its new files.
const ACCESS_LISTS: [&str; 2] = ["system.posix_acl_access", "system.posix_acl_default"];

/// No extended attribute is larger.
const MOST_LIST_BYTES: usize = 64 << 10;

/// A path that is to be written, and what is there now.
pub(crate) struct Destination<'a> {
    named: &'a Path,
    /// Where its symbolic links lead, which need not exist.
    path: PathBuf,
    old: Option<Metadata>,
}

impl<'a> Destination<'a> {
    pub(crate) fn new(named: &'a Path) -> Result<Self> {
        // The system follows the links first, for it refuses loops, and some links of other users.
        let old = match named.metadata() {
            Err(cause) if cause.kind() == ErrorKind::NotFound => None,
            found => Some(found.map_err(|cause| Error::writing(named, &cause))?),
        };
        // A last slash would keep a link from being read as one.
        let mut path = PathBuf::from_iter(named.components());
        for _ in 0..MOST_LINKS {
            let Ok(target) = path.read_link() else { break };
            path = PathBuf::from_iter(folder_of(&path).join(target).components());
        }
        Ok(Self { named, path, old })
    }

    /// An empty file that can take its place.
    pub(crate) fn draft_file(&self) -> Result<NamedTempFile> {
        if self.old.as_ref().is_some_and(|old| !old.is_file()) {
            return Err(invalid!(
                "cannot write {}, which is a folder, a pipe or a device; check the path",
                self.named.display()
            ));
        }
        // DVC and git-annex keep the only copy of a file so, and a rename would not heed its mode.
        if self.named.is_symlink()
            && self.old.as_ref().is_some_and(|it| it.permissions().readonly())
        {
            return Err(invalid!(
                "cannot write {}, which is a link to the read-only {}; delete the link, or make that file writable",
                self.named.display(),
                self.path.display()
            ));
        }
        let draft = self.builder(0o666).tempfile_in(folder_of(&self.path));
        draft
            .and_then(|draft| self.pass_access_to(draft.as_file()).map(|()| draft))
            .map_err(|cause| self.failure(&cause))
    }

    /// An empty folder that can take its place. If none can, it is best to know now.
    pub(crate) fn draft_folder(&self) -> Result<TempDir> {
        let parent = folder_of(&self.path);
        if let Some(old) = &self.old {
            let is_empty = fs::read_dir(&self.path).is_ok_and(|mut all| all.next().is_none());
            let is_mounted = parent.metadata().is_ok_and(|parent| parent.dev() != old.dev());
            if !is_empty || is_mounted || self.path.file_name().is_none() {
                return Err(invalid!("{} is in the way; name a new folder", self.named.display()));
            }
        }
        let draft = self.builder(0o777).tempdir_in(parent);
        draft
            .and_then(|draft| self.pass_access_to(&File::open(&draft)?).map(|()| draft))
            .map_err(|cause| self.failure(&cause))
    }

    /// Puts a whole and synced `draft` in its place.
    pub(crate) fn replace_with(&self, draft: &Path) -> Result<()> {
        fs::rename(draft, &self.path).map_err(|cause| self.failure(&cause))?;
        // Not every file system can sync a folder, and by now the older file cannot be brought back.
        let _ = File::open(folder_of(&self.path)).and_then(|folder| folder.sync_all());
        Ok(())
    }

    pub(crate) fn failure(&self, cause: &io::Error) -> Error {
        Error::writing(self.named, cause)
    }

    /// What is new gets the usual `mode`, less the umask. What replaces something begins closed.
    fn builder(&self, mode: u32) -> Builder<'static, 'static> {
        let mode = if self.old.is_some() { mode & 0o700 } else { mode };
        let mut builder = Builder::new();
        // The dot keeps what a killed process leaves out of any table that is opened on this folder.
        builder.prefix(".skyweave-").suffix(".partial").permissions(Permissions::from_mode(mode));
        builder
    }

    /// Opens `draft` to those who could use what it replaces, and to nobody else.
    fn pass_access_to(&self, draft: &File) -> io::Result<()> {
        let Some(old) = &self.old else { return Ok(()) };
        // Only root can give a file away, and only a member can give it to a group.
        let _ = fchown(draft, Some(old.uid()), None);
        let _ = fchown(draft, None, Some(old.gid()));
        let is_same = draft.metadata()?.gid() == old.gid()
            && ACCESS_LISTS.iter().all(|name| self.pass_list_to(draft, name));
        // Otherwise the group's bits would be for other people. They get only what everyone had.
        let (mode, everyones) = (old.mode(), old.mode() >> 3 & old.mode() & 0o7);
        let mode = if is_same { mode & 0o3777 } else { mode & 0o700 | everyones << 3 | everyones };
        // Some file systems have no permissions at all.
        let _ = draft.set_permissions(Permissions::from_mode(mode));
        Ok(())
    }

    /// Says whether `draft` now has the old list of this `name`, and not one that its folder gave it.
    fn pass_list_to(&self, draft: &File, name: &str) -> bool {
        let _ = fremovexattr(draft, name);
        let mut list = vec![0; MOST_LIST_BYTES];
        let Ok(bytes) = getxattr(&self.path, name, &mut list[..]) else { return true };
        fsetxattr(draft, name, &list[..bytes], XattrFlags::empty()).is_ok()
    }
}

fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| *folder != "").unwrap_or(Path::new("."))
}
