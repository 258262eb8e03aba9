//! Several small batches in one entry and one [log segment](crate::Logged), each with its own verdict.

use std::sync::Arc;

use imbl::Vector;
use serde::{Deserialize, Serialize};
use skyweave_error::Result;
use skyweave_sky::Cell;
use skyweave_store::SegmentId;

use crate::quota::{charge, share};
use crate::{
    Catalogs, Commit, Logged, Numbering, ObjectNumbers, Position, Segment, Space, State, Version,
    Versions,
};

/// A proposer asks for its verdicts at once, unless it was paused, and then it is left in doubt.
const MOST_GROUPS_REMEMBERED: usize = 4096;

/// Whole batches of one catalog, all with the same columns, that were stored together.
///
/// They are applied in order, just as if each were an entry. The entry itself is void only if the
/// copies of its log segment do not count.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Group {
    /// The rows of all the batches. Its versions, shape and numbering are yet to be set.
    pub log: Segment,
    /// The batches by number, each with its footprint. They have no segments of their own.
    #[serde(with = "lists_once")]
    pub commits: Vec<(Commit, Vec<Cell>)>,
}

/// Writes each distinct list of matches once, and each commit with the number of its list.
mod lists_once {
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};
    use skyweave_sky::Cell;

    use crate::{Commit, MatchList};

    type Member = (Commit, Vec<Cell>);

    pub(super) fn serialize<S: Serializer>(members: &[Member], out: S) -> Result<S::Ok, S::Error> {
        let (mut lists, mut numbered) = (Vec::<&MatchList>::new(), Vec::new());
        for (commit, footprint) in members {
            let number =
                lists.iter().position(|&list| *list == commit.matches).unwrap_or_else(|| {
                    lists.push(&commit.matches);
                    lists.len() - 1
                });
            let bare = Commit { matches: MatchList::default(), ..commit.clone() };
            numbered.push(((bare, footprint), number));
        }
        (lists, numbered).serialize(out)
    }

    pub(super) fn deserialize<'a, D: Deserializer<'a>>(input: D) -> Result<Vec<Member>, D::Error> {
        let (lists, numbered) = <(Vec<MatchList>, Vec<(Member, usize)>)>::deserialize(input)?;
        let whole = |((commit, footprint), number): (Member, usize)| {
            let matches = lists.get(number).ok_or_else(|| D::Error::custom("no such list"))?;
            Ok((Commit { matches: matches.clone(), ..commit }, footprint))
        };
        numbered.into_iter().map(whole).collect()
    }
}

/// What became of the batches of a group.
#[derive(Clone, Debug)]
pub struct Verdicts {
    /// For each, the first version that shows it, or why it is void.
    pub each: Vec<Result<Version>>,
    /// Which of them this group committed. One that was stored already has its earlier version.
    pub numbering: Numbering,
}

/// The verdicts on the latest groups that this process has applied, by their log segments.
pub(crate) type LatestVerdicts = Vector<(SegmentId, Arc<Verdicts>)>;

/// What stands in for the segments of a batch whose rows are in a log segment.
#[derive(Default)]
pub(crate) struct InLog {
    pub(crate) footprint: Vec<Cell>,
    /// The space that it must fit in, as the earlier batches of its group have left it.
    pub(crate) space: Option<Space>,
    /// What it is charged for its share of the log segment.
    pub(crate) bytes: u64,
    /// What the objects that its group founds count for.
    pub(crate) object_bytes: u64,
}

/// The room that the batches of one log segment take in a private space. That segment joins its
/// catalog only after the last of them, and to add up a space for each would be slow.
#[derive(Default)]
pub(crate) struct Room {
    log_bytes: u64,
    log_rows: u64,
    object_bytes: u64,
    /// The space before the group, once a batch has needed it.
    space: Option<Space>,
    /// How much its catalog could then take without counting for more.
    prepaid_bytes: u64,
    taken_bytes: u64,
}

impl Room {
    pub(crate) fn new(log: &Segment, object_bytes: u64) -> Self {
        let (log_bytes, log_rows) = (log.bytes, log.home_rows.into());
        Self { log_bytes, log_rows, object_bytes, ..Self::default() }
    }

    fn for_next(&mut self, catalogs: &Catalogs, commit: &Commit, footprint: Vec<Cell>) -> InLog {
        let is_limited = commit.author.as_ref().is_some_and(|author| !author.is_operator);
        if is_limited && self.space.is_none() {
            self.space = catalogs.limiting_space(commit.author.as_ref(), &commit.catalog);
            let catalog = self.space.as_ref().and_then(|_| catalogs.get(&commit.catalog));
            self.prepaid_bytes = catalog.map_or(0, |catalog| catalog.prepaid_bytes());
        }
        let added = self.taken_bytes.saturating_sub(self.prepaid_bytes);
        let so_far = |of: Space| Space { used_bytes: of.used_bytes + added, ..of };
        let space = self.space.clone().filter(|_| is_limited).map(so_far);
        let bytes = charge(share(self.log_bytes, commit.fingerprint.rows, self.log_rows));
        InLog { footprint, space, bytes, object_bytes: self.object_bytes }
    }
}

