//! Lasting objects, and the entry that commits them with the batches that found them.
//!
//! A catalog's objects are the rows of a *companion* catalog. A gateway matches a group of batches
//! with the companion and works out their objects before the commit. That work stands unless an
//! object nearby has been founded, moved, counted or [edited](crate::ObjectEdit) since, or one of the
//! ids that the survey has given its new objects may have come into use since.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{DataType, Field, Int64Type, Schema};
use imbl::Vector;
use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result, Stale, invalid};
use skyweave_sky::{Cell, Radius};

use crate::catalog::{MOST_CELLS_OF_A_FOOTPRINT, coarsened};
use crate::name_hints::Sought;
use crate::table_weight::LEAST_TABLE_BYTES;
use crate::verdicts::{Judging, Progress};
use crate::{
    Batch, Catalog, Catalogs, Commit, Fingerprint, Hidden, IdList, Ids, Layout, Level, ObjectRules,
    Outcome, OwnerId, Publish, Segment, Shape, Spots, Staged, State, Time, Verdict, Version,
};

/// The column that has each row's object.
pub const OBJECT_ID: &str = "object_id";

/// The columns that a [tallied](Catalog::is_tallied) companion has after the id and the position.
pub const TALLIES: [&str; 3] = ["detections", "first_time", "last_time"];

/// The keys of the batches that associations add to a companion begin with this.
pub const OWN_KEY_PREFIX: &str = "from-";

/// No name that a user gives a catalog can end with this.
pub(crate) const COMPANION_SUFFIX: &str = "@objects";

/// The name of the catalog that has the objects of `catalog`.
pub fn companion_name(catalog: &str) -> String {
    format!("{catalog}{COMPANION_SUFFIX}")
}

/// Whether `name` is that of some catalog's objects.
pub fn is_companion(name: &str) -> bool {
    name.ends_with(COMPANION_SUFFIX)
}

/// The objects that the batches of an entry found, and what they were matched with.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NewObjects {
    /// Which column of their log segment has the objects.
    pub column: usize,
    /// A log segment of the new objects and the new states of others, if there are any. Those of one
    /// batch are a batch in it.
    pub founded: Option<Segment>,
    /// How many of them each batch of the group founds.
    pub founded_counts: Vec<u32>,
    /// Where its rows are, and the states that they supersede.
    pub founded_at: Spots,
    /// The version whose objects the batches were matched with.
    pub matched_at: Version,
    /// Where their rows are, for the radius of that match.
    pub spots: Spots,
    /// The id of the group's [turn](crate::Turn), which ends if it is committed.
    pub turn: u128,
    /// What the batches asked for, unless that was a plain radius.
    #[serde(default)]
    pub rules: Option<Arc<ObjectRules>>,
    /// What else each batch does, if it was settled for a companion that is tallied.
    #[serde(default)]
    pub changes: Vec<ObjectChanges>,
    /// The numbers of new objects are below this.
    #[serde(default)]
    pub floor: i64,
    /// A log segment of the tombstones of the states that are superseded, if any are.
    #[serde(default)]
    pub tombstones: Option<Segment>,
    /// The ids that the survey has given each batch's new objects, if it names them. None was in use at the match.
    #[serde(default)]
    pub named: Vec<IdList>,
}

impl NewObjects {
    /// Those of a batch that has no rows. It only begins the companion, and settles its `rules`.
    pub fn none(rules: Option<Arc<ObjectRules>>, version: Version) -> Self {
        let (column, founded, founded_counts, turn, changes, floor, tombstones, named) =
            Default::default();
        let [founded_at, spots] = [(); 2].map(|()| Spots::of(&[], Radius::ZERO));
        Self {
            column,
            founded,
            founded_counts,
            founded_at,
            matched_at: version,
            spots,
            turn,
            rules,
            changes,
            floor,
            tombstones,
            named,
        }
    }

