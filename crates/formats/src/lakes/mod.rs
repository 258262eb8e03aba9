//! Folders in which a log says which files are the table, as in Delta Lake, Iceberg and Hudi.
//!
//! Such a folder keeps files whose rows were deleted, rewritten or never committed. So a file that was
//! found under one counts only if its log has been read and lists it. That holds for a part of the
//! folder, for a pattern and for links too: a file is judged by the first of its names that lies in
//! a table. Only a file that is named by itself is taken as it is.

mod delta;
mod links;

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ffi::OsString;
use std::path::{Path, PathBuf};

use skyweave_error::{Error, Result, invalid};

use self::links::{Links, Name};
use crate::files::on_disk_in;
use crate::format::extension;
use crate::input::InputFile;

const DELTA: &str = "Delta Lake";

/// Whether a file of this name shows whose log its folder is.
type IsSign = fn(&str) -> bool;

/// Each format, the folder of its log, and a file that is in there.
const FORMATS: [(&str, &str, IsSign); 5] = [
    (DELTA, "_delta_log", |_| true),
    ("Hudi", ".hoodie", |_| true),
    ("Spark Structured Streaming", "_spark_metadata", |_| true),
    ("Iceberg", "metadata", |name| {
        name.contains(".metadata.json")
            && name.trim_start_matches('v').starts_with(char::is_numeric)
    }),
    ("Paimon", "schema", |name| name == "schema-0"),
];

/// DuckLake keeps its log in a database, so only the names of its files give it away.
const DUCKLAKE_START: &str = "ducklake-";

const IN_A_DATABASE: &str = "keeps its log in a database";

/// Gives the files that lie directly in a folder, and none if there is no such folder.
pub(crate) type FilesIn<'a> = &'a dyn Fn(&Path) -> Result<Vec<InputFile>>;

/// Those of the `files` that belong to their table. They were found under `root`, whose full path is `whole_root`.
pub(crate) fn without_dead_files(
    files: Vec<InputFile>,
    (root, whole_root): (&Path, &Path),
    files_in: FilesIn<'_>,
) -> Result<Vec<InputFile>> {
    let (mut kept, mut logs, mut last_dead) = (Vec::new(), HashMap::new(), None);
    let (mut links, mut reached, mut picked) = (Links::default(), HashSet::new(), BTreeMap::new());
    let mut table_of = |path: &Path| {
        for folder in path.ancestors().skip(1) {
            if !logs.contains_key(folder) {
                logs.insert(folder.to_owned(), live_files(folder, whole_root, files_in)?);
            }
            if let Some(live) = &logs[folder] {
                return Ok(Some((folder.to_owned(), live.contains(path))));
            }
        }
        Ok::<_, Error>(None)
    };
    'files: for file in files {
        let path = whole_root.join(file.path.strip_prefix(root).map_err(Error::internal)?);
        let names = links.names_of(path);
        let is_columnar = names.iter().any(|name| is_columnar(&name.path));
        let is_ducklakes = |name: &Name| last_step(&name.path).starts_with(DUCKLAKE_START);
        if is_columnar && names.iter().any(is_ducklakes) {
            return Err(unread(&file, "DuckLake", IN_A_DATABASE));
        }
        for Name { path, is_target } in names {
            match table_of(&path)? {
                None => continue,
                Some((_, true)) => drop(reached.insert(path)),
                // Delta Lake has only Parquet, so this is something else that is kept beside it.
                Some((_, false)) if !is_columnar => {}
                Some((table, false)) => {
                    picked.extend(is_target.then(|| (table, file.to_string())));
                    last_dead = Some(file);
                    continue 'files;
                }
            }
            break;
        }
        kept.push(file);
    }
    // Links may have been made for an older version, whose rows have since moved to other files.
    for (table, link) in picked {
        if !logs[&table].iter().all(|live| live.is_subset(&reached)) {
            return Err(invalid!(
                "{link} is a link to a file that the {DELTA} table {} does not list, and not all \
                 that it lists are linked; name the table's folder, or make the links again",
                table.display()
            ));
        }
    }
    match last_dead.filter(|_| kept.is_empty()) {
        Some(dead) => Err(invalid!(
            "{dead} lies in a {DELTA} table, whose log lists none of the files that were named; \
             name the table's folder, or move those files out of it"
        )),
        None => Ok(kept),
    }
}

