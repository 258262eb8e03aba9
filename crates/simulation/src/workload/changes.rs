//! What an operator does: retract, drop and expire, join and drain, and ask how things are.

use std::time::Duration;

use skyweave_client::Doubt;
use skyweave_error::Result;
use skyweave_ledger::{Change, Time, Version};
use skyweave_protocol::Health;

use super::saves::SAVED;
use super::{Client, within};
use crate::checkers::candour::Enquiry;
use crate::checkers::{atomicity, freshness, times};
use crate::setup::Host;

impl Client {
    pub(super) async fn change_catalogs(&self) {
        let (dice, latest) = (&self.world.dice, self.world.history.lock().acknowledged);
        let parcel = dice.pick_any(self.sent.lock().iter().cloned());
        let change = match (dice.within(0..4), parcel) {
            (0 | 1, Some(parcel)) => {
                Change::Retract { catalog: parcel.catalog.clone(), key: parcel.key.clone() }
            }
            (2, _) => Change::Expire(Version(latest.0.saturating_sub(dice.within(0..5)))),
            _ => Change::Drop(dice.pick(&["stars", "scratch", dice.pick(&SAVED)]).into()),
        };
        self.change(change).await;
    }

    pub(crate) async fn retain_or_ask_the_time(&self) {
        let (world, dice) = (&self.world, &self.world.dice);
        if dice.one_in(3) {
            let span =
                (!dice.one_in(5)).then(|| Duration::from_millis(dice.of_any_scale(100..40_000)));
            return self.change(Change::Retain(self.catalog(), span)).await;
        }
        let known = Version(dice.within(0..world.history.lock().acknowledged.0 + 1));
        let lately = Time(world.true_time().0 - dice.of_any_scale(1..30_000_000));
        let time = world.history.lock().time_of(known).filter(|_| dice.one_in(2)).unwrap_or(lately);
        let asking = self.session.ask(|gateway| gateway.far.clone().version_at(time));
        let answer = within(self.patience(), asking).await;
        times::on_answer(world, time, &answer);
        tokio::time::sleep(Duration::from_secs(2)).await;
        times::on_answer(world, time, &answer);
    }

    pub(super) async fn change_nodes(&self) {
        let (dice, nodes) = (&self.world.dice, self.world.setup.nodes);
        if dice.one_in(2) {
            return self.change(Change::Drain(Host::Node(dice.within(0..nodes)).to_string())).await;
        }
        let node = Host::Node(nodes - dice.of_any_scale(1..nodes as u64 + 1) as usize);
        let joining = self.session.ask(|gateway| gateway.far.clone().join(node.to_string(), None));
        let joined = within(self.patience(), joining).await;
        self.world.trace.note("joins asked for", format_args!("{node}, {joined:?}"));
    }

    pub(crate) async fn ask_health(&self) -> Result<Health> {
        let enquiry = Enquiry::now(&self.world);
        let asking = self.session.ask_quickly(None, |gateway| gateway.far.clone().health());
        let health = within(Duration::from_secs(30), asking).await;
        health.inspect(|health| enquiry.on_health(&self.world, health))
    }

    pub(super) async fn change(&self, change: Change) {
        let (doubt, asked_at) = (Doubt::default(), self.world.history.lock().state.version());
        let changed = within(self.patience(), self.session.change(&change, &doubt, None)).await;
        let changed = changed.map_err(|error| doubt.conclude_change(error));
        self.world.trace.note("changes asked for", format_args!("{change:?}, {changed:?}"));
        if let Ok(version) = changed {
            atomicity::on_change(&self.world, &change, asked_at, version);
            freshness::on_acknowledgement(&self.world, version);
        }
    }
}
