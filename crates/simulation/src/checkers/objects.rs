//! Every row has the object that a replay of its catalog's batches, in order of version, gives it.

use std::collections::{BTreeMap, BTreeSet};

use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::Int64Type;
use skyweave_ledger::{OBJECT_ID, Publish, Version, companion_name};
use skyweave_protocol::{Receipt, Withdraws};
use skyweave_reference::{Source, separation_arcsec};

use super::Promise;
use super::surveys::Survey;
use crate::history::{Parcel, Step};
use crate::stars::id;
use crate::world::World;

/// The object of each row of one batch, by the row's id.
pub(crate) type ObjectIds = BTreeMap<i64, i64>;

/// Settles one batch by brute force, and adds the `objects` that it founds. Those of a `survey` move too.
/// Also gives the objects that are new or have moved.
fn replay(
    objects: &mut Vec<Source>,
    (rows, radius_arcsec): (&[Source], f64),
    mut survey: Option<&mut Survey>,
) -> (ObjectIds, Vec<Source>) {
    let mut pairs = Vec::new();
    for (place, row) in rows.iter().enumerate() {
        for object in objects.iter().filter(|of| (of.dec_deg - row.dec_deg).abs() < 0.01) {
            let apart =
                separation_arcsec((row.ra_deg, row.dec_deg), (object.ra_deg, object.dec_deg));
            pairs.extend((apart <= radius_arcsec).then(|| (apart, (id(object), place))));
        }
    }
    pairs.sort_by(|a, b| a.0.total_cmp(&b.0).then(a.1.cmp(&b.1)));
    let (mut settled, mut taken, mut changed) = (ObjectIds::new(), BTreeSet::new(), Vec::new());
    for (_, (object, place)) in pairs {
        if !settled.contains_key(&id(&rows[place])) && taken.insert(object) {
            settled.insert(id(&rows[place]), object);
            if let Some((survey, old)) =
                survey.as_mut().zip(objects.iter_mut().find(|it| id(it) == object))
            {
                *old = survey.join(old, &[(&rows[place], 1)]);
                changed.push(old.clone());
            }
        }
    }
    for row in rows {
        settled.entry(id(row)).or_insert_with(|| {
            let plain = Source::new(objects.len() as i64 + 1, row.ra_deg, row.dec_deg);
            let new = survey.as_mut().map_or(plain, |survey| survey.found(row));
            objects.push(new.clone());
            changed.push(new);
            id(&objects[objects.len() - 1])
        });
    }
    (settled, changed)
}

/// Replays the batches of an `association`, whose `last` has that version. Gives the new and moved objects
/// of each, which come in its own version.
pub(crate) fn on_commit(world: &World, association: &Publish, last: Version) -> Vec<Parcel> {
    let (mut history, commits) = (world.history.lock(), &association.batches);
    let (companion, mut version) = (companion_name(&association.catalog), history.state.version());
    let mut objects = history.rows(&companion, version);
    let (earlier, mut rows, mut each) = (objects.len(), 0, Vec::new());
    for commit in commits {
        let (parcel, before) = (history.sending_of(commit).parcel.clone(), objects.len());
        let radius = world.association_radius(&parcel).expect("it asked for objects");
        let is_survey = world.is_survey(&association.catalog);
        let survey = is_survey.then_some(&mut history.survey);
        let (settled, changed) =
            replay(&mut objects, (&parcel.rows, radius.angle().arcsec()), survey);
        rows += settled.len();
        version.0 += 1;
        history.object_ids.insert(version, settled);
        let key = if is_survey {
            format!("from-version-{version}")
        } else {
            format!("from-{}", before + 1)
        };
        let withdraws = if is_survey { Withdraws::SameIds } else { Withdraws::Nothing };
        each.push(Parcel { withdraws, ..Parcel::new(companion.clone(), key, None, changed) });
    }
    let (founded, changed) = (objects.len() - earlier, each.iter().map(|it| it.rows.len()).sum());
    let claimed = association.segments().nth(1).map_or(0, |log| log.home_rows as usize);
    if (claimed, last) != (changed, version) {
        let how = format!("{claimed} objects were changed by {last}, not {changed} by {version}");
        world.trace.violate(Promise::Objects, how);
    }
    world.trace.count("rows that joined an object", rows - founded);
    world.trace.count("objects that moved", changed - founded);
    world.trace.count("associations of several", (commits.len() > 1).into());
    each
}

/// A batch's objects are in its own version, and are not in the one before.
pub(crate) fn on_step(world: &World, step @ Step { before, after, .. }: &Step) {
    let Some((entry, _)) = step.batch() else { return };
    let Some(objects) = after.catalogs.companion(&entry.catalog, after.version()) else { return };
    for version in [before.version(), after.version()] {
        let expected = world.history.lock().rows(&objects.name, version).len() as u64;
        let shown = objects.totals_at(version).map(|totals| totals.rows);
        if shown != Ok(expected) {
            let how = format!("version {version} has {shown:?} objects, not {expected}");
            world.trace.violate(Promise::Objects, how);
        }
    }
}

/// Checks the objects of rows of `catalog` at `version`, if they have any under names with `prefix`.
pub(crate) fn on_rows(
    world: &World,
    (catalog, version): (&str, Version),
    prefix: &str,
    batches: &[RecordBatch],
) {
    if !world.has_objects_in(catalog) {
        return;
    }
    let history = world.history.lock();
    let stored = history.at(version).get(catalog).cloned().unwrap_or_default();
    let expected = stored.values().filter_map(|batch| {
        let shown =
            history.object_ids.get(&batch.version)?.iter().filter(|(row, _)| batch.shows(**row));
        let (survey, through) =
            (&history.survey, if world.is_survey(catalog) { version } else { batch.version });
        Some(
            shown.map(move |(row, &object)| {
                (row, survey.after_merges(object, batch.version, through))
            }),
        )
    });
    let expected = BTreeMap::from_iter(expected.flatten());
    for (row, object) in pairs_in(batches, prefix) {
        world.trace.count("object ids checked", 1);
        if expected.get(&row) != Some(&object) {
            let how = format!("row {row} has object {object}, not {:?}", expected.get(&row));
            return world.trace.violate(Promise::Objects, how);
        }
    }
}

pub(crate) fn on_receipt(world: &World, parcel: &Parcel, receipt: &Receipt) {
    let Some(rows) = receipt.objects.as_ref().and_then(|objects| objects.rows.as_ref()) else {
        if receipt.objects.is_none()
            && world.has_objects_in(&parcel.catalog)
            && !receipt.has_expired
        {
            world.trace.violate(Promise::Objects, format_args!("{} got no objects", parcel.key));
        }
        return;
    };
    let given = ObjectIds::from_iter(pairs_in(std::slice::from_ref(rows), ""));
    world.trace.count("objects of receipts checked", given.len());
    if world.history.lock().object_ids.get(&receipt.version) != Some(&given) {
        world.trace.violate(Promise::Objects, format_args!("{} got {given:?}", parcel.key));
    }
}

/// Each row's id with its object's, or with 0 if that is null.
fn pairs_in(batches: &[RecordBatch], prefix: &str) -> Vec<(i64, i64)> {
    let mut pairs = Vec::new();
    for batch in batches {
        let column = |name| {
            Some(batch.column_by_name(&format!("{prefix}{name}"))?.as_primitive::<Int64Type>())
        };
        if let [Some(rows), Some(objects)] = ["id", OBJECT_ID].map(column) {
            let each = rows.iter().zip(objects);
            pairs.extend(each.filter_map(|(row, object)| Some((row?, object.unwrap_or(0)))));
        }
    }
    pairs
}
