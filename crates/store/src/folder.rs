//! A disk that is a folder of the real file system.

use std::any::Any;
use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use skyweave_error::{Error, Result};
use uuid::Uuid;

use crate::watchdog::{note_sync, using, writing};
use crate::{Access, Anchor, Disk, DiskFile, Mapping, Space, Stamp};

pub(crate) struct Folder {
    path: PathBuf,
    /// A shared folder goes with its ledger, so it is held on to. A node uses whatever is at its path.
    anchor: Option<Anchor>,
    access: Access,
    syncs: bool,
}

pub(crate) struct OpenFile {
    pub(crate) file: File,
    pub(crate) syncs: bool,
}

impl Folder {
    /// The folder at `path`, which is made if need be.
    pub(crate) fn open(path: &Path, is_shared: bool, access: Access) -> Result<Self> {
        create_folder(path)?;
        Ok(Self {
            path: path.to_owned(),
            anchor: is_shared.then(|| Anchor::open(path)).transpose()?,
            access,
            syncs: true,
        })
    }

    pub(crate) fn without_syncs(self) -> Self {
        Self { syncs: false, ..self }
    }

    fn own(&self, file: File) -> Box<dyn DiskFile> {
        Box::new(OpenFile { file, syncs: self.syncs })
    }

    fn way_in(&self) -> &Path {
        self.anchor.as_ref().map_or(&self.path, Anchor::way_in)
    }

    fn writable(&self, name: &str) -> io::Result<File> {
        let path = self.way_in().join(name);
        let open = || self.access.open(File::options().read(true).write(true), &path);
        writing(|| match open() {
            // A node outlives the loss of its folder. A shared one went with its ledger.
            Err(cause) if cause.kind() == ErrorKind::NotFound && !self.is_shared() => {
                create_durably(self.way_in()).and_then(|()| open())
            }
            opened => opened,
        })
    }
}

impl Disk for Folder {
    fn path(&self) -> &Path {
        &self.path
    }

    fn list(&self) -> io::Result<Vec<String>> {
        using(|| match fs::read_dir(self.way_in()) {
            Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(Vec::new()),
            entries => {
                entries?.map(|entry| Ok(entry?.file_name().to_string_lossy().into())).collect()
            }
        })
    }

    fn stamp(&self, name: &str) -> io::Result<Stamp> {
        using(|| fs::metadata(self.way_in().join(name))).map(stamp)
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        Ok(self.own(using(|| File::open(self.way_in().join(name)))?))
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        if self.is_shared() {
            crate::hard_links::part(&self.way_in().join(name))?;
        }
        Ok(self.own(self.writable(name)?))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        writing(|| fs::remove_file(self.way_in().join(name)))
    }

    fn sync_folder(&self) -> io::Result<()> {
        syncing(self.syncs, || File::open(self.way_in())?.sync_all())
    }

    fn space(&self) -> io::Result<Space> {
        let device = using(|| rustix::fs::statvfs(self.way_in()))?;
        Ok(Space {
            total_bytes: device.f_blocks.saturating_mul(device.f_frsize),
            free_bytes: device.f_bavail.saturating_mul(device.f_frsize),
        })
    }

    fn fresh_id(&self) -> Uuid {
        Uuid::new_v4()
    }

    fn is_shared(&self) -> bool {
        self.anchor.is_some()
    }

    fn lock(&self, name: &str) -> io::Result<Box<dyn Any>> {
        if !self.is_shared() {
            return Ok(Box::new(()));
        }
        let file = self.writable(name)?;
        file.lock()?;
        Ok(Box::new(Locked(file)))
    }
}

struct Locked(File);

impl Drop for Locked {
    /// Closing would not be enough, for a child of `fork` may have the descriptor too.
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}

impl DiskFile for OpenFile {
    fn stamp(&self) -> io::Result<Stamp> {
        using(|| self.file.metadata()).map(stamp)
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        using(|| self.file.read_exact_at(buffer, offset))
    }

    #[cfg(target_os = "linux")]
    fn read_uncached_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        use rustix::fs::{OFlags, fcntl_setfl};

        // A direct read must be of whole blocks, into memory that is aligned like them.
        const BLOCK_BYTES: usize = 4096;
        let lead = (offset % BLOCK_BYTES as u64) as usize;
        let wanted = lead..lead + buffer.len();
        let length = wanted.end.next_multiple_of(BLOCK_BYTES);
        let mut memory = vec![0; length + BLOCK_BYTES];
        let start = memory.as_ptr().addr().wrapping_neg() % BLOCK_BYTES;
        let blocks = &mut memory[start..][..length];
        let read = fcntl_setfl(&self.file, OFlags::DIRECT)
            .map_err(io::Error::from)
            .and_then(|()| using(|| self.file.read_at(blocks, offset - lead as u64)));
        fcntl_setfl(&self.file, OFlags::empty())?;
        match read {
            Ok(bytes) if bytes >= wanted.end => {
                buffer.copy_from_slice(&blocks[wanted]);
                Ok(())
            }
            Err(cause) if cause.kind() != ErrorKind::InvalidInput => Err(cause),
            // The read was short, or this file system has no direct reads.
            _ => using(|| self.file.read_exact_at(buffer, offset)),
        }
    }

    fn map(&self) -> io::Result<Mapping> {
        Mapping::of(&self.file)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        writing(|| self.file.write_all_at(bytes, offset))
    }

    fn sync(&self) -> io::Result<()> {
        syncing(self.syncs, || self.file.sync_data())
    }
}

fn syncing(is_wanted: bool, sync: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
    if !is_wanted {
        return Ok(());
    }
    metrics::counter!("skyweave_syncs_total").increment(1);
    note_sync();
    writing(sync)
}

fn stamp(file: Metadata) -> Stamp {
    let written = file.mtime().wrapping_mul(1_000_000_000).wrapping_add(file.mtime_nsec());
    Stamp { inode: file.ino(), bytes: file.len(), written }
}

/// Makes `folder` and its parents, so that they survive a loss of power.
pub fn create_folder(folder: &Path) -> Result<()> {
    create_durably(folder).map_err(|cause| match cause.kind() {
        // That is also what comes of a folder which cannot be looked at.
        ErrorKind::AlreadyExists => match folder.metadata() {
            Err(unseen) => Error::writing(folder, &unseen),
            Ok(found) if found.is_dir() => Error::writing(folder, &cause),
            Ok(_) => Error::writing(folder, &ErrorKind::NotADirectory.into()),
        },
        _ => Error::writing(folder, &cause),
    })
}

pub(crate) fn create_durably(folder: &Path) -> io::Result<()> {
    let folder = std::path::absolute(folder)?;
    let new: Vec<_> = folder.ancestors().take_while(|ancestor| !ancestor.exists()).collect();
    fs::create_dir_all(&folder)?;
    new.iter().filter_map(|new| new.parent()).try_for_each(|parent| File::open(parent)?.sync_all())
}
