//! What a member that has yet to start should do, given what all the members are doing.
//!
//! Without a quorum, some disks must be believed. An acknowledged write is on three of five, and two
//! of those may have been emptied or rolled back. The third can be any member's, so **all five must
//! be heard from**, and no wait is long enough to stand in for an answer.
//!
//! Even then, starting everyone is not safe: one old disk and two laggards could elect a leader and
//! erase the write. So only a bare quorum starts, with the newest disks. A leader then needs every
//! vote, that of the newest disk included, and Raft gives that vote only to a log that is as new.
//! The rest catch up once there is a leader.
//!
//! A disk that is read-only cannot start, but it may hold that last copy. So the others start only
//! if one of them is as new, and that one goes last, for a running member no longer tells how new it is.

use std::fmt;
use std::path::Path;

use serde::{Deserialize, Serialize};

use super::disk::{Digests, Position};

/// What a member was doing when it was asked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Seen {
    /// It did not answer, or it belongs to another ledger.
    Absent,
    /// It has yet to start, and has no ledger. A new one would be told from others by this.
    Blank(String),
    /// It has yet to start, and its disk cannot be used.
    Damaged,
    /// It has yet to start, and its disk's log ends here.
    Waiting(Position, Digests),
    /// The same, but it cannot start, for its disk cannot be written.
    ReadOnly(Position),
    /// It may have its barrier, and so may start at any moment.
    CatchingUp,
    /// It is running in a new ledger that has never had a quorum.
    Founder,
    /// It is running.
    Voter,
}

impl fmt::Display for Seen {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(match self {
            Self::Absent => "absent",
            Self::Blank(_) => "empty",
            Self::Damaged => "damaged",
            Self::Waiting(Position { term, index }, _) => {
                return write!(out, "waiting at entry {index} of term {term}");
            }
            Self::ReadOnly(Position { term, index }) => {
                return write!(out, "read-only at entry {index} of term {term}");
            }
            Self::CatchingUp => "catching up",
            Self::Founder | Self::Voter => "running",
        })
    }
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Plan {
    /// Start as one of the first members of an empty ledger, which is told from others by this.
    Found(String),
    /// Take a copy from the quorum that is running.
    CatchUp,
    /// Start from the disk as it is.
    Resume,
    /// Start with no entries, only to give a vote to the few members that still have the ledger.
    LendVote,
    /// Tell the others that this disk is damaged.
    Disown,
    /// Wait for this.
    Wait(String),
}

pub(super) struct Situation<'a> {
    pub(super) name: &'a str,
    pub(super) may_found: bool,
    /// The members that the operator has said not to wait for.
    pub(super) presumed_lost: &'a [String],
    /// The file by which a person has yet to confirm that, which is needed if they are a majority.
    pub(super) consent_file: Option<&'a Path>,
    /// A member that has been waited for long enough, by the site's standing setting.
    pub(super) overdue: Option<&'a str>,
    /// Every member, this one included, in the order of their names.
    pub(super) members: &'a [(String, Seen)],
}