    /// All the ids that are `named`, in order.
    pub fn named_ids(&self) -> Result<Vec<i64>> {
        let mut ids = Vec::new();
        for list in &self.named {
            let column = list.column()?;
            let own = column.as_primitive_opt::<Int64Type>();
            ids.extend(own.ok_or_else(|| Error::internal("objects are not integers"))?.values());
        }
        ids.sort_unstable();
        Ok(ids)
    }

    /// Whether any batch but the first changes an object.
    pub fn has_later_changes(&self) -> bool {
        let superseded = self.changes.iter().map(|changes| &changes.superseded);
        self.founded_counts.iter().skip(1).chain(superseded.skip(1)).any(|&count| count > 0)
    }
}

/// What one batch does to a tallied companion, besides founding some number of objects.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ObjectChanges {
    /// How many objects gain a detection, and so a new state.
    pub superseded: u32,
    /// The range of their ids, but for those that its own group has numbered.
    pub ids: Ids,
    /// The range of the ids that the survey has given its new objects.
    pub new_ids: Ids,
}

impl ObjectChanges {
    const NONE: Self = Self { superseded: 0, ids: Ids::NONE, new_ids: Ids::NONE };
}

/// Where the latest objects of all catalogs were founded, moved or changed in any other way.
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
    /// Ten cameras fill either in a few seconds, and a match takes far less.
    const MOST: usize = 4096;
    const MOST_CELLS: usize = 1 << 20;

    /// Older foundings are kept in no more than so many larger cells, before any is forgotten.
    /// Those must leave half of the room to the newer ones, for a rough founding touches all its neighbours.
    const ROUGH_CELLS: usize = 128;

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

    pub(crate) fn note_change(&mut self, companion: OwnerId, version: Version, spots: Spots) {
        self.note(Founding { companion, version, spots });
    }

    /// Whether `objects` may have changed near `spots` after the version `since`, unless that has been forgotten.
    fn may_be_near(&self, objects: &Catalog, spots: &Spots, since: Version) -> Option<bool> {
        self.latest.front().filter(|oldest| oldest.version <= since)?;
        let mut later = self.latest.iter().rev().take_while(|new| new.version > since);
        Some(later.any(|new| new.companion == objects.id() && spots.are_near(&new.spots)))
    }
}

/// The ids of the objects that a group founded. Its log segments were stored before those were
/// known, so they have one less than the `floor` for the first of them, two less for the second, and so on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectNumbers {
    /// Which column of the log segment has the objects.
    pub column: usize,
    /// One less than the id of the first that it founded.
    pub earlier: i64,
    /// No true id in the log segment is below this. It is 0 unless a survey has seeded negative ids.
    #[serde(default)]
    pub floor: i64,
}

impl ObjectNumbers {
    /// The lasting ids for some `stored` values of that column.
    pub fn ids(self, stored: &ArrayRef) -> Result<ArrayRef> {
        let stored = stored.as_primitive_opt::<Int64Type>();
        let stored = stored.ok_or_else(|| Error::internal("objects are not integers"))?;
        let lasting = |number| self.earlier.wrapping_add(self.floor.wrapping_sub(number));
        let id = |value: i64| if value < self.floor { lasting(value) } else { value };
        Ok(Arc::new(stored.unary::<_, Int64Type>(id)))
    }
}

impl Layout {
    /// The column that names each row's object, if there is one.
    pub fn column_of_objects(&self) -> Option<usize> {
        let (column, field) = self.schema.fields().find(OBJECT_ID)?;
        (*field.data_type() == DataType::Int64 && column != self.id).then_some(column)
    }

