//! Versions have rising times that are about right, and no batch is retracted before it is old enough,
//! although one clock in every run is an hour out.

use std::time::Duration;

use skyweave_error::{Error, Result};
use skyweave_ledger::{Entry, State, Time, Version};

use super::Promise;
use crate::history::Step;
use crate::setup::Host;
use crate::world::World;

const START: Time = Time(1_800_000_000_000_000);

/// By how much the wrong clock is out.
const SKEW: Duration = Duration::from_hours(1);

/// A gateway whose sense of time leaps may be so far ahead, and an entry may be held up for so long.
const MOST_AHEAD: Duration = Duration::from_millis(2010);
const MOST_BEHIND: Duration = Duration::from_mins(10);

impl World {
    pub(crate) fn true_time(&self) -> Time {
        START.plus(Duration::from_millis(self.trace.now_ms()))
    }

    /// What the clock of `host` says.
    pub(crate) fn clock_of(&self, host: Host) -> Time {
        match self.wrong_clock.filter(|_| self.has_wrong_clock(host)) {
            Some((_, true)) => self.true_time().plus(SKEW),
            Some((_, false)) => self.true_time().minus(SKEW),
            None => self.true_time(),
        }
    }

    pub(crate) fn has_wrong_clock(&self, host: Host) -> bool {
        self.wrong_clock.is_some_and(|(wrong, _)| {
            wrong == host
                || (self.has_wrong_rack && self.setup.rack(wrong) == self.setup.rack(host))
        })
    }
}

/// The ledger's time never goes back, which hides a slow stamp until an idle hour has a batch dated, and retracted, too early.
pub(crate) fn on_stamp(world: &World, time: Time) {
    let now = world.true_time();
    if world.has_wrong_rack && (time.since(now) > MOST_AHEAD || now.since(time) > MOST_BEHIND) {
        world.trace.violate(Promise::Times, format!("an entry has the stamp {time} at {now}"));
    }
}

pub(crate) fn on_step(world: &World, Step { entry, before, after, .. }: &Step) {
    // A planted bug may take an entry's stamp away.
    if after.version() == before.version() || world.bug.is_some() {
        return;
    }
    let ([last, time], now) =
        ([before, after].map(|of| of.catalogs.timeline.latest()), world.true_time());
    if time <= last || time.since(now) > MOST_AHEAD || now.since(time) > MOST_BEHIND {
        let how =
            format!("version {} has the time {time}, after {last}, at {now}", after.version());
        world.trace.violate(Promise::Times, how);
    }
    let Entry::Lapse(aged) = entry else { return };
    let catalog = before.catalogs.iter().find(|catalog| catalog.id() == aged.owner);
    let (span, stored) =
        (catalog.and_then(|of| of.retention.span), world.history.lock().time_of(aged.through));
    world.trace.count(
        "lapses of filed batches",
        catalog.is_some_and(|of| aged.through <= of.filed.through()).into(),
    );
    if span.zip(stored).is_none_or(|(span, stored)| stored.plus(span) > now) {
        let how =
            format!("a batch of {stored:?} was retracted at {now}, though it is kept for {span:?}");
        world.trace.violate(Promise::Times, how);
    }
}

/// A client has been told which version `time` stands for. That must never change afterwards.
pub(crate) fn on_answer(world: &World, time: Time, answer: &Result<Version>) {
    let history = world.history.lock();
    let versions = (1..=history.state.version().0).map(Version);
    let owed = versions.take_while(|&version| history.time_of(version) <= Some(time)).last();
    let owed = owed.unwrap_or_default();
    let is_true = match answer {
        Ok(version) => *version == owed,
        Err(Error::NotFound(_)) => owed < history.state.calendar.horizon,
        // A gateway whose own clock is behind may have heard only one node lately.
        Err(Error::InvalidInput(_)) => world.wrong_clock.is_some_and(|(_, is_ahead)| !is_ahead),
        Err(_) => true,
    };
    world.trace.count("times asked for", answer.is_ok().into());
    if !is_true {
        world
            .trace
            .violate(Promise::Times, format_args!("{time} is version {owed}, and not {answer:?}"));
    }
}

/// What a retention has yet to do, if anything.
pub(crate) fn unfinished(state: &State) -> Option<String> {
    state.catalogs.iter().find_map(|catalog| {
        let is_due = catalog.retention.span.is_some()
            && catalog.retention.lapsed().through < catalog.totals().last;
        let gone = catalog.retention.lapsed_by(state.calendar.horizon).through;
        let has_remnant = catalog.segments.iter().any(|segment| segment.versions.newest <= gone);
        (is_due || has_remnant).then(|| format!("{} still has old batches", catalog.name))
    })
}
