//! Room for rows that are needed for a while: memory up to a budget, and then the disk.

use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use arrow::array::RecordBatch;
use parking_lot::Mutex;
use skyweave_error::{Error, Result};

use crate::mapped::Mapping;
use crate::{batch_bytes, mapped};

/// Whatever holds some memory or disk in a caller's name, until it is dropped.
pub type Charge = Box<dyn Send + Sync>;

/// A caller's own limits on scratch space.
pub trait Quota: Send + Sync {
    /// Takes `bytes` of memory, if there is so much.
    fn memory(&self, bytes: usize) -> Option<Charge>;

    /// Takes `bytes` of disk, or says why not.
    fn disk(&self, bytes: usize) -> Result<Charge>;
}

/// One user's share of the scratch space. Dropping it gives back its memory and its files.
pub struct Scratch {
    space: Arc<Space>,
    held_bytes: AtomicUsize,
    charges: Mutex<Vec<Charge>>,
    /// Each file with its checksum. It outlives its rows, for what was made of them may too.
    spilled: Mutex<Vec<(Mapping, u32)>>,
}

struct Space {
    folder: PathBuf,
    free_bytes: AtomicUsize,
    quota: Option<Arc<dyn Quota>>,
}

impl Scratch {
    /// Space that spills to `folder` once all its shares together hold `memory_bytes`.
    pub fn new(folder: &Path, memory_bytes: usize) -> Self {
        let (folder, free_bytes) = (folder.to_owned(), memory_bytes.into());
        Self::of(Arc::new(Space { folder, free_bytes, quota: None }))
    }

    /// Other space in the same folder, whose memory and disk are both taken from `quota`.
    #[must_use]
    pub fn charged_to(&self, quota: Arc<dyn Quota>) -> Self {
        let folder = self.space.folder.clone();
        Self::of(Arc::new(Space { folder, free_bytes: 0.into(), quota: Some(quota) }))
    }

    fn of(space: Arc<Space>) -> Self {
        let (held_bytes, charges, spilled) = Default::default();
        Self { space, held_bytes, charges, spilled }
    }

    /// Space that never spills.
    pub fn in_memory() -> Self {
        Self::new(Path::new(""), usize::MAX)
    }

    /// Another share of the same space.
    #[must_use]
    pub fn share(&self) -> Self {
        Self::of(self.space.clone())
    }

    /// The same rows, either where they were or in a file that has no name.
    ///
    /// Whatever is made of them is sound only if [`Scratch::confirm`] then agrees.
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
        if let Some(quota) = &self.space.quota {
            if let Some(charge) = quota.memory(bytes) {
                self.charges.lock().push(charge);
                return Ok(rows);
            }
            self.charges.lock().push(quota.disk(bytes)?);
        }
        tempfile::tempfile_in(&self.space.folder)
            .and_then(|file| self.spill(&file, &rows))
            .map_err(|cause| Error::writing(&self.space.folder, &cause))
    }

    /// Whether this share has any file, and so anything to confirm.
    pub fn has_spilled(&self) -> bool {
        !self.spilled.lock().is_empty()
    }

    /// Succeeds if every file that this share spilled still has the bytes that were written.
    pub fn confirm(&self) -> Result<()> {
        let spilled = self.spilled.lock().clone();
        let is_sound = |(mapping, checksum): &(Mapping, u32)| {
            let found = crc32fast::hash(&mapping.bytes());
            mapping.release();
            found == *checksum
        };
        if spilled.iter().all(is_sound) {
            return Ok(());
        }
        Err(Error::Unavailable(format!(
            "a scratch file in {} fails its checksum; check the disk and try again",
            self.space.folder.display()
        )))
    }

    fn spill(&self, mut file: &File, rows: &RecordBatch) -> io::Result<RecordBatch> {
        let mut checksum = crc32fast::Hasher::new();
        for part in mapped::encode(rows)? {
            checksum.update(&part);
            file.write_all(&part)?;
        }
        let mapping = Mapping::of(file)?;
        self.spilled.lock().push((mapping.clone(), checksum.finalize()));
        // Decoding reads all the text, to check it.
        let decoded = mapped::decode(mapping.bytes())?;
        mapping.release();
        mapped::relabel(&decoded, rows.schema())
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        self.space.free_bytes.fetch_add(*self.held_bytes.get_mut(), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use arrow::array::{ArrayRef, AsArray, Int64Array, StringArray};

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
    fn a_spilled_file_has_no_copy_of_the_names() {
        let (scratch, file) = (Scratch::in_memory(), tempfile::tempfile().unwrap());
        let ids: ArrayRef = Arc::new(Int64Array::from(vec![7]));
        let rows = RecordBatch::try_from_iter([("n".repeat(10_000), ids)]).unwrap();
        assert_eq!(scratch.spill(&file, &rows).unwrap(), rows);
        assert!(file.metadata().unwrap().len() < 1000);
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn spilled_rows_are_not_left_in_memory() {
        let folder = tempfile::tempdir().unwrap();
        let scratch = Scratch::new(folder.path(), 0);
        let texts: ArrayRef = Arc::new(StringArray::from(vec!["x".repeat(4 << 20)]));
        let kept = scratch.keep(RecordBatch::try_from_iter([("x", texts)]).unwrap()).unwrap();
        let resident_kib = || {
            let maps = std::fs::read_to_string("/proc/self/smaps").unwrap();
            let (_, own) = maps.split_once(folder.path().to_str().unwrap()).unwrap();
            let mut words = own.split_whitespace().skip_while(|word| *word != "Rss:");
            words.nth(1).unwrap().parse::<usize>().unwrap()
        };
        assert_eq!(resident_kib(), 0);
        scratch.confirm().unwrap();
        assert_eq!(resident_kib(), 0);
        assert_eq!(kept.column(0).as_string::<i32>().value(0), "x".repeat(4 << 20));
        assert!(resident_kib() >= 4096);
    }

    #[test]
    fn space_in_memory_never_spills() {
        assert!(!spills(&Scratch::in_memory()));
    }

    #[test]
    fn a_damaged_spill_fails_its_own_share_even_after_its_rows_are_gone() {
        let (scratch, file) = (Scratch::in_memory(), tempfile::tempfile().unwrap());
        let ids: ArrayRef = Arc::new(Int64Array::from_iter_values(0..200));
        let share = scratch.share();
        share.spill(&file, &RecordBatch::try_from_iter([("id", ids)]).unwrap()).unwrap();
        assert_eq!(share.confirm(), Ok(()));
        file.write_all_at(&[0xff], 1000).unwrap();
        assert!(matches!(share.confirm(), Err(Error::Unavailable(_))));
        assert_eq!(scratch.confirm(), Ok(()));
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
