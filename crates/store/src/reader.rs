//! Ordinary reads of a pack, in bounded memory. A bad sector fails only the read that meets it,
//! whereas in a mapping it would fail everybody who is using the pack.

use std::io;
use std::ops::Range;

use crate::column::Column;
use crate::pack::damaged;
use crate::stored::StoredColumn;
use crate::{DiskFile, Stamp};

const CHUNK_BYTES: u64 = 1 << 20;

pub(crate) struct Reader {
    pub(crate) file: Box<dyn DiskFile>,
    pub(crate) stamp: Stamp,
    is_cached: bool,
    buffer: Vec<u8>,
    buffered: Range<u64>,
}

impl Reader {
    /// Reads what a mapping of the file would show.
    pub(crate) fn cached(file: Box<dyn DiskFile>) -> io::Result<Self> {
        Ok(Self { stamp: file.stamp()?, file, is_cached: true, buffer: Vec::new(), buffered: 0..0 })
    }

    /// Reads what would be left after a loss of power.
    pub(crate) fn uncached(file: Box<dyn DiskFile>) -> io::Result<Self> {
        Ok(Self { is_cached: false, ..Self::cached(file)? })
    }

    /// Gives `bytes` to `take` in parts, and returns their checksum.
    pub(crate) fn pass(
        &mut self,
        mut bytes: Range<u64>,
        mut take: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<u32> {
        if bytes.end > self.stamp.bytes {
            return Err(damaged("it is cut short"));
        }
        let mut checksum = crc32fast::Hasher::new();
        while !bytes.is_empty() {
            if !self.buffered.contains(&bytes.start) {
                // Without the kernel's cache, nothing else reads ahead.
                let end = if self.is_cached { bytes.end } else { self.stamp.bytes };
                self.fill(bytes.start..end.min(bytes.start + CHUNK_BYTES))?;
            }
            let (first, end) = (self.buffered.start, bytes.end.min(self.buffered.end));
            let part = &self.buffer[(bytes.start - first) as usize..(end - first) as usize];
            checksum.update(part);
            take(part)?;
            bytes.start = end;
        }
        Ok(checksum.finalize())
    }

    /// Gives a column to `take` in parts, and then fails if they were not what was written.
    pub(crate) fn copy(
        &mut self,
        column: &Column,
        take: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        column.expect(self.pass(column.bytes.clone(), take)?)
    }

    pub(crate) fn verify<'a>(
        &mut self,
        columns: impl IntoIterator<Item = &'a StoredColumn>,
    ) -> io::Result<()> {
        columns.into_iter().try_for_each(|column| self.copy(&column.whole, |_| Ok(())))
    }

    fn fill(&mut self, bytes: Range<u64>) -> io::Result<()> {
        self.buffered = 0..0;
        self.buffer.resize((bytes.end - bytes.start) as usize, 0);
        if self.is_cached {
            self.file.read_at(&mut self.buffer, bytes.start)?;
        } else {
            self.file.read_uncached_at(&mut self.buffer, bytes.start)?;
        }
        self.buffered = bytes;
        Ok(())
    }
}
