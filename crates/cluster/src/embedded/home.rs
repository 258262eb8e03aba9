//! Keeping one ledger to one folder of segments, though a copy of a store may share either by a link.
//!
//! Such a copy has the same contents as its original, so only the files' identities tell them apart.
//! The segments remember the path of their store, which is their *home*. A folder that shares one
//! of the two parts with that home, and not the other, would ruin it by tidying, and is refused.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::{Path, PathBuf};

use skyweave_error::{Error, Result};
use skyweave_ledger::EmbeddedLog;
use skyweave_store::{Access, fresh_id};

use super::{LEDGER_FILE, SEGMENTS_FOLDER, unreadable};

const HOME_FILE: &str = "segments/home";
const JOURNAL_FILE: &str = "ledger.sqlite-journal";

/// The files that are changed in place. The ledger is last, for it shows whether the others are done.
const CHANGING_FILES: [&str; 3] = ["segments/highest-position", JOURNAL_FILE, LEDGER_FILE];

/// Gives the store in `folder` files of its own in place of hard links, so that nothing that it does
/// reaches a snapshot. Nobody else may have the store open.
pub(super) fn part_from_snapshots(folder: &Path) -> Result<()> {
    let ledger = folder.join(LEDGER_FILE);
    let is_linked =
        |path: &PathBuf| path.symlink_metadata().is_ok_and(|of| of.is_file() && of.nlink() > 1);
    if !is_linked(&ledger) {
        return Ok(());
    }
    // This undoes any commit that was cut short, while the journal still goes with the ledger.
    drop(EmbeddedLog::open(&ledger)?);
    for path in CHANGING_FILES.map(|name| folder.join(name)).into_iter().filter(is_linked) {
        let copied = File::open(&path).and_then(|old| replace(&path, old, Access::like(&ledger)));
        copied.map_err(|cause| Error::writing(&path, &cause))?;
    }
    Ok(())
}

/// Fails if `folder` shares just one of its parts with another store. Otherwise it says whether it
/// surely shares none. It cannot be sure of a link, unless it is the home of its segments.
pub(super) fn check(folder: &Path) -> Result<bool> {
    let own = folder.canonicalize().map_err(|cause| unreadable(folder, &cause))?;
    let home = home_of(folder)?;
    if home.as_ref() == Some(&own) {
        return Ok(true);
    }
    let parts = [SEGMENTS_FOLDER, LEDGER_FILE];
    let targets = parts.iter().filter_map(|part| own.join(part).canonicalize().ok());
    let mut others = Vec::from_iter(targets.filter_map(|target| Some(target.parent()?.to_owned())));
    others.retain(|other| *other != own);
    let has_links =
        !others.is_empty() || own.join(LEDGER_FILE).metadata().is_ok_and(|of| of.nlink() > 1);
    for other in home.iter().chain(&others) {
        let is_shared =
            |part| identity(&other.join(part)).map(|of| Some(of) == identity(&own.join(part)));
        let (shared, apart) = match parts.map(is_shared) {
            [Some(true), Some(false)] => (SEGMENTS_FOLDER, LEDGER_FILE),
            [Some(false), Some(true)] => (LEDGER_FILE, SEGMENTS_FOLDER),
            // Hard links to one ledger are about to become two ledgers.
            [Some(true), Some(true)] if ledger_path(other) != ledger_path(&own) => {
                (SEGMENTS_FOLDER, LEDGER_FILE)
            }
            _ => continue,
        };
        let (folder, other) = (folder.display(), other.display());
        return Err(Error::Unavailable(format!(
            "{folder} shares `{shared}` with the store in {other} through a link, so using it would ruin that one. Make a whole copy, as `cp -rL` does. If this folder is to take the other's place, move {other}/{apart} away"
        )));
    }
    Ok(!has_links)
}

/// Makes `folder` the home of its segments.
pub(super) fn claim(folder: &Path) -> Result<()> {
    check(folder)?;
    let own = folder.canonicalize().map_err(|cause| unreadable(folder, &cause))?;
    if home_of(folder)?.as_ref() == Some(&own) {
        return Ok(());
    }
    let (path, access) = (folder.join(HOME_FILE), Access::like(&folder.join(LEDGER_FILE)));
    replace(&path, own.as_os_str().as_bytes(), access).map_err(|of| Error::writing(&path, &of))
}

fn home_of(folder: &Path) -> Result<Option<PathBuf>> {
    let path = folder.join(HOME_FILE);
    match fs::read(&path) {
        Ok(bytes) => {
            Ok(Some(PathBuf::from(OsString::from_vec(bytes))).filter(|of| of.is_absolute()))
        }
        Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(None),
        Err(cause) => Err(unreadable(&path, &cause)),
    }
}

fn ledger_path(folder: &Path) -> Option<PathBuf> {
    folder.join(LEDGER_FILE).canonicalize().ok()
}

fn identity(path: &Path) -> Option<(u64, u64)> {
    path.metadata().ok().map(|file| (file.dev(), file.ino()))
}

/// Puts a new file of these `contents` at `path`, atomically and durably. It is as open as the old one.
fn replace(path: &Path, mut contents: impl Read, access: Access) -> io::Result<()> {
    let draft = path.with_extension(format!("draft-{}", fresh_id()));
    let mut write = || {
        let mut file = access.open(File::options().write(true), &draft)?;
        if let Ok(old) = path.metadata() {
            let _ = fchown(&file, None, Some(old.gid()));
            let _ = file.set_permissions(old.permissions());
        }
        io::copy(&mut contents, &mut file)?;
        file.sync_all()?;
        fs::rename(&draft, path)?;
        File::open(path.parent().unwrap_or(path))?.sync_all()
    };
    write().inspect_err(|_| _ = fs::remove_file(&draft))
}
