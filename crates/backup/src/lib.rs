//! The files of back-ups, in a folder or an object store.
//!
//! ```text
//! owner                                        the store or cluster that began the first back-up
//! version-VERSION-of-CLUSTER.jsonl             the first manifest of each version that was backed up
//! version-VERSION-of-CLUSTER.CHECKSUM.jsonl    any later one that differs from it
//! segments/SEGMENT.CHECKSUM.arrows             a file for each segment, which manifests share
//! ```
//!
//! A file appears whole or not at all, a manifest only after all that it names, and nothing is ever
//! deleted. Only a file that is named for its checksum is ever replaced, and so only by the bytes that
//! it should have. Back-ups and restores may be killed, or run at once, without spoiling each other.

mod manifest;
mod ownership;
mod place;
mod reading;
mod segment_file;
mod writing;

use skyweave_error::{Error, Result};

pub use place::Place;
pub use reading::Backup;
pub use writing::{Summary, back_up};

/// Enough to hide the wait for a sync or an object store, and few enough to fit in memory.
const FILES_AT_ONCE: usize = 8;

/// Runs work that waits for a disk, or keeps a core busy, off the async threads.
async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    tokio::task::spawn_blocking(work).await.map_err(Error::internal)?
}
