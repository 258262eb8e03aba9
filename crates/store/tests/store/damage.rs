//! Reads, scrubs and the list of what is lacking, when files are damaged.

use crate::*;

#[test]
fn a_sound_copy_never_vouches_for_a_reading_of_a_damaged_one() {
    for spoiled in 0..2 {
        let real = Real::new();
        let first = real.pack(1, [0]);
        let old = real.store.read(id(0), &[0]).unwrap();
        let second = real.pack(2, [0]);
        let new = real.store.read(id(0), &[0]).unwrap();
        spoil(&[first, second][spoiled], 0);
        for (index, reading) in [old, new].iter().enumerate() {
            assert_eq!(reading.confirm().is_ok(), index != spoiled);
        }
        let again = real.store.read(id(0), &[0]).unwrap();
        assert_eq!((&again.arrays[0], again.confirm()), (rows(0).column(0), Ok(())));
        assert_eq!(real.store.lacks(&[id(0)]), []);
    }
}

#[test]
fn a_reading_is_judged_by_its_own_bytes_after_its_pack_is_rewritten() {
    let real = Real::new();
    let pack = real.pack(1, 0..3);
    let [sound, spoiled] = [0, 1].map(|number| real.store.read(id(number), &[0]).unwrap());
    let (old_file, bytes) = (writable(&pack), fs::read(&pack).unwrap());
    assert!(sweep(&real.store, 2, 0..2) > 0);
    let place = bytes.windows(8).position(|bytes| bytes == first_value(1).to_le_bytes()).unwrap();
    old_file.write_all_at(&[0xff], place as u64).unwrap();
    assert_eq!([sound.confirm().is_ok(), spoiled.confirm().is_ok()], [true, false]);
    assert_eq!(readable(&real.store, 0..3), [0, 1]);
}

#[test]
fn numbers_that_rot_after_they_were_read_are_not_copied() {
    let real = Real::new();
    let pack = real.pack(1, [0]);
    assert_eq!(readable(&real.store, [0]), [0]);
    let written = pack.metadata().unwrap().modified().unwrap();
    spoil(&pack, 0);
    writable(&pack).set_modified(written).unwrap();
    assert!(real.store.copy(id(0), None).is_err());
}

#[test]
fn a_reading_of_a_pack_that_is_then_cut_short_fails() {
    let real = Real::new();
    let pack = real.pack(1, 0..9);
    let reading = real.store.read(id(8), &[0]).unwrap();
    writable(&pack).set_len(10).unwrap();
    assert!(reading.confirm().is_err());
}

#[test]
fn numbers_whose_pack_is_cut_short_can_still_be_read_and_are_then_lacking() {
    let real = Real::new();
    let pack = real.pack(1, 0..9);
    let reading = real.store.read(id(8), &[0]).unwrap();
    writable(&pack).set_len(10).unwrap();
    assert_ne!(&reading.arrays[0], rows(8).column(0));
    assert!(reading.confirm().is_err());
    assert_eq!(real.store.lacks(&[id(8)]), [id(8)]);
}

/// The kernel treats a bad sector in a mapping just as it does the end of a file that has shrunk.
#[test]
fn a_read_error_that_passes_fails_its_reading_and_spares_the_next() {
    let real = Real::new();
    let pack = real.pack(1, 0..9);
    let (bytes, written) = (fs::read(&pack).unwrap(), pack.metadata().unwrap().modified().unwrap());
    let reading = real.store.read(id(8), &[0]).unwrap();
    writable(&pack).set_len(0).unwrap();
    assert_ne!(&reading.arrays[0], rows(8).column(0));
    writable(&pack).write_all_at(&bytes, 0).unwrap();
    writable(&pack).set_modified(written).unwrap();

    assert!(reading.confirm().unwrap_err().to_string().contains("the disk could not read it"));
    assert_eq!(real.store.lacks(&[id(7), id(8)]), [id(8)]);
    assert_eq!(readable(&real.store, 0..9), Vec::from_iter(0..9));
    scrub_all(&real.store);
    assert_eq!(real.store.lacks(&[id(8)]), []);
}

