//! Rows to match, and fields of them where matching is hardest.

use std::sync::Arc;

use arrow::array::{ArrayRef, Float64Array, Int64Array, RecordBatch, StringArray, UInt64Array};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use skyweave_client::{Position, Table};
use skyweave_reference::Id;

use crate::places::{position, step, walk};

#[derive(Clone, Debug)]
pub(crate) struct Star {
    pub(crate) id: Id,
    /// Its place in its catalog, which tells apart rows that have one id.
    pub(crate) serial: i64,
    pub(crate) position: Position,
}

impl Star {
    pub(crate) fn mag(&self) -> Option<i64> {
        (self.serial % 11 != 10).then_some(self.serial % 7)
    }
}

/// Stars whose ids are their serial numbers.
pub(crate) fn numbered(positions: impl IntoIterator<Item = Position>) -> Vec<Star> {
    let star = |(serial, position): (i64, _)| Star { id: serial.into(), serial, position };
    (0..).zip(positions).map(star).collect()
}

/// `count` distinct positions that fill a disc evenly, from its centre outwards.
pub(crate) fn disc(centre: Position, arcsec: f64, count: u32) -> impl Iterator<Item = Position> {
    const GOLDEN_ANGLE: f64 = 2.399_963_229_728_653;
    let place =
        move |n: f64| walk(centre, arcsec * (n / f64::from(count)).sqrt(), n * GOLDEN_ANGLE);
    (0..count).map(f64::from).map(place)
}

/// The columns `id`, `ra`, `dec`, `serial` and `mag`.
pub(crate) fn columns(stars: &[Star]) -> Vec<(&'static str, ArrayRef)> {
    let ids = || stars.iter().map(|star| star.id.to_string());
    let ids: ArrayRef = match stars[0].id {
        Id::Text(_) => Arc::new(StringArray::from_iter_values(ids().map(|id| id.replace('"', "")))),
        Id::Integer(id) if id > i64::MAX.into() => {
            Arc::new(UInt64Array::from_iter_values(ids().map(|id| id.parse().unwrap())))
        }
        Id::Integer(_) => {
            Arc::new(Int64Array::from_iter_values(ids().map(|id| id.parse().unwrap())))
        }
    };
    let degrees = |of: fn(Position) -> f64| {
        Arc::new(Float64Array::from_iter_values(stars.iter().map(|star| of(star.position))))
    };
    vec![
        ("id", ids),
        ("ra", degrees(Position::ra_deg)),
        ("dec", degrees(Position::dec_deg)),
        ("serial", Arc::new(Int64Array::from_iter_values(stars.iter().map(|star| star.serial)))),
        ("mag", Arc::new(stars.iter().map(Star::mag).collect::<Int64Array>())),
    ]
}

/// A table whose batches are slices of the columns, so that most start at an offset.
pub(crate) fn sliced(columns: Vec<(&str, ArrayRef)>) -> Table {
    let whole = RecordBatch::try_from_iter(columns).unwrap();
    let (rows, each) = (whole.num_rows(), whole.num_rows().div_ceil(5));
    let slices = (0..rows).step_by(each).map(|start| whole.slice(start, each.min(rows - start)));
    Table::from_batches(whole.schema(), slices.collect())
}

pub(crate) fn table(stars: &[Star]) -> Table {
    sliced(columns(stars))
}

/// Two catalogs. Each star is a step from an earlier one or from an awkward place, so that there
/// are piles, ties, and pairs at the very edge of the radius, with empty cells all around them.
pub(crate) fn field(radius_arcsec: f64) -> impl Strategy<Value = [Vec<Star>; 2]> {
    let kinds: &[fn(u8) -> Id] = &[
        |number| (i64::from(number) - 100).into(),
        |number| i64::from(number % 4).into(),
        |number| (u64::MAX - u64::from(number)).into(),
        |number| format!("{}{}", ["J", "é", ""][usize::from(number % 3)], number / 4).into(),
    ];
    let steps = vec((any::<Index>(), step(), any::<u8>()), 6..120);
    (vec(position(), 1..5), steps, [select(kinds), select(kinds)]).prop_map(
        move |(mut places, steps, kinds)| {
            let mut catalogs = [Vec::new(), Vec::new()];
            for (serial, (from, (share, bearing), number)) in steps.into_iter().enumerate() {
                let from = *from.get(&places);
                let position =
                    if share == 0.0 { from } else { walk(from, share * radius_arcsec, bearing) };
                places.push(position);
                let id = kinds[serial % 2](number);
                catalogs[serial % 2].push(Star { id, serial: serial as i64 / 2, position });
            }
            catalogs
        },
    )
}
