//! A follower is given every batch and retraction after its version, once each and in order.

use std::sync::Arc;

use arrow::array::Int64Array;
use skyweave_ledger::{Event, IdList, Version};
use skyweave_protocol::Page;

use super::Promise;
use super::freshness::Outset;
use crate::history::History;
use crate::world::World;

/// What one follower has been given.
pub(crate) struct Follower {
    catalog: String,
    since: Version,
    given: Vec<Event>,
}

impl Follower {
    pub(crate) fn new(catalog: &str, since: Version) -> Self {
        Self { catalog: catalog.to_owned(), since, given: Vec::new() }
    }

    /// It has been given a page, which it asked for at `outset`.
    pub(crate) fn on_page(&mut self, world: &World, page: &Page, outset: Outset) {
        world.trace.count("events followed", page.events.len());
        world.trace.count(
            "retractions followed",
            page.events.iter().filter(|of| of.is_retraction).count(),
        );
        world.trace.count("pages cut short", usize::from(!page.is_last));
        self.given.extend_from_slice(&page.events);
        let (owed, dropped) = self.owed(&world.history.lock(), page.cursor.version);
        if self.given != owed || dropped.is_some() {
            let Self { catalog, since, given } = self;
            let how =
                format!("{catalog} since {since} gave {given:?}, not {owed:?} until {dropped:?}");
            world.trace.violate(Promise::Following, how);
        }
        let (_, dropped) = self.all_owed(&world.history.lock());
        if page.is_last && dropped.is_none() {
            outset.on_version(world, page.cursor.version);
        }
    }

    /// It has been told that it cannot go on, which is true only after an expiry or a drop.
    pub(crate) fn on_not_found(&self, world: &World) {
        let history = world.history.lock();
        let (oldest, (owed, dropped)) = (history.state.calendar.horizon, self.all_owed(&history));
        let has_met_drop = dropped.is_some_and(|at| self.given == owed || at <= oldest);
        world.trace.count("followers that met a drop", usize::from(has_met_drop));
        if !(has_met_drop || (self.given.is_empty() && self.since < oldest)) {
            let how = format!("{} since {} was said not to be there", self.catalog, self.since);
            world.trace.violate(Promise::Following, how);
        }
    }

    fn all_owed(&self, history: &History) -> (Vec<Event>, Option<Version>) {
        self.owed(history, history.state.version())
    }

    /// How each version up to `last` differs from the one before, and the drop that ends that, if any.
    fn owed(&self, history: &History, last: Version) -> (Vec<Event>, Option<Version>) {
        let mut events = Vec::new();
        for version in (self.since.0 + 1..=last.0).map(Version) {
            let [before, after] = [Version(version.0 - 1), version]
                .map(|at| history.at(at).get(&self.catalog).cloned());
            if before.is_some() && after.is_none() {
                return (events, Some(version));
            }
            let before = before.unwrap_or_default();
            let mut changed = Vec::from_iter(after.into_iter().flatten().filter(|(key, batch)| {
                before.get(key).is_none_or(|was| was.is_retracted != batch.is_retracted)
            }));
            changed.sort_by_key(|(_, batch)| batch.version);
            for (key, batch) in changed {
                // The rows of a saved result are for its own checker to count.
                let given = self.given.get(events.len()).filter(|_| batch.saved.is_some());
                let rows = given.map_or(batch.rows_left() as u64, |event| event.rows);
                let time = history.time_of(batch.version);
                let ids = if batch.is_retracted { Vec::new() } else { batch.withdrew };
                let withdrawn =
                    IdList::of(&[Arc::new(Int64Array::from(ids))]).expect("they are ids");
                let is_retraction = batch.is_retracted;
                events.push(Event { version, key, rows, is_retraction, time, withdrawn });
            }
        }
        (events, None)
    }
}
