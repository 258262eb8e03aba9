//! Room for rows that are needed for a while: memory up to a budget, and then the disk.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use arrow::array::RecordBatch;
use parking_lot::Mutex;
use skyweave_error::Result;

use crate::folder::create_durably;
use crate::spill::{Place, Spill};
use crate::watchdog::{is_server, unwritable, writing};
use crate::{DiskCondition, ScratchFile, ScratchRows, batch_bytes, budget};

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
    /// Each file outlives its rows, for what was made of them may too.
    spilled: Mutex<Vec<Arc<Spill>>>,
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
    pub fn keep(&self, rows: RecordBatch) -> Result<ScratchRows> {
        let bytes = batch_bytes(&rows);
        // Space that has no folder has nowhere else to keep them.
        let may_stay = !budget::is_short() || !self.has_folder();
        if may_stay
            && self
                .space
                .free_bytes
                .fetch_update(Relaxed, Relaxed, |free| free.checked_sub(bytes))
                .is_ok()
        {
            self.held_bytes.fetch_add(bytes, Relaxed);
            return Ok(rows.into());
        }
        if let Some(quota) = &self.space.quota {
            if may_stay && let Some(charge) = quota.memory(bytes) {
                self.charges.lock().push(charge);
                return Ok(rows.into());
            }
            self.charges.lock().push(quota.disk(bytes)?);
        }
        DiskCondition::now().unless_dead()?;
        writing(|| self.new_file())
            .and_then(|file| self.spill(&file, &rows))
            .map_err(|cause| unwritable(&self.space.folder, &cause))
    }

    /// Whether it has a disk at all.
    pub fn has_folder(&self) -> bool {
        !self.space.folder.as_os_str().is_empty()
    }

    /// An empty file, which is charged to this space's quota as it grows.
    pub fn file(&self) -> Result<ScratchFile> {
        let Space { folder, quota, .. } = &*self.space;
        DiskCondition::now().unless_dead()?;
        let file = writing(|| self.new_file()).map_err(|cause| unwritable(folder, &cause))?;
        Ok(ScratchFile::new(file, folder.clone(), quota.clone()))
    }

    fn new_file(&self) -> io::Result<File> {
        let folder = &self.space.folder;
        match tempfile::tempfile_in(folder) {
            // A server outlives the loss of its folder. An embedded store's went with its ledger.
            Err(cause) if cause.kind() == ErrorKind::NotFound && is_server() => {
                create_durably(folder).and_then(|()| tempfile::tempfile_in(folder))
            }
            made => made,
        }
    }

    /// Whether this share has any file, and so anything to confirm.
    pub fn has_spilled(&self) -> bool {
        !self.spilled.lock().is_empty()
    }

    /// Succeeds if all the views of this share's files still show the bytes that were written.
    pub fn confirm(&self) -> Result<()> {
        let spilled = self.spilled.lock().clone();
        spilled.iter().try_for_each(|spill| spill.confirm())
    }

    fn spill(&self, file: &File, rows: &RecordBatch) -> io::Result<ScratchRows> {
        let spill = Arc::new(Spill::write(rows, file, &self.space.folder)?);
        self.spilled.lock().push(spill.clone());
        Ok(ScratchRows(Place::Disk(spill)))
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

    use arrow::array::{ArrayRef, Int64Array, ListArray, StringArray};
    use arrow::datatypes::Int32Type;
    use skyweave_error::Error;

    use super::*;
    use crate::nameless;

    /// Keeps 800 bytes of rows, and says whether they were moved.
    fn spills(scratch: &Scratch) -> bool {
        let ids: ArrayRef = Arc::new(Int64Array::from_iter_values(0..200).slice(50, 100));
        let rows = RecordBatch::try_from_iter([("id", ids)]).unwrap();
        let kept = scratch.keep(rows.clone()).unwrap();
        assert_eq!(kept.load().unwrap(), rows);
        kept.is_spilled()
    }

    #[test]
    fn a_spilled_file_has_no_copy_of_the_names() {
        let (scratch, file) = (Scratch::in_memory(), tempfile::tempfile().unwrap());
        let ids: ArrayRef = Arc::new(Int64Array::from(vec![7]));
        let rows = RecordBatch::try_from_iter([("n".repeat(10_000), ids)]).unwrap();
        assert_eq!(scratch.spill(&file, &rows).unwrap().load().unwrap(), rows);
        assert!(file.metadata().unwrap().len() < 1000);
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn spilled_text_is_not_left_in_memory_once_it_has_been_copied() {
        let folder = tempfile::tempdir().unwrap();
        let texts = StringArray::from(vec!["x".repeat(1 << 20); 16]);
        let rows = nameless(vec![Arc::new(texts)]).unwrap();
        let kept = Scratch::new(folder.path(), 0).keep(rows.clone()).unwrap();
        assert_eq!(kept.load().unwrap(), rows);
        let maps = std::fs::read_to_string("/proc/self/smaps").unwrap();
        let (_, own) = maps.split_once(folder.path().to_str().unwrap()).unwrap();
        let mut words = own.split_whitespace().skip_while(|word| *word != "Rss:");
        let resident_kib: usize = words.nth(1).unwrap().parse().unwrap();
        assert!(resident_kib < 4096, "{resident_kib}");
    }

    #[test]
    fn long_values_count_in_the_size_of_their_own_rows_whether_or_not_they_are_spilled() {
        let folder = tempfile::tempdir().unwrap();
        let texts = (0..1000).map(|row| "x".repeat(if row < 100 { 10_000 } else { 0 }));
        let rows = nameless(vec![Arc::new(StringArray::from_iter_values(texts))]).unwrap();
        for memory_bytes in [0, usize::MAX] {
            let kept = Scratch::new(folder.path(), memory_bytes).keep(rows.clone()).unwrap();
            assert!((900_000..1_100_000).contains(&kept.bytes_of(0..100)));
            assert!(kept.bytes_of(200..1000) < 50_000);
        }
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

    /// Numbers with nulls, text and lists. The last two take several blocks.
    fn varied_rows() -> RecordBatch {
        let present = |row: i32| Some(row).filter(|row| row % 7 != 0);
        let numbers: Int64Array = (0..9000).map(|row| present(row).map(i64::from)).collect();
        let names: StringArray = (0..9000).map(|row| Some(format!("α{}", present(row)?))).collect();
        let lists = (0..9000).map(|row| Some(vec![present(row); row as usize % 3]));
        let lists = ListArray::from_iter_primitive::<Int32Type, _, _>(lists);
        nameless(vec![Arc::new(numbers), Arc::new(names), Arc::new(lists)]).unwrap()
    }

    #[test]
    fn any_range_of_a_spill_has_the_rows_that_were_kept() {
        let folder = tempfile::tempdir().unwrap();
        for rows in [varied_rows(), varied_rows().slice(3, 8000), varied_rows().slice(5, 0)] {
            let kept = Scratch::new(folder.path(), 0).keep(rows.clone()).unwrap();
            assert_eq!(kept.load().unwrap(), rows);
            let edges = || (0..rows.num_rows()).step_by(500).chain([rows.num_rows()]);
            for (start, end) in edges().flat_map(|end| edges().map(move |start| (start, end))) {
                if start <= end {
                    assert_eq!(kept.view(start..end).unwrap(), rows.slice(start, end - start));
                }
            }
        }
    }

    #[test]
    fn a_spill_that_is_cut_short_or_overwritten_while_in_use_is_an_error() {
        let harms: [fn(&File); 2] = [
            |file| file.set_len(0).unwrap(),
            |file| {
                let junk = vec![0x7f; file.metadata().unwrap().len() as usize];
                file.write_all_at(&junk, 0).unwrap();
            },
        ];
        for harm in harms {
            let (scratch, file) = (Scratch::in_memory(), tempfile::tempfile().unwrap());
            let rows = varied_rows();
            let kept = scratch.spill(&file, &rows).unwrap();
            let (view, detached) = (kept.view(0..9000).unwrap(), kept.detached(0..9000).unwrap());
            harm(&file);
            assert_ne!(view.column(0), rows.column(0));
            assert_eq!(view.column(0).nulls(), rows.column(0).nulls());
            assert_eq!(view.columns()[1..], rows.columns()[1..]);
            assert_eq!(detached, rows);
            for outcome in [scratch.confirm(), kept.load().map(drop), kept.view(0..1).map(drop)] {
                assert!(matches!(outcome, Err(Error::Unavailable(_))), "{outcome:?}");
            }
        }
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
