//! What stands in for the wire: the protocol's two traits, over the simulated network.

mod gateway;
mod node;

pub(crate) use self::gateway::to_gateways;
pub(crate) use self::node::to_nodes;
