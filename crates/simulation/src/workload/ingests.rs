//! Visits, keys that are sent again with the same rows or with others, and bulk loads in parts.

use std::num::NonZeroU16;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use skyweave_client::Doubt;
use skyweave_error::Error;
use skyweave_ledger::{
    Change, Condition, Find, Keep, Match, ObjectOptions, ObjectRules, Part, Placing, Side,
};
use skyweave_protocol::{Hints, Ingest, Withdraws};
use skyweave_reference::Source;
use skyweave_sky::Cell;
use tokio::time::sleep;

use super::queries::PATIENCE;
use super::{Client, within};
use crate::checkers::{atomicity, exactness, freshness, objects};
use crate::history::Parcel;
use crate::stars::{position, table, table_of_ids, table_of_pairs};

impl Client {
    pub(super) async fn send_visit(&self) {
        self.send(self.parcel(self.catalog(), self.key(), None).into()).await;
    }

    /// Sends several batches to one catalog at once, as a camera's detectors do. They are matched
    /// alike, and some are refused or retracted in the midst of the others.
    pub(super) async fn send_burst(&self) {
        let (dice, catalog) = (&self.world.dice, self.catalog());
        let corner = [self.stars.corner(dice)];
        let parcel = |key, rows| {
            let rows = self.stars.around(dice, &corner, rows);
            Parcel::new(catalog.clone(), key, None, rows)
        };
        let mut parcels: Vec<_> =
            (0..dice.within(4..16)).map(|_| parcel(self.key(), dice.within(1..6))).collect();
        if dice.one_in(2) {
            let last = &parcels[parcels.len() - 1];
            parcels.push(parcel(last.key.clone(), last.rows.len() + 1));
        }
        if dice.one_in(4) {
            let earlier = Arc::new(parcel(self.key(), 3));
            self.send(earlier.clone()).await;
            parcels[1].replaces = vec![earlier.key.clone()];
        }
        let matched = ["night", "stars"].into_iter().filter(|_| !dice.one_in(3));
        let matches: Vec<_> = matched.map(|name| Match::all_pairs(name, self.radius())).collect();
        let matches = self.and_others(&catalog, matches);
        let send = async |parcel: Parcel| match dice.within(0..6) {
            0 => self.send(parcel.into()).await,
            _ => self.send_matching(parcel.into(), matches.clone()).await,
        };
        join_all(parcels.into_iter().map(send)).await;
    }

    /// Drops a catalog while attempts at its last batch may still linger.
    pub(super) async fn send_and_drop(&self) {
        self.send(self.parcel("scratch".into(), self.key(), None).into()).await;
        self.change(Change::Drop("scratch".into())).await;
    }

    /// Changes a catalog just as a visit is being matched with it.
    pub(super) async fn send_amid_changes(&self) {
        let (dice, stars) = (&self.world.dice, || "stars".to_owned());
        let corner = [self.stars.corner(dice)];
        let parcel = |catalog| {
            let rows = self.stars.around(dice, &corner, dice.within(4..16));
            Arc::new(Parcel::new(catalog, self.key(), None, rows))
        };
        let (earlier, add_stars) = (parcel(stars()), || self.send(parcel(stars())));
        self.send(earlier.clone()).await;
        let change = async {
            sleep(Duration::from_millis(dice.within(0..20))).await;
            match dice.within(0..5) {
                0 | 1 => add_stars().await,
                2 | 3 => {
                    self.change(Change::Retract { catalog: stars(), key: earlier.key.clone() })
                        .await
                }
                _ => drop(join(self.change(Change::Drop(stars())), add_stars()).await),
            }
        };
        let visit = async {
            sleep(Duration::from_millis(dice.within(0..20))).await;
            let matches = self.and_others("night", vec![Match::all_pairs(stars(), self.radius())]);
            self.send_matching(parcel("night".into()), matches).await;
        };
        join(visit, change).await;
    }

