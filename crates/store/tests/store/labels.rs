//! A disk's identity, its owner, and the position that it remembers.

use skyweave_error::Error;
use skyweave_store::ClusterId;

use crate::*;

#[test]
fn a_disk_serves_only_the_node_that_first_claimed_it() {
    let (real, ours, theirs) = (Real::new(), ClusterId::fresh(), ClusterId::fresh());
    real.store.claim(ours, "rack/a").unwrap();
    for store in [&real.store, &real.reopen()] {
        for (cluster, node) in [(theirs, "rack/a"), (ours, "rack%2Fa")] {
            let Err(Error::InvalidInput(message)) = store.claim(cluster, node) else { panic!() };
            assert!([ours, cluster].iter().all(|id| message.contains(&id.to_string())));
        }
        assert_eq!(store.claim(ours, "rack/a"), Ok(()));
    }
}

#[test]
fn a_node_keeps_the_id_of_its_disk_only_once_that_is_claimed_or_has_rows() {
    let folder = tempfile::tempdir().unwrap();
    let start = || Store::open_for_node(folder.path()).unwrap();
    let (in_the_image, on_a_machine) = (start().disk(), start());
    assert_ne!(in_the_image, on_a_machine.disk());
    on_a_machine.claim(ClusterId::fresh(), "a").unwrap();
    assert_eq!(start().disk(), on_a_machine.disk());

    let unclaimed = Real::new();
    unclaimed.pack(1, [0]);
    let folder = unclaimed.files().first().unwrap().parent().unwrap().to_owned();
    assert_eq!(Store::open_for_node(&folder).unwrap().disk(), unclaimed.store.disk());
}

#[test]
fn nonsense_in_every_other_file_costs_neither_the_identity_nor_the_packs() {
    let (real, cluster) = (Real::new(), ClusterId::fresh());
    real.store.claim(cluster, "a").unwrap();
    real.store.note_position(7);
    real.store.note_position(5);
    assert_eq!(real.reopen().highest_position(), 7);
    let others = real.files();
    real.pack(1, [0]);
    others.iter().for_each(|file| writable(file).write_all_at(&[0xff], 6).unwrap());
    let store = real.reopen();
    assert_eq!((store.disk(), readable(&store, [0])), (real.store.disk(), vec![0]));
    assert!(store.claim(cluster, "b").is_err());
    assert_eq!(store.highest_position(), 0);
    store.note_position(8);
    assert_eq!(store.highest_position(), 8);
}

#[test]
fn a_folder_that_is_wiped_while_open_gets_its_identity_back() {
    let (real, cluster) = (Real::new(), ClusterId::fresh());
    real.store.claim(cluster, "a").unwrap();
    real.pack(1, [0]);
    fs::remove_dir_all(real.folder.path()).unwrap();
    assert_eq!(real.store.lacks(&[id(0)]), [id(0)]);
    stage(&real.store, 1, [1]).unwrap();
    let store = real.reopen();
    assert_eq!((store.disk(), readable(&store, 0..2)), (real.store.disk(), vec![1]));
    assert!(store.claim(cluster, "b").is_err());
}

#[test]
fn a_folder_that_becomes_another_disk_while_open_takes_nothing() {
    let real = Real::new();
    fs::remove_dir_all(real.folder.path()).unwrap();
    assert_ne!(real.reopen().disk(), real.store.disk());
    assert!(matches!(stage(&real.store, 1, [0]), Err(Error::Unavailable(_))));
    assert_eq!(real.files().len(), 1);
}

#[test]
fn a_strangers_disk_that_is_mounted_under_an_open_store_is_left_as_it_is() {
    for (ours, theirs) in [(9, 5), (5, 9)] {
        let (real, stranger, cluster) = (Real::new(), Real::new(), ClusterId::fresh());
        real.store.claim(cluster, "a").unwrap();
        stranger.store.claim(ClusterId::fresh(), "a").unwrap();
        stranger.store.note_position(theirs);
        stranger.pack(1, [0]);
        fs::remove_dir_all(real.folder.path()).unwrap();
        fs::rename(stranger.folder.path(), real.folder.path()).unwrap();
        let contents = || Vec::from_iter(real.files().iter().map(|file| fs::read(file).unwrap()));
        let before = contents();

        assert_eq!(real.store.lacks(&[id(0)]), [id(0)]);
        assert!(real.store.sweep(Epoch(2), &ids([])).is_err());
        real.store.discard(id(0).staging);
        real.store.note_position(ours);
        assert_eq!(real.store.highest_position(), 0);
        assert!(matches!(real.store.claim(cluster, "a"), Err(Error::Unavailable(_))));
        assert_eq!(contents(), before);
    }
}

#[test]
fn a_strangers_files_that_are_copied_among_ours_are_not_swept() {
    let (real, stranger) = (Real::new(), Real::new());
    stranger.pack(1, [0]);
    for file in stranger.files() {
        fs::rename(&file, real.folder.path().join(file.file_name().unwrap())).unwrap();
    }
    let before = real.files();
    assert!(real.store.sweep(Epoch(2), &ids([])).is_err());
    assert_eq!(real.files(), before);
}

#[test]
fn a_disk_of_a_newer_format_is_refused() {
    let real = Real::new();
    let label = real.files().pop_first().unwrap();
    fs::rename(&label, label.to_str().unwrap().replace("disk-v4", "disk-v5")).unwrap();
    let refusal = Store::open(real.folder.path(), false).err().unwrap();
    assert!(matches!(refusal, Error::InvalidInput(message) if message.contains("newer")));
}

/// Machines that were made from one image all have the name that its disk was given.
#[test]
fn a_strangers_disk_is_not_swept_though_it_has_the_name_of_ours() {
    let (real, stranger) = (Real::new(), tempfile::tempdir().unwrap());
    for file in real.files() {
        fs::copy(&file, stranger.path().join(file.file_name().unwrap())).unwrap();
    }
    real.store.claim(ClusterId::fresh(), "a").unwrap();
    let theirs = Store::open(stranger.path(), false).unwrap();
    theirs.claim(ClusterId::fresh(), "a").unwrap();
    stage(&theirs, 1, [0]).unwrap();
    fs::remove_dir_all(real.folder.path()).unwrap();
    fs::rename(stranger.path(), real.folder.path()).unwrap();
    let before = real.files();
    assert!(real.store.sweep(Epoch(2), &ids([])).is_err());
    assert_eq!(real.files(), before);
}

#[test]
fn a_disk_of_the_format_before_is_labelled_anew_before_it_takes_a_pack() {
    for (format, was_cut_off) in ["disk-v2", "disk-v3"].map(|it| [(it, false), (it, true)]).concat()
    {
        let real = Real::new();
        let label = real.files().pop_first().unwrap();
        let former = PathBuf::from(label.to_str().unwrap().replace("disk-v4", format));
        assert_ne!(label, former);
        fs::copy(&label, &former).unwrap();
        if !was_cut_off {
            fs::remove_file(&label).unwrap();
        }
        let [store, other] = [(); 2].map(|()| real.reopen());
        store.claim(ClusterId::fresh(), "a").unwrap();
        assert!(former.exists(), "a disk that takes nothing may be a stranger's");
        stage(&store, 1, [0]).unwrap();
        assert!(label.exists() && !former.exists());
        sweep(&other, 2, [0]);
        assert_eq!((other.disk(), readable(&other, [0])), (real.store.disk(), vec![0]));
    }
}
