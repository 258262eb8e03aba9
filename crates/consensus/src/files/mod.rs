//! Making a member's files follow its log.
//!
//! The files are a chain, each of which names the one before it and where that one ends. Records are
//! only ever added, to files that are already full of zeros, so one sync of data makes any number of
//! slots durable. After a restart or a failed write the next record goes into a new file, so nothing
//! that a crash left behind is ever written next to. The label names both ends of the chain, so no
//! file can go missing unnoticed.

mod format;
mod recover;

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use tokio::sync::{Mutex, Notify};
use tokio::time::Instant;

use self::format::{
    Batch, Body, LABEL, Reader, Span, damage, encode_label, file_name, file_number,
};
pub(crate) use self::format::{Extent, Label};
pub(crate) use self::recover::{Found, recover};
use crate::Disk;
use crate::disk::is_damage;
use crate::record::Slot;

const PROBE: &str = "probe";
/// A disk that takes longer than this over one sync counts as one that cannot be written.
pub(crate) const STUCK_AFTER: Duration = Duration::from_secs(2);

/// What the files lack.
pub(crate) struct Changes {
    pub(crate) label: Label,
    pub(crate) slots: Vec<Slot>,
    pub(crate) scope: Scope,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Scope {
    /// The slots continue those that the files have.
    Later,
    /// They are the whole log, of which the files have nothing. An older log that is sound is kept
    /// until they are written, if there is room for both.
    Replacing,
    /// There are none, because the log that is to replace the one in the files still lacks its checkpoint.
    Label,
    /// They are the whole log, and the files that have it are kept until it is written again.
    Mending,
}

/// The supply of zeroed files, and the disposal of old ones. No save should wait for either.
pub(crate) struct Spares {
    disk: Arc<dyn Disk>,
    file_bytes: usize,
    /// The size of the next file. A process begins with small ones, so that a start writes little.
    next_bytes: AtomicUsize,
    /// The number of the next file, and whether that has been made.
    next: Mutex<(u64, bool)>,
    taken: Notify,
    /// The files with lower numbers are no part of the log any more.
    first_kept: AtomicU64,
    given_up: Notify,
}

impl Spares {
    pub(crate) fn new(disk: Arc<dyn Disk>, file_bytes: usize) -> Arc<Self> {
        let (next, taken, first_kept, given_up) =
            (Mutex::new((1, false)), Notify::new(), 0.into(), Notify::new());
        let next_bytes = (file_bytes / 32).into();
        Arc::new(Self { disk, file_bytes, next_bytes, next, taken, first_kept, given_up })
    }

    /// The number and the size of a file of zeros.
    async fn take(&self) -> io::Result<(u64, usize)> {
        let mut next = self.next.lock().await;
        let (number, is_made) = *next;
        let bytes = self.next_bytes.load(Ordering::Relaxed);
        if !is_made {
            self.disk.create(&file_name(number), bytes).await?;
        }
        *next = (number + 1, false);
        self.next_bytes.store(self.file_bytes.min(2 * bytes), Ordering::Relaxed);
        self.taken.notify_one();
        Ok((number, bytes))
    }

    /// Deletes the files that a label has given up. Any that stay are tried again with the next.
    pub(crate) async fn keep_deleting(&self) {
        loop {
            self.given_up.notified().await;
            let first_kept = self.first_kept.load(Ordering::Relaxed);
            for name in self.disk.list().await.unwrap_or_default() {
                if file_number(&name).is_some_and(|number| number < first_kept) {
                    let _ = self.disk.remove(&name).await;
                }
            }
        }
    }

