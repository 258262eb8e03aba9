//! What the ledger remembers so that objects get the right ids, and which rows a catalog with objects takes.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result, invalid};

use crate::used_ids::UsedIds;
use crate::{
    Catalog, Catalogs, Ids, Merge, OBJECT_ID, ObjectRules, Placing, Version, governing_name,
    is_companion,
};

/// What a catalog or a companion remembers about objects. It is empty if they have none.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ObjectNotes {
    /// The highest id of an object that its senders have brought, or 0.
    highest_brought: i64,

    /// How many of a catalog's batches had a column of objects or no rows, the retracted ones included.
    batches_with_objects: u64,
    pub(crate) merges: Arc<[Merge]>,
    pub(crate) last_merged: Version,

    /// Whether a companion's objects count their detections and times.
    pub(crate) is_tallied: bool,
    /// Set by the first association, if they do.
    pub(crate) rules: Option<Arc<ObjectRules>>,
    /// The last id that the store has given, less the leap of the latest restore. Earlier releases
    /// did not note it, for they had given one to each of the companion's rows.
    last_number: Option<i64>,
    pub(crate) used_ids: UsedIds,
    /// If this is set, a catalog's merges up to this version are being written into its segments.
    #[serde(default)]
    pub(crate) merges_due: Option<Version>,
}

impl Catalog {
    /// Whether this companion's objects have `detections`, `first_time` and `last_time`.
    pub fn is_tallied(&self) -> bool {
        self.objects.is_tallied
    }

    /// The settings of this companion's first association, if it has had one.
    pub fn object_rules(&self) -> Option<Arc<ObjectRules>> {
        if self.is_tallied() { self.objects.rules.clone() } else { Some(Arc::default()) }
    }

    /// Where this companion's objects are. Until a first visit says otherwise, they have the default of `Associate`.
    pub fn placing(&self) -> Placing {
        self.object_rules().map_or(Placing::Mean, |rules| rules.position)
    }

    /// Those of the `sorted` ids that one of this companion's objects may have been given after `version`.
    pub fn ids_used_after(&self, sorted: &[i64], version: Version) -> Vec<i64> {
        self.objects.used_ids.among(sorted, version)
    }

    fn last_number(&self) -> i64 {
        self.objects.last_number.unwrap_or(self.totals().rows as i64)
    }

    /// Notes the objects that a batch brings, before it is added. It has so many `rows` with these
    /// `ids`, and this `highest_object` if it has a column of objects.
    pub(crate) fn note_brought(&mut self, (rows, ids): (u64, Ids), highest_object: Option<i64>) {
        if is_companion(&self.name) {
            // A companion that a seed begins is tallied, and one that a plain radius has begun is not.
            self.objects.is_tallied |= self.totals().batches == 0;
            self.objects.last_number = Some(self.last_number());
            self.objects.highest_brought = self.objects.highest_brought.max(ids.most);
        } else if let Some(highest) = highest_object.or((rows == 0).then_some(0)) {
            self.objects.batches_with_objects += 1;
            self.objects.highest_brought = self.objects.highest_brought.max(highest);
        }
    }
}

impl Catalogs {
    /// Sets aside `count` ids for new objects of the catalog `name`, and gives the one before them.
    ///
    /// Ids count from 1, and leap at a restore as versions do, because the lost store went on giving
    /// ids after its back-up. It may have been seeded too, so the leap is added even to a seed's ids.
    pub(crate) fn id_before_new_objects(&self, name: &str, count: u64) -> Result<i64> {
        let leap = self.leaps.last_landing().0 as i64;
        let companion = self.companion(name, self.version);
        let both = companion.into_iter().chain(self.get(name));
        let histories = self.loads_of(name).filter_map(|(_, load)| load.highest_object);
        let seeds = self
            .loads_of(&crate::companion_name(name))
            .map(|(_, load)| load.fingerprint().ids.most);
        let brought =
            both.map(|catalog| catalog.objects.highest_brought).chain(histories).chain(seeds);
        let brought = brought.max().unwrap_or(0);
        let given = companion.map_or(0, Catalog::last_number).saturating_add(leap);
        let earlier = if brought > given { brought.saturating_add(leap) } else { given };
        if count > 0 && earlier.checked_add_unsigned(count).is_none() {
            return Err(invalid!(
                "no 64-bit id is left above those that the objects of '{name}' have had; use a new catalog, with new_id"
            ));
        }
        Ok(earlier)
    }

