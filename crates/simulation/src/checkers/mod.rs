//! One checker for each promise. They see what clients see, the true log, and the disks' bytes.

pub(crate) mod atomicity;
pub(crate) mod candour;
pub(crate) mod collection;
pub(crate) mod columns;
pub(crate) mod completeness;
pub(crate) mod composure;
pub(crate) mod durability;
pub(crate) mod endings;
pub(crate) mod exactness;
pub(crate) mod following;
pub(crate) mod freshness;
pub(crate) mod healing;
pub(crate) mod keys;
pub(crate) mod objects;
pub(crate) mod patience;
pub(crate) mod racks;
pub(crate) mod rollback;
pub(crate) mod saving;
pub(crate) mod surveys;
pub(crate) mod tails;
pub(crate) mod times;
pub(crate) mod withdrawals;

use crate::history::Step;
use crate::world::World;

/// Something that must hold in every run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// Every pair is reported once, as the reference has it.
    Exactness,
    /// What is acknowledged survives the loss of a rack and a node.
    Durability,
    /// A query reflects all that was acknowledged before it began.
    Freshness,
    /// An answer is never silently short.
    Completeness,
    /// A batch is applied whole and once, or not at all, and its sender is not misled as to which.
    Atomicity,
    /// A key is used once, however old it is.
    Keys,
    /// Each row has the object that a replay in order of version gives it.
    Objects,
    /// A result is saved whole and once, or not at all, and its caller is not misled as to which.
    Saving,
    /// A follower is given every batch and retraction, once each and in order.
    Following,
    /// Times rise and are about right, and nothing is retracted before its time.
    Times,
    /// Nothing is collected that the ledger or a connected query needs.
    Collection,
    /// Once the faults stop, the cluster heals, tidies up and comes to rest.
    Healing,
    /// A cluster that says it is healthy is so.
    Candour,
    /// A short outage moves nothing that was in its place.
    Patience,
    /// A ledger that has lost entries stops commits, reads and collection.
    Rollback,
    /// With fewer than five racks, a cluster starts only if the weaker promise is accepted.
    Racks,
    /// Nothing panics, and there is no internal error.
    Composure,
}

pub(crate) fn on_step(world: &World, step: &Step) {
    crate::tally::on_step(world, step);
    keys::on_step(world, step);
    atomicity::on_step(world, step);
    objects::on_step(world, step);
    surveys::on_step(world, step);
    saving::on_step(world, step);
    tails::on_step(world, step);
    times::on_step(world, step);
    withdrawals::on_step(world, step);
    durability::on_step(world, step);
    patience::on_step(world, step);
    racks::on_step(world, step);
}
