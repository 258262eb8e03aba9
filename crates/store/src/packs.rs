//! The packs on a disk, and what is known of each.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::io::{self, ErrorKind};
use std::ops::{Bound, RangeInclusive};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use parking_lot::RwLock;

use crate::distrust::{Distrust, blames_disk};
use crate::label::Label;
use crate::open_packs::OpenPacks;
use crate::pack::{Directory, Pack, Span, Writer, is_damage};
use crate::reader::Reader;
use crate::{Disk, Epoch, SegmentId, StagingId, Stamp};

/// A pack's name says what could be in it, and since when, even if none of its bytes can be read.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct PackName {
    pub(crate) staging: StagingId,
    lowest: u32,
    highest: u32,
    pub(crate) epoch: Epoch,
    /// Tells apart two packs of the same segments.
    salt: u64,
    /// Whether the pack's checksum covers its span, as that of format 2 did not.
    is_signed: bool,
}

/// What follows the salt in the name of a pack that is signed.
const SIGNED: &str = "-signed";

impl PackName {
    /// The segments that could be in the pack.
    pub(crate) fn span(self) -> Span {
        self.staging.segment(self.lowest)..=self.staging.segment(self.highest)
    }

    /// The span that the pack's bytes must say they were written for, unless it is too old to say.
    pub(crate) fn signer(self) -> Option<Span> {
        self.is_signed.then(|| self.span())
    }

    /// All names of a staging's packs that begin at or before the segment with this `number`.
    fn up_to(staging: StagingId, number: u32) -> RangeInclusive<Self> {
        Self { staging, lowest: 0, highest: 0, epoch: Epoch(0), salt: 0, is_signed: false }..=Self {
            staging,
            lowest: number,
            highest: u32::MAX,
            epoch: Epoch(u64::MAX),
            salt: u64::MAX,
            is_signed: true,
        }
    }

    fn parse(file_name: &str) -> Option<Self> {
        let stem = file_name.strip_suffix(".pack")?;
        let mut parts = stem.strip_suffix(SIGNED).unwrap_or(stem).splitn(5, '-');
        let name = Self {
            staging: parts.next()?.parse().ok()?,
            lowest: parts.next()?.parse().ok()?,
            highest: parts.next()?.parse().ok()?,
            epoch: Epoch(parts.next()?.parse().ok()?),
            salt: parts.next()?.parse().ok()?,
            is_signed: stem.ends_with(SIGNED),
        };
        (name.lowest <= name.highest).then_some(name)
    }
}

impl fmt::Display for PackName {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { staging, lowest, highest, epoch, salt, is_signed } = self;
        let signed = if *is_signed { SIGNED } else { "" };
        write!(out, "{staging}-{lowest}-{highest}-{epoch}-{salt}{signed}.pack")
    }
}

/// What a pack's directory said when it was last read.
#[derive(Clone, Default)]
pub(crate) enum Contents {
    #[default]
    Unknown,
    /// The number and the bytes of each segment.
    Segments(Arc<[(u32, u64)]>),
    /// It was damaged, or could not be made out.
    Unreadable,
}

impl From<&Directory> for Contents {
    fn from(directory: &Directory) -> Self {
        Self::Segments(directory.segments.iter().map(|each| (each.number, each.bytes())).collect())
    }
}

/// What is known of a pack. This decides where to look, and never on its own what to delete.
#[derive(Clone, Default)]
pub(crate) struct Notes {
    pub(crate) stamp: Stamp,
    pub(crate) contents: Contents,
    /// The numbers of segments that have failed a check.
    pub(crate) damaged: BTreeSet<u32>,
    /// This process did not write the file as it now is, and no scrub has read all of it since.
    pub(crate) is_unchecked: bool,
    /// This process wrote it on a disk that had never failed, or the last one vouched for it, and it has not been read since.
    pub(crate) is_on_trust: bool,
    /// A scrub has begun on the file as it now is.
    pub(crate) is_being_scrubbed: bool,
    /// It has an earlier format.
    pub(crate) is_outdated: bool,
    /// The numbers of the segments of an unsigned pack that have been [shown](crate::Store::prove) to be its own.
    pub(crate) proven: BTreeSet<u32>,
    /// This process has neither written nor synced the file as it now is.
    pub(crate) may_be_unsynced: bool,
    /// Its writer may yet fail and remove it, so nothing may rely on it.
    is_draft: bool,
}

