//! Finds the files that a path, a pattern or an address names.

use std::collections::{HashMap, HashSet};
use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use skyweave_error::{Error, Result, invalid};

use crate::bucket::{Bucket, Listing, Object};
use crate::format::{EXTENSIONS, Format, extension, is_gzipped};
use crate::hats::{CATALOG_PROPERTIES, describes_copies};
use crate::input::{InputFile, is_on_web, look_at, unreadable};
use crate::kind::is_named_as_table;
use crate::lakes::without_dead_files;
use crate::partitions::{Partition, partition_of};
use crate::pattern::{Progress, Steps, WILDCARDS};

/// The endings of files that often lie beside a table's, and never hold its rows.
const NOT_DATA_ENDINGS: &str = "bib crc css gif htm html ini ipynb jpeg jpg js log md md5 pdf png \
    properties py rst sh sha1 sha256 sha512 sql svg toml yaml yml";
/// How the names of other such files start, in any case.
const NOT_DATA_STARTS: &str =
    "changelog checksum citation copying licence license manifest md5sum readme sha1sum sha256sum";

/// The one or more files at or under `path`, sorted. Their names must give one format.
pub(crate) fn find(path: &Path) -> Result<Vec<InputFile>> {
    let text = path.to_string_lossy();
    if is_on_web(path) {
        let absent =
            || invalid!("there is no file and no HATS catalog at {text}; check the address");
        return Ok(vec![InputFile::on_web(&text)?.ok_or_else(absent)?]);
    }
    let mut files = match (text.strip_prefix("s3://"), fs::metadata(path)) {
        (Some(address), _) => in_bucket(address)?,
        (_, Ok(found)) if found.is_dir() => Walk::from(path, &Steps::default())?,
        (_, Ok(found)) => vec![InputFile::on_disk(path.to_owned(), found)?],
        (_, Err(_)) if text.contains(WILDCARDS) => {
            // A folder that exists means itself, whatever is in its name.
            let root = path.ancestors().find(|folder| folder.is_dir()).unwrap_or(Path::new(""));
            let rest = path.strip_prefix(root).map_err(Error::internal)?;
            Walk::from(root, &Steps::parse(&rest.to_string_lossy())?)?
        }
        (_, Err(cause)) => return Err(unreadable(path, &cause)),
    };
    files.sort_by(|left, right| left.path.cmp(&right.path));
    // An empty `done.txt` is a mark, unless the tables have that ending too.
    let is_text = |file: &InputFile| extension(&file.path) == "txt";
    if !files.iter().any(|file| is_text(file) && (file.size_bytes() > 0 || file.path == path)) {
        files.retain(|file| !is_text(file));
    }
    // An ending such as `.txt` counts only if all the files have it, for notes are named so too.
    let is_like_first = |file: &InputFile| extension(&file.path) == extension(&files[0].path);
    let are_alike = files.iter().all(|file| is_named_as_table(&file.path) && is_like_first(file));
    let unknown = files.iter().find(|file| file.path != path && Format::of(&file.path).is_err());
    if let Some(unknown) = unknown.filter(|_| !are_alike) {
        return Err(invalid!(
            "{unknown} may hold rows, but its name does not end in {EXTENSIONS}; convert or rename \
             it, move it away, or name only the other files with a pattern such as '**/*.parquet'"
        ));
    }
    if let Some(empty) = files.iter().find(|file| file.size_bytes() == 0) {
        return Err(invalid!(
            "{empty} is empty, so it has no header and may be truncated; copy or write it again"
        ));
    }
    let Some(first) = files.first() else {
        return Err(invalid!("{} holds no table; name some {EXTENSIONS} files", path.display()));
    };
    let format = Format::of(&first.path).ok();
    if let Some(other) = files.iter().find(|file| Format::of(&file.path).ok() != format) {
        return Err(invalid!("{first} and {other} have different formats; move one of them away"));
    }
    check_none_is_a_copy(&files)?;
    Ok(files)
}

/// Refuses two files whose names differ only in their endings, as `a.fit` and `a.fits.gz` do. Their
/// rows would count twice, and neither can be passed over, because one may have been edited.
fn check_none_is_a_copy(files: &[InputFile]) -> Result<()> {
    let mut by_stem = HashMap::new();
    for file in files {
        let unpacked =
            if is_gzipped(&file.path) { file.path.with_extension("") } else { file.path.clone() };
        if let Some(other) = by_stem.insert(unpacked.with_extension(""), file) {
            return Err(invalid!(
                "{other} and {file} seem to be copies of one table, so its rows would be read twice; \
                 move one of them away, rename it if it is another table, or name only one kind \
                 with a pattern such as '**/*.gz'"
            ));
        }
    }
    Ok(())
}

