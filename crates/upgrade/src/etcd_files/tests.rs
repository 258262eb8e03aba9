//! Damage to the files of the real clusters that `tests/cluster` keeps in archives.

use std::os::unix::fs::FileExt;
use std::process::Command;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;

use super::*;

/// Its databases lag behind its logs, and have never been compacted.
const YOUNG: &str = "9d90355";
/// It has snapshots and has been compacted. Member 1 has run on a copy, and member 0 has one unused.
const AGED: &str = "5aa71dc";

struct Archived {
    files: EtcdFiles,
    _folder: TempDir,
}

impl Archived {
    fn new(commit: &str, member: usize) -> Self {
        let (folder, name) = (TempDir::new().unwrap(), format!("ledger-{member}"));
        let root = env!("CARGO_MANIFEST_DIR");
        let archive = format!("{root}/../../tests/cluster/cluster-of-{commit}.tar.xz");
        let mut tar = Command::new("tar");
        tar.args(["-xf", &archive, &format!("data/{name}")]).current_dir(&folder);
        assert!(tar.status().unwrap().success());
        let files = EtcdFiles::new(&folder.path().join("data").join(&name), &name);
        Self { files, _folder: folder }
    }

    fn path(&self, name: &str) -> PathBuf {
        self.files.folder.join(name)
    }

    fn database(&self) -> PathBuf {
        self.path("etcd/member/snap/db")
    }

    fn newest(&self, folder: &str, extension: &str) -> Option<PathBuf> {
        let files = fs::read_dir(self.path(DATA).join(folder)).unwrap();
        let paths = files.map(|file| file.unwrap().path());
        paths.filter(|path| path.extension().is_some_and(|found| found == extension)).max()
    }

    fn stretch(&self) -> Stretch {
        self.files.read().unwrap().unwrap().1
    }

    fn is_damaged(&self) -> bool {
        self.stretch_unless_damaged().is_none()
    }

    fn stretch_unless_damaged(&self) -> Option<Stretch> {
        match self.files.read() {
            Err(cause)
                if [ErrorKind::InvalidData, ErrorKind::UnexpectedEof].contains(&cause.kind()) =>
            {
                None
            }
            read => Some(read.unwrap().unwrap().1),
        }
    }

    /// What is read while the file at `path` has `bytes` at each of `places`.
    fn stretch_with(&self, path: &Path, places: &[usize], bytes: &[u8]) -> Option<Stretch> {
        let file = File::options().read(true).write(true).open(path).unwrap();
        let before = Vec::from_iter(places.iter().map(|place| {
            let mut old = vec![0; bytes.len()];
            file.read_exact_at(&mut old, *place as u64).unwrap();
            file.write_all_at(bytes, *place as u64).unwrap();
            (old, *place as u64)
        }));
        let stretch = self.stretch_unless_damaged();
        before.iter().for_each(|(old, place)| file.write_all_at(old, *place).unwrap());
        stretch
    }

    /// Where the database has `bytes`. Its free pages may have them too.
    fn places_of(&self, bytes: &[u8]) -> Vec<usize> {
        let all = fs::read(self.database()).unwrap();
        let places = Vec::from_iter((0..all.len()).filter(|at| all[*at..].starts_with(bytes)));
        assert!(!places.is_empty());
        places
    }

    /// Whether damage is found once the last of `bytes` is changed, wherever the database has them.
    fn notices_a_flip_in(&self, bytes: &[u8]) -> bool {
        let mut flipped = bytes.to_vec();
        *flipped.last_mut().unwrap() ^= 1;
        self.stretch_with(&self.database(), &self.places_of(bytes), &flipped).is_none()
    }
}

#[test]
fn members_that_were_up_hold_the_same_whether_or_not_they_ran_on_a_copy() {
    for commit in [YOUNG, AGED] {
        let stretches = [1, 2, 3, 4].map(|member| Archived::new(commit, member).stretch());
        let longest = stretches.iter().max_by_key(|stretch| stretch.entries.len()).unwrap();
        for stretch in &stretches {
            assert!(stretch.checkpoint.is_some() && stretch.checkpoint == longest.checkpoint);
            assert!(stretch.entries.len() > 2 && longest.entries.starts_with(&stretch.entries));
        }
    }
}

/// `ETCD_FLIPS=100000` tries more.
#[test]
fn no_flipped_bit_in_a_database_changes_what_is_moved() {
    let flips = std::env::var("ETCD_FLIPS").map_or(400, |count| count.parse().unwrap());
    for (commit, member) in [(YOUNG, 4), (AGED, 4), (AGED, 1)] {
        let member = Archived::new(commit, member);
        let (sound, bytes) = (member.stretch(), fs::read(member.database()).unwrap());
        // Most of the file is zeros, or the long descriptions of columns.
        let is_varied = |at: &usize| bytes[*at - 8..*at + 8].iter().any(|byte| *byte != bytes[*at]);
        let places = Vec::from_iter((8..bytes.len() - 8).filter(is_varied));
        let (mut random, mut noticed) = (ChaCha8Rng::seed_from_u64(1), 0);
        for _ in 0..flips {
            let place = places[random.random_range(0..places.len())];
            let flipped = bytes[place] ^ 1 << random.random_range(0..8);
            match member.stretch_with(&member.database(), &[place], &[flipped]) {
                Some(read) => assert!(read == sound, "{commit}: {flipped} at {place}"),
                None => noticed += 1,
            }
        }
        assert!(noticed > flips / 20, "{commit}: only {noticed} flips mattered");
    }
}

