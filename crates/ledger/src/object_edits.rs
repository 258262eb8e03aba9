//! Seeding, upserting, merging and withdrawing objects, while visits race with those.
//!
//! Each is a batch of the companion. Its gateway has looked for some ids there, and the verdict is
//! void if what it found may have changed. A camera changes objects of every id all night, so this
//! goes by where they are. Only the ids that it did not find go by their range.

use serde::{Deserialize, Serialize};
use skyweave_error::Result;

use crate::{
    Commit, Ids, Placing, Spots, State, Version, governing_name, is_companion, objects_changed,
};

/// What a batch of a companion relies on, and what it disturbs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ObjectEdit {
    /// The version in which its ids were looked for.
    pub looked_at: Version,
    /// The range of those that no object had.
    pub absent: Ids,
    /// Where the objects were that it replaces or takes away, if there are any.
    pub found_at: Option<Spots>,
    /// Where those were, and where its own rows are.
    pub spots: Spots,
    /// Whether its rows were made for a companion that is tallied.
    pub is_tallied: bool,
    /// The id of each duplicate that it merges, with the one that is kept.
    pub merges: Vec<(i64, i64)>,
    /// The id of its [turn](crate::Turn), which ends if it is committed.
    pub turn: u128,
    /// How it has placed the objects that it keeps, if it merges any.
    #[serde(default)]
    pub placing: Option<Placing>,
}

impl State {
    /// Whether one of the ids that `edit` found to be free may be in use by now in the companion `name`.
    pub fn may_have_taken_ids(&self, name: &str, edit: &ObjectEdit) -> bool {
        let used = self.catalogs.get(name).map(|companion| &companion.objects.used_ids);
        used.is_some_and(|used| used.may_have_any(edit.absent, edit.looked_at))
    }

    /// Succeeds if a batch of the companion `name` with this `key` would still find what its `edit` says.
    pub fn check_edit_holds(&self, (name, key): (&str, &str), edit: &ObjectEdit) -> Result<()> {
        let (catalogs, since) = (&self.catalogs, edit.looked_at);
        let companion = catalogs.get(name);
        catalogs.check_tallies(name, edit.is_tallied)?;
        let is_disturbed = companion.zip(edit.found_at.as_ref()).is_some_and(|(objects, spots)| {
            // A first visit settles the placing, wherever it is.
            edit.placing.is_some_and(|placing| placing != objects.placing())
                || self.may_have_changed_near(objects, spots, since)
        });
        let has_new_parts = catalogs
            .load(name, key)
            .is_some_and(|load| load.parts.values().any(|(version, ..)| *version > since));
        let is_same = catalogs.check_not_dropped(name, since).and(catalogs.check_remembers(since));
        if is_disturbed || has_new_parts || is_same.is_err() || self.may_have_taken_ids(name, edit)
        {
            return Err(objects_changed());
        }
        let detections = catalogs.get(governing_name(name));
        detections.map_or(Ok(()), |catalog| catalog.check_room_for_merges(edit.merges.len()))
    }

    /// Succeeds unless `commit` would change the companion `name` by a look that no longer holds.
    pub(crate) fn check_edit(&self, name: &str, commit: &Commit) -> Result<()> {
        match &commit.edit {
            Some(edit) => self.check_edit_holds((name, &commit.key), edit),
            // The ids of a load are checked by the part that makes it whole.
            None if is_companion(name)
                && self.catalogs.ends_load(name, &commit.key, commit.part) =>
            {
                Err(objects_changed())
            }
            None => Ok(()),
        }
    }

    /// Notes what the latest version's batch, which is of the companion `name`, has done by its `edit`.
    pub(crate) fn note_edit(&mut self, name: &str, edit: &ObjectEdit) {
        let version = self.version();
        let [companion, detections] =
            [name, governing_name(name)].map(|name| Some(self.catalogs.get(name)?.id()));
        let Some(companion) = companion else { return };
        let used = &mut self.catalogs.by_creation[&companion].objects.used_ids;
        used.note(edit.absent, Default::default(), version);
        if let Some(detections) = detections.filter(|_| !edit.merges.is_empty()) {
            self.catalogs.by_creation[&detections].add_merges(&edit.merges, version);
        }
        self.foundings.note_change(companion, version, edit.spots.clone());
        self.turns.end(edit.turn);
    }
}
