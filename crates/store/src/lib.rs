//! Immutable, checksummed segments on one disk.
//!
//! A store does not know which segments are visible, or what their columns mean. It keeps what it
//! is given, and returns exactly that or an error.

mod id;
mod mapped;
mod pack;
mod scratch;
mod size;
mod store;

pub use id::{DiskId, SegmentId, StagingId};
pub use mapped::detach;
pub use scratch::Scratch;
pub use size::{array_bytes, batch_bytes};
pub use store::{Store, create_folder};
