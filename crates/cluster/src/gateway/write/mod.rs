//! The write path: how a batch gets from a sender onto the nodes and into the ledger.
//!
//! A batch whose rows come through the gateway begins in [`ingest`]. If it is small, it is stored
//! and committed with others in a [`group`], which is also [matched together](group_matches), and a
//! [`flush`] later moves its rows to their cells. A visit that goes straight to the nodes begins in
//! [`orders`] and comes back in [`handover`]. All end in [`commit`] and [`receipt`].
//! A batch that asks for lasting objects goes through [`association`], whatever its size.

mod association;
mod assuming;
mod commit;
mod copies;
mod districts;
mod eras;
mod flush;
mod flushing;
pub(super) mod gathering;
mod group;
mod group_matches;
mod handover;
mod headings;
pub(super) mod ingest;
mod objects;
pub(super) mod orders;
mod pacing;
pub(super) mod receipt;
mod relaying;
mod renewal;
mod repeats;
mod reruns;
mod settling;
mod shares;
pub(super) mod staging;
mod stand_ins;
mod tables;
mod tasks;
mod together;
mod traffic;
mod turns;
mod waits;

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use self::flushing::Flushing;
use self::group::Groups;
use self::pacing::Pacing;
use self::relaying::Relaying;
use self::shares::Shares;
use self::tasks::Tasks;
use self::traffic::Traffic;
use self::turns::LocalTurns;
use self::waits::Waits;
use crate::Workers;
use crate::roster::Roster;

/// What a gateway keeps in memory about the batches that it is taking.
#[derive(Default)]
pub(super) struct Writing {
    groups: Groups,
    flushing: Flushing,
    pacing: Pacing,
    relaying: Relaying,
    shares: Shares,
    tasks: Tasks,
    traffic: Traffic,
    turns: LocalTurns,
    waits: Waits,
    /// What the columns take of the new catalogs that are being proposed.
    proposed_heading_bytes: Arc<AtomicUsize>,
}

/// Puts segments on enough disks, and keeps their copies counting until they are committed.
/// It knows nothing of batches, so restores and saved results use it too.
#[derive(Clone)]
pub(super) struct Stager {
    roster: Arc<Roster>,
    workers: Workers,
}

impl Stager {
    pub(super) fn new(roster: Arc<Roster>, workers: Workers) -> Self {
        Self { roster, workers }
    }
}