/// What has become of the batches of one log segment so far.
pub(crate) struct Progress {
    verdicts: Verdicts,
    void_rows: u32,
    /// The catalog and the key of the first batch that was committed.
    a_batch: Option<(String, String)>,
    /// The version of the last.
    newest: Version,
}

impl Progress {
    pub(crate) fn new(objects: Option<ObjectNumbers>) -> Self {
        let numbering = Numbering { objects, ..Numbering::default() };
        let verdicts = Verdicts { each: Vec::new(), numbering };
        Self { verdicts, void_rows: 0, a_batch: None, newest: Version::default() }
    }

    /// Notes that the next batch has `version`. If it is the first, `name` gives its catalog and key.
    pub(crate) fn note_committed(&mut self, version: Version, name: Option<(String, String)>) {
        let Verdicts { each, numbering } = &mut self.verdicts;
        if self.a_batch.is_none() {
            (self.a_batch, numbering.first) = (name, version);
        } else {
            numbering.gaps.extend((self.newest.0 + 1..version.0).map(|_| each.len() as u64));
        }
        each.push(Ok(version));
        self.newest = version;
    }

    /// The verdict on the first batch that was not committed.
    pub(crate) fn first_void(&self) -> Option<Result<Version>> {
        self.verdicts.each.get(*self.verdicts.numbering.void.first()? as usize).cloned()
    }
}

impl State {
    /// What became of the group whose log segment is `log`. None if this state has not applied
    /// that group lately, as after reading a checkpoint.
    pub fn verdicts_of(&self, log: SegmentId) -> Option<&Verdicts> {
        self.verdicts.iter().rev().find(|(id, _)| *id == log).map(|(_, verdicts)| &**verdicts)
    }

    pub(crate) fn commit_group(
        &mut self,
        Group { log, commits }: Group,
        since: Position,
    ) -> Result<()> {
        self.check_safe([&log], since)?;
        let (mut progress, mut room) = (Progress::new(None), Room::new(&log, 0));
        for member in commits {
            self.commit_next(&mut progress, &mut room, member, since);
        }
        self.finish_group(progress, log);
        Ok(())
    }

    /// Commits the next batch of a log segment, unless it is void.
    pub(crate) fn commit_next(
        &mut self,
        progress: &mut Progress,
        room: &mut Room,
        (commit, footprint): (Commit, Vec<Cell>),
        since: Position,
    ) {
        let (before, rows) = (self.version(), commit.fingerprint.rows as u32);
        let name = progress.a_batch.is_none().then(|| (commit.catalog.clone(), commit.key.clone()));
        let Verdicts { each, numbering } = &mut progress.verdicts;
        let in_log = room.for_next(&self.catalogs, &commit, footprint);
        let bytes = in_log.bytes;
        let verdict = self.commit(commit, Some(in_log), since, numbering.objects.is_some());
        if self.version() > before {
            room.taken_bytes += bytes;
            return progress.note_committed(self.version(), name);
        }
        numbering.void.push(each.len() as u64);
        each.push(verdict);
        progress.void_rows += rows;
    }

    /// Adds `log` to its catalog if any of its batches was committed, and remembers their verdicts.
    pub(crate) fn finish_group(&mut self, progress: Progress, log: Segment) {
        let (Progress { verdicts, void_rows, a_batch, newest }, id) = (progress, log.id);
        if let Some((catalog, key)) = a_batch {
            let footprint = log.log.as_ref().map(|of| of.footprint.clone()).unwrap_or_default();
            let logged = Logged { footprint, numbering: verdicts.numbering.clone(), void_rows };
            let versions = Versions { oldest: verdicts.numbering.first, newest };
            self.add_log(&catalog, &key, Segment { versions, log: Some(logged.into()), ..log });
        }
        self.verdicts.push_back((id, Arc::new(verdicts)));
        if self.verdicts.len() > MOST_GROUPS_REMEMBERED {
            self.verdicts.pop_front();
        }
    }

    /// Adds `log` to the catalog called `name`. It has the columns of the batch with `key`.
    fn add_log(&mut self, name: &str, key: &str, log: Segment) {
        let Some(catalog) = self.catalogs.get(name) else { return };
        let shape = catalog.unfiled.get(key).and_then(|batch| batch.shapes.first().copied());
        if let Some(segments) = self.catalogs.segments_mut(catalog.id()) {
            segments.insert(Segment { shape: shape.unwrap_or_default(), ..log });
        }
    }
}
