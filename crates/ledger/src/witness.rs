//! What the segments of an embedded store remember of the ledger that they were stored under.
//!
//! They remember its last entry, as the *name* of an empty file. Copying another folder over the
//! store replaces the ledger, and whatever else has a fixed name. But it leaves this file, which
//! then shows that the ledger is no longer the store's own.
//!
//! A mirror that is only read still tidies itself when it is opened. So if the last entries are
//! only tidying, the name also says which was the last that anybody asked for.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result};
use skyweave_store::{Access, Anchor, Store, fresh_id};

use crate::Position;

const FOLDER: &str = "last-entry";

/// An entry of the log. Copies of a store have the same writer only for entries that they share.
///
/// Back-ups hold this by the names of its fields, so to change any is to change their format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub(crate) position: Position,
    /// Earlier builds did not record their writers, so for them this is a hash of the entry.
    pub(crate) writer: u64,
}

/// The name of one of a witness's files.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Note {
    pub(crate) last: Mark,
    /// Any entries after this one changed no answer.
    pub(crate) asked_for: Mark,
}

impl Mark {
    /// What it is called in the names of files.
    pub fn name(self) -> String {
        format!("{}-by-{}", self.position.0, self.writer)
    }

    /// Whether `writer` is its writer, as a ledger spells it. No checksum covers that, so two of its
    /// bytes may have rotted. Names are random, and two are that alike about once in 10^12 times.
    pub(crate) fn is_by(self, writer: Option<u64>) -> bool {
        let differences = |writer: u64| (self.writer ^ writer).to_le_bytes().into_iter();
        writer.is_some_and(|writer| differences(writer).filter(|&bits| bits != 0).count() <= 2)
    }

    fn parse(name: &str) -> Option<Self> {
        let (position, writer) = name.split_once("-by-")?;
        Some(Self { position: Position(position.parse().ok()?), writer: writer.parse().ok()? })
    }
}

impl Note {
    pub(crate) fn of(last: Mark) -> Self {
        Self { last, asked_for: last }
    }

    fn name(self) -> String {
        if self.last == self.asked_for {
            return self.last.name();
        }
        format!("{}-after-{}", self.last.name(), self.asked_for.name())
    }

    fn parse(name: &str) -> Option<Self> {
        let (last, asked_for) = name.split_once("-after-").unwrap_or((name, name));
        Some(Self { last: Mark::parse(last)?, asked_for: Mark::parse(asked_for)? })
    }
}

/// The segments of a store, as far as they can vouch for its ledger.
#[derive(Clone)]
pub(crate) struct Witness {
    store: Arc<Store>,
    pub(crate) segments: Arc<Anchor>,
    folder: PathBuf,
    access: Access,
    /// The last entry that this process has found in the log. Copying can replace all else.
    pub(crate) last_head: Arc<Mutex<Option<Mark>>>,
}

/// What a [`Witness`] has seen. There is usually one note.
#[derive(Default)]
pub(crate) struct Seen {
    highest: u64,
    pub(crate) notes: Vec<Note>,
}

impl Witness {
    pub(crate) fn new(store: Arc<Store>, segments: Anchor, access: Access) -> Self {
        let (folder, last_head) = (segments.way_in().join(FOLDER), Arc::default());
        Self { store, folder, segments: Arc::new(segments), access, last_head }
    }

    /// Fails if it cannot be read, for any ledger at all would pass a witness that had seen nothing.
    pub(crate) fn seen(&self) -> Result<Seen> {
        let files: Vec<fs::DirEntry> = match fs::read_dir(&self.folder).and_then(Iterator::collect)
        {
            Ok(files) => files,
            Err(cause) if cause.kind() == ErrorKind::NotFound => Vec::new(),
            Err(cause) => {
                return Err(Error::unavailable(format!(
                    "cannot list {} ({cause}), which shows whether the ledger is this store's own; check its permissions and the disk",
                    self.segments.path().join(FOLDER).display()
                )));
            }
        };
        let notes = files.iter().filter_map(|file| Note::parse(file.file_name().to_str()?));
        Ok(Seen { highest: self.store.read_highest_position()?, notes: notes.collect() })
    }

    /// Remembers an entry that is durable, in the place of `earlier` ones that its log has too.
    /// This is a last defence, so it is not synced, and to fail is no error.
    pub(crate) fn note(&self, note: Note, earlier: &Seen) {
        self.store.note_position(note.last.position.0);
        let create =
            || self.access.open(File::options().write(true), &self.folder.join(note.name()));
        if create().or_else(|cause| self.make_folder(&cause).and_then(|()| create())).is_ok() {
            for outdone in earlier.notes.iter().filter(|&&other| other != note) {
                let _ = fs::remove_file(self.folder.join(outdone.name()));
            }
        }
    }

    /// Makes the folder, after a note could not be made in it for this `cause`.
    fn make_folder(&self, cause: &io::Error) -> io::Result<()> {
        // Another user, such as root, may have made it. It can then be renamed, but not emptied.
        if cause.kind() == ErrorKind::PermissionDenied {
            fs::rename(&self.folder, self.folder.with_extension(format!("old-{}", fresh_id())))?;
        }
        // Users who share a store should not take turns at setting the folder aside.
        self.access.create_folder(&self.folder)
    }
}

impl Seen {
    /// The same, as if the store had never been tidied since anything was last asked of it, and
    /// without the entries whose effects the ledger is `proven` to have.
    pub(crate) fn without_tidying(&self, proven: &[Mark]) -> Self {
        let asked_for = self.notes.iter().map(|note| note.asked_for);
        let notes = asked_for.filter(|mark| !proven.contains(mark)).map(Note::of);
        Self { highest: self.highest, notes: notes.collect() }
    }

    /// Succeeds if the `ledger` that ends at `head` has all of this. `own` are those of the notes'
    /// entries that it has.
    pub(crate) fn check(&self, ledger: &Path, head: Position, own: &[Mark]) -> Result<()> {
        let (ledger, highest) = (ledger.display(), self.highest);
        let strange = self.notes.iter().map(|note| note.last).find(|mark| !own.contains(mark));
        match strange.map(|mark| mark.position) {
            Some(position) if position <= head || highest <= head.0 => {
                Err(Error::unavailable(format!(
                    "the segments were not stored under {ledger}, which lacks the entry {position} that they have seen; it is damaged, or another store's, or that of a copy which is older or has gone its own way. Nothing was deleted. Put back the ledger that belongs with them or, to use that copy, copy it into an empty folder"
                )))
            }
            _ if head.0 < highest => Err(Error::unavailable(format!(
                "the ledger {ledger} ends at position {head}, but the store has seen {highest}; restore its newest copy"
            ))),
            _ => Ok(()),
        }
    }
}
