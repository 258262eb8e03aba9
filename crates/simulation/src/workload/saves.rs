//! Saving answers: under names that are free or taken, again after a doubt, and just before a drop.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{FutureExt, join_all};
use futures::stream::{self, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use skyweave_client::Doubt;
use skyweave_error::Error;
use skyweave_ledger::{Change, Version};
use skyweave_protocol::{Peer, Run, Save, Service, Want};
use skyweave_query::{Query, Source};
use tokio::time::{Instant, sleep};

use super::queries::PATIENCE;
use super::{Client, within};
use crate::asked::Asked;
use crate::checkers::{freshness, saving};
use crate::history::Keepsake;
use crate::statements::Select;

/// Names that no batch is ever sent to.
pub(super) const SAVED: [&str; 4] = ["pairs", "best", "lonely", "odd"];

impl Client {
    pub(super) async fn save_anything(&self) {
        self.save_as(self.world.dice.pick(&SAVED)).await;
    }

    /// Saves two different answers under one name, at once.
    pub(super) async fn save_rivals(&self) {
        let name = self.world.dice.pick(&SAVED);
        self.change(Change::Drop(name.into())).await;
        join_all([name; 2].map(|name| self.save_as(name))).await;
    }

    /// Drops a table while attempts at saving it may still linger.
    pub(super) async fn save_and_drop(&self) {
        let name = self.world.dice.pick(&SAVED);
        self.save_as(name).await;
        self.change(Change::Drop(name.into())).await;
    }

    /// Gives a catalog's name to a saved result for a moment, while batches may be on their way.
    pub(super) async fn usurp(&self) {
        let name = self.world.dice.pick(&["scratch", "scratch", "stars"]);
        self.change(Change::Drop(name.into())).await;
        self.save_as(name).await;
        self.change(Change::Drop(name.into())).await;
    }

    pub(super) async fn save_again(&self) {
        let count = self.saved.lock().len();
        if count > 0 {
            let recent = count - self.world.dice.of_any_scale(1..count as u64 + 1) as usize;
            let keepsake = self.saved.lock().remove(recent);
            self.save(keepsake).await;
        }
    }

    pub(super) async fn read_saved(&self) {
        self.ask_anyhow(&self.whole_of(self.world.dice.pick(&SAVED), None)).await;
    }

    async fn save_as(&self, name: &str) {
        let dice = &self.world.dice;
        let asked = match dice.within(0..8) {
            0 => self.whole_of(dice.pick(&SAVED), None),
            1 | 2 => self.any_statement(),
            _ => self.any_query(),
        };
        if let Ok(Some(asked)) = within(PATIENCE, self.prepare(&asked)).await {
            self.save(Arc::new(Keepsake { name: name.into(), key: self.key(), asked })).await;
        }
    }

    async fn save(&self, keepsake: Arc<Keepsake>) {
        let (world, dice, Keepsake { name, key, asked }) =
            (&self.world, &self.world.dice, &*keepsake);
        // A save takes some tens of milliseconds, so a hasty caller leaves at any step of it.
        let hasty = Duration::from_millis(dice.of_any_scale(15..250));
        let patience = if dice.one_in(4) { hasty } else { self.patience() };
        // A caller who stops reading, at one of the first replies, holds the save up there.
        let dawdle_ms = if dice.one_in(8) { dice.within(1..3 * world.setup.lease_ms()) } else { 0 };
        let dawdle = Duration::from_millis(dawdle_ms);
        let pause = Mutex::new(Some((dice.within(0..3), dawdle)));
        let run = self.run(asked, Want::Rows, self.time_left());

        world.trace.note("saves", format_args!("{key} as {name}, of {}", asked.version()));
        let (call, doubt) =
            (saving::Call::begin(world, &keepsake, run.time_left), Doubt::default());
        let attempt = |gateway: Arc<Peer<dyn Service>>, save: Save| {
            call.on_attempt(world, save.as_of);
            let run = Run { save: Some(save), ..run.clone() };
            let replies = stream::once(gateway.far.clone().run(run, asked.uploads()));
            let mut pause = pause.lock().take();
            let dawdle = move |(number, reply)| {
                let pause = pause.take_if(|(at, _)| *at == number).unwrap_or_default().1;
                sleep(pause).map(|()| reply)
            };
            replies.try_flatten().enumerate().then(dawdle).boxed()
        };
        let began = Instant::now();
        let saved = within(patience, self.session.save(name, key, &doubt, None, attempt)).await;
        let allowed = patience.min(run.time_left.unwrap_or(patience));
        let was_hasty = allowed < dawdle + Duration::from_secs(1) && began.elapsed() >= allowed;
        let saved = saved.map_err(|error| doubt.conclude_change(error));
        let what = match &saved {
            Ok(_) => "saves acknowledged",
            Err(Error::Unavailable(_)) => "saves unavailable",
            Err(Error::OutcomeUnknown(_)) => "saves in doubt",
            Err(Error::Conflict(_)) => "saves in conflict",
            Err(Error::Cancelled(_)) => "saves cancelled",
            Err(_) => "saves otherwise refused",
        };
        world.trace.note(what, format_args!("{key}, {saved:?}"));
        call.on_result(world, &saved, was_hasty);
        if let Ok(version) = saved {
            freshness::on_acknowledgement(world, version);
            if dice.one_in(2) {
                self.ask_anyhow(&self.whole_of(name, dice.one_in(2).then_some(version))).await;
            }
        }
        if matches!(saved, Err(Error::OutcomeUnknown(_))) && dice.one_in(2) {
            return Box::pin(self.save(keepsake.clone())).await;
        }
        self.saved.lock().push(keepsake.clone());
    }

    fn whole_of(&self, name: &str, at: Option<Version>) -> Asked {
        let query = Query { at, ..Query::search(Source::Catalog(name.into())) };
        Asked { select: self.world.dice.one_in(4).then_some(Select::Rows), ..Asked::of(query) }
    }
}