impl Notes {
    /// All that is known of a file that has turned up, or has changed.
    fn found(stamp: Stamp) -> Self {
        Self { stamp, is_unchecked: true, may_be_unsynced: true, ..Self::default() }
    }

    /// The segments that are not known to be damaged.
    pub(crate) fn sound(&self) -> impl Iterator<Item = u32> {
        let segments = if let Contents::Segments(all) = &self.contents { &all[..] } else { &[] };
        segments.iter().map(|(number, _)| *number).filter(|number| !self.damaged.contains(number))
    }
}

pub(crate) struct Packs {
    pub(crate) disk: Arc<dyn Disk>,
    pub(crate) label: Label,
    pub(crate) distrust: Distrust,
    /// Whether a segment of an unsigned pack counts only once it is [proven](Notes::proven).
    pub(crate) demands_proof: AtomicBool,
    notes: RwLock<BTreeMap<PackName, Notes>>,
    pub(crate) open: OpenPacks,
    /// How many packs this process has created or found, and how many of their names are durable.
    created: AtomicU64,
    named_durably: AtomicU64,
    /// Which of those was the last to be found.
    last_found: AtomicU64,
}

impl Packs {
    pub(crate) fn on(disk: Arc<dyn Disk>, label: Label) -> io::Result<Self> {
        let (distrust, notes, created, named_durably, last_found) = Default::default();
        let open = OpenPacks::new()?;
        let demands_proof = AtomicBool::default();
        let packs = Self {
            disk,
            label,
            distrust,
            demands_proof,
            notes,
            open,
            created,
            named_durably,
            last_found,
        };
        packs.list_where(|_| true)?;
        Ok(packs)
    }

    /// Learns of packs that something else has put in the folder.
    ///
    /// On a disk that is not shared, such a pack is what a failed write could not delete. It may
    /// be whole without being durable, so it counts only once it has been synced.
    pub(crate) fn list(&self) -> io::Result<()> {
        let sync = |name: PackName| {
            self.disk.open(&name.to_string())?.sync()?;
            self.disk.sync_folder()
        };
        self.list_where(|name| self.disk.is_shared() || sync(name).is_ok())
    }

    fn list_where(&self, may_count: impl Fn(PackName) -> bool) -> io::Result<()> {
        let names = self.label.list(&*self.disk)?;
        let listed = BTreeSet::from_iter(names.iter().filter_map(|name| PackName::parse(name)));
        for &name in &listed {
            let is_new = !self.notes.read().contains_key(&name);
            if is_new && may_count(name) {
                let stamp = self.disk.stamp(&name.to_string()).unwrap_or_default();
                self.last_found.fetch_max(self.created.fetch_add(1, SeqCst) + 1, SeqCst);
                self.notes.write().entry(name).or_insert(Notes::found(stamp));
            }
        }
        if self.disk.is_shared() {
            // Another process may have deleted these, and their mappings would keep their space.
            for name in self.names().into_iter().filter(|name| !listed.contains(name)) {
                let _ = self.stamp(name);
            }
        }
        Ok(())
    }

    /// Makes a pack durable, unless it is known to be. A process that was killed may have left it
    /// whole without syncing it, and nobody must rely on it as it is.
    pub(crate) fn sync_if_found(&self, name: PackName) -> io::Result<()> {
        let known = self.note(name, |notes| (notes.may_be_unsynced, notes.stamp));
        let (true, stamp) = known.ok_or(ErrorKind::NotFound)? else { return Ok(()) };
        self.disk.open(&name.to_string())?.sync()?;
        self.sync_names(self.last_found.load(SeqCst))?;
        self.note(name, |notes| notes.may_be_unsynced &= notes.stamp != stamp);
        Ok(())
    }

