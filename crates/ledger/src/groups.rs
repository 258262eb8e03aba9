//! Several commits in one entry, each of which has its own verdict.

use std::sync::Arc;

use imbl::Vector;
use serde::{Deserialize, Serialize};
use skyweave_error::Result;
use skyweave_store::StagingId;

use crate::{Commit, Position, State, Version};

/// A proposer asks for its verdicts at once, unless it was paused, and then it is left in doubt.
const MOST_GROUPS_REMEMBERED: usize = 4096;

/// Commits that are applied in order, just as if each were an entry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Group {
    /// The name under which its proposer asks for the verdicts.
    pub name: StagingId,
    /// Each commit, after the position that the log had reached before its copies were confirmed.
    pub commits: Vec<(Position, Commit)>,
}

/// What became of the commits of the latest groups that this process has applied.
#[derive(Clone, Debug, Default)]
pub(crate) struct Verdicts(Vector<(StagingId, Arc<[Result<Version>]>)>);

impl State {
    /// For each commit of the group called `name`, the first version that shows it, or why it is
    /// void. None if this state has not applied that group lately, as after reading a checkpoint.
    pub fn verdicts_of(&self, name: StagingId) -> Option<&[Result<Version>]> {
        self.verdicts.0.iter().rev().find(|(group, _)| *group == name).map(|(_, all)| &all[..])
    }

    pub(crate) fn commit_group(&mut self, Group { name, commits }: Group) {
        let verdicts = commits.into_iter().map(|(since, commit)| self.commit(commit, Some(since)));
        let verdicts = verdicts.collect();
        self.verdicts.0.push_back((name, verdicts));
        if self.verdicts.0.len() > MOST_GROUPS_REMEMBERED {
            self.verdicts.0.pop_front();
        }
    }
}
