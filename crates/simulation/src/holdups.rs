//! Holding an entry back on its way to the ledger, while the nodes that it names lose their copies.
//!
//! They do so one at a time, and the cluster is found healthy after each. So no promise is lifted,
//! though in the end the entry may name no copy that exists.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use skyweave_error::{Error, Result};
use skyweave_ledger::{
    Checkpoint, Commit, Decision, Entry, Holders, Log, Position, ReplicatedLog, Run, Segment,
    Staged, Stretch, Swap, WriteError,
};
use tokio::time::sleep;

use crate::Bug;
use crate::setup::Scenario;
use crate::world::World;

/// A kind of entry that counts on copies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Commit,
    Merge,
    Group,
    Flush,
}

#[derive(Clone, Default, PartialEq, Eq)]
pub(crate) enum Holdup {
    #[default]
    None,
    /// For the next entry of this kind.
    Set(Kind),
    /// An entry is waiting, and one of its new segments has these holders. It has these batches' keys.
    Holding(Holders, Vec<String>),
}

/// A gateway's log, whose appends can be held up.
pub(crate) struct Waylaid {
    pub(crate) world: Arc<World>,
    pub(crate) log: ReplicatedLog,
}

fn first_new(entry: &Entry) -> Option<(Kind, &Segment)> {
    match entry {
        Entry::Publish(entry) => match &entry.rows {
            Staged::Cells(segments) => Some((Kind::Commit, segments.first()?)),
            Staged::Log(log) => Some((Kind::Group, log)),
        },
        Entry::Replace { swap: Swap::Flush(flushed), .. } => {
            Some((Kind::Flush, flushed.new.first()?))
        }
        Entry::Decide { decision: Decision::Replace(_, all), .. } => {
            Some((Kind::Merge, all.first()?.new.first()?))
        }
        _ => None,
    }
}

/// The same entry, but a flush leaves one of its log segments in place, and hides that from the ledger.
fn keeping_a_log(world: &World, mut entry: Entry) -> Entry {
    if let Entry::Replace { swap: Swap::Flush(flushed), .. } = &mut entry
        && let Some((_, kept)) = flushed.old.pop()
    {
        let state = world.history.lock().state.clone();
        let log = state.catalogs.segments().find(|(_, segment)| segment.id == kept);
        let mut hidden = log.map_or(0, |(_, log)| log.committed_rows());
        for new in &mut flushed.new {
            let rows = hidden.min(new.home_rows);
            (new.home_rows, new.margin_rows) = (new.home_rows - rows, new.margin_rows + rows);
            hidden -= rows;
        }
    }
    entry
}

fn commits_of(entry: &mut Entry) -> Vec<&mut Commit> {
    let Entry::Publish(entry) = entry else { return Vec::new() };
    entry.batches.iter_mut().collect()
}

/// Whether `entry` is of a group that has objects, unless it is of no group.
fn has_objects(entry: &Entry) -> Option<bool> {
    let Entry::Publish(entry) = entry else { return None };
    matches!(entry.rows, Staged::Log(_)).then(|| entry.objects.is_some())
}

/// The same entry, as if its copies had only just been confirmed.
fn forgetting_when(entry: &Entry) -> Entry {
    entry.clone().since(Position(u64::MAX))
}

/// The same entry with `bug`, if that is one which gets an entry past a rule of the ledger.
fn with_bug(bug: Bug, mut entry: Entry) -> Option<Entry> {
    if let (Bug::TrustsOldObjects, Entry::Publish(publish)) = (bug, &mut entry)
        && let Some(association) = &mut publish.objects
    {
        association.matched_at.0 = u64::MAX;
        return Some(entry);
    }
    let commits = commits_of(&mut entry).into_iter();
    match bug {
        Bug::KeepsReplaced => commits.for_each(|commit| commit.replaces.clear()),
        Bug::TrustsOldColumns => {
            commits.filter_map(|of| of.fit.as_mut()).for_each(|fit| fit.judged_at.0 = u64::MAX);
        }
        Bug::TrustsOldLookup => {
            let lookups = commits.filter_map(|commit| commit.fit.as_mut()?.lookup.as_mut());
            lookups.for_each(|lookup| lookup.through.0 = u64::MAX);
        }
        _ => return None,
    }
    Some(entry)
}

