//! Judging the batches of a [`Publish`] entry, one after another.

use skyweave_error::{Error, Result, Stale};

use crate::calls::subject_of;
use crate::log_room::Room;
use crate::{
    Arrival, Commit, Logged, Numbering, ObjectNumbers, Publish, Segment, Staged, State, Target,
    Version, Versions, conflict, key_taken_meanwhile,
};

/// What became of one batch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// This entry stored it, as this version.
    Stored(Version),
    /// The same rows were there already under its key, since this version.
    Repeat(Version),
    /// It changed nothing. If the error says [what is stale](Error::what_is_stale), its gateway can mend that.
    Refused(Error),
}

impl Verdict {
    /// The first version that shows the batch, unless it was refused.
    pub fn version(self) -> Result<Version> {
        match self {
            Self::Stored(version) | Self::Repeat(version) => Ok(version),
            Self::Refused(refusal) => Err(refusal),
        }
    }
}

/// What an entry did.
#[derive(Clone, Debug, Default)]
pub struct Outcome {
    /// The first version that shows its effect.
    pub version: Version,
    /// Which of its batches it stored, if it brought any.
    pub numbering: Numbering,
    /// The verdicts on the others, in order.
    others: Vec<Verdict>,
}

impl Outcome {
    pub(crate) fn at(version: Version) -> Self {
        Self { version, ..Self::default() }
    }

    /// The verdict on the entry's batch with this `number`.
    pub fn verdict(&self, number: u64) -> Verdict {
        match self.numbering.void.binary_search(&number) {
            Ok(place) => self.others[place].clone(),
            Err(_) => Verdict::Stored(self.numbering.version(number).unwrap_or_default()),
        }
    }
}

/// What has become of the batches of one entry so far.
pub(crate) struct Progress {
    outcome: Outcome,
    count: u64,
    void_rows: u32,
    /// The key of the first batch that was stored, and the version of the last.
    stored: Option<(String, Version)>,
}

impl Progress {
    pub(crate) fn new(objects: Option<ObjectNumbers>) -> Self {
        let numbering = Numbering { objects, ..Numbering::default() };
        let outcome = Outcome { numbering, ..Outcome::default() };
        Self { outcome, count: 0, void_rows: 0, stored: None }
    }

    /// Notes the `verdict` on the next batch, which has this `key` and so many `rows`.
    pub(crate) fn note(&mut self, key: &str, rows: u64, verdict: Verdict) {
        let Outcome { version: shown_by, numbering, others } = &mut self.outcome;
        if let Verdict::Stored(version) | Verdict::Repeat(version) = verdict {
            *shown_by = version.max(*shown_by);
        }
        match (verdict, &mut self.stored) {
            (Verdict::Stored(version), Some((_, newest))) => {
                numbering.gaps.extend((newest.0 + 1..version.0).map(|_| self.count));
                *newest = version;
            }
            (Verdict::Stored(version), None) => {
                (numbering.first, self.stored) = (version, Some((key.to_owned(), version)));
            }
            (other, _) => {
                numbering.void.push(self.count);
                others.push(other);
                self.void_rows += rows as u32;
            }
        }
        self.count += 1;
    }

    /// The `log` segment of these batches with their versions, if any of them was stored.
    pub(crate) fn numbered(&self, log: &Segment) -> Option<Segment> {
        let Self { outcome: Outcome { numbering, .. }, void_rows, stored, .. } = self;
        let versions = Versions { oldest: numbering.first, newest: stored.as_ref()?.1 };
        let footprint = log.log.as_ref().map(|of| of.footprint.clone()).unwrap_or_default();
        let logged = Logged { footprint, numbering: numbering.clone(), void_rows: *void_rows };
        Some(Segment { versions, log: Some(logged.into()), ..log.clone() })
    }

