//! All the names that a file has on the way from where it was found to where it is.
//!
//! The ends of that way are not enough. A table's own files or folders may be links, as they are
//! in the cache of a tool that versions data, so only a name in the middle may lie in the table.

use std::collections::HashMap;
use std::path::{Component, Path, PathBuf};

/// Linux follows no more links than this either.
const MOST_LINKS: usize = 40;

/// One of a file's names.
pub(super) struct Name {
    pub(super) path: PathBuf,
    /// Whether a link to this very file leads here, and not only links to folders.
    pub(super) is_target: bool,
}

/// Remembers where each folder's link leads, if it is one.
#[derive(Default)]
pub(super) struct Links(HashMap<PathBuf, Option<PathBuf>>);

impl Links {
    /// The names of the file at `path`, beginning with that one. An object in a bucket has no other.
    pub(super) fn names_of(&mut self, path: PathBuf) -> Vec<Name> {
        let mut names = vec![Name { path, is_target: false }];
        while let Some(last) = names.last().filter(|last| last.path.is_absolute())
            && names.len() <= MOST_LINKS
            && let Some(next) = self.after(last)
        {
            names.push(next);
        }
        names
    }

    /// Follows the first link in a name.
    fn after(&mut self, Name { path, is_target }: &Name) -> Option<Name> {
        for folder in Vec::from_iter(path.ancestors().skip(1)).into_iter().rev() {
            if !self.0.contains_key(folder) {
                self.0.insert(folder.to_owned(), target_of(folder));
            }
            if let Some(target) = &self.0[folder] {
                let path = target.join(path.strip_prefix(folder).ok()?);
                return Some(Name { path, is_target: *is_target });
            }
        }
        Some(Name { path: target_of(path)?, is_target: true })
    }
}

/// Where a `link` leads, with no `..` left in it, and no later link followed.
fn target_of(link: &Path) -> Option<PathBuf> {
    let target = link.parent()?.join(link.read_link().ok()?);
    let goes_up = |part: &&Path| part.components().next_back() == Some(Component::ParentDir);
    match target.ancestors().find(goes_up) {
        Some(start) => Some(start.canonicalize().ok()?.join(target.strip_prefix(start).ok()?)),
        None => Some(target),
    }
}
