//! Surviving a read of a mapped file that has been cut short, or that lies on a bad sector.
//!
//! The kernel cannot return an error from a read of memory, so it sends SIGBUS, which would end the
//! process. Our handler marks the mapping as failed and puts zeros in its place. The interrupted
//! code then runs on to its end, where it must check its input in any case, and its work is thrown away.

#![expect(unsafe_code, reason = "there is no safe way to handle a signal or to replace a mapping")]

use std::ffi::{c_int, c_void};
use std::sync::OnceLock;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::{io, mem, ptr};

use memmap2::Mmap;

use crate::NoFork;

/// Linux allows a process 65,530 mappings, unless it has been told otherwise.
const MOST_MAPPINGS: usize = 1 << 16;

/// Where our mappings are. It has no lock, because neither a signal handler nor a child of `fork`
/// could safely take one.
static SLOTS: [Slot; MOST_MAPPINGS] = [const { Slot::vacant() }; MOST_MAPPINGS];
static NEXT_SLOT: AtomicUsize = AtomicUsize::new(0);
static SLOTS_TAKEN: AtomicUsize = AtomicUsize::new(0);

/// What the process did about SIGBUS before our handler was installed.
static EARLIER_ACTION: OnceLock<libc::sigaction> = OnceLock::new();

struct Slot {
    /// The mapping's address, or 0 if the slot is vacant.
    start: AtomicUsize,
    bytes: AtomicUsize,
    has_failed: AtomicBool,
}

impl Slot {
    const fn vacant() -> Self {
        let (start, bytes) = (AtomicUsize::new(0), AtomicUsize::new(0));
        Self { start, bytes, has_failed: AtomicBool::new(false) }
    }

    fn contains(&self, address: usize) -> bool {
        let (start, bytes) = (self.start.load(SeqCst), self.bytes.load(SeqCst));
        // The second look shows that the start and the length are those of one mapping.
        start != 0 && (start..start + bytes).contains(&address) && self.start.load(SeqCst) == start
    }
}

/// A mapping that turns to zeros if any part of it cannot be read.
pub(crate) struct Guarded {
    pub(crate) mapping: Mmap,
    slot: &'static Slot,
}

impl Guarded {
    pub(crate) fn new(mapping: Mmap) -> io::Result<Self> {
        if EARLIER_ACTION.get().is_none() {
            let _no_fork = NoFork::begin();
            EARLIER_ACTION.get_or_init(install_handler);
        }
        let start = mapping.as_ptr().addr();
        let slot = (0..MOST_MAPPINGS)
            .map(|_| &SLOTS[NEXT_SLOT.fetch_add(1, SeqCst) % MOST_MAPPINGS])
            .find(|slot| slot.start.compare_exchange(0, start, SeqCst, SeqCst).is_ok())
            .ok_or_else(|| {
                io::Error::new(io::ErrorKind::OutOfMemory, "too many files are mapped")
            })?;
        slot.bytes.store(mapping.len(), SeqCst);
        SLOTS_TAKEN.fetch_add(1, SeqCst);
        Ok(Self { mapping, slot })
    }

    /// Whether all the stores of this process together have half of its mappings. The program needs
    /// the rest for its threads and its memory, so a new one must then not be kept.
    pub(crate) fn are_scarce() -> bool {
        SLOTS_TAKEN.load(SeqCst) >= MOST_MAPPINGS / 2
    }

    /// Whether it has turned to zeros.
    pub(crate) fn has_failed(&self) -> bool {
        self.slot.has_failed.load(SeqCst)
    }
}

impl Drop for Guarded {
    /// This runs before the file is unmapped, so a slot never names memory that is somebody else's.
    fn drop(&mut self) {
        self.slot.bytes.store(0, SeqCst);
        self.slot.has_failed.store(false, SeqCst);
        self.slot.start.store(0, SeqCst);
        SLOTS_TAKEN.fetch_sub(1, SeqCst);
    }
}

/// Returns the action that it has replaced.
fn install_handler() -> libc::sigaction {
    // SAFETY: zeros are a valid action with an empty mask, and the handler has the signature that
    // `SA_SIGINFO` calls for. The call can fail only if its arguments are invalid.
    unsafe {
        let (mut ours, mut earlier): (libc::sigaction, libc::sigaction) = mem::zeroed();
        ours.sa_sigaction = handle as *const () as usize;
        ours.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK | libc::SA_RESTART;
        libc::sigaction(libc::SIGBUS, &ours, &mut earlier);
        earlier
    }
}

/// When this returns, the instruction that failed is run again.
extern "C" fn handle(_signal: c_int, details: *mut libc::siginfo_t, _context: *mut c_void) {
    // SAFETY: the kernel gives a handler valid details.
    let (code, address) = unsafe { ((*details).si_code, (*details).si_addr().addr()) };
    // Other codes mean that a process sent the signal, as Python's `faulthandler` does to pass a
    // fault on. Such a signal has no address, but the fault happens again and then has one.
    if !(1..=0xff).contains(&code) {
        return;
    }
    if SLOTS.iter().find(|slot| slot.contains(address)).is_some_and(replace_with_zeros) {
        return;
    }
    // The fault is not ours, so it is left to whatever would have dealt with it.
    if let Some(earlier) = EARLIER_ACTION.get() {
        // SAFETY: the kernel gave us this action, and `sigaction` may be called in a handler.
        unsafe { libc::sigaction(libc::SIGBUS, earlier, ptr::null_mut()) };
    }
}

/// Says whether it succeeded. The whole mapping goes, so that a bad disk is waited for only once.
fn replace_with_zeros(slot: &Slot) -> bool {
    // Another thread that sees the zeros must see the mark too.
    slot.has_failed.store(true, SeqCst);
    let start = ptr::without_provenance_mut(slot.start.load(SeqCst));
    let flags = libc::MAP_FIXED | libc::MAP_PRIVATE | libc::MAP_ANONYMOUS;
    // SAFETY: this thread was reading the mapping, which therefore lives until the handler returns.
    // `mmap` is a plain system call, and replaces the pages in one step.
    let zeros =
        unsafe { libc::mmap(start, slot.bytes.load(SeqCst), libc::PROT_READ, flags, -1, 0) };
    zeros != libc::MAP_FAILED
}
