//! The allocator: mimalloc, with huge pages for large allocations only.
//!
//! Left to itself, mimalloc asks for huge pages everywhere. Each new thread then has several of them
//! cleared before it does any work, which on a virtual machine can take tens of milliseconds. A large
//! array uses all of its pages, and does gain from them. See journal/0170-huge-pages-and-threads.md.

use std::alloc::{GlobalAlloc, Layout};
use std::sync::Once;

use mimalloc::MiMalloc;

const HUGE_PAGE_BYTES: usize = 2 << 20;

/// An allocation of this size has a whole huge page in it, wherever it begins.
const LARGE_BYTES: usize = 2 * HUGE_PAGE_BYTES;

/// mimalloc, with huge pages for large allocations only.
pub struct Paged;

/// This must come before the first allocation, which reserves a gigabyte. mimalloc's own switch for
/// it would also take huge pages from the rest of the process, such as NumPy, and from its children.
#[inline]
fn stop_asking_for_huge_pages() {
    static ONCE: Once = Once::new();
    ONCE.call_once(|| mimalloc::option_set_enabled(mimalloc::sys::mi_option_allow_thp, false));
}

/// Tells the kernel whether huge pages are wanted inside an allocation, if it is a large one.
#[inline]
#[expect(unsafe_code, reason = "advice about memory is a system call")]
fn advise(memory: *mut u8, bytes: usize, wants_huge_pages: bool) -> *mut u8 {
    if bytes >= LARGE_BYTES && !memory.is_null() {
        #[cfg(target_os = "linux")]
        {
            let skipped = memory.align_offset(HUGE_PAGE_BYTES);
            let length = (bytes - skipped) / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
            let advice = if wants_huge_pages { libc::MADV_HUGEPAGE } else { libc::MADV_NOHUGEPAGE };
            // SAFETY: the range is inside the allocation, and this advice changes none of its bytes.
            unsafe { libc::madvise(memory.add(skipped).cast(), length, advice) };
        }
    }
    memory
}

#[expect(unsafe_code, reason = "an allocator is an unsafe trait")]
// SAFETY: all memory is mimalloc's, and is resized in place only where mimalloc would do the same.
unsafe impl GlobalAlloc for Paged {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        stop_asking_for_huge_pages();
        // SAFETY: the caller's promises are those that mimalloc needs.
        advise(unsafe { MiMalloc.alloc(layout) }, layout.size(), true)
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        stop_asking_for_huge_pages();
        // SAFETY: as above.
        advise(unsafe { MiMalloc.alloc_zeroed(layout) }, layout.size(), true)
    }

    #[inline]
    unsafe fn dealloc(&self, memory: *mut u8, layout: Layout) {
        // SAFETY: as above.
        unsafe { MiMalloc.dealloc(advise(memory, layout.size(), false), layout) }
    }

    #[inline]
    unsafe fn realloc(&self, memory: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        if layout.size() < LARGE_BYTES {
            // SAFETY: as above.
            return advise(unsafe { MiMalloc.realloc(memory, layout, bytes) }, bytes, true);
        }
        // Advice divides a mapping in three. mimalloc may move an allocation by remapping it, which
        // older kernels cannot do for several mappings at once, so a large one is copied instead.
        // SAFETY: the caller promises that `memory` has `layout`, and that `bytes` makes a layout too.
        unsafe {
            let room = mimalloc::usable_size(memory);
            if (room / 2..=room).contains(&bytes) {
                return advise(advise(memory, layout.size(), false), bytes, true);
            }
            let moved = self.alloc(Layout::from_size_align_unchecked(bytes, layout.align()));
            if !moved.is_null() {
                moved.copy_from_nonoverlapping(memory, bytes.min(layout.size()));
                self.dealloc(memory, layout);
            }
            moved
        }
    }
}

#[cfg(test)]
#[cfg(target_os = "linux")]
mod tests {
    use super::*;

    /// Whether the kernel has been asked for huge pages at `address`.
    fn wants_huge_pages(address: usize) -> bool {
        let maps = std::fs::read_to_string("/proc/self/smaps").unwrap();
        let has_address = |line: &str| {
            let (start, end) = line.split_once(' ')?.0.split_once('-')?;
            let [start, end] = [start, end].map(|text| usize::from_str_radix(text, 16).ok());
            Some((start?..end?).contains(&address))
        };
        let mut lines = maps.lines().skip_while(|line| has_address(line) != Some(true));
        lines.find(|line| line.starts_with("VmFlags:")).unwrap().contains(" hg")
    }

    #[test]
    #[expect(unsafe_code, reason = "an allocator's methods are unsafe")]
    fn an_allocation_keeps_its_bytes_and_has_huge_pages_only_while_it_is_large() {
        let kernel_has_them = std::fs::exists("/sys/kernel/mm/transparent_hugepage").unwrap();
        let layout = |bytes| Layout::from_size_align(bytes, 64).unwrap();
        // SAFETY: `memory` always has the layout of `bytes`, and only bytes that were written are read.
        unsafe {
            let (mut memory, mut bytes) = (Paged.alloc(layout(100)), 100);
            for (mark, kib) in (1..).zip([1, 1000, 5000, 5001, 40_000, 30_000, 6000, 1]) {
                memory.write_bytes(mark, bytes);
                memory = Paged.realloc(memory, layout(bytes), kib << 10);
                let kept = std::slice::from_raw_parts(memory, bytes.min(kib << 10));
                assert!(kept.iter().all(|&byte| byte == mark) && memory.addr() % 64 == 0);
                bytes = kib << 10;
                let is_wanted = kernel_has_them && bytes >= LARGE_BYTES;
                assert_eq!(wants_huge_pages(memory.addr() + bytes / 2), is_wanted, "{kib} KiB");
            }
            Paged.dealloc(memory, layout(bytes));
        }
    }
}
