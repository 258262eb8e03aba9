//! The files of a Delta Lake table, from a log that still has every commit. A table whose rows are
//! anything but the plain rows of those files is refused.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::io::BufReader;
use std::path::{Component, Path, PathBuf};

use percent_encoding::percent_decode_str;
use serde_json::{Deserializer, Value};
use skyweave_error::Result;

use super::{DELTA, name_of, unread};
use crate::input::InputFile;
use crate::partitions::partition_of;

/// The features that a table may ask of its readers. Where the first two are used, it is refused.
const KNOWN_FEATURES: [&str; 7] = [
    "columnMapping",
    "deletionVectors",
    "timestampNtz",
    "typeWidening",
    "v2Checkpoint",
    "vacuumProtocolCheck",
    "variantType",
];

const NEWEST_READER_VERSION: u64 = 3;

/// The files of the newest version of the table in `folder`, whose `log` has these files.
pub(super) fn live_files(folder: &Path, log: &[InputFile]) -> Result<HashSet<PathBuf>> {
    let refusal = |reason: &str| unread(&folder.display(), DELTA, reason);
    let (mut commits, mut newest) = (BTreeMap::new(), 0);
    for file in log {
        if let Some((version, kind)) = name_of(file).split_once('.')
            && let Ok(version) = version.parse::<u64>()
        {
            newest = newest.max(version);
            commits.extend((kind == "json").then_some((version, file)));
        }
    }
    let (mut live, mut protocol, mut metadata) = (HashMap::new(), Value::Null, Value::Null);
    for version in 0..=newest {
        let lacking = || refusal(&format!("no longer has commit {version} in its log"));
        let contents = BufReader::new(commits.get(&version).ok_or_else(lacking)?.contents()?);
        let actions = Deserializer::from_reader(contents).into_iter::<Value>();
        let actions = actions.collect::<Result<Vec<_>, _>>().ok().filter(|all| !all.is_empty());
        let actions = actions.ok_or_else(|| refusal(&format!("has a damaged commit {version}")))?;
        let path_in = |action: &Value| {
            let path = percent_decode_str(action["path"].as_str()?).decode_utf8_lossy();
            Some(folder.join(&*path))
        };
        // A commit may remove a file and add it again, in either order.
        for removed in actions.iter().filter_map(|action| path_in(&action["remove"])) {
            live.remove(&removed);
        }
        for mut action in actions {
            if let Some(path) = path_in(&action["add"]) {
                live.insert(path.clone(), flaw_in(&action["add"], &path, folder));
            }
            for (name, latest) in [("protocol", &mut protocol), ("metaData", &mut metadata)] {
                if let Some(given) = action.get_mut(name).filter(|it| it.is_object()) {
                    *latest = given.take();
                }
            }
        }
    }
    let mut features = protocol["readerFeatures"].as_array().into_iter().flatten();
    let mapping = &metadata["configuration"]["delta.columnMapping.mode"];
    if protocol["minReaderVersion"].as_u64().is_none_or(|least| least > NEWEST_READER_VERSION) {
        Err(refusal("has an unknown version"))
    } else if let Some(feature) =
        features.find(|it| !KNOWN_FEATURES.contains(&it.as_str().unwrap_or_default()))
    {
        Err(refusal(&format!("needs the feature {feature}")))
    } else if !mapping.is_null() && mapping != "none" {
        Err(refusal("maps its columns to other names"))
    } else if let Some(flaw) = live.values().flatten().min() {
        Err(refusal(flaw))
    } else {
        Ok(live.into_keys().collect())
    }
}

/// Why the file that an action adds at `path` cannot be read as plain Parquet, if it cannot.
fn flaw_in(add: &Value, path: &Path, folder: &Path) -> Option<&'static str> {
    let given = add["path"].as_str().unwrap_or_default();
    let is_inside = Path::new(given).components().all(|step| matches!(step, Component::Normal(_)));
    let in_folders = partition_of(path, folder);
    let mut partitions = add["partitionValues"].as_object().into_iter().flatten();
    if add["deletionVector"].is_object() {
        Some("has deletion vectors")
    } else if !is_inside || given.contains(":/") {
        Some("has files outside its folder")
    } else if !partitions.all(|(name, _)| in_folders.iter().any(|(known, _)| known == name)) {
        Some("has the values of its partitions only in its log")
    } else {
        None
    }
}
