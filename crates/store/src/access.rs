//! Who may use the files of an embedded store, whoever makes them.

use std::fs::{File, OpenOptions, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt, fchown};
use std::path::Path;

use rustix::fs::{Dir, Mode, OFlags, openat};

/// What a visitor to another user's store gives each file that it makes there, so that the owner is
/// not locked out. In a user's own store this does nothing, and the umask decides.
#[derive(Clone, Copy, Default)]
pub struct Access(Option<Owner>);

#[derive(Clone, Copy)]
struct Owner {
    user: u32,
    group: u32,
    mode: u32,
}

impl Access {
    /// That of the file at `model`, if there is one.
    pub fn like(model: &Path) -> Self {
        let ours = rustix::process::geteuid().as_raw();
        let theirs = model.metadata().ok().filter(|file| file.uid() != ours);
        Self(theirs.map(|file| Owner { user: file.uid(), group: file.gid(), mode: file.mode() }))
    }

    /// Opens the file at `path`, after making it if there is none.
    pub fn open(self, options: &OpenOptions, path: &Path) -> io::Result<File> {
        let Some(owner) = self.0 else { return options.clone().create(true).open(path) };
        // Only a new file is given away. One that is there may be a link to anything.
        match options.clone().create_new(true).open(path) {
            Err(cause) if cause.kind() == ErrorKind::AlreadyExists => options.open(path),
            made => made.inspect(|file| self.give(file, owner.mode & 0o666)),
        }
    }

    /// Makes a folder that is as open as its parent.
    pub fn create_folder(self, path: &Path) -> io::Result<()> {
        std::fs::create_dir(path)?;
        let only_a_folder = libc::O_NOFOLLOW | libc::O_DIRECTORY;
        let folder = File::options().read(true).custom_flags(only_a_folder).open(path)?;
        self.give(&folder, path.join("..").metadata()?.mode() & 0o7777);
        Ok(())
    }

    /// Gives away a `folder` that this process has just made, and that is closed to others, with all
    /// that is in it. The folder itself goes last, so nobody can put a link there meanwhile.
    pub fn give_folder(self, folder: &Path) -> io::Result<()> {
        let only_a_folder = libc::O_NOFOLLOW | libc::O_DIRECTORY;
        self.give_all(&File::options().read(true).custom_flags(only_a_folder).open(folder)?)
    }

    fn give_all(self, file: &File) -> io::Result<()> {
        let found = file.metadata()?;
        if found.is_dir() {
            for entry in Dir::read_from(file)? {
                let entry = entry?;
                if ![c".", c".."].contains(&entry.file_name()) {
                    let flags = OFlags::NOFOLLOW | OFlags::CLOEXEC;
                    self.give_all(&openat(file, entry.file_name(), flags, Mode::empty())?.into())?;
                }
            }
        }
        self.give(file, found.mode() & 0o7777);
        Ok(())
    }

    /// Only root can give a file to another user, and some file systems have no owners at all.
    fn give(self, file: &File, mode: u32) {
        if let Some(Owner { user, group, .. }) = self.0 {
            let given = fchown(file, Some(user), Some(group));
            let _ = given.or_else(|_| fchown(file, None, Some(group)));
        }
        let _ = file.set_permissions(Permissions::from_mode(mode));
    }
}
