//! What a waiting member should do, given what all the members are doing.
//!
//! Without a quorum, some disks must be believed. An acknowledged entry is on three of five, and two
//! of those may have been emptied or rolled back. The third can be any member's, so **all five must
//! be heard from**, and no wait is long enough to stand in for an answer. The newest disk of the five
//! then has every acknowledged entry, and its member begins the next epoch.
//!
//! A disk that is read-only cannot begin one, but it may hold that last copy. So the others go on
//! only if one of them is as new.

use crate::heritage::outvoted;
use crate::protocol::{Excuse, Status};
use crate::record::{End, Identity, Roster};
use crate::tenancy::advice_to_the_replaced;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Plan {
    /// Copy the log from the member at this place, whose roster already has this process.
    Enter(usize),
    /// Copy the log from the member at this place, and ask to be admitted.
    Join(usize),
    /// Those that still run are to leave their epoch, for a new one can then begin.
    Halt,
    /// Begin an epoch of this ledger, or found a new ledger if none is given.
    Begin(Option<u64>),
    /// Wait for this.
    Wait(String),
}

/// What one member has heard from all of them.
pub(crate) struct Census<'a> {
    names: &'a [String],
    place: usize,
    /// The ledger that this member belongs to, or should.
    pub(crate) ledger: Option<u64>,
    /// A member is absent if it did not answer, belongs to another ledger, or is a replaced machine.
    pub(crate) statuses: Vec<Option<Status>>,
    /// This member's ledger and that of most members, if they differ.
    pub(crate) foreign: Option<(u64, u64)>,
    /// The places at which a machine answered that the newest log shows to have been replaced.
    replaced: Vec<usize>,
    /// The places whose disks it shows to be old. Each was rolled back, or is on a replaced machine
    /// that cannot be recognised.
    pub(crate) outdated: Vec<usize>,
}

impl<'a> Census<'a> {
    pub(crate) fn new(
        names: &'a [String],
        place: usize,
        mut statuses: Vec<Option<Status>>,
    ) -> Self {
        let allegiance = |status: &Status| status.disk.ledger.filter(|_| status.disk.has_history);
        let holders = |ledger| {
            statuses.iter().flatten().filter(|status| allegiance(status) == Some(ledger)).count()
        };
        let known = statuses.iter().flatten().filter_map(|of| Some((of.disk.ledger?, of.disk.end)));
        let of_most = known.max_by_key(|(ledger, end)| (holders(*ledger), *end)).map(|most| most.0);
        let own = statuses[place].as_ref().and_then(allegiance);
        let foreign = own.zip(of_most).filter(|(own, most)| own != most);
        let foreign = foreign.filter(|(_, most)| 2 * holders(*most) > names.len());
        let ledger = own.or(of_most);
        for heard in &mut statuses {
            heard.take_if(|status| allegiance(status).is_some_and(|of| Some(of) != ledger));
            if let Some(status) = heard.as_mut().filter(|status| status.disk.ledger != ledger) {
                status.disk.end = None;
            }
        }
        let digests = statuses.iter().map(|of| of.as_ref().map_or(&[][..], |of| &of.digests));
        for place in outvoted(&Vec::from_iter(digests)) {
            if let Some(status) = &mut statuses[place] {
                (status.disk.end, status.disk.is_damaged) = (None, true);
            }
        }
        let newest = statuses.iter().flatten().filter(|status| status.disk.end.is_some());
        let newest = newest.max_by_key(|status| status.disk.end);
        let [replaced, outdated] = [Status::is_replaced_in, Status::is_outdated_in].map(|is_so| {
            Vec::from_iter((0..names.len()).filter(|other| {
                let both = statuses[*other].as_ref().zip(newest);
                both.is_some_and(|(status, newest)| is_so(status, &newest.tenancies))
            }))
        });
        replaced.iter().filter(|other| **other != place).for_each(|other| statuses[*other] = None);
        Self { names, place, ledger, statuses, foreign, replaced, outdated }
    }

    /// Whether this very machine has been replaced.
    pub(crate) fn is_replaced(&self) -> bool {
        self.replaced.contains(&self.place)
    }

