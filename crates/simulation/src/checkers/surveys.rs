//! What a replay must remember of a survey, whose objects move, and are seeded, merged and withdrawn.
//!
//! The objects themselves are rows of the model, so exactness checks every answer about them.

use std::collections::BTreeMap;

use skyweave_ledger::Version;
use skyweave_protocol::Withdraws;
use skyweave_reference::Source;

use super::Promise;
use crate::history::{Batch, History, Parcel, Step};
use crate::stars::id;
use crate::world::World;

/// The catalog of a survey, and that of its objects.
pub(crate) const SURVEY: &str = "night";
pub(crate) const OBJECTS: &str = "night@objects";

#[derive(Default)]
pub(crate) struct Survey {
    /// How many detections each object has now, unless that is none.
    counts: BTreeMap<i64, u32>,
    highest_id: i64,
    /// The version of each merge, with its duplicate and its kept object, in order.
    merges: Vec<(Version, i64, i64)>,
}

impl Survey {
    /// The object that the detection `row` founds.
    pub(crate) fn found(&mut self, row: &Source) -> Source {
        self.highest_id += 1;
        self.counts.insert(self.highest_id, 1);
        Source::new(self.highest_id, row.ra_deg, row.dec_deg)
    }

    /// `object`, once the `others` have joined it, each with so many detections.
    pub(crate) fn join(&mut self, object: &Source, others: &[(&Source, u32)]) -> Source {
        let count = self.counts.entry(id(object)).or_default();
        let [mut x, mut y, mut z] = [0.0; 3];
        for (row, detections) in [(object, *count)].iter().chain(others) {
            let (ra, dec) = (row.ra_deg.to_radians(), row.dec_deg.to_radians());
            let weight = f64::from(*detections).max(1.0);
            x += weight * dec.cos() * ra.cos();
            y += weight * dec.cos() * ra.sin();
            z += weight * dec.sin();
        }
        *count += others.iter().map(|(_, detections)| detections).sum::<u32>();
        let ra_deg = y.atan2(x).to_degrees().rem_euclid(360.0);
        Source::new(id(object), ra_deg, z.atan2(x.hypot(y)).to_degrees())
    }

    /// Notes that `version` has stored `parcel` among these `objects`. If that is a merge, this gives the kept ones.
    pub(crate) fn edit(
        &mut self,
        parcel: &Parcel,
        objects: &[Source],
        version: Version,
    ) -> Option<Vec<Source>> {
        if parcel.withdraws != Withdraws::Duplicates {
            for seeded in parcel.rows.iter().map(id) {
                // An upsert brings no tallies here, so an object that it replaces keeps its own.
                if objects.iter().all(|object| id(object) != seeded) {
                    self.counts.remove(&seeded);
                }
                self.highest_id = self.highest_id.max(seeded);
            }
            return None;
        }
        self.merges.extend(parcel.pairs().map(|(gone, kept)| (version, gone, kept)));
        let find = |wanted: i64| objects.iter().find(|object| id(object) == wanted);
        let joined = |kept: i64| {
            let gone = parcel.pairs().filter(|pair| pair.1 == kept).filter_map(|pair| find(pair.0));
            let gone =
                Vec::from_iter(gone.map(|it| (it, self.counts.remove(&id(it)).unwrap_or(0))));
            Some(self.join(find(kept)?, &gone))
        };
        Some(parcel.rows.iter().map(id).filter_map(joined).collect())
    }

    /// The id that `version` shows for the `object` of a row that was `stored` at an earlier one.
    pub(crate) fn after_merges(&self, object: i64, stored: Version, version: Version) -> i64 {
        let since = self.merges.iter().filter(|(at, ..)| stored < *at && *at <= version);
        since.fold(object, |object, &(_, gone, kept)| if object == gone { kept } else { object })
    }
}

/// Whether `parcel` is a seed, one of whose ids is in use at `version`.
pub(crate) fn has_used_id(history: &History, parcel: &Parcel, version: Version) -> bool {
    let is_seed = parcel.catalog == OBJECTS && parcel.withdraws == Withdraws::Nothing;
    let is_seeded = |object: &Source| parcel.rows.iter().any(|row| row.id == object.id);
    is_seed && history.rows(OBJECTS, version).iter().any(is_seeded)
}

/// Whether `parcel` is a seed, one of whose ids is that of no object at `version`, but of some detection.
pub(crate) fn has_withdrawn_id(history: &History, parcel: &Parcel, version: Version) -> bool {
    let has_it = |batch: &Batch| {
        let given = history.object_ids.get(&batch.version);
        let stored = batch.shown_rows().filter_map(|row| given?.get(&id(row)));
        let mut shown = stored.map(|&it| history.survey.after_merges(it, batch.version, version));
        shown.any(|object| parcel.rows.iter().any(|row| id(row) == object))
    };
    (parcel.catalog == OBJECTS && parcel.withdraws == Withdraws::Nothing)
        && !has_used_id(history, parcel, version)
        && history.at(version).get(SURVEY).is_some_and(|batches| batches.values().any(has_it))
}

pub(crate) fn on_step(world: &World, step @ Step { before, after, .. }: &Step) {
    let edit = step.batch().filter(|(entry, _)| entry.catalog == OBJECTS);
    let Some((_, commit)) = edit else { return };
    if after.version() == before.version() {
        return world.trace.count("edits of objects that were void", 1);
    }
    let mut history = world.history.lock();
    let parcel = history.sending_of(commit).parcel.clone();
    let what = match parcel.withdraws {
        Withdraws::Nothing => "seeds of objects",
        Withdraws::SameIds => "upserts of objects",
        Withdraws::Listed => "withdrawals of objects",
        Withdraws::Duplicates => "merges of objects",
    };
    world.trace.count(what, 1);
    if has_used_id(&history, &parcel, before.version())
        || has_withdrawn_id(&history, &parcel, before.version())
    {
        world.trace.violate(Promise::Objects, format_args!("{} seeded an id in use", parcel.key));
    }
}