#[test]
fn text_that_has_been_read_is_not_touched_by_later_damage() {
    let real = Real::new();
    let pack = real.pack(1, [0]);
    let reading = real.store.read(id(0), &[1]).unwrap();
    writable(&pack).write_all_at(&vec![0x7f; pack.metadata().unwrap().len() as usize], 0).unwrap();
    assert_eq!(&reading.arrays[0], rows(0).column(1));
    assert!(real.store.read(id(0), &[1]).is_err());
}

#[test]
fn a_damaged_segment_is_lacking_until_it_is_staged_again_and_spares_its_other_columns() {
    let real = Real::new();
    spoil(&real.pack(1, 0..2), 1);
    assert_eq!(real.store.lacks(&[id(0), id(1)]), []);
    assert!(real.store.check(id(1), None).is_err());
    assert_eq!(real.store.lacks(&[id(0), id(1)]), [id(1)]);
    assert_eq!(real.store.copy(id(1), Some(&[1])).unwrap(), rows(1).columns()[1..]);
    real.pack(1, [1]);
    assert_eq!(real.store.lacks(&[id(0), id(1)]), []);
}

#[test]
fn what_is_absent_deleted_or_cut_short_is_lacking() {
    let real = Real::new();
    let [_, deleted, cut] = [[0, 2], [3, 4], [100, 101]].map(|numbers| real.pack(1, numbers));
    let all: Vec<_> = ids([0, 1, 2, 3, 100]);
    assert_eq!(real.store.lacks(&all), [id(1)]);
    fs::remove_file(deleted).unwrap();
    writable(&cut).set_len(100).unwrap();
    for store in [&real.store, &real.reopen()] {
        assert_eq!(store.lacks(&all), [id(1), id(3), id(100)]);
    }
}

#[test]
fn a_scrub_finds_any_flipped_byte_and_forgets_one_that_is_mended() {
    let real = Real::new();
    let pack = real.pack(1, [0]);
    let (whole, file) = (fs::read(&pack).unwrap(), writable(&pack));
    for place in (0..whole.len()).filter(|place| place % 499 == 0 || place + 50 > whole.len()) {
        for (byte, lacking) in [(whole[place] ^ 4, 1), (whole[place], 0)] {
            file.write_all_at(&[byte], place as u64).unwrap();
            scrub_all(&real.store);
            assert_eq!(real.store.lacks(&[id(0)]).len(), lacking, "byte {place}");
        }
    }
}

#[test]
fn a_scrub_goes_in_steps_and_counts_down_what_was_there_at_opening() {
    let real = Real::new();
    let values: ArrayRef = Arc::new(Int64Array::from_iter_values(0..150_000));
    let wide = RecordBatch::try_from_iter(vec![("value", values); 10]).unwrap();
    real.store.stage(Epoch(1), &[(id(0), wide)]).unwrap();
    let stored_bytes = real.store.usage().stored_bytes;
    assert_eq!(real.store.usage().unchecked_bytes, 0);
    let store = real.reopen();
    stage(&store, 1, [100]).unwrap();
    let step_bytes = store.scrub();
    assert!((1..6 << 20).contains(&step_bytes));
    assert_eq!(store.usage().unchecked_bytes, stored_bytes);
    assert_eq!(step_bytes + scrub_all(&store), store.usage().stored_bytes);
    assert_eq!(store.usage().unchecked_bytes, 0);
    assert_eq!(scrub_all(&store), store.usage().stored_bytes);
    assert_eq!(store.lacks(&[id(0), id(100)]), []);
}

#[test]
fn a_pack_that_has_another_packs_bytes_is_damaged() {
    let real = Real::new();
    let ours = real.pack(1, [0]);
    let (before, theirs) = (real.files(), id(100).staging.segment(0));
    real.store.stage(Epoch(1), &[(theirs, rows(100))]).unwrap();
    fs::copy(real.files().difference(&before).next().unwrap(), ours).unwrap();
    for store in [&real.store, &real.reopen()] {
        assert_eq!(store.lacks(&[id(0), theirs]), [id(0)]);
        assert!(store.copy(id(0), None).is_err());
    }
}

