//! A piece opens only so many columns, however many small segments of a wide catalog its cell has.

#![cfg(test)]

use std::cell::RefCell;
use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::{ArrayRef, Float64Array, Int64Array, UInt64Array};
use arrow::datatypes::{DataType, Field, Schema};
use skyweave_error::Result;
use skyweave_ledger::Layout;
use skyweave_query::{Binding, Query, Segments, Slice, Source, Task, Unit};
use skyweave_sky::{EVERY_KEY, Position, Radius};
use skyweave_store::{SegmentId, StagingId};

const COLUMNS: usize = 1300;
const SEGMENTS: u32 = 1000;

/// Segments that each have the same one row, and a note of those whose last column has been read.
struct Alike(Vec<ArrayRef>, RefCell<HashSet<SegmentId>>);

impl Alike {
    fn new() -> Self {
        let key = Position::new(1.0, 1.0).unwrap().key();
        let mut columns = vec![Arc::new(Float64Array::from(vec![1.0])) as ArrayRef; COLUMNS];
        columns[0] = Arc::new(Int64Array::from(vec![1]));
        columns.extend([key, 0].map(|word| Arc::new(UInt64Array::from(vec![word])) as ArrayRef));
        Self(columns, RefCell::default())
    }
}

impl Segments for Alike {
    fn read(&self, segment: SegmentId, columns: &[usize]) -> Result<Vec<ArrayRef>> {
        self.1.borrow_mut().extend(columns.contains(&(COLUMNS - 1)).then_some(segment));
        Ok(columns.iter().map(|&column| self.0[column].clone()).collect())
    }

    fn check_wanted(&self) -> Result<()> {
        Ok(())
    }
}

fn slices(count: u32) -> Vec<Slice> {
    let staging = StagingId::fresh();
    let slice = |number| {
        let (segment, (versions, holders)) = (staging.segment(number), Default::default());
        Slice { segment, versions, shown: None, keys: EVERY_KEY, rows: 0..1, holders }
    };
    (0..count).map(slice).collect()
}

/// How many rows the first piece has, how many segments it opened, and what it left.
fn first_piece(query: Query, left: u32, right: u32) -> (u64, usize, Vec<Unit>) {
    let kind = |column| if column == 0 { DataType::Int64 } else { DataType::Float64 };
    let fields =
        Vec::from_iter((0..COLUMNS).map(|at| Field::new(format!("c{at}"), kind(at), true)));
    let schema = Arc::new(Schema::new(fields));
    let layout = Arc::new(Layout { schema, id: 0, ra: 1, dec: 2, margin: Radius::USUAL_MARGIN });
    let layouts = query.sources().map(|_| layout.clone()).collect();
    let (left_since, is_count, pushdown) = Default::default();
    let task = Task::new(Binding { query, layouts, left_since, is_count, pushdown }).unwrap();
    let right: Arc<[Slice]> = slices(right).into();
    let unit =
        |left| Unit { left, right: right.clone(), rivals: [].into(), is_for_unmatched: false };
    let (units, segments) = (Vec::from_iter(slices(left).into_iter().map(unit)), Alike::new());
    let piece = task.answer(&units, &segments).unwrap();
    (piece.rows, segments.1.take().len(), piece.rest)
}

fn pairs_with(column: &str) -> Query {
    let pairs = Query::all_pairs(Source::Upload(0), Source::Upload(1), Radius::USUAL_MARGIN);
    let columns = (1..COLUMNS).map(|at| format!("{column}{at}")).collect();
    Query { columns, ..pairs }
}

#[test]
fn a_search_leaves_the_rest_of_its_segments_for_other_pieces() {
    let (rows, opened, rest) = first_piece(Query::search(Source::Upload(0)), SEGMENTS, 0);
    assert!((1..500).contains(&opened), "{opened}");
    assert_eq!(rows + rest.len() as u64, u64::from(SEGMENTS));
}

#[test]
fn a_match_leaves_the_rest_of_its_right_segments_for_other_pieces() {
    let (rows, opened, rest) = first_piece(pairs_with("right_c"), 1, SEGMENTS);
    assert!((1..500).contains(&opened), "{opened}");
    assert_eq!(rows + rest[0].right.len() as u64, u64::from(SEGMENTS));
}

#[test]
fn left_segments_are_handed_back_if_they_are_too_many_to_gather() {
    let (rows, opened, rest) = first_piece(pairs_with("left_c"), SEGMENTS, 2);
    assert_eq!((rows, opened, rest.len()), (0, 0, SEGMENTS as usize));
}
