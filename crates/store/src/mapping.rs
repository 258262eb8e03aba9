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
