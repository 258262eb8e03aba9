//! Immutable, checksummed segments on one disk.
//!
//! A store does not know which segments are visible, or what their columns mean. It keeps what it
//! is given, and returns exactly that or an error.

mod id;
mod mapped;
mod pack;
mod scratch;
mod store;

pub use id::{SegmentId, StagingId};
pub use scratch::Scratch;
pub use store::{Store, create_folder};
