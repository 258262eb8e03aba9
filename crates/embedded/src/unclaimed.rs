//! Keeping the packs that a ledger has never heard of, where nothing shows that it is their own.
//!
//! Commit 5aa71dc did not record who wrote an entry. So in one of its stores, the batches that the
//! ledger of an older copy lacks look just like those of an ingest that was killed.

use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use skyweave_error::{Error, Result};
use skyweave_ledger::State;
use skyweave_store::{Access, Store};

use super::{LEDGER_FILE, SEGMENTS_FOLDER, first_missing, kept_by, old_packs};

const FOLDER: &str = "unclaimed";

/// The names of the packs that `state` does not name, or that are not what it names. Unless it
/// `is_doubted`, the ledger is known to have all that later builds have committed, and so only that
/// commit's packs are among them.
pub(super) fn find(store: &Store, state: &State, is_doubted: bool) -> Vec<String> {
    let mut files = store.files();
    files.retain(|file| is_doubted || !file.is_signed);
    if files.is_empty() {
        return Vec::new();
    }
    let known = BTreeSet::from_iter(kept_by(state).into_iter().map(|segment| segment.staging));
    let wrong = old_packs::with_other_rows(store, state);
    files.retain(|file| !known.contains(&file.span.start().staging) || wrong.contains(&file.name));
    files.into_iter().map(|file| file.name).collect()
}

/// Whether a copy may be in the midst of a refresh: it lacks a file that its ledger names, or has got one since its
/// ledger last changed that the ledger does not name. To tidy it would delete what the next ledger needs.
pub(super) fn may_be_half_copied(folder: &Path, store: &Store, state: &State) -> bool {
    let arrival = |path: &Path| path.metadata().ok().map(|file| (file.ctime(), file.ctime_nsec()));
    let (ledger, segments) = (arrival(&folder.join(LEDGER_FILE)), folder.join(SEGMENTS_FOLDER));
    let is_later = |name: &String| arrival(&segments.join(name)) > ledger;
    first_missing(store, state).is_some() || find(store, state, true).iter().any(is_later)
}

/// Moves those `files` to where no sweep looks, unless they have gone already.
pub(super) fn set_aside(folder: &Path, files: &[String], access: Access) -> Result<()> {
    let segments = folder.join(SEGMENTS_FOLDER);
    let files = Vec::from_iter(
        files.iter().filter(|file| !matches!(segments.join(file).try_exists(), Ok(false))),
    );
    let aside = segments.join(FOLDER);
    for file in &files {
        let made = if aside.is_dir() { Ok(()) } else { access.create_folder(&aside) };
        let moved = made.and_then(|()| std::fs::rename(segments.join(file), aside.join(file)));
        moved.map_err(|cause| Error::writing(&aside, &cause))?;
    }
    if !files.is_empty() {
        let (files, folder) = (files.len(), aside.display());
        tracing::warn!(files, %folder, "set aside files that are not the ledger's");
    }
    Ok(())
}
