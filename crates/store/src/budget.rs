//! The one budget for a server's memory.
//!
//! Each kind of thing that callers can make a server hold has a stock of its own, which its users
//! share. No stock knows how full the others are, and each only estimates what its things take. So
//! the allocator counts what the whole process really holds, and every stock heeds that count.
//!
//! The kernel goes by what is resident, which includes freed memory that the allocator still has, and
//! the stacks of threads. So the budget shrinks by that much. A machine may have other servers on it,
//! so the budget also shrinks to what that machine has left, or its container if that is less.

use std::alloc::{GlobalAlloc, Layout};
use std::fs::read_to_string;
use std::path::Path;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread::{self, Thread};
use std::time::Duration;

use crate::container;

/// The memory of the machines that the default settings suit.
pub const USUAL_BYTES: usize = 4 << 30;

/// This much of the budget is kept from queries and loads, and the last part of it from visits too.
/// That part is for what is on its way already, and for the system.
const KEPT_FROM_QUERIES_BYTES: usize = 1536 << 20;
const KEPT_FROM_VISITS_BYTES: usize = 1024 << 20;

/// With less than this left, there is no room for an allocator to keep freed memory for later.
const ROOM_FOR_FREED_BYTES: usize = 2560 << 20;

/// What the system takes of a budget. It is already missing from what a machine says it has left.
const SYSTEM_BYTES: usize = 512 << 20;

/// However little its neighbours leave, and however much its allocator cannot give back, a server may
/// hold 512 MiB and still take on queries. So one that has shed its load always recovers.
const LEAST_BYTES: usize = KEPT_FROM_QUERIES_BYTES + (512 << 20);

static BUDGET_BYTES: AtomicUsize = AtomicUsize::new(usize::MAX);

/// The largest budget that the machine had room for at the last look.
static ROOM_BYTES: AtomicUsize = AtomicUsize::new(usize::MAX);

/// What the machine had left at the last look, which includes the kernel's cache of files.
static LEFT_BYTES: AtomicUsize = AtomicUsize::new(0);

/// What was resident at the last look, beyond what the allocator had counted.
static UNCOUNTED_BYTES: AtomicUsize = AtomicUsize::new(0);

static RESERVED_BYTES: AtomicUsize = AtomicUsize::new(0);

/// What is held, spread over counters by address, so that threads seldom meet at one.
static HELD: [Counter; 32] = [const { Counter(AtomicUsize::new(0)) }; 32];

/// Each has a line of the processor's cache to itself.
#[repr(align(128))]
struct Counter(AtomicUsize);

/// The thread that [sleeps until the process grows](sleep_until_growth) is woken whenever one of the
/// counters passes a multiple of this. So at most 64 MiB can be allocated unseen.
const STEP_BYTES: usize = 2 << 20;

static SLEEPER: OnceLock<Thread> = OnceLock::new();

/// Sleeps for `at_most`, or until the process allocates more than a little. Only one thread may ever call this.
pub fn sleep_until_growth(at_most: Duration) {
    SLEEPER.get_or_init(thread::current);
    thread::park_timeout(at_most);
}

/// Gives this process a budget. Without one, it is never short of memory.
pub fn set(bytes: usize) {
    BUDGET_BYTES.store(bytes, Relaxed);
}

/// Fits the budget to the memory that this process has and that its machine has left. Only Linux
/// says what those are. If a look fails, the last one stands.
pub fn look_at_the_machine() {
    let bytes = |path, label| {
        let text = read_to_string(path).ok()?;
        let kib: usize = text.split_once(label)?.1.split_whitespace().next()?.parse().ok()?;
        Some(kib << 10)
    };
    if let Some(own) = bytes("/proc/self/status", "RssAnon:")
        && let Some(left) = bytes("/proc/meminfo", "MemAvailable:")
    {
        let left = left.min(container::left_bytes(Path::new("/")).unwrap_or(left));
        LEFT_BYTES.store(left, Relaxed);
        UNCOUNTED_BYTES.store(own.saturating_sub(held_bytes()), Relaxed);
        ROOM_BYTES.store(room_bytes(BUDGET_BYTES.load(Relaxed), held_bytes(), own, left), Relaxed);
    }
}

/// What a `budget` comes to in a process whose allocator has counted `held` bytes, which has `own`
/// bytes resident, and whose machine has so many `left`.
fn room_bytes(budget: usize, held: usize, own: usize, left: usize) -> usize {
    let uncounted = own.saturating_sub(held);
    budget.min(own + left + SYSTEM_BYTES).saturating_sub(uncounted).max(LEAST_BYTES)
}

/// How much of its files the process may try to keep in the kernel's cache: half of what is left
/// for that. The other half is for whatever was read or written last.
pub fn cache_bytes() -> usize {
    LEFT_BYTES.load(Relaxed).min(BUDGET_BYTES.load(Relaxed)) / 2
}

