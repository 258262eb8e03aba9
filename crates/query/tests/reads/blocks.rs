//! A read of chosen blocks gives the answer that a read of whole columns does, and reads far less.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{
    ArrayRef, Float32Array, Float64Array, Int32Array, Int64Array, StringArray, UInt64Array,
};
use arrow::datatypes::{DataType, Field, Schema};
use arrow::util::display::array_value_to_string;
use skyweave_error::Result;
use skyweave_query::{Condition, Find, Join, Keep, Query, Segments, Slice, Source, Task, Unit};
use skyweave_sky::{Angle, EVERY_KEY, Position, Radius, Region};
use skyweave_store::memory::Memory;
use skyweave_store::{
    Epoch, IdSet, Outline, Packing, Reading, Roles, STRIP_ROWS, SegmentId, Selection, StagingId,
    Store, nameless,
};

const COMPRESSED: Packing = Packing::Compressed(Some(Roles { id: 0, ra: 1, dec: 2, key: 8 }));

/// A segment, one of its columns, and which blocks of that, if not all.
type Part = (SegmentId, usize, Option<Selection>);

/// A store that is read as a node reads it, with a count of the values that were read.
struct Counted<'a> {
    store: &'a Store,
    has_blocks: bool,
    values: Cell<usize>,
    in_use: RefCell<HashMap<Part, ArrayRef>>,
    readings: RefCell<Vec<Reading>>,
}

impl Counted<'_> {
    fn column(&self, segment: SegmentId, column: usize, blocks: Option<&Selection>) -> ArrayRef {
        let read = || {
            let array = if let Some(blocks) = blocks {
                self.store.copy_some(segment, &[column], blocks).unwrap().remove(0)
            } else {
                let mut reading = self.store.read(segment, &[column]).unwrap();
                let array = reading.arrays.remove(0);
                self.readings.borrow_mut().push(reading);
                array
            };
            self.values.set(self.values.get() + array.len());
            array
        };
        self.in_use
            .borrow_mut()
            .entry((segment, column, blocks.cloned()))
            .or_insert_with(read)
            .clone()
    }
}

impl Segments for Counted<'_> {
    fn read(&self, segment: SegmentId, columns: &[usize]) -> Result<Vec<ArrayRef>> {
        Ok(columns.iter().map(|&column| self.column(segment, column, None)).collect())
    }

    fn read_some(
        &self,
        segment: SegmentId,
        columns: &[usize],
        blocks: &Selection,
    ) -> Result<Vec<ArrayRef>> {
        if !self.has_blocks {
            return self.read(segment, columns)?.iter().map(|whole| blocks.pick(whole)).collect();
        }
        Ok(columns.iter().map(|&column| self.column(segment, column, Some(blocks))).collect())
    }

    fn outline(&self, segment: SegmentId, column: usize) -> Result<Option<Arc<Outline>>> {
        if self.has_blocks { self.store.outline(segment, column) } else { Ok(None) }
    }

    fn rows_with(&self, segment: SegmentId, column: usize, ids: &IdSet) -> Result<Vec<u32>> {
        Ok(self.store.rows_with(segment, column, ids)?.unwrap())
    }

    fn check_wanted(&self) -> Result<()> {
        Ok(())
    }
}

