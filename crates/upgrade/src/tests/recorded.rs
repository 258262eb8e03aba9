//! The frozen copy does just what commit 1bbd0934 did, on logs that its simulation wrote.

use std::path::Path;

use serde::Deserialize;
use skyweave_ledger::{Checkpoint, Position};

use crate::frozen::{self, codec};
use crate::replay::{as_old, convert, read_checkpoint};

/// A file in the folder `recorded`, which is named for its seed.
#[derive(Deserialize)]
pub(super) struct Recorded {
    /// Each entry's position and bytes, and whether that commit found it void.
    pub(super) entries: Vec<(Position, Vec<u8>, bool)>,
    /// That commit's checkpoint of the state after them all.
    checkpoint: Vec<u8>,
}

impl Recorded {
    pub(super) fn all() -> Vec<Self> {
        let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("recorded");
        let mut files = Vec::from_iter(folder.read_dir().unwrap().map(|file| file.unwrap().path()));
        files.sort();
        assert!(files.len() >= 3);
        let read = |file| postcard::from_bytes(&std::fs::read(file).unwrap()).unwrap();
        files.iter().map(read).collect()
    }

    pub(super) fn checkpoint(&self) -> Checkpoint {
        Checkpoint { position: self.entries.last().unwrap().0, state: self.checkpoint.clone() }
    }
}

fn by_name(value: &impl serde::Serialize) -> Vec<u8> {
    postbag::to_full_vec(value).unwrap()
}

#[test]
fn every_entry_keeps_its_verdict_and_the_state_is_the_one_that_the_release_had() {
    for recorded in Recorded::all() {
        let mut state = frozen::State::default();
        for (position, bytes, was_void) in &recorded.entries {
            let entry = codec::decode(as_old(bytes).unwrap(), "it").unwrap();
            assert_eq!(state.apply(*position, entry).is_err(), *was_void, "entry {position}");
        }
        assert!(by_name(&state) == by_name(&read_checkpoint(&recorded.checkpoint()).unwrap()));
    }
}

/// A field of today's state that got another name would silently take its default.
#[test]
fn the_conversion_loses_no_field() {
    let as_frozen = |bytes: Vec<u8>| postbag::from_full_slice::<frozen::State>(&bytes).unwrap();
    for recorded in Recorded::all() {
        let old = read_checkpoint(&recorded.checkpoint()).unwrap();
        let new = Checkpoint::of(&convert(&old).unwrap()).unwrap().read().unwrap();
        assert!(by_name(&as_frozen(by_name(&new))) == by_name(&as_frozen(by_name(&old))));
    }
}
