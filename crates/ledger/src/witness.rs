//! What the segments of an embedded store remember of the ledger that they were stored under.
//!
//! They remember its last entry, as the *name* of an empty file. Copying another folder over the
//! store replaces the ledger, and whatever else has a fixed name. But it leaves this file, which
//! then shows that the ledger is no longer the store's own.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use skyweave_error::{Error, Result};
use skyweave_store::Store;

use crate::Position;

const FOLDER: &str = "last-entry";

/// An entry of the log. Copies of a store have the same writer only for entries that they share.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Mark {
    pub(crate) position: Position,
    /// This is 0 for an entry of an earlier build, which did not record its writers.
    pub(crate) writer: u64,
}

impl Mark {
    fn name(self) -> String {
        format!("{}-by-{}", self.position.0, self.writer)
    }

    fn parse(name: &str) -> Option<Self> {
        let (position, writer) = name.split_once("-by-")?;
        Some(Self { position: Position(position.parse().ok()?), writer: writer.parse().ok()? })
    }
}

/// The segments of a store, as far as they can vouch for its ledger.
#[derive(Clone)]
pub(crate) struct Witness {
    store: Arc<Store>,
    folder: PathBuf,
}

/// What a [`Witness`] has seen. There is usually one mark.
#[derive(Default)]
pub(crate) struct Seen {
    highest: u64,
    pub(crate) marks: Vec<Mark>,
}

impl Witness {
    pub(crate) fn new(store: Arc<Store>, segments: &Path) -> Self {
        Self { store, folder: segments.join(FOLDER) }
    }

    pub(crate) fn seen(&self) -> Seen {
        let files = fs::read_dir(&self.folder).into_iter().flatten().flatten();
        let marks = files.filter_map(|file| Mark::parse(file.file_name().to_str()?));
        Seen { highest: self.store.highest_position(), marks: marks.collect() }
    }

    /// Remembers an entry that is durable, in the place of `earlier` ones that its log has too.
    /// This is a last defence, so it is not synced, and to fail is no error.
    pub(crate) fn note(&self, mark: Mark, earlier: &Seen) {
        self.store.note_position(mark.position.0);
        let create = || File::create(self.folder.join(mark.name()));
        if create().or_else(|_| fs::create_dir(&self.folder).and_then(|()| create())).is_ok() {
            for outdone in earlier.marks.iter().filter(|&&other| other != mark) {
                let _ = fs::remove_file(self.folder.join(outdone.name()));
            }
        }
    }
}

impl Seen {
    /// Succeeds if the `ledger` that ends at `head` has all of this. `own` are its entries at the
    /// positions of the marks, as far as it reaches.
    pub(crate) fn check(&self, ledger: &Path, head: Position, own: &[Mark]) -> Result<()> {
        let (ledger, highest) = (ledger.display(), self.highest);
        let strange = self.marks.iter().find(|mark| !own.contains(mark));
        match strange.map(|mark| mark.position) {
            Some(position) if position <= head || highest <= head.0 => {
                Err(Error::Unavailable(format!(
                    "the segments were not stored under {ledger}, which lacks the entry {position} that they have seen; it is damaged, or another store's, or that of a copy which is older or has gone its own way. Nothing was deleted. Put back the ledger that belongs with them or, to use that copy, copy it into an empty folder"
                )))
            }
            _ if head.0 < highest => Err(Error::Unavailable(format!(
                "the ledger {ledger} ends at position {head}, but the store has seen {highest}; restore its newest copy"
            ))),
            _ => Ok(()),
        }
    }
}
