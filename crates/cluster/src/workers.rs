//! The cores and the working memory of a process, which all its requests queue for in turn.

use std::sync::Arc;

use futures::FutureExt;
use skyweave_error::{Error, Result};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::task::AbortOnDropHandle;

/// Enough to keep ten cores sorting, and small beside the 4 GiB of a small machine.
const WORKING_MEMORY_KIB: usize = 768 << 10;

/// Runs computations off the async threads, no more at once than there are cores.
#[derive(Clone)]
pub struct Workers {
    cores: usize,
    idle: Arc<Semaphore>,
    free_kib: Arc<Semaphore>,
}

impl Default for Workers {
    fn default() -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        Self {
            cores,
            idle: Arc::new(Semaphore::new(cores)),
            free_kib: Arc::new(Semaphore::new(WORKING_MEMORY_KIB)),
        }
    }
}

impl Workers {
    pub(crate) fn cores(&self) -> usize {
        self.cores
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
        let kib = bytes.div_ceil(1024).min(WORKING_MEMORY_KIB) as u32;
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
