//! The rows that a [look-up](super::look_ups) has found, and their staged tombstones.
//!
//! Both can be amended when other calls have brought or taken some of those rows. Only the rows that
//! have come need more tombstones. That of a row which has gone may stay, for all it can hide is an
//! older row with an id that the commit withdraws anyway.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::compute::{concat_batches, filter, filter_record_batch};
use arrow::datatypes::UInt64Type;
use skyweave_batch::tombstones_for;
use skyweave_error::{Error, Result};
use skyweave_ledger::{Catalog, IdList, State, Version, Withdrawal};
use skyweave_protocol::{Ingest, Stopwatch, Withdraws};
use skyweave_query::keep_among;

use super::Writer;
use super::withdrawing::check_all_found;
use crate::replication::staging::Staging;

/// What a commit is to withdraw.
#[derive(Default)]
pub(super) struct Found {
    /// The id, RA, declination, key, place and version of each row.
    rows: Vec<RecordBatch>,
    /// What the commit says of them.
    pub(super) withdrawal: Withdrawal,
    /// Where their tombstones are staged, oldest first, and how many those are.
    pub(super) stagings: Vec<Arc<Staging>>,
    tombstone_count: usize,
}

/// What has become of the rows of a look-up since it was made.
#[derive(Default)]
pub(super) struct Amendments {
    /// The rows that have come.
    pub(super) new: Vec<RecordBatch>,
    /// Those of its ids whose rows another call has withdrawn.
    pub(super) withdrawn: IdList,
    /// Those of its batches that have been retracted, in order.
    pub(super) retracted: Vec<Version>,
}

impl Amendments {
    pub(super) fn is_empty(&self) -> bool {
        count_of(&self.new) == 0 && self.withdrawn.is_empty() && self.retracted.is_empty()
    }

    /// What is left of the `earlier` rows and of their `ids`, with the new ones added.
    fn apply_to(
        &self,
        earlier: &[RecordBatch],
        ids: &IdList,
    ) -> Result<(Vec<RecordBatch>, IdList)> {
        let withdrawn = self.withdrawn.column()?;
        let left_of = |rows: &RecordBatch| {
            let is_retracted =
                versions_of(rows).map(|of| self.retracted.binary_search(&of).is_ok());
            let is_gone = is_retracted.zip(are_among(rows.column(0), &withdrawn)?);
            let stays =
                Vec::from_iter(is_gone.map(|(retracted, withdrawn)| !retracted && !withdrawn));
            filter_record_batch(rows, &stays.into()).map_err(Error::internal)
        };
        let mut rows = earlier.iter().map(left_of).collect::<Result<Vec<_>>>()?;
        // Others may be waiting, and the list is far quicker to sort than the rows' ids are.
        let mut columns = if self.retracted.is_empty() {
            let ids = ids.column()?;
            let stays = Vec::from_iter(are_among(&ids, &withdrawn)?.into_iter().map(|is| !is));
            vec![filter(&ids, &stays.into()).map_err(Error::internal)?]
        } else {
            rows.iter().map(|rows| rows.column(0).clone()).collect()
        };
        columns.extend(self.new.iter().map(|rows| rows.column(0).clone()));
        rows.extend(self.new.iter().cloned());
        Ok((rows, IdList::of(&columns)?))
    }
}

/// Whether each of some `ids` is among the `listed`, which are in order.
pub(super) fn are_among(ids: &ArrayRef, listed: &ArrayRef) -> Result<Vec<bool>> {
    // An empty list may have another type.
    let may_be = !ids.is_empty() && !listed.is_empty();
    let mut are_listed = vec![may_be; ids.len()];
    if may_be {
        keep_among(listed, ids, &mut are_listed)?;
    }
    Ok(are_listed)
}

fn versions_of(rows: &RecordBatch) -> impl Iterator<Item = Version> {
    rows.column(5).as_primitive::<UInt64Type>().values().iter().map(|&version| Version(version))
}

fn count_of(rows: &[RecordBatch]) -> usize {
    rows.iter().map(RecordBatch::num_rows).sum()
}