    /// The plan. `unconfirmed` is a majority that the operator has named as lost, with the file by
    /// which a person has yet to confirm that.
    pub(crate) fn plan(&self, unconfirmed: Option<(&Excuse, &str)>) -> Plan {
        if let Some(plan) = self.plan_beside_a_quorum() {
            return plan;
        }
        if let Some(plan) = self.plan_any_cold_start() {
            return plan;
        }
        if let Some((excuse, file)) = unconfirmed
            && self.plan_cold_start(excuse).is_ok()
        {
            return Plan::Wait(format!(
                "{} to return. --presume-lost names them, but it may only have been left on. If their \
                 disks are really gone, and you accept that acknowledged writes may have gone with \
                 them, create the file {file}",
                self.named(excuse.named.iter().copied())
            ));
        }
        match self.source(|_| true).filter(|_| self.running().count() >= self.quorum()) {
            Some(source) => Plan::Join(source),
            None => {
                let own = self.statuses[self.place].as_ref().map(|own| own.excuse.clone());
                Plan::Wait(self.plan_cold_start(&own.unwrap_or_default()).err().unwrap_or_else(
                    || {
                        "most members to agree on who is lost. Give each that is waiting the same \
                     --presume-lost or --presume-lost-after, and see what its log asks for"
                            .into()
                    },
                ))
            }
        }
    }

    /// Whether a member that is running should leave its epoch. Each judges that for itself, so a
    /// machine that has been replaced, and that nobody asks, can stop no one.
    pub(crate) fn should_halt(&self) -> bool {
        self.voting() < self.quorum() && self.plan_any_cold_start() == Some(Plan::Halt)
    }

    fn voting(&self) -> usize {
        self.running().filter(|(_, status, _)| status.is_voting()).count()
    }

    /// A quorum must be willing, so that a flag which was forgotten on one machine decides nothing.
    /// Those that have been running were not restarted to give a flag, and go along with the rest.
    fn plan_any_cold_start(&self) -> Option<Plan> {
        let plan_of = |status: &Status| self.plan_cold_start(&status.excuse).ok();
        let willing =
            self.present().filter(|(_, status)| status.has_run() || plan_of(status).is_some());
        let is_agreed = willing.count() >= self.quorum();
        self.present().find_map(|(_, status)| plan_of(status)).filter(|_| is_agreed)
    }

    /// The plan, if it is one that no further answer could change.
    pub(crate) fn plan_beside_a_quorum(&self) -> Option<Plan> {
        let own = self.statuses[self.place].as_ref()?;
        let is_pledged_to = |roster: &Roster| own.pledge.is_none_or(|it| it.epoch == roster.epoch);
        if let Some(source) = self.source(|of| of.has(own.identity) && is_pledged_to(of)) {
            return Some(Plan::Enter(source));
        }
        self.source(|_| true).filter(|_| self.voting() >= self.quorum()).map(Plan::Join)
    }