    /// Makes each file ahead of its use. If that fails, it is tried again when the file is needed.
    pub(crate) async fn keep_ready(&self) {
        loop {
            self.taken.notified().await;
            let mut next = self.next.lock().await;
            let bytes = self.next_bytes.load(Ordering::Relaxed);
            next.1 = next.1 || self.disk.create(&file_name(next.0), bytes).await.is_ok();
        }
    }
}

/// From when the present step of a save has [`STUCK_AFTER`] to end. A long save is told from a stuck one by this.
pub(crate) type Progress = Arc<parking_lot::Mutex<Option<Instant>>>;

/// A member's files, as the one task that writes them knows them.
pub(crate) struct Files {
    spares: Arc<Spares>,
    /// The label as it is on the disk.
    label: Option<(Label, Span)>,
    /// Each file of the log, with the highest index that it has a slot for.
    chain: VecDeque<(Extent, u64)>,
    tail: Tail,
    /// The size of the last file, or the most that it can be if an earlier process made it.
    file_bytes: usize,
    /// The label that would complete a copy whose files have all been written.
    mended: Option<(Label, u64)>,
    /// Whether the last file that was found at the start can never be synced, so the log needs mending.
    pub(crate) has_lost_its_tail: bool,
    pub(crate) progress: Progress,
}

/// What may be done with the last file.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Tail {
    /// An earlier process wrote it, and may not have synced it.
    Inherited,
    Closed,
    /// Records can be added, at this offset. That is beyond its extent after a `Body::Synced`.
    Open(usize),
}

impl Files {
    pub(crate) fn new(spares: Arc<Spares>) -> Self {
        Self {
            file_bytes: spares.file_bytes,
            spares,
            label: None,
            chain: VecDeque::new(),
            tail: Tail::Closed,
            mended: None,
            has_lost_its_tail: false,
            progress: Progress::default(),
        }
    }

    fn disk(&self) -> &dyn Disk {
        &*self.spares.disk
    }

    fn note_progress(&self) {
        *self.progress.lock() = Some(Instant::now());
    }

    /// A new file or label is synced, and then its name is.
    fn allow_two_syncs(&self) {
        *self.progress.lock() = Some(Instant::now() + STUCK_AFTER);
    }

    /// Succeeds if the disk takes writes, and all that was found on it is durable. It alters nothing.
    pub(crate) async fn probe(&mut self) -> io::Result<()> {
        self.allow_two_syncs();
        self.disk().replace(PROBE, vec![0]).await?;
        self.note_progress();
        self.disk().remove(PROBE).await?;
        if let (Tail::Inherited, Some((last, _))) = (self.tail, self.chain.back()) {
            let synced = self.disk().write(&file_name(last.number), 0, Vec::new(), true).await;
            self.has_lost_its_tail = synced.as_ref().is_err_and(is_damage);
            if synced.is_ok() || self.has_lost_its_tail {
                self.tail = Tail::Closed;
            }
            return synced;
        }
        Ok(())
    }

    /// Makes the changes durable. If it fails, they or later ones can be saved again.
    pub(crate) async fn save(
        &mut self,
        Changes { label, slots, scope }: Changes,
    ) -> io::Result<()> {
        if self.tail == Tail::Inherited {
            self.probe().await?;
        }
        if let Some((label, first_file)) = self.mended.clone() {
            self.relabel(&label, first_file).await?;
        }
        let sound = self.label.as_ref().filter(|(old, _)| {
            old.ledger == label.ledger && label.is_whole && !self.chain.is_empty()
        });
        if let (Some((old, span)), Scope::Label | Scope::Replacing) = (sound, scope) {
            self.relabel(&Label { base: old.base.clone(), ..label.clone() }, span.first).await?;
            return if scope == Scope::Label { Ok(()) } else { self.supersede(label, slots).await };
        }
        let mut first_file = self.label.as_ref().map_or(0, |(_, span)| span.first);
        if scope != Scope::Later {
            self.tail = Tail::Closed;
            first_file = self.skip_used_numbers().await?;
        }
        if matches!(scope, Scope::Replacing | Scope::Label) {
            self.chain.clear();
            self.relabel(&label, first_file).await?;
        }
        let appended = self.append(label.ledger, slots).await;
        match (scope, &appended) {
            (Scope::Mending, Ok(())) => self.mended = Some((label.clone(), first_file)),
            (Scope::Mending, Err(_)) => self.discard_from(first_file).await,
            _ => {}
        }
        appended?;
        let is_cut = |(_, highest): &&(Extent, u64)| *highest <= label.base.mark.index;
        let cut = self.chain.iter().rev().skip(1).rev().take_while(is_cut).last();
        first_file = first_file.max(cut.map_or(0, |(extent, _)| extent.number + 1));
        self.relabel(&label, first_file).await
    }

