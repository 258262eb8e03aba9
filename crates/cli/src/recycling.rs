//! Handing a thread the small blocks that it has just freed, while they are still in the processor's cache.
//!
//! mimalloc goes round a whole page before it reuses a block, and a gateway's pages are riddled with the
//! ledger's lasting ones. So nearly every allocation began by waiting for memory, which was a sixth of a
//! gateway's time. See journal/0950-what-a-batch-costs-a-gateway.md.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::null_mut;

/// A small block's size is rounded up to a multiple of this, so that any of its class will do for it.
const STEP_BYTES: usize = 16;
const CLASSES: usize = 64;
const ALIGNMENT: usize = align_of::<*mut u8>();

/// What a thread may keep of each class, which comes to 2 MiB in all.
const MOST_BYTES_OF_A_CLASS: usize = 32 << 10;

/// The blocks that a thread keeps of one class. Each begins with the address of the next.
struct Kept {
    latest: Cell<*mut u8>,
    /// How many bytes more it may keep.
    room_bytes: Cell<usize>,
}

thread_local! {
    /// This has no destructor, so that using it allocates nothing and never fails.
    static KEPT: [Kept; CLASSES] = const {
        [const { Kept { latest: Cell::new(null_mut()), room_bytes: Cell::new(0) } }; CLASSES]
    };
}

/// An allocator whose small blocks are reused at once by the threads that [ask for that](Self::begin).
/// All those that one thread uses must have the same allocator inside.
pub struct Recycling<Inner>(pub Inner);

#[inline]
fn class_of(layout: Layout) -> Option<usize> {
    let class = layout.size().wrapping_sub(1) / STEP_BYTES;
    (class < CLASSES && layout.align() <= ALIGNMENT).then_some(class)
}

#[inline]
fn layout_of(class: usize) -> Layout {
    Layout::from_size_align((class + 1) * STEP_BYTES, ALIGNMENT).unwrap_or(Layout::new::<u128>())
}

#[expect(unsafe_code, reason = "free blocks are linked through their own memory")]
impl<Inner: GlobalAlloc> Recycling<Inner> {
    /// Has this thread keep blocks. It must call [`Self::end`] before it ends, or they are lost.
    pub fn begin(&self) {
        self.end();
        KEPT.with(|all| all.iter().for_each(|kept| kept.room_bytes.set(MOST_BYTES_OF_A_CLASS)));
    }

    /// Frees what this thread has kept, and has it keep no more.
    pub fn end(&self) {
        for class in 0..CLASSES {
            while let Some(block) = Self::take(class) {
                // SAFETY: a kept block came from the inner allocator with its class's layout, and is unused.
                unsafe { self.0.dealloc(block, layout_of(class)) };
            }
            KEPT.with(|all| all[class].room_bytes.set(0));
        }
    }

    #[inline]
    fn take(class: usize) -> Option<*mut u8> {
        KEPT.with(|all| {
            let Kept { latest, room_bytes } = &all[class];
            let block = Some(latest.get()).filter(|block| !block.is_null())?;
            // SAFETY: `keep` wrote an address at its start, and nothing else has used it since.
            latest.set(unsafe { block.cast::<*mut u8>().read() });
            room_bytes.set(room_bytes.get() + layout_of(class).size());
            Some(block)
        })
    }

    /// Says whether there was room for `block`, which must be an unused one of `class`.
    #[inline]
    unsafe fn keep(class: usize, block: *mut u8) -> bool {
        KEPT.with(|all| {
            let Kept { latest, room_bytes } = &all[class];
            let Some(left) = room_bytes.get().checked_sub(layout_of(class).size()) else {
                return false;
            };
            room_bytes.set(left);
            // SAFETY: every class has the size and the alignment for an address.
            unsafe { block.cast::<*mut u8>().write(latest.replace(block)) };
            true
        })
    }
}