/// What the process holds, if its allocator is [`Counted`].
pub fn held_bytes() -> usize {
    HELD.iter().map(|counter| counter.0.load(Relaxed)).sum()
}

/// What else it had resident at the last look, which is mostly freed memory that its allocator keeps.
pub fn uncounted_bytes() -> usize {
    UNCOUNTED_BYTES.load(Relaxed)
}

/// By how much the process holds more than it may while it still takes on queries and loads.
pub fn excess_bytes() -> usize {
    beyond(KEPT_FROM_QUERIES_BYTES)
}

/// Whether freed memory must go back to the system at once.
pub fn is_tight() -> bool {
    beyond(ROOM_FOR_FREED_BYTES) > 0
}

/// Whether queries and loads must take no more.
pub fn is_short() -> bool {
    excess_bytes() > 0
}

/// Memory that is about to be allocated, and so is not counted yet. It is set aside until this is dropped.
pub struct Reservation(usize);

impl Reservation {
    /// Sets `bytes` aside, unless the process would be short once the other reservations were used.
    pub fn unless_short(bytes: usize) -> Option<Self> {
        let (others, own) = (RESERVED_BYTES.fetch_add(bytes, Relaxed), Self(bytes));
        (beyond(KEPT_FROM_QUERIES_BYTES + others) == 0).then_some(own)
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        RESERVED_BYTES.fetch_sub(self.0, Relaxed);
    }
}

/// Whether visits must take no more either.
pub fn is_spent() -> bool {
    beyond(KEPT_FROM_VISITS_BYTES) > 0
}

fn beyond(kept_bytes: usize) -> usize {
    let budget_bytes = BUDGET_BYTES.load(Relaxed).min(ROOM_BYTES.load(Relaxed));
    (held_bytes() + kept_bytes).saturating_sub(budget_bytes)
}

/// An allocator whose memory counts against the budget.
pub struct Counted<Inner>(pub Inner);

fn counter_of(memory: *mut u8) -> &'static AtomicUsize {
    &HELD[(memory.addr() >> 16) % HELD.len()].0
}

fn note(memory: *mut u8, bytes: usize) -> *mut u8 {
    if !memory.is_null() {
        let before = counter_of(memory).fetch_add(bytes, Relaxed);
        if before % STEP_BYTES + bytes >= STEP_BYTES
            && let Some(sleeper) = SLEEPER.get()
        {
            // This allocates nothing, and makes a system call only if that thread is asleep here.
            sleeper.unpark();
        }
    }
    memory
}

#[expect(unsafe_code, reason = "an allocator is an unsafe trait")]
// SAFETY: each call goes to the inner allocator unchanged, and its result comes back unchanged.
unsafe impl<Inner: GlobalAlloc> GlobalAlloc for Counted<Inner> {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises are those that the inner allocator needs.
        note(unsafe { self.0.alloc(layout) }, layout.size())
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above.
        note(unsafe { self.0.alloc_zeroed(layout) }, layout.size())
    }

    unsafe fn dealloc(&self, memory: *mut u8, layout: Layout) {
        counter_of(memory).fetch_sub(layout.size(), Relaxed);
        // SAFETY: as above.
        unsafe { self.0.dealloc(memory, layout) }
    }

    unsafe fn realloc(&self, memory: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        // SAFETY: as above.
        let moved = unsafe { self.0.realloc(memory, layout, bytes) };
        if !moved.is_null() {
            counter_of(memory).fetch_sub(layout.size(), Relaxed);
        }
        note(moved, bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn room_mib(held: usize, own: usize, left: usize) -> usize {
        room_bytes(USUAL_BYTES, held << 20, own << 20, left << 20) >> 20
    }

    #[test]
    fn memory_that_is_resident_counts_though_nothing_holds_it() {
        assert_eq!([1500, 2000, 2700].map(|own| room_mib(2000, own, 100_000)), [4096, 4096, 3396]);
        assert_eq!([2000, 2700].map(|own| room_mib(2000, own, 500)), [3012, 3012]);
    }

    #[test]
    fn a_large_allocation_wakes_the_sleeper() {
        let sleeper = thread::spawn(|| sleep_until_growth(Duration::from_hours(24)));
        while SLEEPER.get().is_none() {
            thread::yield_now();
        }
        let memory = std::ptr::dangling_mut();
        counter_of(note(memory, STEP_BYTES)).fetch_sub(STEP_BYTES, Relaxed);
        sleeper.join().unwrap();
    }

    #[test]
    fn a_server_that_holds_little_takes_queries_whatever_is_resident() {
        assert!(room_mib(100, 4000, 0) > 100 + (KEPT_FROM_QUERIES_BYTES >> 20));
    }
}
