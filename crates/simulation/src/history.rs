//! What has truly been committed, and the rows that each version must therefore show.
//!
//! Only the order of the entries, and which of them made a version, is taken from the ledger.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use skyweave_ledger::{
    Change, ChangeRequest, Commit, Entry, NodeId, Outcome, Part, Position, Publish, Staged, State,
    Status, Verdict, Version, companion_name,
};
use skyweave_protocol::Withdraws;
use skyweave_reference::Source;
use skyweave_store::Epoch;

use crate::asked::Asked;
use crate::checkers::surveys::{OBJECTS, Survey};
use crate::checkers::{self, objects::ObjectIds, saving::Saving};
use crate::extras::Extra;
use crate::stars::id;
use crate::world::World;

/// What one ingest sends. Two under the same key and part differ in their number of rows.
pub(crate) struct Parcel {
    pub(crate) catalog: String,
    pub(crate) key: String,
    pub(crate) part: Option<Part>,
    pub(crate) rows: Vec<Source>,
    pub(crate) extras: Vec<Extra>,
    pub(crate) replaces: Vec<String>,
    pub(crate) withdraws: Withdraws,
    /// The ids that it withdraws, if it has no rows of its own. Those of a merge are in pairs.
    pub(crate) listed: Vec<i64>,
}

type ParcelName = (String, Option<u32>, u64);

impl Parcel {
    pub(crate) fn new(catalog: String, key: String, part: Option<Part>, rows: Vec<Source>) -> Self {
        let (extras, replaces, withdraws, listed) = Default::default();
        Self { catalog, key, part, rows, extras, replaces, withdraws, listed }
    }

    /// Each duplicate and its kept object, if it is a merge.
    pub(crate) fn pairs(&self) -> impl Iterator<Item = (i64, i64)> {
        self.listed.chunks(2).map(|pair| (pair[0], pair[1]))
    }

    pub(crate) fn name(&self) -> ParcelName {
        (self.key.clone(), self.part.map(|part| part.index), self.rows.len() as u64)
    }
}

/// A parcel that has been sent.
pub(crate) struct Sending {
    pub(crate) parcel: Arc<Parcel>,
    /// Whether its sender has been given no reason to think that it cannot be committed now.
    pub(crate) may_commit: bool,
    pub(crate) committed_at: Vec<Version>,
}

/// An answer that is to be saved.
pub(crate) struct Keepsake {
    pub(crate) name: String,
    pub(crate) key: String,
    pub(crate) asked: Asked,
}

/// A batch, a saved result, or as much of a bulk load as is in.
#[derive(Clone, Default)]
pub(crate) struct Batch {
    /// When it became visible or, until then, when its first part came.
    pub(crate) version: Version,
    pub(crate) parcels: Vec<Arc<Parcel>>,
    pub(crate) saved: Option<Arc<Keepsake>>,
    pub(crate) is_retracted: bool,
    /// The ids whose earlier rows it withdrew, in order, and those of its own that have been withdrawn since.
    pub(crate) withdrew: Vec<i64>,
    lost: imbl::OrdSet<i64>,
    /// If it is a merge, the objects that it keeps. They are its rows.
    kept: Option<Arc<[Source]>>,
}

impl Batch {
    pub(crate) fn rows(&self) -> impl Iterator<Item = &Source> {
        self.parcels.iter().flat_map(|parcel| self.kept.as_deref().unwrap_or(&parcel.rows))
    }

    /// Whether its row with this id is neither retracted nor withdrawn.
    pub(crate) fn shows(&self, id: i64) -> bool {
        !self.is_retracted && !self.lost.contains(&id)
    }

    /// How many of its rows have not been withdrawn, whether or not it is retracted.
    pub(crate) fn rows_left(&self) -> usize {
        self.rows().filter(|row| !self.lost.contains(&id(row))).count()
    }

    pub(crate) fn shown_rows(&self) -> impl Iterator<Item = &Source> {
        self.rows().filter(|row| self.shows(id(row)))
    }
}

/// Each catalog's batches, by key.
pub(crate) type Catalogs = imbl::OrdMap<String, imbl::OrdMap<String, Batch>>;

#[derive(Default)]
pub(crate) struct History {
    pub(crate) state: State,
    pub(crate) sendings: BTreeMap<ParcelName, Sending>,
    pub(crate) savings: Vec<Saving>,
    /// The ids of the runs that a client has tried to cancel.
    pub(crate) cancelled: Vec<String>,
    /// What each of those runs was listed as doing.
    pub(crate) cancelled_work: Vec<String>,
    /// The latest version that a client has been told of.
    pub(crate) acknowledged: Version,
    pub(crate) last_work_ms: u64,
    pub(crate) rolled_back_ms: Option<u64>,
    /// Once the ledger has been rolled back, the highest position that it can still have.
    pub(crate) last_kept: Option<Position>,
    /// When each node was last draining, if it has been called back since.
    pub(crate) recalled: BTreeMap<NodeId, Epoch>,
    /// The objects of each batch that has any, by its version.
    pub(crate) object_ids: BTreeMap<Version, ObjectIds>,
    pub(crate) survey: Survey,
    /// From version 1 on.
    versions: Vec<Catalogs>,
    times: Vec<Option<skyweave_ledger::Time>>,
    loads: BTreeMap<(String, String), Batch>,
    last_dropped: BTreeMap<String, Version>,
}