#[expect(unsafe_code, reason = "an allocator is an unsafe trait")]
// SAFETY: a block with a class is the inner allocator's under that class's layout, which is at least as large
// and as aligned as any that has the class. It is kept by one thread or in use, never both. Others pass through.
unsafe impl<Inner: GlobalAlloc> GlobalAlloc for Recycling<Inner> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let class = class_of(layout);
        // SAFETY: neither layout is empty.
        class
            .and_then(Self::take)
            .unwrap_or_else(|| unsafe { self.0.alloc(class.map_or(layout, layout_of)) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        let class = class_of(layout);
        // SAFETY: as above, and a kept block has room for `layout`.
        unsafe {
            let kept =
                class.and_then(Self::take).inspect(|block| block.write_bytes(0, layout.size()));
            kept.unwrap_or_else(|| self.0.alloc_zeroed(class.map_or(layout, layout_of)))
        }
    }

    #[inline]
    unsafe fn dealloc(&self, memory: *mut u8, layout: Layout) {
        let class = class_of(layout);
        // SAFETY: the caller promises that `memory` is unused, and was allocated with `layout`.
        unsafe {
            if !class.is_some_and(|class| Self::keep(class, memory)) {
                self.0.dealloc(memory, class.map_or(layout, layout_of));
            }
        }
    }

    #[inline]
    unsafe fn realloc(&self, memory: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        // SAFETY: the caller promises that `memory` has `layout`, and that `bytes` makes a layout too.
        unsafe {
            let wanted = Layout::from_size_align_unchecked(bytes, layout.align());
            match (class_of(layout), class_of(wanted)) {
                (None, None) => self.0.realloc(memory, layout, bytes),
                (old, new) if old == new => memory,
                _ => {
                    let moved = self.alloc(wanted);
                    if !moved.is_null() {
                        moved.copy_from_nonoverlapping(memory, bytes.min(layout.size()));
                        self.dealloc(memory, layout);
                    }
                    moved
                }
            }
        }
    }
}

#[cfg(test)]
#[expect(unsafe_code, reason = "an allocator's methods are unsafe")]
mod tests {
    use super::*;
    use crate::ALLOCATOR;

    fn kept_bytes() -> usize {
        let of_class = |kept: &Kept| {
            // SAFETY: each kept block begins with the address of the next.
            let next = |block: &*mut u8| (!block.is_null()).then(|| unsafe { *block.cast() });
            std::iter::successors(Some(kept.latest.get()), next).count() - 1
        };
        KEPT.with(|all| {
            (0..).zip(all).map(|(class, of)| layout_of(class).size() * of_class(of)).sum()
        })
    }

    #[test]
    fn a_thread_that_asks_gets_its_last_block_back_and_keeps_only_so_many() {
        let free_many = || drop(Vec::from_iter((0..10_000).map(|_| vec![1_u8; 500])));
        free_many();
        assert_eq!(kept_bytes(), 0);
        ALLOCATOR.begin();
        let first = std::hint::black_box(vec![7_u8; 100]);
        let address = first.as_ptr().addr();
        drop(first);
        let second = std::hint::black_box(vec![0_u8; 112]);
        assert_eq!((second.as_ptr().addr(), &second[..]), (address, &[0; 112][..]));
        free_many();
        assert!((MOST_BYTES_OF_A_CLASS..2 * MOST_BYTES_OF_A_CLASS).contains(&kept_bytes()));
        ALLOCATOR.end();
        free_many();
        assert_eq!(kept_bytes(), 0);
    }

    #[test]
    fn blocks_keep_their_bytes_and_their_alignment_as_they_grow_and_shrink() {
        ALLOCATOR.begin();
        let sizes = [1, 16, 17, 1024, 1025, 5000, 1024, 3, 1010, 8];
        let layout = |bytes, alignment| Layout::from_size_align(bytes, alignment).unwrap();
        // SAFETY: each block always has the layout beside it, and only bytes that were written are read.
        unsafe {
            let new = |(mark, alignment)| {
                let block = ALLOCATOR.alloc(layout(1, alignment));
                block.write(mark);
                (mark, block, layout(1, alignment))
            };
            let mut all = Vec::from_iter((0..200).zip([1, 8, 16, 64].into_iter().cycle()).map(new));
            for step in 0..sizes.len() {
                for (mark, block, old) in &mut all {
                    let bytes = sizes[(step + usize::from(*mark)) % sizes.len()];
                    *block = ALLOCATOR.realloc(*block, *old, bytes);
                    let kept = std::slice::from_raw_parts(*block, bytes.min(old.size()));
                    assert!(
                        kept.iter().all(|byte| byte == mark) && block.addr() % old.align() == 0
                    );
                    block.write_bytes(*mark, bytes);
                    *old = layout(bytes, old.align());
                }
            }
            all.into_iter().for_each(|(_, block, layout)| ALLOCATOR.dealloc(block, layout));
        }
        ALLOCATOR.end();
    }
}