    /// Notes that the store has given the objects of `name` the ids up to `last`.
    pub(crate) fn note_ids_given(&mut self, name: &str, last: i64) {
        let leap = self.leaps.last_landing().0 as i64;
        if let Some(id) = self.companion(name, self.version).map(Catalog::id) {
            self.by_creation[&id].objects.last_number = Some(last - leap);
        }
    }

    /// Whether the rows of a seed of the companion `name` are to have tallies.
    pub fn is_seeded_with_tallies(&self, name: &str) -> bool {
        self.get(name).is_none_or(Catalog::is_tallied)
    }

    /// Succeeds if rows that were made with tallies, or without, are still right for the companion `name`.
    pub fn check_tallies(&self, name: &str, is_tallied: bool) -> Result<()> {
        if self.is_seeded_with_tallies(name) != is_tallied {
            return Err(Error::outdated(format!(
                "'{name}' was begun meanwhile with other columns; send the table again"
            )));
        }
        Ok(())
    }

    /// The rules that a visit to the catalog `name` goes by, if it has `asked` for these. With none, it
    /// begins a companion without tallies. That would not fit a seed whose first parts are in.
    pub fn rules_for_visit(
        &self,
        name: &str,
        asked: Option<&Arc<ObjectRules>>,
    ) -> Option<Arc<ObjectRules>> {
        let is_being_seeded = || {
            self.companion(name, self.version).is_none()
                && self.loads_of(&crate::companion_name(name)).next().is_some()
        };
        asked.cloned().or_else(|| is_being_seeded().then(Arc::default))
    }

    /// Refuses the first objects of `name` while it is loading a history whose ids are not known, and
    /// a part of such a history once it has objects. `key` is that of the part, if it is one.
    pub fn check_history_is_noted(&self, name: &str, key: Option<&str>) -> Result<()> {
        let has_objects = self.companion(name, self.version).is_some();
        let mut loads = self.loads_of(name).filter(|((_, own), load)| {
            key.map_or(!has_objects, |key| has_objects && key == own) && load.has_unnoted_objects()
        });
        loads.next().map_or(Ok(()), |((_, key), _)| {
            Err(invalid!(
                "catalog '{name}' cannot have both objects and the unfinished load '{key}', whose first '{OBJECT_ID}' were not 64-bit integers or were stored by release 0.5; retract that load, and send all its parts again with 64-bit integers"
            ))
        })
    }

    /// Succeeds if `name` can have objects, because it has them already or all its rows name one.
    fn check_may_have_objects(&self, name: &str) -> Result<()> {
        let lacks_some = |of: &Catalog| {
            of.totals().rows > 0 && of.totals().batches > of.objects.batches_with_objects
        };
        if self.companion(name, self.version).is_none() && self.get(name).is_some_and(lacks_some) {
            return Err(invalid!(
                "catalog '{name}' has rows without objects; use associate from the first batch of a new catalog, or load the rows there with a column of 64-bit integers, '{OBJECT_ID}'"
            ));
        }
        Ok(())
    }

    /// Succeeds if a batch of `name` can be associated by these `rules`, or by a plain radius.
    pub fn check_may_associate(&self, name: &str, rules: Option<&Arc<ObjectRules>>) -> Result<()> {
        self.check_may_have_objects(name)?;
        let kept = self.companion(name, self.version).and_then(Catalog::object_rules);
        kept.map_or(Ok(()), |kept| {
            kept.check_same(rules.map_or(&Default::default(), |it| it), name)
        })
    }

    /// Succeeds if `name` can take rows that are not to be associated, and that may `bring_objects` of their own.
    pub fn check_may_take(&self, name: &str, bring_objects: bool) -> Result<()> {
        if is_companion(name) {
            self.check_name(governing_name(name), false)?;
            return self.check_may_have_objects(governing_name(name));
        }
        if !bring_objects && self.companion(name, self.version).is_some() {
            return Err(invalid!(
                "every row of catalog '{name}' has an object; set associate to a radius or, to load a history, give the rows a column of 64-bit integers, '{OBJECT_ID}', besides their id"
            ));
        }
        Ok(())
    }
}
