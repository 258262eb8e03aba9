//! A result is saved whole and once, or not at all, and its caller is not misled as to which.
//!
//! Its rows are checked whenever it is read, and its segments as any others are.

use std::sync::Arc;
use std::time::Duration;

use skyweave_error::{Error, Result};
use skyweave_ledger::Version;
use skyweave_protocol::{Reply, Want};

use super::{Promise, endings};
use crate::history::{History, Keepsake, Step};
use crate::setup::Scenario;
use crate::world::World;

/// One call to save, and what has happened to its name since it began.
pub(crate) struct Saving {
    pub(crate) keepsake: Arc<Keepsake>,
    /// What its attempts have said that they knew of, and the true version at the first of them.
    attempts: Vec<Version>,
    first_attempt_at: Option<Version>,
    /// Whether its caller has been given no reason to think that it cannot commit now.
    may_commit: bool,
    has_committed: bool,
    has_met_a_rival: bool,
}

/// The caller's end of a [`Saving`].
pub(crate) struct Call {
    number: usize,
    asked_at: Version,
    time_left: Option<Duration>,
}

impl Call {
    pub(crate) fn begin(
        world: &World,
        keepsake: &Arc<Keepsake>,
        time_left: Option<Duration>,
    ) -> Self {
        let mut history = world.history.lock();
        let (keepsake, has_met_a_rival) = (keepsake.clone(), has_rival(&history, keepsake));
        let (attempts, first_attempt_at, has_committed) = Default::default();
        let (number, may_commit) = (history.savings.len(), true);
        history.savings.push(Saving {
            keepsake,
            attempts,
            first_attempt_at,
            may_commit,
            has_committed,
            has_met_a_rival,
        });
        Self { number, asked_at: history.state.version(), time_left }
    }

    pub(crate) fn on_attempt(&self, world: &World, as_of: Version) {
        let History { savings, state, .. } = &mut *world.history.lock();
        savings[self.number].attempts.push(as_of);
        savings[self.number].first_attempt_at.get_or_insert(state.version());
    }

    /// The call has ended. If it `was_hasty`, its caller left sooner than a save may take.
    pub(crate) fn on_result(self, world: &World, result: &Result<Version>, was_hasty: bool) {
        let was_asked_for = |error| endings::was_asked_for(world, self.time_left, error);
        let was_ended = result.as_ref().is_err_and(was_asked_for);
        let mut history = world.history.lock();
        let Saving { keepsake, has_committed, has_met_a_rival, .. } = &history.savings[self.number];
        let Keepsake { name, key, asked } = &**keepsake;
        let saved_in = |version| Some(history.at(version).get(name)?.get(key)?.version);
        let was_dropped = history.was_dropped_since(name, self.asked_at);
        // Such a call is how a doubt is settled, so only a fault may keep it from succeeding.
        let is_repeat = saved_in(self.asked_at).is_some() && !was_dropped;
        let may_fail =
            was_ended || was_dropped || world.setup.scenario != Scenario::Calm || was_hasty;
        let is_true = match result {
            Ok(version) => {
                [*version, self.asked_at.max(*version)].map(saved_in) == [Some(*version); 2]
            }
            Err(Error::OutcomeUnknown(_)) => may_fail,
            Err(_) if *has_committed => false,
            Err(Error::Unavailable(_)) => may_fail,
            Err(Error::Conflict(_)) => *has_met_a_rival,
            Err(Error::NotFound(_)) => {
                asked.version() < history.state.calendar.horizon && !is_repeat
            }
            Err(Error::Cancelled(_)) => was_ended,
            Err(Error::InvalidInput(_) | Error::Denied(_)) => false,
        };
        if !is_true {
            let how = format!("the save of {key} as {name} was falsely told {result:?}");
            world.trace.violate(Promise::Saving, how);
        }
        world.trace.count("saves acknowledged again", (is_repeat && result.is_ok()).into());
        history.savings[self.number].may_commit = matches!(result, Err(Error::OutcomeUnknown(_)));
    }
}

pub(crate) fn on_step(world: &World, step @ Step { before, after, .. }: &Step) {
    if after.version() == before.version() {
        return;
    }
    let mut history = world.history.lock();
    let rivals: Vec<_> =
        history.savings.iter().map(|of| has_rival(&history, &of.keepsake)).collect();
    history
        .savings
        .iter_mut()
        .zip(rivals)
        .for_each(|(of, has_rival)| of.has_met_a_rival |= has_rival);
    let Some((entry, commit)) = step.batch() else { return };
    let Some(keepsake) = history.keepsake_of(commit) else { return };
    let (name, key, segments) = (&entry.catalog, &commit.key, entry.own_segments());
    let violate =
        |how| world.trace.violate(Promise::Saving, format_args!("{key}, as {name}, {how}"));

    let could_be_ours = |of: &Saving| {
        of.keepsake.key == *key && of.may_commit && of.attempts.contains(&commit.as_of)
    };
    let calls: Vec<_> =
        (0..history.savings.len()).filter(|&at| could_be_ours(&history.savings[at])).collect();
    let is_from_before_a_drop = |&call: &usize| {
        history.savings[call].first_attempt_at.is_some_and(|at| history.was_dropped_since(name, at))
    };
    if history.at(before.version()).contains_key(name) || history.is_loading(name) {
        violate("took a name that was taken");
    } else if calls.is_empty() {
        violate("landed after its last word");
    } else if calls.iter().all(is_from_before_a_drop) {
        violate("came back after a drop");
    } else if let [only] = calls[..] {
        history.savings[only].has_committed = true;
    }
    drop(history);
    let rows = segments.iter().map(|segment| u64::from(segment.rows())).sum();
    keepsake.asked.judge(world, Want::Count, &[], &Reply { rows, ..Reply::default() });
}

/// Whether something else has the name that `keepsake` wants.
fn has_rival(history: &History, Keepsake { name, key, .. }: &Keepsake) -> bool {
    history.latest().get(name).is_some_and(|batches| !batches.contains_key(key))
        || history.is_loading(name)
}