    /// The entry is void if all its batches have one refusal, or if any needs its copies confirmed again.
    pub(crate) fn end(self) -> Result<Outcome> {
        let others = &self.outcome.others;
        for verdict in others.iter().filter(|_| self.stored.is_none()) {
            if let Verdict::Refused(refusal) = verdict
                && (refusal.what_is_stale() == Some(Stale::Copies)
                    || others.iter().all(|other| other == verdict))
            {
                return Err(refusal.clone());
            }
        }
        Ok(self.outcome)
    }
}

/// An entry whose batches are being judged, with what holds for all of them.
pub(crate) struct Judging<'a> {
    entry: &'a Publish,
    /// Whether the staged copies still count.
    copies: Result<()>,
    /// Only a log segment has this.
    room: Option<Room>,
}

impl<'a> Judging<'a> {
    /// The objects that the batches found count for `object_bytes` in a private space.
    pub(crate) fn new(entry: &'a Publish, state: &State, object_bytes: u64) -> Self {
        let room = match &entry.rows {
            Staged::Log(log) => Some(Room::new(log, object_bytes)),
            Staged::Cells(_) => None,
        };
        Self { entry, copies: state.check_safe(entry.segments(), entry.since), room }
    }
}

impl State {
    pub(crate) fn publish(&mut self, entry: &Publish) -> Result<Outcome> {
        let mut progress = Progress::new(None);
        match (&entry.rows, &entry.objects, &entry.batches[..]) {
            (Staged::Log(_), Some(objects), [_, ..]) | (Staged::Cells(_), Some(objects), [_]) => {
                return self.associate(entry, objects);
            }
            (Staged::Log(_), None, [_, ..]) | (Staged::Cells(_), None, [_]) => {}
            _ => return Err(Error::internal("an entry's rows do not suit its batches")),
        }
        let mut judging = Judging::new(entry, self, 0);
        for commit in &entry.batches {
            progress.note(
                &commit.key,
                commit.fingerprint.rows,
                self.judge_batch(&mut judging, commit),
            );
        }
        if let Staged::Log(log) = &entry.rows {
            self.add_log(&entry.catalog, log, &progress);
        }
        progress.end()
    }

    /// The verdict that a batch of `entry` would get now, if that would change nothing, whatever its
    /// rows and its objects: because it is void, or is stored already.
    pub fn foregone_verdict(&self, entry: &Publish, commit: &Commit) -> Option<Result<Version>> {
        let (catalog, target) = (entry.catalog.clone(), entry.target.clone());
        let (rows, objects, epoch) =
            (Staged::Cells(Vec::new()), entry.objects.clone(), self.calendar.now);
        let entry =
            Publish { catalog, target, rows, epoch, batches: Vec::new(), objects, ..*entry };
        let mut judging = Judging { entry: &entry, copies: Ok(()), room: Some(Room::default()) };
        match self.clone().judge_batch(&mut judging, commit) {
            Verdict::Stored(_) => None,
            foregone => Some(foregone.version()),
        }
    }

    /// Stores the next batch, unless it is void or is there already.
    pub(crate) fn judge_batch(&mut self, judging: &mut Judging<'_>, commit: &Commit) -> Verdict {
        let mut judge = |state: &mut Self| match state.check_batch(judging, commit)? {
            Some(earlier) => Ok(Verdict::Repeat(earlier)),
            None => state.store_batch(judging, commit).map(Verdict::Stored),
        };
        let verdict = match commit.fit.as_ref().and_then(|fit| fit.lookup.clone()) {
            Some(lookup) => self.knowing(lookup, judge),
            None => judge(self),
        };
        verdict.unwrap_or_else(Verdict::Refused)
    }

