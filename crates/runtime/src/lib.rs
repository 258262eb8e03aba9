//! What nodes, gateways and clients all run on: threads, fair turns at the cores, and calls to nodes.
//!
//! Work goes through a [`lane::Lane`] of the process's [`Workers`], which gives visits priority and
//! lets users take [`turns`]. [`Peers`] are the nodes that the process has called.

pub mod compiling;
pub mod lane;
pub mod peers;
mod pool;
pub mod shelf;
pub mod stagger;
pub mod telemetry;
pub mod turns;
pub mod workers;

pub use peers::Peers;
pub use workers::Workers;
