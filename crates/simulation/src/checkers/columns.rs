//! Every row has just the values that it was sent with, and nulls in the columns that it lacked.
//! No version has a column from a later batch.

use std::collections::{BTreeSet, HashMap};

use arrow::array::{AsArray, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Float64Type, Int64Type};
use skyweave_ledger::Version;

use super::Promise;
use crate::extras::Extra;
use crate::history::Sending;
use crate::stars::id;
use crate::world::World;

/// Checks rows that have all the columns of `catalog` at `version`, under names with `prefix`.
pub(crate) fn on_rows(
    world: &World,
    (catalog, version): (&str, Version),
    prefix: &str,
    batches: &[RecordBatch],
) {
    super::objects::on_rows(world, (catalog, version), prefix, batches);
    let history = world.history.lock();
    let stored = history.at(version).get(catalog).cloned().unwrap_or_default();
    let parcels = Vec::from_iter(stored.values().flat_map(|batch| &batch.parcels));
    let mut extras_of = HashMap::new();
    for (batch, parcel) in stored.values().flat_map(|of| of.parcels.iter().map(move |it| (of, it)))
    {
        let shown = parcel.rows.iter().map(id).filter(|&id| batch.shows(id));
        extras_of.extend(shown.map(|id| (id, &parcel.extras)));
    }
    let owed = BTreeSet::from_iter(parcels.iter().flat_map(|of| &of.extras).map(|of| of.number));
    // A new catalog takes the columns of an unfinished load, so any part that is in may count.
    let is_in = |of: &&Sending| {
        of.parcel.catalog == catalog && of.committed_at.iter().any(|&at| at <= version)
    };
    let sent = history.sendings.values().filter(is_in).flat_map(|of| &of.parcel.extras);
    let allowed = BTreeSet::from_iter(sent.map(|extra| extra.number));

    let violate = |how: String| {
        world.trace.violate(Promise::Exactness, format_args!("{catalog} at {version} {how}"));
    };
    for (batch, number) in batches.iter().flat_map(|of| (0..Extra::COUNT).map(move |at| (of, at))) {
        let name = format!("{prefix}{}", Extra::name(number));
        let Some(column) = batch.column_by_name(&name) else {
            if owed.contains(&number) {
                return violate(format!("lacks {name}"));
            }
            continue;
        };
        if !allowed.contains(&number) {
            return violate(format!("has {name} too soon"));
        }
        let values = cast(column, &DataType::Float64).expect("every extra column has numbers");
        let ids = batch.column_by_name(&format!("{prefix}id")).expect("every row has an id");
        let ids = ids.as_primitive::<Int64Type>();
        for (id, value) in ids.iter().zip(values.as_primitive::<Float64Type>()) {
            let extras = id.and_then(|id| extras_of.get(&id)).into_iter().copied().flatten();
            let extra = extras.into_iter().find(|extra| extra.number == number);
            let expected = extra.zip(id).map(|(extra, id)| extra.value(id));
            if value != expected {
                return violate(format!("has {value:?} for {expected:?} in {name} of row {id:?}"));
            }
        }
        world.trace.count("values of added columns checked", values.len());
    }
}
