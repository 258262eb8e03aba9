//! The few operations on one folder of files that a store needs, so that they can be simulated.

use std::any::Any;
use std::io;
use std::path::Path;

use uuid::Uuid;

use crate::Mapping;

/// A folder of files. One that is absent gives [`io::ErrorKind::NotFound`].
pub trait Disk: Send + Sync {
    /// What to call the folder in messages.
    fn path(&self) -> &Path;

    /// The names of all files.
    fn list(&self) -> io::Result<Vec<String>>;

    /// The stamp of the file that has this name now.
    fn stamp(&self, name: &str) -> io::Result<Stamp>;

    /// Opens a file to read it.
    fn open(&self, name: &str) -> io::Result<Box<dyn DiskFile>>;

    /// Opens a file to read and write it, after making an empty one if there is none.
    fn create(&self, name: &str) -> io::Result<Box<dyn DiskFile>>;

    /// Removes a name. Whoever has the file open or mapped still has its bytes.
    fn remove(&self, name: &str) -> io::Result<()>;

    /// Makes the names durable, and none of the files' bytes.
    fn sync_folder(&self) -> io::Result<()>;

    /// How much room there is.
    fn space(&self) -> io::Result<Space>;

    /// An id that has never been used. This is a store's only source of randomness.
    fn fresh_id(&self) -> Uuid;

    /// Whether other processes use the folder too.
    fn is_shared(&self) -> bool {
        false
    }

    /// Keeps other processes from the lock with this name until the result is dropped.
    fn lock(&self, _name: &str) -> io::Result<Box<dyn Any>> {
        Ok(Box::new(()))
    }
}

/// An open file of a [`Disk`].
pub trait DiskFile: Send {
    /// This file's stamp.
    fn stamp(&self) -> io::Result<Stamp>;

    /// Fills `buffer`, or gives [`io::ErrorKind::UnexpectedEof`].
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;

    /// The same, but from the device rather than from a cache, where that is possible.
    fn read_uncached_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.read_at(buffer, offset)
    }

    /// The whole of a finished file, as memory.
    fn map(&self) -> io::Result<Mapping>;

    /// Writes all of `bytes`, or fails after writing any part of them.
    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;

    /// Makes the bytes durable, whoever wrote them, and not the file's name.
    fn sync(&self) -> io::Result<()>;
}

/// Enough to tell that a file has been replaced, cut short or written to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stamp {
    /// Differs between two files that exist at once.
    pub inode: u64,
    /// The file's length.
    pub bytes: u64,
    /// Changes when the file is written to. Rot changes nothing, and only a scrub finds that.
    pub written: i64,
}

/// The room on a [`Disk`].
#[derive(Clone, Copy, Debug, Default)]
pub struct Space {
    /// The size of the whole device, or 0 if it does not say.
    pub total_bytes: u64,
    /// What may still be written.
    pub free_bytes: u64,
}
