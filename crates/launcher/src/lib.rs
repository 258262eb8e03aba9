//! Starting the processes of a cluster.

pub mod ledger_member;
pub mod local_cluster;
pub mod program;
