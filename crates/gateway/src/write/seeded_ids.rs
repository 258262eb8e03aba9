//! Making sure that each id of a large seed is new, in bounded memory.
//!
//! The ids are taken in passes, by their remainders. In each pass the seed's are sorted, and those of
//! the stored objects stream past them. A load in parts is checked once, by the part that makes it whole.

use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::Int64Type;
use futures::stream::{BoxStream, StreamExt, TryStreamExt};
use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::{Condition, Ids, Layout, OBJECT_ID, Snapshot, State};
use skyweave_protocol::Ingest;
use skyweave_query::{Binding, Plan, Query, Source, Task};

use super::Writer;
use crate::sorting::Sorted;

/// At 8 bytes each, these take 128 MB.
const IDS_PER_PASS: u64 = 1 << 24;

/// Ids often keep their lowest bits for something else, so they are first taken modulo this prime.
const PRIME: i64 = 1_000_003;

/// The refusal of a seed of the companion `name`, which has an `id` that is in use.
pub(super) fn id_in_use(name: &str, id: i64) -> Error {
    Error::conflict(format!(
        "nothing was stored, for the id {id} is in use in '{name}'; leave that object out, or replace it with upsert=True (or --upsert)"
    ))
}

fn values_of(rows: &RecordBatch) -> &[i64] {
    rows.column(0).as_primitive::<Int64Type>().values()
}

impl Writer {
    /// Succeeds if no id is in `sorted` and the earlier parts of its load twice, or is in use in `state`. Gives their range.
    pub(super) async fn check_ids_are_new(
        &self,
        state: &State,
        ingest: &Ingest,
        sorted: &Sorted,
    ) -> Result<Ids> {
        let Ingest { catalog: name, key, .. } = ingest;
        let load = state.catalogs.load(name, key);
        let all: skyweave_ledger::Fingerprint =
            [sorted.fingerprint].into_iter().chain(load.map(|load| load.fingerprint())).sum();
        let passes = all.rows.div_ceil(IDS_PER_PASS) as i64;
        for pass in 0..passes {
            let Ids { least, most } = all.ids;
            let mut condition = format!("{OBJECT_ID} >= {least} AND {OBJECT_ID} <= {most}");
            if passes > 1 {
                condition += &format!(
                    " AND ({OBJECT_ID} % {PRIME} + {PRIME}) % {PRIME} % {passes} = {pass}"
                );
            }
            let mut ids = Vec::new();
            if let Some(load) = load {
                let mut earlier =
                    self.ids_among(state, (name, &load.layout), load.rows(), &condition)?;
                while let Some(batches) = earlier.try_next().await? {
                    ids.extend(batches.iter().flat_map(values_of));
                }
            }
            let runs = sorted.runs.clone();
            let sort = move || {
                for run in runs {
                    let own = run.column(0)?;
                    let own = own.as_primitive::<Int64Type>().values().iter();
                    ids.extend(
                        own.filter(|id| passes == 1 || id.rem_euclid(PRIME) % passes == pass),
                    );
                }
                ids.sort_unstable();
                match ids.windows(2).find(|two| two[0] == two[1]) {
                    Some(two) => Err(invalid!(
                        "the id {} is given to two objects; leave one out and, if this is a load in parts, retract it and send them all again",
                        two[0]
                    )),
                    None => Ok(ids),
                }
            };
            let ids: Vec<i64> = sorted.lane.compute(sort).await?;
            let Some(objects) = state.catalogs.get(name) else { continue };
            let rows = state.catalogs.rows_having(objects, all.ids, state.version());
            let mut stored = self.ids_among(state, (name, &objects.layout), rows, &condition)?;
            while let Some(batches) = stored.try_next().await? {
                if let Some(&id) =
                    batches.iter().flat_map(values_of).find(|id| ids.binary_search(id).is_ok())
                {
                    return Err(id_in_use(name, id));
                }
            }
            self.check_none_was_withdrawn(state, name, &ids).await?;
        }
        Ok(all.ids)
    }

    /// The ids of those `rows` of the companion `name` that meet a `condition`.
    fn ids_among(
        &self,
        state: &State,
        (name, layout): (&str, &Arc<Layout>),
        rows: Snapshot,
        condition: &str,
    ) -> Result<BoxStream<'static, Result<Vec<RecordBatch>>>> {
        let query = Query {
            columns: vec![OBJECT_ID.into()],
            conditions: vec![Condition { sql: condition.into(), side: None }],
            ..Query::search(Source::Catalog(name.into()))
        };
        let task = Arc::new(Task::new(Binding::of_search(query, layout))?);
        Ok(self.search_all(Plan { task, tiling: state.tiling.clone(), sources: vec![rows] }, state))
    }

    /// The rows that a `plan` finds on the whole sky.
    pub(super) fn search_all(
        &self,
        plan: Plan,
        state: &State,
    ) -> BoxStream<'static, Result<Vec<RecordBatch>>> {
        let (cells, ticket) = (plan.cells(), self.desk.issue_for_receipt(None));
        let replies = self.reader.dispatch(self.reader.job(plan, state, ticket), cells);
        replies.map_ok(|reply| reply.batches).boxed()
    }
}
