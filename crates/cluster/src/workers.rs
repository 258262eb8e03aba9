//! The cores and the working memory of a process, and the queues for them.

use std::sync::Arc;

use futures::FutureExt;
use skyweave_error::{Error, Result};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::task::AbortOnDropHandle;

/// Room for three of the largest visits at once.
const VISITS_MEMORY_KIB: usize = 512 << 10;

/// Enough to keep eight cores sorting, and small beside the 4 GiB of a small machine.
const OTHERS_MEMORY_KIB: usize = 768 << 10;

/// Visits have a lane of their own. They share the cores with queries and bulk loads, as the
/// operating system sees fit, but never queue behind them.
#[derive(Clone)]
pub struct Workers {
    visits: Lane,
    others: Lane,
}

impl Default for Workers {
    fn default() -> Self {
        Self { visits: Lane::new(VISITS_MEMORY_KIB), others: Lane::new(OTHERS_MEMORY_KIB) }
    }
}

impl Workers {
    pub(crate) fn cores(&self) -> usize {
        self.others.cores
    }

    pub(crate) fn lane(&self, is_visit: bool) -> Lane {
        if is_visit { self.visits.clone() } else { self.others.clone() }
    }
}

/// Runs computations off the async threads, in turn, and no more at once than there are cores.
#[derive(Clone)]
pub(crate) struct Lane {
    cores: usize,
    idle: Arc<Semaphore>,
    memory_kib: usize,
    free_kib: Arc<Semaphore>,
}

impl Lane {
    fn new(memory_kib: usize) -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let [idle, free_kib] = [cores, memory_kib].map(|permits| Arc::new(Semaphore::new(permits)));
        Self { cores, idle, memory_kib, free_kib }
    }

    /// Waits for a core, and computes on it.
    pub(crate) async fn compute<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let core = self.idle.clone().acquire_owned().await.map_err(Error::internal)?;
        blocking(move || {
            let _core = core;
            work()
        })
        .await
    }

    /// Waits until `bytes` of working memory are free, and holds them until the permit is dropped.
    pub(crate) async fn reserve(&self, bytes: usize) -> Result<OwnedSemaphorePermit> {
        let kib = bytes.div_ceil(1024).min(self.memory_kib) as u32;
        self.free_kib.clone().acquire_many_owned(kib).await.map_err(Error::internal)
    }
}

/// Runs work that mostly waits for the disk, and so need not queue for a core.
pub(crate) async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    tokio::task::spawn_blocking(work).await.map_err(Error::internal)?
}

/// Starts `work` now, whether or not the result is being polled. Dropping the result stops it.
pub(crate) fn start<T: Send + 'static>(
    work: impl Future<Output = Result<T>> + Send + 'static,
) -> impl Future<Output = Result<T>> + Send + Unpin {
    AbortOnDropHandle::new(tokio::spawn(work)).map(|joined| joined.map_err(Error::internal)?)
}
