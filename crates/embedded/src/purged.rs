//! How far a store is rid of the rows of expired retractions, so that an opening need not look up
//! where every one of those batches lay. Without this note it only takes longer.

use std::io::Write;
use std::path::Path;

use skyweave_error::{Error, Result};
use skyweave_ledger::Version;
use skyweave_store::hard_links::replace;

use super::LEDGER_FILE;

pub(super) const FILE: &str = "segments/purged-through";

pub(super) fn read(folder: &Path) -> Version {
    let text = std::fs::read_to_string(folder.join(FILE)).unwrap_or_default();
    Version(text.parse().unwrap_or_default())
}

pub(super) fn note(folder: &Path, version: Version) -> Result<()> {
    let path = folder.join(FILE);
    let noted = replace(&path, &folder.join(LEDGER_FILE), |file| write!(file, "{version}"));
    noted.map_err(|cause| Error::writing(&path, &cause))
}

/// A refreshed mirror has its original's segments again, which may still have those rows.
pub(super) fn forget(folder: &Path) -> Result<()> {
    if read(folder) == Version(0) { Ok(()) } else { note(folder, Version(0)) }
}
