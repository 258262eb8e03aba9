//! Withdrawals and upserts, several at once and of the same few ids.

use std::sync::Arc;

use futures::future::join_all;
use skyweave_protocol::Withdraws;
use skyweave_reference::Source;

use super::Client;
use crate::extras::Extra;
use crate::stars::id;

impl Client {
    /// Races a few such calls, and sometimes a batch that brings ids which one of them withdraws.
    pub(crate) async fn change_rows(&self) {
        let (dice, catalog) = (&self.world.dice, self.catalog());
        let [mut stored, mut upserted] = self.ids_in(&catalog);
        let mut parcels = Vec::new();
        if dice.one_in(3) {
            parcels.push(self.parcel(catalog.clone(), self.key(), None));
            stored = parcels[0].rows.iter().map(id).collect();
        }
        for ids in [&mut stored, &mut upserted].into_iter().filter(|ids| !ids.is_empty()) {
            let first = dice.within(0..ids.len());
            ids.rotate_left(first);
            ids.truncate(dice.of_any_scale(2..200) as usize);
        }
        let some = |ids: &[i64]| Vec::from_iter(ids.iter().copied().filter(|_| !dice.one_in(3)));
        for _ in 0..dice.of_any_scale(1..8) {
            let mut parcel = self.parcel(catalog.clone(), self.key(), None);
            if dice.one_in(3) {
                (parcel.withdraws, parcel.listed) = (Withdraws::Listed, some(&stored));
                parcel.rows.clear();
            } else {
                parcel.withdraws = Withdraws::SameIds;
                for (row, id) in parcel.rows.iter_mut().zip(some(&upserted)) {
                    *row = Source::new(id, row.ra_deg, row.dec_deg);
                }
                if self.world.has_revisions && dice.one_in(4) {
                    parcel.extras = Extra::draw(dice);
                }
            }
            parcels.push(parcel);
        }
        join_all(parcels.into_iter().map(|parcel| self.send(Arc::new(parcel)))).await;
    }

    /// The ids that `catalog` has now, and those of them that an upsert may take. The reference needs
    /// distinct ids, and after a drop an ordinary batch may be sent again, later than the upsert.
    fn ids_in(&self, catalog: &str) -> [Vec<i64>; 2] {
        let batches = self.world.history.lock().latest().get(catalog).cloned().unwrap_or_default();
        let (mut all, mut safe) = (Vec::new(), Vec::new());
        for batch in batches.values() {
            all.extend(batch.shown_rows().map(id));
            if catalog == "night"
                || batch.parcels.iter().all(|of| of.withdraws == Withdraws::SameIds)
            {
                safe.extend(batch.shown_rows().map(id));
            }
        }
        [all, safe]
    }
}
