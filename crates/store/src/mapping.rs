//! A file as memory, whose bytes may change or vanish at any moment.
//!
//! Mapped pages belong to the kernel's cache, which takes them back when memory is short. That is
//! why no catalog has to fit in memory.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::ptr::NonNull;
use std::sync::Arc;

use arrow::buffer::Buffer;
use memmap2::{Advice, Mmap, UncheckedAdvice};

use crate::bus_error::Guarded;
use crate::pack::damaged;

const PAGE_BYTES: usize = 4096;

/// Linux may read no more than this for one piece of advice.
const ADVISED_BYTES: usize = 1 << 20;

/// Has the processor begin to bring `bytes` into its cache. It never waits, even for the disk.
#[inline]
#[cfg(target_arch = "x86_64")]
#[expect(unsafe_code, reason = "the standard library has no safe way to prefetch yet")]
pub(crate) fn prefetch(bytes: &[u8]) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    const LINE_BYTES: usize = 64;
    // SAFETY: every x86-64 processor has this instruction, and it changes nothing.
    let fetch = |byte: &u8| unsafe { _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(byte).cast()) };
    bytes.as_chunks::<LINE_BYTES>().0.iter().for_each(|line| fetch(&line[0]));
    bytes.last().into_iter().for_each(fetch);
}

#[cfg(not(target_arch = "x86_64"))]
pub(crate) fn prefetch(_: &[u8]) {}

/// The whole of a finished file, aligned for Arrow. Later damage may or may not show in it.
#[derive(Clone)]
pub struct Mapping {
    bytes: Buffer,
    /// A simulated disk has no real file.
    file: Option<Arc<Guarded>>,
}

impl Mapping {
    #[expect(unsafe_code, reason = "there is no safe way to map a file")]
    pub(crate) fn of(file: &File) -> io::Result<Self> {
        // SAFETY: we never write to a file once it is mapped. If something else does, or the disk
        // fails, the guard keeps the pages readable, and `column.rs` uses only plain numbers in place.
        let file = Arc::new(Guarded::new(unsafe { Mmap::map(file) }?)?);
        let (start, length) = (NonNull::from(&file.mapping[..]).cast(), file.mapping.len());
        // SAFETY: the buffer shares the mapping, which stays at this address while it lives.
        let bytes = unsafe { Buffer::from_custom_allocation(start, length, file.clone()) };
        Ok(Self { bytes, file: Some(file) })
    }

    pub(crate) fn simulated(bytes: &[u8]) -> Self {
        Self { bytes: Buffer::from_slice_ref(bytes), file: None }
    }

    /// Some of its bytes, in place.
    pub(crate) fn part(&self, bytes: &Range<u64>) -> io::Result<Buffer> {
        if bytes.end > self.bytes.len() as u64 {
            return Err(damaged("it is cut short"));
        }
        Ok(self.bytes.slice_with_length(bytes.start as usize, (bytes.end - bytes.start) as usize))
    }

    /// Has the kernel begin to read just these bytes, unless it has them. If they were simply touched,
    /// it would also read what lies around them, which on some machines is 8 MiB.
    pub(crate) fn read_ahead(&self, bytes: &Range<u64>) {
        let Some(file) = &self.file else { return };
        let end = self.bytes.len().min(bytes.end as usize);
        for start in (bytes.start as usize..end).step_by(ADVISED_BYTES) {
            let length = ADVISED_BYTES.min(end - start);
            let _ = file.mapping.advise_range(Advice::WillNeed, start, length);
        }
    }

    /// Whether the kernel has the page in the middle of these bytes, and so probably has them all.
    /// Asking about every page would cost as much as reading a hundred strips.
    #[expect(unsafe_code, reason = "no library that we use wraps `mincore`")]
    pub(crate) fn seems_cached(&self, bytes: &Range<u64>) -> bool {
        let Some(file) = &self.file else { return true };
        let Some(middle) = file.mapping.get(bytes.start.midpoint(bytes.end) as usize) else {
            return false;
        };
        let mut state = 0_u8;
        // SAFETY: the page is mapped, and the kernel writes one byte for it.
        let status = unsafe {
            let page_bytes = libc::sysconf(libc::_SC_PAGESIZE) as usize;
            let page =
                std::ptr::from_ref(middle).map_addr(|address| address - address % page_bytes);
            libc::mincore(page as _, 1, (&raw mut state).cast())
        };
        status == 0 && state & 1 == 1
    }

    /// Reads a byte of each page.
    pub(crate) fn touch(&self, bytes: &Range<u64>) {
        self.read_ahead(bytes);
        if let Ok(part) = self.part(bytes) {
            std::hint::black_box(part.iter().step_by(PAGE_BYTES).fold(0, |all, byte| all | byte));
        }
    }

    /// Tells the kernel that some bytes are no longer in use, so that their pages stop counting as
    /// this process's memory. They come back from its cache or the disk if they are read again.
    #[expect(
        unsafe_code,
        reason = "the same advice would discard the changes to a private mapping"
    )]
    pub(crate) fn release(&self, bytes: Range<u64>) {
        let Some(file) = &self.file else { return };
        let (start, length) = (bytes.start as usize, (bytes.end - bytes.start) as usize);
        // SAFETY: the mapping is read-only, so its bytes are the same afterwards.
        let _ = unsafe {
            file.mapping.unchecked_advise_range(UncheckedAdvice::DontNeed, start, length)
        };
    }

    /// Whether a read of it has failed, after which it shows nothing but zeros.
    pub(crate) fn has_failed(&self) -> bool {
        self.file.as_ref().is_some_and(|file| file.has_failed())
    }
}
