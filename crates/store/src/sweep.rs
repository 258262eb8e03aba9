//! Freeing the segments that nothing needs, and the copies that are one too many.
//!
//! What is known of the packs picks those worth a look. Whether anything goes is then decided from
//! their bytes, read afresh.

use std::collections::{BTreeSet, HashMap};
use std::io;

use skyweave_error::{Error, Result};

use crate::pack::{Directory, Segment, is_damage};
use crate::packs::{Contents, Notes, PackName, Packs};
use crate::reader::Reader;
use crate::{Epoch, SegmentId, Store, budget};

/// A pack is rewritten once more than one part in this many is dead.
const PARTS: u64 = 8;

/// How far a sweep has come.
#[derive(Clone, Copy, Debug)]
pub struct Progress {
    /// How many packs it has to deal with in all.
    pub packs: usize,
    /// How much it has freed so far.
    pub freed_bytes: u64,
}

impl Store {
    /// Frees what is in packs from before `fence` and not in `keep`, and says how many bytes that was.
    ///
    /// A pack that gives any trouble is left as it is, for the next sweep.
    pub fn sweep(&self, fence: Epoch, keep: &BTreeSet<SegmentId>) -> Result<u64> {
        self.sweep_with_rests([fence; 2], keep, 0, |_| true)
    }

    /// The same, but between packs it calls `rest`, which says whether to go on.
    ///
    /// A pack whose [mark](crate::StagingId::mark) is below `purged` may have rows that their owner
    /// wants gone. It is rewritten however little of it is dead.
    ///
    /// A pack from the epoch `young` or later is deleted if all of it is dead, but is not rewritten.
    pub fn sweep_with_rests(
        &self,
        [fence, young]: [Epoch; 2],
        keep: &BTreeSet<SegmentId>,
        purged: u64,
        mut rest: impl FnMut(Progress) -> bool,
    ) -> Result<u64> {
        // Two sweeps at once could each delete one copy in favour of the other.
        let _alone = self.sweeping.lock();
        let disk = &self.packs.disk;
        let _alone =
            disk.lock("sweep.lock").map_err(|cause| Error::writing(disk.path(), &cause))?;
        self.list()?;

        let mut sweep = Sweep { packs: &self.packs, keep, purged, copies: HashMap::new() };
        let mut old = Vec::new();
        for name in self.packs.names() {
            let Some(notes) = self.packs.survey(name) else { continue };
            for number in notes.sound().filter(|&number| self.packs.counts(name, &notes, number)) {
                sweep.copies.entry(name.staging.segment(number)).or_default().push(name);
            }
            if name.epoch < fence {
                old.push((name, notes));
            }
        }
        old.retain(|(name, notes)| match sweep.verdict(*name, notes) {
            Verdict::Delete => true,
            Verdict::Rewrite => name.epoch < young,
            Verdict::Leave => false,
        });
        // Deleting comes first, because it makes the room that rewriting needs.
        old.sort_by_cached_key(|(name, notes)| sweep.verdict(*name, notes));
        let mut freed_bytes = 0;
        for (done, (name, _)) in old.iter().enumerate() {
            if done > 0 && !rest(Progress { packs: old.len(), freed_bytes }) {
                break;
            }
            freed_bytes += sweep.shrink(*name).unwrap_or(0);
        }
        Ok(freed_bytes)
    }

    /// Whether each pack whose mark is below `purged` is known to have nothing but what is `live`.
    pub fn is_rid_of_all_but(&self, live: &BTreeSet<SegmentId>, purged: u64) -> bool {
        let mut older = self.packs.names().into_iter().filter(|name| name.staging.mark() < purged);
        older.all(|name| match self.packs.survey(name).map(|notes| notes.contents) {
            Some(Contents::Segments(held)) => {
                held.iter().all(|(number, _)| live.contains(&name.staging.segment(*number)))
            }
            contents => contents.is_none(),
        })
    }
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Verdict {
    Delete,
    Rewrite,
    Leave,
}

struct Sweep<'a> {
    packs: &'a Packs,
    keep: &'a BTreeSet<SegmentId>,
    purged: u64,
    /// The packs in which each segment is thought to be sound.
    copies: HashMap<SegmentId, Vec<PackName>>,
}

