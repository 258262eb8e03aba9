//! A piece opens only so many columns, however many small segments of a wide catalog its cell has.

use std::cell::RefCell;
use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Float64Array, Int64Array, UInt64Array};
use arrow::datatypes::{DataType, Field, Float64Type, Int64Type, Schema};
use skyweave_error::Result;
use skyweave_query::{Find, Join, Keep, Query, Segments, Slice, Source, Task, Unit};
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
        Slice {
            numbering: None,
            usage: None,
            merged: None,
            places: None,
            segment,
            versions,
            shown: None,
            near: None,
            keys: EVERY_KEY,
            rows: 0..1,
            holders,
        }
    };
    (0..count).map(slice).collect()
}

fn task_of(query: Query) -> Task {
    let kind = |column| if column == 0 { DataType::Int64 } else { DataType::Float64 };
    let fields =
        Vec::from_iter((0..COLUMNS).map(|at| Field::new(format!("c{at}"), kind(at), true)));
    let schema = Arc::new(Schema::new(fields));
    crate::task_on(schema, query)
}

/// How many rows the first piece has, how many segments it opened, and what it left.
fn first_piece(query: Query, left: u32, right: u32) -> (u64, usize, Vec<Unit>) {
    let task = task_of(query);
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

/// The pairs of a whole answer, and the most segments whose last column one of its pieces read.
fn whole_answer(find: Find, keep: Keep, left_rows: u32) -> (Vec<(i64, Option<i64>)>, usize) {
    let mut query = pairs_with("right_c");
    query.columns = (3..COLUMNS).map(|at| format!("right_c{at}")).collect();
    query.join = query.join.map(|join| Join { find, keep, ..join });
    let (task, mut right) = (task_of(query), slices(SEGMENTS + 1));
    let left = Slice { rows: 0..left_rows, ..right.pop().unwrap() };
    let rivals = Vec::from_iter((find == Find::Mutual).then(|| left.clone())).into();
    let mut units = vec![Unit { left, right: right.into(), rivals, is_for_unmatched: false }];
    let (segments, mut pairs, mut most_opened) = (Line::new(left_rows), Vec::new(), 0);
    while let Some(unit) = units.pop() {
        let piece = task.answer(&[unit], &segments).unwrap();
        most_opened = most_opened.max(segments.opened.take().len());
        for batch in &piece.batches {
            let [left, right] = [0, 1].map(|at| batch.column(at).as_primitive::<Int64Type>());
            let last = batch.columns().last().unwrap().as_primitive::<Float64Type>();
            assert!(right.iter().map(|id| Some(id? as f64)).eq(last));
            pairs.extend(left.values().iter().copied().zip(right));
        }
        units.extend(piece.rest);
    }
    pairs.sort_unstable();
    (pairs, most_opened)
}

/// Stars along a meridian, a 200th of an arcsecond apart, whose id is in all their other columns.
/// Each right segment has one, and the left one, which is the last, has the first few.
struct Line {
    left_rows: u32,
    opened: RefCell<HashSet<SegmentId>>,
}

impl Line {
    fn new(left_rows: u32) -> Self {
        Self { left_rows, opened: RefCell::default() }
    }
}

impl Segments for Line {
    fn read(&self, segment: SegmentId, columns: &[usize]) -> Result<Vec<ArrayRef>> {
        self.opened.borrow_mut().extend(columns.contains(&(COLUMNS - 1)).then_some(segment));
        let dec = |star: u32| 1.0 + f64::from(star) / 720_000.0;
        let key = |star: &u32| Position::new(1.0, dec(*star)).unwrap().key();
        let mut stars = vec![segment.number];
        if segment.number == SEGMENTS {
            stars = (0..self.left_rows).collect();
            stars.sort_by_cached_key(key);
        }
        let stars = || stars.iter().copied();
        let column = |&column: &usize| -> ArrayRef {
            match column {
                0 => Arc::new(Int64Array::from_iter_values(stars().map(i64::from))),
                1 => Arc::new(Float64Array::from_iter_values(stars().map(|_| 1.0))),
                2 => Arc::new(Float64Array::from_iter_values(stars().map(dec))),
                3..COLUMNS => Arc::new(Float64Array::from_iter_values(stars().map(f64::from))),
                COLUMNS => Arc::new(UInt64Array::from_iter_values(stars().map(|of| key(&of)))),
                _ => Arc::new(UInt64Array::from_iter_values(stars().map(u64::from))),
            }
        };
        Ok(columns.iter().map(column).collect())
    }

    fn check_wanted(&self) -> Result<()> {
        Ok(())
    }
}

fn nearest(k: u16) -> Find {
    Find::Nearest(k.try_into().unwrap())
}

#[test]
fn a_nearest_match_opens_only_the_segments_of_its_partners() {
    let (pairs, opened) = whole_answer(nearest(1), Keep::Matched, 1);
    assert_eq!((pairs, opened), (vec![(0, Some(0))], 1));
}

#[test]
fn left_rows_are_left_for_other_pieces_if_their_partners_are_in_too_many_segments() {
    for (find, keep) in [(nearest(1), Keep::Matched), (Find::Mutual, Keep::Left)] {
        let (pairs, opened) = whole_answer(find, keep, 600);
        assert!(opened < 500, "{opened}");
        assert_eq!(pairs, Vec::from_iter((0..600).map(|star| (star, Some(star)))));
    }
}

#[test]
fn so_are_the_neighbours_of_one_row() {
    let (pairs, opened) = whole_answer(nearest(600), Keep::Matched, 2);
    assert!(opened < 500, "{opened}");
    let all = (0..2).flat_map(|left| (0..600).map(move |right| (left, Some(right))));
    assert_eq!(pairs, Vec::from_iter(all));
}
