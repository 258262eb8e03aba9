//! Every row has the object that a replay of its catalog's batches, in order of version, gives it.

use std::collections::{BTreeMap, BTreeSet};

use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::Int64Type;
use skyweave_ledger::{OBJECT_ID, Publish, Version, companion_name};
use skyweave_protocol::Receipt;
use skyweave_reference::{Source, separation_arcsec};

use super::Promise;
use crate::history::{Parcel, Step};
use crate::stars::id;
use crate::world::World;

/// The object of each row of one batch, by the row's id.
pub(crate) type ObjectIds = BTreeMap<i64, i64>;

/// Settles one batch by brute force, and adds the `objects` that it founds.
fn replay(objects: &mut Vec<Source>, rows: &[Source], radius_arcsec: f64) -> ObjectIds {
    let mut pairs = Vec::new();
    for (place, row) in rows.iter().enumerate() {
        for object in objects.iter().filter(|of| (of.dec_deg - row.dec_deg).abs() < 0.01) {
            let apart =
                separation_arcsec((row.ra_deg, row.dec_deg), (object.ra_deg, object.dec_deg));
            pairs.extend((apart <= radius_arcsec).then(|| (apart, (id(object), place))));
        }
    }
    pairs.sort_by(|a, b| a.0.total_cmp(&b.0).then(a.1.cmp(&b.1)));
    let (mut settled, mut taken) = (ObjectIds::new(), BTreeSet::new());
    for (_, (object, place)) in pairs {
        if !settled.contains_key(&id(&rows[place])) && taken.insert(object) {
            settled.insert(id(&rows[place]), object);
        }
    }
    for row in rows {
        settled.entry(id(row)).or_insert_with(|| {
            objects.push(Source::new(objects.len() as i64 + 1, row.ra_deg, row.dec_deg));
            objects.len() as i64
        });
    }
    settled
}

/// Replays the batches of an `association`, whose `last` has that version. Gives the new objects
/// of each, which come in its own version.
pub(crate) fn on_commit(world: &World, association: &Publish, last: Version) -> Vec<Parcel> {
    let (mut history, commits) = (world.history.lock(), &association.batches);
    let (companion, mut version) = (companion_name(&association.catalog), history.state.version());
    let mut objects = history.rows(&companion, version);
    let (earlier, mut rows, mut each) = (objects.len(), 0, Vec::new());
    for commit in commits {
        let (parcel, before) = (history.sending_of(commit).parcel.clone(), objects.len());
        let radius = world.association_radius(&parcel).expect("it asked for objects");
        let settled = replay(&mut objects, &parcel.rows, radius.angle().arcsec());
        rows += settled.len();
        version.0 += 1;
        history.object_ids.insert(version, settled);
        let (key, new) = (format!("from-{}", before + 1), objects[before..].to_vec());
        each.push(Parcel::new(companion.clone(), key, None, new));
    }
    let founded = objects.len() - earlier;
    let claimed = association.segments().nth(1).map_or(0, |log| log.home_rows as usize);
    if (claimed, last) != (founded, version) {
        let how = format!("{claimed} objects were founded by {last}, not {founded} by {version}");
        world.trace.violate(Promise::Objects, how);
    }
    world.trace.count("rows that joined an object", rows - founded);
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
        Some(history.object_ids.get(&batch.version)?.iter().filter(|(row, _)| batch.shows(**row)))
    });
    let expected = BTreeMap::from_iter(expected.flatten());
    for (row, object) in pairs_in(batches, prefix) {
        world.trace.count("object ids checked", 1);
        if expected.get(&row) != Some(&&object) {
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