#[test]
fn a_page_that_has_lost_its_last_elements_loses_no_entry() {
    // This member's log is too short to vouch for its entries.
    let member = Archived::new(AGED, 1);
    let (sound, bytes) = (member.stretch(), fs::read(member.database()).unwrap());
    for place in (10..bytes.len()).step_by(4096).filter(|at| matches!(bytes[at - 2], 1 | 2)) {
        for count in [0, bytes[place] / 2, bytes[place].saturating_sub(1)] {
            let read = member.stretch_with(&member.database(), &[place], &[count]);
            assert!(read.is_none_or(|read| read == sound), "{count} at {place}");
        }
    }
}

#[test]
fn a_damaged_entry_is_refused() {
    let member = Archived::new(AGED, 1);
    let (_, entry) = member.stretch().entries.into_iter().find(|of| of.1.len() < 9999).unwrap();
    assert!(member.notices_a_flip_in(&entry));
}

#[test]
fn a_damaged_chunk_is_refused() {
    let member = Archived::new(AGED, 4);
    let (_, entry) = member.stretch().entries.into_iter().find(|of| of.1.len() > 99_999).unwrap();
    let mut database = Database::read(&member.database()).unwrap();
    let end = &entry[entry.len() - 12..];
    assert!(member.notices_a_flip_in(end));
    // It is also found where etcd's log no longer has the chunk.
    database.keys.values_mut().find(|(chunk, _)| chunk.ends_with(end)).unwrap().0[0] ^= 1;
    let refusal = Layout::of(&database.keys).unwrap().stretch().unwrap_err();
    assert_eq!(refusal.to_string(), "a large value fails its checksum");
}

#[test]
fn a_damaged_checkpoint_is_refused() {
    let member = Archived::new(AGED, 1);
    let (_, state) = member.stretch().checkpoint.unwrap();
    let end = &state[state.len() - 12..];
    assert!(member.notices_a_flip_in(end));

    let sound = Database::read(&member.database()).unwrap().keys;
    let (mut incomplete, mut misplaced) = (sound.clone(), sound);
    incomplete.retain(|_, (chunk, _)| !chunk.ends_with(end));
    misplaced.get_mut(&b"skyweave/manifest"[..]).unwrap().0[1] ^= 8;
    for keys in [incomplete, misplaced] {
        let refusal = Layout::of(&keys).unwrap().stretch().map(drop).unwrap_err();
        assert_eq!(refusal.kind(), ErrorKind::InvalidData);
    }
}

#[test]
fn a_flipped_bit_in_a_prefix_is_damage_and_a_second_cluster_is_not() {
    let member = Archived::new(YOUNG, 4);
    let heads = member.places_of(b"skyweave/head");
    let some = Vec::from_iter(heads.into_iter().step_by(2));
    assert!(member.stretch_with(&member.database(), &some, b"r").is_none());

    let mut keys = Database::read(&member.database()).unwrap().keys;
    keys.extend(["other/head", "other/entries/0"].map(|key| (key.into(), (Vec::new(), 2))));
    let refusal = Layout::of(&keys).map(drop).unwrap_err();
    assert!(refusal.kind() == ErrorKind::Other && refusal.to_string().contains("several clusters"));
}

#[test]
fn a_database_that_lacks_any_entry_of_the_log_is_damaged() {
    let member = Archived::new(AGED, 4);
    let (mut database, mut log) =
        (Database::read(&member.database()).unwrap(), log::Summary::default());
    log.read(&member.path(DATA).join(LOG)).unwrap();
    log.requests.retain(|index, _| *index <= database.applied_index);
    let requests = log.requests.into_iter().map(|(index, (_, request))| (index, request)).collect();
    let layout = Layout::of(&database.keys).unwrap();
    let later = layout.entries().filter(|(_, (_, at))| *at > layout.folded().unwrap());
    let keys = Vec::from_iter(later.map(|(key, _)| key.clone()));
    assert!(keys.len() > 10);
    for key in keys {
        agreement::check(&database, &requests).unwrap();
        let held = database.keys.remove(&key).unwrap();
        assert!(agreement::check(&database, &requests).is_err());
        database.keys.insert(key, held);
    }
}

