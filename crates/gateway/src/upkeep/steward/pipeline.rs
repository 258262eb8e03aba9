//! The rewrites that have been planned, from the queues of their nodes until the ledger has them.
//!
//! Each node works through its own queue, and a rewrite is entered once all its nodes have done it.
//! So no node waits for another, and a slow one delays only the cells that it holds.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use skyweave_ledger::{NodeId, State};
use skyweave_protocol::Made;
use tokio::sync::Notify;

use super::plan::{MOST_REWRITES, Rewrite, UnderWay};
use crate::view::leases::Lease;

/// A rewrite, and what its nodes have made so far.
pub(super) struct Job {
    pub(super) rewrite: Rewrite,
    /// The state that it was planned in, which is kept until it is over.
    pub(super) planned: Arc<(State, Lease)>,
    /// An item for each node that has answered or failed. It is `None` if that node made nothing.
    pub(super) made: Mutex<Vec<Option<Vec<Made>>>>,
}

#[derive(Default)]
pub(super) struct Pipeline {
    stages: Mutex<Stages>,
    has_finished: Notify,
}

#[derive(Default)]
struct Stages {
    /// A job is over once nobody else has it.
    all: Vec<Weak<Job>>,
    /// The queue of each node that is at work.
    queues: BTreeMap<NodeId, Vec<Arc<Job>>>,
    finished: Vec<Arc<Job>>,
}

impl Pipeline {
    /// What the next plan must allow for, or none if the ledger is so far behind that it should wait.
    pub(super) fn under_way(&self) -> Option<UnderWay> {
        let (mut stages, mut under_way) = (self.stages.lock(), UnderWay::default());
        stages.all.retain(|job| job.strong_count() > 0);
        for job in stages.all.iter().filter_map(Weak::upgrade) {
            under_way.places.insert(job.rewrite.place());
            job.rewrite.add_to(&mut under_way.unwritten);
        }
        for (&node, queue) in &stages.queues {
            let share = under_way.shares.entry(node).or_default();
            queue.iter().for_each(|job| share.add(job.rewrite.share));
        }
        (stages.finished.len() < MOST_REWRITES).then_some(under_way)
    }

    /// Queues `rewrites` for their nodes. Gives those that were idle, which the caller must set to work.
    pub(super) fn add(&self, rewrites: Vec<Rewrite>, planned: &Arc<(State, Lease)>) -> Vec<NodeId> {
        let (mut stages, mut idle) = (self.stages.lock(), Vec::new());
        for rewrite in rewrites {
            let job = Arc::new(Job { rewrite, planned: planned.clone(), made: Mutex::default() });
            stages.all.push(Arc::downgrade(&job));
            for &node in &job.rewrite.nodes {
                idle.extend((!stages.queues.contains_key(&node)).then_some(node));
                stages.queues.entry(node).or_default().push(job.clone());
            }
        }
        idle
    }

    /// All that is queued for `node`. If that is nothing, it is idle from now on.
    pub(super) fn next_for(&self, node: NodeId) -> Option<Vec<Arc<Job>>> {
        let queues = &mut self.stages.lock().queues;
        let jobs = queues.remove(&node).filter(|jobs| !jobs.is_empty())?;
        queues.insert(node, Vec::new());
        Some(jobs)
    }

    /// Notes what one of its nodes has `made` for `job`.
    pub(super) fn note(&self, job: Arc<Job>, made: Option<Vec<Made>>) {
        let mut all = job.made.lock();
        all.push(made);
        if all.len() == job.rewrite.nodes.len() {
            drop(all);
            self.stages.lock().finished.push(job);
            self.has_finished.notify_one();
        }
    }

    /// The jobs that all their nodes have answered or failed.
    pub(super) fn take_finished(&self) -> Vec<Arc<Job>> {
        std::mem::take(&mut self.stages.lock().finished)
    }

    /// Ends once there may be some.
    pub(super) async fn until_any_has_finished(&self) {
        self.has_finished.notified().await;
    }
}