    /// Makes the names durable of the first `count` packs that were created or found.
    fn sync_names(&self, count: u64) -> io::Result<()> {
        // Another writer's sync of the folder will do, if it began after these files were created and
        // has ended. Nobody waits for one, since that writer may be a thread of low priority.
        if self.named_durably.load(SeqCst) < count {
            let created = self.created.load(SeqCst);
            self.disk.sync_folder()?;
            self.named_durably.fetch_max(created, SeqCst);
        }
        Ok(())
    }

    pub(crate) fn unchecked_names(&self) -> Vec<PackName> {
        let all = self.notes.read();
        all.iter().filter(|(_, notes)| notes.is_unchecked).filter_map(finished).collect()
    }

    pub(crate) fn names(&self) -> Vec<PackName> {
        self.notes.read().iter().filter_map(finished).collect()
    }

    pub(crate) fn names_of_at_least(&self, bytes: u64) -> Vec<PackName> {
        let all = self.notes.read();
        all.iter().filter(|(_, notes)| notes.stamp.bytes >= bytes).filter_map(finished).collect()
    }

    pub(crate) fn names_of(&self, staging: StagingId) -> Vec<PackName> {
        self.notes.read().range(PackName::up_to(staging, u32::MAX)).filter_map(finished).collect()
    }

