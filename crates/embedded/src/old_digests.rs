//! What a store of commit 5aa71dc held, for as long as its last change is that commit's.
//!
//! Such an entry is known only by a hash. Copies that have parted may both end in it, and that commit
//! may have trimmed it from a ledger that did have it. So the segments also remember the digest of
//! the catalogs, in the name of an empty file, which no copying replaces.

use std::fs::File;
use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;

use skyweave_error::{Error, Result};
use skyweave_gateway::digests_at;
use skyweave_ledger::{Digest, EmbeddedLog, Mark, State, Version};
use skyweave_protocol::Connect;
use skyweave_store::Access;
use skyweave_upgrade::UpgradingLog;

use super::{LEDGER_FILE, on_disk, unreadable};

const FOLDER: &str = "segments/old-digests";

/// This must change whenever digests do, so that the notes from before then are passed over.
const SUFFIX: &str = "2";

/// Remembers that the catalogs were as in `state` after the entry `mark`.
pub(super) fn note(folder: &Path, mark: Mark, state: &State, access: Access) -> Result<()> {
    let (version, notes) = (state.version(), folder.join(FOLDER));
    let name = format!("{}.{version}.{}.{SUFFIX}", mark.name(), state.digest_at(version)?.0);
    let made = if notes.is_dir() { Ok(()) } else { access.create_folder(&notes) };
    let noted = made.and_then(|()| access.open(File::options().write(true), &notes.join(name)));
    noted.map(drop).map_err(|cause| Error::writing(&notes, &cause))
}

/// Those of the `seen` entries whose effects the ledger in `folder` is shown to have.
/// It fails if that ledger had other catalogs then.
pub(super) async fn proven(folder: &Path, seen: Vec<Mark>, node: Connect) -> Result<Vec<Mark>> {
    let notes = on_disk(&folder.join(FOLDER), move |notes| read(notes, &seen)).await?;
    if notes.is_empty() {
        return Ok(Vec::new());
    }
    let ledger = UpgradingLog::ledger(Arc::new(
        on_disk(&folder.join(LEDGER_FILE), EmbeddedLog::open).await?,
    ));
    let versions = Vec::from_iter(notes.iter().map(|(_, version, _)| *version));
    let digests = digests_at(ledger, node, &versions).await?;
    let mut proven = Vec::from_iter(notes.iter().map(|(mark, ..)| *mark));
    for ((mark, version, digest), then) in notes.into_iter().zip(digests) {
        match then {
            Ok(found) if found == digest => {}
            Ok(_) => {
                return Err(Error::unavailable(format!(
                    "the segments were not stored under {}/{LEDGER_FILE}, which had other rows at version {version}; it is that of a copy which is older or has gone its own way. Nothing was deleted. Put back the ledger that belongs with them and delete {FOLDER} or, to use that copy, copy it into an empty folder",
                    folder.display()
                )));
            }
            // The entry's hash then decides alone.
            Err(_) => proven.retain(|other| *other != mark),
        }
    }
    Ok(proven)
}

fn read(notes: &Path, seen: &[Mark]) -> Result<Vec<(Mark, Version, Digest)>> {
    let files: Vec<_> = match std::fs::read_dir(notes).and_then(Iterator::collect) {
        Err(cause) if cause.kind() == ErrorKind::NotFound => Vec::new(),
        files => files.map_err(|cause| unreadable(notes, &cause))?,
    };
    let parse = |name: &str| {
        let [mark, version, digest, SUFFIX] = Vec::from_iter(name.split('.'))[..] else {
            return None;
        };
        let mark = *seen.iter().find(|seen| seen.name() == mark)?;
        Some((mark, Version(version.parse().ok()?), Digest(digest.parse().ok()?)))
    };
    Ok(files
        .iter()
        .filter_map(|file: &std::fs::DirEntry| parse(file.file_name().to_str()?))
        .collect())
}