impl Sweep<'_> {
    /// What would become of a pack if all the copies that are thought to be sound were.
    fn verdict(&self, name: PackName, notes: &Notes) -> Verdict {
        let is_unreadable = matches!(notes.contents, Contents::Unreadable);
        self.judge(name, notes, |segment| {
            let is_ruined = is_unreadable || notes.damaged.contains(&segment.number);
            self.substitutes(name, segment, is_ruined).next().is_none()
        })
    }

    /// What should become of a pack, given of which kept segments it has the last copy.
    fn judge(&self, name: PackName, notes: &Notes, is_last: impl Fn(SegmentId) -> bool) -> Verdict {
        let segments = match &notes.contents {
            Contents::Segments(segments) => segments,
            Contents::Unreadable if !self.keep.range(name.span()).any(|&kept| is_last(kept)) => {
                return Verdict::Delete;
            }
            _ => return Verdict::Leave,
        };
        let (live, dead): (Vec<_>, Vec<_>) = segments.iter().partition(|(number, _)| {
            let segment = name.staging.segment(*number);
            self.keep.contains(&segment) && is_last(segment)
        });
        let bytes = |some: &[(u32, u64)]| some.iter().map(|(_, bytes)| bytes).sum::<u64>();
        let has_damage =
            |some: &[(u32, u64)]| some.iter().any(|each| notes.damaged.contains(&each.0));
        let is_purged = name.staging.mark() < self.purged && !dead.is_empty();
        if live.is_empty() {
            Verdict::Delete
        } else if !has_damage(&live)
            // To rewrite a pack is to sign it.
            && live.iter().all(|(number, _)| self.packs.counts(name, notes, *number))
            && (is_purged
                || notes.is_outdated
                || has_damage(&dead)
                || bytes(&dead) * PARTS > bytes(segments))
        {
            Verdict::Rewrite
        } else {
            Verdict::Leave
        }
    }

    /// A copy of an earlier epoch will not do for a sound one: a delayed sweep that does not keep it
    /// may yet come. It is still better than one that `is_ruined`.
    fn substitutes(
        &self,
        name: PackName,
        segment: SegmentId,
        is_ruined: bool,
    ) -> impl Iterator<Item = PackName> {
        let copies = self.copies.get(&segment).into_iter().flatten().copied();
        copies.filter(move |other| *other != name && (is_ruined || other.epoch >= name.epoch))
    }

    /// The kept segments in the span of a pack that have a sound and durable substitute right now.
    fn replaced(
        &self,
        name: PackName,
        is_ruined: impl Fn(SegmentId) -> bool,
    ) -> io::Result<BTreeSet<SegmentId>> {
        let kept = || self.keep.range(name.span()).copied();
        let substitutes = |segment| self.substitutes(name, segment, is_ruined(segment));
        let others: BTreeSet<_> = kept().flat_map(substitutes).collect();
        let is_held =
            |segment: &SegmentId| match self.packs.note(name, |notes| notes.contents.clone()) {
                Some(Contents::Segments(held)) => {
                    held.binary_search_by_key(&segment.number, |each| each.0).is_ok()
                }
                _ => true,
            };
        let mut wanted: BTreeSet<_> = kept().filter(is_held).collect();
        let mut replaced = BTreeSet::new();
        for other in others {
            let Ok((reader, directory)) = self.packs.read(other) else { continue };
            // Its writer may have died before it synced.
            reader.file.sync()?;
            let mut reader = Reader::uncached(reader.file)?;
            for Segment { number, columns } in &directory.segments {
                let segment = other.staging.segment(*number);
                if wanted.contains(&segment)
                    && substitutes(segment).any(|substitute| substitute == other)
                    && self.packs.noting(other, *number, reader.verify(columns)).is_ok()
                {
                    wanted.remove(&segment);
                    replaced.insert(segment);
                }
            }
        }
        if !replaced.is_empty() {
            self.packs.disk.sync_folder()?;
        }
        Ok(replaced)
    }

    /// Deletes or rewrites a pack if its bytes bear out that it should be, and says what that freed.
    fn shrink(&self, name: PackName) -> io::Result<u64> {
        let (mut opened, contents) = match self.packs.read(name) {
            Ok((reader, directory)) => {
                let contents = Contents::from(&directory);
                (Some((reader, directory)), contents)
            }
            Err(cause) if is_damage(&cause) => (None, Contents::Unreadable),
            Err(cause) => return Err(cause),
        };
        let Some(mut notes) = self.packs.survey(name) else { return Ok(0) };
        notes.contents = contents;
        // The notes also hold against a segment any failure to read it, which is no proof.
        let ruined = opened.as_mut().map(|(reader, directory)| {
            let suspects =
                directory.segments.iter().filter(|each| notes.damaged.contains(&each.number));
            let ruined = suspects
                .filter(|each| reader.verify(&each.columns).is_err_and(|cause| is_damage(&cause)));
            ruined.map(|each| each.number).collect::<BTreeSet<_>>()
        });
        let is_ruined = |of: SegmentId| ruined.as_ref().is_none_or(|all| all.contains(&of.number));
        let replaced = self.replaced(name, is_ruined)?;
        let is_last = |segment| !replaced.contains(&segment);
        match (self.judge(name, &notes, is_last), opened) {
            (Verdict::Delete, _) => self.packs.remove(name),
            (Verdict::Rewrite, Some((mut reader, mut directory))) => {
                directory.segments.retain(|each| {
                    let segment = name.staging.segment(each.number);
                    self.keep.contains(&segment) && is_last(segment)
                });
                self.rewrite(name, &mut reader, &directory)
            }
            _ => Ok(0),
        }
    }

    fn rewrite(&self, name: PackName, reader: &mut Reader, kept: &Directory) -> io::Result<u64> {
        let (space, live) = (self.packs.disk.space()?, &kept.segments);
        if space.total_bytes > 0 && space.free_bytes < live.iter().map(Segment::bytes).sum() {
            return Ok(0);
        }
        // Converting holds a whole column in memory three times over, and can wait.
        if kept.is_outdated && budget::is_short() {
            return Ok(0);
        }
        let numbers = live[0].number..=live[live.len() - 1].number;
        let mut drafts = self.packs.drafts();
        drafts.write(self.packs.fresh_name(name.staging, numbers, name.epoch), |pack| {
            live.iter().try_for_each(|each| {
                let copied = if kept.is_outdated {
                    pack.convert(each, reader)
                } else {
                    pack.copy(each, reader)
                };
                self.packs.noting(name, each.number, copied)
            })
        })?;
        let written_bytes = drafts.publish()?;
        metrics::counter!("skyweave_bytes_written_total", "work" => "sweep")
            .increment(written_bytes);
        Ok(self.packs.remove(name)?.saturating_sub(written_bytes))
    }
}