    pub(crate) fn name_after(&self, last: Option<PackName>) -> Option<PackName> {
        let rest = (last.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        self.notes.read().range(rest).find_map(finished)
    }

    pub(crate) fn bytes(&self, counts: impl Fn(&Notes) -> bool) -> u64 {
        self.notes
            .read()
            .values()
            .filter(|notes| counts(notes))
            .map(|notes| notes.stamp.bytes)
            .sum()
    }

    /// Whether a pack's copy of the segment with this `number` is known not to be another pack's.
    pub(crate) fn counts(&self, name: PackName, notes: &Notes, number: u32) -> bool {
        name.is_signed || !self.demands_proof.load(SeqCst) || notes.proven.contains(&number)
    }

    /// The best pack to look in next for `segment`, and whether its copy is known to be damaged.
    ///
    /// A pack's successor is here before the pack goes, so asking afresh each time misses nothing.
    pub(crate) fn next_for(
        &self,
        segment: SegmentId,
        tried: &[PackName],
    ) -> Option<(PackName, bool)> {
        let (all, mut suspect) = (self.notes.read(), None);
        for (name, notes) in all.range(PackName::up_to(segment.staging, segment.number)).rev() {
            if name.highest < segment.number
                || notes.is_draft
                || tried.contains(name)
                || !self.counts(*name, notes, segment.number)
            {
                continue;
            }
            match &notes.contents {
                Contents::Segments(held)
                    if held.binary_search_by_key(&segment.number, |each| each.0).is_err() => {}
                Contents::Unreadable => suspect = Some((*name, true)),
                _ if notes.damaged.contains(&segment.number) => suspect = Some((*name, true)),
                _ => return Some((*name, false)),
            }
        }
        suspect
    }

    pub(crate) fn note<T>(
        &self,
        name: PackName,
        change: impl FnOnce(&mut Notes) -> T,
    ) -> Option<T> {
        self.notes.write().get_mut(&name).map(change)
    }

    pub(crate) fn uncheck_unread(&self) {
        self.notes.write().values_mut().for_each(|notes| notes.is_unchecked |= notes.is_on_trust);
    }

    /// Passes on the outcome of using a segment, and remembers it if it is proof of damage.
    pub(crate) fn noting<T>(
        &self,
        name: PackName,
        number: u32,
        used: io::Result<T>,
    ) -> io::Result<T> {
        if used.as_ref().is_err_and(is_damage) {
            self.note(name, |notes| notes.damaged.insert(number));
        }
        if used.as_ref().is_err_and(blames_disk) {
            self.distrust();
        }
        used
    }

    /// What is known of a pack as its file is now, unless that is gone. Reads no column.
    pub(crate) fn survey(&self, name: PackName) -> Option<Notes> {
        let is_unseen = self.stamp(name).is_err();
        let mut notes = self.notes.read().get(&name).cloned()?;
        if matches!(notes.contents, Contents::Unknown) {
            let _ = self.read(name);
            notes = self.notes.read().get(&name).cloned()?;
        }
        // If the disk gave an error, the file may have changed or gone since these notes were made.
        // That is no matter if the scrub has given it up, for nothing in it counts then.
        notes.is_unchecked |= is_unseen && !matches!(notes.contents, Contents::Unreadable);
        Some(notes)
    }

    /// Opens a pack for ordinary reads, with its directory as it is now.
    pub(crate) fn read(&self, name: PackName) -> io::Result<(Reader, Directory)> {
        let mut reader = Reader::cached(self.disk.open(&name.to_string())?)?;
        let directory = Directory::read(&mut reader, name.signer());
        self.note_directory(name, reader.stamp, directory.as_ref());
        Ok((reader, directory?))
    }

    /// A pack that is mapped already, with no look at whether its file has changed since.
    pub(crate) fn if_mapped(&self, name: PackName) -> Option<Arc<Pack>> {
        self.open.get(&name)
    }

    pub(crate) fn map(&self, name: PackName) -> io::Result<Arc<Pack>> {
        let stamp = self.stamp(name)?;
        let is_usable = |pack: &Arc<Pack>| pack.stamp == stamp && !pack.file.has_failed();
        if let Some(pack) = self.open.get(&name).filter(is_usable) {
            return Ok(pack);
        }
        let pack = Pack::open(self.disk.open(&name.to_string())?, name.signer());
        let contents =
            |pack: &Pack| (Contents::Segments(pack.sizes().into()), pack.directory.is_outdated);
        self.note_contents(name, stamp, pack.as_ref().map(contents));
        let pack = Arc::new(pack?);
        self.open.insert(name, pack.clone());
        // If a sweep has removed it meanwhile, the mapping must not hold on to its space.
        if !self.notes.read().contains_key(&name) {
            self.open.remove(&name);
        }
        Ok(pack)
    }

    pub(crate) fn note_directory(
        &self,
        name: PackName,
        stamp: Stamp,
        read: Result<&Directory, &io::Error>,
    ) {
        self.note_contents(name, stamp, read.map(|it| (it.into(), it.is_outdated)));
    }

    /// Notes what a pack holds, and whether it has an earlier format.
    fn note_contents(
        &self,
        name: PackName,
        stamp: Stamp,
        read: Result<(Contents, bool), &io::Error>,
    ) {
        let is_outdated = matches!(read, Ok((_, true)));
        let contents = match read {
            Ok((contents, _)) => contents,
            Err(cause) if is_damage(cause) || cause.kind() == ErrorKind::Unsupported => {
                Contents::Unreadable
            }
            Err(_) => return,
        };
        self.note(name, |notes| {
            // A scrub gives up on a pack that it cannot open, without reading any of its columns.
            let is_back = matches!(
                (&notes.contents, &contents),
                (Contents::Unreadable, Contents::Segments(_))
            );
            if notes.stamp != stamp {
                *notes = Notes::found(stamp);
            }
            notes.is_unchecked |= is_back;
            notes.is_outdated = is_outdated;
            notes.contents = contents;
        });
    }

    /// Looks at a pack's file, and forgets what was known of it if it has changed or gone.
    pub(crate) fn stamp(&self, name: PackName) -> io::Result<Stamp> {
        let stamp = self.disk.stamp(&name.to_string()).inspect_err(|cause| {
            if cause.kind() == ErrorKind::NotFound {
                self.forget(name);
            }
        })?;
        if self.notes.read().get(&name).is_some_and(|notes| notes.stamp != stamp) {
            self.open.remove(&name);
            self.note(name, |notes| *notes = Notes::found(stamp));
        }
        Ok(stamp)
    }

    /// Deletes a pack, and says how large it was.
    pub(crate) fn remove(&self, name: PackName) -> io::Result<u64> {
        match self.disk.remove(&name.to_string()) {
            Err(cause) if cause.kind() != ErrorKind::NotFound => Err(cause),
            removed => Ok(self.forget(name).filter(|_| removed.is_ok()).unwrap_or(0)),
        }
    }

    fn forget(&self, name: PackName) -> Option<u64> {
        let notes = self.notes.write().remove(&name);
        self.open.remove(&name);
        notes.map(|notes| notes.stamp.bytes)
    }

    /// A name that no pack has had, for the segments with these `numbers`.
    pub(crate) fn fresh_name(
        &self,
        staging: StagingId,
        numbers: RangeInclusive<u32>,
        epoch: Epoch,
    ) -> PackName {
        let ((lowest, highest), (high, low)) =
            (numbers.into_inner(), self.disk.fresh_id().as_u64_pair());
        PackName { staging, lowest, highest, epoch, salt: high ^ low, is_signed: true }
    }

    pub(crate) fn drafts(&self) -> Drafts<'_> {
        Drafts { packs: self, written: Vec::new(), last_created: u64::MAX }
    }
}