    /// Writes a new chain beside the old one, and only then the label that gives the old one up.
    async fn supersede(&mut self, label: Label, slots: Vec<Slot>) -> io::Result<()> {
        self.tail = Tail::Closed;
        let first_file = self.skip_used_numbers().await?;
        // An earlier process may have been stopped halfway.
        self.discard_from(first_file).await;
        let old = std::mem::take(&mut self.chain);
        let Err(cause) = self.append(label.ledger, slots).await else {
            self.mended = Some((label.clone(), first_file));
            return self.relabel(&label, first_file).await;
        };
        self.chain = old;
        self.discard_from(first_file).await;
        if matches!(cause.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded) {
            // The old log makes way for the next try. The checkpoint that covers it is on a quorum.
            self.relabel(&label, first_file).await?;
        }
        Err(cause)
    }

    /// Deletes the part of a copy that was not completed, and the spare files beyond it.
    async fn discard_from(&mut self, first_file: u64) {
        self.chain.retain(|(extent, _)| extent.number < first_file);
        let last_kept = self.chain.back().map_or(first_file - 1, |(extent, _)| extent.number);
        let mut next = self.spares.next.lock().await;
        next.1 = false;
        let names = self.disk().list().await.unwrap_or_default();
        let numbers = BTreeSet::from_iter(names.iter().filter_map(|name| file_number(name)));
        // Each file names the one before it, so the last goes first.
        for number in numbers.range(last_kept + 1..).rev() {
            let _ = self.disk().remove(&file_name(*number)).await;
        }
    }

    /// Gives a number that is above those of all the files that have been written to.
    async fn skip_used_numbers(&self) -> io::Result<u64> {
        let mut next = self.spares.next.lock().await;
        let names = self.disk().list().await?;
        let highest = names.iter().filter_map(|name| file_number(name)).max().unwrap_or(0);
        *next = (next.0.max(highest + 1), false);
        Ok(next.0)
    }

    /// Writes the label if it has changed, and then lets go of the files that it has given up.
    async fn relabel(&mut self, label: &Label, first_file: u64) -> io::Result<()> {
        let last = self.chain.back().map(|(extent, _)| extent.number);
        let span = Span { first: first_file, last: last.filter(|last| *last >= first_file) };
        if self.label.as_ref().is_some_and(|old| (&old.0, old.1) == (label, span)) {
            return Ok(());
        }
        self.allow_two_syncs();
        self.disk().replace(LABEL, encode_label(label, span)).await?;
        self.note_progress();
        (self.label, self.mended) = (Some((label.clone(), span)), None);
        self.chain.retain(|(extent, _)| extent.number >= first_file);
        self.spares.first_kept.store(first_file, Ordering::Relaxed);
        self.spares.given_up.notify_one();
        Ok(())
    }

