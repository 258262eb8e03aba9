//! Keeping one ledger to one folder of segments, though a copy of a store may share either by a link.
//!
//! Such a copy has the same contents as its original, and would ruin it by tidying. So the segments
//! remember their *home*: the path of their store, and which two folders held its ledger and them.
//! That also shows when a whole store has been copied.

use std::ffi::OsStr;
use std::io::{ErrorKind, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use skyweave_error::{Error, Result};
use skyweave_ledger::Time;
use skyweave_protocol::machine_time;
use skyweave_store::hard_links::{is_linked, replace};

use super::{LEDGER_FILE, SEGMENTS_FOLDER, unreadable};

const HOME_FILE: &str = "segments/home";
/// This shows that a home which is absent was deleted on purpose. Earlier releases made neither file.
const CONSENT_FILE: &str = "segments/home.known";
/// This shows that the store has not been changed since it was copied. It holds a [`Copied`].
const COPY_FILE: &str = "segments/copied";
const PARTS: [&str; 2] = [SEGMENTS_FOLDER, LEDGER_FILE];

/// What a folder may do to the store that it leads to.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Standing {
    /// Anything, for it is the home, or has no link.
    Home,
    /// It has a link, and the segments do not say whose they are. It is read without being tidied,
    /// and becomes the home when it is written to.
    Unproven,
    /// It links to one part of a home that is no longer where it was. It may only be read.
    Guest,
}

#[derive(PartialEq)]
struct Home {
    /// The [`lasting_name`] of the folder that holds each of the [`PARTS`].
    folders: [Vec<u8>; 2],
    path: PathBuf,
}

/// What a copy knows of its original. It is handed on to any copy of the copy.
#[derive(Clone, PartialEq)]
struct Copied {
    /// When the copy was first seen in its original's place.
    put_back: Option<Time>,
    original: PathBuf,
}

impl Copied {
    fn noted_in(folder: &Path) -> Option<Self> {
        let bytes = std::fs::read(folder.join(COPY_FILE)).ok()?;
        let mut lines = bytes.splitn(2, |byte| *byte == b'\n');
        let put_back = str::from_utf8(lines.next()?).ok().and_then(|time| time.parse().ok());
        Some(Self { put_back, original: OsStr::from_bytes(lines.next()?).into() })
    }

    fn to_bytes(&self) -> Vec<u8> {
        let put_back = self.put_back.map(|time| time.to_string()).unwrap_or_default();
        [put_back.as_bytes(), self.original.as_os_str().as_bytes()].join(&b'\n')
    }
}

impl Home {
    fn at(folder: &Path) -> Result<Self> {
        let path = folder.canonicalize().map_err(|cause| unreadable(folder, &cause))?;
        let folders = [path.join(SEGMENTS_FOLDER), real_parent(&path, LEDGER_FILE)];
        Ok(Self { folders: folders.map(|folder| lasting_name(&folder)), path })
    }

    fn remembered_in(folder: &Path) -> Result<Option<Self>> {
        let file = folder.join(HOME_FILE);
        let bytes = match std::fs::read(&file) {
            Err(cause) if cause.kind() == ErrorKind::NotFound => return Ok(None),
            read => read.map_err(|cause| unreadable(&file, &cause))?,
        };
        let lines = Vec::from_iter(bytes.splitn(3, |byte| *byte == b'\n'));
        let [segments, ledger, path] = lines[..] else { return Ok(None) };
        Ok(Some(Self {
            folders: [segments.into(), ledger.into()],
            path: OsStr::from_bytes(path).into(),
        }))
    }