fn finished((name, notes): (&PackName, &Notes)) -> Option<PackName> {
    (!notes.is_draft).then_some(*name)
}

/// New packs, which nothing sees until all are durable. Dropped before that, they are deleted.
pub(crate) struct Drafts<'a> {
    packs: &'a Packs,
    written: Vec<(PackName, Notes)>,
    /// Which of the process's packs the newest of these is.
    last_created: u64,
}

impl Drafts<'_> {
    pub(crate) fn write(
        &mut self,
        name: PackName,
        fill: impl FnOnce(&mut Writer) -> io::Result<()>,
    ) -> io::Result<()> {
        self.packs.label.raise_format(&*self.packs.disk)?;
        self.packs.notes.write().insert(name, Notes { is_draft: true, ..Notes::default() });
        let write = || {
            let file = self.packs.disk.create(&name.to_string())?;
            self.last_created = self.packs.created.fetch_add(1, SeqCst) + 1;
            let mut writer = Writer::new(&*file);
            fill(&mut writer)?;
            let contents = Contents::from(&writer.finish(name.span())?);
            file.sync()?;
            let is_on_trust = self.packs.is_trusted();
            if !is_on_trust {
                self.packs.read_back(name)?;
            }
            Ok(Notes { stamp: file.stamp()?, contents, is_on_trust, ..Notes::default() })
        };
        let notes = write().inspect_err(|_: &io::Error| self.abandon(name))?;
        self.written.push((name, notes));
        Ok(())
    }

    /// Makes the packs durable and visible, and says how large they are.
    pub(crate) fn publish(mut self) -> io::Result<u64> {
        self.packs.sync_names(self.last_created)?;
        let bytes = self.written.iter().map(|(_, notes)| notes.stamp.bytes).sum();
        self.packs.notes.write().extend(self.written.drain(..));
        Ok(bytes)
    }

    fn abandon(&self, name: PackName) {
        // If the file cannot be deleted, a sweep's listing finds it.
        let _ = self.packs.disk.remove(&name.to_string());
        self.packs.forget(name);
    }
}

impl Drop for Drafts<'_> {
    fn drop(&mut self) {
        for &(name, _) in &self.written {
            // Another process cannot tell a whole pack from a draft, and may rely on it by now.
            if self.packs.disk.is_shared() {
                self.packs.forget(name);
            } else {
                self.abandon(name);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Store;
    use crate::memory::Memory;

    #[test]
    fn a_sync_of_the_folder_serves_only_earlier_packs_and_only_if_it_succeeds() {
        let disk = Memory::default();
        let store = Store::on(Arc::new(disk.clone())).unwrap();
        let write = || {
            let mut drafts = store.packs.drafts();
            let name = store.packs.fresh_name(StagingId::fresh(), 0..=0, Epoch(1));
            drafts.write(name, |_| Ok(())).unwrap();
            (name, drafts)
        };
        let syncs_to_publish = |(name, drafts): (PackName, Drafts<'_>)| {
            let before = disk.state().operations;
            drafts.publish().unwrap();
            assert!(disk.after_power_loss(false).stamp(&name.to_string()).unwrap().bytes > 0);
            disk.state().operations - before
        };
        let [failing, first, second] = [(); 3].map(|()| write());
        disk.state().failing = 0..usize::MAX;
        failing.1.publish().unwrap_err();
        disk.state().failing = 0..0;
        assert_eq!(syncs_to_publish(first), 1);
        assert_eq!([second, write()].map(syncs_to_publish), [0, 1]);
    }
}
