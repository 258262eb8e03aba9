//! The node, the gateway and the steward, apart or in one process.
//!
//! A [`StorageNode`] keeps segments and answers units. A [`Gateway`] keeps nothing: it follows the
//! ledger, stages and commits batches, and plans queries. One gateway at a time is also the
//! steward, which repairs, recuts, moves and collects. An embedded store is one of each.

mod census;
mod debt;
mod embedded;
mod gateway;
mod lane;
mod leases;
mod node;
mod overview;
mod peers;
mod roster;
mod shelf;
mod stagger;
mod steward;
mod store_lock;
pub mod telemetry;
mod turns;
mod workers;

pub use embedded::{examine_embedded, open_embedded, open_embedded_with, require_embedded};
pub use gateway::{DirectRoute, Gateway, Guarded, Limits, Settings};
pub use node::StorageNode;
pub use overview::{CatalogOverview, Density, NodeOverview, Overview};
pub use peers::Peers;
pub use steward::Upkeep;
pub use store_lock::StoreLock;
pub use workers::Workers;
