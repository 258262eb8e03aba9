//! Lasting objects, and the entry that commits them with the batches that found them.
//!
//! A catalog's objects are the rows of a *companion* catalog, which only this entry adds to. A
//! gateway matches a group of batches with the companion and works out their objects before the
//! commit. Objects never move or go, so that work stands unless another has been founded nearby.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{DataType, Field, Int64Type, Schema};
use imbl::Vector;
use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result, Stale, invalid};
use skyweave_sky::{Cell, Radius};

use crate::table_weight::LEAST_TABLE_BYTES;
use crate::verdicts::{Judging, Progress};
use crate::{
    Batch, Catalog, Catalogs, Commit, Fingerprint, Ids, Layout, Outcome, OwnerId, Publish, Segment,
    Spots, State, Verdict, Version,
};

/// The column that has each row's object.
pub const OBJECT_ID: &str = "object_id";

/// No name that a user gives a catalog can end with this.
pub(crate) const COMPANION_SUFFIX: &str = "@objects";

/// The name of the catalog that has the objects of `catalog`.
pub fn companion_name(catalog: &str) -> String {
    format!("{catalog}{COMPANION_SUFFIX}")
}

/// The objects that the batches of an entry found, and what they were matched with.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NewObjects {
    /// Which column of their log segment has the objects.
    pub column: usize,
    /// A log segment of the new objects, if there are any. Those of one batch are a batch in it.
    pub founded: Option<Segment>,
    /// How many of them each batch of the group founds.
    pub founded_counts: Vec<u32>,
    /// Where they are.
    pub founded_at: Spots,
    /// The version whose objects the batches were matched with.
    pub matched_at: Version,
    /// Where their rows are, for the radius of that match.
    pub spots: Spots,
    /// The id of the group's [turn](crate::Turn), which ends if it is committed.
    pub turn: u128,
}

/// Where the latest objects of all catalogs were founded.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Foundings {
    /// Oldest first, and with none left out.
    latest: Vector<Founding>,
    cell_count: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Founding {
    companion: OwnerId,
    version: Version,
    spots: Spots,
}

impl Foundings {
    /// A camera that only founds objects fills either in a few seconds, and a match takes far less.
    const MOST: usize = 1024;
    const MOST_CELLS: usize = 1 << 17;

    /// Older foundings are kept in no more than so many larger cells, before any is forgotten.
    const ROUGH_CELLS: usize = Self::MOST_CELLS / Self::MOST;

    fn note(&mut self, founding: Founding) {
        self.cell_count += founding.spots.cell_count();
        self.latest.push_back(founding);
        let is_fine = |founding: &Founding| founding.spots.cell_count() > Self::ROUGH_CELLS;
        while self.cell_count > Self::MOST_CELLS
            && let Some(oldest) = self.latest.iter().position(is_fine)
        {
            let spots = &mut self.latest[oldest].spots;
            self.cell_count -= spots.cell_count();
            *spots = spots.in_at_most(Self::ROUGH_CELLS);
            self.cell_count += spots.cell_count();
        }
        while (self.latest.len() > Self::MOST || self.cell_count > Self::MOST_CELLS)
            && let Some(oldest) = self.latest.pop_front()
        {
            self.cell_count -= oldest.spots.cell_count();
        }
    }

    /// False only if `objects` has gained none near `spots` after the version `since`.
    fn may_be_near(&self, objects: &Catalog, spots: &Spots, since: Version) -> bool {
        if self.latest.front().is_some_and(|oldest| oldest.version <= since) {
            let mut later = self.latest.iter().rev().take_while(|new| new.version > since);
            return later.any(|new| new.companion == objects.id() && spots.are_near(&new.spots));
        }
        // Some may have been forgotten. The segments still tell roughly where they are.
        let around = spots.rough_surroundings();
        let mut near = around.into_iter().flat_map(|cell| objects.segments.overlapping(cell));
        near.any(|segment| segment.versions.newest > since)
    }
}