impl Situation<'_> {
    pub(super) fn plan(&self) -> Plan {
        let is_new = |seen: &Seen| matches!(seen, Seen::Absent | Seen::Blank(_) | Seen::Founder);
        if self.count(|seen| *seen == Seen::Voter) >= self.quorum() {
            Plan::CatchUp
        } else if self.count(is_new) == self.members.len() {
            self.plan_founding()
        } else {
            self.hold_for_consent(self.plan_cold_start())
        }
    }

    /// No member starts because a majority is presumed lost, until a person has confirmed that.
    fn hold_for_consent(&self, plan: Plan) -> Plan {
        let named = self.members.iter().filter(|(name, _)| self.presumed_lost.contains(name));
        let rests_on_a_majority = named.count() >= self.quorum()
            && matches!(plan, Plan::Resume | Plan::LendVote)
            && plan != Self { presumed_lost: &[], ..*self }.plan_cold_start();
        let Some(file) = self.consent_file.filter(|_| rests_on_a_majority) else { return plan };
        Plan::Wait(format!(
            "{} to return. --presume-lost names them, but it may only have been left on. If their \
             disks are really gone, and you accept that acknowledged writes may have gone with \
             them, create the file {}",
            self.presumed_lost.join(","),
            file.display()
        ))
    }

    /// The first member names the ledger, and so goes last: once it is etcd, it cannot tell the name.
    fn plan_founding(&self) -> Plan {
        let is_last = self.count(|seen| *seen != Seen::Founder) == 1;
        match &self.members[0] {
            _ if !self.may_found => wait("members that have the ledger, or --found for a new one"),
            _ if self.count(|seen| *seen == Seen::Absent) > 0 => wait("all to show an empty disk"),
            (first, Seen::Blank(token)) if first != self.name || is_last => {
                Plan::Found(token.clone())
            }
            _ => wait("the others to found the ledger"),
        }
    }

    fn plan_cold_start(&self) -> Plan {
        let (mut disks, mut absent) = (Vec::new(), Vec::new());
        let mut read_only = None;
        for (name, seen) in self.members {
            match seen {
                Seen::Waiting(position, digests) => disks.push((position, &**name, digests)),
                Seen::ReadOnly(position) => read_only = read_only.max(Some((position, &**name))),
                Seen::Absent if self.presumed_lost.contains(name) => {}
                Seen::Absent if self.overdue != Some(name) => absent.push(&**name),
                _ => {}
            }
        }
        disks.sort_unstable_by_key(|(position, name, _)| std::cmp::Reverse((*position, *name)));
        let all: Vec<_> = disks.iter().map(|(.., digests)| *digests).collect();
        let outvoted: Vec<_> =
            disks.iter().filter(|disk| disk.2.are_outvoted(&all)).map(|disk| disk.1).collect();
        let started =
            self.count(|seen| matches!(seen, Seen::Voter | Seen::Founder | Seen::CatchingUp));
        let places = self.quorum().saturating_sub(started);

        if outvoted.contains(&self.name) {
            Plan::Disown
        } else if !outvoted.is_empty() {
            // The evidence would be gone once the others had started.
            wait("a member to see that its database is damaged")
        } else if !absent.is_empty() {
            Plan::Wait(format!(
                "{0}: no quorum is running, an old disk looks like a good one, and so the last \
                 copy of an acknowledged write may be there. Start {0}, on an empty folder if the \
                 disk is gone. Or, to accept that risk, restart the waiting members with \
                 --presume-lost {0}",
                absent.join(",")
            ))
        } else if disks.len() < places {
            self.plan_rescue()
        } else if let Some(((end, name), newest)) = read_only.zip(disks.first())
            && end > newest.0
        {
            Plan::Wait(format!(
                "the disk of {name} to be writable, for the last copy of an acknowledged write may \
                 be there. If it cannot be mended, start {name} on a copy of its folder"
            ))
        } else {
            let goes_last = usize::from(read_only.is_some() && places > 1);
            if disks[goes_last..places].iter().any(|(_, name, _)| *name == self.name) {
                Plan::Resume
            } else {
                wait("the members with the newest disks to form a quorum")
            }
        }
    }

    /// Too few disks are left for a quorum, so acknowledged writes may be gone. The ledger goes on
    /// only if an operator accepts that, by naming all the members that have lost theirs.
    ///
    /// The first of those lend their votes, and no more than make a bare quorum. With no entries they
    /// cannot stand for election, so the newest disk that is left becomes the leader's.
    fn plan_rescue(&self) -> Plan {
        let (lost, kept): (Vec<_>, Vec<_>) =
            self.members.iter().partition(|(name, _)| self.presumed_lost.contains(name));
        let is_accepted = (1..self.quorum()).contains(&kept.len())
            && kept.iter().all(|(_, seen)| matches!(seen, Seen::Waiting(..) | Seen::Voter))
            && !lost.iter().any(|(_, seen)| matches!(seen, Seen::Waiting(..) | Seen::ReadOnly(_)));
        if !is_accepted {
            return wait(
                "a quorum of sound disks. If they are gone, restore from a back-up. Or, to accept \
                 that acknowledged writes may have gone with them, restart the waiting members \
                 with --presume-lost and the names of just those that have no sound disk",
            );
        }
        let lenders = lost[..self.quorum() - kept.len()].iter().map(|(name, _)| &**name);
        let lenders = Vec::from_iter(lenders);
        if kept.iter().any(|(name, _)| name == self.name) {
            Plan::Resume
        } else if kept.iter().any(|(_, seen)| *seen != Seen::Voter) {
            wait("the members that have disks to start")
        } else if lenders.contains(&self.name) {
            Plan::LendVote
        } else {
            Plan::Wait(format!("{} to complete a quorum, on an empty folder", lenders.join(",")))
        }
    }

    fn quorum(&self) -> usize {
        self.members.len() / 2 + 1
    }

    fn count(&self, is_counted: impl Fn(&Seen) -> bool) -> usize {
        self.members.iter().filter(|(_, seen)| is_counted(seen)).count()
    }
}

fn wait(what: &str) -> Plan {
    Plan::Wait(what.into())
}

#[cfg(test)]
mod tests {
    use super::Seen::{Absent, CatchingUp, Damaged, Voter};
    use super::*;

    fn at(term: u64, index: u64) -> Seen {
        Seen::Waiting(Position { term, index }, Digests::default())
    }

    fn who(plan: &Plan, seen: &[Seen; 5], presumed_lost: &str) -> String {
        who_awaiting(None, plan, seen, presumed_lost)
    }