    /// The columns that a companion catalog begins with.
    pub fn of_objects(margin: Radius, is_tallied: bool) -> Self {
        let degrees = |name| {
            Field::new(name, DataType::Float64, true)
                .with_metadata([("unit".to_owned(), "deg".to_owned())].into())
        };
        let id = Field::new(OBJECT_ID, DataType::Int64, true);
        let kinds = [DataType::Int64, DataType::Float64, DataType::Float64];
        let tallies = TALLIES.into_iter().zip(kinds).filter(|_| is_tallied);
        let mut fields = vec![id, degrees("ra"), degrees("dec")];
        fields.extend(tallies.map(|(name, kind)| Field::new(name, kind, true)));
        let schema = Arc::new(Schema::new(fields));
        Self { schema, id: 0, ra: 1, dec: 2, margin, motion: Default::default() }
    }
}

impl Catalogs {
    /// The objects of the catalog that was called `name` at `version`, if it had any.
    pub fn companion(&self, name: &str, version: Version) -> Option<&Catalog> {
        let is_named = |other: &Catalog| other.name.strip_suffix(COMPANION_SUFFIX) == Some(name);
        self.find_named((Sought::Companion, name), |other| is_named(other) && other.is_in(version))
    }

    /// The companion of the catalog `name`, which the latest version begins if there is none. It keeps
    /// these `rules` unless it has some.
    fn companion_for(
        &mut self,
        name: &str,
        rules: Option<&Arc<ObjectRules>>,
    ) -> Result<&mut Catalog> {
        let version = self.version;
        let id = match self.companion(name, version) {
            Some(objects) => objects.id(),
            None => {
                let margin = self.at(name, version)?.layout.margin;
                let layout = Layout::of_objects(margin, rules.is_some());
                let mut objects = Catalog::new(&companion_name(name), version, layout.into());
                objects.objects.is_tallied = rules.is_some();
                self.by_creation.entry(objects.id()).or_insert(objects).id()
            }
        };
        let objects = &mut self.by_creation[&id];
        if objects.is_tallied() && objects.objects.rules.is_none() {
            objects.objects.rules = Some(rules.cloned().unwrap_or_default());
        }
        Ok(objects)
    }

    /// Refuses to drop a companion, or to retract a batch with this `key` from one. That would give its ids to other objects.
    pub(crate) fn check_objects_last(
        &self,
        name: &str,
        key: Option<&str>,
        as_of: Version,
    ) -> Result<()> {
        let is_of_a_load =
            |key| self.load(name, key).is_some() || self.was_given_up(name, key, as_of);
        match name.strip_suffix(COMPANION_SUFFIX) {
            Some(owner) if !key.is_some_and(is_of_a_load) => Err(invalid!(
                "'{name}' has the objects of '{owner}', which last until that is dropped; to take some away, withdraw them"
            )),
            _ => Ok(()),
        }
    }
}

/// The ids after an `earlier` one, up to the `last`.
fn given_between(earlier: i64, last: i64) -> Ids {
    if earlier < last { Ids { least: earlier + 1, most: last } } else { Ids::NONE }
}

/// What one batch of an association adds to its companion.
struct States {
    /// How many objects it founds.
    founded: u32,
    /// The ids that the store has given the group's new objects so far, and those of them that are its own.
    given: [Ids; 2],
    changes: ObjectChanges,
    hash: u64,
    footprint: Vec<Cell>,
}

impl Catalog {
    /// Adds `states` to this companion as a batch of `version`, and gives the key of that.
    fn add_states(&mut self, states: States, version: Version, time: Option<Time>) -> String {
        let States { founded, given: [of_group, own], changes, hash, footprint } = states;
        let mut ids = own.spanning(changes.new_ids);
        if changes.superseded > 0 {
            ids = ids.spanning(of_group).spanning(changes.ids);
        }
        let key = match self.is_tallied() || founded == 0 {
            true => format!("{OWN_KEY_PREFIX}version-{version}"),
            false => format!("{OWN_KEY_PREFIX}{}", own.least),
        };
        let fingerprint = Fingerprint { rows: (founded + changes.superseded).into(), hash, ids };
        let shapes =
            Vec::from_iter(Some(self.shapes.at(version)).filter(|it| *it != Shape::default()));
        let (parts, matches) = Default::default();
        let hidden = Hidden { rows: changes.superseded.into(), ids: None };
        self.add(
            &key,
            Batch {
                version,
                fingerprint,
                parts,
                shapes,
                matches,
                footprint,
                time,
                hidden,
                identities: Default::default(),
            },
        );
        key
    }
}