    /// To fail is no error, for a store on a full disk must still be able to make room.
    fn remember(&self) {
        let known = Self::remembered_in(&self.path).ok().flatten();
        let is_known = known.as_ref() == Some(self);
        let noted = Copied::noted_in(&self.path);
        let mut copied = noted.clone().or_else(|| {
            let original = known.map(|home| home.path).unwrap_or_default();
            self.looks_copied().then_some(Copied { put_back: None, original })
        });
        if let Some(copy) = copied.as_mut().filter(|copy| copy.original == self.path) {
            copy.put_back = copy.put_back.filter(|_| is_known).or_else(|| Some(machine_time()));
        }
        let news = copied.filter(|copy| Some(copy) != noted.as_ref()).map(|copy| copy.to_bytes());
        let [segments, ledger] = &self.folders;
        let bytes = [segments, ledger, self.path.as_os_str().as_bytes()].join(&b'\n');
        let ledger = self.path.join(LEDGER_FILE);
        let write =
            |name, bytes| replace(&self.path.join(name), &ledger, |file| file.write_all(bytes));
        let home = [(HOME_FILE, &bytes[..]), (CONSENT_FILE, &[])].into_iter().filter(|_| !is_known);
        let mut files = news.iter().map(|bytes| (COPY_FILE, &bytes[..])).chain(home);
        if let Err(cause) = files.try_for_each(|(name, bytes)| write(name, bytes)) {
            tracing::warn!(%cause, "cannot note where the store is");
        }
    }

    /// Whether the store is in other folders than it remembers, or a copy has been put back into the same ones, as
    /// `rsync -a --delete` does. The note of its last entry was then made later than it says that it was written.
    fn looks_copied(&self) -> bool {
        let is_copied = |note: std::fs::DirEntry| {
            let times = note.metadata().and_then(|file| Ok((file.created()?, file.modified()?)));
            times.is_ok_and(|(born, written)| born > written + Duration::from_millis(1))
        };
        let notes = self.path.join("segments/last-entry").read_dir();
        matches!(Self::remembered_in(&self.path), Ok(Some(home)) if home.folders != self.folders)
            || notes.is_ok_and(|notes| notes.flatten().any(is_copied))
    }

    /// Whether its own part was made after the last entry reached the part that it links to. That entry
    /// was then written in another folder, even if no home was ever remembered.
    fn is_later_than_its_link(&self) -> bool {
        let (own, linked) = match PARTS.map(|part| real_parent(&self.path, part) != self.path) {
            [true, false] => (self.path.clone(), "segments/highest-position"),
            [false, true] => (self.path.join(SEGMENTS_FOLDER), LEDGER_FILE),
            _ => return false,
        };
        self.path.join(linked).metadata().is_ok_and(|file| {
            birth(&own) > Some(Duration::new(file.ctime() as u64, file.ctime_nsec() as u32))
        })
    }

    fn standing(&self) -> Result<Standing> {
        let home = Self::remembered_in(&self.path)?;
        // A copy may have taken the path of a home that was renamed. But in a file system's own
        // snapshot even the folders' names are the same, and then the path has to decide.
        let is_displaced = |home: &Self| {
            home.folders == self.folders
                && Self::at(&home.path).is_ok_and(|there| there.folders != home.folders)
        };
        if let Some(home) = home.as_ref().filter(|home| !is_displaced(home)) {
            check_apart(&self.path, &home.path)?;
        }
        let is_same =
            |part: usize| home.as_ref().is_some_and(|of| of.folders[part] == self.folders[part]);
        let are_same = [0, 1].map(is_same);
        if are_same == [true, true] {
            return Ok(Standing::Home);
        }
        let parents = PARTS.map(|part| real_parent(&self.path, part));
        parents.iter().try_for_each(|parent| check_apart(&self.path, parent))?;
        Ok(match (are_same, parents.map(|parent| parent != self.path)) {
            ([true, _], [true, _]) | ([_, true], [_, true]) => Standing::Guest,
            (_, [false, false]) => Standing::Home,
            _ => Standing::Unproven,
        })
    }
}

/// The standing of a `folder` that is being opened. It fails if that is surely a linked copy.
pub(super) fn enter(folder: &Path) -> Result<Standing> {
    let own = Home::at(folder)?;
    let standing = own.standing()?;
    if standing == Standing::Home {
        own.remember();
    }
    Ok(standing)
}

