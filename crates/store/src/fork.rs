//! Keeping `fork` from copying a lock while it is held.
//!
//! A forked child gets all of its parent's memory and only one of its threads. A lock that another
//! thread held stays locked in the child for ever, and Python's users fork freely.

#![expect(unsafe_code, reason = "there is no safe way to hear of a fork")]

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::thread::sleep;
use std::time::Duration;

// These are plain counters, since a mutex would itself be copied along with its waiting threads.
static HOLDERS: AtomicUsize = AtomicUsize::new(0);
static FORKS: AtomicUsize = AtomicUsize::new(0);
static IS_LISTENING: AtomicBool = AtomicBool::new(false);

const MOMENT: Duration = Duration::from_micros(200);

/// While one of these exists, any `fork` of this process waits.
///
/// Take it before a lock that a child would need. Its holder must not fork, take a second one, or
/// wait for a thread that may be about to take one.
pub struct NoFork(());

impl NoFork {
    /// Waits for any fork that has begun.
    pub fn begin() -> Self {
        if !IS_LISTENING.load(SeqCst) {
            // SAFETY: the handlers touch only atomics. If threads race here, each runs twice.
            unsafe { libc::pthread_atfork(Some(before), Some(in_parent), Some(in_child)) };
            IS_LISTENING.store(true, SeqCst);
        }
        loop {
            HOLDERS.fetch_add(1, SeqCst);
            if FORKS.load(SeqCst) == 0 {
                return Self(());
            }
            HOLDERS.fetch_sub(1, SeqCst);
            wait_for_none(&FORKS);
        }
    }
}

impl Drop for NoFork {
    fn drop(&mut self) {
        HOLDERS.fetch_sub(1, SeqCst);
    }
}

extern "C" fn before() {
    FORKS.fetch_add(1, SeqCst);
    wait_for_none(&HOLDERS);
}

extern "C" fn in_parent() {
    FORKS.fetch_sub(1, SeqCst);
}

extern "C" fn in_child() {
    FORKS.store(0, SeqCst);
    HOLDERS.store(0, SeqCst);
}

fn wait_for_none(count: &AtomicUsize) {
    while count.load(SeqCst) > 0 {
        sleep(MOMENT);
    }
}