    /// Fails with what must be waited for, unless a new epoch can begin without those excused.
    fn plan_cold_start(&self, excuse: &Excuse) -> Result<Plan, String> {
        let is_excused = |place| excuse.named.contains(&place) || excuse.overdue == Some(place);
        let is_new = self.present().all(|(_, status)| !status.disk.has_history);
        let may_found = self.present().all(|(_, status)| status.may_found);
        let absent = self.places().filter(|place| self.statuses[*place].is_none());
        let awaited = self.named(absent.clone().filter(|place| !is_excused(*place)));
        let can_recover = self.newest_roster().is_some_and(|of| self.can_recover(of, is_excused));
        let has_no_log = self.present().all(|(_, of)| of.disk.end.unwrap_or_default().index == 0);
        let is_hasty = planted!(HearsOnlyFour) && self.present().count() > 3;
        let replaced =
            self.named(self.replaced.iter().copied().filter(|place| !is_excused(*place)));

        let founder = if self.is_replaced() {
            return Err(advice_to_the_replaced(&self.names[self.place]));
        } else if !replaced.is_empty() {
            return Err(format!(
                "{replaced}: the machine that answers there has been replaced. Give every member the \
                 address of its replacement. If that is gone, start {replaced} on an empty folder"
            ));
        } else if is_new && has_no_log && !may_found {
            return Err("members that have the ledger, or --found for a new one".into());
        } else if is_new && may_found && !can_recover {
            if absent.count() > 0 || self.writable().count() < self.names.len() {
                return Err("all to show an empty disk".into());
            }
            None
        } else if !awaited.is_empty() && !is_hasty {
            return Err(format!(
                "{awaited}: no quorum is running, an old disk looks like a good one, and so the last \
                 copy of an acknowledged write may be there. Start {awaited}, on an empty folder if \
                 the disk is gone. Or, to accept that risk, restart the waiting members with \
                 --presume-lost {awaited}"
            ));
        } else if can_recover {
            return Err("the running members to elect a leader".into());
        } else {
            let founder = self.founder(excuse)?;
            self.check_conversion(founder, self.places())?;
            Some(founder)
        };
        Ok(if self.newest_roster().is_some() {
            Plan::Halt
        } else if founder.unwrap_or(0) == self.place {
            Plan::Begin(founder.and(self.ledger))
        } else {
            Plan::Wait(format!("{} to begin a new epoch", self.names[founder.unwrap_or(0)]))
        })
    }

    /// The member with the newest disk, if enough disks are left to believe that.
    fn founder(&self, excuse: &Excuse) -> Result<usize, String> {
        let end_of = |place: usize| self.statuses[place].as_ref()?.disk.end;
        let is_lost = |place: &usize| end_of(*place).is_none() || self.outdated.contains(place);
        let lost = Vec::from_iter(self.places().filter(is_lost));
        // With too few disks, acknowledged writes may be gone. An operator can accept that, by
        // naming just the members that have lost theirs.
        let is_enough = self.names.len() - lost.len() >= self.quorum() || excuse.named == lost;
        let is_writable = |place| self.writable().any(|writable| writable == place);
        let disks =
            self.places().filter_map(|place| Some((end_of(place)?, is_writable(place), place)));
        let newest =
            if planted!(BeginsFromAnyDisk) { disks.max_by_key(|of| of.2) } else { disks.max() };
        let newest = newest.map(|newest| match newest {
            (_, false, _) => self.deputy().map_or(newest, |(end, place)| (end, true, place)),
            _ => newest,
        });
        match newest.filter(|(end, ..)| is_enough && *end > End::default()) {
            None => Err("a quorum of sound disks. If they are gone, restore from a back-up. Or, to \
                 accept that acknowledged writes may have gone with them, restart the waiting members \
                 with --presume-lost and the names of just those that have no sound disk"
                .into()),
            Some((_, false, place)) => Err(format!(
                "the disk of {0} to be writable, for the last copy of an acknowledged write may be \
                 there. If it cannot be mended, start {0} on a copy of its folder",
                self.names[place]
            )),
            Some(_) if self.writable().count() < self.quorum() => Err(format!(
                "one of {} to complete a quorum, on a folder that can be written",
                self.named(self.places().filter(|place| !is_writable(*place)))
            )),
            Some((.., place)) => match self.disputer_of(place) {
                None => Ok(place),
                Some(other) => Err(format!(
                    "a person: the old files of {} and {} differ, and no other member's show which \
                     are damaged. Run the old build until all the members have caught up, and then \
                     upgrade again",
                    self.names[place], self.names[other]
                )),
            },
        }
    }

    /// The newest writable disk that has all the entries of any other. A founder whose disk has
    /// failed may be ahead of it by just the beginning of an epoch, which nobody needs.
    fn deputy(&self) -> Option<(End, usize)> {
        let entries_end = |status: &Status| {
            status.disk.end.map(|end| status.disk.end_before_epochs.unwrap_or(end))
        };
        let newest = self.present().filter_map(|(_, status)| entries_end(status)).max()?;
        let is_fit =
            |status: &Status| status.disk.is_writable && entries_end(status) == Some(newest);
        let fit = self.present().filter(|(_, status)| is_fit(status));
        fit.filter_map(|(place, status)| Some((status.disk.end?, place))).max()
    }

