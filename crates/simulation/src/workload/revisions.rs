//! Batches that change their catalog's columns, and batches that replace others.

use std::sync::Arc;

use futures::future::join_all;
use skyweave_ledger::Part;

use super::Client;
use crate::checkers::surveys::OBJECTS;
use crate::extras::Extra;
use crate::history::Parcel;

impl Client {
    /// Sends two batches at once, or two parts of a load, each with columns of its own.
    pub(super) async fn send_other_columns(&self) {
        let (dice, catalog) = (&self.world.dice, self.catalog());
        let load = dice.one_in(3).then(|| self.key());
        let parcel = |index| {
            let part = load.as_ref().map(|_| Part { index, count: 2 });
            let key = load.clone().unwrap_or_else(|| self.key());
            Parcel { extras: Extra::draw(dice), ..self.parcel(catalog.clone(), key, part) }
        };
        join_all([0, 1].map(|index| self.send(Arc::new(parcel(index))))).await;
    }

    /// Replaces one or two earlier batches: with a batch, with a load, or with two rivals at once.
    pub(super) async fn send_replacement(&self) {
        let dice = &self.world.dice;
        let pick =
            || dice.pick_any(self.sent.lock().iter().filter(|of| of.catalog != OBJECTS).cloned());
        let Some(old) = pick() else { return };
        let other = pick().filter(|other| other.catalog == old.catalog);
        let replaces = Vec::from_iter([&old].into_iter().chain(&other).map(|of| of.key.clone()));
        let (count, load) = (dice.within(1..3), dice.one_in(3).then(|| self.key()));
        let parcel = |index| {
            let part = load.as_ref().map(|_| Part { index, count });
            let key = load.clone().unwrap_or_else(|| self.key());
            Parcel { replaces: replaces.clone(), ..self.parcel(old.catalog.clone(), key, part) }
        };
        join_all((0..count).map(|index| self.send(Arc::new(parcel(index))))).await;
    }
}