/// Refuses files on a disk that another library has chosen, unless each belongs to any table that it lies in.
pub fn check_files_are_live(paths: &[PathBuf]) -> Result<()> {
    let whole = |path| InputFile::at(&std::path::absolute(path).map_err(Error::internal)?);
    let files =
        paths.iter().filter_map(|path| whole(path).transpose()).collect::<Result<Vec<_>>>()?;
    let root = Path::new("/");
    let live = without_dead_files(files.clone(), (root, root), &on_disk_in)?;
    let live = HashSet::<_>::from_iter(live.iter().map(|file| &file.path));
    files.iter().find(|file| !live.contains(&file.path)).map_or(Ok(()), |dead| {
        Err(invalid!(
            "{dead} lies in a {DELTA} table whose log does not list it, so its rows were deleted or \
             never committed; pass the path of the table's folder"
        ))
    })
}

/// The same for files that only that library can reach. It gives the `names_in` a folder, and no log is read.
pub fn check_files_have_no_log(
    paths: &[PathBuf],
    names_in: &dyn Fn(&Path) -> Vec<String>,
) -> Result<()> {
    for folder in BTreeSet::from_iter(paths.iter().flat_map(|path| path.ancestors().skip(1))) {
        for (format, log, is_sign) in FORMATS {
            if names_in(&folder.join(log)).iter().any(|name| is_sign(name)) {
                return Err(unread(&folder.display(), format, "has a log which pyarrow ignores"));
            }
        }
    }
    let is_ducklakes = |path: &&PathBuf| last_step(path).starts_with(DUCKLAKE_START);
    let file = paths.iter().find(is_ducklakes);
    file.map_or(Ok(()), |file| Err(unread(&file.display(), "DuckLake", IN_A_DATABASE)))
}

fn is_columnar(path: &Path) -> bool {
    matches!(extension(path).as_str(), "parquet" | "avro" | "orc")
}

/// The files of the table whose log is in `folder`, if there is one. All that lie under `root` exist.
fn live_files(
    folder: &Path,
    root: &Path,
    files_in: FilesIn<'_>,
) -> Result<Option<HashSet<PathBuf>>> {
    for (format, log, is_sign) in FORMATS {
        let log = match files_in(&folder.join(log)) {
            // Anyone may have a closed folder with such a plain name, far above the files.
            Err(Error::InvalidInput(_)) if log.starts_with(char::is_alphabetic) => continue,
            log => log?,
        };
        if !log.iter().any(|file| is_sign(&name_of(file))) {
            continue;
        } else if format != DELTA {
            return Err(unread(&folder.display(), format, "has a log that Skyweave cannot read"));
        }
        let live = delta::live_files(folder, &log)?;
        let mut present = HashMap::<_, HashSet<OsString>>::new();
        for path in live.iter().filter(|path| path.starts_with(root)) {
            let (Some(parent), Some(name)) = (path.parent(), path.file_name()) else { continue };
            if !present.contains_key(parent) {
                let names = files_in(parent)?.into_iter().map(|file| name_of(&file).into());
                present.insert(parent, names.collect());
            }
            if !present[parent].contains(name) {
                return Err(invalid!(
                    "{} is missing, though its {DELTA} table lists it; copy the whole table again",
                    path.display()
                ));
            }
        }
        return Ok(Some(live));
    }
    Ok(None)
}

fn name_of(file: &InputFile) -> String {
    last_step(&file.path)
}

fn last_step(path: &Path) -> String {
    path.file_name().unwrap_or_default().to_string_lossy().into_owned()
}

fn unread(place: &dyn std::fmt::Display, format: &str, reason: &str) -> Error {
    invalid!(
        "{place} belongs to a table of {format} that {reason}, so its files may hold rows that were \
         deleted or never committed; read it with that format's own library, and pass the Arrow \
         table or stream in Python, or write it out as plain Parquet"
    )
}