/// A walk over a disk. It follows links, but finds each file once however many names lead to it.
struct Walk<'a> {
    root: &'a Path,
    steps: &'a Steps,
    /// The folders that lead to the present one. A link back to any of them is a loop.
    trail: Vec<(Identity, Progress)>,
    /// A file that is linked into two partitions gives other rows in each, so it counts in both.
    seen: HashSet<(Identity, Progress, Partition)>,
    files: Vec<InputFile>,
    /// Broken links that the pattern does not match, but would go on into if they were folders.
    dead_ends: Vec<PathBuf>,
}

/// What all the names of one file or folder have in common.
#[derive(Clone, PartialEq, Eq, Hash)]
enum Identity {
    Resolved(PathBuf),
    /// Used only for hard links, because some file systems give many files the same number.
    Inode(u64, u64),
}

impl<'a> Walk<'a> {
    fn from(root: &'a Path, steps: &'a Steps) -> Result<Vec<InputFile>> {
        let (trail, seen, files, dead_ends) = Default::default();
        let mut walk = Self { root, steps, trail, seen, files, dead_ends };
        walk.folder(root, steps.start())?;
        // Nothing says what a broken link led to. One that is named like a table is taken for a
        // file, unless it has the format of the rest, for Spark names its folders like their files.
        let wanted = walk.files.first().and_then(|file| Format::of(&file.path).ok());
        let may_be_folder =
            |link: &&PathBuf| Format::of(link).ok().is_none_or(|of| Some(of) == wanted);
        if let Some(link) = walk.dead_ends.iter().find(may_be_folder) {
            return Err(invalid!(
                "{} is a broken link, and may stand for a folder of tables; mount its disk, remove \
                 it, or use a pattern that does not lead into it",
                link.display()
            ));
        }
        let whole_root = root.join(".").canonicalize().map_err(|cause| unreadable(root, &cause))?;
        without_dead_files(walk.files, (root, &whole_root), &on_disk_in)
    }

    fn folder(&mut self, folder: &Path, progress: Progress) -> Result<()> {
        let failed = |cause| unreadable(folder, &cause);
        let inside = folder.join(".");
        let place = (Identity::Resolved(inside.canonicalize().map_err(failed)?), progress.clone());
        let partition = partition_of(&folder.join("any file"), self.root);
        if self.trail.contains(&place)
            || !self.seen.insert((place.0.clone(), progress.clone(), partition))
        {
            return Ok(());
        }
        // Some folders may be passed through but not listed.
        let only_name = self.steps.only_name(&progress);
        let mut names = match only_name {
            Some(name) => vec![name.into()],
            None => fs::read_dir(&inside)
                .and_then(|entries| entries.map(|entry| Ok(entry?.file_name())).collect())
                .map_err(failed)?,
        };
        names.sort();
        self.trail.push(place);
        for name in names {
            let progress = self.steps.enter(&progress, &name.to_string_lossy());
            if !progress.is_empty() {
                self.entry(folder.join(name), progress, only_name.is_some())?;
            }
        }
        self.trail.pop();
        Ok(())
    }

    fn entry(&mut self, path: PathBuf, progress: Progress, is_spelt_out: bool) -> Result<()> {
        let is_match = self.steps.is_match(&progress);
        let Some(found) = look_at(&path)? else {
            match path.is_symlink() {
                true if !is_match => self.dead_ends.push(path),
                false if is_spelt_out => {}
                _ => return Err(unreadable(&path, &ErrorKind::NotFound.into())),
            }
            return Ok(());
        };
        if found.is_dir() {
            if is_spelt_out || !holds_copies(&path)? {
                self.folder(&path, progress)?;
            }
        } else if is_match && may_hold_rows(&path, found.len()) {
            let identity = match found.nlink() {
                2.. => Identity::Inode(found.dev(), found.ino()),
                _ => Identity::Resolved(path.canonicalize().map_err(|e| unreadable(&path, &e))?),
            };
            let partition = partition_of(&path, self.root);
            if self.seen.insert((identity, Progress::new(), partition.clone())) {
                self.files.push(InputFile::on_disk(path, found)?.in_partition(partition));
            }
        }
        Ok(())
    }
}

/// The files that lie directly in `folder`, if there is one.
pub(crate) fn on_disk_in(folder: &Path) -> Result<Vec<InputFile>> {
    let (mut files, failed) = (Vec::new(), |cause| unreadable(folder, &cause));
    if look_at(folder)?.is_some_and(|found| found.is_dir()) {
        for entry in fs::read_dir(folder).map_err(failed)? {
            files.extend(InputFile::at(&entry.map_err(failed)?.path())?);
        }
    }
    Ok(files)
}

