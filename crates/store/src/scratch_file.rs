//! A nameless file in scratch space, whose blocks are checked as they are read back.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::Mutex;
use skyweave_error::{Error, Result};

use crate::watchdog::{unwritable, using, writing};
use crate::{Charge, Quota};

/// A file is charged for so much at a time, which also bounds how many one caller can have open.
const CHARGE_BYTES: usize = 2 << 20;

/// Blocks of bytes on a disk. Dropping this frees them.
pub struct ScratchFile {
    file: File,
    folder: PathBuf,
    quota: Option<Arc<dyn Quota>>,
    contents: Mutex<Contents>,
}

#[derive(Default)]
struct Contents {
    /// Where each block begins, its length and its checksum.
    blocks: Vec<(usize, usize, u32)>,
    bytes: usize,
    charges: Vec<Charge>,
}

impl ScratchFile {
    pub(crate) fn new(file: File, folder: PathBuf, quota: Option<Arc<dyn Quota>>) -> Self {
        Self { file, folder, quota, contents: Mutex::default() }
    }

    /// How long it is.
    pub fn bytes(&self) -> usize {
        self.contents.lock().bytes
    }

    /// Adds a block, and gives its number, counted from 0.
    pub fn append(&self, block: &[u8]) -> Result<usize> {
        let mut contents = self.contents.lock();
        let (start, end) = (contents.bytes, contents.bytes + block.len());
        while let Some(quota) = &self.quota
            && contents.charges.len() * CHARGE_BYTES < end
        {
            contents.charges.push(quota.disk(CHARGE_BYTES)?);
        }
        writing(|| self.file.write_all_at(block, start as u64))
            .map_err(|cause| unwritable(&self.folder, &cause))?;
        contents.bytes = end;
        contents.blocks.push((start, block.len(), crc32fast::hash(block)));
        Ok(contents.blocks.len() - 1)
    }

    /// The block with this `number`, just as it was written, if there is one.
    pub fn block(&self, number: usize) -> Result<Option<Vec<u8>>> {
        let found = self.contents.lock().blocks.get(number).copied();
        let Some((start, length, checksum)) = found else { return Ok(None) };
        let mut block = vec![0; length];
        let cause = match using(|| self.file.read_exact_at(&mut block, start as u64)) {
            Ok(()) if crc32fast::hash(&block) == checksum => return Ok(Some(block)),
            Ok(()) => io::Error::other("it fails its checksum"),
            Err(cause) => cause,
        };
        Err(Error::unavailable(format!(
            "cannot read a scratch file in {}: {cause}; check the disk and try again",
            self.folder.display()
        )))
    }
}
