//! Counting the shapes of the requests that nodes are sent, and those that had to be sent again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use skyweave_protocol::Work;
use skyweave_query::{Piece, Source, Task, Unit};
use skyweave_store::SegmentId;

use crate::checkers::collection::Planned;
use crate::setup::Host;
use crate::world::World;

#[derive(Default)]
pub(crate) struct Requests {
    sent: u64,
    /// The tasks that are under way, as of their first requests. Receipts share their tasks, so each
    /// comes with the number of its job.
    tasks: Vec<(Weak<Task>, u64, Planned)>,
    unanswered: BTreeMap<u64, Request>,
    /// The segments that nodes have made of their own pieces.
    pub(crate) stored: BTreeSet<SegmentId>,
}

struct Request {
    task: Weak<Task>,
    job: u64,
    units: Vec<Unit>,
    /// What to count if its units go elsewhere.
    failovers: Vec<&'static str>,
}

impl Requests {
    /// Counts a request, has it checked, and gives it a number.
    pub(crate) fn note(&mut self, world: &World, from: Host, work: &Work) -> u64 {
        let (task, units) = (Arc::downgrade(&work.task), work.units.clone());
        self.tasks.retain(|(task, ..)| task.strong_count() > 0);
        let is_same = |of: &Weak<Task>, job: u64| of.ptr_eq(&task) && job == work.job;
        if let Some((.., planned)) = self.tasks.iter().find(|(of, job, _)| is_same(of, *job)) {
            planned.on_progress(world, "requests that outlasted a lease");
        } else if let Host::Gateway(gateway) = from {
            self.tasks.push((
                task.clone(),
                work.job,
                Planned::new(world, gateway, world.trace.now_ms()),
            ));
        }
        self.unanswered.retain(|_, earlier| {
            let is_repeated = is_same(&earlier.task, earlier.job)
                && units.first().is_some_and(|of| earlier.units.contains(of));
            earlier.failovers.iter().for_each(|what| world.trace.count(what, is_repeated.into()));
            !is_repeated && earlier.task.strong_count() > 0
        });
        // An upload makes a query's tiling finer than the ledger's. Otherwise only division does.
        let is_stored = |source: &Source| matches!(source, Source::Catalog(_));
        let tiling = world.history.lock().state.tiling.clone();
        let is_divided = work.task.binding().query.sources().all(is_stored)
            && units.iter().any(|of| of.cell().order() > tiling.home(of.keys().start).order());
        let has_several = units.iter().any(|unit| unit.keys() != units[0].keys());
        let shapes = [
            (has_several, "requests of several cells", "failovers of several cells"),
            (is_divided, "requests of divided cells", "failovers of divided cells"),
            (work.destination.is_some(), "requests to store", "failovers of storing"),
        ];
        shapes.iter().for_each(|&(is_so, what, _)| world.trace.count(what, is_so.into()));
        let failovers = shapes.iter().filter(|shape| shape.0).map(|shape| shape.2).collect();
        self.sent += 1;
        self.unanswered.insert(self.sent, Request { task, job: work.job, units, failovers });
        self.sent
    }

    pub(crate) fn on_piece(&mut self, request: u64, piece: &Piece) {
        match &piece.stored {
            // It has yet to be copied, and will be asked for again if it cannot be.
            Some(segment) => drop(self.stored.insert(segment.id)),
            None => drop(self.unanswered.remove(&request)),
        }
    }
}