/// The ids of the objects that a group founded. Its log segments were stored before those were
/// known, so they have -1 for the first of them, -2 for the second, and so on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectNumbers {
    /// Which column of the log segment has the objects.
    pub column: usize,
    /// One less than the id of the first that it founded.
    pub earlier: i64,
}

impl ObjectNumbers {
    /// The lasting ids for some `stored` values of that column.
    pub fn ids(self, stored: &ArrayRef) -> Result<ArrayRef> {
        let stored = stored.as_primitive_opt::<Int64Type>();
        let stored = stored.ok_or_else(|| Error::internal("objects are not integers"))?;
        let id = |value: i64| if value < 0 { self.earlier.wrapping_sub(value) } else { value };
        Ok(Arc::new(stored.unary::<_, Int64Type>(id)))
    }
}

impl Layout {
    /// The columns of a companion catalog.
    pub fn of_objects(margin: Radius) -> Self {
        let degrees = |name| {
            Field::new(name, DataType::Float64, true)
                .with_metadata([("unit".to_owned(), "deg".to_owned())].into())
        };
        let id = Field::new(OBJECT_ID, DataType::Int64, true);
        let schema = Arc::new(Schema::new(vec![id, degrees("ra"), degrees("dec")]));
        Self { schema, id: 0, ra: 1, dec: 2, margin, motion: Default::default() }
    }
}

impl Catalogs {
    /// The objects of the catalog that was called `name` at `version`, if it had any.
    pub fn companion(&self, name: &str, version: Version) -> Option<&Catalog> {
        let is_named = |other: &Catalog| other.name.strip_suffix(COMPANION_SUFFIX) == Some(name);
        self.kept().find(|other| is_named(other) && other.is_in(version))
    }

    /// The id of the next object of the catalog `name`. Ids count from 1, and leap at a restore as
    /// versions do, because the lost store went on giving ids after its back-up.
    fn next_object_id(&self, name: &str) -> i64 {
        let given = self.companion(name, self.version).map_or(0, |objects| objects.totals().rows);
        (self.leaps.last_landing().0 + given + 1) as i64
    }

    /// Succeeds if `name` can take new rows that do or do not have objects. It never has both kinds.
    pub fn check_association(&self, name: &str, have_objects: bool) -> Result<()> {
        let has_rows = || self.get(name).is_some_and(|catalog| catalog.totals().rows > 0);
        match (self.companion(name, self.version), have_objects) {
            (Some(_), false) => Err(invalid!(
                "every row of catalog '{name}' has an object; set associate to a radius"
            )),
            (None, true) if has_rows() => Err(invalid!(
                "catalog '{name}' has rows without objects; use associate from the first batch of a new catalog"
            )),
            _ => Ok(()),
        }
    }

    /// Adds to the latest version the `count` objects which its batch has founded. That batch is of
    /// the catalog `name`, and has this `hash` and `footprint`. Gives the key that the objects get.
    fn add_objects(
        &mut self,
        name: &str,
        count: u32,
        hash: u64,
        footprint: Vec<Cell>,
    ) -> Result<String> {
        let version = self.version;
        let id = match self.companion(name, version) {
            Some(objects) => objects.id(),
            None => {
                let layout = Layout::of_objects(self.at(name, version)?.layout.margin);
                let objects = Catalog::new(&companion_name(name), version, layout.into());
                self.by_creation.entry(objects.id()).or_insert(objects).id()
            }
        };
        let earlier = self.next_object_id(name) - 1;
        let objects = &mut self.by_creation[&id];
        let ids = Ids::only(earlier + 1).spanning(Ids::only(earlier + i64::from(count)));
        let fingerprint = Fingerprint { rows: count.into(), hash, ids };
        let (key, (parts, shapes, matches)) = (format!("from-{}", earlier + 1), Default::default());
        let time = self.timeline.began().map(|_| self.timeline.latest());
        let hidden = Default::default();
        let batch = Batch { version, fingerprint, parts, shapes, matches, footprint, time, hidden };
        objects.add(&key, batch);
        Ok(key)
    }
}

