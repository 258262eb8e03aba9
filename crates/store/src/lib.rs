//! Immutable, checksummed segments on one disk.
//!
//! A store does not know which segments are visible, or what their columns mean. It keeps what it
//! is given, and returns exactly that or an error.

mod anchor;
mod block;
pub mod budget;
mod bus_error;
mod codec;
mod column;
mod disk;
mod earlier;
mod encoding;
mod folder;
mod footprints;
mod fork;
mod id;
mod kind;
mod label;
mod lookup;
mod mapping;
pub mod memory;
mod open_packs;
mod outline;
mod pack;
mod packing;
mod packs;
mod picking;
mod reader;
mod reading;
mod scratch;
mod scratch_file;
mod scrub;
mod selection;
mod size;
mod small_segments;
mod spill;
mod store;
mod stored;
mod strips;
mod sweep;
mod threads;
mod vectors;
mod warming;
mod watchdog;

pub use anchor::Anchor;
pub use column::{detach, nameless};
pub use disk::{Disk, DiskFile, Space, Stamp};
pub use folder::create_folder;
pub use footprints::Footprints;
pub use fork::{Lazy, NoFork};
pub use id::{ClusterId, DiskId, Epoch, SegmentId, StagingId, draw_ids_from, fresh_id};
pub use lookup::IdSet;
pub use mapping::Mapping;
pub use outline::{BLOCK_ROWS, Outline, pick_blocks};
pub use packing::{Encoded, NewSegment, Packing, Roles};
pub use reading::Reading;
pub use scratch::{Charge, Quota, Scratch};
pub use scratch_file::ScratchFile;
pub use selection::Selection;
pub use size::{array_bytes, batch_bytes};
pub use spill::ScratchRows;
pub use store::{Store, Usage};
pub use sweep::Progress;
pub use threads::{spawn_detached, wind_up};
pub use warming::{Crowd, Crowds};
pub use watchdog::{DiskCondition, computing, watch_own_disk};