/// The verdict on an association whose match is out of date.
pub fn objects_changed() -> Error {
    Error::stale(Stale::Objects, "other calls changed objects nearby meanwhile; send it again")
}

/// The verdict on an association of several batches, one of which is void or stored already.
pub fn group_is_divided() -> Error {
    Error::stale(Stale::Group, "another batch of its group was refused; send it again")
}

impl State {
    /// False only if no object of this companion has come, gone or changed near `spots` after the version `since`.
    pub fn may_have_changed_near(&self, objects: &Catalog, spots: &Spots, since: Version) -> bool {
        self.foundings.may_be_near(objects, spots, since).unwrap_or_else(|| {
            // The segments still tell roughly where it has changed, until hidden rows and their tombstones expire.
            let both = [objects].into_iter().chain(self.catalogs.tombstones_of(objects));
            let around = spots.rough_surroundings();
            let mut near =
                both.flat_map(|of| around.iter().flat_map(|&cell| of.segments.overlapping(cell)));
            near.any(|segment| segment.versions.newest > since)
                || since < self.calendar.horizon && objects.has_lost_rows(since, self.version())
        })
    }

    /// Whether an id that `new` gives an object of the catalog `name` may have come into use since its match.
    pub fn may_have_taken_names(&self, name: &str, new: &NewObjects) -> Result<bool> {
        let ids = new.named_ids()?;
        let objects = (!ids.is_empty()).then(|| self.catalogs.companion(name, self.version()));
        Ok(objects.flatten().is_some_and(|of| !of.ids_used_after(&ids, new.matched_at).is_empty()))
    }

    /// Succeeds if the batches of the catalog `name` would be settled now just as they were for `new`.
    fn check_match_holds(&self, name: &str, new: &NewObjects) -> Result<()> {
        let since = new.matched_at;
        let is_disturbed = self.catalogs.companion(name, self.version()).is_some_and(|objects| {
            // Its first batch decides whether it is tallied, and a seed may add columns.
            let has_other_columns = match objects.created > since {
                true => objects.is_tallied() || !new.changes.is_empty(),
                false => objects.shapes.at(since) != objects.shapes.at(self.version()),
            };
            has_other_columns || self.may_have_changed_near(objects, &new.spots, since)
        });
        let is_same = self.catalogs.check_not_dropped(name, since);
        let is_forgotten = is_same.and(self.catalogs.check_remembers(since)).is_err();
        if is_disturbed || is_forgotten || self.may_have_taken_names(name, new)? {
            return Err(objects_changed());
        }
        Ok(())
    }