/// Refuses to retract from or drop a companion, which would give its ids to other objects.
pub(crate) fn check_not_companion(name: &str) -> Result<()> {
    name.strip_suffix(COMPANION_SUFFIX).map_or(Ok(()), |owner| {
        Err(invalid!("'{name}' has the objects of '{owner}', which last until that is dropped"))
    })
}

/// The verdict on an association whose match is out of date.
pub fn objects_changed() -> Error {
    Error::stale(Stale::Objects, "other batches founded objects nearby meanwhile; send it again")
}

/// The verdict on an association of several batches, one of which is void or stored already.
pub fn group_is_divided() -> Error {
    Error::stale(Stale::Group, "another batch of its group was refused; send it again")
}

impl State {
    /// False only if the companion `objects` has gained none near `spots` after the version `since`.
    pub fn may_have_founded_near(&self, objects: &Catalog, spots: &Spots, since: Version) -> bool {
        self.foundings.may_be_near(objects, spots, since)
    }

    /// Each batch makes a version, which has its new objects too.
    pub(crate) fn associate(
        &mut self,
        entry: &Publish,
        log: &Segment,
        new: &NewObjects,
    ) -> Result<Outcome> {
        let (name, is_alone) = (&entry.catalog, entry.batches.len() == 1);
        let alone = |refusal| if is_alone { refusal } else { group_is_divided() };
        for commit in &entry.batches {
            self.check_has_reached(commit.as_of).map_err(alone)?;
        }
        self.catalogs.check_association(name, true).map_err(alone)?;

        let companion = self.catalogs.companion(name, self.version());
        let is_disturbed = companion
            .is_some_and(|objects| self.foundings.may_be_near(objects, &new.spots, new.matched_at));
        let is_same = self.catalogs.check_not_dropped(name, new.matched_at);
        if is_disturbed || is_same.and(self.catalogs.check_remembers(new.matched_at)).is_err() {
            return Err(objects_changed());
        }

        let earlier = self.catalogs.next_object_id(name) - 1;
        self.check_safe(entry.segments(), entry.since)?;
        let [mut of_objects, mut of_batches] =
            [0, new.column].map(|column| Progress::new(Some(ObjectNumbers { column, earlier })));
        let least = if companion.is_none() { LEAST_TABLE_BYTES } else { 0 };
        let object_bytes = new.founded.as_ref().map_or(0, |log| log.bytes.max(least));
        let mut judging = Judging::new(entry, self, object_bytes);
        let (mut next, mut counts) = (self.clone(), new.founded_counts.iter());
        for commit @ Commit { key, fingerprint, footprint, .. } in &entry.batches {
            let verdict = next.judge_batch(&mut judging, commit);
            let is_stored = matches!(verdict, Verdict::Stored(_));
            of_batches.note(key, fingerprint.rows, verdict);
            if !is_stored {
                return if is_alone { of_batches.end() } else { Err(group_is_divided()) };
            }
            if let Some(&count) = counts.next().filter(|&&count| count > 0) {
                // An object lies where the row that founded it does.
                let key =
                    next.catalogs.add_objects(name, count, fingerprint.hash, footprint.clone())?;
                of_objects.note(&key, count.into(), Verdict::Stored(next.version()));
            }
        }
        let version = next.version();
        let companion = next.catalogs.companion(name, version).map(Catalog::id);
        if let Some((founded, companion)) = new.founded.as_ref().zip(companion) {
            next.add_log(&companion_name(name), founded, &of_objects);
            next.foundings.note(Founding { companion, version, spots: new.founded_at.clone() });
        }
        next.add_log(name, log, &of_batches);
        *self = next;
        self.turns.end(new.turn);
        of_batches.end()
    }
}
