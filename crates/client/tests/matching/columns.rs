//! Columns of every type come back on the rows that they went in with.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, FixedSizeBinaryArray, FixedSizeListArray, Int32Builder,
    Int64Array, ListArray, MapBuilder, NullArray, StringArray, StringBuilder, StructArray,
};
use arrow::compute::{cast, take};
use arrow::datatypes::{DataType, Field, Float32Type, Int32Type, Int64Type, TimeUnit};
use skyweave_client::{Call, Find, Join, Keep, Query, Radius, Source, TilingPolicy};

use crate::ask::nearest;
use crate::places::at;
use crate::stars::{columns, disc, numbered, sliced};
use crate::store::{Store, read};

const ROWS: i32 = 200;

/// Columns whose values all depend on the row, and of which each fifth is null.
fn many_types() -> Vec<(&'static str, ArrayRef)> {
    let rows = || (0..ROWS).map(|row| (row % 5 != 3).then_some(row));
    let numbers: ArrayRef = Arc::new(rows().map(|row| row.map(i64::from)).collect::<Int64Array>());
    let text: ArrayRef =
        Arc::new(rows().map(|row| row.map(|row| format!("star é{row}"))).collect::<StringArray>());
    let items = |row: i32| (0..row % 4).map(move |item| (item != 1).then_some(row + item));
    let lists: ArrayRef = Arc::new(ListArray::from_iter_primitive::<Int32Type, _, _>(
        rows().map(|row| row.map(items)),
    ));
    let triples = rows().map(|row| row.map(|row| [Some(row as f32), None, Some(0.5)]));
    let bytes = rows().map(|row| row.map(i32::to_le_bytes));
    let mut maps = MapBuilder::new(None, StringBuilder::new(), Int32Builder::new());
    for row in rows() {
        for item in row.into_iter().flat_map(items) {
            maps.keys().append_value(format!("{item:?}"));
            maps.values().append_option(item);
        }
        maps.append(row.is_some()).unwrap();
    }
    let to = |array: &ArrayRef, kind| cast(array, &kind).unwrap();
    let categories = to(&text, DataType::Dictionary(DataType::Int16.into(), DataType::Utf8.into()));
    let field = |name, array: &ArrayRef, may_be_null| {
        Field::new(name, array.data_type().clone(), may_be_null)
    };
    let structs = StructArray::new(
        vec![
            field("number", &numbers, false),
            field("kind", &categories, true),
            field("list", &lists, true),
        ]
        .into(),
        vec![numbers.clone(), categories.clone(), lists.clone()],
        numbers.nulls().cloned(),
    );
    vec![
        ("flag", Arc::new(rows().map(|row| row.map(|row| row % 3 == 0)).collect::<BooleanArray>())),
        ("half", to(&numbers, DataType::Float16)),
        ("decimal", to(&numbers, DataType::Decimal128(12, 3))),
        ("time", to(&numbers, DataType::Timestamp(TimeUnit::Microsecond, Some("+00:00".into())))),
        ("view", to(&text, DataType::Utf8View)),
        ("binary", to(&text, DataType::LargeBinary)),
        (
            "bytes",
            Arc::new(FixedSizeBinaryArray::try_from_sparse_iter_with_size(bytes, 4).unwrap()),
        ),
        (
            "triple",
            Arc::new(FixedSizeListArray::from_iter_primitive::<Float32Type, _, _>(triples, 3)),
        ),
        ("large_list", to(&lists, DataType::new_large_list(DataType::Int32, true))),
        ("map", Arc::new(maps.finish())),
        ("nothing", Arc::new(NullArray::new(ROWS as usize))),
        ("record", Arc::new(structs)),
        ("category", categories),
        ("list", lists),
        ("text", text),
    ]
}

#[test]
fn columns_of_many_types_come_back_on_the_right_rows() {
    let given = [columns(&numbered(disc(at(45.0, 0.0), 30.0, ROWS as u32))), many_types()].concat();
    let margin = Radius::from_arcsec(3.5).unwrap();
    let store = Store::new(TilingPolicy { rows_per_cell: 20, shallowest_order: 0, margin });
    for half in [0, 100] {
        let half = given.iter().map(|(name, column)| (*name, column.slice(half, 100)));
        store.ingest("stars", sliced(half.collect()));
    }
    let (stars, upload) = (Source::Catalog("stars".into()), Source::Upload(0));
    for (left, right) in [(&stars, &stars), (&upload, &stars), (&stars, &upload)] {
        for (find, arcsec) in [(Find::All, 3.4), (nearest(2), 5.0), (Find::Mutual, 3.4)] {
            let radius = Radius::from_arcsec(arcsec).unwrap();
            let join = Some(Join { right: right.clone(), radius, find, keep: Keep::Left });
            let query = Query { join, columns: vec!["*".into()], ..Query::search(left.clone()) };
            let uploads = Vec::from_iter((left != right).then(|| sliced(given.clone()).into()));
            let batches = read(&store.sky.query(query, uploads, Call::default()).unwrap());
            assert!(!batches.is_empty());
            for (batch, side) in
                batches.iter().flat_map(|batch| [(batch, "left"), (batch, "right")])
            {
                let rows = batch[&format!("{side}_id")].as_primitive::<Int64Type>();
                for (name, column) in &given {
                    let found = &batch[&format!("{side}_{name}")];
                    let expected =
                        take(&cast(column, found.data_type()).unwrap(), rows, None).unwrap();
                    assert_eq!(found, &expected, "{side}_{name} of {find:?}");
                }
            }
        }
    }
}
