//! A log that five members keep by Raft, and that survives two old, damaged or empty disks.
//!
//! Raft trusts a voter to remember what it has acknowledged, and an old disk looks just like a good
//! one. So no identity outlives its process here. A [`Member`] that starts beside a quorum copies
//! the log and takes its predecessor's place under a new identity. If there is no quorum, all the
//! members compare their disks, and begin a new *epoch* from the newest. The library therefore
//! never sees a restart. `journal/0071-why-the-ledger-is-safe.md` has the whole argument.
//!
//! A member reaches the world only through a [`Link`] to each of the others, a [`Disk`] and tokio's
//! clock, so the same code runs under a seeded simulation. A [`Client`] is what a gateway holds.

/// Whether the simulation has planted this fault, to show that its checks find it. Outside this
/// crate's own tests, that is never so.
#[cfg(not(test))]
macro_rules! planted {
    ($fault:ident) => {
        false
    };
}

#[cfg(test)]
macro_rules! planted {
    ($fault:ident) => {
        crate::simulation::is_planted(crate::simulation::Planted::$fault)
    };
}

mod client;
mod disk;
mod files;
mod heritage;
mod log;
mod member;
mod plan;
mod protocol;
mod record;
mod run;
#[cfg(test)]
mod simulation;
mod tenancy;
mod view;

pub use client::{AppendError, Client, Stretch};
pub use disk::{Disk, Folder, MemoryDisk};
pub use heritage::{Heritage, HeritageSummary};
pub use member::{Member, Settings, Tuning};
pub use protocol::{Answer, Failure, Link, Reply, Request, Status};
pub use record::End;
pub use run::Run;
