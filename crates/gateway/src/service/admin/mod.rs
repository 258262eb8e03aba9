//! Administration: which nodes belong to the cluster, how it is doing, and its back-ups.

pub(super) mod backup;
mod inspection;
pub(super) mod lookout;
pub(crate) mod membership;
pub(super) mod summary;
pub(super) mod tally;
mod upgrading;
pub(super) mod vitals;
