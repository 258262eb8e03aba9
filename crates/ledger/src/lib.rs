//! The ledger: the ordered log that makes batches visible, and the state that the log builds.
//!
//! A [`Log`] only orders opaque entries and checks their conditions. What entries mean is decided
//! once, in [`Entry`] and [`State`], for every kind of log. A [`Ledger`] joins the two.

mod embedded;
mod entry;
mod etcd;
mod layout;
mod ledger;
mod log;
mod members;
mod placement;
mod position;
pub mod schema_bytes;
mod segments;
mod state;
mod version;

pub use embedded::EmbeddedLog;
pub use entry::{Commit, Entry, Fingerprint, Part, Target};
pub use etcd::{EtcdAccess, EtcdLog, EtcdTls, protocol as etcd_protocol};
pub use layout::Layout;
pub use ledger::Ledger;
pub use log::{Checkpoint, Log, Stretch};
pub use members::{Holder, Holders, Member, Members, NodeId, Nodes};
pub use placement::Placement;
pub use position::Position;
pub use segments::{Segment, SegmentIndex};
pub use state::{Catalog, Load, State};
pub use version::Version;
