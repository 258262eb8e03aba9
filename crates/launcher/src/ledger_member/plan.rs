//! What a member does when it finds no quorum to rejoin.
//!
//! Starting everyone is not safe: a majority that lacks an acknowledged write, thanks to one old
//! disk, could elect a leader and erase it. So only a bare quorum starts, with the newest disks. A
//! leader then needs every vote, that of the newest disk included, and Raft gives that vote only to
//! a log that is as new. The rest rejoin as learners once there is a leader.

use super::disk::Position;

/// What a member was doing when it was asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Seen {
    /// It did not answer.
    Absent,
    /// It has yet to start, and its disk has no vote.
    Blank,
    /// It has yet to start, and its disk's log ends here.
    Waiting(Position),
    /// It is running in a new ledger that has never had a quorum.
    Founder,
    /// It is running, and has a vote.
    Voter,
    /// It is running without a vote.
    Learner,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Plan {
    /// Start as one of the first members of an empty ledger.
    Found,
    /// Start from the disk as it is, with a vote.
    Resume,
    /// Wait for this.
    Wait(&'static str),
}

pub(super) struct Situation<'a> {
    pub(super) name: &'a str,
    /// It was told to found a ledger, and every member has shown that it has none.
    pub(super) may_found: bool,
    /// No member is absent, or those who are have been waited for.
    pub(super) settled: bool,
    /// Every member by name, this one included.
    pub(super) members: &'a [(String, Seen)],
}

impl Situation<'_> {
    pub(super) fn plan(&self) -> Plan {
        if self.may_found {
            return Plan::Found;
        }
        let count = |state| self.members.iter().filter(|(_, seen)| *seen == state).count();
        let quorum = self.members.len() / 2 + 1;
        let places = quorum.saturating_sub(count(Seen::Voter) + count(Seen::Founder));
        let mut disks = Vec::new();
        for (name, seen) in self.members {
            if let Seen::Waiting(position) = seen {
                disks.push((position, name));
            }
        }
        disks.sort_unstable_by(|one, other| other.cmp(one));

        if disks.is_empty() && places == quorum {
            Plan::Wait("members that have the ledger (to found a new one, start all and say so)")
        } else if disks.len() < places {
            Plan::Wait("a quorum of members that still have their disks")
        } else if !disks[..places].iter().any(|(_, name)| *name == self.name) {
            Plan::Wait("the others to form a quorum and admit it")
        } else if !self.settled {
            Plan::Wait("absent members, whose disks may be newer")
        } else {
            Plan::Resume
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Seen::{Absent, Blank, Learner, Voter};
    use super::*;

    fn at(term: u64, index: u64) -> Seen {
        Seen::Waiting(Position { term, index })
    }

    fn who_resumes(seen: [Seen; 5], settled: bool) -> String {
        let members: Vec<_> = "abcde".chars().map(String::from).zip(seen).collect();
        let resumes = |name: &&str| {
            let situation = Situation { name, may_found: false, settled, members: &members };
            situation.plan() == Plan::Resume
        };
        members.iter().map(|(name, _)| &**name).filter(resumes).collect()
    }

    #[test]
    fn a_bare_quorum_with_the_newest_disks_resumes() {
        assert_eq!(who_resumes([at(3, 5), at(2, 9), at(2, 7), at(2, 7), at(2, 6)], true), "abd");
        assert_eq!(who_resumes([Voter, Learner, at(2, 9), at(2, 7), at(2, 8)], true), "ce");
        assert_eq!(who_resumes([Voter, Voter, Voter, at(9, 9), at(9, 9)], true), "");
    }

    #[test]
    fn nobody_resumes_until_the_absent_have_had_time() {
        let seen = [at(2, 1), at(2, 1), at(2, 1), Absent, Blank];
        assert_eq!(who_resumes(seen, false), "");
        assert_eq!(who_resumes(seen, true), "abc");
    }

    #[test]
    fn nobody_resumes_if_too_few_disks_are_left() {
        assert_eq!(who_resumes([at(2, 1), at(2, 1), Blank, Blank, Blank], true), "");
    }
}