#[test]
fn a_disk_that_goes_away_and_comes_back_is_unchecked_until_it_has_been_read() {
    let (real, away) = (Real::new(), tempfile::tempdir().unwrap());
    let pack = real.pack(1, [0]);
    fs::rename(real.folder.path(), away.path()).unwrap();
    assert_eq!(real.store.lacks(&[id(0)]), [id(0)]);
    spoil(&away.path().join(pack.file_name().unwrap()), 0);
    fs::rename(away.path(), real.folder.path()).unwrap();
    assert!(real.store.take_stock(&[id(0)]).1.unchecked_bytes > 0);
    scrub_all(&real.store);
    let (lacking, usage) = real.store.take_stock(&[id(0)]);
    assert_eq!((lacking, usage.unchecked_bytes), (vec![id(0)], 0));
}

#[test]
fn a_pack_that_is_written_to_during_its_scrub_is_read_again_from_its_start() {
    let real = Real::new();
    let values: ArrayRef = Arc::new(Int64Array::from_iter_values(0..150_000));
    let wide = RecordBatch::try_from_iter(vec![("value", values); 10]).unwrap();
    let before = real.files();
    real.store.stage(Epoch(1), &[(id(0), wide)]).unwrap();
    let pack = writable(real.files().difference(&before).next().unwrap());
    assert!(real.store.scrub() < real.store.usage().stored_bytes);
    pack.write_all_at(&[0xff; 64], 4096).unwrap();
    pack.set_modified(std::time::UNIX_EPOCH).unwrap();
    scrub_all(&real.store);
    assert!(real.store.take_stock(&[id(0)]).1.unchecked_bytes > 0);
    scrub_all(&real.store);
    let (lacking, usage) = real.store.take_stock(&[id(0)]);
    assert_eq!((lacking, usage.unchecked_bytes), (vec![id(0)], 0));
}

#[test]
fn a_pack_that_has_the_bytes_of_another_of_its_staging_never_stands_in_for_that() {
    let real = Real::new();
    let [ours, theirs] = [0, 1].map(|number| real.pack(1, [number]));
    fs::copy(theirs, ours).unwrap();
    sweep(&real.store, 2, 0..2);
    assert_eq!(readable(&real.store, 0..2), [1]);
}

#[test]
fn a_pack_that_was_unreadable_is_unchecked_until_the_scrub_has_reached_its_end() {
    let real = Real::new();
    let values: ArrayRef = Arc::new(Int64Array::from_iter_values(0..150_000));
    let wide = RecordBatch::try_from_iter(vec![("value", values); 10]).unwrap();
    let before = real.files();
    real.store.stage(Epoch(1), &[(id(0), wide)]).unwrap();
    let pack = real.files().difference(&before).next().unwrap().clone();
    let written = pack.metadata().unwrap().modified().unwrap();
    // The disk gives a wrong byte for a while, which nothing but a read can notice.
    for last_byte in [1, 0] {
        scrub_all(&real.store);
        overwrite_end(&pack, &[last_byte]);
        writable(&pack).set_modified(written).unwrap();
    }
    assert!(real.store.scrub() < real.store.usage().stored_bytes);
    assert!(real.store.take_stock(&[id(0)]).1.unchecked_bytes > 0);
    scrub_all(&real.store);
    let (lacking, usage) = real.store.take_stock(&[id(0)]);
    assert_eq!((lacking, usage.unchecked_bytes), (vec![], 0));
}

#[test]
fn a_pack_that_is_touched_during_a_reading_is_not_taken_for_damaged() {
    let real = Real::new();
    let pack = real.pack(1, [0]);
    let reading = real.store.read(id(0), &[0]).unwrap();
    writable(&pack).set_modified(std::time::UNIX_EPOCH).unwrap();
    assert!(reading.confirm().is_err());
    assert_eq!(real.store.lacks(&[id(0)]), []);
}
