//! The threads behind a client, and waiting on them from an ordinary thread.

use std::pin::pin;

use skyweave_error::{Error, Result, invalid};
use skyweave_store::wind_up;
use tokio::runtime::{Builder, Handle};

use crate::Call;

/// A runtime that belongs to one client in one process.
pub(crate) struct Runtime {
    threads: Option<tokio::runtime::Runtime>,
    handle: Handle,
    process: u32,
}

impl Runtime {
    pub(crate) fn new() -> Result<Self> {
        let workers = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
        let threads = Builder::new_multi_thread()
            .worker_threads(workers)
            .thread_name("skyweave")
            .enable_all()
            .build();
        let threads = threads.map_err(|cause| {
            Error::unavailable(format!("cannot start threads ({cause}); raise the limits"))
        })?;
        Ok(Self {
            handle: threads.handle().clone(),
            threads: Some(threads),
            process: std::process::id(),
        })
    }

    /// Starts `work` in the background, unless the threads were left behind by a fork.
    pub(crate) fn start(&self, work: impl Future<Output = ()> + Send + 'static) {
        if std::process::id() == self.process {
            self.handle.spawn(work);
        }
    }

    /// Waits for `work`, unless the call must stop first.
    pub(crate) fn wait<T>(
        &self,
        call: &mut Call,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        if std::process::id() != self.process {
            // `Unavailable` would invite the caller to try again, and would say that its key is unused.
            return Err(invalid!("this was opened before the process forked; open it again here"));
        }
        let mut work = pin!(work);
        loop {
            call.check()?;
            // The watcher runs outside the runtime, so that it may make calls of its own.
            let slice = call.next_wait();
            if let Ok(result) =
                self.handle.block_on(async { tokio::time::timeout(slice, &mut work).await })
            {
                return result;
            }
        }
    }
}

impl Drop for Runtime {
    fn drop(&mut self) {
        // The caller does not wait for the threads: one may be reading a caller's stream, and after a fork
        // they do not exist.
        match self.threads.take() {
            Some(threads) if std::process::id() == self.process => wind_up(threads),
            threads => std::mem::forget(threads),
        }
    }
}