fn fraction(seed: usize) -> f64 {
    let mixed = (seed as u64 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    ((mixed ^ mixed >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 11) as f64 / (1_u64 << 53) as f64
}

/// Some `stars` of a square of so many degrees, each moved a little by its `seed`.
fn field(
    centre: (f64, f64),
    side_deg: f64,
    stars: impl Iterator<Item = usize>,
    seed: usize,
) -> Vec<(f64, f64)> {
    let place = |star: usize| {
        let offset = |axis| {
            side_deg * (fraction(2 * star + axis) - 0.5) + 1e-4 * fraction(star + seed + axis)
        };
        if centre.1 == 90.0 {
            return (360.0 * fraction(2 * star), 90.0 - offset(1).abs());
        }
        ((centre.0 + offset(0)).rem_euclid(360.0), centre.1 + offset(1))
    };
    stars.map(place).collect()
}

fn object_of(row: usize) -> i64 {
    (fraction(row / 4) * 1e12) as i64
}

/// Stores rows whose ids and times rise with their keys. A few times are null, NaN or minus zero.
/// Each four rows are of one object, and objects are in no order.
fn stored(store: &Store, packing: Packing, places: &[(f64, f64)], name_bytes: usize) -> Slice {
    let key = |&(ra, dec): &(f64, f64)| Position::new(ra, dec).unwrap().key();
    let mut places = Vec::from_iter(places.iter().map(|place| (key(place), *place)));
    places.sort_unstable_by_key(|(key, _)| *key);
    let rows = || 0..places.len();
    let time = |row: usize| match row {
        3000 => None,
        9000 => Some(f64::NAN),
        20_479 => Some(-0.0),
        _ => Some((row as f64 - 20_480.0) / 100.0),
    };
    let columns: Vec<ArrayRef> = vec![
        Arc::new(Int64Array::from_iter_values(rows().map(|row| row as i64 - 5000))),
        Arc::new(Float64Array::from_iter_values(places.iter().map(|(_, place)| place.0))),
        Arc::new(Float64Array::from_iter_values(places.iter().map(|(_, place)| place.1))),
        Arc::new(Float64Array::from_iter(rows().map(time))),
        Arc::new(StringArray::from_iter_values(rows().map(|row| format!("{row:name_bytes$}")))),
        Arc::new(Int64Array::from_iter_values(rows().map(object_of))),
        Arc::new(Int32Array::from_iter_values(rows().map(|row| row as i32 / 10))),
        Arc::new(Float32Array::from_iter_values(rows().map(|row| row as f32 / 10.0))),
        Arc::new(UInt64Array::from_iter_values(places.iter().map(|(key, _)| *key))),
        Arc::new(UInt64Array::from_iter_values(rows().map(|row| row as u64))),
    ];
    let (segment, (versions, holders)) = (StagingId::fresh().segment(0), Default::default());
    store.stage_as(packing, Epoch(1), &[(segment, nameless(columns).unwrap())]).unwrap();
    let rows = 0..places.len() as u32;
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
        rows,
        holders,
    }
}

fn task_of(query: Query) -> Task {
    use DataType::{Float32, Float64, Int32, Int64, Utf8};
    let fields = [
        ("id", Int64),
        ("ra", Float64),
        ("dec", Float64),
        ("mjd", Float64),
        ("name", Utf8),
        ("object", Int64),
        ("level", Int32),
        ("mag", Float32),
    ];
    let schema =
        Arc::new(Schema::new(fields.map(|(name, kind)| Field::new(name, kind, true)).to_vec()));
    crate::task_on(schema, query)
}

fn matching(arcsec: f64, find: Find, keep: Keep, columns: &[&str]) -> Query {
    let join =
        Join { right: Source::Upload(1), radius: Radius::from_arcsec(arcsec).unwrap(), find, keep };
    let columns = columns.iter().map(|name| name.to_string()).collect();
    Query { join: Some(join), columns, ..Query::search(Source::Upload(0)) }
}

fn filtered(query: Query, sql: &str) -> Query {
    Query { conditions: vec![Condition { sql: sql.into(), side: None }], ..query }
}

fn unit(left: &Slice, right: Option<&Slice>, has_rivals: bool) -> Unit {
    let (right, rivals) = (right.into_iter().cloned().collect(), has_rivals.then(|| left.clone()));
    Unit {
        left: left.clone(),
        right,
        rivals: rivals.into_iter().collect(),
        is_for_unmatched: false,
    }
}

#[derive(Default)]
struct Answer {
    rows: Vec<String>,
    values_read: usize,
    pieces: usize,
}

fn answer(store: &Store, has_blocks: bool, task: &Task, unit: &Unit) -> Answer {
    let (mut units, mut answer) = (vec![unit.clone()], Answer::default());
    while let Some(unit) = units.pop() {
        let (values, in_use, readings) = Default::default();
        let segments = Counted { store, has_blocks, values, in_use, readings };
        let piece = task.answer(&[unit], &segments).unwrap();
        segments.readings.take().iter().for_each(|reading| reading.confirm().unwrap());
        for batch in &piece.batches {
            let text =
                |row, column| array_value_to_string(column, row).unwrap().trim().to_owned() + ",";
            let row = |row| batch.columns().iter().map(|column| text(row, column)).collect();
            answer.rows.extend((0..batch.num_rows()).map(row));
        }
        answer.values_read += segments.values.get();
        answer.pieces += 1;
        units.extend(piece.rest);
    }
    answer.rows.sort_unstable();
    answer
}

/// The answer by blocks, which must be that of whole columns, and must have read under half as much.
#[track_caller]
fn checked(store: &Store, query: Query, unit: &Unit) -> Answer {
    let (what, task) = (format!("{query:?}"), task_of(query));
    let [whole, by_blocks] = [false, true].map(|has_blocks| answer(store, has_blocks, &task, unit));
    assert!(
        whole.rows == by_blocks.rows,
        "{} and {} rows: {what}",
        whole.rows.len(),
        by_blocks.rows.len()
    );
    assert!(
        2 * by_blocks.values_read < whole.values_read,
        "{} of {}: {what}",
        by_blocks.values_read,
        whole.values_read
    );
    by_blocks
}

fn store() -> Store {
    Store::on(Arc::new(Memory::default())).unwrap()
}

fn nearest(k: u16) -> Find {
    Find::Nearest(k.try_into().unwrap())
}

#[test]
fn a_small_match_finds_the_same_in_its_near_blocks_at_poles_corners_and_edges() {
    let finds = [Find::All, nearest(1), nearest(3), Find::Mutual].map(|find| (find, Keep::Matched));
    for centre in [(0.0, 0.0), (45.0, 0.0), (90.0, 41.8103), (0.0, 90.0), (123.0, -20.0)] {
        let store = store();
        let right = stored(&store, COMPRESSED, &field(centre, 0.5, 0..150_000, 0), 1);
        let mut places = field(centre, 0.5, 0..12, 7);
        // Some lie across the very edges, and one is far from every block.
        places.extend(field(centre, 0.002, 0..6, 9).into_iter().chain([(200.0, -60.0)]));
        let left = stored(&store, Packing::Quick, &places, 1);
        for (find, keep) in
            finds.into_iter().chain([(nearest(2), Keep::Left), (nearest(1), Keep::Unmatched)])
        {
            for (arcsec, columns) in [(1.0, &["*"][..]), (20.0, &["*"]), (1.0, &[]), (20.0, &[])] {
                let (query, unit) = (
                    matching(arcsec, find, keep, columns),
                    unit(&left, Some(&right), find == Find::Mutual),
                );
                let found = checked(&store, query, &unit).rows.len();
                assert!(found >= if keep == Keep::Unmatched { 1 } else { 12 }, "{found}");
            }
        }
    }
}

#[test]
fn a_small_match_reads_a_strip_of_keys_for_each_row_however_dense_the_field() {
    for count in [100_000, 800_000] {
        let store = store();
        let right = stored(&store, Packing::Quick, &field((10.0, 10.0), 1.0, 0..count, 0), 1);
        let left = stored(&store, Packing::Quick, &field((10.0, 10.0), 1.0, 0..20, 7), 1);
        let query = matching(1.0, Find::All, Keep::Matched, &["right_name"]);
        // Of the other columns, only the rows that are near are read.
        let strips =
            checked(&store, query, &unit(&left, Some(&right), false)).values_read / STRIP_ROWS;
        assert!((20..=45).contains(&strips), "{strips}");
    }
}

#[test]
fn a_trimmed_visit_has_the_same_pairs_as_a_plain_one_on_either_side() {
    let (store, task) = (store(), task_of(matching(2.0, Find::All, Keep::Matched, &["name"])));
    for counts in [[20, 20_000], [20_000, 300], [5000, 5000]] {
        let pairs = |packing| {
            let [left, right] = [0, 1].map(|side| {
                stored(&store, packing, &field((10.0, 10.0), 1.0, 0..counts[side], side), 1)
            });
            answer(&store, true, &task, &unit(&left, Some(&right), false)).rows
        };
        let plain = pairs(Packing::Quick);
        assert!(!plain.is_empty() && pairs(Packing::Trimmed) == plain, "{counts:?}");
    }
}

#[test]
fn many_small_slices_have_the_pairs_together_that_they_have_one_by_one() {
    let store = store();
    let visit = |seed: usize| {
        let stars = 0..[3, 40, 40, 900, 3000][seed % 5];
        let packing = if seed.is_multiple_of(3) { COMPRESSED } else { Packing::Quick };
        let name_bytes = if seed == 14 { 600 } else { 1 };
        let slice = stored(&store, packing, &field((0.0, 0.0), 0.2, stars, seed), name_bytes);
        Slice { rows: u32::from(seed == 7)..slice.rows.end - u32::from(seed == 21), ..slice }
    };
    let (left, visits) = (visit(1), Vec::from_iter((0..30).map(visit)));
    for (left, arcsec) in [(&left, 1.0), (&left, 20.0), (&visits[14], 4.0)] {
        let query =
            filtered(matching(arcsec, Find::All, Keep::Matched, &["name"]), "right_level <> 2");
        let task = task_of(query);
        let alone = |visit| answer(&store, false, &task, &unit(left, Some(visit), false)).rows;
        let mut expected = Vec::from_iter(visits.iter().flat_map(alone));
        expected.sort_unstable();
        let together = Unit { right: visits.clone().into(), ..unit(left, None, false) };
        let found = answer(&store, true, &task, &together);
        assert!(found.rows == expected && expected.len() > 500, "{}", found.rows.len());
        assert_eq!(found.pieces > 1, arcsec == 4.0);
    }
}

#[test]
fn filters_on_ids_and_times_read_only_the_blocks_in_their_ranges() {
    let store = store();
    let all = stored(&store, COMPRESSED, &field((10.0, 10.0), 1.0, 0..60_000, 0), 1);
    let search = |sql, left: &Slice| {
        checked(&store, filtered(Query::search(Source::Upload(0)), sql), &unit(left, None, false))
            .rows
            .len()
    };
    for (sql, count) in [
        ("id = 7", 1),
        ("id = 1000000", 0),
        ("id = -3977 OR id = -3976 OR 54999 = id", 3),
        ("id IN (-5000, 9, 10, 30000, 54999, 55000, 41000)", 6),
        ("id < -3976", 1024),
        ("id <= -3976", 1025),
        ("54000 < id", 999),
        ("id BETWEEN 100 AND 2099 AND name <> ''", 2000),
        ("mjd >= 10 AND mjd < 20", 1000),
        ("mjd < -200 OR id = 30000", 481),
        ("level = 7", 10),
        ("level IN (7, 8, 9, 10, 5000000000)", 40),
        ("level < 102.5", 1030),
        ("level >= 5899.5 AND level < 5000000000", 1000),
        ("mag < 102.45", 1025),
        ("mag >= 5990", 100),
    ] {
        assert_eq!(search(sql, &all), count, "{sql}");
    }
    // Whatever these make of NaN and of minus zero, the blocks must agree.
    assert!(
        ["mjd = 0", "mjd > 390", "mjd >= 0 AND mjd <= 0"].iter().all(|sql| search(sql, &all) > 0)
    );
    let some = Slice { rows: 5010..35_001, ..all };
    assert_eq!(search("id IN (9, 10, 11, 30000, 30001)", &some), 3);
}

#[test]
fn a_region_reads_only_its_blocks_and_its_rivals_may_be_outside() {
    for (ra, dec) in [(0.0, 0.0), (90.0, 41.8103), (0.0, 90.0)] {
        let store = store();
        let [left, right] = [0, 7]
            .map(|seed| stored(&store, COMPRESSED, &field((ra, dec), 0.5, 0..100_000, seed), 1));
        // The field is densest at the pole, where a wider cone would have too many rows to be small.
        let cone = Region::cone(Position::new(ra, dec).unwrap(), Angle::from_arcsec(10.0));
        let strip = Region::rectangle([(ra + 359.9) % 360.0, ra + 0.1], [dec - 0.102, dec - 0.1]);
        for region in [cone, strip].map(|region| Some(region.unwrap())) {
            let search = Query { region: region.clone(), ..Query::search(Source::Upload(0)) };
            let found = checked(&store, search, &unit(&left, None, false)).rows.len();
            assert!(found > 0 || dec == 90.0);
            if found > 0 {
                let mutual = Query { region, ..matching(5.0, Find::Mutual, Keep::Left, &[]) };
                assert_eq!(
                    checked(&store, mutual, &unit(&left, Some(&right), true)).rows.len(),
                    found
                );
            }
        }
    }
}

#[test]
fn a_self_match_of_a_few_rows_has_each_pair_once() {
    let store = store();
    let all = stored(&store, COMPRESSED, &field((10.0, 10.0), 0.3, 0..80_000, 0), 1);
    for find in [Find::All, nearest(2)] {
        let mut query =
            filtered(matching(8.0, find, Keep::Matched, &[]), "left_id BETWEEN 1000 AND 1200");
        query.join = query.join.map(|join| Join { right: Source::Upload(0), ..join });
        assert!(checked(&store, query, &unit(&all, Some(&all), false)).rows.len() > 200);
    }
}

#[test]
fn a_look_up_of_ids_in_no_order_reads_only_their_rows() {
    let store = store();
    let all = stored(&store, COMPRESSED, &field((10.0, 10.0), 1.0, 0..60_000, 0), 1);
    for rows in [&[5000][..], &[0, 59_999], &[7, 2000, 3000, 40_000, 50_000, 59_000]] {
        let objects = Vec::from_iter(rows.iter().map(|&row| object_of(row).to_string())).join(",");
        let query =
            filtered(Query::search(Source::Upload(0)), &format!("object IN ({objects}, -1)"));
        let found = checked(&store, query, &unit(&all, None, false));
        assert_eq!(found.rows.len(), 4 * rows.len());
        assert!(found.values_read <= 9 * 4 * rows.len(), "{}", found.values_read);
    }
}

#[test]
fn a_filter_that_blocks_cannot_judge_keeps_them_all() {
    let store = store();
    let all = stored(&store, COMPRESSED, &field((10.0, 10.0), 1.0, 0..30_000, 0), 1);
    for (sql, count) in [
        ("id = 7 OR name = '29000'", 2),
        ("id NOT IN (1, 2, 3, 4, 5)", 29_995),
        ("NOT (id < 0)", 25_000),
        ("id <> 7", 29_999),
        ("mjd IS NULL", 2),
        ("id + 5000 = 7", 1),
    ] {
        let task = task_of(filtered(Query::search(Source::Upload(0)), sql));
        assert_eq!(
            answer(&store, true, &task, &unit(&all, None, false)).rows.len(),
            count,
            "{sql}"
        );
    }
}

#[test]
fn what_does_not_fit_in_a_piece_is_handed_back_by_its_rows_in_the_segment() {
    let store = store();
    let places = field((10.0, 10.0), 0.2, 0..40_000, 0);
    let [left, right] = [1500, 1].map(|bytes| stored(&store, COMPRESSED, &places, bytes));
    let apart = "left_id BETWEEN 0 AND 2000 OR left_id BETWEEN 20000 AND 23000";
    for find in [Find::All, nearest(4)] {
        let query = filtered(matching(5.0, find, Keep::Matched, &["left_name"]), apart);
        let task = task_of(query);
        let [whole, by_blocks] = [false, true]
            .map(|has_blocks| answer(&store, has_blocks, &task, &unit(&left, Some(&right), false)));
        assert!(by_blocks.pieces > 1 && whole.rows == by_blocks.rows, "{}", by_blocks.pieces);
    }
    // Here the right rows are the fewer, and so they are the ones that are handed back.
    let apart = "right_id BETWEEN 0 AND 2000 OR right_id BETWEEN 20000 AND 23000";
    let task = task_of(filtered(matching(5.0, Find::All, Keep::Matched, &["right_name"]), apart));
    let [whole, by_blocks] = [false, true]
        .map(|has_blocks| answer(&store, has_blocks, &task, &unit(&right, Some(&left), false)));
    assert!(by_blocks.pieces > 1 && whole.rows == by_blocks.rows, "{}", by_blocks.pieces);
}
