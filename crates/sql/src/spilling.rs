//! The files that DataFusion's operators spill to.
//!
//! Its own have no checksums, so a bad disk could change an answer, and they outlive a process that
//! is killed. These are [scratch files](ScratchFile), and count against their user's share of the disk.

use std::io::{self, Write};
use std::sync::Arc;

use bytes::Bytes;
use datafusion::common::Result;
use datafusion::execution::{SpillFile, SpillWriter, TempFileFactory};
use futures::stream::{self, BoxStream, StreamExt};
use skyweave_query::carry;
use skyweave_store::{Scratch, ScratchFile};

/// A merge holds one block of each of its files.
const BLOCK_BYTES: usize = 128 << 10;

pub(crate) struct SpillFiles(pub(crate) Arc<Scratch>);

impl TempFileFactory for SpillFiles {
    fn create_temp_file(&self, _: &str) -> Result<Arc<dyn SpillFile>> {
        Ok(Arc::new(File(Arc::new(self.0.file().map_err(carry)?))))
    }
}

struct File(Arc<ScratchFile>);

impl SpillFile for File {
    fn size(&self) -> Option<u64> {
        Some(self.0.bytes() as u64)
    }

    fn read_stream(&self) -> Result<BoxStream<'static, Result<Bytes>>> {
        let file = self.0.clone();
        let blocks = (0..).map_while(move |number| file.block(number).map_err(carry).transpose());
        Ok(stream::iter(blocks).map(|block| block.map(Bytes::from)).boxed())
    }

    fn open_writer(&self) -> Result<Box<dyn SpillWriter>> {
        Ok(Box::new(Writer { file: self.0.clone(), block: Vec::new() }))
    }
}

struct Writer {
    file: Arc<ScratchFile>,
    block: Vec<u8>,
}

impl Write for Writer {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.block.len() == BLOCK_BYTES {
            self.flush()?;
        }
        self.block.write(&bytes[..bytes.len().min(BLOCK_BYTES - self.block.len())])
    }

    fn flush(&mut self) -> io::Result<()> {
        if !self.block.is_empty() {
            self.file.append(&self.block).map_err(io::Error::other)?;
            self.block.clear();
        }
        Ok(())
    }
}

impl SpillWriter for Writer {
    fn finish(&mut self) -> Result<()> {
        Ok(self.flush()?)
    }
}