/// Whether the store in `folder` is a copy that has not been changed since it was copied.
pub(super) fn is_copy(folder: &Path) -> bool {
    Home::at(folder).is_ok_and(|own| own.looks_copied()) || folder.join(COPY_FILE).exists()
}

/// When such a copy was first seen in its original's place, if that is where it is.
pub(super) fn put_back_at(folder: &Path) -> Option<Time> {
    Copied::noted_in(folder)?.put_back
}

/// Notes that it has been changed. If this fails, it only leaps once more.
pub(super) fn stop_being_a_copy(folder: &Path) {
    Home::at(folder).iter().for_each(Home::remember);
    let _ = std::fs::remove_file(folder.join(COPY_FILE));
}

/// Makes a `folder` that is about to be written to the home of its segments, unless it may not be.
pub(super) fn claim(folder: &Path) -> Result<()> {
    let own = Home::at(folder)?;
    let (verb, file) = match own.standing()? {
        Standing::Guest => ("delete", HOME_FILE),
        Standing::Unproven
            if !folder.join(CONSENT_FILE).exists() && own.is_later_than_its_link() =>
        {
            ("create the empty file", CONSENT_FILE)
        }
        Standing::Unproven | Standing::Home => {
            own.remember();
            return Ok(());
        }
    };
    Err(Error::unavailable(format!(
        "{0} has a link to a part of a store that was in another folder, so writing to it could ruin that one. Make a whole copy, as `cp -rL` does. If this is the only one now, {verb} {0}/{file}",
        folder.display()
    )))
}

/// Fails if there is a store in `other` that shares just one of its parts with that in `own`.
fn check_apart(own: &Path, other: &Path) -> Result<()> {
    let is_shared =
        |part| identity(&other.join(part)).map(|of| Some(of) == identity(&own.join(part)));
    let ledgers_folder = |store| identity(&real_parent(store, LEDGER_FILE));
    let is_one_name = ledgers_folder(other) == ledgers_folder(own);
    let was_linked = is_linked(&own.join(LEDGER_FILE));
    let (shared, apart) = match PARTS.map(is_shared) {
        [Some(true), Some(false)] => (SEGMENTS_FOLDER, LEDGER_FILE),
        // Hard links to one ledger become two ledgers as soon as either is written to.
        [Some(false), Some(true)] if is_one_name || !was_linked => (LEDGER_FILE, SEGMENTS_FOLDER),
        [Some(true), Some(true)] if !is_one_name => (SEGMENTS_FOLDER, LEDGER_FILE),
        _ => return Ok(()),
    };
    let (own, other) = (own.display(), other.display());
    Err(Error::unavailable(format!(
        "{own} shares `{shared}` with the store in {other} through a link, so using it would ruin that one. Make a whole copy, as `cp -rL` does. If this folder is to take the other's place, move {other}/{apart} away, and delete {own}/{HOME_FILE}"
    )))
}

/// The folder that a `part` of a `store` really lies in.
fn real_parent(store: &Path, part: &str) -> PathBuf {
    let target = store.join(part).canonicalize().ok();
    target.as_deref().and_then(Path::parent).unwrap_or(store).to_owned()
}

fn identity(path: &Path) -> Option<(u64, u64)> {
    path.metadata().ok().map(|file| (file.dev(), file.ino()))
}

/// What a folder keeps when it is renamed, and a copy does not get. Its device's number may change
/// with any restart, and its inode may be used again, so this is its inode and its time of birth.
fn lasting_name(folder: &Path) -> Vec<u8> {
    let Ok(found) = folder.metadata() else { return Vec::new() };
    format!("{}-{}", found.ino(), birth(folder).unwrap_or_default().as_nanos()).into_bytes()
}

fn birth(folder: &Path) -> Option<Duration> {
    folder.metadata().ok()?.created().ok()?.duration_since(UNIX_EPOCH).ok()
}
