//! The protocol's calls on the wire.
//!
//! Every call is an exchange of parcels. A client's travel by Arrow Flight, and those between servers
//! in plain frames. Nothing here retries or decides anything: a failure of the link is an error like
//! any other, and the caller knows what to do about it.
//! Flight's other methods, on a gateway's port only, are Flight SQL.

mod conversation;
mod corked;
mod declared;
mod dialling;
mod door;
mod exchange;
mod flight_sql;
mod frames;
mod gateway;
#[cfg(test)]
mod golden;
mod grpc;
mod hesitant;
mod inflow;
mod link;
mod narrow;
mod node;
mod outflow;
mod parcel;
mod plain;
mod silence;
mod socket;

pub use gateway::{RemoteGateway, serve_gateway, token_to_read};
pub use link::listen;
pub use node::{connect_as_gateway, connect_as_sender, connect_to_nodes, serve_node};