/// A note that is too low has some entries applied twice, and one that is too high has some skipped.
#[test]
fn a_member_that_would_apply_entries_twice_or_never_is_damaged() {
    const NOTE: &[u8] = b"consistent_index";
    for commit in [YOUNG, AGED] {
        let member = Archived::new(commit, 4);
        let (sound, places) = (member.stretch(), member.places_of(NOTE));
        let noting = |index: u64| {
            member.stretch_with(&member.database(), &places, &[NOTE, &index.to_be_bytes()].concat())
        };
        let applied = Database::read(&member.database()).unwrap().applied_index;
        assert!(noting(applied / 2).is_none());
        for index in applied - 30..applied + 30 {
            assert!(noting(index).is_none_or(|read| read == sound), "{commit}: {index}");
        }
    }
}

/// Where the kind of each record is. The file may end with its last record, or go on with zeros.
fn places_of_kinds(log: &[u8]) -> (Vec<usize>, usize) {
    let (mut offset, mut places) = (0, Vec::new());
    while let Some(header @ 1..) = log[offset..].first_chunk().copied().map(u64::from_le_bytes) {
        places.push(offset + 9);
        offset += 8 + (header << 8 >> 8) as usize + (header >> 56 & 7) as usize;
    }
    (places, offset)
}

#[test]
fn a_record_of_the_log_that_passes_for_another_kind_is_damage() {
    for commit in [YOUNG, AGED] {
        let member = Archived::new(commit, 4);
        let path = member.newest(LOG, "wal").unwrap();
        let log = fs::read(&path).unwrap();
        let (places, _) = places_of_kinds(&log);
        // These are all the ways in which one bit turns one of the five kinds into another.
        for (kind, other) in [(1, 3), (1, 5), (2, 3), (3, 1), (3, 2), (4, 5), (5, 1), (5, 4)] {
            let place = *places.iter().rfind(|place| log[**place] == kind).unwrap();
            assert!(member.stretch_with(&path, &[place], &[other]).is_none(), "{kind} as {other}");
        }
    }
}

#[test]
fn a_log_may_end_with_its_last_record() {
    let member = Archived::new(YOUNG, 4);
    let (sound, path) = (member.stretch(), member.newest(LOG, "wal").unwrap());
    let log = fs::read(&path).unwrap();
    fs::write(path, &log[..places_of_kinds(&log).1]).unwrap();
    assert!(member.stretch() == sound);
}

#[test]
fn a_member_is_sound_though_it_has_lost_the_name_of_its_newest_snapshot() {
    let member = Archived::new(AGED, 4);
    let sound = member.stretch();
    // The first time there is an earlier snapshot, and the second time there is none.
    for _ in 0..2 {
        fs::remove_file(member.newest(SNAPSHOTS, "snap").unwrap()).unwrap();
        assert!(member.stretch() == sound);
    }
    assert_eq!(member.newest(SNAPSHOTS, "snap"), None);
}

#[test]
fn the_previous_data_stands_in_for_a_copy_that_never_served() {
    let member = Archived::new(AGED, 0);
    let previous = member.files.read_from(&member.path(PREVIOUS)).unwrap().unwrap().1;
    assert!(member.stretch().entries.starts_with(&previous.entries));
    fs::write(member.database(), [0; 8192]).unwrap();
    assert!(member.stretch() == previous);
    // The member stopped before it had moved the copy into place.
    fs::rename(member.path(DATA), member.path(INCOMING)).unwrap();
    assert!(member.stretch() == previous);
}

#[test]
fn the_previous_data_does_not_stand_in_for_a_copy_that_may_have_served() {
    let (member, older) = (Archived::new(AGED, 1), Archived::new(AGED, 1));
    fs::rename(older.path(DATA), member.path(PREVIOUS)).unwrap();
    let log = member.newest(LOG, "wal").unwrap();
    assert!(member.stretch_with(&log, &[30], b"damage").is_none());
    fs::write(member.database(), [0; 8192]).unwrap();
    assert!(member.is_damaged());
}

#[test]
fn what_was_coming_in_or_going_out_is_not_read_and_all_is_set_aside() {
    for name in [INCOMING, OUTGOING] {
        let member = Archived::new(AGED, 4);
        fs::rename(member.path(DATA), member.path(name)).unwrap();
        assert!(member.files.read().unwrap().is_none());
    }
    let names = [DATA, PREVIOUS, INCOMING, OUTGOING];
    for present in 0..1 << names.len() {
        let folder = TempDir::new().unwrap();
        for (_, name) in names.iter().enumerate().filter(|(bit, _)| present >> bit & 1 == 1) {
            fs::create_dir_all(folder.path().join(name).join(LOG)).unwrap();
        }
        fs::write(folder.path().join("label"), "").unwrap();
        EtcdFiles::new(folder.path(), "a").set_aside().unwrap();
        for (bit, name) in names.iter().enumerate() {
            let is_kept = folder.path().join(SET_ASIDE).join(name).join(LOG).exists();
            assert_eq!(
                (folder.path().join(name).exists(), is_kept),
                (false, present >> bit & 1 == 1)
            );
        }
        assert_eq!(fs::read_dir(&folder).unwrap().count(), 1 + usize::from(present > 0));
    }
}
