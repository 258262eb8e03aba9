//! Merging duplicate objects into those that are kept.
//!
//! A merge is a batch of the companion. It hides both objects, and brings the kept one's new state.
//! The ledger remembers the pair, by which readers correct [the detections' ids](skyweave_ledger::Merges).

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array};
use arrow::compute::{cast, concat_batches, filter_record_batch};
use arrow::datatypes::{DataType, Int64Type};
use futures::stream::TryStreamExt;
use skyweave_batch::{StoredObjects, hash_in_any_order};
use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::{
    Fingerprint, IdList, MOST_MERGES, ObjectEdit, State, Target, Withdrawal, is_companion,
};
use skyweave_protocol::{Ingest, Rows, Stopwatch};

use super::Writer;
use super::object_edits::{Attempt, Edit, as_hidden, edit_of, ids_in};
use crate::receipt::Stored;

fn column_of(ids: impl Iterator<Item = i64>) -> ArrayRef {
    Arc::new(Int64Array::from_iter_values(ids))
}

/// The distinct pairs of a duplicate and a kept object in some `rows`, in order.
async fn pairs_in(mut rows: Rows) -> Result<Vec<(i64, i64)>> {
    let mut pairs = Vec::new();
    while let Some(batch) = rows.batches.try_next().await? {
        let integers = |ids: &ArrayRef| {
            let ids = cast(ids, &DataType::Int64).ok().filter(|_| ids.data_type().is_integer())?;
            (ids.null_count() == 0).then(|| ids.as_primitive::<Int64Type>().clone())
        };
        let [Some(duplicates), Some(kept)] =
            ["duplicate", "kept"].map(|name| integers(batch.column_by_name(name)?))
        else {
            return Err(invalid!(
                "a merge takes the columns 'duplicate' and 'kept', of 64-bit integers with no nulls; give a table that has those"
            ));
        };
        pairs.extend(duplicates.values().iter().copied().zip(kept.values().iter().copied()));
        if pairs.len() > MOST_MERGES {
            return Err(invalid!("one call can merge {MOST_MERGES} objects; name fewer"));
        }
    }
    pairs.sort_unstable();
    pairs.dedup();
    let is_duplicate =
        |id: &i64| pairs.binary_search_by_key(id, |(duplicate, _)| *duplicate).is_ok();
    if let Some(two) = pairs.windows(2).find(|two| two[0].0 == two[1].0) {
        Err(invalid!("the object {} is to be merged into two others; choose one", two[0].0))
    } else if let Some((_, kept)) = pairs.iter().find(|(_, kept)| is_duplicate(kept)) {
        Err(invalid!(
            "the object {kept} is both a duplicate and one that is kept; merge each duplicate straight into the object that stays"
        ))
    } else if pairs.is_empty() {
        Err(invalid!("there are no objects to merge; name a duplicate, and the object to keep"))
    } else {
        Ok(pairs)
    }
}

impl Writer {
    /// Commits the merge of the pairs that are the `rows` of `ingest`, unless it is there already.
    pub(super) async fn merge_objects(
        self: &Arc<Self>,
        ingest: &Ingest,
        rows: Rows,
        stopwatch: &mut Stopwatch,
    ) -> Result<Stored> {
        if !is_companion(&ingest.catalog) || !ingest.matches.is_empty() {
            return Err(invalid!("a merge takes pairs of a catalog's objects, and nothing else"));
        }
        let pairs = pairs_in(rows).await?;
        let state = self.state_to_withdraw_from(ingest).await?;
        let objects = state.catalogs.at(&ingest.catalog, state.version())?;
        let sides =
            [column_of(pairs.iter().map(|it| it.0)), column_of(pairs.iter().map(|it| it.1))];
        let rewritten =
            if objects.is_tallied() { IdList::of(&sides[1..])?.column()?.len() } else { 0 };
        let (hash, ids) = (hash_in_any_order(&sides), IdList::of(&sides)?.range()?);
        let fingerprint = Fingerprint { rows: rewritten as u64, hash, ids };
        self.commit_without_rows(ingest, (state, fingerprint), Edit::Merge(pairs), stopwatch).await
    }