    fn who_awaiting(
        consent_file: Option<&Path>,
        plan: &Plan,
        seen: &[Seen; 5],
        presumed_lost: &str,
    ) -> String {
        let members: Vec<_> = "abcde".chars().map(String::from).zip(seen.clone()).collect();
        let presumed_lost = &presumed_lost.chars().map(String::from).collect::<Vec<_>>();
        let has_plan = |name: &&str| {
            let (may_found, overdue, members) = (false, None, &members);
            Situation { name, may_found, presumed_lost, consent_file, overdue, members }.plan()
                == *plan
        };
        members.iter().map(|(name, _)| &**name).filter(has_plan).collect()
    }

    #[test]
    fn a_bare_quorum_with_the_newest_disks_resumes() {
        let resume = |seen| who(&Plan::Resume, &seen, "");
        assert_eq!(resume([at(3, 5), at(2, 9), at(2, 7), at(2, 7), at(2, 6)]), "abd");
        assert_eq!(resume([Voter, Damaged, at(2, 9), at(2, 7), at(2, 8)]), "ce");
        assert_eq!(resume([Voter, CatchingUp, at(2, 9), at(2, 7), at(2, 8)]), "c");
        assert_eq!(resume([Voter, Voter, Voter, at(9, 9), at(9, 9)]), "");
        assert_eq!(resume([at(2, 1), at(2, 1), Damaged, Damaged, Damaged]), "");
    }

    #[test]
    fn nobody_resumes_while_a_member_is_absent_and_not_presumed_lost() {
        let seen = [at(2, 1), at(2, 1), at(2, 1), Absent, Absent];
        assert_eq!(who(&Plan::Resume, &seen, "d"), "");
        assert_eq!(who(&Plan::Resume, &seen, "de"), "abc");
    }

    #[test]
    fn a_read_only_disk_is_passed_over_only_for_one_as_new_which_goes_last() {
        let read_only = |index| Seen::ReadOnly(Position { term: 2, index });
        let resume = |seen| who(&Plan::Resume, &seen, "");
        assert_eq!(resume([read_only(9), at(2, 9), at(2, 7), at(2, 6), at(2, 8)]), "ce");
        assert_eq!(resume([read_only(9), at(2, 9), Voter, at(2, 6), at(2, 8)]), "e");
        assert_eq!(resume([read_only(9), at(2, 9), Voter, at(2, 6), Voter]), "b");
        assert_eq!(resume([read_only(9), at(2, 8), at(2, 8), at(2, 8), read_only(1)]), "");
        assert_eq!(resume([read_only(9), Voter, Voter, at(2, 8), at(2, 8)]), "");
    }

    #[test]
    fn votes_are_lent_only_once_all_who_lack_a_disk_are_named_and_only_for_a_bare_quorum() {
        let lend = |seen, named| who(&Plan::LendVote, &seen, named);
        assert_eq!(lend([Voter, Damaged, Voter, Damaged, Absent], "bde"), "b");
        assert_eq!(lend([Voter, Absent, Voter, Damaged, Damaged], "bde"), "b");
        assert_eq!(lend([Damaged, Damaged, Voter, Damaged, Damaged], "abde"), "ab");
        assert_eq!(lend([Voter, Damaged, Voter, Damaged, Damaged], "bd"), "");
        assert_eq!(lend([Voter, Damaged, Absent, Damaged, Damaged], "bde"), "");
        assert_eq!(lend([Voter, Damaged, at(2, 1), Damaged, Damaged], "bde"), "");
        assert_eq!(lend([Voter, Damaged, Damaged, Damaged, at(2, 1)], "bcde"), "");
        assert_eq!(lend([Voter, Damaged, Voter, Damaged, at(2, 1)], "bde"), "");
        assert_eq!(lend([const { Damaged }; 5], "abcde"), "");
        assert_eq!(who(&Plan::Resume, &[at(2, 1), Damaged, at(2, 2), Absent, Absent], "bde"), "ac");
    }

    #[test]
    fn naming_a_majority_starts_nobody_until_a_person_confirms_it_and_holds_up_nobody_either() {
        let who = |plan, seen, named| who_awaiting(Some(Path::new("file")), &plan, &seen, named);
        assert_eq!(who(Plan::LendVote, [Voter, Voter, Damaged, Absent, Absent], "cde"), "");
        assert_eq!(who(Plan::Resume, [at(2, 1), at(2, 1), Damaged, Absent, Absent], "cde"), "");
        assert_eq!(who(Plan::Resume, [Voter, Voter, at(2, 1), Absent, Absent], "cde"), "");
        assert_eq!(who(Plan::Resume, [Voter, Voter, at(2, 1), Absent, Absent], "de"), "c");
        assert_eq!(who(Plan::Resume, [Voter, Voter, at(2, 1), Damaged, at(2, 2)], "cde"), "e");
    }

    #[test]
    fn nobody_resumes_until_an_outvoted_database_is_disowned() {
        let holding = |digest| Seen::Waiting(Position::default(), Digests(vec![(7, digest)]));
        let seen = [1, 1, 2, 1, 3].map(holding);
        assert_eq!(who(&Plan::Disown, &seen, ""), "ce");
        assert_eq!(who(&Plan::Resume, &seen, ""), "");
    }
}
