//! The node and the gateway, apart or in one process.
//!
//! A [`StorageNode`] keeps segments and answers units. A [`Gateway`] keeps nothing: it follows the
//! ledger, stages and commits batches, and plans queries. An embedded store is one of each.

mod embedded;
mod gateway;
mod node;
mod peers;
mod shelf;
pub mod telemetry;
mod workers;

pub use embedded::{lacks_embedded, open_embedded};
pub use gateway::{Gateway, Settings};
pub use node::StorageNode;
pub use workers::Workers;