    /// Succeeds unless the batch is void. If it is a repeat, this gives the version that it has.
    fn check_batch(&self, judging: &Judging<'_>, commit: &Commit) -> Result<Option<Version>> {
        let entry @ Publish { catalog, target, .. } = judging.entry;
        let Commit { key, part, as_of, .. } = commit;
        self.check_has_reached(*as_of)?;
        self.check_attempt(catalog, key, *part, *as_of)?;
        let is_saved = target.is_saved();
        // A save looks up no key, so its verdict must not depend on those of a catalog with its name.
        if is_saved && self.catalogs.get(catalog).is_some_and(|other| !other.layout.is_saved()) {
            self.catalogs.check_name(catalog, true)?;
        }
        match self.catalogs.earlier(catalog, key, *part)? {
            // Fingerprints can be compared only if they were taken with the same columns.
            Some((_, fingerprint))
                if fingerprint.rows == commit.fingerprint.rows
                    && self.catalogs.earlier_layout(catalog, key, *part)
                        != self.catalogs.layout_of(catalog, target).ok() =>
            {
                return Err(key_taken_meanwhile(catalog, key));
            }
            Some((version, fingerprint)) if fingerprint == commit.fingerprint => {
                self.catalogs.check_has_replaced((catalog, key), &commit.replaces)?;
                self.catalogs.check_has_withdrawn((catalog, key), commit.withdrawal.is_some())?;
                return Ok(Some(version));
            }
            Some(_) => return Err(conflict(catalog, key)),
            None => self.calendar.admit(entry.epoch)?,
        }
        self.closed_calls.check_open(commit.call, *as_of)?;
        self.check_look(catalog, commit)?;
        self.check_withdrawal(catalog, commit)?;
        if entry.objects.is_none() && !is_saved && (commit.fingerprint.rows > 0 || part.is_some()) {
            let brings_objects =
                commit.fit.as_ref().is_some_and(|fit| fit.highest_object.is_some());
            self.catalogs.check_may_take(catalog, brings_objects)?;
        }
        self.check_edit(catalog, commit)?;
        if part.is_some() {
            self.check_part_follows_restore(*as_of)?;
        }
        judging.copies.clone().map(|()| None)
    }

    fn store_batch(&mut self, judging: &mut Judging<'_>, commit: &Commit) -> Result<Version> {
        let entry @ Publish { catalog, target, .. } = judging.entry;
        let (Commit { key, part, call, look, .. }, rows) = (commit, commit.fingerprint.rows);
        let in_log =
            judging.room.as_mut().map(|room| room.for_next(&self.catalogs, catalog, commit));
        let identities = self.identities_of(commit);
        let version = self.catalogs.commit(entry, commit, in_log, identities)?;
        judging.room.iter_mut().for_each(|room| room.take(rows));
        self.calls.note(*call, Some(subject_of(catalog, key, *part)), version, rows);
        if target.is_saved() {
            return Ok(version);
        }
        commit.edit.iter().for_each(|edit| self.note_edit(catalog, edit));
        if part.is_none() {
            if let Some(look) = look.as_ref().filter(|_| identities.is_none())
                && let Some(stored) = self.catalogs.get(catalog)
            {
                self.note_look(stored.id(), version, look);
            }
            let (catalog, key, at) = (catalog.clone(), key.clone(), self.calendar.now);
            self.tonight.arrive(Arrival { version, catalog, key, rows, at, wait: None });
        }
        commit.withdrawal.iter().for_each(|of| self.conclude_withdrawal(catalog, of));
        entry.own_segments().iter().for_each(|segment| self.tiling.refine_to(segment.cell));
        Ok(version)
    }

    /// Adds `log` to the catalog called `name`, if any of its batches was stored.
    pub(crate) fn add_log(&mut self, name: &str, log: &Segment, progress: &Progress) {
        let first = progress.stored.as_ref().zip(self.catalogs.get(name));
        let Some((((key, _), catalog), log)) = first.zip(progress.numbered(log)) else { return };
        let shape =
            catalog.unfiled.get(key.as_str()).and_then(|batch| batch.shapes.first().copied());
        if let Some(segments) = self.catalogs.segments_mut(catalog.id()) {
            segments.insert(Segment { shape: shape.unwrap_or_default(), ..log });
        }
    }
}

impl Target {
    /// Whether the rows are an answer that is being saved.
    pub fn is_saved(&self) -> bool {
        matches!(self, Self::Like(layout) if layout.is_saved())
    }
}
