//! Makes a huge request for memory abort, as it would on a small machine, however large this one is.

#![expect(unsafe_code, reason = "there is no safe way to be an allocator")]

use std::alloc::{GlobalAlloc, Layout, System};
use std::ptr;

/// A page of Parquet may be this large, and its size is known only from its header.
const LARGEST_BYTES: usize = 1 << 31;

struct Frugal;

#[global_allocator]
static ALLOCATOR: Frugal = Frugal;

// SAFETY: each call goes to the system's allocator unchanged, or fails as any allocator may.
unsafe impl GlobalAlloc for Frugal {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if layout.size() > LARGEST_BYTES {
            return ptr::null_mut();
        }
        // SAFETY: the caller's promises are those that the system's allocator needs.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, start: *mut u8, layout: Layout) {
        // SAFETY: all memory came from the system's allocator.
        unsafe { System.dealloc(start, layout) }
    }
}
