//! A server's two sets of threads: those that serve visits, and those that give way to them.
//!
//! Work keeps its priority from process to process. A call that is made on a low thread travels on
//! a connection of its own, whose other end is served by low threads too. So a query's encoding,
//! encryption and copying give way just as its computing does.
//!
//! Only a server divides its threads. Anywhere else, all of this does nothing.

use std::cell::Cell;
use std::sync::OnceLock;

use skyweave_error::{Error, Result};
use tokio::runtime::{Builder, Handle, Runtime};

/// Such a thread gets a seventieth of a core that visits keep busy, so it is slow but never stuck.
#[cfg(target_os = "linux")]
const LOW_NICENESS: i32 = 19;

/// One query may keep a thread for long, and another's bytes must still move meanwhile.
const FEWEST_LOW_THREADS: usize = 2;

static RUNTIMES: OnceLock<(Handle, Runtime)> = OnceLock::new();

thread_local! {
    static CURRENT: Cell<Priority> = const { Cell::new(Priority::High) };
}

/// Which threads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// For visits, pings, the ledger and the steward.
    High,
    /// For queries and bulk loads.
    Low,
}

impl Priority {
    /// Takes the caller's runtime for the high one, and starts a low one at least as large.
    pub fn divide() -> Result<()> {
        let high = Handle::current();
        let low = Builder::new_multi_thread()
            .worker_threads(high.metrics().num_workers().max(FEWEST_LOW_THREADS))
            .thread_name("low")
            .on_thread_start(Self::lower)
            .enable_all()
            .build();
        RUNTIMES.set((high, low.map_err(Error::internal)?)).map_err(|(_, low)| {
            low.shutdown_background();
            Error::internal("the threads are divided already")
        })
    }

    /// Whether this process has low threads.
    pub fn is_divided() -> bool {
        RUNTIMES.get().is_some()
    }

    /// That of the calling thread.
    pub fn current() -> Self {
        CURRENT.get()
    }

    /// The runtime for work of this priority. A thread inherits its priority from the one that
    /// starts it, so a low one must never call `spawn_blocking` on the high runtime.
    pub fn runtime(self) -> Handle {
        match (self, RUNTIMES.get()) {
            (Self::High, Some((high, _))) => high.clone(),
            (Self::Low, Some((_, low))) => low.handle().clone(),
            (_, None) => Handle::current(),
        }
    }

    /// Makes the calling thread a low one, for good.
    pub fn lower() {
        CURRENT.set(Self::Low);
        // Only on Linux is a priority the thread's own, and not the whole process's.
        #[cfg(target_os = "linux")]
        let _ = rustix::process::nice(LOW_NICENESS);
    }
}