    /// Each batch makes a version, which has its new objects too. If a later one is refused, the
    /// caller must [undo](Self::judge) the earlier ones.
    pub(crate) fn associate(&mut self, entry: &Publish, new: &NewObjects) -> Result<Outcome> {
        let (name, is_alone) = (&entry.catalog, entry.batches.len() == 1);
        let alone = |refusal| if is_alone { refusal } else { group_is_divided() };
        for commit in &entry.batches {
            self.check_has_reached(commit.as_of).map_err(alone)?;
        }
        self.catalogs.check_may_associate(name, new.rules.as_ref()).map_err(alone)?;
        if self.level >= Level::SECOND
            && self.catalogs.rules_for_visit(name, new.rules.as_ref()) != new.rules
        {
            return Err(objects_changed());
        }
        let log = match &entry.rows {
            Staged::Log(log) => Some(log),
            Staged::Cells(_) => None,
        };
        log.iter().try_for_each(|_| self.check_match_holds(name, new))?;

        let are_numbered = new.rules.as_ref().is_none_or(|rules| rules.new_id.is_none());
        let numbered = |count: u32| if are_numbered { i64::from(count) } else { 0 };
        let count = new.founded_counts.iter().map(|&count| numbered(count) as u64).sum();
        let earlier = self.catalogs.id_before_new_objects(name, count).map_err(alone)?;
        self.check_safe(entry.segments(), entry.since)?;
        // This is the usual reason to stop halfway, and going back from there is dear.
        if let Some(catalog) = self.catalogs.get(name)
            && entry.batches.iter().skip(1).any(|it| catalog.unfiled.contains_key(&*it.key))
        {
            return Err(group_is_divided());
        }
        let [mut of_objects, mut of_tombstones, mut of_batches] = [0, 0, new.column]
            .map(|column| Progress::new(Some(ObjectNumbers { column, earlier, floor: new.floor })));
        let is_first = self.catalogs.companion(name, self.version()).is_none();
        let bytes = new.founded.as_ref().map_or(0, |log| log.bytes);
        let object_bytes = if is_first { bytes.max(LEAST_TABLE_BYTES) } else { bytes };
        // A new object lies where the row that founded it does, but an older one may lie beyond those rows.
        let of_states = new.founded.as_ref().filter(|_| !new.changes.is_empty());
        let of_states =
            of_states.map(|log| coarsened(log.homes().to_vec(), MOST_CELLS_OF_A_FOOTPRINT));
        let mut judging = Judging::new(entry, self, object_bytes);
        let mut last_id = earlier;
        for (number, commit @ Commit { key, fingerprint, .. }) in entry.batches.iter().enumerate() {
            let verdict = self.judge_batch(&mut judging, commit);
            let is_stored = matches!(verdict, Verdict::Stored(_));
            of_batches.note(key, fingerprint.rows, verdict);
            if !is_stored {
                return if is_alone { of_batches.end() } else { Err(group_is_divided()) };
            }
            let founded = new.founded_counts.get(number).copied().unwrap_or(0);
            let changes = new.changes.get(number).copied().unwrap_or(ObjectChanges::NONE);
            let (version, rows) = (self.version(), founded + changes.superseded);
            let time = self.catalogs.timeline.began().map(|_| self.catalogs.timeline.latest());
            let objects = self.catalogs.companion_for(name, new.rules.as_ref())?;
            if let Some(list) = new.named.get(number) {
                objects.objects.used_ids.note(changes.new_ids, list.clone(), version);
            }
            let before = last_id;
            last_id += numbered(founded);
            if rows > 0 || objects.created == version {
                let footprint = of_states.as_ref().unwrap_or(&commit.footprint).clone();
                let (given, hash) =
                    ([earlier, before].map(|id| given_between(id, last_id)), fingerprint.hash);
                let key = objects.add_states(
                    States { founded, given, changes, hash, footprint },
                    version,
                    time,
                );
                for (log, rows) in
                    [(&mut of_objects, rows), (&mut of_tombstones, changes.superseded)]
                {
                    if rows > 0 {
                        log.note(&key, rows.into(), Verdict::Stored(version));
                    }
                }
            }
        }
        if last_id > earlier {
            self.catalogs.note_ids_given(name, last_id);
        }
        let version = self.version();
        let companion = self.catalogs.companion(name, version).map(Catalog::id);
        if let Some((founded, companion)) = new.founded.as_ref().zip(companion) {
            self.add_log(&companion_name(name), founded, &of_objects);
            if let Some(tombstones) = &new.tombstones {
                self.add_tombstone_log(&companion_name(name), tombstones, &of_tombstones);
            }
            let used = &mut self.catalogs.by_creation[&companion].objects.used_ids;
            used.note(given_between(earlier, last_id), IdList::default(), version);
            self.foundings.note_change(companion, version, new.founded_at.clone());
        }
        if let Some(log) = log {
            self.add_log(name, log, &of_batches);
        }
        self.turns.end(new.turn);
        of_batches.end()
    }
}
