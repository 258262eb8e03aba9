//! Keeping `fork` from copying a lock while it is held.
//!
//! A forked child gets all of its parent's memory and only one of its threads. A lock that another
//! thread held stays locked in the child for ever, and Python's users fork freely.

#![expect(unsafe_code, reason = "there is no safe way to hear of a fork")]

use std::cell::Cell;
use std::ops::Deref;
use std::sync::OnceLock;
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

/// A static value that is made when it is first used, like a `LazyLock`. A child that was forked
/// while one of those was being made would wait for it for ever.
pub struct Lazy<T> {
    value: OnceLock<T>,
    make: fn() -> T,
}

/// Counts this thread as making a [`Lazy`], even if that ends in a panic.
struct Making {
    _no_fork: NoFork,
}

thread_local!(static IS_MAKING: Cell<bool> = const { Cell::new(false) });

impl Drop for Making {
    fn drop(&mut self) {
        IS_MAKING.set(false);
    }
}

impl<T> Lazy<T> {
    /// `make` may use other such values, but must take no [`NoFork`] of its own.
    pub const fn new(make: fn() -> T) -> Self {
        Self { value: OnceLock::new(), make }
    }
}

impl<T> Deref for Lazy<T> {
    type Target = T;

    fn deref(&self) -> &T {
        let is_outermost = self.value.get().is_none() && !IS_MAKING.replace(true);
        let _making = is_outermost.then(|| Making { _no_fork: NoFork::begin() });
        self.value.get_or_init(self.make)
    }
}

#[cfg(test)]
mod tests {
    use std::io::ErrorKind;
    use std::os::unix::process::CommandExt;
    use std::process::Command;

    use super::*;

    static HAS_BEGUN: AtomicBool = AtomicBool::new(false);
    static INNER: Lazy<u8> = Lazy::new(|| 7);
    static OUTER: Lazy<u8> = Lazy::new(|| {
        HAS_BEGUN.store(true, SeqCst);
        while FORKS.load(SeqCst) == 0 {
            sleep(MOMENT);
        }
        sleep(Duration::from_millis(100));
        *INNER
    });

    #[test]
    fn a_child_that_is_forked_while_a_value_is_being_made_finds_it_made() {
        drop(NoFork::begin());
        let maker = std::thread::spawn(|| *OUTER);
        while !HAS_BEGUN.load(SeqCst) {
            sleep(MOMENT);
        }
        let look = || OUTER.value.get().map(drop).ok_or(ErrorKind::Deadlock.into());
        let mut child = Command::new("true");
        // SAFETY: the child only reads an atomic before it becomes another program.
        unsafe { child.pre_exec(look) };
        assert!(child.status().is_ok(), "the child found the value half made");
        assert_eq!(maker.join().unwrap(), 7);
    }
}