impl History {
    pub(crate) fn time_of(&self, version: Version) -> Option<skyweave_ledger::Time> {
        *self.times.get((version.0 as usize).checked_sub(1)?)?
    }

    pub(crate) fn at(&self, version: Version) -> Catalogs {
        let index = (version.0 as usize).checked_sub(1);
        index.and_then(|index| self.versions.get(index)).cloned().unwrap_or_default()
    }

    pub(crate) fn latest(&self) -> Catalogs {
        self.versions.last().cloned().unwrap_or_default()
    }

    pub(crate) fn rows(&self, catalog: &str, version: Version) -> Vec<Source> {
        let batches = self.at(version).get(catalog).cloned().unwrap_or_default();
        batches.values().flat_map(Batch::shown_rows).cloned().collect()
    }

    /// The question whose answer `name` was at `version`, if it was a saved result.
    pub(crate) fn saved(&self, name: &str, version: Version) -> Option<Asked> {
        self.at(version).get(name)?.values().find_map(|of| Some(of.saved.as_ref()?.asked.clone()))
    }

    /// Whether `name` has been a saved result at any time from `version` on.
    pub(crate) fn was_saved_since(&self, name: &str, version: Version) -> bool {
        (version.0..=self.state.version().0).any(|at| self.saved(name, Version(at)).is_some())
    }

    pub(crate) fn was_dropped_since(&self, name: &str, version: Version) -> bool {
        self.last_dropped.get(name).is_some_and(|&dropped| dropped > version)
    }

    pub(crate) fn is_loading(&self, name: &str) -> bool {
        self.loads.keys().any(|(loaded, _)| loaded == name)
    }

    /// What `commit` saves, unless it is a batch's.
    pub(crate) fn keepsake_of(&self, commit: &Commit) -> Option<Arc<Keepsake>> {
        self.savings.iter().map(|of| &of.keepsake).find(|of| of.key == commit.key).cloned()
    }

    pub(crate) fn sending_of(&mut self, commit: &Commit) -> &mut Sending {
        let name =
            (commit.key.clone(), commit.part.map(|part| part.index), commit.fingerprint.rows);
        self.sendings.get_mut(&name).expect("a gateway commits only whole parcels")
    }

    /// Adds the version that `step` has made, with the objects that it has `founded`.
    fn add_version(&mut self, step: &Step, founded: Option<Parcel>) {
        let (version, mut catalogs) = (self.state.version(), self.latest());
        let empty = Batch { version, ..Batch::default() };
        if let Some(objects) = founded {
            let (name, key) = (objects.catalog.clone(), objects.key.clone());
            let batches = catalogs.entry(name).or_default();
            withdraw(batches, &objects);
            batches.insert(key, Batch { parcels: vec![objects.into()], ..empty.clone() });
        }
        match (&step.entry, step.batch()) {
            (_, Some((entry, commit))) if self.keepsake_of(commit).is_some() => {
                let batch = Batch { saved: self.keepsake_of(commit), ..empty };
                catalogs
                    .entry(entry.catalog.clone())
                    .or_default()
                    .insert(commit.key.clone(), batch);
            }
            (_, Some((entry, commit))) => {
                let sending = self.sending_of(commit);
                sending.committed_at.push(version);
                let (parcel, name) =
                    (sending.parcel.clone(), (entry.catalog.clone(), commit.key.clone()));
                let mut batch = self.loads.remove(&name).unwrap_or(empty);
                batch.parcels.push(parcel);
                if batch.parcels.len() < commit.part.map_or(1, |part| part.count as usize) {
                    self.loads.insert(name, batch);
                } else {
                    let batches = catalogs.entry(name.0).or_default();
                    batch.withdrew = withdraw(batches, &batch.parcels[0]);
                    if entry.catalog == OBJECTS {
                        let objects = self.rows(OBJECTS, step.before.version());
                        batch.kept =
                            self.survey.edit(&batch.parcels[0], &objects, version).map(Arc::from);
                        let kept = batch.kept.clone().unwrap_or_default();
                        batch.withdrew.retain(|&gone| kept.iter().all(|it| id(it) != gone));
                    }
                    for old in batch.parcels.iter().flat_map(|parcel| &parcel.replaces) {
                        batches.get_mut(old).into_iter().for_each(|old| old.is_retracted = true);
                    }
                    batches.insert(name.1, Batch { version, ..batch });
                }
            }
            (Entry::Change(ChangeRequest { change: Change::Retract { catalog, key }, .. }), _) => {
                let unfinished = self.loads.remove(&(catalog.clone(), key.clone()));
                if unfinished.is_none() {
                    catalogs[catalog][key].is_retracted = true;
                }
            }
            (Entry::Change(ChangeRequest { change: Change::Drop(name), as_of, .. }), _) => {
                self.last_dropped.insert(name.clone(), version);
                let mut batches = catalogs.get(name).into_iter().flat_map(|of| of.values());
                if batches.any(|batch| batch.version <= *as_of) {
                    catalogs.remove(name);
                    catalogs.remove(&companion_name(name));
                }
            }
            (Entry::Lapse(aged), _) => {
                let name = &step
                    .after
                    .catalogs
                    .iter()
                    .find(|of| of.id() == aged.owner)
                    .expect("it is there")
                    .name;
                for (key, batch) in catalogs[name].clone() {
                    catalogs[name][&key].is_retracted |= batch.version <= aged.through;
                }
            }
            _ => {}
        }
        let timeline = &self.state.catalogs.timeline;
        self.times.push(timeline.began().map(|_| timeline.latest()));
        self.versions.push(catalogs);
    }
}

