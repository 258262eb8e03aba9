//! This gateway's jobs. They are only in its memory, and each is seen only by its own user.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use skyweave_error::{Error, Result};
use skyweave_protocol::User;

use super::job::{Job, now};
use crate::stock::{Holding, Stock};
use crate::{Caller, Parameters};

/// One user gets half of these at most, and half of the memory for parameters and results.
const MOST_JOBS: usize = 512;
const MEMORY_BYTES: usize = 512 << 20;

const SWEEP_PAUSE: Duration = Duration::from_secs(10);

pub(crate) struct Jobs {
    by_id: Mutex<HashMap<String, Arc<Job>>>,
    places: Arc<Stock<User>>,
    memory: Arc<Stock<User>>,
}

impl Jobs {
    /// None so far. Those whose time is up will be destroyed whether or not anybody asks.
    pub(crate) fn start() -> Arc<Self> {
        let (places, memory) = (Stock::new(MOST_JOBS), Stock::new(MEMORY_BYTES));
        let jobs = Arc::new(Self { by_id: Mutex::default(), places, memory });
        let swept = Arc::downgrade(&jobs);
        tokio::spawn(async move {
            while swept.upgrade().inspect(|jobs| jobs.sweep()).is_some() {
                tokio::time::sleep(SWEEP_PAUSE).await;
            }
        });
        jobs
    }

    pub(super) fn create(&self, caller: &Caller, parameters: Parameters) -> Result<Arc<Job>> {
        let owner = &caller.user;
        let mut place = self.places.open(owner.clone());
        if !place.try_take(1) {
            return Err(Error::overloaded(format!(
                "user {owner} has their share of this gateway's jobs; delete some"
            )));
        }
        let job = Arc::new(Job::new(caller, place, self.memory.clone()));
        job.set_parameters(parameters)?;
        self.by_id.lock().insert(job.id.clone(), job.clone());
        Ok(job)
    }

    /// Another user's job is not there, just as one that never was.
    pub(super) fn find(&self, caller: &Caller, id: &str) -> Result<Arc<Job>> {
        self.of(caller).into_iter().find(|job| job.id == id).ok_or_else(|| {
            Error::NotFound(
                "you have no such job here: it has expired, or its gateway is another or has restarted; submit it again".into(),
            )
        })
    }

    /// Memory for a result, none so far, out of the share of `owner`.
    pub(super) fn memory(&self, owner: &User) -> Holding<User> {
        self.memory.open(owner.clone())
    }

    /// Newest first.
    pub(super) fn of(&self, caller: &Caller) -> Vec<Arc<Job>> {
        self.sweep();
        let mut jobs: Vec<_> =
            self.by_id.lock().values().filter(|job| job.is_shown_to(caller)).cloned().collect();
        jobs.sort_by_key(|job| std::cmp::Reverse(job.created));
        jobs
    }

    pub(super) fn destroy(&self, job: &Job) {
        self.by_id.lock().remove(&job.id);
        job.abort();
    }

    fn sweep(&self) {
        let now = now();
        let mut by_id = self.by_id.lock();
        let expired = by_id.extract_if(|_, job| job.state.borrow().destruction <= now);
        expired.for_each(|(_, job)| job.abort());
    }
}
