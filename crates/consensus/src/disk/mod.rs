//! The few things that a member does to its disk, so that a simulation can stand in for that.

mod folder;
mod memory;

use std::io;

use async_trait::async_trait;

pub use self::folder::Folder;
pub use self::memory::MemoryDisk;

/// A member's folder of files.
#[async_trait]
pub trait Disk: Send + Sync {
    /// What a message calls a file.
    fn describe(&self, name: &str) -> String;

    /// The names of all the files.
    async fn list(&self) -> io::Result<Vec<String>>;

    /// The beginning of a file, from the disk itself if that can be asked for.
    async fn read(&self, name: &str, most_bytes: usize) -> io::Result<Vec<u8>>;

    /// Makes a file of zeros durably, so that writing to it later changes no metadata.
    async fn create(&self, name: &str, bytes: usize) -> io::Result<()>;

    /// Writes to a file that exists. With `syncs`, the whole file is then durable.
    async fn write(&self, name: &str, offset: usize, bytes: Vec<u8>, syncs: bool)
    -> io::Result<()>;

    /// Gives a file these contents, at once and durably.
    async fn replace(&self, name: &str, bytes: Vec<u8>) -> io::Result<()>;

    /// Frees the end of a file.
    async fn shorten(&self, name: &str, bytes: usize) -> io::Result<()>;

    /// Deletes a file. It fails if there is none.
    async fn remove(&self, name: &str) -> io::Result<()>;
}

/// Whether a failure to read is the disk's fault. Others, such as permissions, need a person.
pub(crate) fn is_damage(cause: &io::Error) -> bool {
    use io::ErrorKind::{InvalidData, NotFound, UnexpectedEof};
    // The last is Linux's "structure needs cleaning".
    let faults =
        [rustix::io::Errno::IO.raw_os_error(), rustix::io::Errno::BADMSG.raw_os_error(), 117];
    matches!(cause.kind(), InvalidData | NotFound | UnexpectedEof)
        || cause.raw_os_error().is_some_and(|code| faults.contains(&code))
}