    pub(super) async fn send_again(&self) {
        let count = self.sent.lock().len();
        if count > 0 {
            let recent = count - self.world.dice.of_any_scale(1..count as u64 + 1) as usize;
            let parcel = self.sent.lock().remove(recent);
            self.send(parcel).await;
        }
    }

    /// Sends two different batches under one key, at once.
    pub(super) async fn send_rival(&self) {
        let first = self.parcel(self.catalog(), self.key(), None);
        let rows = self.stars.visit(&self.world.dice, first.rows.len() + 1);
        let (catalog, key) = (first.catalog.clone(), first.key.clone());
        join_all([first, Parcel::new(catalog, key, None, rows)].map(|of| self.send(of.into())))
            .await;
    }

    pub(super) async fn load_in_parts(&self) {
        let (catalog, key, count) = (self.catalog(), self.key(), self.world.dice.within(2..5));
        let part = |index| self.parcel(catalog.clone(), key.clone(), Some(Part { index, count }));
        // Some loads are never finished.
        let sent = count - u32::from(self.world.dice.one_in(5));
        join_all((0..sent).map(|index| self.send(part(index).into()))).await;
    }

    pub(crate) fn key(&self) -> String {
        format!("key{:x}", self.world.dice.id() as u64 >> 16)
    }

    pub(super) fn parcel(&self, catalog: String, key: String, part: Option<Part>) -> Parcel {
        // A load in parts cannot have objects.
        let is_barred = part.is_some() && self.world.has_objects_in(&catalog);
        let catalog = if is_barred { "stars".into() } else { catalog };
        let sizes = if self.world.dice.one_in(20) { 128..512 } else { 2..64 };
        let count = self.world.dice.of_any_scale(sizes) as usize;
        Parcel::new(catalog, key, part, self.stars.visit(&self.world.dice, count))
    }

    pub(super) async fn send(&self, parcel: Arc<Parcel>) {
        let mut matches = Vec::new();
        for other in ["night", "stars"].into_iter().filter(|_| parcel.part.is_none()) {
            if self.world.dice.one_in(3) {
                matches.push(Match::all_pairs(other, self.radius()));
            }
        }
        let matches = self.and_others(&parcel.catalog, matches);
        self.send_matching(parcel, matches).await;
    }

    /// The `plain` tables for a batch of the catalog `own`, and then another kind of some of them.
    fn and_others(&self, own: &str, plain: Vec<Match>) -> Vec<Match> {
        let twice = plain.iter().filter(|_| self.world.dice.one_in(2));
        let others = Vec::from_iter(twice.map(|plain| self.any_kind_of(own, plain.clone())));
        [plain, others].concat()
    }

    fn any_kind_of(&self, own: &str, plain: Match) -> Match {
        let (dice, right) = (&self.world.dice, &plain.catalog);
        // The reference cannot give a self-match other rows on its two sides, as these would need.
        let (last, has_filter) =
            if own == right { (Find::All, false) } else { (Find::Mutual, dice.one_in(2)) };
        let nearest = Find::Nearest(NonZeroU16::MIN.saturating_add(dice.within(0..3)));
        let condition = Condition { sql: exactness::CONDITION.into(), side: Some(Side::Right) };
        Match {
            name: format!("some {right}"),
            find: dice.pick(&[Find::All, nearest, last]),
            keep: dice.pick(&[Keep::Matched, Keep::Left, Keep::Unmatched]),
            columns: Vec::from_iter(dice.one_in(2).then(|| "*".to_owned())),
            conditions: Vec::from_iter(has_filter.then_some(condition)),
            ..plain
        }
    }

    async fn send_matching(&self, parcel: Arc<Parcel>, matches: Vec<Match>) {
        self.send_within(self.patience(), parcel, matches).await;
    }

