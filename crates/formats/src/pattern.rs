//! Which of the files below a folder are meant. A disk and a bucket follow the same rule.

use std::collections::BTreeSet;

use glob::Pattern;
use skyweave_error::{Result, invalid};

pub(crate) const WILDCARDS: [char; 3] = ['*', '?', '['];

/// The steps of a shell's pattern, one for each level of folders. All that lies below a match is
/// meant too, so a plain folder is a pattern with no steps.
#[derive(Default)]
pub(crate) struct Steps(Vec<Step>);

enum Step {
    /// `**`, which stands for any number of folders.
    AnyDepth,
    Name(Pattern),
}

/// How many steps a path has taken. After `**` that may be one of several numbers, and it is none
/// once the path has left the pattern.
pub(crate) type Progress = BTreeSet<usize>;

impl Steps {
    pub(crate) fn parse(pattern: &str) -> Result<Self> {
        let step = |text| match text {
            "**" => Ok(Step::AnyDepth),
            _ => Pattern::new(text).map(Step::Name).map_err(|cause| {
                invalid!(
                    "the path is neither a file's nor a sound pattern ({}); check it",
                    cause.msg
                )
            }),
        };
        pattern
            .split('/')
            .filter(|text| !text.is_empty())
            .map(step)
            .collect::<Result<_>>()
            .map(Self)
    }

    pub(crate) fn start(&self) -> Progress {
        self.reached_with(0).collect()
    }

    /// The progress of the file or the folder `name`, in a folder that has made `progress`.
    pub(crate) fn enter(&self, progress: &Progress, name: &str) -> Progress {
        let is_plain = !is_hidden(name);
        let next = progress.iter().filter_map(|&taken| match self.0.get(taken) {
            None | Some(Step::AnyDepth) => is_plain.then_some(taken),
            Some(Step::Name(pattern)) => {
                // As in a shell, a hidden name is matched only by a step that spells out its mark.
                let is_asked_for = pattern.as_str().starts_with(['.', '_']);
                ((is_plain || is_asked_for) && pattern.matches(name)).then_some(taken + 1)
            }
        });
        next.flat_map(|taken| self.reached_with(taken)).collect()
    }

    pub(crate) fn is_match(&self, progress: &Progress) -> bool {
        progress.contains(&self.0.len())
    }

    /// The only name that can come next, if the pattern spells one out.
    pub(crate) fn only_name(&self, progress: &Progress) -> Option<&str> {
        match self.0.get(*progress.first().filter(|_| progress.len() == 1)?)? {
            Step::Name(pattern) => Some(pattern.as_str()).filter(|name| !name.contains(WILDCARDS)),
            Step::AnyDepth => None,
        }
    }

    /// `**` may stand for no folder at all, so whoever has come to it has also passed it.
    fn reached_with(&self, taken: usize) -> impl Iterator<Item = usize> + use<> {
        let free = self.0[taken..].iter().take_while(|step| matches!(step, Step::AnyDepth)).count();
        taken..=taken + free
    }
}

/// As in Spark, a name that starts with `_` marks what is no part of the table, unless it is that of
/// a partition. Among a HATS catalog's partitions is a thumbnail, which repeats some of their rows.
fn is_hidden(name: &str) -> bool {
    name.starts_with('.')
        || (name.starts_with('_') && !name.contains('='))
        || name == "data_thumbnail.parquet"
}
