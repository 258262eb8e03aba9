//! Room for rows that are needed for a while: memory up to a budget, and then the disk.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use arrow::array::RecordBatch;
use skyweave_error::{Error, Result};

use crate::{batch_bytes, mapped};

/// One user's share of the scratch space. Dropping it gives its part of the budget back.
pub struct Scratch {
    space: Arc<Space>,
    held_bytes: AtomicUsize,
}

struct Space {
    folder: PathBuf,
    free_bytes: AtomicUsize,
}

impl Scratch {
    /// Space that spills to `folder` once all its shares together hold `memory_bytes`.
    pub fn new(folder: &Path, memory_bytes: usize) -> Self {
        let space = Space { folder: folder.to_owned(), free_bytes: memory_bytes.into() };
        Self { space: Arc::new(space), held_bytes: 0.into() }
    }

    /// Another share of the same space.
    #[must_use]
    pub fn share(&self) -> Self {
        Self { space: self.space.clone(), held_bytes: 0.into() }
    }

    /// The same rows, either where they were or in a file that has no name and goes when they do.
    pub fn keep(&self, rows: RecordBatch) -> Result<RecordBatch> {
        let bytes = batch_bytes(&rows);
        if self
            .space
            .free_bytes
            .fetch_update(Relaxed, Relaxed, |free| free.checked_sub(bytes))
            .is_ok()
        {
            self.held_bytes.fetch_add(bytes, Relaxed);
            return Ok(rows);
        }
        self.spill(&rows).map_err(|cause| Error::writing(&self.space.folder, &cause))
    }

    fn spill(&self, rows: &RecordBatch) -> io::Result<RecordBatch> {
        let mut file = tempfile::tempfile_in(&self.space.folder)?;
        mapped::encode(rows)?.iter().try_for_each(|part| file.write_all(part))?;
        mapped::decode(mapped::map(&file)?)
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        self.space.free_bytes.fetch_add(*self.held_bytes.get_mut(), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::{ArrayRef, Int64Array};

    use super::*;

    /// Keeps 800 bytes of rows, and says whether they were moved.
    fn spills(scratch: &Scratch) -> bool {
        let ids: ArrayRef = Arc::new(Int64Array::from_iter_values(0..200).slice(50, 100));
        let rows = RecordBatch::try_from_iter([("id", ids)]).unwrap();
        let kept = scratch.keep(rows.clone()).unwrap();
        assert_eq!(kept, rows);
        !Arc::ptr_eq(kept.column(0), rows.column(0))
    }

    #[test]
    fn shares_spill_once_their_budget_is_spent_and_until_it_is_given_back() {
        let folder = tempfile::tempdir().unwrap();
        let scratch = Scratch::new(folder.path(), 1600);
        let share = scratch.share();
        assert_eq!([&share, &scratch, &share, &scratch].map(spills), [false, false, true, true]);
        drop(share);
        assert_eq!([&scratch, &scratch].map(spills), [false, true]);
        assert_eq!(folder.path().read_dir().unwrap().count(), 0);
    }
}
