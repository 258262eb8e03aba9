//! Columns in blocks: every value comes back, a read touches only its blocks, and framing is small.

use arrow::array::*;
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, Int32Type, TimeUnit};
use skyweave_store::memory::Memory;
use skyweave_store::{
    BLOCK_ROWS, IdSet, Outline, Packing, Roles, STRIP_ROWS, Selection, batch_bytes, nameless,
    pick_blocks,
};

use crate::*;

/// No column has a role.
const ROLES: Roles = Roles { id: usize::MAX, ra: usize::MAX, dec: usize::MAX, key: usize::MAX };
const COMPRESSED: Packing = Packing::Compressed(Some(ROLES));
const PACKINGS: [Packing; 3] = [Packing::Quick, Packing::Trimmed, COMPRESSED];

fn noise(row: usize) -> u64 {
    let mixed = (row as u64 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (mixed ^ mixed >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9) ^ mixed >> 32
}

/// A column for each way in which one can be stored, and each again with some nulls and with only nulls.
fn awkward_columns(count: usize) -> Vec<ArrayRef> {
    let rows = || (0..count).map(noise);
    let odd = [f64::NAN, -f64::NAN, -0.0, 0.0, f64::INFINITY, f64::MIN, 5e-324, 0.1 + 0.2, 1e22];
    let decimal = |it: u64| (it % 20_000) as f64 / 100.0 - 100.0;
    let mostly_decimal = |it: u64| *odd.get((it >> 40) as usize % 200).unwrap_or(&decimal(it));
    let small: ArrayRef = Arc::new(Int64Array::from_iter_values(rows().map(|it| it as i8 as i64)));
    let decimals: ArrayRef = Arc::new(Float64Array::from_iter_values(rows().map(mostly_decimal)));
    let text = rows().map(|it| "é*".repeat(it as usize % 4) + &(it % 50).to_string());
    let text: ArrayRef = Arc::new(StringArray::from_iter_values(text));
    let lists = rows().map(|it| Some((0..it % 4).map(move |item| (item > 0).then_some(it as i32))));
    let mut columns: Vec<ArrayRef> = vec![
        Arc::new(UInt64Array::from_iter_values(rows())),
        Arc::new(UInt64Array::from_iter_values((0..count as u64).map(|row| u64::MAX / 9000 * row))),
        Arc::new(Int64Array::from_iter_values((0..count as i64).map(|row| (row - 500) << 35))),
        Arc::new(Int64Array::from_iter_values(
            rows().map(|it| [i64::MIN, i64::MAX][it as usize % 2]),
        )),
        Arc::new(Float64Array::from_iter_values(rows().map(f64::from_bits))),
        Arc::new(Float32Array::from_iter_values(rows().map(|it| f32::from_bits(it as u32)))),
        Arc::new(Float64Array::from_value(f64::NAN, count)),
        Arc::new(BooleanArray::from_iter(rows().map(|it| Some(it % 3 == 0)))),
        Arc::new(StringArray::from_iter_values(rows().map(|_| ""))),
        Arc::new(ListArray::from_iter_primitive::<Int32Type, _, _>(lists)),
        Arc::new(StructArray::from(vec![(
            Arc::new(Field::new("a", DataType::Utf8, true)),
            text.clone(),
        )])),
        cast(&decimals, &DataType::Float32).unwrap(),
        cast(&decimals, &DataType::Float16).unwrap(),
    ];
    use DataType as T;
    let zoned = T::Timestamp(TimeUnit::Microsecond, Some("+02:00".into()));
    let of_small = [T::Int8, T::Int16, T::Int32, T::UInt8, T::UInt16, T::UInt32, T::Date32, zoned];
    let wide = [T::Decimal64(12, 2), T::Decimal128(20, 3)];
    columns.extend(of_small.iter().chain(&wide).map(|kind| cast(&small, kind).unwrap()));
    let dictionary = T::Dictionary(T::Int32.into(), T::Utf8.into());
    let of_text = [T::LargeUtf8, T::Binary, T::Utf8View, dictionary];
    columns.extend(of_text.iter().map(|kind| cast(&text, kind).unwrap()));
    columns.extend([small, decimals, text]);
    let hidden = BooleanArray::from_iter(rows().map(|it| Some(it % 7 == 0)));
    let with_nulls = |column: &ArrayRef| {
        let some = arrow::compute::nullif(column, &hidden).unwrap();
        [column.clone(), some, new_null_array(column.data_type(), count)]
    };
    columns.iter().flat_map(with_nulls).chain([Arc::new(NullArray::new(count)) as _]).collect()
}

fn staged(packing: Packing, columns: &[ArrayRef]) -> (Real, PathBuf) {
    let real = Real::new();
    real.store
        .stage_as(packing, Epoch(1), &[(id(0), nameless(columns.to_vec()).unwrap())])
        .unwrap();
    let is_pack = |file: &PathBuf| file.extension().is_some_and(|it| it == "pack");
    let pack = real.files().into_iter().find(is_pack).unwrap();
    (real, pack)
}

#[test]
fn every_value_of_every_type_comes_back_whole_by_blocks_and_by_rows() {
    for count in [0, 1, 7, 17, BLOCK_ROWS - 1, BLOCK_ROWS, BLOCK_ROWS + 1, 4 * BLOCK_ROWS + 77] {
        let columns =
            Vec::from_iter(awkward_columns(count + 3).iter().map(|it| it.slice(3, count)));
        let last = (count.max(1) - 1) as u32 / BLOCK_ROWS as u32;
        for packing in PACKINGS {
            let (real, _) = staged(packing, &columns);
            let store = real.reopen();
            for (at, column) in columns.iter().enumerate() {
                let what = format!("{count} rows of column {at}, {packing:?}");
                assert_eq!(&store.copy(id(0), Some(&[at])).unwrap()[0], column, "{what}");
                let reading = store.read(id(0), &[at]).unwrap();
                assert_eq!((&reading.arrays[0], reading.confirm()), (column, Ok(())), "{what}");
                for blocks in [vec![], vec![last], Vec::from_iter((0..=last).step_by(2))] {
                    let found = store.copy_blocks(id(0), &[at], &blocks).unwrap();
                    assert_eq!(&found[0], &pick_blocks(column, &blocks).unwrap(), "{what}");
                }
                for one_in in [1, 3, 11, 300, u64::MAX] {
                    let is_picked = |row: usize| {
                        noise(row + at).is_multiple_of(one_in) || one_in == 300 && row + 1 == count
                    };
                    let rows = (0..count as u32).filter(|&row| is_picked(row as usize));
                    let rows = Selection::Rows(rows.collect());
                    let found = store.copy_some(id(0), &[at], &rows).unwrap();
                    assert_eq!(&found[0], &rows.pick(column).unwrap(), "{what}, one in {one_in}");
                }
                let strips = Selection::Strips(
                    (0..count.div_ceil(STRIP_ROWS) as u32).filter(|it| it % 3 != 1).collect(),
                );
                let found = store.copy_some(id(0), &[at], &strips).unwrap();
                assert_eq!(&found[0], &strips.pick(column).unwrap());
                let past_the_end = Selection::Rows([count as u32].into());
                assert!(store.copy_some(id(0), &[at], &past_the_end).is_err(), "{what}");
                let outline = Outline::of(column).filter(|_| count > BLOCK_ROWS).map(Arc::new);
                assert_eq!(store.outline(id(0), at).unwrap(), outline, "{what}");
            }
        }
    }
}

#[test]
fn trimming_keeps_only_the_bits_that_a_visit_uses() {
    let rows = || 0..10 * BLOCK_ROWS;
    let degrees = |row| 200.0 + (noise(row) >> 11) as f64 / (1_u64 << 53) as f64;
    let columns: [ArrayRef; 3] = [
        Arc::new(Int64Array::from_iter_values(
            rows().map(|row| 1 << 50 | noise(row) as i64 >> 48 & 0xffff),
        )),
        Arc::new(Float64Array::from_iter_values(rows().map(degrees))),
        Arc::new(UInt64Array::from_iter_values(
            rows().map(|row| (row as u64) << 30 | noise(row) >> 34),
        )),
    ];
    let bytes_for_a_row = |packing| {
        let (_real, pack) = staged(packing, &columns);
        fs::metadata(pack).unwrap().len() as usize / rows().len()
    };
    assert_eq!([Packing::Quick, Packing::Trimmed].map(bytes_for_a_row), [24, 11]);
}

#[test]
fn the_same_values_make_the_same_bytes_wherever_they_lie_in_memory() {
    let sliced = Vec::from_iter(awkward_columns(3005).iter().map(|it| it.slice(5, 3000)));
    let is_simple =
        |it: &ArrayRef| it.data_type().is_primitive() || it.data_type() == &DataType::Utf8;
    let pack_and_copy = |column: &ArrayRef| {
        let (disk, rows) = (Memory::default(), nameless(vec![column.clone()]).unwrap());
        let store = Store::on(Arc::new(disk.clone())).unwrap();
        store.stage_as(COMPRESSED, Epoch(1), &[(id(0), rows)]).unwrap();
        let pack = disk.state().files.last().unwrap().bytes.clone();
        (pack, store.copy(id(0), None).unwrap().remove(0))
    };
    for column in sliced.into_iter().filter(is_simple) {
        let (pack, copy) = pack_and_copy(&column);
        let what = format!("{} with {} nulls", column.data_type(), column.null_count());
        assert!(pack == pack_and_copy(&copy).0, "{what}");
    }
}

#[test]
fn a_flipped_byte_fails_the_reads_of_its_own_block_and_is_then_mended() {
    let rows = || (0..3 * BLOCK_ROWS).map(noise);
    let columns: [ArrayRef; 2] = [
        Arc::new(Int16Array::from_iter(rows().map(|it| (it % 9 > 0).then_some(it as i16 % 40)))),
        Arc::new(StringArray::from_iter_values(rows().map(|it| ["", "a"][it as usize % 2]))),
    ];
    for (packing, column) in PACKINGS.iter().flat_map(|it| columns.iter().map(move |of| (*it, of)))
    {
        let (real, pack) = staged(packing, std::slice::from_ref(column));
        let (whole, file) = (fs::read(&pack).unwrap(), writable(&pack));
        let (disk, rows) = (Memory::default(), nameless(vec![column.clone()]).unwrap());
        let open = || Store::on(Arc::new(disk.clone())).unwrap();
        open().stage_as(packing, Epoch(1), &[(id(0), rows)]).unwrap();
        let flip = |place: usize| {
            Arc::make_mut(&mut disk.state().files.last_mut().unwrap().bytes)[place] ^= 16;
        };
        let mut spared_two = 0;
        for place in 0..whole.len() {
            flip(place);
            // A store that has met damage checks the whole column before it uses that copy again.
            let is_sound = |&block: &u32| {
                let store = open();
                let found = store.copy_blocks(id(0), &[0], &[block]);
                assert_eq!(store.lacks(&[id(0)]).is_empty(), found.is_ok(), "byte {place}");
                found.map(|it| assert_eq!(&it[0], &pick_blocks(column, &[block]).unwrap())).is_ok()
            };
            spared_two += usize::from((0..3).filter(is_sound).count() == 2);
            let rows = Selection::Rows([3, 1500, 3000].into());
            if let Ok(found) = open().copy_some(id(0), &[0], &rows) {
                assert_eq!(&found[0], &rows.pick(column).unwrap(), "byte {place}");
            }
            assert!(open().check(id(0), None).is_err(), "byte {place}");
            flip(place);
        }
        assert!(spared_two >= whole.len() - 150, "{spared_two} of {}", whole.len());

        file.write_all_at(&[!whole[40]], 40).unwrap();
        let store = real.reopen();
        scrub_all(&store);
        assert_eq!(store.lacks(&[id(0)]), [id(0)]);
        store
            .stage_as(packing, Epoch(1), &[(id(0), nameless(vec![column.clone()]).unwrap())])
            .unwrap();
        sweep(&store, 2, [0]);
        assert!(!pack.exists());
        assert_eq!(&store.copy_blocks(id(0), &[0], &[0, 1, 2]).unwrap()[0], column);
    }
}

#[test]
fn a_block_in_the_place_of_another_is_damage() {
    let column = Arc::new(UInt64Array::from_iter_values((0..3 * BLOCK_ROWS).map(noise)));
    let (real, pack) = staged(Packing::Quick, &[column]);
    let first = &fs::read(&pack).unwrap()[..8 * BLOCK_ROWS];
    writable(&pack).write_all_at(first, first.len() as u64).unwrap();
    assert!(real.store.copy_blocks(id(0), &[0], &[0, 2]).is_ok());
    assert!(real.store.copy_blocks(id(0), &[0], &[1]).is_err());
}

#[test]
fn a_strip_is_damage_in_another_place_or_column_even_with_its_checksum() {
    const ROWS: usize = 2 * BLOCK_ROWS;
    let column = |first| Arc::new(UInt64Array::from_iter_values((first..first + ROWS).map(noise)));
    let (real, pack) = staged(Packing::Quick, &[column(0)]);
    let (_kept, other) = staged(Packing::Quick, &[column(ROWS)]);
    for (source, from, to) in [(&pack, 0, 1), (&other, 3, 3)] {
        let bytes = fs::read(source).unwrap();
        for (start, width) in [(0, 8 * STRIP_ROWS), (8 * ROWS, 4)] {
            let moved = &bytes[start + from * width..][..width];
            writable(&pack).write_all_at(moved, (start + to * width) as u64).unwrap();
        }
    }
    let is_sound =
        |strip| real.reopen().copy_some(id(0), &[0], &Selection::Strips([strip].into())).is_ok();
    assert_eq!([0, 1, 2, 3, 4].map(is_sound), [true, false, true, false, true]);
}

#[test]
fn a_few_rows_of_many_columns_take_little_more_than_their_values() {
    for (count, width) in [(7, 1000), (55, 110)] {
        let column = |at: usize| -> ArrayRef {
            let rows = (0..count).map(|row| noise(at * count + row));
            match at % 10 {
                0 => Arc::new(StringArray::from_iter_values(rows.map(|it| it.to_string()))),
                _ => Arc::new(Float64Array::from_iter_values(rows.map(f64::from_bits))),
            }
        };
        let columns = Vec::from_iter((0..width).map(column));
        let values_bytes = batch_bytes(&nameless(columns.clone()).unwrap());
        for packing in PACKINGS {
            let stored_bytes = staged(packing, &columns).0.store.usage().stored_bytes as usize;
            assert!(stored_bytes < values_bytes + 16 * width, "{stored_bytes} for {values_bytes}");
        }
    }
}

#[test]
fn decimals_are_compressed_and_what_a_copy_takes_is_still_known() {
    let magnitudes = (0..10_000).map(|row| (noise(row) % 20_000) as f64 / 1000.0);
    let (real, _) = staged(COMPRESSED, &[Arc::new(Float64Array::from_iter_values(magnitudes))]);
    assert!(real.store.usage().stored_bytes < 21_000);
    assert_eq!(real.store.bytes_of(id(0), None), Ok(80_000));
    assert_eq!(real.store.read(id(0), &[0]).unwrap().are_copies, [true]);
}

#[test]
fn ids_keys_and_positions_stay_in_place_however_well_they_would_compress() {
    let keys = UInt64Array::from_iter_values((0..5000).map(|row| (1 << 60) + 3 * row));
    let degrees = Float64Array::from_iter_values((0..5000).map(|row| f64::from(row) / 100.0));
    let [keys, degrees]: [ArrayRef; 2] = [Arc::new(keys), Arc::new(degrees)];
    let columns = [&keys, &degrees, &degrees, &degrees, &keys, &keys].map(Clone::clone);
    let (real, _) =
        staged(Packing::Compressed(Some(Roles { id: 0, ra: 1, dec: 3, key: 4 })), &columns);
    let are_copies = real.store.read(id(0), &[0, 1, 2, 3, 4, 5]).unwrap().are_copies;
    assert_eq!(are_copies, [false, false, true, false, false, true]);
}

#[test]
fn ids_that_are_text_or_unsigned_have_a_table_too() {
    let unsigned: ArrayRef = Arc::new(UInt64Array::from_iter_values((0..9000).map(noise)));
    for column in [cast(&unsigned, &DataType::Utf8).unwrap(), unsigned] {
        let (real, _) = staged(
            Packing::Compressed(Some(Roles { id: 0, ..ROLES })),
            std::slice::from_ref(&column),
        );
        let ids = IdSet::of(&column.slice(3 * BLOCK_ROWS - 1, 2)).unwrap();
        assert_eq!(real.store.rows_with(id(0), 0, &ids), Ok(Some(vec![3071, 3072])));
    }
}

#[test]
fn ids_in_no_order_are_found_by_a_table_that_damage_cannot_make_miss_one() {
    let ids =
        (0..6 * BLOCK_ROWS - 9).map(|row| (row % 50 > 0).then(|| noise(row % 5000) as i64 >> 40));
    let column: ArrayRef = Arc::new(Int64Array::from_iter(ids));
    let (disk, rows) = (Memory::default(), nameless(vec![column.clone()]).unwrap());
    let open = || Store::on(Arc::new(disk.clone())).unwrap();
    let store = open();
    store.stage_as(COMPRESSED, Epoch(1), &[(id(0), rows)]).unwrap();
    let id_of = |row: usize| IdSet::of(&column.slice(row, 1)).unwrap();
    for row in (0..column.len()).filter(|&row| row % 7 == 0 && column.is_valid(row)) {
        let found = store.rows_with(id(0), 0, &id_of(row)).unwrap().unwrap();
        assert!(found.contains(&(row as u32)), "row {row}");
        assert_eq!(found, id_of(row).rows_in(&column));
    }
    let absent = IdSet::of(&Int64Array::from(vec![1 << 40, 1 << 41])).unwrap();
    assert_eq!(store.rows_with(id(0), 0, &absent), Ok(Some(vec![])));

    let flip = |place: usize| {
        Arc::make_mut(&mut disk.state().files.last_mut().unwrap().bytes)[place] ^= 1;
    };
    let (bytes, mut refused) = (store.usage().stored_bytes as usize, 0);
    // The first half is mostly blocks, and the second mostly the table.
    for place in bytes / 2..bytes {
        flip(place);
        let found = open().rows_with(id(0), 0, &id_of(2001));
        refused += usize::from(found.map(|found| assert_eq!(found, Some(vec![2001]))).is_err());
        flip(place);
    }
    assert!((100..1000).contains(&refused), "{refused}");
}

/// Release 9d90355 wrote the fixture, from 40 stars at one position with the ids 0 to 39.
#[test]
fn a_pack_of_the_format_before_is_read_and_then_rewritten() {
    let (real, fixtures) = (Real::new(), PathBuf::from("tests/format_3"));
    let name = fixtures.read_dir().unwrap().next().unwrap().unwrap().file_name();
    let old = real.folder.path().join(&name);
    fs::copy(fixtures.join(&name), &old).unwrap();
    let mut parts = name.to_str().unwrap().split('-');
    let staging: StagingId = parts.next().unwrap().parse().unwrap();
    let segment = staging.segment(parts.next().unwrap().parse().unwrap());

    let store = real.reopen();
    let columns = store.copy(segment, None).unwrap();
    let names =
        StringArray::from_iter((0..40).map(|id| (id % 3 > 0).then(|| format!("star {id}"))));
    assert_eq!(columns[0].as_ref(), &Int64Array::from_iter_values(0..40));
    assert_eq!(columns[3].as_ref(), &names);
    assert_eq!(store.copy_blocks(segment, &[0, 1, 2, 3], &[0]).unwrap(), columns[..4]);
    assert!(store.sweep(Epoch(u64::MAX), &[segment].into()).unwrap() > 0);
    assert!(!old.exists());
    assert_eq!(real.reopen().copy(segment, None).unwrap(), columns);
    let files = real.files();
    store.sweep(Epoch(u64::MAX), &[segment].into()).unwrap();
    assert_eq!(real.files(), files);
}