/// Takes the rows that `parcel` withdraws out of `batches`, and gives the ids that had any.
fn withdraw(batches: &mut imbl::OrdMap<String, Batch>, parcel: &Parcel) -> Vec<i64> {
    if parcel.withdraws == Withdraws::Nothing {
        return Vec::new();
    }
    let sought = BTreeSet::from_iter(parcel.rows.iter().map(id).chain(parcel.listed.clone()));
    let mut found = BTreeSet::new();
    for (key, batch) in &batches.clone() {
        for id in batch.shown_rows().map(id).filter(|id| sought.contains(id)) {
            batches[key].lost.insert(id);
            found.insert(id);
        }
    }
    found.into_iter().collect()
}

/// An entry or one of its batches, and what that did.
pub(crate) struct Step {
    pub(crate) entry: Entry,
    /// Which of the entry's batches this is. A log segment has a step of its own, after those.
    pub(crate) number: Option<usize>,
    /// How many of the entry's batches it did not store.
    pub(crate) unstored: usize,
    pub(crate) is_void: bool,
    pub(crate) before: State,
    pub(crate) after: State,
}

impl Step {
    /// The batch that this step is of, if any, and its entry.
    pub(crate) fn batch(&self) -> Option<(&Publish, &Commit)> {
        let Entry::Publish(entry) = &self.entry else { return None };
        Some((entry, &entry.batches[self.number?]))
    }

    /// The entry whose log segment this step is of, if any.
    pub(crate) fn group(&self) -> Option<&Publish> {
        let Entry::Publish(entry) = &self.entry else { return None };
        self.number.is_none().then_some(entry)
    }
}

impl World {
    /// Applies the next entry of the true log, and has it checked.
    pub(crate) fn record(&self, position: Position, bytes: &[u8]) {
        let (entry, stamp) = Entry::decode_stamped(position, bytes).expect("the truth can be read");
        self.trace.mix(bytes);
        let mut start = self.history.lock().state.clone();
        if let Some(stamp) = stamp {
            crate::checkers::times::on_stamp(self, stamp.time);
            start.hear_time(stamp);
        }
        let applied = |entry: Entry, number: Option<usize>| {
            let (mut after, before) = (start.clone(), self.history.lock().state.clone());
            let outcome = after.judge(position, entry.clone()).ok();
            let is_refused = |of: &Outcome| {
                number.is_some_and(|at| matches!(of.verdict(at as u64), Verdict::Refused(_)))
            };
            let (is_void, entry) = (outcome.as_ref().is_none_or(is_refused), entry.clone());
            let unstored = outcome.map_or(0, |outcome| outcome.numbering.void.len());
            Step { entry, number, unstored, is_void, before, after }
        };
        let Entry::Publish(whole) = &entry else {
            return self.take_step(applied(entry, None), None);
        };
        // The checkers see each batch as an entry, with the states on either side of it.
        let through = |number: usize| {
            let first = Publish { batches: whole.batches[..=number].to_vec(), ..(**whole).clone() };
            applied(Entry::Publish(first.into()), Some(number))
        };
        if whole.objects.is_none() {
            (0..whole.batches.len()).for_each(|number| self.take_step(through(number), None));
        } else if let last = applied(entry.clone(), None).after.version()
            && last > start.version()
        {
            for (number, objects) in
                checkers::objects::on_commit(self, whole, last).into_iter().enumerate()
            {
                self.take_step(through(number), (!objects.rows.is_empty()).then_some(objects));
            }
        }
        if let Staged::Log(_) = whole.rows {
            self.take_step(applied(entry, None), None);
        }
    }

    fn take_step(&self, step: Step, founded: Option<Parcel>) {
        let mut history = self.history.lock();
        history.state = step.after.clone();
        if let (Entry::Change(ChangeRequest { change: Change::Drop(name), as_of, .. }), false) =
            (&step.entry, step.is_void)
        {
            history.loads.retain(|whose, load| whose.0 != *name || load.version > *as_of);
        }
        for node in step.after.members.serving() {
            let was_known = (node.0 as usize) < step.before.members.iter().len();
            if was_known && step.before.members.status(node) != Status::Serving {
                history.recalled.insert(node, step.after.calendar.now);
            }
        }
        if step.after.version() > step.before.version() {
            history.add_version(&step, founded);
        }
        drop(history);
        checkers::on_step(self, &step);
    }
}