    /// A member whose old files contradict those at `place`, though neither has been outvoted.
    fn disputer_of(&self, place: usize) -> Option<usize> {
        let own = &self.statuses[place].as_ref()?.digests;
        let differs = |theirs: &(u64, u64)| own.iter().any(|it| it.0 == theirs.0 && it != theirs);
        let mut sound = self.present().filter(|(_, status)| status.disk.end.is_some());
        sound.find(|(_, status)| status.digests.iter().any(differs)).map(|(other, _)| other)
    }

    /// Whether enough of the roster's identities may still be alive to make a quorum.
    fn can_recover(&self, roster: &Roster, is_excused: impl Fn(usize) -> bool) -> bool {
        let may_vote = |(place, identity): &(usize, &Identity)| match &self.statuses[*place] {
            None => !is_excused(*place),
            Some(status) => {
                let is_free = status.pledge.is_none_or(|pledge| pledge.epoch == roster.epoch);
                status.identity == **identity && status.disk.is_writable && is_free
            }
        };
        let has_quorum =
            |voters: &Vec<_>| voters.iter().enumerate().filter(may_vote).count() >= self.quorum();
        has_quorum(&roster.voters) && roster.former_voters().iter().all(has_quorum)
    }

    fn newest_roster(&self) -> Option<&Roster> {
        let running = self.present().filter_map(|(_, status)| status.running.as_ref());
        running.map(|running| &running.roster).max_by_key(|roster| roster.age())
    }

    /// The members that run in the newest epoch.
    fn running(&self) -> impl Iterator<Item = (usize, &Status, &Roster)> {
        let epoch = self.newest_roster().map(|roster| roster.epoch);
        let all = self
            .present()
            .filter_map(|(place, of)| Some((place, of, &of.running.as_ref()?.roster)));
        all.filter(move |(.., roster)| Some(roster.epoch) == epoch)
    }

    /// The best of those to copy from.
    fn source(&self, is_fit: impl Fn(&Roster) -> bool) -> Option<usize> {
        let merit = |status: &Status| {
            (status.is_voting(), status.running.as_ref().map(|running| running.applied))
        };
        let fit = self.running().filter(|(.., roster)| is_fit(roster));
        fit.max_by_key(|(_, status, _)| merit(status)).map(|(place, ..)| place)
    }

    pub(crate) fn present(&self) -> impl Iterator<Item = (usize, &Status)> {
        self.statuses
            .iter()
            .enumerate()
            .filter_map(|(place, status)| Some((place, status.as_ref()?)))
    }

    fn writable(&self) -> impl Iterator<Item = usize> {
        self.present().filter(|(_, status)| status.disk.is_writable).map(|(place, _)| place)
    }

    fn places(&self) -> std::ops::Range<usize> {
        0..self.names.len()
    }

    pub(crate) fn quorum(&self) -> usize {
        self.names.len() / 2 + 1
    }

    pub(crate) fn named(&self, places: impl Iterator<Item = usize>) -> String {
        Vec::from_iter(places.map(|place| &*self.names[place])).join(",")
    }

    /// What each member is doing, for a person.
    pub(crate) fn describe(&self) -> String {
        let state = |place: usize| match &self.statuses[place] {
            None => "absent".into(),
            Some(Status { running: Some(_), .. }) => "running".into(),
            Some(Status { disk, .. }) if disk.end.is_some() && self.outdated.contains(&place) => {
                "on an old disk".into()
            }
            Some(Status { disk, .. }) => match disk.end {
                None if disk.is_damaged => "damaged".into(),
                None => "empty".into(),
                Some(End { term, index }) => {
                    let doing = if disk.is_writable { "waiting" } else { "read-only" };
                    format!("{doing} at slot {index} of term {}.{}", term >> 32, term as u32)
                }
            },
        };
        let each = self.names.iter().zip(self.places());
        Vec::from_iter(each.map(|(name, place)| format!("{name} is {}", state(place)))).join(", ")
    }
}

#[cfg(test)]
mod tests;
