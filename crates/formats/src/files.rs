//! Finds the files of a table, and notices if one changes afterwards.

use std::fmt;
use std::fs::{self, File, Metadata};
use std::io;
use std::path::{Path, PathBuf};

use skyweave_error::{Error, Result, invalid};

use crate::format::{EXTENSIONS, Format};

/// A file as it was when its table was opened. No descriptor is kept, because a folder may hold
/// more files than a process may have open.
#[derive(Clone, Debug)]
pub(crate) struct InputFile {
    pub(crate) path: PathBuf,
    /// The caller may change the working directory between opening a table and reading it.
    absolute: PathBuf,
    found: Metadata,
}

impl InputFile {
    fn new(path: PathBuf, found: Metadata) -> Result<Self> {
        if !found.is_file() {
            return Err(invalid!("{} is not a regular file; save it as one", path.display()));
        }
        let absolute = std::path::absolute(&path).map_err(|cause| unreadable(&path, &cause))?;
        Ok(Self { path, absolute, found })
    }

    pub(crate) fn open(&self) -> Result<File> {
        let file = File::open(&self.absolute).map_err(|cause| unreadable(&self.path, &cause))?;
        let now = file.metadata().map_err(|cause| unreadable(&self.path, &cause))?;
        if now.len() != self.found.len() || now.modified().ok() != self.found.modified().ok() {
            return Err(self.changed());
        }
        Ok(file)
    }

    pub(crate) fn size_bytes(&self) -> u64 {
        self.found.len()
    }

    pub(crate) fn changed(&self) -> Error {
        invalid!("{self} changed after it was opened; open it again once it is complete")
    }
}

impl fmt::Display for InputFile {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.path.display().fmt(formatter)
    }
}

pub(crate) fn unreadable(path: &Path, cause: &io::Error) -> Error {
    invalid!("cannot read {} ({cause}); check the path and its permissions", path.display())
}

/// The one or more files at or under `path`, sorted, and the format that they share.
pub(crate) fn find(path: &Path) -> Result<(Format, Vec<InputFile>)> {
    let found = fs::metadata(path).map_err(|cause| unreadable(path, &cause))?;
    if !found.is_dir() {
        return Ok((Format::of(path)?, vec![InputFile::new(path.to_owned(), found)?]));
    }
    let mut files = Vec::new();
    walk(path, &mut files)?;
    files.sort_by(|left, right| left.path.cmp(&right.path));
    let Some(first) = files.first() else {
        return Err(invalid!(
            "the folder {} holds no table; name one that has {EXTENSIONS} files",
            path.display()
        ));
    };
    let format = Format::of(&first.path)?;
    if let Some(other) = files.iter().find(|file| Format::of(&file.path) != Ok(format)) {
        return Err(invalid!("{first} and {other} have different formats; move one of them away"));
    }
    Ok((format, files))
}

fn walk(folder: &Path, files: &mut Vec<InputFile>) -> Result<()> {
    for entry in fs::read_dir(folder).map_err(|cause| unreadable(folder, &cause))? {
        let entry = entry.map_err(|cause| unreadable(folder, &cause))?;
        if matches!(entry.file_name().as_encoded_bytes(), [b'.' | b'_', ..]) {
            continue;
        }
        let path = entry.path();
        let found = fs::metadata(&path).map_err(|cause| unreadable(&path, &cause))?;
        if found.is_dir() {
            walk(&path, files)?;
        } else if Format::of(&path).is_ok() {
            files.push(InputFile::new(path, found)?);
        }
    }
    Ok(())
}
