//! Sparing a large disk from being read through each time that its node starts.
//!
//! A node keeps a list of the packs that it holds to be sound. Its next process checks a sample of those
//! at once, and leaves the rest to the scrub if their files have not changed. Any damage voids the list.
//! No answer depends on this, for every read checks the bytes that it uses. See journal/0973.

use std::collections::BTreeSet;
use std::io;
use std::sync::atomic::Ordering::SeqCst;

use xxhash_rust::xxh3::xxh3_64;

use crate::packs::{Contents, Notes, PackName, Packs};
use crate::{Stamp, Store};

const FILE: &str = "sound-packs";

/// The list names each by a hash, so a torn or damaged one only names fewer.
fn mark(packs: &Packs, name: PackName, Stamp { inode, bytes, written }: Stamp) -> [u8; 8] {
    xxh3_64(format!("{} {name} {inode} {bytes} {written}", packs.label.id.0).as_bytes())
        .to_le_bytes()
}

impl Store {
    /// So much of a disk is read whenever its node starts, which takes about 40 seconds.
    pub const BYTES_CHECKED_AT_START: u64 = 8_000_000_000;

    /// Writes the list, if the disk has more than `sample_bytes` and has never failed.
    pub fn vouch_for_packs(&self, sample_bytes: u64) -> io::Result<()> {
        let packs = &*self.packs;
        if !packs.is_trusted() || packs.bytes(|_| true) <= sample_bytes {
            return Ok(());
        }
        let is_sound = |notes: &Notes| {
            !(notes.is_unchecked || notes.may_be_unsynced)
                && notes.damaged.is_empty()
                && !matches!(notes.contents, Contents::Unreadable)
        };
        let marked = |name| {
            let stamp = packs.note(name, |notes| is_sound(notes).then_some(notes.stamp))??;
            Some(mark(packs, name, stamp))
        };
        let list = Vec::from_iter(packs.names().into_iter().filter_map(marked).flatten());
        packs.label.restore(&*packs.disk).map_err(io::Error::other)?;
        let _ = packs.disk.remove(FILE);
        packs.distrust.has_vouched.store(true, SeqCst);
        let written = packs.disk.create(FILE).and_then(|file| file.write_at(&list, 0));
        if !packs.is_trusted() {
            packs.disavow();
        }
        written
    }

    /// Takes the listed packs on trust, but for a random choice of about `sample_bytes`.
    pub(crate) fn trust_vouched_packs(&self, sample_bytes: u64) -> io::Result<()> {
        let packs = &*self.packs;
        let file = packs.disk.open(FILE)?;
        packs.distrust.has_vouched.store(true, SeqCst);
        let mut names = packs.names();
        let mut list = vec![0; file.stamp()?.bytes.min(16 * names.len() as u64) as usize];
        file.read_at(&mut list, 0)?;
        let (list, mut sampled) = (BTreeSet::from_iter(list.as_chunks::<8>().0), 0);
        // Their names are random, and so in no order of age or of place.
        let first = packs.disk.fresh_id().as_u64_pair().1 as usize % names.len().max(1);
        names.rotate_left(first);
        for name in names {
            packs.note(name, |notes| {
                if sampled < sample_bytes {
                    sampled += notes.stamp.bytes;
                } else if list.contains(&mark(packs, name, notes.stamp)) {
                    (notes.is_unchecked, notes.may_be_unsynced) = (false, false);
                    notes.is_on_trust = true;
                }
            });
        }
        Ok(())
    }
}

impl Packs {
    /// Has the next process read the whole disk.
    pub(crate) fn disavow(&self) {
        if self.distrust.has_vouched.load(SeqCst) {
            let _ = self.disk.remove(FILE).and_then(|()| self.disk.sync_folder());
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::Int64Array;

    use super::*;
    use crate::memory::Memory;
    use crate::{Epoch, SegmentId, StagingId, nameless};

    fn stage(store: &Store) -> SegmentId {
        let (segment, rows) = (StagingId::fresh().segment(0), Int64Array::from(vec![7; 100]));
        store.stage(Epoch(1), &[(segment, nameless(vec![Arc::new(rows)]).unwrap())]).unwrap();
        segment
    }

    #[test]
    fn a_restart_checks_a_sample_and_what_has_changed_until_any_damage_is_found() {
        let disk = Memory::default();
        let first = Store::on(Arc::new(disk.clone())).unwrap();
        let segments = [(); 20].map(|()| stage(&first));
        let each = first.usage().stored_bytes / 20;
        first.vouch_for_packs(each).unwrap();
        let restart = |sampled: u64| {
            let store = Store::on(Arc::new(disk.clone())).unwrap();
            let _ = store.trust_vouched_packs(sampled * each);
            (store.usage().unchecked_bytes / each, store)
        };
        assert_eq!(restart(3).0, 3);

        let file_of = |segment: SegmentId| {
            let name = first.packs.names_of(segment.staging)[0].to_string();
            disk.state().names[&name]
        };
        let [written_to, rotten] = [0, 1].map(|at| file_of(segments[at]));
        stage(&first);
        disk.state().files[written_to].writes += 1;
        Arc::make_mut(&mut disk.state().files[rotten].bytes)[0] ^= 1;
        let (unchecked, second) = restart(0);
        assert_eq!(unchecked, 2);

        assert!(second.copy(segments[2], None).is_ok() && second.copy(segments[1], None).is_err());
        assert_eq!((second.usage().unchecked_bytes / each, restart(0).0), (21, 21));
    }
}