/// Whether `folder` is a HATS table that only repeats rows of a catalog.
fn holds_copies(folder: &Path) -> Result<bool> {
    for path in CATALOG_PROPERTIES.map(|name| folder.join(name)) {
        if let Some(found) = look_at(&path)?
            && found.is_file()
            && describes_copies(&InputFile::on_disk(path, found)?)?
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// A file of an unknown kind may hold rows, and so must be refused instead of being skipped.
fn may_hold_rows(path: &Path, size_bytes: u64) -> bool {
    let name = path.file_name().unwrap_or_default().to_string_lossy().to_lowercase();
    let is_not_data = NOT_DATA_STARTS.split(' ').any(|start| name.starts_with(start))
        || NOT_DATA_ENDINGS.split(' ').any(|ending| ending == extension(path));
    Format::of(path).is_ok() || ((size_bytes > 0 || is_named_as_table(path)) && !is_not_data)
}

/// Where `key` becomes a pattern. As on a disk, a name in brackets that exists means itself.
fn first_wildcard(bucket: &Arc<Bucket>, key: &str) -> Result<Option<usize>> {
    let mut start = 0;
    while let Some(place) = key[start..].find(WILDCARDS).map(|place| start + place) {
        start = key[place..].find('/').map_or(key.len(), |end| place + end);
        let name = &key[..start];
        let exists =
            || Ok::<_, Error>(bucket.object(name)?.is_some() || !bucket.list(name)?.is_empty());
        if name.contains(['*', '?']) || !exists()? {
            return Ok(Some(place));
        }
    }
    Ok(None)
}

fn in_bucket(address: &str) -> Result<Vec<InputFile>> {
    let (name, key) = address.split_once('/').unwrap_or((address, ""));
    let bucket = Bucket::named(name)?;
    let file = |key: &str, object| InputFile::in_bucket(format!("s3://{name}/{key}"), object);
    let wildcard = first_wildcard(&bucket, key)?;
    // Some buckets may be read but not listed.
    if wildcard.is_none()
        && is_named_as_table(Path::new(key))
        && let Some(object) = bucket.object(key)?
        && (object.size_bytes() > 0 || bucket.list(key)?.is_empty())
    {
        return Ok(vec![file(key, object)]);
    }
    let folder = wildcard.map_or(key, |place| &key[..key[..place].rfind('/').unwrap_or(0)]);
    let steps =
        wildcard.map(|_| Steps::parse(&key[folder.len()..])).transpose()?.unwrap_or_default();
    let root = PathBuf::from(format!("s3://{name}/{folder}"));
    let Listing { objects, odd_keys } = bucket.list(folder)?;
    let listed = |(key, object): &(String, Object)| file(key, object.clone());
    let mut copies = HashSet::new();
    for file in objects.iter().map(listed) {
        let is_properties = CATALOG_PROPERTIES.iter().any(|name| file.path.ends_with(name));
        if is_properties && describes_copies(&file)? {
            copies.extend(file.path.parent().map(Path::to_owned));
        }
    }
    let is_wanted = |whole: &Path, size_bytes| {
        let (mut path, mut progress) = (root.clone(), steps.start());
        for name in whole.iter().skip(root.iter().count()) {
            path.push(name);
            if copies.contains(&path) && steps.only_name(&progress).is_none() {
                return false;
            }
            progress = steps.enter(&progress, &name.to_string_lossy());
        }
        steps.is_match(&progress) && may_hold_rows(whole, size_bytes)
    };
    let mut odd = odd_keys.iter().map(|key| format!("s3://{name}/{key}"));
    if let Some(address) = odd.find(|address| is_wanted(Path::new(address), u64::MAX)) {
        return Err(invalid!(
            "{address:?} may hold rows, but a key with `//`, `/./` or a control character cannot be \
             read; give it another key, or use a pattern that leaves it out"
        ));
    }
    let partitioned = |file: InputFile| {
        let partition = partition_of(&file.path, &root);
        file.in_partition(partition)
    };
    let files = objects.iter().map(listed).filter(|file| is_wanted(&file.path, file.size_bytes()));
    let mut by_folder = HashMap::<_, Vec<_>>::new();
    for file in objects.iter().map(listed) {
        by_folder.entry(file.path.parent().map(Path::to_owned)).or_default().push(file);
    }
    let files_in = |folder: &Path| match folder.strip_prefix(format!("s3://{name}")) {
        _ if folder.starts_with(&root) => {
            Ok(by_folder.get(&Some(folder.to_owned())).cloned().unwrap_or_default())
        }
        Ok(key) => {
            Ok(Vec::from_iter(bucket.directly_in(&key.to_string_lossy())?.iter().map(listed)))
        }
        Err(_) => Ok(Vec::new()),
    };
    without_dead_files(files.map(partitioned).collect(), (&root, &root), &files_in)
}
