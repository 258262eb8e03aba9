//! The files of an earlier sky or night, which would stay and be read as more rows of a new one.

use std::fs;
use std::path::Path;

use skyweave_error::{Result, invalid};

/// Succeeds unless a file in `folder` has a name that `is_leftover` from another such `noun`.
pub(super) fn refuse_leftovers(
    folder: &Path,
    noun: &str,
    is_leftover: impl Fn(&str) -> bool,
) -> Result<()> {
    let mut entries = fs::read_dir(folder).into_iter().flatten().flatten();
    match entries.find(|entry| is_leftover(&entry.file_name().to_string_lossy())) {
        Some(entry) => Err(invalid!(
            "{} belongs to another {noun}; remove that {noun}, or choose another folder",
            entry.path().display()
        )),
        None => Ok(()),
    }
}
