//! Starting the processes of a cluster.

pub mod ledger_member;