    /// The attempt to merge these `pairs` of the objects that `state` has.
    pub(super) async fn merging<'a>(
        &'a self,
        state: &State,
        ingest: &'a Ingest,
        pairs: &[(i64, i64)],
    ) -> Result<Attempt<'a>> {
        let (name, objects) =
            (&ingest.catalog, state.catalogs.at(&ingest.catalog, state.version())?);
        let sought = IdList::of(&[column_of(pairs.iter().flat_map(|&(gone, kept)| [gone, kept]))])?;
        let (layout, is_tallied) = (objects.layout.clone(), objects.is_tallied());
        let columns = Vec::from_iter(0..if is_tallied { layout.key() } else { 3 });
        let found =
            self.rows_with_ids((state, objects), (&sought, Default::default()), &columns).await?;
        let known = ids_in(&found);
        let mut named = pairs.iter().flat_map(|&(gone, kept)| [gone, kept]);
        if let Some(id) = named.find(|id| known.binary_search(id).is_err()) {
            return Err(Error::NotFound(format!(
                "nothing was merged, for '{name}' has no object {id}; check the ids"
            )));
        }
        if let Some(two) = known.windows(2).find(|two| two[0] == two[1]) {
            return Err(Error::conflict(format!(
                "nothing was merged, for two objects have been given the id {}; upsert that id, so that it names one",
                two[0]
            )));
        }
        let all = concat_batches(found[0].schema_ref(), &found).map_err(Error::internal)?;
        let placing = objects.placing();
        let (own_pairs, own_layout) = (pairs.to_vec(), layout.clone());
        let work_out = move || {
            let stored =
                StoredObjects { columns: all.columns()[..columns.len()].to_vec(), is_tallied };
            let by_id =
                HashMap::<_, _>::from_iter(stored.objects()?.into_iter().map(|it| (it.id, it)));
            let mut joining = BTreeMap::<_, Vec<_>>::new();
            own_pairs
                .iter()
                .for_each(|(gone, kept)| joining.entry(*kept).or_default().push(by_id[gone]));
            let joined =
                joining.iter().map(|(kept, others)| by_id[kept].joined_by(others, placing));
            let run = is_tallied
                .then(|| stored.run_of(&Vec::from_iter(joined), &own_layout))
                .transpose()?;
            // An object that has no tallies stays as it is, so only its duplicates are hidden.
            let is_hidden = |id: &i64| is_tallied || !joining.contains_key(id);
            let hidden = all.column(0).as_primitive::<Int64Type>().values().iter().map(is_hidden);
            let hidden = filter_record_batch(&all, &Vec::from_iter(hidden).into());
            let hidden = as_hidden(&hidden.map_err(Error::internal)?)?;
            Ok((run, joining.len() as u64, hidden))
        };
        let (run, kept_count, hidden) = self.view.workers.lane(false).compute(work_out).await?;
        let edit = ObjectEdit {
            merges: pairs.to_vec(),
            placing: Some(placing),
            ..edit_of(state, name, &found, run.as_slice())?
        };
        let (withdrawal, tombstones) =
            self.stage_tombstones(ingest, &sought, (objects, vec![hidden])).await?;
        // Followers are told that the duplicates have gone. The kept objects are the batch's rows.
        let withdrawal = Withdrawal {
            ids: IdList::of(&[column_of(pairs.iter().map(|it| it.0))])?,
            ..withdrawal
        };
        let mut rows = None;
        if let Some(run) = run {
            let sorted = self.sorter.as_sorted(run, kept_count, (*layout).clone());
            let route = self.stage_alone(ingest, &sorted, &mut Stopwatch::start()).await?;
            rows = Some((route, Target::Existing(objects.created, state.version())));
        }
        Ok(Attempt { edit: Some(edit), withdrawal: Some(withdrawal), tombstones, rows })
    }
}
