//! Nothing is collected while the ledger, or a query whose gateway is in touch, could need it.

use std::collections::BTreeSet;
use std::time::Duration;

use skyweave_error::{Error, Result};
use skyweave_ledger::State;
use skyweave_protocol::{Reply, Run, Save};
use skyweave_query::Question;
use skyweave_store::{Epoch, SegmentId};
use tokio::time::Instant;

use super::{Promise, endings};
use crate::setup::{Scenario, node_called};
use crate::world::World;

/// A gateway that has had a fault may take this long to catch up with the ledger.
const RECOVERY_MS: u64 = 10_000;

/// The copies that each node must keep.
pub(crate) fn kept(world: &World, state: &State) -> Vec<BTreeSet<SegmentId>> {
    let mut kept = vec![BTreeSet::new(); world.setup.nodes];
    for (node, segment) in state.kept() {
        kept[node_called(&state.members.get(node).name)].insert(segment);
    }
    kept
}

/// A copy that must be kept, and was there at the last look, can have gone only through a fault.
pub(crate) fn inspect(world: &World) {
    let state = world.history.lock().state.clone();
    let mut disks = world.disks.lock();
    for (node, kept) in kept(world, &state).into_iter().enumerate() {
        let packs = disks.packs(node, "");
        let held: BTreeSet<_> = packs.iter().flat_map(|(_, sound)| sound.iter().copied()).collect();
        let seen = std::mem::replace(&mut disks.bays[node].seen, Vec::from_iter(&kept & &held));
        for gone in seen.iter().filter(|segment| !held.contains(segment)) {
            world.trace.count("copies collected", 1);
            if kept.contains(gone) {
                world.trace.violate(Promise::Collection, format_args!("node{node} lost {gone}"));
            }
        }
    }
}

/// Work that a gateway has planned, for whose sake the fence must wait.
#[derive(Clone, Copy)]
pub(crate) struct Planned {
    gateway: usize,
    began_ms: u64,
    /// It planned on a state that is no later than this.
    epoch: Epoch,
}

impl Planned {
    pub(crate) fn new(world: &World, gateway: usize, began_ms: u64) -> Self {
        Self { gateway, began_ms, epoch: world.history.lock().state.calendar.now }
    }

    /// It is still going on. If that is after a lease would have lapsed, it counts as `slow`.
    pub(crate) fn on_progress(self, world: &World, slow: &'static str) {
        let troubled_until_ms = world.troubled_until_ms.lock()[self.gateway];
        let is_in_touch = troubled_until_ms == 0 || troubled_until_ms + RECOVERY_MS < self.began_ms;
        if is_in_touch {
            let calendar = world.history.lock().state.calendar.clone();
            let is_slow = 1000 * (calendar.now.0 - self.epoch.0) > world.setup.lease_ms();
            world.trace.count(slow, is_slow.into());
            if calendar.fence > self.epoch {
                let how = format!("the fence passed {slow}, of work from {} ms", self.began_ms);
                world.trace.violate(Promise::Collection, how);
            }
        }
    }
}

/// A run whose replies are being read.
#[derive(Clone)]
pub(crate) struct Reader {
    /// None for a statement, which is worked out ahead of its reader and may have ended before its
    /// last replies go. It is held to the fence at each of its requests instead, as all work is.
    planned: Option<Planned>,
    /// By the gateway's clock.
    began: Instant,
    time_left: Option<Duration>,
    pub(crate) save: Option<Save>,
}

impl Reader {
    pub(crate) fn new(planned: Planned, began: Instant, run: Run) -> Self {
        let Run { question, time_left, save, .. } = run;
        let runs_ahead = matches!(question, Question::Statement(_)) && save.is_none();
        Self { planned: (!runs_ahead).then_some(planned), began, time_left, save }
    }

    pub(crate) fn on_reply(&self, world: &World, reply: &Result<Reply>) {
        // A run needs nothing more once it has been ended or saved.
        let deadline = self.time_left.filter(|&of| of <= self.began.elapsed());
        // Only a leap of the gateway's clock makes a reader seem to have been away for so long.
        let may_be_idle = self.began.elapsed() >= world.setup.settings.limits.idle;
        match reply {
            Ok(Reply { saved: Some(_), .. }) => return,
            Err(Error::Unavailable(why)) if may_be_idle && why.contains("keep reading") => return,
            Err(error) if endings::was_asked_for(world, deadline, error) => return,
            _ => {}
        }
        self.planned.iter().for_each(|of| of.on_progress(world, "replies that outlasted a lease"));
        if let (Scenario::Calm, Err(error)) = (world.setup.scenario, reply)
            && !self.has_lost_its_name(world, error)
        {
            world.trace.violate(Promise::Collection, format_args!("with no fault, {error}"));
        }
    }

    fn has_lost_its_name(&self, world: &World, error: &Error) -> bool {
        self.save.as_ref().is_some_and(|Save { name, as_of, .. }| {
            matches!(error, Error::Conflict(_))
                || world.history.lock().was_dropped_since(name, *as_of)
        })
    }
}
