//! Parting a file from its hard links, so that no change to it reaches a snapshot of its folder.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::Path;

use crate::{Access, fresh_id};

/// Whether the file at `path` has another name too.
pub fn is_linked(path: &Path) -> bool {
    path.symlink_metadata().is_ok_and(|file| file.is_file() && file.nlink() > 1)
}

/// Whether parting the file at `path` would take it from its owner. Only root can give a copy back,
/// so another visitor must not part a file merely to read.
pub fn would_change_hands(path: &Path) -> bool {
    let ours = rustix::process::geteuid();
    !ours.is_root()
        && path.metadata().is_ok_and(|file| file.nlink() > 1 && file.uid() != ours.as_raw())
}

/// Puts a copy in the place of the file at `path`, if that has another name too.
pub fn part(path: &Path) -> io::Result<()> {
    if !is_linked(path) {
        return Ok(());
    }
    replace(path, path, |copy| io::copy(&mut File::open(path)?, copy).map(drop))
}

/// Puts at `path` a new file that `fill` has written, atomically and durably. It is as open as the `model`.
pub fn replace(
    path: &Path,
    model: &Path,
    fill: impl FnOnce(&mut File) -> io::Result<()>,
) -> io::Result<()> {
    replace_by_name(path, model, |file, _| fill(file))
}

/// Deletes the drafts that killed processes have left beside the file at `path`, which may be a link.
/// Nobody may be replacing any file there.
pub fn remove_drafts(path: &Path) {
    let is_draft = |file: &fs::DirEntry| {
        let id = file.path().extension()?.to_str()?.strip_prefix("draft-")?.parse();
        id.ok().map(|_: uuid::Uuid| file.path())
    };
    let real = path.canonicalize().ok();
    let folders = real.as_deref().into_iter().chain([path]).filter_map(Path::parent);
    for files in folders.filter_map(|folder| folder.read_dir().ok()) {
        files.flatten().filter_map(|file| is_draft(&file)).for_each(|it| _ = fs::remove_file(it));
    }
}

/// As [`replace`], for a `fill` that needs the name which the new file has meanwhile.
pub fn replace_by_name(
    path: &Path,
    model: &Path,
    fill: impl FnOnce(&mut File, &Path) -> io::Result<()>,
) -> io::Result<()> {
    let draft = path.with_extension(format!("draft-{}", fresh_id()));
    let write = || {
        let mut file = Access::like(model).open(File::options().write(true), &draft)?;
        if let Ok(model) = model.metadata() {
            let _ = fchown(&file, None, Some(model.gid()));
            let _ = file.set_permissions(model.permissions());
        }
        fill(&mut file, &draft)?;
        file.sync_all()?;
        fs::rename(&draft, path)?;
        File::open(path.parent().unwrap_or(path))?.sync_all()
    };
    write().inspect_err(|_| _ = fs::remove_file(&draft))
}
