//! Finds the files that a path, a pattern or an address names.

use std::fs;
use std::path::Path;

use glob::{MatchOptions, Pattern};
use skyweave_error::{Error, Result, invalid};

use crate::bucket::{Bucket, Object};
use crate::format::{EXTENSIONS, Format, extension};
use crate::input::{InputFile, unreadable};
use crate::partitions::partition_of;

const WILDCARDS: [char; 3] = ['*', '?', '['];
const AS_A_SHELL: MatchOptions = MatchOptions {
    case_sensitive: true,
    require_literal_separator: true,
    require_literal_leading_dot: true,
};

/// The endings of files that often lie beside a table's, and never hold its rows.
const NOT_DATA_ENDINGS: &str = "bib crc css gif htm html ini ipynb jpeg jpg js log md md5 pdf png \
    properties py rst sh sha1 sha256 sha512 sql svg toml yaml yml";
/// How the names of other such files start, in any case.
const NOT_DATA_STARTS: &str =
    "changelog checksum citation copying licence license manifest md5sum readme sha1sum sha256sum";

/// The one or more files at or under `path`, sorted, and the format that they share.
pub(crate) fn find(path: &Path) -> Result<(Format, Vec<InputFile>)> {
    let text = path.to_str().unwrap_or_default();
    let mut files = Vec::new();
    match (text.strip_prefix("s3://"), fs::metadata(path)) {
        (Some(address), _) => files = in_bucket(address)?,
        (_, Ok(found)) if found.is_dir() => walk(path, &mut files)?,
        (_, Ok(found)) => files.push(InputFile::on_disk(path.to_owned(), found)?),
        (_, Err(_)) if text.contains(WILDCARDS) => expand(path, &mut files)?,
        (_, Err(cause)) => return Err(unreadable(path, &cause)),
    }
    files.sort_by(|left, right| left.path.cmp(&right.path));
    let root = path
        .ancestors()
        .find(|folder| folder.is_dir() || !folder.to_string_lossy().contains(WILDCARDS));
    for file in &mut files {
        file.partition = partition_of(&file.path, root.unwrap_or(path));
    }
    let unknown = files.iter().find(|file| file.path != path && Format::of(&file.path).is_err());
    if let Some(unknown) = unknown {
        return Err(invalid!(
            "{unknown} may hold rows, but its name does not end in {EXTENSIONS}; convert or rename \
             it, move it away, or name only the other files with a pattern such as '**/*.parquet'"
        ));
    }
    let Some(first) = files.first() else {
        return Err(invalid!("{} holds no table; name some {EXTENSIONS} files", path.display()));
    };
    let format = Format::of(&first.path)?;
    if let Some(other) = files.iter().find(|file| Format::of(&file.path) != Ok(format)) {
        return Err(invalid!("{first} and {other} have different formats; move one of them away"));
    }
    Ok((format, files))
}

fn walk(folder: &Path, files: &mut Vec<InputFile>) -> Result<()> {
    for entry in fs::read_dir(folder).map_err(|cause| unreadable(folder, &cause))? {
        visit(&entry.map_err(|cause| unreadable(folder, &cause))?.path(), files)?;
    }
    Ok(())
}

fn visit(path: &Path, files: &mut Vec<InputFile>) -> Result<()> {
    if is_hidden(&path.file_name().unwrap_or_default().to_string_lossy()) {
        return Ok(());
    }
    let found = fs::metadata(path).map_err(|cause| unreadable(path, &cause))?;
    if found.is_dir() {
        walk(path, files)?;
    } else if may_hold_rows(path, found.len()) {
        files.push(InputFile::on_disk(path.to_owned(), found)?);
    }
    Ok(())
}

/// A file of an unknown kind may hold rows, and so must be refused instead of being skipped.
fn may_hold_rows(path: &Path, size_bytes: u64) -> bool {
    let name = path.file_name().unwrap_or_default().to_string_lossy().to_lowercase();
    let is_not_data = NOT_DATA_STARTS.split(' ').any(|start| name.starts_with(start))
        || NOT_DATA_ENDINGS.split(' ').any(|ending| ending == extension(path));
    Format::of(path).is_ok() || (size_bytes > 0 && !is_not_data)
}

/// As in Spark, a name that starts with `_` marks what is no part of the table, unless it is that of
/// a partition. Among a HATS catalog's partitions is a thumbnail, which repeats some of their rows.
fn is_hidden(name: &str) -> bool {
    name.starts_with('.')
        || (name.starts_with('_') && !name.contains('='))
        || name == "data_thumbnail.parquet"
}

fn expand(pattern: &Path, files: &mut Vec<InputFile>) -> Result<()> {
    // A folder that exists means itself, whatever is in its name.
    let folder = pattern.ancestors().find(|folder| folder.is_dir()).unwrap_or(Path::new(""));
    let rest = pattern.strip_prefix(folder).map_err(Error::internal)?;
    let whole = Path::new(&Pattern::escape(&folder.to_string_lossy())).join(rest);
    let paths = glob::glob_with(&whole.to_string_lossy(), AS_A_SHELL).map_err(bad_pattern)?;
    for path in paths {
        visit(&path.map_err(|failure| unreadable(failure.path(), failure.error()))?, files)?;
    }
    // With `**`, a file may be found both by itself and in its folder.
    files.sort_by(|left, right| left.path.cmp(&right.path));
    files.dedup_by(|left, right| left.path == right.path);
    Ok(())
}

fn in_bucket(address: &str) -> Result<Vec<InputFile>> {
    let (name, key) = address.split_once('/').unwrap_or((address, ""));
    let bucket = Bucket::named(name)?;
    let file = |key: &str, object| InputFile::in_bucket(format!("s3://{name}/{key}"), object);
    let wildcard = key.find(WILDCARDS);
    // Some buckets may be read but not listed.
    if wildcard.is_none()
        && Format::of(Path::new(key)).is_ok()
        && let Some(object) = bucket.object(key)?
    {
        return Ok(vec![file(key, object)]);
    }
    let folder = wildcard.map_or(key, |place| &key[..key[..place].rfind('/').unwrap_or(0)]);
    let pattern = wildcard.map(|_| Pattern::new(key.trim_end_matches('/')));
    let pattern = pattern.transpose().map_err(bad_pattern)?;
    let is_wanted = |object: &Object| {
        let key = object.key();
        let matches = |pattern: &Pattern| {
            Path::new(key).ancestors().any(|path| pattern.matches_path_with(path, AS_A_SHELL))
        };
        may_hold_rows(Path::new(key), object.size_bytes())
            && !key.strip_prefix(folder).unwrap_or(key).split('/').any(is_hidden)
            && pattern.as_ref().is_none_or(matches)
    };
    let wanted = bucket.list(folder)?.into_iter().filter(is_wanted);
    Ok(wanted.map(|object| file(object.key(), object.clone())).collect())
}

fn bad_pattern(cause: glob::PatternError) -> Error {
    invalid!("the path is neither a file's nor a sound pattern ({}); check it", cause.msg)
}