impl Found {
    /// Whether `state` still counts enough copies of all its tombstones.
    pub(super) fn is_safe_in(&self, state: &State) -> bool {
        let Withdrawal { tombstones, since, .. } = &self.withdrawal;
        tombstones.iter().all(|segment| state.are_safe(&segment.holders, *since))
    }
}

impl Writer {
    /// Stages the tombstones of the rows of `catalog` that were `found` for the ids that are `sought`.
    pub(super) async fn stage_tombstones(
        &self,
        ingest: &Ingest,
        sought: &IdList,
        (catalog, found): (&Catalog, Vec<RecordBatch>),
    ) -> Result<(Withdrawal, Option<Arc<Staging>>)> {
        let all = Amendments { new: found, ..Amendments::default() };
        let mut found = self.amend((ingest, sought), catalog, Found::default(), all).await?;
        Ok((found.withdrawal, found.stagings.pop()))
    }

    /// Makes some `amendments` to the rows of `catalog` that were found `earlier` for the ids that are
    /// `sought`, and stages the tombstones that are then lacking.
    pub(super) async fn amend(
        &self,
        (ingest, sought): (&Ingest, &IdList),
        catalog: &Catalog,
        earlier: Found,
        amendments: Amendments,
    ) -> Result<Found> {
        let required = (ingest.withdraws == Withdraws::Listed).then(|| sought.clone());
        let (name, new) = (catalog.name.clone(), amendments.new.clone());
        let (rows, ids) = (earlier.rows.clone(), earlier.withdrawal.ids.clone());
        let tally = move || {
            let (rows, ids) = amendments.apply_to(&rows, &ids)?;
            required.iter().try_for_each(|sought| check_all_found(&name, sought, &ids))?;
            let mut by_batch = BTreeMap::<Version, u64>::new();
            rows.iter().flat_map(versions_of).for_each(|of| *by_batch.entry(of).or_default() += 1);
            Ok((rows, ids, Vec::from_iter(by_batch)))
        };
        let (rows, ids, rows_by_batch) = self.view.workers.lane(false).compute(tally).await?;
        let are_most_needed = earlier.tombstone_count + count_of(&new) < 2 * count_of(&rows);
        let (mut found, lacking) =
            match are_most_needed && earlier.is_safe_in(&self.view.roster.ledger.known()) {
                true => (earlier, new),
                false => (Found::default(), rows.clone()),
            };
        (found.rows, found.withdrawal.ids) = (rows, ids);
        found.withdrawal.rows_by_batch = rows_by_batch;
        if count_of(&lacking) > 0 {
            self.add_tombstones(ingest, (catalog, lacking), &mut found).await?;
        }
        Ok(found)
    }

    /// Stages the tombstones of some `rows` of `catalog`, which are among those that were `found`.
    async fn add_tombstones(
        &self,
        ingest: &Ingest,
        (catalog, rows): (&Catalog, Vec<RecordBatch>),
        found: &mut Found,
    ) -> Result<()> {
        let (layout, count) = (catalog.layout.clone(), count_of(&rows));
        let make = move || {
            let all = concat_batches(rows[0].schema_ref(), &rows).map_err(Error::internal)?;
            tombstones_for(all.columns(), &layout)
        };
        let run = self.view.workers.lane(false).compute(make).await?;
        let sorted = self.sorter.as_sorted(run, count as u64, catalog.layout.of_tombstones());
        let (state, untimed) = (self.view.roster.ledger.known(), &mut Stopwatch::start());
        let (staging, segments, _) =
            self.stage_in_cells((ingest, &sorted), state, true, untimed).await?;
        // The ledger judges all the tombstones by the oldest staging.
        let oldest = found.stagings.first().unwrap_or(&staging);
        (found.withdrawal.epoch, found.withdrawal.since) = (oldest.lease.epoch, oldest.since);
        found.withdrawal.tombstones.extend(segments);
        found.stagings.push(staging);
        found.tombstone_count += count;
        Ok(())
    }
}
