//! Refusing the rows that a catalog once had and has given up, for a sender that wants only new ones.
//!
//! The sender's own look finds the rows that the catalog shows, and [the ledger](Identities) those that
//! come after it. What is left are the rows that were withdrawn or retracted before. The records of
//! their batches have their identities, unless another kind of sender or an earlier release stored them.
//! Such rows are read from the nodes while those have them, and after that are known only by a withdrawal's ids.

use std::collections::HashSet;

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::UInt64Type;
use skyweave_error::{Error, Result, Subject};
use skyweave_ledger::{
    Batch, Catalog, IdList, Identities, Ids, Look, Snapshot, State, Version, Versions,
};

use super::Writer;
use super::withdrawing::{as_text, each_text};
use crate::sorting::Sorted;

/// The rows of a batch, in any order.
struct Sent {
    ids: Vec<ArrayRef>,
    range: Ids,
    /// The identity of each, and its place in the batch.
    rows: Vec<(u64, u64)>,
    identities: Identities,
}

impl Sent {
    async fn of(sorted: &Sorted) -> Result<Self> {
        let (runs, layout, range) =
            (sorted.runs.clone(), sorted.layout.clone(), sorted.fingerprint.ids);
        let read = move || {
            let (mut ids, mut rows) = (Vec::new(), Vec::new());
            for run in runs {
                let (own, places) = (run.column(layout.id)?, run.column(layout.place())?);
                let places = places.as_primitive::<UInt64Type>().values().iter().copied();
                rows.extend(
                    identities_of(&own, &run.column(layout.key())?)?.into_iter().zip(places),
                );
                ids.push(own);
            }
            let identities = rows.iter().map(|(identity, _)| *identity).collect();
            Ok(Self { ids, range, rows, identities })
        };
        sorted.lane.compute(read).await
    }

    /// The identities of those that have any of these `ids` that is `within` a range.
    fn with_ids(&self, ids: &IdList, within: Ids) -> Result<Vec<u64>> {
        let listed = as_text(&ids.column()?)?;
        let is_outside = |id: &str| {
            id.parse::<i64>().is_ok_and(|id| Ids::only(id).shared_with(within).is_empty())
        };
        let listed = HashSet::<_>::from_iter(each_text(&listed).filter(|id| !is_outside(id)));
        let own = self.ids.iter().map(as_text).collect::<Result<Vec<_>>>()?;
        let rows = own.iter().flat_map(each_text).zip(&self.rows);
        Ok(rows.filter(|(id, _)| listed.contains(id)).map(|(_, row)| row.0).collect())
    }
}

fn identities_of(ids: &ArrayRef, keys: &ArrayRef) -> Result<Vec<u64>> {
    let (ids, keys) = (as_text(ids)?, keys.as_primitive::<UInt64Type>().values());
    Ok(each_text(&ids).zip(keys).map(|(id, &key)| Identities::of_row(id, key)).collect())
}

impl Writer {
    /// The identities of the `sorted` rows, which a `look` did not find in the catalog called `name`.
    /// They are refused if it had any of them before.
    pub(super) async fn identify_new_rows(
        &self,
        (name, look): (&str, &Look),
        sorted: &Sorted,
    ) -> Result<Identities> {
        let sent = Sent::of(sorted).await?;
        let state = match self.view.roster.ledger.known() {
            known if known.version() >= look.version => known,
            _ => self.view.roster.latest().await?,
        };
        let Some(catalog) = state.catalogs.get(name) else { return Ok(sent.identities) };
        let gone = self.taken_out(&state, catalog, &sent).await?;
        let rows = sent.rows.iter().filter(|(identity, _)| gone.contains(identity));
        let places = Vec::from_iter(rows.map(|(_, place)| *place));
        if places.is_empty() {
            return Ok(sent.identities);
        }
        Err(Error::conflict(format!(
            "nothing was added, for {} of these rows were withdrawn or retracted from catalog '{}'; send the rest",
            places.len(),
            catalog.name
        ))
        .about(Subject::RowsTakenOut(places)))
    }

    /// The identities of those rows that are `sent` which were in a batch of `catalog` that has lost rows.
    async fn taken_out(
        &self,
        state: &State,
        catalog: &Catalog,
        sent: &Sent,
    ) -> Result<HashSet<u64>> {
        let (keys, of) = (&self.view.keys, (state, catalog));
        let (mut gone, mut unidentified) = (HashSet::new(), None::<Versions>);
        let mut their_ids = Ids::NONE;
        let note = |batch: &Batch| {
            gone.extend(batch.identities.iter().filter(|&row| sent.identities.contains(row)));
            if batch.identities.is_empty() && batch.fingerprint.rows > 0 {
                let own = Versions::only(batch.version);
                unidentified = Some(unidentified.map_or(own, |others| others.spanning(own)));
                their_ids = their_ids.spanning(batch.fingerprint.ids);
            }
            Ok(())
        };
        keys.visit_batches(of, sent.range, Catalog::batches_that_lost_rows, note).await?;
        let Some(versions) = unidentified else { return Ok(gone) };

        for rows in self.rows_ever_stored(of, versions, sent).await? {
            gone.extend(identities_of(rows.column(0), rows.column(1))?);
        }
        let note = |Batch { version, hidden, .. }: &Batch| {
            let has_expired = (versions.oldest..=state.calendar.horizon).contains(version);
            if let Some(ids) = hidden.ids.as_ref().filter(|_| has_expired) {
                gone.extend(sent.with_ids(ids, their_ids)?);
            }
            Ok(())
        };
        keys.visit_batches(of, sent.range, Catalog::batches_that_withdrew_rows, note).await?;
        Ok(gone)
    }

    /// The ids and the keys of the rows of some `versions` that have the ids of those that are `sent`,
    /// whether or not they are hidden or retracted.
    async fn rows_ever_stored(
        &self,
        (state, catalog): (&State, &Catalog),
        versions: Versions,
        sent: &Sent,
    ) -> Result<Vec<RecordBatch>> {
        let (segments, shapes) = (catalog.segments.clone(), catalog.shapes.clone());
        let all = Snapshot { segments, versions, shapes, ..Snapshot::default() };
        // The batch may be about to widen the ids.
        let (id, schema) = (catalog.layout.id, &catalog.layout.schema);
        let ids = sent.ids.iter().map(|ids| cast(ids, schema.field(id).data_type()));
        let ids = IdList::of(&ids.collect::<Result<Vec<_>, _>>().map_err(Error::internal)?)?;
        self.rows_among((state, catalog), |_| all.clone(), (&ids, Version(0)), &[id]).await
    }
}