/// Now and then holds up a commit whose key another batch wants too, until that one has been filed.
async fn let_a_rival_be_filed(world: &World, entry: &Entry) {
    let Entry::Publish(entry) = entry else { return };
    let has_rival = |commit: &&Commit| {
        let history = world.history.lock();
        let sendings = history.sendings.values().map(|sending| &sending.parcel);
        sendings.filter(|parcel| parcel.key == commit.key && parcel.part.is_none()).count() > 1
    };
    let Some(commit) = entry.batches.iter().find(has_rival) else { return };
    let is_held = match world.bug {
        Some(bug) => bug == Bug::TrustsOldLookup && world.dice.one_in(2),
        None => world.setup.scenario == Scenario::Storm && world.dice.one_in(6),
    };
    let is_filed = || {
        let history = world.history.lock();
        let version =
            history.at(history.state.version()).get(&entry.catalog)?.get(&commit.key)?.version;
        Some(version <= history.state.catalogs.get(&entry.catalog)?.filed.through())
    };
    let until_ms = world.trace.now_ms() + world.setup.lease_ms();
    while is_held && is_filed() != Some(true) && world.trace.now_ms() < until_ms {
        sleep(Duration::from_millis(50)).await;
    }
}

#[async_trait]
impl Log for Waylaid {
    async fn append(&self, entry: Vec<u8>) -> Result<Position, WriteError> {
        self.append_in(None, entry).await
    }

    fn run(&self) -> Run {
        self.log.run()
    }

    async fn append_in(
        &self,
        run: Option<Run>,
        mut bytes: Vec<u8>,
    ) -> Result<Position, WriteError> {
        let entry = Entry::decode(Position(0), &bytes)?;
        let keys = Vec::from_iter(commits_of(&mut entry.clone()).iter().map(|of| of.key.clone()));
        if let Some((kind, segment)) = first_new(&entry) {
            if self.world.bug.and_then(Bug::forgets_when) == Some(kind) {
                bytes = forgetting_when(&entry).encode()?;
            }
            let holdup = &self.world.holdup;
            if *holdup.lock() == Holdup::Set(kind) {
                *holdup.lock() = Holdup::Holding(segment.holders.clone(), keys.clone());
                while matches!(*holdup.lock(), Holdup::Holding(..)) {
                    sleep(Duration::from_millis(50)).await;
                }
            }
        }
        if self.world.bug == Some(Bug::FlushKeepsLog) {
            bytes = keeping_a_log(&self.world, entry.clone()).encode()?;
        }
        // A filing would void the look-ups of a held entry, and then its copies would never be judged.
        // So would the same batch, if its sender has tired of waiting and sent it to another gateway.
        let is_resent = matches!(&*self.world.holdup.lock(),
            Holdup::Holding(_, held) if keys.iter().any(|key| held.contains(key)));
        let is_holding = || matches!(*self.world.holdup.lock(), Holdup::Holding(..));
        let would_overtake = is_resent
            || (matches!(entry, Entry::Replace { swap: Swap::File(_), .. }) && is_holding());
        if would_overtake && self.world.has_overtaking {
            let what = if is_resent { "resends that overtook" } else { "filings that overtook" };
            self.world.trace.count(what, 1);
        } else if would_overtake {
            while is_holding() {
                sleep(Duration::from_millis(50)).await;
            }
            sleep(Duration::from_secs(1)).await;
        }
        if self.world.has_late_objects && has_objects(&entry) == Some(true) {
            sleep(Duration::from_millis(self.world.dice.within(0..900))).await;
        }
        let_a_rival_be_filed(&self.world, &entry).await;
        if let Some(faulty) = self.world.bug.and_then(|bug| with_bug(bug, entry.clone())) {
            bytes = faulty.encode()?;
        }
        let position = self.log.append_in(run, bytes).await?;
        let is_group = has_objects(&entry) == Some(false);
        if is_group && self.world.bug == Some(Bug::RefusesDoubtedGroup) && self.world.dice.one_in(4)
        {
            return Err(WriteError::Refused(Error::Unavailable("a planted bug".into())));
        }
        Ok(position)
    }

    async fn pin(&self) -> Result<Position> {
        self.log.pin().await
    }

    async fn follow(&self, after: Position) -> Result<Position> {
        self.log.follow(after).await
    }

    async fn read(&self, after: Position, through: Position) -> Result<Stretch> {
        let stretch = self.log.read(after, through).await?;
        self.world.trace.count("checkpoints loaded", stretch.checkpoint.is_some().into());
        Ok(stretch)
    }

    async fn fold(&self, checkpoint: Checkpoint) -> Result<()> {
        self.log.fold(checkpoint).await.inspect(|()| self.world.trace.count("folds", 1))
    }

    async fn absent_members(&self) -> Vec<String> {
        self.log.absent_members().await
    }

    fn members(&self) -> Vec<String> {
        self.log.members()
    }
}