    /// Stores the catalog that the visits of a [peak](crate::peak) are matched with.
    pub(crate) async fn send_references(&self) {
        let rows = (0..20).flat_map(|_| self.stars.visit(&self.world.dice, 20)).collect();
        let parcel = Parcel::new("stars".into(), self.key(), None, rows);
        self.send_within(PATIENCE, parcel.into(), Vec::new()).await;
    }

    /// Sends one of those visits, and says whether it was acknowledged.
    pub(crate) async fn send_patiently(&self, rows: Vec<Source>) -> bool {
        let margin = self.world.setup.settings.tiling.margin;
        let own = self.world.has_objects_in("night").then_some("night");
        let matches = own.into_iter().chain(["stars"]).map(|name| Match::all_pairs(name, margin));
        let parcel = Parcel::new("night".into(), self.key(), None, rows);
        self.send_within(PATIENCE, parcel.into(), matches.collect()).await
    }

    pub(crate) async fn send_within(
        &self,
        patience: Duration,
        parcel: Arc<Parcel>,
        matches: Vec<Match>,
    ) -> bool {
        let (world, Parcel { catalog, key, part, rows, extras, replaces, withdraws, listed }) =
            (&self.world, &*parcel);
        let is_withdrawal = matches!(withdraws, Withdraws::Listed | Withdraws::Duplicates);
        let matches = if is_withdrawal { Vec::new() } else { matches };
        let patch = rows.first().filter(|_| world.busy_until_ms.is_some());
        let patch = patch.map(|row| Cell::containing(position(row).key(), 6));
        let ingest = Ingest {
            hints: Hints { patch, ..Hints::default() },
            matches: matches[..].into(),
            part: *part,
            may_evolve: world.has_revisions,
            replaces: replaces.clone(),
            associate: world.association_radius(&parcel).filter(|_| !is_withdrawal),
            object_options: world.is_survey(catalog).then(|| {
                let rules = ObjectRules { position: Placing::Mean, ..ObjectRules::default() };
                ObjectOptions { rules: rules.into(), found_where: None }.into()
            }),
            withdraws: *withdraws,
            ..Ingest::new(catalog, key)
        };
        let doubt = Doubt::default();

        world.trace.note("ingests", format_args!("{:?} to {}", parcel.name(), parcel.catalog));
        atomicity::on_send(world, &parcel);
        let asked_at = world.history.lock().state.version();
        let count = Some(rows.len() as u64);
        let table = || match withdraws {
            Withdraws::Listed => table_of_ids(listed),
            Withdraws::Duplicates => table_of_pairs(parcel.pairs()),
            _ => table(rows, extras),
        };
        let sending = self.session.send(&ingest, &doubt, table, count, Some(patience));
        let sent = within(patience, sending).await;
        let result = self.session.conclude(ingest.clone(), true, doubt, sent).await;
        let what = match &result {
            Ok(_) => "ingests acknowledged",
            Err(Error::Unavailable(_)) => "ingests unavailable",
            Err(Error::OutcomeUnknown(_)) => "ingests in doubt",
            Err(Error::Conflict(_)) => "ingests in conflict",
            Err(Error::InvalidInput(_)) => "ingests that met a saved result",
            Err(_) => "ingests otherwise refused",
        };
        world.trace.note(what, format_args!("{key}, {:?}", result.as_ref().map(|of| of.version)));
        atomicity::on_result(world, &parcel, &ingest, asked_at, &result);
        if let Ok(receipt) = &result {
            freshness::on_acknowledgement(world, receipt.version);
            if !is_withdrawal {
                objects::on_receipt(world, &parcel, receipt);
            }
            let mut receipt = receipt.clone();
            if exactness::was_cancelled(world, &parcel) {
                self.read_unread(&parcel.catalog, &mut receipt).await;
            }
            exactness::on_receipt(world, &parcel, &matches, &receipt);
        }
        self.sent.lock().push(parcel);
        result.is_ok()
    }
}
