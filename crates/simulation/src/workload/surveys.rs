//! Seeds, upserts, merges and withdrawals of a few objects, racing with visits to the same spot.

use std::sync::Arc;

use futures::future::{join, join_all};
use skyweave_protocol::Withdraws;
use skyweave_query::{Find, Source as Side};
use skyweave_reference::Source;

use super::Client;
use crate::checkers::surveys::{OBJECTS, SURVEY};
use crate::history::Parcel;
use crate::stars::{id, position};

impl Client {
    pub(crate) async fn edit_objects(&self) {
        let (dice, version) = (&self.world.dice, self.world.history.lock().acknowledged);
        let mut objects = self.world.history.lock().rows(OBJECTS, version);
        let Some(corner) = dice.pick_any(objects.clone()).map(|object| position(&object)) else {
            return;
        };
        // The store is about to give the ids after the highest.
        let next = objects.iter().map(id).max().unwrap_or(0) + 1;
        objects.sort_by(|a, b| {
            position(a)
                .separation(corner)
                .arcsec()
                .total_cmp(&position(b).separation(corner).arcsec())
        });
        let ids = Vec::from_iter(objects.iter().take(6).map(id).chain([next]));
        let some_ids = || {
            let mut some = Vec::from_iter(ids.iter().copied().filter(|_| dice.one_in(2)));
            let first = dice.within(0..some.len().max(1));
            some.rotate_left(first);
            some
        };
        let nearby = |count| self.stars.around(dice, &[corner], count);
        let named = |ids: &[i64]| {
            let each = nearby(ids.len()).into_iter().zip(ids);
            Vec::from_iter(each.map(|(row, &id)| Source::new(id, row.ra_deg, row.dec_deg)))
        };
        let parcel = |_| {
            let (mut parcel, ids) =
                (Parcel::new(OBJECTS.into(), self.key(), None, Vec::new()), some_ids());
            match (dice.within(0..8), &ids[..]) {
                (0, _) => parcel.rows = named(&[next + dice.within(0..4), -dice.within(0..50)]),
                (1, [_, ..]) => (parcel.withdraws, parcel.rows) = (Withdraws::SameIds, named(&ids)),
                (2, [gone, ..]) => {
                    (parcel.withdraws, parcel.listed) = (Withdraws::Listed, vec![*gone])
                }
                (3 | 4, [kept, gone @ .., _]) if !gone.is_empty() => {
                    parcel.listed = gone.iter().flat_map(|&gone| [gone, *kept]).collect();
                    // The replay works out where the kept object is.
                    (parcel.withdraws, parcel.rows) = (Withdraws::Duplicates, named(&[*kept]));
                }
                _ => (parcel.catalog, parcel.rows) = (SURVEY.into(), nearby(dice.within(1..8))),
            }
            Arc::new(parcel)
        };
        let sending = join_all((0..dice.of_any_scale(1..10)).map(parcel).map(|it| self.send(it)));
        let mut asked = self.any_query();
        // An object of two detections is exactly between them, so only rounding says which is its nearest.
        asked
            .query
            .join
            .iter_mut()
            .filter(|it| it.find == Find::Mutual)
            .for_each(|it| it.find = Find::All);
        let right = asked.query.join.iter_mut().map(|join| &mut join.right);
        for side in right.chain([&mut asked.query.left]).filter(|side| **side != Side::Upload(0)) {
            *side = Side::Catalog(dice.pick(&[SURVEY, OBJECTS, OBJECTS]).into());
        }
        join(sending, self.ask_anyhow(&asked)).await;
    }
}
