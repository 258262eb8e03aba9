//! The gateway's parts import only from those below them, and only the service knows the `Gateway`.

#![cfg(test)]

use std::fs;
use std::path::{Path, PathBuf};

/// Each part, with the others that it may name.
const PARTS: [(&str, &[&str]); 8] = [
    ("view", &[]),
    ("sharing", &["view"]),
    ("sorting", &["view"]),
    ("replication", &["view"]),
    ("read", &["view", "sharing", "sorting", "replication"]),
    ("receipt", &["view", "sharing", "sorting", "read"]),
    ("upkeep", &["view", "replication"]),
    ("write", &["view", "sharing", "sorting", "replication", "read", "receipt", "upkeep"]),
];

/// The source files of the module at `path`, but for those of its tests.
fn files_of(path: &Path) -> Vec<PathBuf> {
    match fs::read_dir(path) {
        _ if path.file_stem().is_some_and(|name| name == "tests") => Vec::new(),
        Ok(folder) => folder.flat_map(|entry| files_of(&entry.unwrap().path())).collect(),
        Err(_) => vec![path.with_extension("rs")],
    }
}

#[test]
fn no_part_reaches_into_one_above_it() {
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let mut breaches = Vec::new();
    for (part, allowed) in PARTS {
        let others = PARTS.iter().map(|(other, _)| *other).chain(["service"]);
        let forbidden = others.filter(|other| *other != part && !allowed.contains(other));
        let mut names = Vec::from_iter(forbidden.map(|other| format!("crate::{other}")));
        names.extend(["Gateway", "Guarded", "super::super"].map(String::from));
        for file in files_of(&source.join(part)) {
            let text = fs::read_to_string(&file).unwrap();
            let code = text.lines().filter(|line| !line.trim_start().starts_with("//"));
            let breaching = code.filter(|line| names.iter().any(|name| line.contains(name)));
            breaches.extend(breaching.map(|line| format!("{}: {line}", file.display())));
        }
    }
    assert!(breaches.is_empty(), "{breaches:#?}");
}

#[test]
fn every_folder_is_a_known_part() {
    for entry in fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("src")).unwrap() {
        let path = entry.unwrap().path();
        let is_known = path.ends_with("service") || PARTS.iter().any(|(of, _)| path.ends_with(of));
        assert!(is_known || path.is_file(), "say what {} may import", path.display());
    }
}