    async fn append(&mut self, ledger: u64, slots: Vec<Slot>) -> io::Result<()> {
        let mut slots = slots.into_iter().peekable();
        while let Some(first) = slots.peek() {
            let previous = self.chain.back().map(|(extent, _)| *extent);
            let (bytes, previous_bytes) = (Vec::new(), self.file_bytes);
            // It stays closed if this write fails, for nobody knows what a failed sync has kept.
            let mut batch = match (std::mem::replace(&mut self.tail, Tail::Closed), previous) {
                (Tail::Open(offset), Some(last)) if offset + first.bytes() <= self.file_bytes => {
                    let after = Extent { bytes: offset, ..last };
                    Batch { ledger, after, synced_bytes: last.bytes, bytes }
                }
                _ => {
                    self.allow_two_syncs();
                    let (number, file_bytes) = self.spares.take().await?;
                    let after = Extent { number, bytes: 0 };
                    self.file_bytes = file_bytes;
                    self.note_progress();
                    let mut batch = Batch { ledger, after, synced_bytes: 0, bytes };
                    batch.push(&Body::Header(previous));
                    batch
                }
            };
            let (after, mut highest) = (batch.after, 0);
            while let Some(slot) = slots.next_if(|slot| {
                highest == 0 || after.bytes + batch.bytes.len() + slot.bytes() <= self.file_bytes
            }) {
                highest = slot.mark.index;
                batch.push(&Body::Slot(slot));
            }
            let written = Extent { bytes: after.bytes + batch.bytes.len(), ..after };
            let (name, syncs) = (file_name(after.number), !planted!(SkipsSync));
            if let Err(cause) = self.disk().write(&name, after.bytes, batch.bytes, syncs).await {
                if after.bytes == 0 {
                    // A disk that keeps failing must not fill up with these.
                    let _ = self.disk().remove(&name).await;
                }
                return Err(cause);
            }
            self.note_progress();
            let same_file = self.chain.pop_back_if(|(last, _)| last.number == after.number);
            self.chain.push_back((written, same_file.map_or(highest, |old| old.1.max(highest))));
            self.tail = Tail::Open(written.bytes);
            if let Some(closed) =
                previous.filter(|it| same_file.is_none() && it.bytes < previous_bytes / 2)
            {
                // This only saves room, so it may fail.
                let _ = self.disk().shorten(&file_name(closed.number), closed.bytes).await;
            }
        }
        Ok(())
    }

    /// Notes that the last records have been synced, so that damage to them will not pass for a torn write.
    pub(crate) async fn note_synced(&mut self) {
        if let (Some((label, _)), Some(&(after, _))) = (&self.label, self.chain.back())
            && self.tail == Tail::Open(after.bytes)
        {
            let ledger = label.ledger;
            let mut batch = Batch { ledger, after, synced_bytes: after.bytes, bytes: Vec::new() };
            batch.push(&Body::Synced);
            let (name, end) = (file_name(after.number), after.bytes + batch.bytes.len());
            let written = self.disk().write(&name, after.bytes, batch.bytes, false).await;
            self.tail = written.map_or(Tail::Closed, |()| Tail::Open(end));
        }
    }

    /// What should be on the disk now.
    pub(crate) fn inventory(&self) -> Option<Inventory> {
        let extents = self.chain.iter().map(|(extent, _)| *extent).collect();
        Some(Inventory { label: self.label.clone()?, extents })
    }
}

/// The files that have been synced, for checking them while others are written.
#[derive(Clone)]
pub(crate) struct Inventory {
    label: (Label, Span),
    pub(crate) extents: Vec<Extent>,
}

impl Inventory {
    /// Reads the label and one file back.
    pub(crate) async fn check(&self, disk: &dyn Disk, extent: Extent) -> io::Result<()> {
        if format::decode_label(&disk.read(LABEL, usize::MAX).await?)? != self.label {
            return Err(damage("the label is not the last that was written"));
        }
        let name = file_name(extent.number);
        let bytes = &disk.read(&name, extent.bytes).await?;
        let mut records =
            Reader { ledger: self.label.0.ledger, number: extent.number, bytes }.records();
        let is_sound = records.any(|(_, end)| end == extent.bytes);
        if is_sound { Ok(()) } else { Err(damage(format!("{name} fails its checksums"))) }
    }

    /// Whether the label is as it was `earlier`, and this file is still a part of the log.
    pub(crate) fn has_kept(&self, earlier: &Self, extent: Extent) -> bool {
        self.label == earlier.label && self.extents.iter().any(|kept| kept.number == extent.number)
    }
}
